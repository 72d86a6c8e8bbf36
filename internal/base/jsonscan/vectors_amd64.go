package jsonscan

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX2

// skipTextVectors is SkipText in steps of 32 bytes, so it may stop within a character or an escape sequence.
//
//go:noescape
func skipTextVectors(text string, followsSpace, isJSON bool, run *TextRun)

// skipFractionVectors returns the length of a prefix of text, in steps of 32 bytes, that is also a prefix of a match of
// (-?[0-9]\.[0-9]+,)*.
//
//go:noescape
func skipFractionVectors(text string) (byteCount int)
