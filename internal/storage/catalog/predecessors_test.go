package catalog_test

import (
	"encoding/hex"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// version4Change was encoded by release 0.3.0. It has worker 9, whose name had the IDs 3 and 7 before.
const version4Change = "0401000000000900000000000001090000000000000000017700000000000000000600d00f07030000000000000000000000000000000000000000"

func TestPredecessorsOfFormatVersion4AreKept(t *testing.T) {
	encoded, err := hex.DecodeString(version4Change)
	require.NoError(t, err)
	released, err := new(catalog.Catalog).ApplyEncoded(encoded)
	require.NoError(t, err)
	expected := []catalog.Worker{{
		ID:           9,
		Registration: protocol.Registration{Name: "w", PrefillTokenTime: time.Millisecond},
		Predecessors: []catalog.Predecessor{{ID: 3}, {ID: 7}},
	}}
	require.Equal(t, expected, released.Workers.ToSlice())
	restored, err := new(catalog.Catalog).ApplyEncoded(codec.Append(nil, released.Snapshot()))
	require.NoError(t, err)
	require.Equal(t, expected, restored.Workers.ToSlice())

	successor := catalog.Worker{ID: 10, Registration: protocol.Registration{ResultRetention: time.Hour}}
	successor.Succeed(restored.Workers.GetFirst(), time.Hour, 0)
	require.Len(t, successor.Predecessors, 3)
	require.Greater(t, successor.Predecessors[0].ResultExpiry, 2*time.Hour)
}

func TestLargestResultRetentionNeverExpires(t *testing.T) {
	worker := catalog.Worker{Registration: protocol.Registration{ResultRetention: math.MaxInt64}}
	require.EqualValues(t, math.MaxInt64, worker.GetResultExpiry(time.Hour))
}

func TestLatestPredecessorsOutlastTheirRetention(t *testing.T) {
	previous := catalog.Worker{ID: 1}
	for id := protocol.WorkerID(2); id <= 20; id++ {
		next := catalog.Worker{ID: id}
		next.Succeed(&previous, time.Duration(id)*time.Hour, 0)
		previous = next
	}
	require.Len(t, previous.Predecessors, 8)
	require.EqualValues(t, 12, previous.Predecessors[0].ID)
}

// registerEveryMinute returns the catalog after worker 1 has had successorCount successors.
func registerEveryMinute(successorCount int) *catalog.Catalog {
	state := &catalog.Catalog{Settings: catalog.DefaultSettings}
	worker := catalog.Worker{ID: 1, Registration: protocol.Registration{ResultRetention: time.Minute}}
	for index := range successorCount {
		state.Elapsed = time.Duration(index) * time.Minute
		successor := catalog.Worker{ID: worker.ID + 1, Registration: worker.Registration}
		successor.Succeed(&worker, state.Elapsed, state.Settings.RequestIDRetention)
		worker = successor
	}
	state.Workers = catalog.NewList(worker)
	return state
}

func TestResultIsFoundAfterManyRegistrationsInALongOutage(t *testing.T) {
	require.NotNil(t, registerEveryMinute(9).FindWorkerOrSuccessor(1))
	require.NotNil(t, registerEveryMinute(1024).FindWorkerOrSuccessor(1))
	state := registerEveryMinute(1025)
	require.True(t, state.IsSuccessorUnknown(1))
	state.Elapsed += state.Settings.RequestIDRetention
	require.False(t, state.IsSuccessorUnknown(1))
}
