package gateway

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
)

// The gateway has no tokenizer. Its count of prompt tokens decides whether a contract covers a request, so it is below
// that of real tokenizers on ordinary text, and depends on no encoding. journal/request-size.md has the measurements.
const (
	charactersPerToken = 6
	// cjkCharacterWeight makes two Chinese, Japanese or Korean characters one token.
	cjkCharacterWeight   = charactersPerToken / 2
	cjkContinuationBytes = 2
)

// tokenCursor counts the tokens of the values that it passes.
type tokenCursor struct {
	jsonscan.Cursor
	// multibyteTokens is protocol.RequestSize.MultibyteTokens of the text that countTokens has passed.
	multibyteTokens int
	// hasBlocks says that the API has typed blocks or items for reasoning, tool calls and their results.
	hasBlocks bool
	// hasReasoningLabel says that the current message has a label that may be the type of a block of reasoning.
	hasReasoningLabel bool
}

// textKind says which strings of a JSON value the model reads.
type textKind uint8

const (
	noText textKind = iota
	// contentText is a prompt, a message or a tool. classifyField gives the kind of each of its fields.
	contentText
	// allText is a schema or other data that a template prints whole, with its keys.
	allText
	// labelText is a role, a name or an ID. Like the template around it, one of up to maxLabelTokens is not counted.
	labelText
	// reasoningText is contentText that many chat templates drop from the messages before the last user message.
	reasoningText
)

const (
	// maxLabelTokens is the count of 64 characters, OpenAI's limit for a name.
	maxLabelTokens = 64 / charactersPerToken
	// maxKeyBytes is more than the length of any field that the gateway knows, in any letter case.
	maxKeyBytes = 32
)

// foldKey returns key in lower case, or nil if it cannot be a known field. Ollama matches keys as Go's encoding/json
// does, for which the Kelvin sign is a k and the long s an s.
func foldKey(buffer *[maxKeyBytes]byte, key string) []byte {
	if len(key) > maxKeyBytes {
		return nil
	}
	folded := buffer[:0]
	for _, character := range key {
		if character >= utf8.RuneSelf {
			character = unicode.ToLower(unicode.ToUpper(character))
		} else if character >= 'A' && character <= 'Z' {
			character += 'a' - 'A'
		}
		folded = append(folded, byte(min(character, utf8.RuneSelf)))
	}
	return folded
}

// classifyRequestField is classifyField for the top level, besides the prompt. A worker forwards no other spelling.
func classifyRequestField(key string) textKind {
	switch key {
	case "tools", "functions", "suffix", "prediction":
		return contentText
	case "documents", "chat_template_kwargs":
		return allText
	}
	return noText
}

// classifyField lists no field for media: servers keep adding forms of those, and their bytes are not tokens.
func classifyField(key string) textKind {
	var buffer [maxKeyBytes]byte
	switch string(foldKey(&buffer, key)) {
	case "content", "text", "refusal", "prompt_string", "tools", "tool_calls", "function_call", "function", "description":
		return contentText
	case "reasoning", "reasoning_content", "thinking":
		return reasoningText
	case "parameters", "arguments", "items":
		return allText
	case "role", "name", "id", "tool_call_id", "type":
		return labelText
	}
	return noText
}

// countMessageTokens is countTokens for the array of a chat's messages.
// earlierReasoningCount is the part of tokenCount in the reasoning before the last user message.
func (c *tokenCursor) countMessageTokens() (tokenCount, earlierReasoningCount int) {
	var reasoningCount int
	for c.Enter(); c.NextItem(); {
		if c.Peek() != '{' {
			tokenCount += c.countTokens(contentText)
			continue
		}
		var messageCount, messageReasoningCount int
		var isUser, hasOtherRole bool
		messageStart := c.Offset
		c.hasReasoningLabel = false
		for c.Enter(); c.NextItem(); {
			key, _ := c.ReadKey()
			c.Peek()
			start := c.Offset
			if kind := c.classifyField(key); kind == reasoningText {
				messageReasoningCount += c.countTokens(kind)
			} else {
				messageCount += c.countTokens(kind)
			}
			if strings.EqualFold(key, "role") {
				isUser = c.Text[start:c.Offset] == `"user"`
				hasOtherRole = hasOtherRole || !isUser
			}
		}
		if c.hasReasoningLabel {
			blockCount := min(countReasoningBlockTokens(c.Text[messageStart:c.Offset]), messageCount)
			messageCount, messageReasoningCount = messageCount-blockCount, messageReasoningCount+blockCount
		}
		tokenCount += max(messageCount, 1-messageReasoningCount) // Like any object, it has at least 1 token.
		reasoningCount += messageReasoningCount
		if isUser && !hasOtherRole {
			earlierReasoningCount = reasoningCount
		}
	}
	return tokenCount + reasoningCount, earlierReasoningCount
}

