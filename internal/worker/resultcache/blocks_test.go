package resultcache_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

func TestEveryRangeOfAStreamEqualsItsEvents(t *testing.T) {
	for seed := range 40 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random := rand.New(source)
		var expected, buffer []byte
		result := resultcache.Result{Expiry: 1}
		for range 30 {
			events := make([]byte, []int{1 + random.IntN(300), 1 << random.IntN(17)}[seed%2])
			_, _ = source.Read(events[:random.IntN(len(events)+1)])
			result.AppendEvents(events)
			if expected = append(expected, events...); random.IntN(2) == 0 {
				result.CompressEvents()
			}
			start := random.IntN(len(expected))
			end := start + 1 + random.IntN(len(expected)-start)
			require.True(t, bytes.Equal(expected[start:end], result.ReadRange(start, end, &buffer)), "seed %d", seed)
		}
		cache := resultcache.New(64 << 20)
		cache.Put(0, resultcache.Key{}, &result)
		cached, isFound := cache.Get(0, 0, 0, resultcache.Key{})
		require.True(t, isFound)
		blocks := cached.CopyBlocks()
		require.Len(t, blocks, (len(expected)-1)/protocol.OutputBlockBytes+1)
		require.True(t, bytes.Equal(expected, bytes.Join(blocks, nil)), "seed %d", seed)
	}
}

func TestTokenOfRandomLettersTakesLessThan20Bytes(t *testing.T) {
	const tokenCount = 10_000
	const format = `data: {"id":"chatcmpl-5f1c0e4ab7d94c1e9b1d6a3c8e27f0aa","object":"chat.completion.chunk",` +
		`"created":1799417980,"model":"llama","choices":[{"index":0,"delta":{"content":" %x"},` +
		`"logprobs":null,"finish_reason":null}]}` + "\n\n"
	random := rand.New(rand.NewPCG(1, 1))
	var result resultcache.Result
	for range tokenCount {
		result.AppendEvents(fmt.Appendf(nil, format, random.IntN(1<<(4+random.IntN(28)))))
		result.CompressEvents()
	}
	byteCount := cap(result.Output)
	for _, block := range result.Blocks {
		byteCount += cap(block)
	}
	t.Logf("%d bytes hold %d", byteCount, result.GetLength())
	require.Less(t, byteCount, 20*tokenCount)
}
