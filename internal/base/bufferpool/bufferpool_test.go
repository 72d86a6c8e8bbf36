package bufferpool

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersInUseKeepTheirContents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var buffers [8][]byte
	for range 2000 {
		index := random.IntN(len(buffers))
		value := []byte{byte(index)}
		require.Equal(t, len(buffers[index]), bytes.Count(buffers[index], value))
		if random.IntN(4) == 0 {
			Release(buffers[index])
			buffers[index] = nil
		}
		byteCount := random.IntN(2 * MinBytes)
		grown := Grow(buffers[index], byteCount)
		require.Len(t, grown, len(buffers[index]))
		require.GreaterOrEqual(t, cap(grown)-len(grown), byteCount)
		buffers[index] = append(grown, bytes.Repeat(value, byteCount)...)
	}
}

func TestSmallBufferCostsNoAllocation(t *testing.T) {
	buffer := make([]byte, 0, 1024)
	require.Zero(t, testing.AllocsPerRun(10, func() { Release(Grow(buffer, 1024)) }))
}
