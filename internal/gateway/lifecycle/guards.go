package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	pingInterval = 250 * time.Millisecond
	// A guard that carries nothing for this gateway is pinged less often, by a factor of the guard count over
	// guardsPerPingFactor, up to maxPingFactor.
	guardsPerPingFactor, maxPingFactor = 3, 4
	// pongTimeout is the silence after which a guard is not chosen as a route.
	pongTimeout = 200 * time.Millisecond
	// guardReconnectTimeout is the silence after which a connection is replaced,
	// because TCP's retransmission backoff would outlast a partition.
	guardReconnectTimeout = 2 * time.Second
	// avoidDuration is how long a guard on which a session timed out is the last choice.
	avoidDuration = 2 * time.Second
	// discoveryDelay lets the configured guards name their member IDs before the
	// catalog's addresses, which may be aliases of them, are dialed.
	discoveryDelay = 500 * time.Millisecond
	// steadyDuration is how long a guard must be healthy before it relays by choice.
	// It answers gateways sooner than its peers have redialed it.
	steadyDuration = 4 * time.Second
	// directDuration is how long a relaying gateway sends straight to a shard's leader
	// after a disturbance, while relays may have old leaders and broken links.
	directDuration  = 3 * time.Second
	maxDirectShards = 4
)

// Guard is one guard process as the gateway knows it.
type Guard struct {
	Address string
	// Attachment is for the Output's own use.
	Attachment any

	configured bool
	connected  bool
	member     protocol.MemberID
	// pingedAt is the time of the last Ping; answeredPing is that of the last one answered.
	pingedAt, answeredPing time.Duration
	// silentSince is the uptime of the oldest unanswered Ping, or 0.
	silentSince time.Duration
	avoidUntil  time.Duration
	// steadyAt is the time from which the guard may be the preferred relay.
	steadyAt time.Duration
	// demotedUntil ends the time in which it ranks below the other guards, after it has failed as a relay.
	demotedUntil time.Duration
}

// emptyPayload is the payload of a frame that has none.
type emptyPayload struct{}

func (emptyPayload) Code(*codec.Coder) {}

func (m *Machine) addGuard(guard *Guard) {
	m.guards = append(m.guards, guard)
	m.output.MaintainGuard(guard)
}

// HandleGuardConnect reports a new connection to the guard.
func (m *Machine) HandleGuardConnect(now time.Duration, guard *Guard) {
	m.setTime(now)
	guard.connected, guard.silentSince = true, 0
	m.pingGuard(guard)
}

// HandleGuardDisconnect reports the end of the guard's connection.
func (m *Machine) HandleGuardDisconnect(now time.Duration, guard *Guard) {
	m.setTime(now)
	m.markDisconnected(guard)
}

func (m *Machine) markDisconnected(guard *Guard) {
	guard.connected, guard.answeredPing = false, 0
	if guard == m.preferredRelay {
		m.demoteRelay(guard)
	}
	if m.follower.source == guard {
		m.subscribe()
	}
	for _, s := range m.sessions {
		if s.open && s.route == guard {
			m.preferDirectRoute(s)
			m.openSession(s, m.chooseRoute(s))
		}
	}
}

// HandlePong takes a guard's clock reading and its view of the leaders.
func (m *Machine) HandlePong(now time.Duration, guard *Guard, pong *protocol.Pong) {
	m.setTime(now)
	guard.member = pong.Member
	if pong.Sent != 0 && guard.connected {
		if !m.isResponsive(guard) || pong.Time == 0 || pong.Time.Sub(pong.CatalogTime) > catalogSilenceTimeout {
			guard.steadyAt = now + steadyDuration
		}
		guard.answeredPing, guard.silentSince = pong.Sent, 0
		// In-floor attempts may have waited for this pong.
		m.hasPendingItems = m.hasPendingItems || slices.ContainsFunc(m.sessions, m.hasSendableItems)
		// A guard that has just synchronized can be behind by a slow round trip, so it may only advance the clock,
		// unless no guard is steady: cluster time can move back when all of them restart.
		if now >= guard.steadyAt || pong.Time > m.clock.Now(now) || !slices.ContainsFunc(m.guards, m.isSteady) {
			m.clock.Observe(pong.Sent, now, pong.Time)
		}
	}
	if m.follower.source == nil {
		m.subscribe()
	}
	for _, leader := range pong.Leaders {
		if leader.Group == protocol.ControlGroup || int(leader.Group) > len(m.sessions) || leader.Member == 0 {
			continue
		}
		if s := m.sessions[leader.Group-1]; leader.Term > s.term {
			if s.leader != leader.Member {
				m.avoidDeposedLeader(s)
			}
			s.term = leader.Term
			s.leader = leader.Member
			s.termAt = m.now
			s.failureCount = 0
			s.directUntil = 0
			s.credit.limitsInFloor = false
			m.preferDirectRoute(s)
			if leader.Member == guard.member {
				guard.avoidUntil = 0
			}
			s.leaderAnnouncers = append(s.leaderAnnouncers[:0], guard)
			m.openSession(s, m.chooseRoute(s))
		} else if leader.Term == s.term && !slices.Contains(s.leaderAnnouncers, guard) {
			s.leaderAnnouncers = append(s.leaderAnnouncers, guard)
			if s.open && s.route == guard && s.replyCount == 0 && guard.member != s.leader {
				// If the first batches went to the previous leader, the answer to this one is a Reset.
				s.needsBatch = true
				m.hasPendingItems = true
				m.nextFlush = min(m.nextFlush, m.now)
			}
		}
	}
}

