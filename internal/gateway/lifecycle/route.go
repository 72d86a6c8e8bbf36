package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A new session restates every open request, and all gateways see a slow leader at the same time.
// A silent session therefore moves only when a probe reaches the leader on another route and not
// on its own. A leader that is slow, or silent on every route, is left to the election. No timeout
// is needed for a lost message: on a route that works, the next batch or reply shows the gap.

const (
	// The acknowledgement timeout is roundTripMultiple round trips, within these limits.
	minAcknowledgementTimeout = 70 * time.Millisecond
	maxAcknowledgementTimeout = 600 * time.Millisecond
	roundTripMultiple         = 3
	maxTimeoutDoublings       = 2
	// maxSessionSilence ends a session on any route. The leader decides none of its first attempts after that.
	maxSessionSilence = protocol.MaxAttemptAge
	// highFanInFlushInterval is the flush interval from which a leader has too many gateways for
	// all of them to leave their relays at once.
	highFanInFlushInterval = 4 * time.Millisecond
)

func (m *Machine) isRelaying() bool {
	return m.config.Routing != RouteDirect && (m.config.Routing != RouteAuto || len(m.sessions) > maxDirectShards)
}

// mustRelay reports whether the session stays on relays even after a disturbance.
func (m *Machine) mustRelay(s *session) bool {
	return m.isRelaying() && s.flushInterval >= highFanInFlushInterval
}

// preferDirectRoute sends the session straight to its leader for directDuration, if the leader can take that.
func (m *Machine) preferDirectRoute(s *session) {
	if !m.mustRelay(s) {
		s.directUntil = m.now + directDuration
	}
}

// checkRoute starts probing halfway to the acknowledgement timeout, and moves the session when the
// probes show that its route has failed.
func (m *Machine) checkRoute(s *session) {
	silence, probes := m.uptime-max(s.credit.batches[0].sentAt, s.repliedAt), &s.probes
	timeout := max(roundTripMultiple*s.roundTrip, minAcknowledgementTimeout) << min(s.failureCount, maxTimeoutDoublings)
	timeout = min(timeout, maxAcknowledgementTimeout)
	switch {
	case silence < timeout/2:
	case silence >= maxSessionSilence:
		m.openSession(s, m.chooseRoute(s))
	case probes.alternative.route != nil && probes.alternative.route.connected:
		if silence >= timeout && m.uptime-probes.alternativeAt >= m.getRouteGrace(s, timeout) {
			m.leaveRoute(s)
		}
	case !probes.isActive() || m.uptime-probes.roundAt >= max(timeout, probeFlushMultiple*s.flushInterval):
		probes.alternative = sentProbe{}
		m.probeRoutes(s)
	}
}

// getRouteGrace returns how much later than another route's probe the session's own may return. After a pause
// the leader answers on all routes at nearly the same time, but a congested one is slowest on those that carry batches.
func (m *Machine) getRouteGrace(s *session, timeout time.Duration) time.Duration {
	if probes := &s.probes; m.mustRelay(s) && s.route.answeredPing >= probes.pingedAt {
		return max(timeout, probeFlushMultiple*s.flushInterval, min(2*probes.longestDelay, maxAcknowledgementTimeout))
	}
	return timeout / 3
}

// leaveRoute opens the session on the route that a probe has found.
func (m *Machine) leaveRoute(s *session) {
	route, probes := s.route, &s.probes
	hasAnswered := route.answeredPing >= probes.pingedAt
	// A relay that still carries other shards stays the preferred relay, or their sessions would all be restated too.
	if !slices.ContainsFunc(m.sessions, func(other *session) bool {
		return other.route == route && other.leader != route.member && other.repliedAt > probes.roundAt
	}) {
		m.demoteRelay(route)
	}
	// A relay that answers stays the direct route to the shards that it leads.
	if route.member == s.leader || !hasAnswered {
		route.avoidUntil = m.now + avoidDuration
	}
	if m.follower.source == route && !hasAnswered {
		m.subscribe()
	}
	s.directUntil = m.now + directDuration
	s.failureCount++
	m.statistics.RouteTimeouts++
	m.openSession(s, probes.alternative.route)
}

// avoidDeposedLeader keeps the session's last leader from becoming a relay, since it has probably failed.
func (m *Machine) avoidDeposedLeader(s *session) {
	for _, guard := range m.guards {
		if guard.member != s.leader {
			continue
		}
		if guard == m.preferredRelay {
			m.demoteRelay(guard)
		}
		if s.probes.isActive() && guard.silentSince != 0 {
			guard.avoidUntil = m.now + avoidDuration
		}
	}
}
