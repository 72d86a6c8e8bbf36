package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// highFanIn is the flush interval that a leader with 640 gateways asks for.
const highFanIn = 16 * time.Millisecond

// newRelayHarness relays 8 shards through member 2 to member 3, which asks for flushInterval.
func newRelayHarness(t *testing.T, flushInterval time.Duration) *harness {
	h := newHarness(t, 8, RouteRelay)
	h.currentLeader, h.flushInterval = protocol.Leader{Term: 2, Member: 3}, flushInterval
	h.runFor(2 * settleTime)
	require.Same(t, h.guards[1], h.getLastBatch().guard)
	h.batches = nil
	return h
}

func TestPausedLeaderRestatesNoSessionBeforeTheElection(t *testing.T) {
	for _, h := range []*harness{newHarness(t, 1, RouteDirect), newRelayHarness(t, 0)} {
		sessionCount := h.GetStatistics().Sessions
		h.paused[h.guards[h.currentLeader.Member-1]], h.silentShards[0] = true, true
		h.submit(newRequest(assuredTenant))
		h.runFor(400 * time.Millisecond)
		require.Equal(t, sessionCount, h.GetStatistics().Sessions)
	}
}

func TestOneShardsTimeoutMovesNoOtherSession(t *testing.T) {
	h := newRelayHarness(t, 0)
	preferredRelay := h.guards[1]
	h.unacknowledging[preferredRelay] = true
	h.submit(newRequest(assuredTenant))
	for range 300 {
		for shard := protocol.ShardID(1); shard < 8; shard++ {
			h.sendReply(shard)
		}
		h.runFor(time.Millisecond)
	}
	require.EqualValues(t, 1, h.GetStatistics().RouteTimeouts)
	for _, s := range h.shards {
		require.Equal(t, s.id != 0, s.route.guard == preferredRelay, "shard %d", s.id)
	}
}

func TestLeaderWithManyGatewaysIsNotReachedDirectly(t *testing.T) {
	h := newRelayHarness(t, highFanIn)
	h.currentLeader.Term++
	h.runFor(time.Second)
	h.paused[h.guards[1]] = true
	h.submit(newRequest(assuredTenant))
	h.runFor(time.Second)
	require.Same(t, h.guards[0], h.getLastBatch().guard)
	for _, batch := range h.batches {
		require.NotSame(t, h.guards[2], batch.guard)
	}
}

func TestIdleOrSlowGatewayThatCannotReceiveStopsUsingTheFloor(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, time.Second} {
		for phase := time.Duration(0); phase < idleHeartbeatInterval; phase += 30 * time.Millisecond {
			h := newHarness(t, 1, RouteAuto)
			h.runFor(settleTime + phase)
			for _, guard := range h.guards {
				h.paused[guard] = true
			}
			h.shards[0].batches.roundTrip = roundTrip
			h.runFor(isolationTimeout + busyTickInterval)
			h.takeItems()
			h.submit(newRequest(assuredTenant))
			require.Empty(t, h.takeAttemptHandles(), "round trip %s, phase %s", roundTrip, phase)
		}
	}
}

func TestSnapshotThatOutlastsItsTimeoutIsAdopted(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.Guards.subscribe()
	formerSource := h.Guards.follower.source
	h.Guards.subscribe()
	require.NotSame(t, formerSource, h.Guards.follower.source)
	snapshot := h.catalog.Snapshot()
	snapshot.Version += 10
	h.Guards.HandleCatalog(h.time+2*protocol.MaxCatalogAge, formerSource, snapshot, true)
	require.Equal(t, snapshot.Version, h.catalog.Version, "the next subscription must not need another snapshot")
}
