package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"

	vectorutf8 "github.com/segmentio/asm/utf8"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/jsonscan"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/translation"
)

const (
	maxJSONDepth = 64
	// maxSequences is twice OpenAI's limit of inputs. A server queues each sequence, and stalls while it cancels many.
	maxSequences = 4096
	// bytesPerJSONItem is the size of plain text that costs a gateway as much as one member, element or escape sequence.
	bytesPerJSONItem = 16
	// translatedCostFactor allows for translation.CheckRequest (BenchmarkSummarizeMessages).
	translatedCostFactor = 3
	// modelSearchBytes is how much of a body that is too costly to parse is searched for its model.
	modelSearchBytes = 4096
)

var byteOrderMark = []byte("\uFEFF")

// The top-level fields that the gateway or a worker interprets in every API.
const (
	fieldModel = iota
	fieldStream
	fieldServiceTier
)

// fieldNames continues with those that an API may have. Each has only one valid spelling in a body.
var fieldNames = [...]string{
	fieldModel: "model", fieldStream: "stream", fieldServiceTier: "service_tier",
	"messages", "max_tokens", "max_completion_tokens", "prompt", "input", "n", "best_of", "stream_options", "priority",
	"max_output_tokens", "system", "instructions",
}

// apiFields has the indexes in fieldNames of the fields that a protocol.API names. system is -1 without one.
type apiFields struct {
	prompt, system  int
	limits, choices []int
}

var fieldsByEndpoint = func() (fields [len(protocol.APIs)]apiFields) {
	findFields := func(names []string) (indexes []int) {
		for _, name := range names {
			indexes = append(indexes, findField(name))
		}
		return indexes
	}
	for endpoint, api := range protocol.APIs {
		fields[endpoint] = apiFields{
			findField(api.PromptField), findField(api.SystemField), findFields(api.LimitFields), findFields(api.ChoiceFields),
		}
	}
	return fields
}()

// bodySummary is what the gateway reads from a body. Its strings alias the body.
type bodySummary struct {
	model  string
	stream bool
	size   protocol.RequestSize
	// maxInputTokens is protocol.Attempt.MaxInputTokens.
	maxInputTokens uint32
	// isBatch is protocol.Attempt.IsBatch.
	isBatch bool
	// prompt and system are the JSON of the API's PromptField and SystemField, and promptCacheKey that of a string, or "".
	prompt, system, promptCacheKey string
}

// bodyFields has the interpreted fields of a body.
type bodyFields struct {
	// values has the JSON text of each field, or "" if it is absent.
	values       [len(fieldNames)]string
	promptTokens int
	// earlierReasoningTokens are a part of promptTokens.
	earlierReasoningTokens int
	// multibyteTokens are not a part of promptTokens.
	multibyteTokens int
	// promptCacheKey only guides placement, so any other spelling or type is left to the model server.
	promptCacheKey string
}

// estimateParsingCost returns the cost of the structure of body, in bytes of plain text. It does not parse.
func estimateParsingCost(body []byte, endpoint protocol.Endpoint) int {
	itemCount := 0
	for _, delimiter := range []byte(`,[{\`) {
		itemCount += bytes.Count(body, []byte{delimiter})
	}
	if endpoint.IsTranslated() {
		return translatedCostFactor * max(itemCount*bytesPerJSONItem, len(body))
	}
	return itemCount * bytesPerJSONItem
}

// summarizeBody validates a request body and measures its size.
func summarizeBody(body []byte, endpoint protocol.Endpoint) (summary bodySummary, failure *apiError) {
	text := unsafe.String(unsafe.SliceData(body), len(body)) // body is immutable from here on.
	switch err := jsonscan.ScanObject(text, maxJSONDepth, nil); {
	case errors.Is(err, jsonscan.ErrTooDeep):
		return summary, newInvalidRequest("", "the body nests JSON deeper than %d levels", maxJSONDepth)
	case errors.Is(err, jsonscan.ErrSyntax) || !vectorutf8.Valid(body):
		return summary, newInvalidRequest("", "the body is not valid JSON in UTF-8")
	case err != nil:
		return summary, newInvalidRequest("", "the body must be a JSON object")
	}
	var fields bodyFields
	api, indexes := endpoint.GetAPI(), &fieldsByEndpoint[endpoint]
	if failure := fields.read(text, endpoint); failure != nil {
		return summary, failure
	}
	summary.model = gjson.Parse(fields.values[fieldModel]).Str
	stream, prompt := fields.values[fieldStream], fields.values[indexes.prompt]
	summary.stream = stream == "true"
	summary.prompt, summary.promptCacheKey = prompt, fields.promptCacheKey
	if indexes.system >= 0 {
		summary.system = fields.values[indexes.system]
	}
	switch isArray := strings.HasPrefix(prompt, "["); {
	case summary.model == "":
		return summary, newInvalidRequest("model", `the field "model" must be a non-empty string`)
	case !isArray && !api.AcceptsText:
		return summary, newInvalidRequest(api.PromptField, "the field %q must be an array", api.PromptField)
	case !isArray && !strings.HasPrefix(prompt, `"`):
		return summary, newInvalidRequest(api.PromptField, "the field %q must be a string or an array", api.PromptField)
	case !isNull(stream) && stream != "true" && stream != "false":
		return summary, newInvalidRequest("stream", `the field "stream" must be a boolean`)
	case summary.stream && !api.Generates():
		return summary, newInvalidRequest("stream", "embeddings cannot be streamed")
	}
	summary.size, failure = fields.measureSize(endpoint)
	if failure == nil && endpoint.IsTranslated() {
		failure = convertFieldError(translation.CheckRequest(endpoint, body))
	}
	summary.size.BodyBytes = uint32(len(body))
	if tier := fields.values[fieldServiceTier]; tier != "" {
		summary.size.IsFlex = gjson.Parse(tier).Str == "flex"
	}
	if !api.Generates() && failure == nil {
		summary.maxInputTokens = countMaxInputTokens(prompt)
		summary.isBatch = countPrompts(prompt) > 1
	}
	return summary, failure
}

