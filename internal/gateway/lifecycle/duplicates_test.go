package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func (h *harness) submitDuplicate(isAsync bool) *Request {
	request := newRequest(assuredTenant)
	request.Async = isAsync
	h.update(h.submit(request), protocol.Update{State: protocol.StateQueued, Class: protocol.Assured, Replayed: true})
	return request
}

func TestDuplicatesWithoutAClientShareOneHold(t *testing.T) {
	for name, isAsync := range map[string]bool{"asynchronous": true, "disconnected": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, RouteDirect)
			var requests []*Request
			for range 20 {
				request := h.submitDuplicate(isAsync)
				if !isAsync {
					h.Abandon(h.time, request)
				}
				requests = append(requests, request)
			}
			h.runFor(5 * time.Millisecond)
			require.EqualValues(t, 1, h.GetStatistics().OpenRequests)
			var expected []protocol.Release
			for _, request := range requests[1:] {
				expected = append(expected, protocol.Release{Handle: request.Attempt.Handle, Ticket: request.Status.Decision})
			}
			require.Equal(t, expected, h.takeItems().Releases)
			h.update(
				requests[0],
				protocol.Update{State: protocol.StateClosed, Outcome: protocol.Outcome{Cause: protocol.CodeTimeout}},
			)
			require.Empty(t, h.tickets.duplicates)
		})
	}
}

func TestWaitingDuplicatesOfATicketAreLimited(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	for range maxDuplicateHolds {
		require.Equal(t, phaseHolding, h.submitDuplicate(false).phase)
	}
	require.Equal(t, EndUnavailable, h.submitDuplicate(false).EndReason)
	require.EqualValues(t, maxDuplicateHolds, h.GetStatistics().OpenRequests)
}
