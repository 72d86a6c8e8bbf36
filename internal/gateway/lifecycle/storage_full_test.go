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
