package jsonscan

import (
	"strings"
	"unicode/utf8"
)

// VectorIntervalBytes is the least distance between two calls of SkipText, and from the start of a string to the
// first. A call repays only a long run, and some text has none.
const VectorIntervalBytes = 64

// FirstCJK to LastCJK are kana, ideographs and Hangul, with their punctuation. In UTF-8 each has 3 bytes, and the
// first shows that it is in this range.
const (
	FirstCJK = 0x3000
	LastCJK  = 0xD7FF
)

// TextRun describes the text that SkipText has passed. Only ByteCount is defined if that is not valid UTF-8.
type TextRun struct {
	// EscapeCount counts escape sequences, and WordCount the characters above the space that follow no such character.
	ByteCount, EscapeCount, WordCount int
	// ContinuationCount counts the bytes after the first of each character.
	ContinuationCount, CJKCount int
	EndsWithSpace               bool
}

// SkipText passes a prefix of text that is printable ASCII without quotes and backslashes. If isJSON, that may
// also have bytes above 0x7f, and the escape sequences \n, \r, \t and \". It may stop after any character.
func SkipText(text string, followsSpace, isJSON bool) (run TextRun) {
	if hasVectors {
		skipTextVectors(text, followsSpace, isJSON, &run)
	}
	if run.ByteCount == 0 {
		return TextRun{EndsWithSpace: followsSpace}
	}
	if text[run.ByteCount-1] == '\\' {
		run.ByteCount++
	}
	for isJSON && run.ByteCount < len(text) && !utf8.RuneStart(text[run.ByteCount]) {
		run.ByteCount++
		run.ContinuationCount++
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
