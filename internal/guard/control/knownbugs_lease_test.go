package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// measureExpiryDelay returns how long a worker counts after its last answer, if the control group has no leader
// for 100 ms from electionDelay after that answer.
func measureExpiryDelay(t *testing.T, electionDelay time.Duration) time.Duration {
	const roundTrip, electionTime = 3 * time.Millisecond, 100 * time.Millisecond
	c := newCluster(t, 1, 2)
	c.alive[0], c.interval = false, 25*time.Millisecond
	host := core.NewHost(core.NewDefaultLimits(), func() protocol.Incarnation { return 1 })
	answeredAt, heartbeatAt, electionAt := c.now.Add(roundTrip), c.now, c.now.Add(electionDelay)
	host.ObserveLeaseClock(answeredAt, c.catalog.Elapsed)
	for heartbeatCount := 0; c.catalog.GetWorker(1).CountsAsCapacity(); {
		require.Less(t, c.now.Sub(answeredAt), 3*time.Second)
		// As in the simulation, the worker sends three unanswered heartbeats.
		if c.now.Sub(heartbeatAt) >= protocol.HeartbeatInterval && heartbeatCount < 3 {
			heartbeatCount++
			heartbeatAt = heartbeatAt.Add(protocol.HeartbeatInterval)
			c.leader.HandleHeartbeats(&protocol.Heartbeats{
				SentAt: host.EstimateLeaseClock(heartbeatAt), Workers: []protocol.Heartbeat{{Incarnation: 1}},
			})
		}
		if c.now == electionAt {
			c.now = c.now.Add(electionTime)
			c.elect()
		}
		c.run(c.interval)
	}
	return c.now.Sub(answeredAt)
}

func TestWorkerThatReceivesNoAnswersExpiresInTimeAcrossAnElection(t *testing.T) {
	const reason = "the worker counts for over 2 s"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var maxDelay time.Duration
		for electionDelay := time.Duration(0); electionDelay < 2*time.Second; electionDelay += 25 * time.Millisecond {
			maxDelay = max(maxDelay, measureExpiryDelay(t, electionDelay))
		}
		t.Log("longest delay:", maxDelay)
		require.LessOrEqual(t, maxDelay, 2*time.Second, reason)
	})
}
