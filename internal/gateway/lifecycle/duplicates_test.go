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

func (h *harness) submitDuplicates(count int) (requests []*Request) {
	for range count {
		requests = append(requests, h.submitDuplicate(false))
	}
	return requests
}

func listWatchHandles(watches []protocol.Watch) (handles []uint64) {
	for _, watch := range watches {
		handles = append(handles, watch.Handle)
	}
	return handles
}

func TestEveryConcurrentDuplicateWaitsForItsResponse(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	requests := h.submitDuplicates(maxDuplicateHolds + 2)
	require.Empty(t, h.finished)
	last := requests[maxDuplicateHolds+1]
	h.assign(last, 1, 1) // The leader sent it before the Release arrived.
	require.Empty(t, h.dialed)
	h.takeItems()

	var link *Link
	for index, request := range requests {
		h.update(request, completedOnWorker1)
		if link == nil {
			link = h.connectWorker()
		}
		h.answerRead(link, []byte("answer"))
		require.Equal(t, "answer", string(request.Delivery.Response), "duplicate %d", index)
	}
	require.Equal(t, requests, h.finished)
	require.Equal(t, []uint64{last.Attempt.Handle - 1, last.Attempt.Handle}, listWatchHandles(h.takeItems().Watches))
	require.Empty(t, h.tickets.duplicates)
}

func TestHoldsOfWaitingDuplicatesAreLimited(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	last := h.submitDuplicates(maxDuplicateHolds + 1)[maxDuplicateHolds]
	require.Equal(
		t,
		[]protocol.Release{{Handle: last.Attempt.Handle, Ticket: last.Status.Decision}},
		h.takeItems().Releases,
	)

	h.shards[0].session.open(h.shards[0].route.guard)
	h.runFor(5 * time.Millisecond)
	handles := listWatchHandles(h.takeItems().Watches)
	require.Len(t, handles, maxDuplicateHolds)
	require.NotContains(t, handles, last.Attempt.Handle)
}

// A stream that has delivered content keeps its hold when its client leaves, and asks for the cancellation.
func TestSuspendedDuplicateHoldsATicketThatAllOthersCancel(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	requests := h.submitDuplicates(maxDuplicateHolds + 2)
	h.takeItems()
	for _, request := range requests[:maxDuplicateHolds] {
		request.Delivery.HasDeliveredContent = true
		h.Abandon(h.time, request)
	}
	h.runFor(5 * time.Millisecond)
	require.Equal(t, []uint64{requests[maxDuplicateHolds].Attempt.Handle}, listWatchHandles(h.batches[0].Watches))
	require.Len(t, h.takeItems().Watches, 1)
}

func TestDuplicateThatResumesBeforeItsReleaseIsSentKeepsItsHold(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	first, last := h.submitDuplicates(maxDuplicateHolds)[0], h.submit(newRequest(assuredTenant))
	h.takeItems()
	h.sendReply(0,
		protocol.Update{Handle: last.Attempt.Handle, Decision: 50, State: protocol.StateQueued, Replayed: true},
		protocol.Update{Handle: first.Attempt.Handle, Decision: 50, State: protocol.StateReleased})
	h.runFor(5 * time.Millisecond)
	sent := h.takeItems()
	require.Equal(t, []uint64{last.Attempt.Handle}, listWatchHandles(sent.Watches))
	require.Empty(t, sent.Releases)
}

func TestSuspendedDuplicatesWithoutAClientShareOneHold(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	for _, request := range h.submitDuplicates(maxDuplicateHolds + 3)[maxDuplicateHolds:] {
		h.Abandon(h.time, request)
	}
	require.Len(t, h.finished, 2)
	h.FailRequests(h.time)
	require.Len(t, h.finished, maxDuplicateHolds+3)
	require.Empty(t, h.tickets.duplicates)
}
