package lifecycle

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	testCellCount = 8
	testCell      = 2
)

var testCellMembers = []protocol.MemberID{7, 8, 9}

// newCellHarness returns a gateway of cell 2, configured with all 24 guards. Member 1 leads every shard, and all
// tenants are on shard 0.
func newCellHarness(t *testing.T) *harness {
	h := newUnstartedHarness(t)
	change := catalog.Change{Gateways: []protocol.GatewayRegistration{{Incarnation: testIncarnation, Cell: testCell}}}
	var addresses []string
	for id := protocol.MemberID(1); id <= 3*testCellCount; id++ {
		addresses = append(addresses, "guard-"+strconv.Itoa(int(id)))
		change.Members = append(change.Members, catalog.Member{ID: id, Address: addresses[id-1]})
		if id%3 == 0 {
			change.Shards = append(change.Shards,
				catalog.Shard{ID: protocol.ShardID(id/3 - 1), Replicas: []protocol.MemberID{id - 2, id - 1, id}})
		}
	}
	h.publish(change)
	h.start(addresses, RouteAuto)
	require.Len(t, h.guards, initialFallbackCount)
	h.runFor(3 * settleTime)
	h.batches, h.idleCounts = nil, nil
	return h
}

func (h *harness) listDialedMembers() (members []protocol.MemberID) {
	for _, guard := range h.Guards.routes.guards {
		members = append(members, guard.Attachment.(protocol.MemberID))
	}
	return members
}

