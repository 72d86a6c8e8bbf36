package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A segment is sealed at every change, and every seventh change leaves no space for a part.
func TestCheckpointsFitTheirEntriesAndAtMostDoubleTheLog(t *testing.T) {
	const maxEntryBytes = 1000
	var keys []catalog.Key
	for id := range protocol.KeyID(100) {
		keys = append(keys, catalog.Key{ID: id + 1})
	}
	current := new(catalog.Catalog).Apply(&catalog.Change{Keys: keys})
	var writer catalog.CheckpointWriter
	var expected, actual []byte
	var changeBytes, partBytes, checkpointCount int
	for version := range uint64(1000) {
		change := &catalog.Change{Version: version}
		for version%7 == 0 && len(codec.Append(nil, change)) < maxEntryBytes-20 {
			change.FencingTokens = append(change.FencingTokens, 1)
		}
		entry := writer.EncodeChange(current, change, version, maxEntryBytes)
		require.LessOrEqual(t, len(entry), maxEntryBytes)
		var decoded catalog.Change
		require.NoError(t, codec.Decode(entry, &decoded))
		if part := decoded.Checkpoint; part.TotalBytes > 0 {
			if part.Offset == 0 {
				require.Equal(t, expected, actual)
				require.LessOrEqual(t, partBytes, changeBytes)
				expected, actual = codec.Append(nil, current.Snapshot()), nil
				checkpointCount++
			}
			require.EqualValues(t, len(actual), part.Offset)
			actual, partBytes = append(actual, part.Data...), partBytes+len(part.Data)
		}
		current, changeBytes = current.Apply(change), changeBytes+len(codec.Append(nil, change))
	}
	require.Greater(t, checkpointCount, 10)
}
