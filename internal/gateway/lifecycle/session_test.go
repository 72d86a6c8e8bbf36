package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestNewTermRestatesEverythingBeforeSynchronized(t *testing.T) {
	h, running := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.setContract(protocol.MaxBatchItems+1, protocol.MaxBatchItems+1)
	h.sendResult(h.startRunning(running), protocol.Result{})
	for range protocol.MaxBatchItems {
		h.Submit(h.time, newRequest(assuredTenant))
	}
	h.runFor(5 * time.Millisecond)
	require.False(t, h.takeItems().Attempts[1].Resent)

	h.currentLeader = protocol.Leader{Term: 2, Member: 3}
	h.sendPong(h.guards[1], 0)
	h.runFor(time.Millisecond)
	require.Len(t, h.batches, 2)
	require.Equal(t, []bool{false, true}, []bool{h.batches[0].Synchronized, h.batches[1].Synchronized})
	require.Same(t, h.guards[2], h.batches[0].guard)
	items := h.takeItems()
	require.Equal(
		t,
		[]int{1, 1, protocol.MaxBatchItems},
		[]int{len(items.Watches), len(items.Reports), len(items.Attempts)},
	)
	require.True(t, items.Attempts[0].Resent)
}

func TestSilentRouteIsLeftWithin100Milliseconds(t *testing.T) {
	for _, routing := range []Routing{RouteDirect, RouteRelay} {
		h := newHarness(t, 1, routing)
		route := h.getLastBatch().guard
		h.paused[route] = true
		h.submit(newRequest(assuredTenant))
		h.runFor(95 * time.Millisecond)
		require.NotSame(t, route, h.getLastBatch().guard)
		sessionCount := h.GetStatistics().Sessions
		h.runFor(5 * time.Second)
		require.Equal(t, sessionCount, h.GetStatistics().Sessions, "a paused guard must not be tried again")
		require.True(t, h.isFresh())

		h.paused[route] = false
		h.runFor(time.Second)
		require.Same(t, route, h.getLastBatch().guard)
	}
}

func TestRelayThatCannotReachTheLeaderIsLeft(t *testing.T) {
	h := newHarness(t, 1, RouteRelay)
	h.currentLeader = protocol.Leader{Term: 2, Member: 3}
	h.runFor(minReturnDelay + 2*pingInterval)
	relay := h.getLastBatch().guard
	h.unacknowledging[relay] = true
	h.submit(newRequest(assuredTenant))
	h.runFor(95 * time.Millisecond)
	require.NotSame(t, relay, h.getLastBatch().guard)
}

func TestSessionReopensWhenItsRelayLearnsTheNewLeader(t *testing.T) {
	h := newHarness(t, 1, RouteRelay)
	h.currentLeader = protocol.Leader{Term: 2, Member: 3}
	h.runFor(minReturnDelay + 2*pingInterval)
	relay := h.getLastBatch().guard
	require.Same(t, h.guards[1], relay)
	h.Guards.HandleGuardDisconnect(h.time, h.guards[0]) // the next leader is reachable only through a relay
	h.unacknowledging[relay] = true                     // it relays to the previous leader
	request := h.submit(newRequest(assuredTenant))
	h.currentLeader = protocol.Leader{Term: 3, Member: 1}
	h.sendPong(h.guards[2], 0)
	h.runFor(5 * time.Millisecond)
	require.Same(t, relay, h.getLastBatch().guard)
	h.takeItems()
	h.unacknowledging[relay] = false
	h.sendPong(relay, 0)
	h.runFor(5 * time.Millisecond)
	attempts := h.takeItems().Attempts
	require.Len(t, attempts, 1)
	require.Equal(t, request.Attempt.Handle, attempts[0].Handle)
}

func TestPausedLeaderDoesNotBecomeTheRelay(t *testing.T) {
	h := newHarness(t, 1, RouteRelay)
	for term, member := range []protocol.MemberID{3, 1} {
		h.currentLeader = protocol.Leader{Term: uint64(term + 2), Member: member}
		h.runFor(minReturnDelay + 2*pingInterval)
	}
	require.Same(t, h.guards[1], h.getLastBatch().guard)
	h.paused[h.guards[0]], h.silentShards[0] = true, true
	h.batches = nil
	h.submit(newRequest(assuredTenant))
	h.runFor(80 * time.Millisecond)
	h.currentLeader = protocol.Leader{Term: 4, Member: 3}
	h.silentShards[0] = false
	h.sendPong(h.guards[2], 0)
	generation := h.getLastBatch().Generation
	h.runFor(5 * time.Millisecond)
	require.Greater(t, h.getLastBatch().Generation, generation, "the session reopens at once")
	h.runFor(2 * minReturnDelay)
	for _, batch := range h.batches {
		require.NotSame(t, h.guards[0], batch.guard)
	}
}

