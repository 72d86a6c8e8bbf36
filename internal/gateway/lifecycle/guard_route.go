package lifecycle

import (
	"cmp"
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
	// roundsBeforeReplicas is the count of rounds of echo requests after which the shard's replicas are dialed.
	// These rounds test all the cell's guards, and outlast a usual election.
	roundsBeforeReplicas = 3
	// retryMultiple is the least count of retry intervals between two rounds of echo requests, or two
	// refused sessions, so that the leader's packet budget bounds them too.
	retryMultiple = 8
	// maxSessionSilence ends a session on any route. The leader decides none of its first attempts after that.
	maxSessionSilence = protocol.MaxAttemptAge
)

// shardRoute is the guard through which a shard's session runs, and the search for another.
type shardRoute struct {
	// guard stays set while the session is closed. It is nil before the first one.
	guard  *Guard
	search routeSearch
	// failureCount counts the moves since the last reply.
	failureCount int
}

func (r *shardRoute) getGuard() *Guard { return r.guard }

// restart discards the search when a generation of the session ends. next, unless nil, carries the next generation.
func (r *shardRoute) restart(uptime time.Duration, next *Guard) {
	r.search.restart(uptime)
	r.guard = cmp.Or(next, r.guard)
}

// recordReply takes a reply of the session.
func (r *shardRoute) recordReply(uptime time.Duration) {
	r.guard.deliveredAt, r.failureCount = uptime, 0
	r.search.endSilence()
}

// isSearching reports whether a batch is overdue, and other routes are being tested.
func (r *shardRoute) isSearching() bool { return r.search.isSilent() }

func (r *shardRoute) getNetworkDelay() time.Duration { return r.guard.networkDelay }

// isRelayed reports whether the session's batches do not go straight to the leader.
func (g *GuardClient) isRelayed(s *shardState) bool {
	return s.route.guard.member != g.routes.leaders[s.id].Member
}

// isRouteSilent reports whether the route answers neither batches nor pings. The gateway may then be able to send but
// not to receive, and each in-floor attempt would use the floor for a ticket that no client sees. So these attempts
// wait for a pong, or for a new session on a responsive guard, as after an election, which sends them in its first
// batch.
func (g *GuardClient) isRouteSilent(s *shardState) bool {
	if !s.session.hasReply() && !s.route.guard.isResponsive(g.uptime) {
		return true
	}
	if s.route.guard.silentSince == 0 {
		return false
	}
	if g.uptime-g.lastFrameAt >= isolationTimeout {
		return true
	}
	// An idle session would notice the silence only after its next heartbeat. A route that works answers the ping
	// soon, so another shard's silent leader delays nothing.
	isSilentOnRoute := func(other *shardState) bool {
		return other.route.guard == s.route.guard && other.route.search.isSilent()
	}
	return s.route.search.isSilent() ||
		g.uptime-s.route.guard.silentSince >= minAcknowledgementTimeout/2 && slices.ContainsFunc(g.shards, isSilentOnRoute)
}

// handleElection opens the session with a new leader. A relay that works is kept.
func (g *GuardClient) handleElection(s *shardState, elected protocol.Leader) {
	deposed := g.routes.leaders[s.id].Member
	if deposed == elected.Member {
		deposed = 0
	}
	g.routes.leaders[s.id] = elected
	if s.session.isDormant() {
		s.route.guard, s.route.failureCount = nil, 0
		return
	}
	route, isDirect := s.route.guard, func(guard *Guard) bool { return g.routes.isDirect(s, guard) }
	if route == nil || route.member == deposed || !route.isResponsive(g.uptime) ||
		slices.ContainsFunc(g.routes.guards, isDirect) {
		route = g.routes.chooseRoute(s, g.uptime, deposed)
	}
	s.session.inheritFanIn()
	s.route.failureCount = 0
	s.route.search.returnAt = max(s.route.search.returnAt, g.uptime+minReturnDelay)
	s.session.open(route)
}

// replaceRoute opens the session on the best guard other than its own, which has failed.
func (g *GuardClient) replaceRoute(s *shardState) {
	s.route.search.delayReturn(g.uptime)
	s.session.open(g.chooseUntestedRoute(s, s.route.guard.member))
}

// chooseUntestedRoute is routeTable.chooseRoute, but prefers settled relays: a guard that has just returned answers
// gateways before its peers reach it.
func (g *GuardClient) chooseUntestedRoute(s *shardState, excluded protocol.MemberID) *Guard {
	for _, route := range g.routes.listRoutes(s, g.uptime) {
		if route.member != excluded && (g.isSettled(route) || excluded == 0 && g.routes.isDirect(s, route)) {
			return route
		}
	}
	return g.routes.chooseRoute(s, g.uptime, excluded)
}

// reopenSession opens a closed session, on its last route if that is responsive and resetCount, the count
// of consecutive Resets, allows.
func (g *GuardClient) reopenSession(s *shardState, resetCount int) {
	switch {
	case s.route.guard == nil || !s.route.guard.isDialed:
		s.session.open(g.chooseUntestedRoute(s, 0))
	case resetCount > 0 && resetCount%resetsPerRoute == 0:
		s.route.search.delayReturn(g.uptime)
		s.session.open(g.routes.findNextGuard(s.route.guard, g.uptime))
	case s.route.guard.isResponsive(g.uptime):
		s.session.open(s.route.guard)
	default:
		g.replaceRoute(s)
	}
}

