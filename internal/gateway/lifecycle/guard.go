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
	// A catalog arrives every 100 ms. After isolationPingDelay without a frame from any guard, those in use are pinged.
	// After isolationTimeout, in-floor attempts wait for a pong, however idle or slow their sessions were before.
	isolationPingDelay = 110 * time.Millisecond
	isolationTimeout   = 250 * time.Millisecond
	// guardReconnectTimeout is the silence after which a connection is replaced,
	// because TCP's retransmission backoff would outlast a partition.
	guardReconnectTimeout = 2 * time.Second
	// settleTime is how long after it has started or returned a guard's clock may be behind, and its peers not connected.
	settleTime = 4 * time.Second
	// announcerCount best routes announce elections, as do the guards in use.
	// All guards would send too many packets at once.
	announcerCount = 3
)

// GuardClient selects guards, keeps the connections to them, follows one guard's catalog, and chooses each session's
// route. It reads no request.
type GuardClient struct {
	*environment
	owner    guardOwner
	set      guardSet
	routes   routeTable
	follower follower
	// lastFrameAt is the uptime of the last reply, pong or catalog from any guard.
	lastFrameAt time.Duration
	// cellFoundAt is the uptime at which the gateway first had a cell.
	cellFoundAt time.Duration
}

// guardOwner is the part of Machine that a GuardClient calls.
type guardOwner interface {
	// adoptCatalog replaces environment.catalog, and adds its new shards.
	adoptCatalog(next *catalog.Catalog)
	// handleIsolation follows the end of the last connection to a guard.
	handleIsolation()
}

func (g *GuardClient) initialize(env *environment, owner guardOwner) {
	g.environment, g.owner = env, owner
	g.routes = routeTable{incarnation: env.config.Incarnation, routing: env.config.Routing}
	for _, address := range env.config.Guards {
		g.set.known = append(g.set.known, &Guard{Address: address, configured: true})
	}
	for _, address := range env.config.DiscoveredGuards {
		g.set.known = append(g.set.known, &Guard{Address: address})
	}
	g.selectGuards()
}

func (g *GuardClient) tick() {
	g.tickGuardSet()
	g.tickGuards()
	g.tickFollower()
}

func (g *GuardClient) recordFrame() { g.lastFrameAt = g.uptime }

