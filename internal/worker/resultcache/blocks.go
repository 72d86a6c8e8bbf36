package resultcache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A stream is kept from its start, because a duplicate replays it, and even a generated request ID is a valid key.
// Its events repeat all but a few bytes of their predecessors, so they are kept compressed.

const (
	// compressedBlockBytes is about 40 events. It divides protocol.OutputBlockBytes.
	compressedBlockBytes = 8 << 10
	// usualBufferBytes has room for the events that arrive before CompressEvents.
	usualBufferBytes = compressedBlockBytes * 5 / 4
)

var compressionBuffers = sync.Pool{New: func() any { return new([2 * compressedBlockBytes]byte) }}

func (r *Result) getBlockBytes() int {
	if r.IsCompressed {
		return compressedBlockBytes
	}
	return protocol.OutputBlockBytes
}

// GetLength returns the length of the output.
func (r *Result) GetLength() int { return len(r.Blocks)*r.getBlockBytes() + len(r.Output) }

// AppendEvents copies events to the end of an output that only AppendEvents has added to.
func (r *Result) AppendEvents(events []byte) {
	r.IsCompressed = true
	if len(r.Output)+len(events) > cap(r.Output) && len(r.Output) > 0 { // Most streams fill a block.
		r.Output = slices.Grow(r.Output, max(usualBufferBytes-len(r.Output), 0))
	}
	r.Output = append(r.Output, events...)
}

// CompressEvents moves the whole blocks of AppendEvents from Output to Blocks, where they cost more to read.
func (r *Result) CompressEvents() {
	rest := r.Output
	if len(rest) < compressedBlockBytes {
		return
	}
	buffer := compressionBuffers.Get().(*[2 * compressedBlockBytes]byte)
	defer compressionBuffers.Put(buffer)
	for ; len(rest) >= compressedBlockBytes; rest = rest[compressedBlockBytes:] {
		r.Blocks = append(r.Blocks, bytes.Clone(s2.Encode(buffer[:], rest[:compressedBlockBytes])))
	}
	if cap(r.Output) > protocol.OutputBlockBytes {
		r.Output = nil
	}
	r.Output = append(r.Output[:0], rest...)
}

// ReadRange returns a range of the output, which may be in *buffer. Unless IsCompressed, it must lie within one block.
func (r *Result) ReadRange(start, end int, buffer *[]byte) []byte {
	blockBytes := r.getBlockBytes()
	index, offset := start/blockBytes, start%blockBytes
	if index >= len(r.Blocks) {
		return r.Output[start-len(r.Blocks)*blockBytes:][:end-start]
	} else if !r.IsCompressed {
		return r.Blocks[index][offset:][:end-start]
	}
	data := slices.Grow((*buffer)[:0], (end-1)/blockBytes*blockBytes+blockBytes-index*blockBytes)
	for ; len(data) < offset+end-start && index < len(r.Blocks); index++ {
		block, err := s2.Decode(data[len(data):][:blockBytes], r.Blocks[index])
		if err != nil {
			panic("a block of CompressEvents is corrupt: " + err.Error())
		}
		data = data[:len(data)+len(block)]
	}
	*buffer = append(data, r.Output[:max(offset+end-start-len(data), 0)]...)
	return (*buffer)[offset:][:end-start]
}

// CopyBlocks returns the output in at least one block, each of protocol.OutputBlockBytes but the last. They stay valid.
func (r *Result) CopyBlocks() (blocks [][]byte) {
	if !r.IsCompressed {
		return append(slices.Clip(r.Blocks), slices.Clone(r.Output))
	}
	var buffer []byte
	for start, length := 0, r.GetLength(); start == 0 || start < length; start += protocol.OutputBlockBytes {
		blocks = append(blocks, slices.Clone(r.ReadRange(start, min(start+protocol.OutputBlockBytes, length), &buffer)))
	}
	return blocks
}
