package worker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

func TestDamagedResultFileYieldsNoWrongResult(t *testing.T) {
	expected := []core.UnfetchedResult{
		{Key: resultcache.Key{Ticket: 1 << 47, Shard: 2}, Tenant: 3, Result: resultcache.Result{Assignment: 4,
			Outcome: protocol.Outcome{Billed: true}, Blocks: [][]byte{[]byte("block")}, Output: []byte("rest"), Expiry: 5}},
		{Key: resultcache.Key{Ticket: 6}, Result: resultcache.Result{Stream: true, Output: []byte("events")}},
	}
	var file bytes.Buffer
	require.NoError(t, writeResults(&file, expected))
	actual, err := readResults(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	for offset := range file.Len() {
		_, err := readResults(bytes.NewReader(file.Bytes()[:offset]))
		require.Error(t, err, "truncated to %d bytes", offset)
		damaged := bytes.Clone(file.Bytes())
		damaged[offset] ^= 1
		actual, err := readResults(bytes.NewReader(damaged))
		if err == nil { // gzip's header has fields that no checksum covers.
			require.Equal(t, expected, actual, "a flipped bit at %d", offset)
		}
	}
}
