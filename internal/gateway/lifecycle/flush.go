package lifecycle

import (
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

// needsHeartbeat reports whether the session's heartbeat is due within lead.
func (m *Machine) needsHeartbeat(s *session, lead time.Duration) bool {
	interval := protocol.SessionHeartbeatInterval - lightTickInterval
	if s.first == nil && (len(s.settlements.acks) == 0 || !m.refusesRequests) && s.synchronized && !s.isStalled() {
		interval = idleHeartbeatInterval - lightTickInterval
	}
	return s.open && m.now+lead-s.lastSentAt >= interval && m.needsSession(s)
}

// SetFlushInterval replaces Config.FlushInterval.
func (m *Machine) SetFlushInterval(interval time.Duration) { m.config.FlushInterval = interval }

// flushSessions sends every session's pending items together. The next flush
// waits one interval for each guard that was written to, so the packet rate does
// not grow with the shards. It also waits as long as any leader asks, so a leader's
// batch rate does not grow with the gateways, and longer when the round trip
// grows, so an overloaded leader gets fewer, larger batches.
func (m *Machine) flushSessions() {
	var leaderInterval time.Duration
	routes := make([]*Guard, 0, maxPacedRoutes)
	for _, s := range m.sessions {
		if s.open && (m.hasSendableItems(s) || s.needsBatch || m.needsHeartbeat(s, heartbeatLead)) {
			for m.sendBatch(s); m.hasSendableItems(s); {
				m.sendBatch(s)
			}
			backoff := min(s.roundTrip/flushesPerRoundTrip, max(maxFlushInterval, s.retryInterval))
			leaderInterval = max(leaderInterval, s.flushInterval, backoff)
			if len(routes) < maxPacedRoutes && !slices.Contains(routes, s.route) {
				routes = append(routes, s.route)
			}
		}
	}
	interval := max(time.Duration(len(routes))*m.config.FlushInterval, leaderInterval)
	m.nextFlush = max(m.nextFlush, m.now-flushBurst*max(interval, m.config.FlushInterval)) + interval
	m.hasPendingItems = false
}

// applyFanIn takes the limits that a leader has set for the session.
func (m *Machine) applyFanIn(s *session, fanIn protocol.FanIn) {
	// A new leader has not yet counted its gateways and their load, so its predecessor's limits stay.
	if m.now < s.inheritsUntil {
		s.flushInterval = max(s.flushInterval, fanIn.FlushInterval)
		s.retryInterval = max(s.retryInterval, fanIn.RetryInterval)
		return
	}
	s.flushInterval = fanIn.FlushInterval
	s.retryInterval = fanIn.RetryInterval
}
