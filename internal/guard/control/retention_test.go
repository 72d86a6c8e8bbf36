package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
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
	id := c.registerWorker(time.Hour)
	c.registerWorker(time.Minute) // Saved results keep their expiry.
	c.advanceLeaseClock(time.Hour)
	require.NotNil(t, c.catalog.FindWorkerOrSuccessor(id))
	c.advanceLeaseClock(time.Minute)
	require.Empty(t, c.catalog.Workers)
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
	const reason = "no gateway can find the worker's saved results"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := newCluster(t, 1, 0)
		id := c.registerWorker(10 * time.Minute)
		c.advanceLeaseClock(11 * time.Minute)
		c.registerWorker(10 * time.Minute)
		require.NotNil(t, c.catalog.FindWorkerOrSuccessor(id), reason)
	})
}