func TestReturningGuardDoesNotRelayBeforeItsPeersReachIt(t *testing.T) {
	h := newHarness(t, 1, RouteRelay)
	h.currentLeader = protocol.Leader{Term: 2, Member: 3}
	h.runFor(2 * settleTime)
	preferredRelay, returning := h.getLastBatch().guard, h.guards[0]
	require.Same(t, h.guards[1], preferredRelay)
	h.unacknowledging[returning] = true
	h.Guards.HandleGuardDisconnect(h.time, returning)
	h.Guards.HandleGuardConnect(h.time, returning)
	h.runFor(10 * time.Millisecond)
	h.batches = nil
	h.Guards.HandleGuardDisconnect(h.time, preferredRelay)
	h.runFor(settleTime - time.Second/2)
	require.NotEmpty(t, h.batches)
	for _, batch := range h.batches {
		require.NotSame(t, returning, batch.guard)
	}
}

func TestRestartedGuardDoesNotSetTheClockBack(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.runFor(settleTime)
	guard, expected := h.guards[2], h.clock.Now(h.time)
	h.Guards.HandleGuardDisconnect(h.time, guard)
	h.Guards.HandleGuardConnect(h.time, guard)
	h.Guards.HandlePong(h.time, guard, &protocol.Pong{Member: 3, Sent: h.time, Time: expected.Add(-time.Second)})
	require.Equal(t, expected, h.clock.Now(h.time))
}

func TestClockFollowsGuardsThatAllRestarted(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.runFor(settleTime)
	expected := h.clock.Now(h.time).Add(-2 * time.Second)
	for _, guard := range h.guards {
		h.Guards.HandleGuardDisconnect(h.time, guard)
	}
	h.Guards.HandleGuardConnect(h.time, h.guards[0])
	h.Guards.HandlePong(h.time, h.guards[0], &protocol.Pong{Member: 1, Sent: h.time, Time: expected})
	require.Equal(t, expected, h.clock.Now(h.time))
}

func TestSlownessCausesNoNewSession(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	sessionCount := h.GetStatistics().Sessions
	h.unacknowledging[h.guards[0]] = true // the leader answers Pings but does not commit
	h.submit(newRequest(assuredTenant))
	h.runFor(400 * time.Millisecond)
	h.time += 500 * time.Millisecond // the gateway itself does not run
	h.Advance(h.time)
	h.unacknowledging[h.guards[0]] = false
	h.runFor(time.Second)
	require.Equal(t, sessionCount, h.GetStatistics().Sessions)
}

func TestResetAndGapOpenANewGeneration(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	header := h.getLastBatch().SessionHeader
	h.HandleReply(h.time, &protocol.ShardReply{SessionHeader: header, Reset: true})
	h.runFor(resetRetryDelay - time.Millisecond)
	require.Equal(t, header.Generation, h.getLastBatch().Generation)
	h.runFor(2 * busyTickInterval)
	require.Equal(t, header.Generation+1, h.getLastBatch().Generation)

	h.HandleReply(h.time, &protocol.ShardReply{SessionHeader: header, Reset: true}) // about the old generation
	h.headers[0].Sequence++
	h.sendReply(0)
	h.runFor(2 * time.Millisecond)
	require.Equal(t, header.Generation+2, h.getLastBatch().Generation)
}

func TestManyShardsShareOneGuard(t *testing.T) {
	h := newHarness(t, 8, RouteRelay)
	h.currentLeader = protocol.Leader{Term: 2, Member: 3}
	h.runFor(time.Second)
	h.batches = nil
	h.runFor(time.Second)
	require.NotEmpty(t, h.batches)
	for _, batch := range h.batches {
		require.Same(t, h.guards[1], batch.guard)
	}
}

