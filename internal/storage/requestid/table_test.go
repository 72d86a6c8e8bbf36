package requestid

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestTableAndCloneDivergeAtEveryChunkPosition(t *testing.T) {
	appendEntries := func(table *Table, tenant protocol.TenantID, count int) (added []Entry) {
		for index := range count {
			added = append(
				added,
				Entry{Key: protocol.NewRequestKey(tenant, []byte(strconv.Itoa(index))), Ticket: protocol.DecisionID(index + 1)},
			)
			table.Put(&added[index])
		}
		return added
	}
	for _, length := range []int{1, chunkEntries - 1, chunkEntries, chunkEntries + 1, maxSmallCapacity} {
		original := new(Table)
		shared := appendEntries(original, 1, length)
		clone := original.Clone()
		inOriginal := appendEntries(original, 2, chunkEntries+2)
		inClone := appendEntries(clone, 3, chunkEntries+2)
		require.Equal(t, inOriginal, original.CopyEntries()[length:])
		original.Clear()
		appendEntries(original, 4, length)
		require.Equal(t, append(shared, inClone...), clone.CopyEntries())
		for entry := range clone.All() {
			require.Same(t, entry, clone.Get(entry.Key))
			require.Nil(t, original.Get(entry.Key))
		}
	}
}
