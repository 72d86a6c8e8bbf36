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
	// retryMultiple is the least count of retry intervals between two rounds of echo requests, or two
	// refused epochs, so that the leader's packet budget bounds them too.
	retryMultiple = 8
	// maxSessionSilence ends a session on any route. The leader decides none of its first attempts after that.
	maxSessionSilence = protocol.MaxAttemptAge
)

// handleElection opens the session with a new leader. A relay that works is kept.
func (g *GuardClient) handleElection(s *session, elected protocol.Leader) {
	deposed := g.routes.leaders[s.shard].Member
	if deposed == elected.Member {
		deposed = 0
	}
	g.routes.leaders[s.shard] = elected
	if s.isDormant {
		s.route, s.failureCount = nil, 0
		return
	}
	route, isDirect := s.route, func(guard *Guard) bool { return g.routes.isDirect(s, guard) }
	if route == nil || route.member == deposed || !route.isResponsive(g.uptime) ||
		slices.ContainsFunc(g.routes.guards, isDirect) {
		route = g.routes.chooseRoute(s, g.uptime, deposed)
	}
	if s.repliedAt != 0 {
		s.inheritsUntil = g.now + protocol.SessionTimeout
	}
	s.failureCount = 0
	s.search.returnAt = max(s.search.returnAt, g.uptime+minReturnDelay)
	g.machine.openSession(s, route)
}

// replaceRoute opens the session on the best guard other than its own, which has failed.
func (g *GuardClient) replaceRoute(s *session) {
	s.search.delayReturn(g.uptime)
	g.machine.openSession(s, g.chooseUntestedRoute(s, s.route.member))
}

// chooseUntestedRoute is routeTable.chooseRoute, but prefers settled relays: a guard that has just returned answers
// gateways before its peers reach it.
func (g *GuardClient) chooseUntestedRoute(s *session, excluded protocol.MemberID) *Guard {
	for _, route := range g.routes.listRoutes(s, g.uptime) {
		if route.member != excluded && (g.isSettled(route) || excluded == 0 && g.routes.isDirect(s, route)) {
			return route
		}
	}
	return g.routes.chooseRoute(s, g.uptime, excluded)
}

// reopenSession opens a closed session, on its last route if that is responsive and has not refused too many epochs.
func (g *GuardClient) reopenSession(s *session) {
	switch {
	case s.route == nil || !s.route.isDialed:
		g.machine.openSession(s, g.chooseUntestedRoute(s, 0))
	case s.resetCount > 0 && s.resetCount%resetsPerRoute == 0:
		s.search.delayReturn(g.uptime)
		g.machine.openSession(s, g.routes.findNextGuard(s.route, g.uptime))
	case s.route.isResponsive(g.uptime):
		g.machine.openSession(s, s.route)
	default:
		g.replaceRoute(s)
	}
}

// testBetterRoute sends an echo request through the best route, unless the session uses that.
func (g *GuardClient) testBetterRoute(s *session) {
	if g.uptime < s.search.returnAt || s.isStalled() {
		return
	}
	s.search.returnAt = g.uptime + pingInterval
	if g.routes.countBetterGuards(s, s.route) == 0 {
		return
	}
	if best := g.routes.chooseRoute(s, g.uptime, 0); best != nil && g.isBetterRoute(s, best) {
		g.sendEchoRequest(s, best)
	}
}

func (g *GuardClient) isBetterRoute(s *session, route *Guard) bool {
	return g.routes.getRank(s, route) > g.routes.getRank(s, s.route)
}

