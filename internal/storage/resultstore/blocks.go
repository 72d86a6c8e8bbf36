package resultstore

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// An object is a sequence of blocks, so that a reader can verify any range. A block is protocol.OutputBlockBytes of
// output, or fewer in the last one, and a trailer: a flag byte, and a checksum that also covers the object's key, its
// length and the block's index.
const (
	trailerBytes     = 1 + 8
	storedBlockBytes = protocol.OutputBlockBytes + trailerBytes
	streamFlag       = 1
)

// Output is a result, or consecutive blocks of one.
type Output struct {
	// Blocks have protocol.OutputBlockBytes each, except the last block of the result. There is at least one.
	Blocks [][]byte
	// Length is that of the whole result. Store.Write ignores it.
	Length uint64
	// IsStream says that the result is server-sent events, and not a response body.
	IsStream bool
}

func appendTrailer(buffer []byte, key string, length, index uint64, flags byte, data []byte) []byte {
	seed := xxh3.Hash(fmt.Appendf(nil, "%q %d %d %d", key, length, index, flags))
	return binary.BigEndian.AppendUint64(append(buffer, flags), xxh3.HashSeed(data, seed))
}

func encodeBlocks(destination io.Writer, key string, output Output) error {
	var length uint64
	for _, block := range output.Blocks {
		length += uint64(len(block))
	}
	var flags byte
	if output.IsStream {
		flags = streamFlag
	}
	var buffer []byte
	for index, block := range output.Blocks {
		buffer = appendTrailer(append(buffer[:0], block...), key, length, uint64(index), flags, block)
		if _, err := destination.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}

// decodeBlocks verifies stored, which starts at block firstIndex of an object of objectBytes. It copies no data.
func decodeBlocks(stored []byte, key string, objectBytes, firstIndex uint64) (Output, error) {
	blockCount := (objectBytes + storedBlockBytes - 1) / storedBlockBytes
	output := Output{Length: objectBytes - blockCount*trailerBytes}
	for index := firstIndex; len(stored) > 0 || index == firstIndex; index++ {
		dataBytes := min(len(stored), storedBlockBytes) - trailerBytes
		if dataBytes < 0 {
			return Output{}, fmt.Errorf("%w: block %d of %s is truncated", ErrDamaged, index, key)
		}
		data, trailer := stored[:dataBytes:dataBytes], stored[dataBytes:][:trailerBytes]
		if string(trailer) != string(appendTrailer(nil, key, output.Length, index, trailer[0], data)) {
			return Output{}, fmt.Errorf("%w: block %d of %s has a wrong checksum", ErrDamaged, index, key)
		}
		output.Blocks, output.IsStream = append(output.Blocks, data), trailer[0] == streamFlag
		stored = stored[dataBytes+trailerBytes:]
	}
	return output, nil
}
