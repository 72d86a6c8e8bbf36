package backend

import (
	"regexp"
	"strings"
)

const (
	// punctuationEscapes and whitespaceEscapes are members of a class that follows a backslash in a JSON string.
	punctuationEscapes = `"\\`
	whitespaceEscapes  = `nrt`
	// escapedClassSyntax matches a result of formatEscapedClass, and captures its class.
	escapedClassSyntax = `\((\[(?:\\.|[^\]\\])+\])\|\[\\\\\]\[(?:"\\\\|nrt|"\\\\nrt)\]\)`
)

var (
	escapedClass      = regexp.MustCompile(escapedClassSyntax)
	escapedClassStart = regexp.MustCompile("^" + escapedClassSyntax)
)

// formatEscapedClass returns a group for one character of a JSON string: a member of class, or a backslash and one of
// escapes. The converter applies a pattern to the encoded string.
func formatEscapedClass(class, escapes string) string {
	return "(" + class + `|[\\][` + escapes + "])"
}

// removeJSONEscapes narrows each escaped class in pattern to its class, which halves the server's parses.
func removeJSONEscapes(pattern string) string { return escapedClass.ReplaceAllString(pattern, "$1") }

// scanEscapedClass returns the term and the length of an escaped class at the start of pattern, or a length of 0.
// It has two first states, but its alternatives exclude each other, so it counts as having one last state.
func scanEscapedClass(pattern string) (term patternTerm, length int) {
	if !strings.HasPrefix(pattern, "([") {
		return term, 0
	}
	match, backslash := escapedClassStart.FindStringSubmatch(pattern), parseCharacterSet(`[\\]`)
	if match == nil || !canMatchCharacter(match[1]) || parseCharacterSet(match[1]).overlaps(backslash) {
		return term, 0
	}
	term = newCharacterTerm(parseCharacterSet(match[1]).unite(backslash))
	term.characters = term.characters.unite(parseCharacterSet("[" + punctuationEscapes + whitespaceEscapes + "]"))
	term.firstCount = 2
	return term, len(match[0])
}