// convertFieldError returns the answer that a worker would give after the admission, which uses the floor, or nil.
func convertFieldError(refused *translation.FieldError) *apiError {
	if refused == nil {
		return nil
	}
	return newInvalidRequest(refused.Name, "%s", refused)
}

// countMaxInputTokens takes the JSON of one input or of a list of them. A list with a token ID is one input.
func countMaxInputTokens(input string) uint32 {
	cursor := tokenCursor{Cursor: jsonscan.Cursor{Text: input}}
	countNextValue := func() int {
		cursor.multibyteTokens = 0
		tokenCount := cursor.countTokens(contentText)
		return tokenCount + cursor.multibyteTokens
	}
	if cursor.Peek() != '[' {
		return uint32(max(countNextValue(), 1))
	}
	maxCount, totalCount, hasTokenID := 1, 0, false
	for cursor.Enter(); cursor.NextItem(); {
		hasTokenID = hasTokenID || strings.IndexByte(`"[{`, cursor.Peek()) < 0
		tokenCount := countNextValue()
		maxCount, totalCount = max(maxCount, tokenCount), totalCount+tokenCount
	}
	if hasTokenID {
		maxCount = max(maxCount, totalCount)
	}
	return uint32(maxCount)
}

func isNull(value string) bool { return value == "" || value == "null" }

func isUnset(value string) bool { return value == "null" || value == "false" || value == "[]" }

// read finds the fields in valid JSON, and counts the tokens of the prompt and of other text. It refuses
// any spelling of a field that two parsers could read differently: a duplicate, an escape sequence or another case.
func (f *bodyFields) read(text string, endpoint protocol.Endpoint) *apiError {
	api, indexes := endpoint.GetAPI(), &fieldsByEndpoint[endpoint]
	cursor := tokenCursor{Cursor: jsonscan.Cursor{Text: text}, hasBlocks: endpoint.IsTranslated()}
	for cursor.Enter(); cursor.NextItem(); {
		key, isEscaped := cursor.ReadKey()
		index := findField(key)
		cursor.Peek()
		start := cursor.Offset
		switch {
		case index != indexes.prompt && (index < 0 || index != indexes.system):
			f.promptTokens += cursor.countTokens(classifyRequestField(key))
		case api.HasMessages && cursor.Peek() == '[':
			tokenCount, earlierReasoningCount := cursor.countMessageTokens()
			f.promptTokens += tokenCount
			f.earlierReasoningTokens += earlierReasoningCount
		default:
			f.promptTokens += cursor.countTokens(contentText)
		}
		if value := text[start:cursor.Offset]; slices.Contains(api.StatefulFields, key) && !isUnset(value) {
			return newInvalidRequest(strings.Clone(key), "the field %q is not supported: this service keeps no state "+
				"between requests, so send the whole conversation in %q", key, api.PromptField)
		}
		if index < 0 {
			if failure := convertFieldError(translation.CheckField(key, text[start:cursor.Offset])); failure != nil {
				return failure
			}
			if key == "prompt_cache_key" && text[start] == '"' && cursor.Offset-start > len(`""`) {
				f.promptCacheKey = text[start:cursor.Offset]
			}
			continue
		}
		if name := fieldNames[index]; isEscaped || key != name {
			return newInvalidRequest(name, "the field %q must be written in lower case, without escape sequences", name)
		} else if f.values[index] != "" {
			return newInvalidRequest(name, "the field %q appears more than once", name)
		}
		f.values[index] = text[start:cursor.Offset]
	}
	f.multibyteTokens = cursor.multibyteTokens
	return nil
}

// findField returns the index of the field with that name in any letter case, or -1.
func findField(key string) int {
	if index := slices.Index(fieldNames[:], key); index >= 0 {
		return index
	}
	var buffer [maxKeyBytes]byte
	return slices.Index(fieldNames[:], string(foldKey(&buffer, key)))
}

