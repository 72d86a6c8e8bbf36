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
	h.addGuards(20)
	h.runFor(10 * time.Millisecond)
	session := h.shards[0]
	for _, expected := range []int{2, 3, 5, 5} {
		h.setTime(h.now + time.Microsecond)
		h.Guards.testRoutes(session)
		pinged := slices.DeleteFunc(slices.Clone(h.guards), func(guard *Guard) bool { return guard.pingedAt != h.now })
		assert.Len(t, pinged, expected)
		assert.Contains(t, pinged, session.route.guard)
	}
}

func TestRelaysSpreadEvenlyOverTheFollowersOfTheCell(t *testing.T) {
	const gatewayCount = 1000
	table := routeTable{leaders: []protocol.Leader{{Member: 1}, {Member: 4}}}
	for member := protocol.MemberID(1); member <= 4; member++ {
		table.guards = append(
			table.guards,
			&Guard{member: member, answeredPing: 1, isInCell: member < 4, isFallback: member == 4},
		)
	}
	random, counts := rand.New(rand.NewPCG(1, 0)), map[protocol.MemberID]int{}
	for range gatewayCount {
		table.incarnation = protocol.Incarnation(random.Uint64())
		counts[table.chooseRoute(&shardState{id: 1}, time.Minute, 0).member]++
	}
	require.Len(t, counts, 2)
	assert.InEpsilon(t, gatewayCount/2, counts[2], 0.1)
	assert.InEpsilon(t, gatewayCount/2, counts[3], 0.1)
}

func TestGatewayReturnsToAFailingRelayLessAndLessOften(t *testing.T) {
	h := newHarness(t, 8, RouteRelay)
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

func TestGuardsOfLargeClusterArePingedLessOftenUnlessSilent(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.addGuards(20)
	h.runFor(2 * settleTime)
	pingTimes := map[*Guard][]time.Duration{}
	for range 400 {
		h.runFor(10 * time.Millisecond)
		for _, guard := range h.guards {
			pingTimes[guard] = append(pingTimes[guard], guard.pingedAt)
		}
	}
	assert.InDelta(t, 4, len(slices.Compact(pingTimes[h.shards[0].route.guard])), 1)
	assert.InDelta(t, 4, len(slices.Compact(pingTimes[h.guards[20]])), 1)

	route := h.shards[0].route.guard
	h.paused[route] = true
	h.runFor(idleHeartbeatInterval + idleTickInterval)
	assert.NotZero(t, route.silentSince, "a route that stops delivering must be pinged")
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

func TestFewRunningRequestsNeedFewTicks(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.startRunning(newRequest(assuredTenant))
	h.runFor(h.Advance(h.time) - h.time)
	assert.Equal(t, lightTickInterval, h.getTickInterval())
	for range minBusyRequests {
		h.submit(newRequest(assuredTenant))
	}
	assert.Equal(t, busyTickInterval, h.getTickInterval())
}
