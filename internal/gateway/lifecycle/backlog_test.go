package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// admitAgedRequests submits 10 requests with that InputAge, interval apart, and answers each with decision.
func (h *harness) admitAgedRequests(age, interval time.Duration, decision protocol.Update) {
	decision.State = protocol.StateQueued
	var requests []*Request
	for range 10 {
		requests = append(requests, h.submitAged(assuredTenant, age))
		h.runFor(interval)
	}
	for _, request := range requests {
		h.update(request, decision)
		require.Equal(h.t, phaseHolding, request.phase)
	}
}

// countShedRequests submits requestCount requests that have not waited.
func (h *harness) countShedRequests(tenant protocol.TenantID, requestCount int) (shedCount int) {
	for range requestCount {
		if request := h.submitAged(tenant, 0); request.phase == phaseFinished {
			require.Equal(h.t, EndShed, request.EndReason)
			shedCount++
		}
	}
	return shedCount
}

func TestInFloorBacklogShedsBestEffortThatHasNotWaited(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.targetDelay = 40 * time.Millisecond
	h.admitAgedRequests(2*h.targetDelay, h.targetDelay/4, protocol.Update{Class: protocol.Assured})
	require.Equal(t, 99, h.countShedRequests(bestEffortTenant, 100))
	require.Zero(t, h.countShedRequests(lightTenant, 1))
	require.Zero(t, h.countShedRequests(assuredTenant, 100))
	require.Equal(t, lookupPending, h.submit(newRequest(bestEffortTenant)).lookup, "a keyed request may be a retry")

	h.runFor(saturationHoldFactor * h.targetDelay)
	require.Zero(t, h.countShedRequests(bestEffortTenant, 100))
}

func TestOtherSocketWaitsShedNoRecentRequest(t *testing.T) {
	const target = 40 * time.Millisecond
	assured := protocol.Update{Class: protocol.Assured}
	for name, test := range map[string]struct {
		age, interval time.Duration
		decision      protocol.Update
	}{
		"short waits":        {target, target / 4, assured},
		"one stall":          {2 * target, time.Millisecond, assured},
		"repeated stalls":    {2 * target, 2 * target, assured},
		"backlog of a pause": {time.Second, target / 4, assured},
		"above the floor":    {2 * target, target / 4, protocol.Update{Class: protocol.BestEffort}},
		"duplicates":         {2 * target, target / 4, protocol.Update{Class: protocol.Assured, Replayed: true}},
	} {
		h := newHarness(t, 1, RouteAuto)
		h.targetDelay = target
		h.admitAgedRequests(test.age, test.interval, test.decision)
		require.Zero(t, h.countShedRequests(bestEffortTenant, 100), name)
	}
}

func TestThrottledRequestsShedNoOtherTenant(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.targetDelay = 40 * time.Millisecond
	for range 10 {
		request := newUnkeyedRequest(assuredTenant)
		request.InputAge, request.WasThrottled = 2*h.targetDelay, true
		h.Submit(h.time, request)
		h.runFor(h.targetDelay / 4)
		h.update(request, protocol.Update{Class: protocol.Assured, State: protocol.StateQueued})
	}
	require.Zero(t, h.countShedRequests(bestEffortTenant, 10))
}