// checkSilentRoute starts testing routes halfway to the acknowledgement timeout, and moves the session
// when the echoes show that its route has failed. sentAt is that of the oldest unacknowledged batch.
func (g *GuardClient) checkSilentRoute(s *session, sentAt time.Duration) {
	silence, rounds := g.uptime-max(sentAt, s.repliedAt), &s.search.silence
	timeout := max(roundTripMultiple*s.roundTrip, minAcknowledgementTimeout) << min(s.failureCount, maxDoublings)
	timeout = min(timeout, maxAcknowledgementTimeout)
	roundInterval := max(timeout/2*time.Duration(min(rounds.count, 2)), retryMultiple*s.retryInterval)
	switch {
	case silence < timeout/2:
	case silence >= maxSessionSilence:
		g.replaceRoute(s)
	case rounds.alternative.route != nil && rounds.alternative.route.connected:
		if silence >= timeout && g.uptime-rounds.alternativeAt >= s.getEchoGrace(timeout) {
			g.leaveSilentRoute(s)
		}
	case rounds.count == 0 || g.uptime-rounds.lastAt >= roundInterval:
		g.testRoutes(s)
	}
}

// getEchoGrace returns how much later than another route's echo the session's own may return. After a pause
// the leader answers on all routes at nearly the same time, but a congested one is slowest on those that carry batches.
func (s *session) getEchoGrace(timeout time.Duration) time.Duration {
	rounds := &s.search.silence
	if s.route.answeredPing < rounds.pingedAt {
		return timeout / 3
	}
	return max(timeout/3, retryMultiple*s.retryInterval, min(2*rounds.longestDelay, maxAcknowledgementTimeout))
}

// testRoutes sends an echo request through the session's route and through the next others in order: one in the first
// round, and then more. Every gateway does so at once when a leader is slow, so the count must not grow with the
// guards.
func (g *GuardClient) testRoutes(s *session) {
	rounds := &s.search.silence
	if rounds.count == 0 {
		s.search.restart(g.uptime)
		rounds.pingedAt = g.now
	}
	others := slices.DeleteFunc(
		g.routes.listRoutes(s, g.uptime),
		func(guard *Guard) bool { return guard == s.route },
	)
	count := min(1<<min(rounds.count, maxDoublings), len(others))
	first := max(rounds.count-maxDoublings, 0) * count
	g.sendEchoRequest(s, s.route)
	for index := first; index < first+count; index++ {
		g.sendEchoRequest(s, others[index%len(others)])
	}
	// The shard of another cell may outlast all the guards of this one.
	if index := slices.IndexFunc(others, func(guard *Guard) bool { return guard.isFallback }); index >= count &&
		s != g.cellSession {
		g.sendEchoRequest(s, others[index])
	}
	rounds.count++
	rounds.lastAt = g.uptime
	rounds.alternative = sentEcho{}
}

// sendEchoRequest pings the guard first, so that the pong tells to which leader it relays.
func (g *GuardClient) sendEchoRequest(s *session, route *Guard) {
	if route.pingedAt != g.now {
		g.pingGuard(route)
	}
	g.output.SendToGuard(route, protocol.FrameShardRequest, &protocol.ShardRequest{SessionHeader: protocol.SessionHeader{
		Shard:    s.shard,
		Gateway:  g.config.Incarnation,
		Epoch:    protocol.EchoEpoch,
		Sequence: s.search.addEcho(route, g.uptime),
	}})
}

func (g *GuardClient) handleEchoReply(s *session, reply *protocol.ShardReply) {
	echo, isCurrent := s.search.findEcho(reply.Sequence)
	switch {
	case reply.Reset || !isCurrent || !s.open || !echo.route.connected:
	case echo.route.getTerm(s.shard) < g.routes.leaders[s.shard].Term: // It may be from a deposed leader.
	case s.search.isSilent():
		s.search.silence.recordReply(echo, s.route, g.uptime)
	case s.search.returnAt-g.uptime <= pingInterval && g.isBetterRoute(s, echo.route):
		g.machine.openSession(s, echo.route)
	}
}

func (g *GuardClient) leaveSilentRoute(s *session) {
	rounds := &s.search.silence
	if g.follower.source == s.route && s.route.answeredPing < rounds.pingedAt {
		g.subscribe()
	}
	s.failureCount++
	g.statistics.RouteTimeouts++
	s.search.delayReturn(g.uptime)
	g.machine.openSession(s, rounds.alternative.route)
}
