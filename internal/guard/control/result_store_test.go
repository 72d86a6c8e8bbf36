package control_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// runWithStoreProblems runs for 2 s, in which the first failingCount workers report a problem, and returns the count
// of the workers that then count as capacity.
func (c *cluster) runWithStoreProblems(failingCount int) (capacityCount int) {
	alive := c.alive
	defer func() { c.alive = alive }()
	c.alive = nil
	for range 2 * time.Second / c.interval {
		for index := range alive {
			heartbeats := protocol.Heartbeats{Workers: []protocol.Heartbeat{{Incarnation: protocol.Incarnation(index + 1)}}}
			if index < failingCount {
				heartbeats.StoreProblem = "no space left on device " + strconv.Itoa(index)
			}
			c.leader.HandleHeartbeats(&heartbeats)
		}
		require.NoError(c.t, c.step(nil))
	}
	for worker := range c.catalog.Workers.All() {
		if worker.CountsAsCapacity() {
			capacityCount++
		}
	}
	return capacityCount
}

func TestWorkerThatCannotStoreIsWithdrawnWhileOthersCanReplaceIt(t *testing.T) {
	c := newCluster(t, 1, 4)
	require.NoError(t, c.setFloors(250))
	require.Equal(t, 3, c.runWithStoreProblems(1))
	require.Equal(t, 4, c.runWithStoreProblems(2), "the floor needs three workers")
	require.NoError(t, c.setFloors(50))
	require.Equal(t, 2, c.runWithStoreProblems(2))
	require.Equal(t, 4, c.runWithStoreProblems(3), "a shared store fails for most workers")
	require.Equal(t, 3, c.runWithStoreProblems(1))
	require.Equal(t, 4, c.runWithStoreProblems(0))
}

func TestWorkerOnASharedStoreIsWithdrawnOnlyAfterTheOthersHaveProbedIt(t *testing.T) {
	c := newCluster(t, 1, 2)
	require.NoError(t, c.step(func(_ *catalog.Catalog, change *catalog.Change) error {
		change.ClusterVersion, change.ResultStores = 1, []catalog.ResultStore{{URL: "s3://results"}}
		return nil
	}))
	requestsProbe := func() bool { return c.leader.HandleSummary(&protocol.HeartbeatSummary{}).Common.RequestsStoreProbe }
	for range 7 {
		require.Equal(t, 2, c.runWithStoreProblems(1))
		require.True(t, requestsProbe())
	}
	require.Equal(t, 1, c.runWithStoreProblems(1))
	require.False(t, requestsProbe())
	require.Equal(t, 2, c.runWithStoreProblems(2))
}
