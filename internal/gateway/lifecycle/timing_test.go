package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestEachDelayAppearsInItsOwnHop(t *testing.T) {
	const millisecond = time.Millisecond
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Timing, request.InputAge = &Timing{}, 7*millisecond
	h.submit(request)
	h.runFor(100 * millisecond)
	h.assign(request, 1, 1)
	link := h.connectWorker()
	h.runFor(300 * millisecond)
	closed := completedOnWorker1
	closed.Outcome.WorkerQueue = 40 * millisecond
	closed.Outcome.Execution = 60 * millisecond
	h.sendResult(link, protocol.Result{Outcome: closed.Outcome})
	h.runFor(150 * millisecond)
	_, isComplete := request.GetHops()
	require.False(t, isComplete)
	h.update(request, closed)

	hops, isComplete := request.GetHops()
	require.True(t, isComplete)
	expected := [HopCount]time.Duration{
		HopSocket:        7,
		HopAdmissionTrip: 100,
		HopWorkerTrip:    200,
		HopWorkerQueue:   40,
		HopOutcomeTrip:   150,
	}
	sum := closed.Outcome.Execution - hops[HopSocket]
	for hop, duration := range hops {
		// The harness lets a few milliseconds pass after each input.
		require.InDelta(t, expected[hop]*millisecond, duration, float64(15*millisecond), Hop(hop).String())
		sum += duration
	}
	require.Equal(t, request.Timing.closedAt-request.ReceivedAt, sum)
}
