// Package jsonscan validates JSON and locates the members of its top-level object, in one pass and without allocation.
// It reads strings and digits 8 or 32 bytes at a time, because prompts and embeddings consist of little else.
package jsonscan

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"strings"
)

// The errors of ScanObject.
var (
	ErrSyntax    = errors.New("invalid JSON")
	ErrTooDeep   = errors.New("JSON is nested deeper than maxDepth")
	ErrNotObject = errors.New("the JSON value is not an object")
)

// Each skip function takes the offset of a token and returns the offset after it, or one of these.
const (
	invalid = -1
	tooDeep = -2
)

// A word is 8 bytes of text in one integer, with the first byte lowest.
const (
	wordBytes = 8
	lowBits   = 0x0101010101010101
	highBits  = 0x8080808080808080
)

// ScanObject checks that text is one JSON object with at most maxDepth levels. Like encoding/json, it does not check
// the UTF-8 of strings. Unless visit is nil, it gets the JSON of each member's key and value, also before an error.
func ScanObject(text string, maxDepth int, visit func(key, value string)) error {
	start := skipSpace(text, 0)
	isObject := getByte(text, start) == '{'
	var end int
	if isObject {
		end = skipObject(text, start, maxDepth, visit)
	} else {
		end = skipValue(text, start, maxDepth)
	}
	switch {
	case end == tooDeep:
		return ErrTooDeep
	case end == invalid || skipSpace(text, end) < len(text):
		return ErrSyntax
	case !isObject:
		return ErrNotObject
	}
	return nil
}

// getByte returns 0 at the end of text. No token starts or continues with that.
func getByte(text string, offset int) byte {
	if uint(offset) < uint(len(text)) {
		return text[offset]
	}
	return 0
}

func loadWord(text string, offset int) uint64 {
	return binary.LittleEndian.Uint64([]byte(text[offset : offset+wordBytes]))
}

func skipSpace(text string, offset int) int {
	const spaces uint64 = 1<<' ' | 1<<'\t' | 1<<'\n' | 1<<'\r'
	for spaces>>getByte(text, offset)&1 != 0 {
		offset++
	}
	return offset
}

func skipValue(text string, offset, maxDepth int) int {
	switch getByte(text, offset) {
	case '"':
		return skipString(text, offset)
	case '{':
		return skipObject(text, offset, maxDepth, nil)
	case '[':
		return skipArray(text, offset, maxDepth)
	case 't':
		return skipLiteral(text, offset, "true")
	case 'f':
		return skipLiteral(text, offset, "false")
	case 'n':
		return skipLiteral(text, offset, "null")
	default:
		return skipNumber(text, offset)
	}
}

func skipLiteral(text string, offset int, literal string) int {
	if !strings.HasPrefix(text[offset:], literal) {
		return invalid
	}
	return offset + len(literal)
}

func skipObject(text string, offset, maxDepth int, visit func(key, value string)) int {
	if maxDepth == 0 {
		return tooDeep
	}
	offset = skipSpace(text, offset+1)
	if getByte(text, offset) == '}' {
		return offset + 1
	}
	for getByte(text, offset) == '"' {
		keyEnd := skipString(text, offset)
		colon := skipSpace(text, keyEnd)
		if getByte(text, colon) != ':' {
			return invalid
		}
		valueStart := skipSpace(text, colon+1)
		valueEnd := skipValue(text, valueStart, maxDepth-1)
		if valueEnd < 0 {
			return valueEnd
		}
		if visit != nil {
			visit(text[offset:keyEnd], text[valueStart:valueEnd])
		}
		offset = skipSpace(text, valueEnd)
		if getByte(text, offset) != ',' {
			return skipLiteral(text, offset, "}")
		}
		offset = skipSpace(text, offset+1)
	}
	return invalid
}

func skipArray(text string, offset, maxDepth int) int {
	if maxDepth == 0 {
		return tooDeep
	}
	offset = skipSpace(text, offset+1)
	if getByte(text, offset) == ']' {
		return offset + 1
	}
	for {
		offset = skipValue(text, skipSpace(text, skipFractions(text, offset)), maxDepth-1)
		if offset < 0 {
			return offset
		}
		offset = skipSpace(text, offset)
		if getByte(text, offset) != ',' {
			return skipLiteral(text, offset, "]")
		}
		offset++
	}
}