func TestStaleCatalogNeverShedsOrAdmits(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.update(
		h.submit(newRequest(bestEffortTenant)),
		protocol.Update{
			State:   protocol.StateRefused,
			ShedFor: time.Minute,
			Outcome: protocol.Outcome{Cause: protocol.CodeOverloaded},
		},
	)
	h.catalogFrozen = true
	h.runFor(protocol.MaxCatalogAge)
	h.takeItems()
	unavailable := h.submit(newRequest(bestEffortTenant))
	h.runFor(1100 * time.Millisecond)
	require.Equal(t, EndUnavailable, unavailable.EndReason)

	revoked, parked := h.submit(newRequest(lightTenant)), h.submit(newRequest(assuredTenant))
	require.Empty(t, h.takeItems().Attempts)
	h.publish(catalog.Change{Keys: []catalog.Key{{ID: 3, Tenant: lightTenant, Revoked: true}}})
	h.runFor(10 * time.Millisecond)
	require.Equal(t, EndRevoked, revoked.EndReason)
	attempts := h.takeItems().Attempts
	require.Len(t, attempts, 1)
	require.Equal(t, parked.Attempt.Arrival, attempts[0].Arrival)
}

func TestCatalogVersionNeverDecreases(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	version := h.GetCatalog().Version
	h.Guards.HandleCatalog(h.time, h.Guards.follower.source, &catalog.Change{Version: version - 1}, true)
	require.Equal(t, version, h.GetCatalog().Version)
}

func TestMembersAreDiscoveredAndForgotten(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.publish(
		catalog.Change{
			Members: []catalog.Member{
				{ID: 1, Address: "alias-of-a"},
				{ID: 2, Address: "b"},
				{ID: 3, Address: "c"},
				{ID: 4, Address: "d"},
			},
		},
	)
	h.runFor(time.Second)
	require.Len(t, h.Guards.routes.guards, 4)
	h.publish(catalog.Change{Members: []catalog.Member{{ID: 4, Address: "d", Removed: true}}})
	h.runFor(time.Second)
	require.Len(t, h.Guards.routes.guards, 3)
}

func TestShedsOnlyWhatCannotBeInFloor(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	isShed := func(bodyBytes uint32) bool {
		request := newUnkeyedRequest(assuredTenant)
		request.Attempt.Size.BodyBytes = bodyBytes
		return h.submit(request).EndReason == EndShed
	}
	refuse := func(floorFull bool, plansVersion uint64) {
		request := h.submit(newRequest(assuredTenant))
		h.update(
			request,
			protocol.Update{State: protocol.StateRefused, Outcome: protocol.Outcome{Cause: protocol.CodeOverloaded},
				ShedFor: time.Minute, FloorFull: floorFull, Window: request.Attempt.Arrival.Window(), PlansVersion: plansVersion},
		)
	}
	refuse(false, 1)
	require.False(t, isShed(1000))
	require.True(t, isShed(1001), "over the contract's size limit")
	refuse(true, 2)
	require.False(t, isShed(1000), "full under another version")
	refuse(true, 1)
	require.True(t, isShed(1000))
	h.runFor(time.Second)
	require.False(t, isShed(1000), "the next window")
}

func TestFloodLeavesRoomAndIsCountedWithoutGaps(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	for range maxQuota {
		h.Submit(h.time, newUnkeyedRequest(bestEffortTenant))
	}
	require.Len(t, h.finished, maxQuota/2)
	h.Submit(h.time, newRequest(lightTenant))
	h.batches = nil
	h.submit(newRequest(assuredTenant))
	require.Len(t, h.finished, maxQuota/2)
	require.Equal(t, assuredTenant, h.batches[0].Attempts[0].Tenant, "the in-floor lane goes first")
	for model := range protocol.ModelID(2 * protocol.MaxBatchItems) {
		h.CountShed(h.time, protocol.Shed{Tenant: lightTenant, Model: 2 + model, Cause: protocol.CodeOverloaded})
	}

	h.runFor(3 * time.Second)
	h.Stop(h.time)
	h.runFor(50 * time.Millisecond)
	require.True(t, h.IsStopped())
	all, total := h.takeItems().Counts, 0
	for index, counts := range all {
		if index > 0 && !all[index-1].Partial {
			require.Equal(t, all[index-1].Through+1, counts.From)
		}
		require.Equal(t, index == len(all)-1, counts.Final)
		for _, shed := range counts.Shed {
			total += int(shed.Count)
		}
	}
	require.Equal(t, maxQuota+2+2*protocol.MaxBatchItems, total)
	require.Zero(t, h.shards[0].attempts.attemptQuota.count)
}
