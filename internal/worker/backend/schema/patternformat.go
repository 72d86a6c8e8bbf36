package schema

import (
	"cmp"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
)

// These sets are pairs of a first and a last character.
var (
	// generatedCharacters omits the surrogates, and the control characters other than tabs and line breaks.
	generatedCharacters = []rune{'\t', '\n', '\r', '\r', ' ', '~', '\u00a0', 0xd7ff, 0xe000, unicode.MaxRune}
	unescapedCharacters = []rune{' ', '!', '#', '[', ']', unicode.MaxRune}
)

// escapedCharacters have a backslash in JSON, and after it the element of escapeLetters, as a class spells it.
const escapedCharacters = "\t\n\r\"\\"

var escapeLetters = [...]string{"t", "n", "r", `"`, `\\`}

// intersectRanges returns sorted and disjoint ranges.
func intersectRanges(ranges, others []rune) (result []rune) {
	var parts [][2]rune
	for pair := range slices.Chunk(ranges, 2) {
		for other := range slices.Chunk(others, 2) {
			if first, last := max(pair[0], other[0]), min(pair[1], other[1]); first <= last {
				parts = append(parts, [2]rune{first, last})
			}
		}
	}
	slices.SortFunc(parts, func(a, b [2]rune) int { return cmp.Compare(a[0], b[0]) })
	for _, part := range parts {
		if end := len(result) - 1; end > 0 && part[0] <= result[end]+1 {
			result[end] = max(result[end], part[1])
		} else {
			result = append(result, part[0], part[1])
		}
	}
	return result
}

// formatTerm takes a simplified term, and the operator of the term that contains it.
func formatTerm(term *syntax.Regexp, parentOperator syntax.Op) string {
	var parts []string
	for _, part := range term.Sub {
		parts = append(parts, formatTerm(part, term.Op))
	}
	text := strings.Join(parts, "")
	switch term.Op {
	case syntax.OpCharClass:
		return formatClass(term.Rune)
	case syntax.OpAlternate:
		return "(" + strings.Join(parts, "|") + ")"
	case syntax.OpRepeat:
		text += formatQuantifier(term.Min, term.Max)
	}
	if parentOperator == syntax.OpRepeat {
		return "(" + text + ")"
	}
	return text
}

func formatQuantifier(minimum, maximum int) string {
	switch {
	case minimum == 0 && maximum == 1:
		return "?"
	case minimum == 0 && maximum < 0:
		return "*"
	case minimum == 1 && maximum < 0:
		return "+"
	case maximum < 0:
		return fmt.Sprintf("{%d,}", minimum)
	case minimum == maximum:
		return fmt.Sprintf("{%d}", minimum)
	}
	return fmt.Sprintf("{%d,%d}", minimum, maximum)
}

// formatClass returns one term that matches the JSON encoding of each character in ranges.
func formatClass(ranges []rune) string {
	var letters string
	for index, character := range escapedCharacters {
		if len(intersectRanges(ranges, []rune{character, character})) > 0 {
			letters += escapeLetters[index]
		}
	}
	unescaped := intersectRanges(ranges, unescapedCharacters)
	switch {
	case letters == "":
		return formatRanges(unescaped)
	case len(unescaped) == 0:
		return `([\\][` + letters + `])`
	}
	return `(` + formatRanges(unescaped) + `|[\\][` + letters + `])`
}

func formatRanges(ranges []rune) string {
	if first := ranges[0]; ranges[len(ranges)-1] == first && first <= '~' &&
		!strings.ContainsRune(`^$.|?*+()[]{}`, first) {
		return string(first)
	}
	var text strings.Builder
	suffix := "]"
	for pair := range slices.Chunk(ranges, 2) {
		if pair[0] == '-' && pair[1] <= '/' {
			if suffix = "-]"; pair[1] == '-' {
				continue
			}
			pair = []rune{'.', pair[1]}
		}
		text.WriteString(formatClassCharacter(pair[0]))
		if pair[1] > pair[0]+1 {
			text.WriteByte('-')
		}
		if pair[1] > pair[0] {
			text.WriteString(formatClassCharacter(pair[1]))
		}
	}
	return "[" + text.String() + suffix
}

func formatClassCharacter(character rune) string {
	switch {
	case character > 0xffff:
		return fmt.Sprintf(`\U%08X`, character)
	case character > '~':
		return fmt.Sprintf(`\u%04X`, character)
	case strings.ContainsRune(`[]^-`, character):
		return fmt.Sprintf(`\x%02X`, character)
	}
	return string(character)
}