func (m *Machine) pingGuard(guard *Guard) {
	if guard.silentSince == 0 {
		guard.silentSince = m.uptime
	}
	guard.pingedAt = m.now
	isMuted := !m.isInUse(guard) && slices.ContainsFunc(m.sessions, m.mustRelay)
	profile := protocol.GatewayProfile{Memory: m.config.Memory}
	for _, s := range m.sessions {
		// The lower of the two shows neither one slow reply, nor a pause that has ended.
		profile.RoundTrip = max(profile.RoundTrip, min(s.roundTrip, s.lastRoundTrip))
	}
	ping := &protocol.Ping{Sent: m.now, MutesAnnouncements: isMuted, Profile: profile}
	m.output.SendToGuard(guard, protocol.FramePing, ping)
}

func (m *Machine) pingAllGuards() {
	for _, guard := range m.guards {
		if guard.connected && guard.pingedAt != m.now {
			m.pingGuard(guard)
		}
	}
}

func (m *Machine) tickGuards() {
	interval := pingInterval
	unusedInterval := pingInterval * time.Duration(min(max(len(m.guards)/guardsPerPingFactor, 1), maxPingFactor))
	if m.clock.Now(m.now) == 0 {
		interval, unusedInterval = idleTickInterval, idleTickInterval
	}
	for _, guard := range m.guards {
		switch {
		case !guard.connected:
		case guard.silentSince != 0 && m.uptime-guard.silentSince > guardReconnectTimeout:
			m.output.ReconnectGuard(guard)
			m.markDisconnected(guard)
		case m.now-guard.pingedAt >= unusedInterval,
			m.now-guard.pingedAt >= interval && (!m.isSteady(guard) || m.isInUse(guard)):
			m.pingGuard(guard)
		}
	}
}

func (m *Machine) isInUse(guard *Guard) bool {
	return guard == m.follower.source || slices.ContainsFunc(m.sessions, func(s *session) bool { return s.route == guard })
}

// reconcileMembers connects to the catalog's members and forgets discovered guards that left it.
func (m *Machine) reconcileMembers() {
	if m.uptime < discoveryDelay {
		return
	}
	for _, guard := range slices.Clone(m.guards) {
		if member := m.catalog.GetMember(
			guard.member,
		); !guard.configured &&
			(member == nil || member.Removed || member.Address != guard.Address) {
			m.guards = slices.DeleteFunc(m.guards, func(other *Guard) bool { return other == guard })
			m.output.ForgetGuard(guard)
			m.markDisconnected(guard)
		}
	}
	for _, member := range m.catalog.Members {
		if !member.Removed && !m.hasGuard(&member) {
			m.addGuard(&Guard{Address: member.Address, member: member.ID})
		}
	}
}

func (m *Machine) hasGuard(member *catalog.Member) bool {
	return slices.ContainsFunc(m.guards, func(guard *Guard) bool {
		return guard.Address == member.Address || (guard.member == member.ID && guard.connected)
	})
}

func (m *Machine) isResponsive(guard *Guard) bool {
	return guard.answeredPing != 0 && (guard.silentSince == 0 || m.uptime-guard.silentSince < pongTimeout)
}

func (m *Machine) isPreferred(guard *Guard) bool {
	return guard != nil && m.isResponsive(guard) && m.now >= guard.avoidUntil
}

// findGuard returns the first accepted guard after previous, in a cycle that
// ends with previous. Without one it starts from a position that differs between gateways.
func (m *Machine) findGuard(previous *Guard, accept func(*Guard) bool) *Guard {
	start := slices.Index(m.guards, previous) + 1
	if start == 0 {
		start = int(m.config.Incarnation >> 33)
	}
	for offset := range m.guards {
		if guard := m.guards[(start+offset)%len(m.guards)]; accept(guard) {
			return guard
		}
	}
	return nil
}

// chooseGuard returns the best guard after previous, or nil if none has answered.
func (m *Machine) chooseGuard(previous *Guard) *Guard {
	for _, accept := range []func(*Guard) bool{m.isPreferred, m.isResponsive, func(guard *Guard) bool { return guard.answeredPing != 0 }} {
		if guard := m.findGuard(previous, accept); guard != nil {
			return guard
		}
	}
	return nil
}

// findPreferredRoute returns the healthy guard that the routing names for the session, or nil.
func (m *Machine) findPreferredRoute(s *session) *Guard {
	if m.isRelaying() && m.now >= s.directUntil {
		m.updatePreferredRelay()
		if m.isPreferred(m.preferredRelay) {
			return m.preferredRelay
		} else if m.preferredRelay != nil {
			return nil
		}
	}
	if m.mustRelay(s) {
		return nil
	}
	return m.findGuard(nil, func(guard *Guard) bool { return guard.member == s.leader && m.isPreferred(guard) })
}

func (m *Machine) isSteady(guard *Guard) bool { return m.isPreferred(guard) && m.now >= guard.steadyAt }

func (m *Machine) chooseRoute(s *session) *Guard {
	if guard := m.findPreferredRoute(s); guard != nil {
		return guard
	}
	return m.chooseGuard(s.route)
}
