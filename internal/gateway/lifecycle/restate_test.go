package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// startManyRunning takes count requests to the point where worker 1 has their dispatches.
func (h *harness) startManyRunning(count int) *Link {
	link := h.startRunning(newRequest(assuredTenant))
	var updates []protocol.Update
	for range count - 1 {
		request := newRequest(assuredTenant)
		h.Submit(h.time, request)
		updates = append(updates, protocol.Update{
			Handle: request.Attempt.Handle, State: protocol.StateAssigned, Class: protocol.Assured, Worker: 1,
			Decision: protocol.DecisionID(request.Attempt.Handle), Assignment: protocol.Assignment{ID: 1},
		})
	}
	h.runFor(5 * time.Millisecond)
	h.sendReply(0, updates...)
	h.runFor(5 * time.Millisecond)
	require.Len(h.t, h.dispatches, count)
	h.takeItems()
	return link
}

func TestNewGenerationRestatesRunningTicketsInTheBackground(t *testing.T) {
	const runningCount = 2000
	for name, startGeneration := range map[string]func(*harness){
		"election": func(h *harness) {
			h.currentLeader = protocol.Leader{Term: 2, Member: 3}
			h.sendPong(h.guards[1], 0)
		},
		"new route": func(h *harness) { h.Guards.HandleGuardDisconnect(h.time, h.guards[0]) },
	} {
		h := newHarness(t, 1, RouteAuto)
		link := h.startManyRunning(runningCount)
		undecided := h.submit(newRequest(assuredTenant))
		h.takeItems()
		startGeneration(h)
		h.runFor(time.Millisecond)
		first := h.takeItems()
		require.Empty(t, first.Watches, name)
		require.Equal(t, undecided.Attempt.Handle, first.Attempts[0].Handle, name)

		h.sendResult(link, protocol.Result{})
		watchCounts, reportCount := map[uint64]int{}, 0
		for isSynchronized := false; !isSynchronized; h.batches = nil {
			h.Workers.HandleWorkerPong(h.time, link)
			h.runFor(time.Millisecond)
			for _, batch := range h.batches {
				require.LessOrEqual(t, len(batch.Watches), backgroundWatchCount+1, name)
				for _, watch := range batch.Watches {
					watchCounts[watch.Handle]++
					require.Equal(t, 1, watchCounts[watch.Handle], name)
				}
				for _, report := range batch.Reports {
					reportCount++
					require.Contains(t, watchCounts, report.Handle, "%s: a Report needs its Watch", name)
					require.Less(t, len(watchCounts), 3*backgroundWatchCount, "%s: a Report must not wait", name)
				}
				isSynchronized = batch.Synchronized
			}
		}
		require.Len(t, watchCounts, runningCount, name)
		require.Equal(t, 1, reportCount, name)
	}
}
