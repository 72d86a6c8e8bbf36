package jsonscan

import "strings"

// VectorIntervalBytes is the least distance between two calls of SkipText, and from the start of a string to the
// first. A call repays only a long run, and fails at once on most non-English text.
const VectorIntervalBytes = 64

// TextRun describes the text that SkipText has passed.
type TextRun struct {
	// EscapeCount counts escape sequences, and WordCount the characters that follow white space and are none.
	ByteCount, EscapeCount, WordCount int
	EndsWithSpace                     bool
}

// SkipText passes a prefix of text that is printable ASCII without quotes and backslashes. If allowsEscapes, that
// may also have the escape sequences \n, \r, \t and \". It may stop after any character.
func SkipText(text string, followsSpace, allowsEscapes bool) (run TextRun) {
	if hasVectors {
		run.ByteCount, run.EscapeCount, run.WordCount = skipTextVectors(text, followsSpace, allowsEscapes)
	}
	if run.ByteCount == 0 {
		return TextRun{EndsWithSpace: followsSpace}
	}
	if text[run.ByteCount-1] == '\\' {
		run.ByteCount++
	}
	last := text[run.ByteCount-1]
	run.EndsWithSpace = last == ' ' || text[run.ByteCount-2] == '\\' && last != '"'
	return run
}

// skipFractionRun is skipFractions with vector instructions, for any count of digits. It may stop after any comma.
func skipFractionRun(text string, offset int) int {
	if !hasVectors {
		return offset
	}
	rest := text[offset:]
	return offset + strings.LastIndexByte(rest[:skipFractionVectors(rest)], ',') + 1
}
