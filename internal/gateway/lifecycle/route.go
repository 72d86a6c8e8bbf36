package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A session leaves a connected route only for one through which an echo has just returned from the leader: a better
// route at any time, and any other if its own is silent and returns no echo. So a leader that is slow, or silent on
// every route, moves no session, and is left to the election. No timeout is needed for a lost message: on a route that
// works, the next batch or reply shows the gap.

const (
	// The acknowledgement timeout is roundTripMultiple round trips, within these limits.
	minAcknowledgementTimeout = 70 * time.Millisecond
	maxAcknowledgementTimeout = 600 * time.Millisecond
	roundTripMultiple         = 3
	// maxDoublings bounds the growth of that timeout after each move, and of the routes tested in each round.
	maxDoublings = 2
	// retryFlushMultiple is the least count of flush intervals between two rounds of echo requests, or two
	// refused epochs, so that the leader's packet budget bounds them too.
	retryFlushMultiple = 8
	// maxSessionSilence ends a session on any route. The leader decides none of its first attempts after that.
	maxSessionSilence = protocol.MaxAttemptAge
)

// handleElection opens the session with a new leader. A relay that works is kept.
func (m *Machine) handleElection(s *session, elected protocol.Leader) {
	deposed := m.routes.leaders[s.shard].Member
	if deposed == elected.Member {
		deposed = 0
	}
	m.routes.leaders[s.shard] = elected
	route := s.route
	if m.routes.isDirect() || route == nil || route.member == deposed || !route.isResponsive(m.uptime) {
		route = m.routes.chooseRoute(s.shard, m.uptime, deposed)
	}
	s.termAt = m.now
	s.failureCount = 0
	s.credit.limitsInFloor = false
	s.search.returnAt = max(s.search.returnAt, m.uptime+minReturnDelay)
	m.openSession(s, route)
}

// replaceRoute opens the session on the best guard other than its own, which has failed.
func (m *Machine) replaceRoute(s *session) {
	s.search.delayReturn(m.uptime)
	route := m.routes.chooseRoute(s.shard, m.uptime, s.route.member)
	// No echo has tested the route, and a guard that has just returned answers gateways before its peers reach it.
	for _, settled := range m.routes.listRoutes(s.shard, m.uptime) {
		if settled != s.route && m.isSettled(settled) {
			route = settled
			break
		}
	}
	m.openSession(s, route)
}

// reopenSession opens a closed session, on its last route if that is responsive and has not refused too many epochs.
func (m *Machine) reopenSession(s *session) {
	switch {
	case s.route == nil:
		m.openSession(s, m.routes.chooseRoute(s.shard, m.uptime, 0))
	case s.resetCount > 0 && s.resetCount%resetsPerRoute == 0:
		s.search.delayReturn(m.uptime)
		m.openSession(s, m.routes.findNextGuard(s.route, m.uptime))
	case s.route.isResponsive(m.uptime):
		m.openSession(s, s.route)
	default:
		m.replaceRoute(s)
	}
}

// testBetterRoute sends an echo request through the best route, unless the session uses that.
func (m *Machine) testBetterRoute(s *session) {
	if m.uptime < s.search.returnAt || s.isStalled() {
		return
	}
	s.search.returnAt = m.uptime + pingInterval
	if best := m.routes.chooseRoute(s.shard, m.uptime, 0); best != nil && m.isBetterRoute(s, best) {
		m.sendEchoRequest(s, best)
	}
}

func (m *Machine) isBetterRoute(s *session, route *Guard) bool {
	return m.routes.getRank(s.shard, route) > m.routes.getRank(s.shard, s.route)
}