// countTokens moves past the next value, a prompt or a part of one, and returns a lower estimate of its tokens.
func (c *tokenCursor) countTokens(kind textKind) (tokenCount int) {
	switch first := c.Peek(); {
	case kind == noText, first == 't', first == 'f', first == 'n':
		c.SkipValue()
		return 0
	case first == '"':
		text := c.ReadString()
		if kind == labelText && c.hasBlocks && isReasoningLabel(text) {
			c.hasReasoningLabel = true
		}
		tokenCount, multibyteCount := countTextTokens(text)
		if kind == labelText && tokenCount <= maxLabelTokens {
			return 0
		}
		c.multibyteTokens += multibyteCount
		return tokenCount
	case first == '[':
		for c.Enter(); c.NextItem(); {
			tokenCount += c.countTokens(kind)
		}
		return tokenCount
	case first == '{':
		for c.Enter(); c.NextItem(); {
			if kind == allText {
				tokenCount += c.countTokens(allText) // the key
				tokenCount += c.countTokens(allText)
			} else {
				key, _ := c.ReadKey()
				tokenCount += c.countTokens(c.classifyField(key))
			}
		}
		return max(tokenCount, 1) // An image, a sound or a file takes a count that only the model knows.
	default: // a token ID
		c.SkipValue()
		return 1
	}
}

// countTextTokens returns the larger of the words and the weighted characters over charactersPerToken. text is a
// JSON string without its quotes. multibyteCount is what a weight of 1 for each decoded byte would add.
func countTextTokens(text string) (tokenCount, multibyteCount int) {
	var weight, unweightedBytes, wordCount int
	followsSpace := true
	for nextVectorLength := len(text) - jsonscan.VectorIntervalBytes; len(text) > 0; {
		if len(text) <= nextVectorLength {
			run := jsonscan.SkipText(text, followsSpace, true)
			weight += run.ByteCount - run.EscapeCount - run.ContinuationCount + (cjkCharacterWeight-1)*run.CJKCount
			unweightedBytes += run.ContinuationCount - cjkContinuationBytes*run.CJKCount
			wordCount += run.WordCount
			text, followsSpace = text[run.ByteCount:], run.EndsWithSpace
			nextVectorLength = len(text) - jsonscan.VectorIntervalBytes
			continue
		}
		if text[0] < utf8.RuneSelf && text[0] != '\\' {
			byteCount, plainWordCount := countPlainWords(text[:min(len(text), jsonscan.VectorIntervalBytes)], followsSpace)
			if byteCount > 0 {
				weight += byteCount
				wordCount += plainWordCount
				followsSpace = text[byteCount-1] == ' '
				text = text[byteCount:]
				continue
			}
		}
		character, length := decodeCharacter(text)
		if character >= jsonscan.FirstCJK && character <= jsonscan.LastCJK {
			weight += cjkCharacterWeight
		} else {
			weight++
			unweightedBytes += countEncodedBytes(character) - 1
		}
		if followsSpace && character > ' ' {
			wordCount++
		}
		followsSpace = character <= ' '
		text = text[length:]
	}
	tokenCount = max(wordCount, weight/charactersPerToken)
	return tokenCount, max((weight+unweightedBytes)/charactersPerToken-tokenCount, 0)
}

// countEncodedBytes returns the UTF-8 length of a result of decodeCharacter.
func countEncodedBytes(character rune) int {
	if utf16.IsSurrogate(character) {
		return utf8.UTFMax
	}
	return utf8.RuneLen(character)
}

// A block is 8 bytes of text in one integer.
const (
	blockBytes = 8
	lowBits    = 0x0101010101010101
	highBits   = 0x8080808080808080
)

// countPlainWords counts the words that start before the first backslash or non-ASCII byte in text's whole blocks.
func countPlainWords(text string, followsSpace bool) (byteCount, wordCount int) {
	var previousLetter uint64 = 0x80
	if followsSpace {
		previousLetter = 0
	}
	for ; byteCount <= len(text)-blockBytes; byteCount += blockBytes {
		block := binary.LittleEndian.Uint64([]byte(text[byteCount : byteCount+blockBytes]))
		letters := (block + (0x80-'!')*lowBits) & highBits // the high bit of each byte above the space
		wordStarts := letters &^ (letters<<8 | previousLetter)
		backslashesZeroed := block ^ '\\'*lowBits
		if others := (block | (backslashesZeroed - lowBits)) & highBits; others != 0 {
			plainBitCount := bits.TrailingZeros64(others)
			return byteCount + plainBitCount/8, wordCount + countHighBits(wordStarts&(1<<plainBitCount-1))
		}
		wordCount += countHighBits(wordStarts)
		previousLetter = letters >> 56
	}
	return byteCount, wordCount
}

// countHighBits requires that no other bit is set. Unlike bits.OnesCount64, it needs no check of the processor.
func countHighBits(block uint64) int { return int(block >> 7 * lowBits >> 56) }

// decodeCharacter returns the first character of a JSON string and its encoded length. For an escaped surrogate pair
// it returns the first surrogate.
func decodeCharacter(text string) (character rune, length int) {
	const escapeBytes = len(`\u0000`)
	if text[0] != '\\' {
		return utf8.DecodeRuneInString(text)
	}
	switch text[1] {
	case 'b', 'f', 'n', 'r', 't':
		return ' ', 2
	case 'u':
	default:
		return rune(text[1]), 2
	}
	character = decodeEscape(text)
	rest := text[escapeBytes:]
	if utf16.IsSurrogate(character) && strings.HasPrefix(rest, `\u`) &&
		utf16.DecodeRune(character, decodeEscape(rest)) != utf8.RuneError {
		return character, 2 * escapeBytes
	}
	return character, escapeBytes
}

// decodeEscape returns the value of the \uXXXX that starts text.
func decodeEscape(text string) (value rune) {
	for _, digit := range []byte(text[2:6]) {
		value = value<<4 | rune(digit&0xf+9*(digit>>6)) // Only the letters have bit 6, and A has 1 in its low bits.
	}
	return value
}
