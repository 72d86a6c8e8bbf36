package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/protocol"
)

// A new session restates every open request, and all gateways see a slow leader at the same time.
// A silent session therefore moves only when a probe reaches the leader on another route and not
// on its own. A leader that is slow, or silent on every route, is left to the election.

const (
	// The acknowledgement timeout is roundTripMultiple round trips, within these limits.
	minAcknowledgementTimeout = 70 * time.Millisecond
	maxAcknowledgementTimeout = 600 * time.Millisecond
	roundTripMultiple         = 3
	maxTimeoutDoublings       = 2
	// probedGuardCount is the count of responsive guards that are tested as the next route.
	probedGuardCount = 4
	// probeFlushMultiple is the least count of flush intervals between two rounds of probes, so
	// that the leader's packet budget bounds them too.
	probeFlushMultiple = 8
	// highFanInFlushInterval is the flush interval from which a leader has too many gateways for
	// all of them to leave their relays at once.
	highFanInFlushInterval = 4 * time.Millisecond
)

// probeRound is one test of a silent session's routes. Its times are in uptime.
type probeRound struct {
	// routes is empty between rounds. The probe on routes[i] has the sequence firstSequence+i.
	routes        []*Guard
	firstSequence uint64
	sentAt        time.Duration
	pingedAt      time.Duration // the Sent of the Pings that went with the probes
	isRouteAlive  bool
	// alternative is another route that reached the leader, first at alternativeAt, or nil.
	alternative   *Guard
	alternativeAt time.Duration
}

// end makes the answers to this round's probes obsolete.
func (p *probeRound) end() {
	if len(p.routes) > 0 {
		*p = probeRound{routes: p.routes[:0], firstSequence: p.firstSequence + uint64(len(p.routes))}
	}
}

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
// probes, or maxAcknowledgementTimeout of silence, show that its route has failed.
func (m *Machine) checkRoute(s *session) {
	silence, probe := m.uptime-max(s.unacknowledged[0], s.repliedAt), &s.probe
	timeout := max(roundTripMultiple*s.roundTrip, minAcknowledgementTimeout) << min(s.failureCount, maxTimeoutDoublings)
	timeout = min(timeout, maxAcknowledgementTimeout)
	switch {
	case silence < timeout/2:
	case len(probe.routes) == 0:
		m.probeRoutes(s)
	case silence >= maxAcknowledgementTimeout:
		m.leaveRoute(s)
	case probe.alternative != nil && !probe.isRouteAlive:
		// After a pause, the leader answers on all routes at nearly the same time.
		if silence >= timeout && m.uptime-probe.alternativeAt >= timeout/3 {
			m.leaveRoute(s)
		}
	case m.uptime-probe.sentAt >= max(timeout, probeFlushMultiple*s.flushInterval):
		m.probeRoutes(s)
	}
}

// probeRoutes pings a session's route, its leader and a few other guards, and sends a probe through
// each. Every gateway does so at once when a leader is slow, so the count must not grow with the guards.
func (m *Machine) probeRoutes(s *session) {
	probe := &s.probe
	probe.end()
	probe.sentAt, probe.pingedAt = m.uptime, m.now
	start, otherCount := int(m.config.Incarnation>>33), 0
	for offset := range m.guards {
		guard := m.guards[(start+offset)%len(m.guards)]
		if guard != s.route && guard.member != s.leader {
			if otherCount >= probedGuardCount {
				continue
			} else if m.isResponsive(guard) {
				otherCount++
			}
		}
		if !guard.connected {
			continue
		}
		if guard.pingedAt != m.now {
			m.pingGuard(guard)
		}
		m.output.SendToGuard(guard, protocol.FrameShardRequest, &protocol.ShardRequest{SessionHeader: protocol.SessionHeader{
			Shard: s.shard, Gateway: m.config.Incarnation, Epoch: protocol.ProbeEpoch, Sequence: probe.firstSequence + uint64(len(probe.routes))}})
		probe.routes = append(probe.routes, guard)
	}
}

func (m *Machine) handleProbeReply(s *session, reply *protocol.ShardReply) {
	probe := &s.probe
	index := reply.Sequence - probe.firstSequence
	if reply.Reset || index >= uint64(len(probe.routes)) {
		return
	}
	switch guard := probe.routes[index]; {
	case guard == s.route:
		probe.isRouteAlive = true
	case probe.alternative == nil:
		probe.alternative, probe.alternativeAt = guard, m.uptime
	case m.mustRelay(s) && probe.alternative.member == s.leader, !m.mustRelay(s) && guard.member == s.leader:
		probe.alternative = guard
	}
}

// leaveRoute opens the session on the best other route, or on the same one if no guard answers.
func (m *Machine) leaveRoute(s *session) {
	probe := &s.probe
	answered := func(guard *Guard) bool { return guard.answeredPing >= probe.pingedAt }
	next := probe.alternative
	if probe.isRouteAlive {
		next = s.route
	} else if next == nil || !next.connected {
		next = cmp.Or(m.findGuard(s.route, answered), s.route)
	}
	if next != s.route {
		s.directUntil = m.now + directDuration
		// A relay that still carries other shards stays the preferred relay, or their sessions would all be restated too.
		if !slices.ContainsFunc(m.sessions, func(other *session) bool {
			return other.route == s.route && other.leader != s.route.member && other.repliedAt > probe.sentAt
		}) {
			s.route.steadyAt = m.now + steadyDuration
		}
		// A relay that answers stays the direct route to the shards that it leads.
		if s.route.member == s.leader || !answered(s.route) {
			s.route.avoidUntil = m.now + avoidDuration
		}
		if m.follower.source == s.route && !answered(s.route) {
			m.subscribe()
		}
	}
	s.failureCount++
	m.statistics.RouteTimeouts++
	m.openSession(s, next)
}

// avoidDeposedLeader keeps the session's last leader from becoming a relay, since it has probably failed.
func (m *Machine) avoidDeposedLeader(s *session) {
	for _, guard := range m.guards {
		if guard.member != s.leader {
			continue
		}
		if guard == m.preferredRelay {
			guard.steadyAt = m.now + steadyDuration
		}
		if len(s.probe.routes) > 0 && guard.silentSince != 0 {
			guard.avoidUntil = m.now + avoidDuration
		}
	}
}