// checkSilentRoute starts testing routes halfway to the acknowledgement timeout, and moves the session
// when the echoes show that its route has failed. sentAt is that of the oldest unacknowledged batch.
func (m *Machine) checkSilentRoute(s *session, sentAt time.Duration) {
	silence, rounds := m.uptime-max(sentAt, s.repliedAt), &s.search.silence
	timeout := max(roundTripMultiple*s.roundTrip, minAcknowledgementTimeout) << min(s.failureCount, maxDoublings)
	timeout = min(timeout, maxAcknowledgementTimeout)
	roundInterval := max(timeout/2*time.Duration(min(rounds.count, 2)), retryFlushMultiple*s.flushInterval)
	switch {
	case silence < timeout/2:
	case silence >= maxSessionSilence:
		m.replaceRoute(s)
	case rounds.alternative.route != nil && rounds.alternative.route.connected:
		if silence >= timeout && m.uptime-rounds.alternativeAt >= s.getEchoGrace(timeout) {
			m.leaveSilentRoute(s)
		}
	case rounds.count == 0 || m.uptime-rounds.lastAt >= roundInterval:
		m.testRoutes(s)
	}
}

// getEchoGrace returns how much later than another route's echo the session's own may return. After a pause
// the leader answers on all routes at nearly the same time, but a congested one is slowest on those that carry batches.
func (s *session) getEchoGrace(timeout time.Duration) time.Duration {
	rounds := &s.search.silence
	if s.route.answeredPing < rounds.pingedAt {
		return timeout / 3
	}
	return max(timeout/3, retryFlushMultiple*s.flushInterval, min(2*rounds.longestDelay, maxAcknowledgementTimeout))
}

// testRoutes sends an echo request through the session's route and through the next others in order: one in the first
// round, and then more. Every gateway does so at once when a leader is slow, so the count must not grow with the
// guards.
func (m *Machine) testRoutes(s *session) {
	rounds := &s.search.silence
	if rounds.count == 0 {
		s.search.restart(m.uptime)
		rounds.pingedAt = m.now
	}
	others := slices.DeleteFunc(
		m.routes.listRoutes(s.shard, m.uptime),
		func(guard *Guard) bool { return guard == s.route },
	)
	count := min(1<<min(rounds.count, maxDoublings), len(others))
	first := max(rounds.count-maxDoublings, 0) * count
	m.sendEchoRequest(s, s.route)
	for index := first; index < first+count; index++ {
		m.sendEchoRequest(s, others[index%len(others)])
	}
	rounds.count++
	rounds.lastAt = m.uptime
	rounds.alternative = sentEcho{}
}

// sendEchoRequest pings the guard first, so that the pong tells to which leader it relays.
func (m *Machine) sendEchoRequest(s *session, route *Guard) {
	if route.pingedAt != m.now {
		m.pingGuard(route)
	}
	m.output.SendToGuard(route, protocol.FrameShardRequest, &protocol.ShardRequest{SessionHeader: protocol.SessionHeader{
		Shard:    s.shard,
		Gateway:  m.config.Incarnation,
		Epoch:    protocol.EchoEpoch,
		Sequence: s.search.addEcho(route, m.uptime),
	}})
}

func (m *Machine) handleEchoReply(s *session, reply *protocol.ShardReply) {
	echo, isCurrent := s.search.findEcho(reply.Sequence)
	switch {
	case reply.Reset || !isCurrent || !s.open || !echo.route.connected:
	case echo.route.getTerm(s.shard) < m.routes.leaders[s.shard].Term: // It may be from a deposed leader.
	case s.search.isSilent():
		s.search.silence.recordReply(echo, s.route, m.uptime)
	case s.search.returnAt-m.uptime <= pingInterval && m.isBetterRoute(s, echo.route):
		m.openSession(s, echo.route)
	}
}

func (m *Machine) leaveSilentRoute(s *session) {
	rounds := &s.search.silence
	if m.follower.source == s.route && s.route.answeredPing < rounds.pingedAt {
		m.subscribe()
	}
	s.failureCount++
	m.statistics.RouteTimeouts++
	s.search.delayReturn(m.uptime)
	m.openSession(s, rounds.alternative.route)
}
