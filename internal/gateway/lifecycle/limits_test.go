package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func newLimitedHarness(t *testing.T) *harness {
	h := newHarness(t, 1, RouteDirect)
	limits := catalog.Limits{MaxConcurrency: 1}
	h.publish(catalog.Change{Tenants: []catalog.Tenant{
		{ID: assuredTenant, Limits: limits}, {ID: bestEffortTenant, Limits: limits},
	}})
	h.runFor(time.Millisecond)
	return h
}

func newKeylessRequest(tenant protocol.TenantID) *Request {
	request := newRequest(tenant)
	request.Attempt.GeneratedID = true
	return request
}

// refuseByLimit answers an attempt. With isTimed, the limit ends with the attempt's window.
func (h *harness) refuseByLimit(request *Request, isTimed bool) {
	update := protocol.Update{Handle: request.Attempt.Handle, Decision: 1, State: protocol.StateRefused,
		Window: request.Attempt.Arrival.Window(), Limit: protocol.ReachedLimit{Kind: protocol.LimitConcurrency}}
	update.Outcome.Cause = protocol.CodeRateLimited
	if isTimed {
		update.Limit = protocol.ReachedLimit{Kind: protocol.LimitRequests, Until: update.Window + 1}
	}
	h.sendReply(0, update)
}

func TestFloodAboveALimitCostsTheLeaderFewRefusals(t *testing.T) {
	for isTimed, expectedCount := range map[bool]int{true: 4 * 10, false: 300 + probeBurst + 10} {
		h := newLimitedHarness(t)
		attemptCount := 0
		for range 3000 {
			for range 10 {
				request := newKeylessRequest(bestEffortTenant)
				if h.Submit(h.time, request); request.phase == phaseFinished {
					require.Equal(t, EndShed, request.EndReason)
					require.NotEqual(t, protocol.LimitNone, request.Status.Limit.Kind)
				} else {
					attemptCount++
					h.refuseByLimit(request, isTimed)
				}
			}
			h.runFor(time.Millisecond)
		}
		require.InDelta(t, expectedCount, attemptCount, 2)
	}
}

func TestTenantBackWithinItsConcurrencyIsNotShed(t *testing.T) {
	h := newLimitedHarness(t)
	h.refuseByLimit(h.submit(newKeylessRequest(bestEffortTenant)), false)
	for range 500 {
		h.runFor(time.Millisecond)
		request := newKeylessRequest(bestEffortTenant)
		h.Submit(h.time, request)
		require.Equal(t, phaseUndecided, request.phase)
		h.sendReply(0, protocol.Update{Handle: request.Attempt.Handle, Decision: 1, State: protocol.StateQueued})
	}
}

func TestLimitShedsNoRequestThatMayBeInFloorOrARetry(t *testing.T) {
	h := newLimitedHarness(t)
	oversized := newKeylessRequest(assuredTenant)
	oversized.Attempt.Size.BodyBytes = 1001
	h.refuseByLimit(h.submit(oversized), true)
	h.refuseByLimit(h.submit(newKeylessRequest(bestEffortTenant)), true)
	h.runFor(time.Millisecond)
	require.Equal(t, EndShed, h.submit(newKeylessRequest(bestEffortTenant)).EndReason)
	require.Equal(t, phaseUndecided, h.submit(newKeylessRequest(assuredTenant)).phase)
	require.Equal(t, lookupPending, h.submit(newRequest(bestEffortTenant)).admission.queue.lookup)
}
