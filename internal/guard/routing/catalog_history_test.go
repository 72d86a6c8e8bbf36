package routing

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestHistorySendsSnapshotOnlyWhenChangesAreMissing(t *testing.T) {
	const latest = maxHistoryChanges + 10
	var history CatalogHistory
	current := new(catalog.Catalog)
	for version := uint64(1); version <= latest; version++ {
		change := &catalog.Change{Version: version}
		current = current.Apply(change)
		history.AddUpdate(protocol.FrameCatalogChange, codec.Append(nil, change))
		if version == latest-1 {
			history.ListUpdates(current, 0) // The next change must replace this cached snapshot.
		}
	}
	for version, expectedCount := range map[uint64]int{10: maxHistoryChanges, latest - 1: 1, latest: 0, latest + 5: 0} {
		frame, payloads := history.ListUpdates(current, version)
		assert.Equal(t, protocol.FrameCatalogChange, frame, "version %d", version)
		require.Len(t, payloads, expectedCount, "version %d", version)
		for index, payload := range payloads {
			assert.Equal(t, codec.Append(nil, &catalog.Change{Version: version + uint64(index) + 1}), payload)
		}
	}
	for _, version := range []uint64{0, 9} {
		frame, payloads := history.ListUpdates(current, version)
		assert.Equal(t, protocol.FrameCatalogSnapshot, frame, "version %d", version)
		assert.Equal(t, [][]byte{codec.Append(nil, current.Snapshot())}, payloads)
	}

	history.AddUpdate(protocol.FrameCatalogSnapshot, codec.Append(nil, current.Snapshot()))
	frame, _ := history.ListUpdates(current, latest-1)
	assert.Equal(t, protocol.FrameCatalogSnapshot, frame, "an installed snapshot ends the history")
}
