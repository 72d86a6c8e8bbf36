//go:build !amd64

package jsonscan

// hasVectors is false, so the functions below are never called.
const hasVectors = false

func skipTextVectors(string, bool, bool, *TextRun) {}

func skipFractionVectors(string) (byteCount int) { return 0 }
