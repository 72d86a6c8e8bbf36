package lifecycle

import (
	"slices"
	"time"
)

const (
	// relayReviewInterval is the least time between two moves from a working preferred relay. Each gateway adds up to
	// as much again, because a move restates every open request. A long interval would leave the gateways that
	// start together with the cluster on the first few steady guards.
	relayReviewInterval = 2 * time.Second
	// demotionDuration bounds how often a gateway returns to a relay that keeps failing.
	demotionDuration = 30 * time.Second
)

// updatePreferredRelay chooses the steady guard of the highest rank as the relay. The ranks differ between gateways
// and do not depend on the order in which the guards started, so the gateways spread evenly.
//
// Between reviews, only a failure of its own replaces the relay. A late pong or a stale catalog does not:
// an election in the control group makes every guard's catalog stale at once.
func (m *Machine) updatePreferredRelay() {
	if m.preferredRelay != nil && m.now < m.nextRelayReview {
		return
	}
	if m.now >= m.nextRelayReview {
		m.nextRelayReview = m.now + relayReviewInterval + time.Duration(
			uint64(m.config.Incarnation)%uint64(relayReviewInterval),
		)
	}
	for _, guard := range m.guards {
		if m.isSteady(guard) && (m.preferredRelay == nil || m.getRelayRank(guard) > m.getRelayRank(m.preferredRelay)) {
			m.preferredRelay = guard
		}
	}
}

// demoteRelay keeps the guard from being the preferred relay for steadyDuration, and lowers its rank for demotionDuration.
func (m *Machine) demoteRelay(guard *Guard) {
	guard.steadyAt, guard.demotedUntil = m.now+steadyDuration, m.now+demotionDuration
	if guard == m.preferredRelay {
		m.preferredRelay = nil
	}
}

// getRelayRank is a rendezvous hash that ranks a leader with many gateways below the other guards, to spare it their packets.
func (m *Machine) getRelayRank(guard *Guard) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (uint64(m.config.Incarnation) ^ guard.member*multiplier) * multiplier
	hash = (hash ^ hash>>32) * multiplier >> 2
	if m.now >= guard.demotedUntil {
		hash |= 1 << 62
	}
	if slices.ContainsFunc(m.sessions, func(s *session) bool { return s.leader == guard.member && m.mustRelay(s) }) {
		return hash
	}
	return hash | 1<<63
}
