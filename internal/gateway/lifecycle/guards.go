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
	// discoveryDelay lets the configured guards name their member IDs before the
	// catalog's addresses, which may be aliases of them, are dialed.
	discoveryDelay = 500 * time.Millisecond
	// settleTime is how long after it has started or returned a guard's clock may be behind, and its peers not connected.
	settleTime = 4 * time.Second
	// announcerCount best routes announce elections, as do the guards in use.
	// All guards would send too many packets at once.
	announcerCount = 3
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
	// settledAt is settleTime after it last started, returned or had a stale catalog.
	settledAt time.Duration
	// terms has the term of each shard in its last pong.
	terms []uint64
}

func (g *Guard) isResponsive(uptime time.Duration) bool {
	return g.answeredPing != 0 && (g.silentSince == 0 || uptime-g.silentSince < pongTimeout)
}

func (g *Guard) getTerm(shard protocol.ShardID) uint64 {
	if int(shard) >= len(g.terms) {
		return 0
	}
	return g.terms[shard]
}

// emptyPayload is the payload of a frame that has none.
type emptyPayload struct{}

func (emptyPayload) Code(*codec.Coder) {}

func (m *Machine) addGuard(guard *Guard) {
	m.routes.guards = append(m.routes.guards, guard)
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
	if m.follower.source == guard {
		m.subscribe()
	}
	for _, s := range m.sessions {
		if s.open && s.route == guard {
			m.replaceRoute(s)
		}
	}
}

// HandlePong takes a guard's clock reading and its view of the leaders.
func (m *Machine) HandlePong(now time.Duration, guard *Guard, pong *protocol.Pong) {
	m.setTime(now)
	guard.member = pong.Member
	if pong.Sent != 0 && guard.connected {
		if !guard.isResponsive(m.uptime) || pong.Time == 0 || pong.Time.Sub(pong.CatalogTime) > catalogSilenceTimeout {
			guard.settledAt = now + settleTime
		}
		guard.answeredPing, guard.silentSince = pong.Sent, 0
		// In-floor attempts may have waited for this pong.
		m.hasPendingItems = m.hasPendingItems || slices.ContainsFunc(m.sessions, m.hasSendableItems)
		// A guard that has just synchronized can be behind by a slow round trip, so it may only advance the clock,
		// unless no guard has settled: cluster time can move back when all of them restart.
		if now >= guard.settledAt || pong.Time > m.clock.Now(now) || !slices.ContainsFunc(m.routes.guards, m.isSettled) {
			m.clock.Observe(pong.Sent, now, pong.Time)
		}
	}
	if m.follower.source == nil {
		m.subscribe()
	}
	for len(guard.terms) < len(m.sessions) {
		guard.terms = append(guard.terms, 0)
	}
	for _, leader := range pong.Leaders {
		if leader.Group != protocol.ControlGroup && int(leader.Group) <= len(m.sessions) && leader.Member != 0 {
			m.handleLeader(m.sessions[leader.Group-1], guard, leader)
		}
	}
}

// handleLeader takes a guard's view of a shard's leader.
func (m *Machine) handleLeader(s *session, guard *Guard, leader protocol.Leader) {
	isNewToGuard := leader.Term > guard.terms[s.shard]
	guard.terms[s.shard] = leader.Term
	switch {
	case leader.Term > m.routes.leaders[s.shard].Term:
		m.handleElection(s, leader)
	case isNewToGuard && s.open && s.route == guard && s.replyCount == 0 && guard.member != leader.Member:
		// If the first batches went to the previous leader, the answer to this one is a Reset.
		s.needsBatch = true
		m.hasPendingItems = true
		m.nextFlush = min(m.nextFlush, m.now)
	}
}

func (m *Machine) pingGuard(guard *Guard) {
	if guard.silentSince == 0 {
		guard.silentSince = m.uptime
	}
	guard.pingedAt = m.now
	isMuted := !m.isInUse(guard) && len(m.sessions) > 0 && m.routes.countBetterGuards(0, guard) >= announcerCount
	profile := protocol.GatewayProfile{Memory: m.config.Memory}
	for _, s := range m.sessions {
		// The lower of the two shows neither one slow reply, nor a pause that has ended.
		profile.RoundTrip = max(profile.RoundTrip, min(s.roundTrip, s.lastRoundTrip))
	}
	ping := &protocol.Ping{Sent: m.now, MutesAnnouncements: isMuted, Profile: profile}
	m.output.SendToGuard(guard, protocol.FramePing, ping)
}

func (m *Machine) pingAllGuards() {
	for _, guard := range m.routes.guards {
		if guard.connected && guard.pingedAt != m.now {
			m.pingGuard(guard)
		}
	}
}

func (m *Machine) tickGuards() {
	interval := pingInterval
	unusedInterval := pingInterval * time.Duration(min(max(len(m.routes.guards)/guardsPerPingFactor, 1), maxPingFactor))
	if m.clock.Now(m.now) == 0 {
		interval, unusedInterval = idleTickInterval, idleTickInterval
	}
	for _, guard := range m.routes.guards {
		switch {
		case !guard.connected:
		case guard.silentSince != 0 && m.uptime-guard.silentSince > guardReconnectTimeout:
			m.output.ReconnectGuard(guard)
			m.markDisconnected(guard)
		case m.now-guard.pingedAt >= unusedInterval,
			m.now-guard.pingedAt >= interval && (!m.isSettled(guard) || m.isInUse(guard)):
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
	for _, guard := range slices.Clone(m.routes.guards) {
		if member := m.catalog.GetMember(
			guard.member,
		); !guard.configured &&
			(member == nil || member.Removed || member.Address != guard.Address) {
			m.routes.guards = slices.DeleteFunc(m.routes.guards, func(other *Guard) bool { return other == guard })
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
	return slices.ContainsFunc(m.routes.guards, func(guard *Guard) bool {
		return guard.Address == member.Address || (guard.member == member.ID && guard.connected)
	})
}

func (m *Machine) isSettled(guard *Guard) bool {
	return guard.isResponsive(m.uptime) && m.now >= guard.settledAt
}
