package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// minWorkerReportRoundTrip is the round trip to the leader, with its commit, from which a worker's report saves
// enough time to justify its packet. See journal/request-path.md.
const minWorkerReportRoundTrip = 4 * time.Millisecond

// applyFanIn takes the limits that a leader has set for the session.
func (s *session) applyFanIn(fanIn protocol.FanIn) {
	if s.now < s.inheritsUntil {
		fanIn.FlushInterval = max(fanIn.FlushInterval, s.fanIn.FlushInterval)
		fanIn.RetryInterval = max(fanIn.RetryInterval, s.fanIn.RetryInterval)
	}
	s.fanIn = fanIn
}

// inheritFanIn keeps the limits of a deposed leader, since the new one has not yet counted its gateways and their load.
func (s *session) inheritFanIn() {
	if s.repliedAt != 0 {
		s.inheritsUntil = s.now + protocol.SessionTimeout
	}
}

func (s *session) getFlushInterval() time.Duration { return s.fanIn.FlushInterval }

// getRetryDelay returns the least time between two rounds of echo requests, or two refused generations.
func (s *session) getRetryDelay() time.Duration { return retryMultiple * s.fanIn.RetryInterval }

// getWeight returns ShardReply.Weight if the leader answers, or else protocol.MaxWeight.
func (s *session) getWeight() int {
	if s.weight != 0 && s.isLive() {
		return s.weight
	}
	return protocol.MaxWeight
}

// isGatewaySlow reports whether the leader finds this gateway much slower than the median one. That never holds
// for all gateways, so a slow leader gets no additional reports.
func (s *session) isGatewaySlow() bool { return s.weight != 0 && s.weight < protocol.MaxWeight }

// gainsFromWorkerReports reports whether an outcome would reach the leader much sooner from its worker. A relayed
// session spares its leader's packets, so it asks for that only if the gateway is slow.
func (s *session) gainsFromWorkerReports() bool {
	return s.shard.batches.getRoundTrip() >= minWorkerReportRoundTrip && (!s.isRelayed || s.isGatewaySlow())
}
