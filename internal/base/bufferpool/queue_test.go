package bufferpool

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueReturnsItsInputInOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var queue Queue
	var expected []byte
	appendData := func() {
		data := make([]byte, random.IntN(1<<random.IntN(19)))
		_, _ = source.Read(data)
		queue.Append(data)
		expected = append(expected, data...)
	}
	for range 5000 {
		if queue.GetLength() == 0 {
			appendData()
			continue
		}
		start := queue.Peek()
		appendData()
		require.NotEmpty(t, start)
		require.LessOrEqual(t, len(start), maxBlockBytes)
		require.True(t, bytes.HasPrefix(expected, start))
		byteCount := []int{0, len(start), len(expected), random.IntN(len(expected))}[random.IntN(4)]
		queue.Discard(byteCount)
		expected = expected[byteCount:]
		require.Equal(t, len(expected), queue.GetLength())
	}
}

func TestShortQueueHoldsLittleMemory(t *testing.T) {
	var queue Queue
	for range 100 {
		queue.Append([]byte("token"))
	}
	require.Len(t, queue.blocks, 1)
	require.Less(t, cap(queue.blocks[0]), 4*queue.GetLength())
}
