//go:build !amd64

package jsonscan

// hasVectors is false, so the functions below are never called.
const hasVectors = false

func skipTextVectors(string, bool, bool) (byteCount, escapeCount, wordCount int) { return 0, 0, 0 }

func skipFractionVectors(string) (byteCount int) { return 0 }
