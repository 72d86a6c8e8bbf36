package control_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// registerWorker registers the name "saved" once more, without any later heartbeat, and returns its new ID.
func (c *cluster) registerWorker(retention time.Duration) protocol.WorkerID {
	sent := protocol.Heartbeats{Workers: []protocol.Heartbeat{{
		Incarnation: protocol.Incarnation(100 + c.catalog.LastWorkerID), Register: true,
		Registration: protocol.Registration{
			Name: "saved", Model: "sim", Address: "saved", Slots: 1, CapacityRPS: 1, ResultRetention: retention,
		},
	}}}
	var received protocol.Heartbeats
	require.NoError(c.t, codec.Decode(codec.Append(nil, &sent), &received))
	c.leader.HandleHeartbeats(&received)
	require.NoError(c.t, c.step(nil))
	return c.catalog.LastWorkerID
}

func TestStoppedWorkerIsListedUntilItsResultsExpire(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.catalog.Settings.RequestIDRetention = 30 * time.Minute
	id := c.registerWorker(time.Hour)
	c.registerWorker(time.Minute) // Saved results keep their expiry.
	c.advanceLeaseClock(time.Hour)
	require.NotNil(t, c.catalog.FindWorkerOrSuccessor(id))
	c.advanceLeaseClock(time.Minute)
	require.Empty(t, c.catalog.Workers.ToSlice())
}

func TestResultsAreFoundAfterManyRegistrations(t *testing.T) {
	c := newCluster(t, 1, 0)
	first := c.registerWorker(10 * time.Minute)
	for range 1024 {
		c.registerWorker(10 * time.Minute)
		require.NotNil(t, c.catalog.FindWorkerOrSuccessor(first))
	}
	c.registerWorker(10 * time.Minute)
	require.Nil(t, c.catalog.FindWorkerOrSuccessor(first))
	require.True(t, c.catalog.IsSuccessorUnknown(first), "past the limit, the result is not taken for expired")

	c.advanceLeaseClock(9 * time.Minute)
	c.registerWorker(10 * time.Minute)
	c.advanceLeaseClock(2 * time.Minute)
	require.False(t, c.catalog.IsSuccessorUnknown(first))
	require.Len(t, c.catalog.GetWorker(c.registerWorker(10*time.Minute)).Predecessors, 8, "the least that is kept")
}

func (c *cluster) advanceLeaseClock(duration time.Duration) {
	c.interval = time.Second
	for end := c.catalog.Elapsed + duration; c.catalog.Elapsed < end; {
		require.NoError(c.t, c.step(nil))
	}
}

func TestStoppedWorkerIsListedWhileNoGatewayRuns(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.catalog.Settings = catalog.DefaultSettings
	id := c.registerWorker(10 * time.Minute)
	require.NoError(t, c.step(drainWorkers(true, "saved")))
	c.advanceLeaseClock(11 * time.Minute)
	require.ErrorContains(t, c.step(drainWorkers(true, "saved")), "not registered")
	c.registerWorker(10 * time.Minute)
	require.NotNil(t, c.catalog.FindWorkerOrSuccessor(id))
	require.False(t, c.catalog.FindWorkerOrSuccessor(id).Drained)
}

func TestStoppedWorkerIsRemovedWithItsRequestIDs(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.catalog.Settings.RequestIDRetention = 30 * time.Minute
	id := c.registerWorker(time.Minute)
	c.advanceLeaseClock(30 * time.Minute)
	require.NotNil(t, c.catalog.FindWorkerOrSuccessor(id))
	c.advanceLeaseClock(time.Minute)
	require.Empty(t, c.catalog.Workers.ToSlice())
}

func TestRetiredWorkerCountIsBounded(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.catalog.Settings = catalog.DefaultSettings
	oldest := c.registerWorker(time.Minute)
	c.advanceLeaseClock(time.Minute)
	var heartbeats protocol.Heartbeats
	for index := range 4096 {
		name := strconv.Itoa(index)
		heartbeats.Workers = append(heartbeats.Workers, protocol.Heartbeat{
			Incarnation: protocol.Incarnation(1000 + index), Register: true,
			Registration: protocol.Registration{Name: name, Model: "sim", Address: name, Slots: 1, CapacityRPS: 1},
		})
	}
	c.leader.HandleHeartbeats(&heartbeats)
	c.advanceLeaseClock(11 * time.Minute)
	require.Len(t, c.catalog.Workers.ToSlice(), 4096)
	require.Nil(t, c.catalog.GetWorker(oldest))
}

func TestLeasesShowASilentShard(t *testing.T) {
	leader := control.NewLeader(newCluster(t, 2, 0).catalog)
	for shard := range protocol.ShardID(2) {
		require.Equal(t, []protocol.ShardID{0, 1}[shard:], leader.HandleHeartbeats(&protocol.Heartbeats{}).SilentShards)
		leader.HandleShardReport(protocol.ShardReport{Shard: shard})
	}
	require.Empty(t, leader.HandleHeartbeats(&protocol.Heartbeats{}).SilentShards)
}
