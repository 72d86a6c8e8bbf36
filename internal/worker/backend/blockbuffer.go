package backend

import "github.com/floorguard/floorguard/internal/base/bufferpool"

// maxCopyBytes is the most that one copy moves. The runtime cannot interrupt a copy,
// so during a longer one a garbage collection would stop every goroutine, the heartbeat's included.
const maxCopyBytes = 256 << 10

// blockBuffer collects a long output without moving the part that it already has.
type blockBuffer struct {
	blocks    [][]byte
	byteCount int
}

// addBlock retains block.
func (b *blockBuffer) addBlock(block []byte) {
	b.blocks = append(b.blocks, block)
	b.byteCount += len(block)
}

// joinBlocks empties the buffer, and returns its contents. It must not run on the event loop.
func (b *blockBuffer) joinBlocks() []byte {
	output := bufferpool.Allocate(b.byteCount)
	for _, block := range b.blocks {
		output = appendInSteps(output, aliasString(block))
	}
	*b = blockBuffer{}
	return output
}

// appendInSteps is append, in copies of at most maxCopyBytes.
func appendInSteps(output []byte, text string) []byte {
	for ; len(text) > maxCopyBytes; text = text[maxCopyBytes:] {
		output = appendStep(output, text[:maxCopyBytes])
	}
	return appendStep(output, text)
}

// appendStep is a call, at whose entry the runtime can preempt the goroutine. A yield would wake another thread.
//
//go:noinline
func appendStep(output []byte, text string) []byte { return append(output, text...) }
