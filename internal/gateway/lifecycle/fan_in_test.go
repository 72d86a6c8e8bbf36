package lifecycle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestGatewayFlushesNoFasterThanLeaderAsks(t *testing.T) {
	const interval = 20 * time.Millisecond
	h := newHarness(t, 1, RouteDirect)
	h.headers[0].FlushInterval = interval
	h.submit(newRequest(assuredTenant))
	h.takeItems()
	for range 200 {
		h.Submit(h.time, newRequest(assuredTenant))
		h.runFor(time.Millisecond)
	}
	h.runFor(interval)
	assert.InDelta(t, 11, len(h.batches), flushBurst+1)
	assert.Len(t, h.takeItems().Attempts, 200)
}

func TestSubscriptionResumesWithoutSnapshot(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.Guards.subscribe()
	source, version := h.Guards.follower.source, h.catalog.Version
	for _, ignored := range []uint64{version - 1, version, version + 2} {
		h.Guards.HandleCatalog(h.time, source, &catalog.Change{Version: ignored, LastWorkerID: 99}, false)
		require.Equal(t, version, h.catalog.Version, "change %d", ignored)
	}
	h.Guards.HandleCatalog(h.time, source, &catalog.Change{Version: version + 1}, false)
	assert.Equal(t, version+1, h.catalog.Version)
	assert.Equal(t, 2, h.catalog.Workers.Len())
}

func TestSilentRouteIsTestedWithFewGuards(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	for range 20 {
		h.Guards.addGuard(&Guard{configured: true})
	}
	h.runFor(10 * time.Millisecond)
	session := h.sessions[0]
	for _, expected := range []int{2, 3, 5, 5} {
		h.setTime(h.now + time.Microsecond)
		h.Guards.testRoutes(session)
		pinged := slices.DeleteFunc(slices.Clone(h.guards), func(guard *Guard) bool { return guard.pingedAt != h.now })
		assert.Len(t, pinged, expected)
		assert.Contains(t, pinged, session.route)
	}
}

func newReachableRouteTable(guardCount, shardCount int) *routeTable {
	table := routeTable{routing: RouteAuto, leaders: make([]protocol.Leader, shardCount)}
	for index := range protocol.MemberID(guardCount) {
		table.guards = append(table.guards, &Guard{member: index + 1, answeredPing: 1})
	}
	return &table
}

func countGatewaysByRelay(table *routeTable, gatewayCount int) map[protocol.MemberID]int {
	random, counts := rand.New(rand.NewPCG(1, 0)), map[protocol.MemberID]int{}
	for range gatewayCount {
		table.incarnation = protocol.Incarnation(random.Uint64())
		counts[table.chooseRoute(&session{needsRelay: true}, time.Minute, 0).member]++
	}
	return counts
}

func TestRelaysSpreadEvenlyOverGuardsThatLeadNoShard(t *testing.T) {
	const gatewayCount, guardCount, shardCount = 3200, 24, 8
	table := newReachableRouteTable(guardCount, shardCount)
	for shard := range protocol.MemberID(shardCount) {
		table.setLeader(protocol.ShardID(shard), protocol.Leader{Member: 3*shard + 1})
	}
	counts := countGatewaysByRelay(table, gatewayCount)
	require.Len(t, counts, guardCount-shardCount)
	for member, count := range counts {
		assert.NotEqual(t, 1, int(member%3), "member %d leads a shard", member)
		assert.InEpsilon(t, gatewayCount/(guardCount-shardCount), count, 0.25)
	}
}

func TestGatewayReturnsToAFailingRelayLessAndLessOften(t *testing.T) {
	h := newHarness(t, 8, RouteAuto)
	best := h.getLastBatch().guard
	for delay := minReturnDelay; delay <= maxReturnDelay; delay *= 2 {
		h.Guards.HandleGuardDisconnect(h.time, best)
		h.Guards.HandleGuardConnect(h.time, best)
		h.runFor(delay - pingInterval)
		require.NotSame(t, best, h.getLastBatch().guard)
		h.runFor(2 * pingInterval)
		require.Same(t, best, h.getLastBatch().guard)
	}
}

func TestUnusedGuardsOfLargeClusterArePingedLessOften(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	for range 20 {
		h.Guards.addGuard(&Guard{configured: true})
	}
	h.runFor(2 * settleTime)
	pingTimes := map[*Guard][]time.Duration{}
	for range 400 {
		h.runFor(10 * time.Millisecond)
		for _, guard := range h.guards {
			pingTimes[guard] = append(pingTimes[guard], guard.pingedAt)
		}
	}
	assert.InDelta(t, 16, len(slices.Compact(pingTimes[h.sessions[0].route])), 1)
	assert.InDelta(t, 4, len(slices.Compact(pingTimes[h.guards[20]])), 1)
}

func TestRelaysIncludeLeadersIfFewGuardsLeadNoShard(t *testing.T) {
	const gatewayCount, guardCount, shardCount = 1800, 9, 8
	table := newReachableRouteTable(guardCount, shardCount)
	for shard := range protocol.ShardID(shardCount) {
		table.setLeader(shard, protocol.Leader{Member: protocol.MemberID(shard) + 1})
	}
	counts := countGatewaysByRelay(table, gatewayCount)
	for _, count := range counts {
		assert.InEpsilon(t, gatewayCount/guardCount, count, 0.25)
	}
}

func TestEachSessionTakesTheRouteThatItsLeaderAsksFor(t *testing.T) {
	h := newRelayHarness(t, highFanIn)
	relay, leader := h.guards[1], h.guards[2]
	h.needsRelay = false
	h.headers[3].NeedsRelay = false
	h.runFor(time.Second)
	for _, s := range h.sessions {
		assert.Equal(t, s.shard == 3, s.route == leader, "shard %d", s.shard)
	}
	h.needsRelay = true
	h.headers[3].NeedsRelay = true
	h.runFor(time.Second)
	assert.Same(t, relay, h.sessions[3].route)
}

func TestIdleGatewayHasNoTimerBetweenCatalogs(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.runFor(settleTime)
	h.batches = nil
	for range 100 {
		h.runFor(100 * time.Millisecond)
		require.Greater(t, h.Advance(h.time)-h.time, 100*time.Millisecond)
	}
	assert.LessOrEqual(t, len(h.batches), 45)
	h.Submit(h.time, newRequest(assuredTenant))
	assert.LessOrEqual(t, h.Advance(h.time)-h.time, lightTickInterval)
}

func TestStartingGatewayLeavesACrowdedLeaderAtOnce(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	leader := h.sessions[0].route
	h.needsRelay = true
	h.headers[0].NeedsRelay = true
	h.submit(newRequest(assuredTenant))
	h.runFor(2 * lightTickInterval)
	assert.NotSame(t, leader, h.sessions[0].route)
}

func TestGatewayAvoidsARelayWithMuchMoreStealThanTheOthers(t *testing.T) {
	h := newRelayHarness(t, 0)
	relay := h.guards[1]
	h.Guards.HandlePong(h.time, relay, &protocol.Pong{Member: relay.member, StealPercent: 40})
	h.runFor(time.Second)
	assert.Same(t, h.guards[0], h.sessions[0].route)
	h.runFor(starvedDuration + time.Second)
	assert.Same(t, relay, h.sessions[0].route)

	for _, guard := range h.guards {
		guard.stealPercent = 30
	}
	h.Guards.routes.recordSteal(relay, 40, h.uptime)
	assert.False(t, relay.isStarved)
}