// Guard is one guard process as the gateway knows it.
type Guard struct {
	Address string
	// Attachment is for the Output's own use.
	Attachment any

	configured bool
	connected  bool
	member     protocol.MemberID
	// isInCell holds for the replicas of the cell's shard, and for all guards with one shard or RouteDirect.
	isDialed, isInCell, isFallback bool
	// These are uptimes: when it was last dialed or usable, when it was replaced as a fallback, and until when
	// dialReplicas needs it.
	usableAt, replacedAt, neededUntil time.Duration
	// pingedAt is the time of the last Ping; answeredPing is that of the last one answered.
	pingedAt, answeredPing time.Duration
	// networkDelay is the shortest round trip of a ping on this connection.
	networkDelay time.Duration
	// silentSince is the uptime of the oldest unanswered Ping, or 0.
	silentSince time.Duration
	// deliveredAt is the uptime of the last catalog, or of the last reply in a session on this route.
	deliveredAt time.Duration
	// partialFrameAt is the uptime of the last HandlePartialFrame.
	partialFrameAt time.Duration
	// subscribedAt is the time of the last Subscribe.
	subscribedAt time.Duration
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

// HandleGuardConnect reports a new connection to the guard.
func (g *GuardClient) HandleGuardConnect(now time.Duration, guard *Guard) {
	g.setTime(now)
	if guard.isDialed {
		guard.connected, guard.silentSince = true, 0
		g.pingGuard(guard)
	}
}

// HandlePartialFrame reports progress within a large frame, such as a catalog snapshot, behind which pongs wait.
func (g *GuardClient) HandlePartialFrame(now time.Duration, guard *Guard) {
	g.setTime(now)
	guard.partialFrameAt = g.uptime
}

// HandleGuardDisconnect reports the end of the guard's connection.
func (g *GuardClient) HandleGuardDisconnect(now time.Duration, guard *Guard) {
	g.setTime(now)
	g.markDisconnected(guard)
}

func (g *GuardClient) markDisconnected(guard *Guard) {
	guard.connected, guard.answeredPing = false, 0
	if !slices.ContainsFunc(g.routes.guards, func(other *Guard) bool { return other.connected }) {
		g.owner.handleIsolation()
	}
	if g.follower.source == guard {
		g.subscribe()
	}
	for _, s := range g.shards {
		if s.session.isOpen() && s.route.guard == guard {
			g.replaceRoute(s)
		}
	}
}

// HandlePong takes a guard's clock reading and its view of the leaders.
func (g *GuardClient) HandlePong(now time.Duration, guard *Guard, pong *protocol.Pong) {
	g.setTime(now)
	g.recordFrame()
	guard.member = pong.Member
	if pong.Sent != 0 && guard.connected {
		if !guard.isResponsive(g.uptime) || pong.Time == 0 || pong.Time.Sub(pong.CatalogTime) > catalogSilenceTimeout {
			guard.settledAt = now + settleTime
		}
		if guard.answeredPing == 0 || now-pong.Sent < guard.networkDelay {
			guard.networkDelay = now - pong.Sent
		}
		guard.answeredPing, guard.silentSince = pong.Sent, 0
		for _, s := range g.shards { // In-floor attempts may have waited for this pong.
			s.session.scheduleSendableItems()
		}
		// A guard that has just synchronized can be behind by a slow round trip, so it may only advance the clock,
		// unless no guard has settled: cluster time can move back when all of them restart.
		if now >= guard.settledAt || pong.Time > g.clock.Now(now) || !slices.ContainsFunc(g.routes.guards, g.isSettled) {
			g.clock.Observe(pong.Sent, now, pong.Time)
		}
	}
	if g.follower.source == nil {
		g.subscribe()
	}
	for len(guard.terms) < len(g.shards) {
		guard.terms = append(guard.terms, 0)
	}
	for _, leader := range pong.Leaders {
		if leader.Group != protocol.ControlGroup && int(leader.Group) <= len(g.shards) && leader.Member != 0 {
			g.handleLeader(g.shards[leader.Group-1], guard, leader)
		}
	}
}

// handleLeader takes a guard's view of a shard's leader.
func (g *GuardClient) handleLeader(s *shardState, guard *Guard, leader protocol.Leader) {
	isNewToGuard := leader.Term > guard.terms[s.id]
	guard.terms[s.id] = leader.Term
	switch {
	case leader.Term > g.routes.leaders[s.id].Term:
		g.handleElection(s, leader)
	case isNewToGuard && s.session.isOpen() && s.route.guard == guard && !s.session.hasReply() &&
		guard.member != leader.Member:
		// If the first batches went to the previous leader, the answer to this one is a Reset.
		s.session.scheduleBatch()
	}
}

func (g *GuardClient) pingGuard(guard *Guard) {
	if guard.silentSince == 0 {
		guard.silentSince = g.uptime
	}
	guard.pingedAt = g.now
	isMuted := !g.isInUse(guard) && g.cell != nil &&
		g.routes.countBetterGuards(g.cell, guard) >= announcerCount
	profile := protocol.GatewayProfile{Memory: g.config.Memory, GatewayName: g.config.Name}
	for _, s := range g.shards {
		profile.RoundTrip = max(profile.RoundTrip, s.batches.getLowerRoundTrip())
	}
	ping := &protocol.Ping{Sent: g.now, MutesAnnouncements: isMuted, Profile: profile}
	g.output.SendToGuard(guard, protocol.FramePing, ping)
}

func (g *GuardClient) pingAllGuards() {
	for _, guard := range g.routes.guards {
		if guard.connected && guard.pingedAt != g.now {
			g.pingGuard(guard)
		}
	}
}

func (g *GuardClient) tickGuards() {
	interval := pingInterval
	unusedInterval := pingInterval * time.Duration(min(max(len(g.set.known)/guardsPerPingFactor, 1), maxPingFactor))
	if g.getClusterTime() == 0 {
		interval, unusedInterval = lightTickInterval, lightTickInterval
	}
	for _, guard := range g.routes.guards {
		switch {
		case !guard.connected:
		case guard.silentSince != 0 && g.uptime-max(guard.silentSince, guard.partialFrameAt) > guardReconnectTimeout:
			g.output.ReconnectGuard(guard)
			g.markDisconnected(guard)
		case g.now-guard.pingedAt >= unusedInterval,
			g.uptime-g.lastFrameAt >= isolationPingDelay && guard.silentSince == 0 && g.isInUse(guard),
			g.now-guard.pingedAt >= interval && (!g.isSettled(guard) || g.isInUse(guard) && !g.isDelivering(guard)):
			g.pingGuard(guard)
		}
	}
}

// isDelivering reports whether recent catalogs or replies show that the guard is alive, as a pong would.
func (g *GuardClient) isDelivering(guard *Guard) bool {
	return g.uptime-guard.deliveredAt < idleHeartbeatInterval
}

func (g *GuardClient) isInUse(guard *Guard) bool {
	return guard == g.follower.source ||
		slices.ContainsFunc(g.shards, func(s *shardState) bool { return s.route.guard == guard && !s.session.isDormant() })
}

func (g *GuardClient) isSettled(guard *Guard) bool {
	return guard.isResponsive(g.uptime) && g.now >= guard.settledAt
}

// findResponsiveGuard returns the first responsive guard after the one at index, and its index. It may return nil.
func (g *GuardClient) findResponsiveGuard(index int) (*Guard, int) {
	guards := g.routes.guards
	for range guards {
		index = (index + 1) % len(guards)
		if guard := guards[index]; guard.connected && guard.isResponsive(g.uptime) {
			return guard, index
		}
	}
	return nil, index
}
