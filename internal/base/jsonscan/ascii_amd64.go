package jsonscan

import "golang.org/x/sys/cpu"

// SkipASCII returns the length of a prefix of text[1:] that is printable ASCII without quotes and backslashes, and the
// count of the bytes in it that follow a space and are none. It may stop at any point, and repays only a long run.
func SkipASCII(text string) (byteCount, wordCount int) {
	if !cpu.X86.HasAVX2 {
		return 0, 0
	}
	return skipASCIIVectors(text)
}

// skipASCIIVectors is SkipASCII in steps of 32 bytes.
//
//go:noescape
func skipASCIIVectors(text string) (byteCount, wordCount int)
