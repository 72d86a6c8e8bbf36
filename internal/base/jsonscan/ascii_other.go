//go:build !amd64

package jsonscan

// SkipASCII skips nothing: it has vector instructions only on amd64.
func SkipASCII(string) (byteCount, wordCount int) { return 0, 0 }
