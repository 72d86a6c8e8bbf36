package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A gateway keeps a standing session only with the shard of its cell. Its session with any other shard is dormant,
// and sends nothing, until there is work for it. The first batch then carries the attempts, so a request that wakes a
// session takes no additional round trip. To the leader a dormant session is a silent one, which expires.

const (
	// sessionIdleTimeout is the time without work after which a session becomes dormant. It sends no heartbeat
	// meanwhile, so this is below protocol.SessionTimeout.
	sessionIdleTimeout = protocol.SessionTimeout / 2
	// wakeCredit is the credit of a woken session until its first reply.
	wakeCredit = 4
	// cellReadinessTimeout is how long a starting gateway waits for its own cell, if it can serve others.
	cellReadinessTimeout = 3 * time.Second
)

// updateCell takes the gateway's cell from the catalog.
func (g *GuardClient) updateCell() {
	if cell, found := g.catalog.FindGatewayCell(g.config.Incarnation); found && g.cellSession != g.sessions[cell] {
		g.cellFoundAt = cmp.Or(g.cellFoundAt, g.uptime)
		g.cellSession, g.routes.cell, g.set.nextSelectionAt = g.sessions[cell], cell, 0
	}
}

// hasWork reports whether the session has a request, or anything that its leader must still acknowledge.
func (s *session) hasWork() bool {
	return s.first != nil || len(s.counter.unacknowledged) > 0 || s.counter.hasContent() ||
		len(s.settlements.acks) > 0 || len(s.settlements.writing) > len(s.settlements.freeWriteIndexes)
}

// needsSession reports whether the session must stay open.
func (e *environment) needsSession(s *session) bool { return s == e.cellSession || s.hasWork() }

// wakeSession opens the session if it is dormant. It must precede appendRequest.
func (m *Machine) wakeSession(s *session) {
	s.neededAt = m.now
	if !s.isDormant {
		return
	}
	s.isDormant = false
	m.Guards.reopenSession(s)
	if s != m.cellSession {
		s.isWaking, s.credit.granted = true, wakeCredit
		if m.cellSession != nil {
			s.roundTrip, s.lastRoundTrip = m.cellSession.roundTrip, m.cellSession.lastRoundTrip
		}
	}
}

// updateDormancy wakes the session if it is needed, and makes it dormant if it has been idle.
func (m *Machine) updateDormancy(s *session) {
	switch {
	case m.needsSession(s):
		m.wakeSession(s)
	case !s.isDormant && (!s.open || m.now-min(s.neededAt, s.lastSentAt) >= sessionIdleTimeout && !m.hasSendableItems(s)):
		m.resetSession(s)
		s.open, s.isDormant, s.roundTrip, s.lastRoundTrip = false, true, 0, 0
	}
}

// sendIdleCounts tells a shard outside the cell that the gateway has nothing to count through that window. Each
// message covers all windows since the last Counts, so none needs an acknowledgement, or a session.
func (m *Machine) sendIdleCounts(s *session, through protocol.Window) {
	c := &s.counter
	c.idleFrom, c.next = cmp.Or(c.idleFrom, c.next), through+1
	// A cell's gateways use the same guard for a window, which merges their packets, and another for the next one,
	// since a guard may be unable to reach the leader.
	var routes []*Guard
	for _, guard := range m.Guards.routes.listRoutes(s, m.uptime) {
		if guard.isResponsive(m.uptime) && (len(routes) == 0 || guard.isInCell == routes[0].isInCell) {
			routes = append(routes, guard)
		}
	}
	if len(routes) == 0 {
		return
	}
	slices.SortFunc(routes, func(a, b *Guard) int { return cmp.Compare(a.member, b.member) })
	m.output.SendToGuard(routes[int(through)%len(routes)], protocol.FrameShardRequest, &protocol.ShardRequest{
		SessionHeader: protocol.NewIdleCountsHeader(s.shard, m.config.Incarnation),
		DecidedBelow:  m.findLowestUndecided(),
		Counts:        []protocol.Counts{{From: c.idleFrom, Through: through}},
	})
}

// GetCell returns the gateway's cell, if it has one.
func (m *Machine) GetCell() (cell protocol.ShardID, found bool) {
	if m.cellSession == nil {
		return 0, false
	}
	return m.cellSession.shard, true
}

// CanServe reports whether the gateway may reach some shard. The outage of its own cell does not take it from the
// tenants of the others.
func (m *Machine) CanServe() bool {
	return m.cellSession != nil && (len(m.sessions) > 1 || m.cellSession.isLive(m.uptime))
}

// HasStarted reports whether the leader of the gateway's cell answers, and the guards know one of every other shard.
// After cellReadinessTimeout it is CanServe.
func (m *Machine) HasStarted() bool {
	hasNoLeader := func(leader protocol.Leader) bool { return leader.Member == 0 }
	return m.CanServe() && (m.uptime-m.cellFoundAt >= cellReadinessTimeout ||
		m.cellSession.isLive(m.uptime) && !slices.ContainsFunc(m.Guards.routes.leaders, hasNoLeader))
}
