package requestid_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

func TestClearReusesNoChunkThatASnapshotReads(t *testing.T) {
	table := new(requestid.Table)
	fill := func(count int, ticket protocol.DecisionID) {
		for range count {
			table.Put(&requestid.Entry{Key: protocol.NewRequestKey(1, fmt.Append(nil, table.Len())), Ticket: ticket})
		}
	}
	fill(2500, 1)
	snapshot, expected := table.GetChunks(), table.CopyEntries()
	fill(2500, 2)
	table.Clear()
	fill(6000, 3)
	require.Equal(t, expected, slices.Concat(snapshot...))
	for entry := range table.All() {
		require.Same(t, entry, table.Get(entry.Key))
		require.EqualValues(t, 3, entry.Ticket)
	}
}

func TestCloneIsIndependentOfItsSource(t *testing.T) {
	getKey := func(number int) protocol.RequestKey { return protocol.NewRequestKey(1, fmt.Append(nil, number)) }
	putRange := func(table *requestid.Table, first, end int, ticket protocol.DecisionID) {
		for number := first; number < end; number++ {
			table.Put(&requestid.Entry{Key: getKey(number), Ticket: ticket})
		}
	}
	source := requestid.NewTable(0)
	putRange(source, 0, 100, 1)
	clone := source.Clone()
	source.Clone().Clear()
	putRange(clone, 50, 1000, 2)
	require.Nil(t, source.Get(getKey(100)))
	require.EqualValues(t, 1, source.Get(getKey(50)).Ticket)

	source.Clear()
	putRange(source, 2000, 2100, 3)
	require.Len(t, clone.CopyEntries(), 1050)
	for number := range 1000 {
		require.EqualValues(t, min(1+number/50, 2), clone.Get(getKey(number)).Ticket)
	}
	clone.Clear()
	require.Zero(t, clone.Len())
	require.Nil(t, clone.Get(getKey(0)))
}
