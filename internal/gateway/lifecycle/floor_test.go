package lifecycle

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func newUnkeyedRequest(tenant protocol.TenantID) *Request {
	request := newRequest(tenant)
	request.Attempt.GeneratedID = true
	return request
}

// startShedding lets the gateway shed all of the tenant's requests in this window.
func (h *harness) startShedding(tenant protocol.TenantID) {
	request := h.submit(newRequest(tenant))
	h.update(request, protocol.Update{
		State: protocol.StateRefused, Outcome: protocol.Outcome{Cause: protocol.CodeOverloaded},
		ShedFor: time.Minute, FloorFull: true, Window: request.Attempt.Arrival.Window(), PlansVersion: 1,
	})
	h.takeItems()
	h.finished = nil
}

func TestKeyedRequestIsShedOnlyIfItsIDIsFree(t *testing.T) {
	neverStarted := protocol.Outcome{Cause: protocol.CodeWorkerLost, NeverStarted: true}
	for _, test := range []struct {
		answer  protocol.Update
		isTaken bool
	}{
		{protocol.Update{State: protocol.StateNotFound}, false},
		{protocol.Update{State: protocol.StateClosed, Outcome: neverStarted}, false},
		{protocol.Update{State: protocol.StateClosed}, true},
		{protocol.Update{State: protocol.StateQueued}, true},
		{protocol.Update{State: protocol.StateAssigned}, true},
	} {
		for _, tenant := range []protocol.TenantID{assuredTenant, bestEffortTenant} {
			h := newHarness(t, 1, RouteAuto)
			h.startShedding(tenant)
			request := h.submit(newRequest(tenant))
			sent := h.takeItems()
			require.Empty(t, sent.Attempts)
			require.Equal(t, []protocol.Query{newQuery(request)}, sent.Queries)

			h.update(request, test.answer)
			if !test.isTaken {
				require.Empty(t, h.takeItems().Attempts)
				require.Equal(t, EndShed, request.EndReason)
				require.Zero(t, request.Status.Decision, "the answer must name no earlier ticket")
				continue
			}
			require.Equal(t, []uint64{request.Attempt.Handle}, h.takeAttemptHandles())
			h.update(request, protocol.Update{State: protocol.StateQueued, Replayed: true})
			require.Equal(t, phaseHolding, request.phase)
			require.Zero(t, h.shards[0].attempts.lookupQuota.count)
		}
	}
}

func TestKeyedFloodHasBoundedLookupsAndLeavesRoom(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.startShedding(bestEffortTenant)
	h.startShedding(assuredTenant)
	for range maxQuota {
		h.Submit(h.time, newRequest(bestEffortTenant))
	}
	h.submit(newRequest(assuredTenant))
	h.runFor(100 * time.Millisecond)
	sent := h.takeItems()
	require.Empty(t, sent.Attempts)
	require.Len(t, sent.Queries, maxQuota/2+1)
	require.Len(t, h.finished, maxQuota-maxQuota/2)
}

// A leader with hundreds of gateways grants little credit, so the flood exceeds the rate of lookups.
func TestKeyedFloodOnADistantGatewayMakesNoLookupTimeOut(t *testing.T) {
	const roundTrip, floodPerMillisecond = 40 * time.Millisecond, 5
	b := newBottleneck(t)
	b.maxCredit = 8
	var otherRequests []*Request
	submitOverBudget := func(tenant protocol.TenantID) *Request {
		request := newRequest(tenant)
		request.OverBudget = true
		request.Attempt.Size.BodyBytes = math.MaxUint32 // No contract covers it.
		b.Submit(b.time, request)
		return request
	}
	for step := range 5000 {
		for range floodPerMillisecond {
			submitOverBudget(bestEffortTenant)
		}
		if step%100 == 0 && step < 4000 {
			otherRequests = append(otherRequests, submitOverBudget(assuredTenant))
		}
		b.runFor(time.Millisecond)
		b.enqueueBatches()
		for len(b.queue) > 0 && b.time-b.sentAt[0] >= roundTrip {
			b.decideOldestBatch()
		}
	}
	isUnanswered := func(request *Request) bool { return request.EndReason != EndShed }
	require.Equal(t, 40, len(slices.DeleteFunc(otherRequests, isUnanswered)), "the other tenant's answered lookups")
	require.False(t, slices.ContainsFunc(b.finished, isUnanswered))
}

func TestRetryThatWaitedInItsSocketIsLookedUp(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	retry := newRequest(bestEffortTenant)
	retry.InputAge = h.config.DecisionTimeout
	h.submit(retry)
	require.Equal(t, []protocol.Query{newQuery(retry)}, h.takeItems().Queries)
}

func TestRetryOfAnUnheldTicketPassesItsTenantsFlood(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.startShedding(bestEffortTenant)
	for range maxQuota {
		h.Submit(h.time, newRequest(bestEffortTenant))
	}
	h.headers[0].UnheldKeys = []protocol.RequestKey{newRequest(bestEffortTenant).getKey()}
	h.sendReply(0)
	h.headers[0].UnheldKeys = nil
	h.runFor(5 * time.Millisecond)
	retry, duplicate := h.submit(newRequest(bestEffortTenant)), h.submit(newRequest(bestEffortTenant))
	h.runFor(100 * time.Millisecond)
	require.Equal(t, []uint64{retry.Attempt.Handle}, h.takeAttemptHandles())
	require.Equal(t, EndShed, duplicate.EndReason)
}

func TestGatewayThatCannotReceiveStopsUsingTheFloor(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	setPaused := func(isPaused bool) {
		for _, guard := range h.guards {
			h.paused[guard] = isPaused
		}
	}
	setPaused(true)
	h.takeItems()
	const requestCount = 600
	for range requestCount {
		h.Submit(h.time, newRequest(assuredTenant))
		h.runFor(time.Millisecond)
	}
	sentCount := len(h.takeAttemptHandles())
	require.LessOrEqual(t, time.Duration(sentCount)*time.Millisecond, minAcknowledgementTimeout/2+busyTickInterval)

	h.Guards.HandleGuardDisconnect(h.time, h.shards[0].route.guard)
	h.runFor(busyTickInterval)
	require.Empty(t, h.takeAttemptHandles(), "the next route is as silent")

	setPaused(false)
	h.runFor(2 * minAcknowledgementTimeout)
	require.Len(
		t,
		slices.Compact(slices.Sorted(slices.Values(h.takeAttemptHandles()))),
		requestCount,
		"the attempts that waited follow the first pong",
	)
}

func TestSlowLeaderDelaysNoInFloorAttempt(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.setContract(200, 100)
	h.silentShards[0] = true
	for range 100 {
		request := h.submit(newRequest(assuredTenant))
		require.Equal(t, []uint64{request.Attempt.Handle}, h.takeAttemptHandles())
	}
}

func TestRetryWhoseKeyIsFoundPrecedesTheAttemptsThatWaitForCredit(t *testing.T) {
	b := newBottleneck(t)
	b.maxCredit = 8
	b.runLoad(100*time.Millisecond, 20*time.Millisecond, 5, 50)
	retry := newRequest(bestEffortTenant)
	retry.OverBudget = true
	b.update(b.submit(retry), protocol.Update{State: protocol.StateClosed})
	require.Greater(t, len(b.shards[0].attempts.bestEffort), 100)
	oldest := b.shards[0].attempts.bestEffort[0]
	b.runFor(maxFlushInterval)
	require.True(t, retry.Attempt.Resent, "it needs none of the attempts' credit")
	require.False(t, oldest.Attempt.Resent)
}