// testBetterRoute sends an echo request through the best route, unless the session uses that.
func (g *GuardClient) testBetterRoute(s *shardState) {
	if g.uptime < s.route.search.returnAt || s.session.isStalled() {
		return
	}
	s.route.search.returnAt = g.uptime + pingInterval
	if g.routes.countBetterGuards(s, s.route.guard) == 0 {
		return
	}
	if best := g.routes.chooseRoute(s, g.uptime, 0); best != nil && g.isBetterRoute(s, best) {
		g.sendEchoRequest(s, best)
	}
}

func (g *GuardClient) isBetterRoute(s *shardState, route *Guard) bool {
	return g.routes.getRank(s, route) > g.routes.getRank(s, s.route.guard)
}

// checkSilentRoute starts testing routes halfway to the acknowledgement timeout, and moves the session
// when the echoes show that its route has failed. silence is the time for which a batch has had no reply.
func (g *GuardClient) checkSilentRoute(s *shardState, silence time.Duration) {
	rounds := &s.route.search.silence
	timeout := max(roundTripMultiple*s.batches.getRoundTrip(), minAcknowledgementTimeout)
	timeout = min(timeout<<min(s.route.failureCount, maxDoublings), maxAcknowledgementTimeout)
	roundInterval := max(timeout/2*time.Duration(min(rounds.count, 2)), s.session.getRetryDelay())
	switch {
	case silence < timeout/2:
	case silence >= maxSessionSilence:
		g.replaceRoute(s)
	case rounds.alternative.route != nil && rounds.alternative.route.connected:
		if silence >= timeout && g.uptime-rounds.alternativeAt >= getEchoGrace(s, timeout) {
			g.leaveSilentRoute(s)
		}
	case rounds.count == 0 || g.uptime-rounds.lastAt >= roundInterval:
		g.testRoutes(s)
	}
}

// getEchoGrace returns how much later than another route's echo the session's own may return. After a pause
// the leader answers on all routes at nearly the same time, but a congested one is slowest on those that carry batches.
func getEchoGrace(s *shardState, timeout time.Duration) time.Duration {
	rounds := &s.route.search.silence
	if s.route.guard.answeredPing < rounds.pingedAt {
		return timeout / 3
	}
	return max(timeout/3, s.session.getRetryDelay(), min(2*rounds.longestDelay, maxAcknowledgementTimeout))
}

// testRoutes sends an echo request through the session's route and through the next others in order: one in the first
// round, and then more. Every gateway does so at once when a leader is slow, so the count must not grow with the
// guards.
func (g *GuardClient) testRoutes(s *shardState) {
	rounds := &s.route.search.silence
	if rounds.count == 0 {
		s.route.search.restart(g.uptime)
		rounds.pingedAt = g.now
	}
	// A leader keeps its term while it reaches a majority of its replicas, and these may be the only routes to it.
	if rounds.count >= roundsBeforeReplicas && rounds.routeAliveAt < rounds.lastAt {
		g.dialReplicas(s.id)
	}
	others := slices.DeleteFunc(
		g.routes.listRoutes(s, g.uptime),
		func(guard *Guard) bool { return guard == s.route.guard },
	)
	count := min(1<<min(rounds.count, maxDoublings), len(others))
	first := max(rounds.count-maxDoublings, 0) * count
	g.sendEchoRequest(s, s.route.guard)
	for index := first; index < first+count; index++ {
		g.sendEchoRequest(s, others[index%len(others)])
	}
	// The shard of another cell may outlast all the guards of this one.
	if index := slices.IndexFunc(others, func(guard *Guard) bool { return guard.isFallback }); index >= count &&
		s != g.cell {
		g.sendEchoRequest(s, others[index])
	}
	rounds.count++
	rounds.lastAt = g.uptime
	rounds.alternative = sentEcho{}
}

// sendEchoRequest pings the guard first, so that the pong tells to which leader it relays.
func (g *GuardClient) sendEchoRequest(s *shardState, route *Guard) {
	if route.pingedAt != g.now {
		g.pingGuard(route)
	}
	g.output.SendToGuard(route, protocol.FrameShardRequest, &protocol.ShardRequest{SessionHeader: protocol.SessionHeader{
		Shard:      s.id,
		Gateway:    g.config.Incarnation,
		Generation: protocol.EchoGeneration,
		Sequence:   s.route.search.addEcho(route, g.uptime),
	}})
}

func (g *GuardClient) handleEchoReply(s *shardState, reply *protocol.ShardReply) {
	echo, isCurrent := s.route.search.findEcho(reply.Sequence)
	switch {
	case reply.Reset || !isCurrent || !s.session.isOpen() || !echo.route.connected:
	case echo.route.getTerm(s.id) < g.routes.leaders[s.id].Term: // It may be from a deposed leader.
	case s.route.search.isSilent():
		s.route.search.silence.recordReply(echo, s.route.guard, g.uptime)
	case s.route.search.returnAt-g.uptime <= pingInterval && g.isBetterRoute(s, echo.route):
		s.session.open(echo.route)
	}
}

func (g *GuardClient) leaveSilentRoute(s *shardState) {
	rounds := &s.route.search.silence
	if g.follower.source == s.route.guard && s.route.guard.answeredPing < rounds.pingedAt {
		g.subscribe()
	}
	s.route.failureCount++
	g.statistics.RouteTimeouts++
	s.route.search.delayReturn(g.uptime)
	s.session.open(rounds.alternative.route)
}
