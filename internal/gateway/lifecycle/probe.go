package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// A round tests this many responsive guards as the next route, and fewer if the leader has many gateways.
	probedGuardCount, highFanInProbedGuardCount = 4, 1
	// directProbeRound is the first round that tests the direct route to a leader with many gateways.
	directProbeRound = 3
	// probeFlushMultiple is the least count of flush intervals between two rounds of probes, so
	// that the leader's packet budget bounds them too.
	probeFlushMultiple = 8
	// maxRememberedProbes bounds the probes whose answers still count.
	maxRememberedProbes = 64
)

// routeProbes tests the routes of a silent session, in rounds. Its times are in uptime.
type routeProbes struct {
	// sent[i] has the sequence firstSequence+i. It is empty unless the session is silent.
	sent          []sentProbe
	firstSequence uint64
	roundCount    int
	roundAt       time.Duration // of the last round
	pingedAt      time.Duration // the Sent of the first round's Pings
	// routeAliveAt is the send time of the last probe that returned through the session's own route.
	routeAliveAt time.Duration
	// longestDelay is the longest time that a probe took to return.
	longestDelay time.Duration
	// alternative is a later probe that returned through another route, first at alternativeAt. Its route is nil if there is none.
	alternative   sentProbe
	alternativeAt time.Duration
}

type sentProbe struct {
	route  *Guard
	sentAt time.Duration
}

func (p *routeProbes) isActive() bool { return p.roundCount > 0 }

// end makes the answers to all probes obsolete.
func (p *routeProbes) end() {
	if p.isActive() {
		*p = routeProbes{sent: p.sent[:0], firstSequence: p.firstSequence + uint64(len(p.sent))}
	}
}

// probeRoutes pings a session's route, its leader and a few other guards, and sends a probe through each.
// Every gateway does so at once when a leader is slow, so the count must not grow with the guards, and a
// leader with many gateways gets the first probes only in its relays' packets.
func (m *Machine) probeRoutes(s *session) {
	probes := &s.probes
	if !probes.isActive() {
		probes.pingedAt = m.now
	}
	if excess := len(probes.sent) - maxRememberedProbes; excess > 0 {
		probes.sent = slices.Delete(probes.sent, 0, excess)
		probes.firstSequence = probes.firstSequence + uint64(excess)
	}
	otherCount, includesLeader := probedGuardCount, true
	if m.mustRelay(s) && probes.roundCount < directProbeRound {
		otherCount, includesLeader = highFanInProbedGuardCount, false
	}
	start := int(m.config.Incarnation>>33) + probes.roundCount*otherCount
	for offset := range m.guards {
		switch guard := m.guards[(start+offset)%len(m.guards)]; {
		case !guard.connected:
		case guard == s.route:
			m.sendProbe(s, guard)
		case guard.member == s.leader:
			if includesLeader {
				m.sendProbe(s, guard)
			}
		case otherCount > 0:
			if m.isResponsive(guard) {
				otherCount--
			}
			m.sendProbe(s, guard)
		}
	}
	probes.roundCount, probes.roundAt = probes.roundCount+1, m.uptime
}

func (m *Machine) sendProbe(s *session, route *Guard) {
	if route.pingedAt != m.now {
		m.pingGuard(route)
	}
	m.output.SendToGuard(route, protocol.FrameShardRequest, &protocol.ShardRequest{SessionHeader: protocol.SessionHeader{
		Shard:    s.shard,
		Gateway:  m.config.Incarnation,
		Epoch:    protocol.ProbeEpoch,
		Sequence: s.probes.firstSequence + uint64(len(s.probes.sent)),
	}})
	s.probes.sent = append(s.probes.sent, sentProbe{route, m.uptime})
}

func (m *Machine) handleProbeReply(s *session, reply *protocol.ShardReply) {
	probes := &s.probes
	index := reply.Sequence - probes.firstSequence
	if reply.Reset || index >= uint64(len(probes.sent)) {
		return
	}
	probe := probes.sent[index]
	probes.longestDelay = max(probes.longestDelay, m.uptime-probe.sentAt)
	switch best := probes.alternative.route; {
	case probe.sentAt <= probes.routeAliveAt || !slices.Contains(s.leaderAnnouncers, probe.route):
		// The answer is old, or may be from a deposed leader.
	case probe.route == s.route:
		probes.routeAliveAt = probe.sentAt
		if probes.alternative.sentAt <= probe.sentAt {
			probes.alternative = sentProbe{}
		}
	case best == nil:
		probes.alternative, probes.alternativeAt = probe, m.uptime
	case m.mustRelay(s) && best.member == s.leader, !m.mustRelay(s) && probe.route.member == s.leader:
		probes.alternative.route = probe.route
	}
}
