package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestFullWorkerGetsTheWaitingAcks(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	link := h.startRunning(newRequest(assuredTenant))
	link.acks.add(protocol.Ack{Ticket: 1, IsFetched: true}, 200e3)
	var frames []protocol.Frame
	h.handleWorkerFrame = func(frame protocol.Frame, _ codec.Codable) { frames = append(frames, frame) }
	h.Workers.HandleStorageFull(h.time, link, &protocol.StorageFull{})
	require.Equal(t, []protocol.Frame{protocol.FrameAcks}, frames)
}

func TestRefusalOfAFullWorkerIsNoResponseOfTheNextAssignment(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.sendResult(h.startRunning(request), protocol.Result{
		Outcome: protocol.Outcome{Cause: protocol.CodeResultStorageFull, NeverStarted: true}, Body: []byte("refusal"),
	})
	h.update(request, completedOnWorker1) // A duplicate's gateway has dispatched the next assignment.
	require.Empty(t, request.Delivery.Response)
	require.Equal(t, phaseFetching, request.phase)
}
