package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestWorkerIsToldOfAJobThatLosesItsSlotShare(t *testing.T) {
	f := newFixture(t, 100)
	setContracts := func(contracts ...catalog.Contract) {
		f.changeCatalog(catalog.Change{
			PlansVersion: f.catalog.PlansVersion + 1, Plans: catalog.Plans{{Contracts: contracts}},
		})
	}
	runWithGateway := func(duration time.Duration) {
		for range duration / (100 * time.Millisecond) {
			f.run(100 * time.Millisecond)
			f.send(1, protocol.ShardRequest{})
		}
	}
	contract := f.catalog.Plans[0].Contracts[0]
	contract.Deadline = time.Second
	setContracts(contract)
	ticket := f.admit(1, "long")
	require.Equal(t, protocol.PriorityConforming, ticket.Assignment.Priority)
	runWithGateway(4 * time.Second)
	require.Empty(t, f.stops)

	setContracts()
	runWithGateway(time.Second)
	require.Greater(t, len(f.stops), 1, "a Stop may be lost, so the leader repeats it")
	for _, stop := range f.stops {
		require.True(t, stop.IsDemoted)
		require.Equal(t, protocol.StopNone, stop.Reason)
		require.Equal(t, ticket.Assignment.ID, stop.Assignment)
	}

	setContracts(contract)
	runWithGateway(time.Second)
	require.False(t, f.stops[len(f.stops)-1].IsDemoted, "the job is within the restored share")
	f.stops = nil
	runWithGateway(time.Second)
	require.Empty(t, f.stops)
}