func (h *harness) listBatchShards() (shards []protocol.ShardID) {
	for _, batch := range h.batches {
		shards = append(shards, batch.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (h *harness) failMembers(members ...protocol.MemberID) {
	h.failedMembers = map[protocol.MemberID]bool{}
	for _, member := range members {
		h.failedMembers[member] = true
	}
	for _, guard := range h.Guards.routes.guards {
		h.paused[guard] = h.failedMembers[guard.Attachment.(protocol.MemberID)]
	}
}

func TestIdleGatewayUsesOnlyItsCell(t *testing.T) {
	h := newCellHarness(t)
	h.runFor(3 * time.Second)
	assert.Subset(t, h.listDialedMembers(), testCellMembers)
	assert.Len(t, h.listDialedMembers(), len(testCellMembers)+1)
	assert.Contains(t, testCellMembers, h.Guards.follower.source.member)
	assert.Equal(t, []protocol.ShardID{testCell}, h.listBatchShards())
	require.Len(t, h.idleCounts, 3*(testCellCount-1))
	for _, sent := range h.idleCounts {
		assert.Contains(t, testCellMembers, sent.guard.member)
		assert.Equal(t, h.counts.getFirstWindow(), sent.Counts[0].From, "each message must replace those that are lost")
	}
}

func TestFirstBatchToAnotherCellCarriesTheAttempt(t *testing.T) {
	for _, tenant := range []protocol.TenantID{assuredTenant, bestEffortTenant} {
		h := newCellHarness(t)
		for range 2 {
			h.batches = nil
			request := newRequest(tenant)
			h.Submit(h.time, request)
			h.Advance(h.time)
			first := h.batches[0]
			require.Equal(t, []uint64{0, 0}, []uint64{uint64(first.Shard), first.Sequence})
			require.Len(t, first.Attempts, 1)
			assert.Contains(t, testCellMembers, first.guard.member)

			h.runFor(2 * protocol.SessionHeartbeatInterval)
			h.update(request, protocol.Update{State: protocol.StateRefused})
			require.Contains(t, h.finished, request)
			h.batches = nil
			h.runFor(2 * protocol.SessionTimeout)
			require.Equal(t, []protocol.ShardID{testCell}, h.listBatchShards())
		}
	}
}

func TestRefusalForAnotherCellIsCountedInASession(t *testing.T) {
	h := newCellHarness(t)
	h.silentShards[0] = true
	h.CountShed(h.time, protocol.Shed{Tenant: assuredTenant, Cause: protocol.CodeGuardUnavailable})
	window := h.GetClusterTime(h.time).Window()
	h.runFor(4 * time.Second)
	for _, sent := range h.idleCounts {
		require.False(t, sent.Shard == 0 && sent.Counts[0].Through >= window, "the window was reported as empty")
	}

	h.silentShards[0], h.batches = false, nil
	h.runFor(2 * time.Second)
	h.batches = slices.DeleteFunc(h.batches, func(batch sentBatch) bool { return batch.Shard != 0 })
	allCounts := h.takeItems().Counts
	index := slices.IndexFunc(allCounts, func(counts protocol.Counts) bool { return len(counts.Shed) > 0 })
	require.GreaterOrEqual(t, index, 0)
	counts := allCounts[index]
	assert.Equal(t, h.counts.getFirstWindow(), counts.From, "the leader may have received no idle counts")
	require.Len(t, counts.Shed, 1)
	assert.Equal(t, window, counts.Shed[0].Window)

	h.runFor(2 * time.Second)
	assert.True(t, h.shards[0].session.isDormant())
	assert.Greater(t, h.shards[0].counter.idleFrom, window)
}

func TestDormantSessionWakesToEchoABarrier(t *testing.T) {
	const barrier = 7
	for _, hasExpired := range []bool{false, true} {
		h := newCellHarness(t)
		h.update(h.submit(newRequest(assuredTenant)), protocol.Update{State: protocol.StateRefused})
		h.runFor(sessionIdleTimeout + idleTickInterval)
		require.True(t, h.shards[0].session.isDormant())
		reply := *h.headers[0]
		if hasExpired {
			reply.SessionHeader = protocol.NewIdleCountsHeader(0, testIncarnation)
		}
		reset := reply
		reset.Reset = true
		h.HandleReply(h.time, &reset)
		require.True(t, h.shards[0].session.isDormant(), "a guard that is not the leader answers idle Counts so")

		h.batches, h.barrier, reply.Barrier = nil, barrier, barrier
		h.HandleReply(h.time, &reply)
		h.runFor(10 * time.Millisecond)
		require.True(t, slices.ContainsFunc(h.batches, func(batch sentBatch) bool {
			return batch.Shard == 0 && batch.Synchronized && batch.Barrier == barrier
		}), "hasExpired is %v", hasExpired)

		h.runFor(sessionIdleTimeout + 2*idleTickInterval)
		h.sendReply(0) // A late acknowledgement repeats the barrier.
		h.runFor(time.Millisecond)
		require.True(t, h.shards[0].session.isDormant())
	}
}

func TestStoppingGatewaySendsFinalCountsToEveryCell(t *testing.T) {
	h := newCellHarness(t)
	h.Stop(h.time)
	h.runFor(100 * time.Millisecond)
	assert.Len(t, h.listBatchShards(), testCellCount)
	assert.True(t, h.IsStopped())
}

func TestLossOfTheCellsGuardsDelaysOtherTenantsBriefly(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 50 * time.Millisecond {
		h := newCellHarness(t)
		h.runFor(phase)
		h.failMembers(testCellMembers...)
		h.silentShards[testCell] = true
		h.submit(newRequest(assuredTenant))
		h.runFor(150 * time.Millisecond)
		isDelivered := func(batch sentBatch) bool { return len(batch.Attempts) > 0 && !h.paused[batch.guard] }
		require.True(t, slices.ContainsFunc(h.batches, isDelivered), "phase %s", phase)
		for range 50 {
			h.runFor(100 * time.Millisecond)
			require.True(t, h.isFresh() && h.Guards.CanServe(), "phase %s", phase)
		}

		h.failMembers()
		h.silentShards[testCell] = false
		h.runFor(3 * settleTime)
		require.Len(t, h.listDialedMembers(), len(testCellMembers)+1)
		require.Contains(t, testCellMembers, h.Guards.follower.source.member)
	}
}

func TestReplicasOfAnotherCellAreDialedOnlyWhileNoRouteReachesItsLeader(t *testing.T) {
	h := newCellHarness(t)
	usualMembers := h.listDialedMembers()
	require.NotContains(t, usualMembers, protocol.MemberID(1))
	for _, guard := range h.Guards.routes.guards {
		h.unacknowledging[guard] = true
	}
	request := h.submit(newRequest(assuredTenant))
	h.runFor(200 * time.Millisecond)
	require.ElementsMatch(t, usualMembers, h.listDialedMembers(), "an election must cause no dial")

	h.runFor(200 * time.Millisecond)
	require.True(t, slices.ContainsFunc(h.batches, func(batch sentBatch) bool {
		return len(batch.Attempts) > 0 && !h.unacknowledging[batch.guard]
	}))

	clear(h.unacknowledging)
	h.update(request, protocol.Update{State: protocol.StateRefused})
	h.runFor(replicaRetention + time.Second)
	assert.ElementsMatch(t, usualMembers, h.listDialedMembers())
}

func TestLeaderThatOnlyCommitsSlowlyCausesNoDial(t *testing.T) {
	h := newCellHarness(t)
	usualMembers := h.listDialedMembers()
	for _, guard := range h.Guards.routes.guards {
		h.echoDelays[guard] = 5 * time.Millisecond
	}
	h.submit(newRequest(assuredTenant))
	h.runFor(900 * time.Millisecond)
	assert.ElementsMatch(t, usualMembers, h.listDialedMembers())
}

func TestOutageOfAllGuardsKeepsDialsBounded(t *testing.T) {
	h := newCellHarness(t)
	var members []protocol.MemberID
	for _, member := range h.state.Members {
		members = append(members, member.ID)
	}
	h.failMembers(members...)
	dialCount := len(h.guards)
	for range 100 {
		h.runFor(100 * time.Millisecond)
		require.LessOrEqual(t, len(h.listDialedMembers()), len(testCellMembers)+minUsableGuards+1)
	}
	assert.Less(t, len(h.guards)-dialCount, 8)

	h.failMembers(members[:len(members)-1]...)
	h.runFor(2 * time.Minute)
	assert.True(t, h.isFresh(), "the gateway must find the only guard that it can reach")
}

func TestGatewayFollowsItsRegistrationToAnotherCell(t *testing.T) {
	h := newCellHarness(t)
	h.publish(catalog.Change{Gateways: []protocol.GatewayRegistration{{Incarnation: testIncarnation, Cell: 5}}})
	h.runFor(3 * settleTime)
	h.batches = nil
	h.runFor(time.Second)
	assert.Equal(t, []protocol.ShardID{5}, h.listBatchShards())
	assert.Subset(t, h.listDialedMembers(), []protocol.MemberID{16, 17, 18})
	assert.Len(t, h.listDialedMembers(), 4)
}
