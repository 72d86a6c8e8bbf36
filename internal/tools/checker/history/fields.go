package history

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// visitFields calls visit with the name and the text of each field of a JSON object: a string's content, a number's or
// a boolean's literal, or "" for any other value. It stops at the first syntax error.
//
// A line without escapes and white space, as nearly all are, is split here. That takes a third of the time of gjson,
// which was a third of a whole check.
func visitFields(line string, visit func(name, value string)) {
	if rest, isCompact := strings.CutPrefix(line, "{"); isCompact && !hasEscapeOrSpace(rest) {
		visitCompactFields(rest, visit)
		return
	}
	gjson.Parse(line).ForEach(func(name, value gjson.Result) bool {
		switch value.Type {
		case gjson.Number, gjson.True, gjson.False:
			visit(name.Str, value.Raw)
		default:
			visit(name.Str, value.Str)
		}
		return true
	})
}

func hasEscapeOrSpace(text string) bool {
	// IndexByte is vectorized, and so faster five times than ContainsAny is once.
	for _, character := range [...]byte{'\\', ' ', '\t', '\r', '\n'} {
		if strings.IndexByte(text, character) >= 0 {
			return true
		}
	}
	return false
}

func visitCompactFields(rest string, visit func(name, value string)) {
	for strings.HasPrefix(rest, `"`) {
		nameEnd := 1 + strings.IndexByte(rest[1:], '"')
		if nameEnd == 0 || len(rest) <= nameEnd+2 || rest[nameEnd+1] != ':' {
			return
		}
		name := rest[1:nameEnd]
		rest = rest[nameEnd+2:]
		value, length := readValue(rest)
		if length == len(rest) {
			return
		}
		visit(name, value)
		if rest[length] != ',' {
			return
		}
		rest = rest[length+1:]
	}
}

// readValue returns the text and the length of the value that starts text. The length is len(text) if it does not end.
func readValue(text string) (value string, length int) {
	if text[0] == '"' {
		end := 1 + strings.IndexByte(text[1:], '"')
		if end == 0 {
			return "", len(text)
		}
		return text[1:end], end + 1
	}
	if text[0] == '{' || text[0] == '[' {
		return "", measureNestedValue(text)
	}
	for length < len(text) && text[length] != ',' && text[length] != '}' {
		length++
	}
	if text[:length] == "null" {
		return "", length
	}
	return text[:length], length
}

func measureNestedValue(text string) int {
	depth := 0
	isInString := false
	for index := range len(text) {
		switch character := text[index]; {
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '{' || character == '[':
			depth++
		case character == '}' || character == ']':
			depth--
		}
		if depth == 0 {
			return index + 1
		}
	}
	return len(text)
}

// parseInteger returns the integer part of a number, or 0 for other text.
func parseInteger(text string) int64 {
	if value, err := strconv.Atoi(text); err == nil {
		return int64(value)
	}
	return gjson.Parse(text).Int()
}