// findMaxCount returns the largest value of the fields at indexes, or 0.
func (f *bodyFields) findMaxCount(indexes []int) (maxCount float64, failure *apiError) {
	for _, index := range indexes {
		if isNull(f.values[index]) {
			continue
		}
		count, err := strconv.ParseFloat(f.values[index], 64)
		if err != nil || count < 0 || count > math.MaxInt32 || count != math.Trunc(count) {
			name := fieldNames[index]
			return 0, newInvalidRequest(name, "the field %q must be an integer from 0 to %d", name, math.MaxInt32)
		}
		maxCount = max(maxCount, count)
	}
	return maxCount, nil
}

// measureSize returns the size without BodyBytes.
func (f *bodyFields) measureSize(endpoint protocol.Endpoint) (size protocol.RequestSize, failure *apiError) {
	api, indexes := endpoint.GetAPI(), &fieldsByEndpoint[endpoint]
	maxTokens, failure := f.findMaxCount(indexes.limits)
	if failure != nil {
		return size, failure
	}
	sequences, failure := f.findMaxCount(indexes.choices)
	if failure != nil {
		return size, failure
	}
	sequences = max(sequences, 1)
	if !api.HasMessages {
		sequences *= float64(countPrompts(f.values[indexes.prompt]))
	}
	if sequences > maxSequences {
		return size, newInvalidRequest(api.PromptField,
			`the request has %.0f sequences (prompts or inputs, times "n" or "best_of"), expected at most %d`,
			sequences, maxSequences)
	}
	size.PromptTokens = uint32(f.promptTokens)
	size.EarlierReasoningTokens = uint32(f.earlierReasoningTokens)
	size.MultibyteTokens = uint32(f.multibyteTokens)
	size.MaxTokens = uint32(min(maxTokens*sequences, math.MaxUint32))
	// Embeddings take one slot. A batch that needed a whole worker could never run beside a contract's reserve.
	if sequences > 1 && api.Generates() {
		size.Sequences = uint32(sequences)
	}
	return size, nil
}

// countPrompts returns the count of prompts that are each completed or embedded. An array of token IDs is one prompt.
func countPrompts(prompt string) int {
	cursor := tokenCursor{Cursor: jsonscan.Cursor{Text: prompt}}
	if cursor.Peek() != '[' {
		return 1
	}
	count := 0
	for cursor.Enter(); cursor.NextItem(); cursor.SkipValue() {
		if first := cursor.Peek(); first == '"' || first == '[' || first == '{' {
			count++
		}
	}
	return max(count, 1)
}

// appendIdempotencyKey appends the request ID in a header value, which is bare
// or a quoted string with the escapes \" and \\.
func appendIdempotencyKey(requestID, value []byte) ([]byte, error) {
	if len(value) == 0 || value[0] != '"' {
		requestID = append(requestID, value...)
		return requestID, validateRequestID(requestID)
	}
	for index := 1; index < len(value); index++ {
		switch character := value[index]; {
		case character == '"' && index == len(value)-1:
			return requestID, validateRequestID(requestID)
		case character == '\\' && index+1 < len(value) && (value[index+1] == '"' || value[index+1] == '\\'):
			index++
		case character == '"' || character == '\\':
			return nil, errors.New(`has a quote or backslash that is not escaped`)
		}
		requestID = append(requestID, value[index])
	}
	return nil, errors.New("has no closing quote")
}

func validateRequestID(requestID []byte) error {
	if len(requestID) == 0 || len(requestID) > protocol.MaxRequestIDBytes {
		return fmt.Errorf("has %d bytes, expected 1 to %d", len(requestID), protocol.MaxRequestIDBytes)
	} else if !utf8.Valid(requestID) || bytes.ContainsFunc(requestID, unicode.IsControl) {
		return errors.New("must be UTF-8 without control characters")
	}
	return nil
}

// appendGeneratedID appends a UUIDv7 that carries cluster time, so a wrong wall
// clock on this machine cannot make the guard refuse it.
func appendGeneratedID(requestID []byte, now protocol.Time) []byte {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(now/1000)<<16|0x7000|rand.Uint64()&0x0fff)
	binary.BigEndian.PutUint64(id[8:], 1<<63|rand.Uint64()>>2)
	for _, group := range [...][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		requestID = append(hex.AppendEncode(requestID, group), '-')
	}
	return hex.AppendEncode(requestID, id[10:])
}

// prefersAsync reports whether any Prefer header lists respond-async.
func prefersAsync(headers [][]byte) bool {
	for _, header := range headers {
		for preference := range bytes.SplitSeq(header, []byte(",")) {
			name, _, _ := bytes.Cut(preference, []byte(";"))
			if bytes.EqualFold(bytes.TrimSpace(name), []byte("respond-async")) {
				return true
			}
		}
	}
	return false
}
