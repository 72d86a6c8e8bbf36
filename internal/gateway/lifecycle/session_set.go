package lifecycle

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// A slow round trip lengthens the flush interval to a flushesPerRoundTrip-th of it, up to maxFlushInterval
	// or the retry interval. Batches of one request cost a leader half as much again as batches of six.
	flushesPerRoundTrip = 4
	maxFlushInterval    = 8 * time.Millisecond
	// flushBurst is the count of flush intervals that an idle gateway saves up.
	flushBurst = 2
	// maxPacedRoutes bounds the Config.FlushIntervals that one flush costs. A relay would add less delay than more.
	maxPacedRoutes = 4
	// idleHeartbeatInterval is that of a session without requests, whose expiry would drop no hold.
	idleHeartbeatInterval = 300 * time.Millisecond
	// heartbeatLead is how early a heartbeat may leave, to share a packet.
	heartbeatLead = 25 * time.Millisecond
)

// sessionSet decides when the sessions send their batches.
type sessionSet struct {
	*environment
	guards   *GuardClient
	requests *requestTable
	load     loadSource

	nextFlush       time.Duration
	hasPendingItems bool
	// batch is reused, so that it is not allocated for each message.
	batch protocol.ShardRequest
}

// loadSource is the part of Machine that a sessionSet calls.
type loadSource interface {
	// getLoad returns ShardRequest.Delay and ShardRequest.Pressure.
	getLoad() (time.Duration, protocol.Pressure)
}

func newSessionSet(env *environment, guards *GuardClient, requests *requestTable, load loadSource) sessionSet {
	return sessionSet{environment: env, guards: guards, requests: requests, load: load}
}

// newSession returns a dormant session.
func (t *sessionSet) newSession(shard *shardState) session {
	return session{environment: t.environment, set: t, shard: shard}
}

// advanceFlush lets the next Advance flush, whatever the interval.
func (t *sessionSet) advanceFlush() { t.nextFlush = min(t.nextFlush, t.now) }

// getNextFlush returns math.MaxInt64 while nothing waits.
func (t *sessionSet) getNextFlush() time.Duration {
	if t.hasPendingItems {
		return t.nextFlush
	}
	return math.MaxInt64
}

// flushIfDue sends every session's pending items together. The next flush
// waits one interval for each guard that was written to, so the packet rate does
// not grow with the shards. It also waits as long as any leader asks, so a leader's
// batch rate does not grow with the gateways, and longer when the round trip
// grows, so an overloaded leader gets fewer, larger batches.
func (t *sessionSet) flushIfDue() {
	if t.now < t.getNextFlush() {
		return
	}
	var leaderInterval time.Duration
	routes := make([]*Guard, 0, maxPacedRoutes)
	for _, shard := range t.shards {
		s := &shard.session
		if !s.isOpen() || !s.hasSendableItems() && !s.needsBatch && !s.needsHeartbeat(heartbeatLead) {
			continue
		}
		for s.sendBatch(); s.hasSendableItems(); {
			s.sendBatch()
		}
		backoff := min(shard.batches.getRoundTrip()/flushesPerRoundTrip, max(maxFlushInterval, s.fanIn.RetryInterval))
		leaderInterval = max(leaderInterval, s.fanIn.FlushInterval, backoff)
		if route := shard.route.getGuard(); len(routes) < maxPacedRoutes && !slices.Contains(routes, route) {
			routes = append(routes, route)
		}
	}
	interval := max(time.Duration(len(routes))*t.config.FlushInterval, leaderInterval)
	t.nextFlush = max(t.nextFlush, t.now-flushBurst*max(interval, t.config.FlushInterval)) + interval
	t.hasPendingItems = false
}