// skipFractions skips the array elements that have the usual form of an embedding's, and their commas: an optional
// sign, a digit, a point and up to 24 digits. The sign is random, so no branch depends on it.
func skipFractions(text string, offset int) int {
	const headBytes = 3 // "-0.", or "0." and a digit
	const maxElementBytes = headBytes + 3*wordBytes + len(",")
	nextVectorOffset := offset + VectorIntervalBytes
	for len(text)-offset >= maxElementBytes {
		element := text[offset : offset+maxElementBytes]
		digitCount := countDigits(loadWord(element, headBytes))
		digitCount += countDigits(loadWord(element, headBytes+wordBytes)) & -(digitCount / wordBytes)
		if digitCount == 2*wordBytes {
			digitCount += countDigits(loadWord(element, headBytes+2*wordBytes))
		}
		head := loadWord(element, 0)
		if byte(head) == '-' {
			head >>= 8
		}
		hasValidHead := isDigit(byte(head)) && byte(head>>8) == '.' && isDigit(byte(head>>16))
		if !hasValidHead || element[headBytes+digitCount] != ',' {
			break
		}
		offset += headBytes + int(digitCount) + len(",")
		if offset >= nextVectorOffset {
			offset = skipFractionRun(text, offset)
			nextVectorOffset = offset + VectorIntervalBytes
		}
	}
	return offset
}

// countDigits returns the count of digits at the start of word.
func countDigits(word uint64) uint {
	values := word ^ '0'*lowBits
	aboveNine := ((values + (0x80-10)*lowBits) | values) & highBits
	return uint(bits.TrailingZeros64(aboveNine)) / 8
}

// markSpecialBytes sets the high bit of the first quote, backslash or control character, and of no byte before it.
func markSpecialBytes(word uint64) uint64 {
	// The XOR with 2 moves the quote to 0x20, and keeps the control characters below that.
	return (((word ^ 2*lowBits) - 0x21*lowBits) | ((word ^ '\\'*lowBits) - lowBits)) &^ word & highBits
}

// skipPlainWords stops at the first special byte, after VectorIntervalBytes, or less than a word before the end.
func skipPlainWords(text string, offset int) int {
	for end := min(offset+VectorIntervalBytes, len(text)-wordBytes); offset <= end; offset += wordBytes {
		if marks := markSpecialBytes(loadWord(text, offset)); marks != 0 {
			return offset + bits.TrailingZeros64(marks)/8
		}
	}
	return offset
}

func skipString(text string, offset int) int {
	nextVectorOffset := offset + VectorIntervalBytes
	for offset++; offset != invalid; {
		if offset >= nextVectorOffset {
			offset += SkipText(text[offset:], false, true).ByteCount
			nextVectorOffset = offset + VectorIntervalBytes
		}
		offset = skipPlainWords(text, offset)
		switch character := getByte(text, offset); {
		case character == '"':
			return offset + 1
		case character == '\\':
			offset = skipEscape(text, offset)
			for getByte(text, offset) == '\\' && getByte(text, offset+1) == 'u' { // Some clients escape all but ASCII.
				offset = skipEscape(text, offset)
			}
		case character < ' ':
			return invalid
		default:
			offset++
		}
	}
	return invalid
}

func skipEscape(text string, offset int) int {
	switch getByte(text, offset+1) {
	case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
		return offset + len(`\n`)
	case 'u':
		end := offset + len(`\u0000`)
		for offset += len(`\u`); offset < end; offset++ {
			if character := getByte(text, offset); !isDigit(character) && (character|('a'-'A'))-'a' > 'f'-'a' {
				return invalid
			}
		}
		return end
	default:
		return invalid
	}
}

func isDigit(character byte) bool { return character-'0' <= 9 }

// skipDigits requires at least one digit.
func skipDigits(text string, offset int) int {
	if !isDigit(getByte(text, offset)) {
		return invalid
	}
	for isDigit(getByte(text, offset)) {
		offset++
	}
	return offset
}

// skipNumber relies on getByte returning 0 for the offset invalid, which therefore passes each later step.
func skipNumber(text string, offset int) int {
	if getByte(text, offset) == '-' {
		offset++
	}
	if getByte(text, offset) == '0' {
		offset++
	} else {
		offset = skipDigits(text, offset)
	}
	if getByte(text, offset) == '.' {
		offset = skipDigits(text, offset+1)
	}
	if character := getByte(text, offset); character != 'e' && character != 'E' {
		return offset
	}
	if sign := getByte(text, offset+1); sign == '+' || sign == '-' {
		offset++
	}
	return skipDigits(text, offset+1)
}
