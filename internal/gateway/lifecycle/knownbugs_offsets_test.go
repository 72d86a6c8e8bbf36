package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

const offsetTestEvent = "event"

// startStreamWithTwoEvents passes two content events to a stream's client within one offsetAckInterval.
func (h *harness) startStreamWithTwoEvents() *Link {
	request := newRequest(assuredTenant)
	request.Attempt.Stream = true
	link := h.startRunning(request)
	for index := range 2 {
		h.pushChunk(link, index*len(offsetTestEvent), []byte(offsetTestEvent), true)
		h.runFor(offsetAckInterval / 4)
	}
	require.Len(h.t, h.stream, 2*len(offsetTestEvent))
	require.NotEmpty(h.t, h.acks)
	return link
}

func (h *harness) getLastAckOffset() int { return int(h.acks[len(h.acks)-1].DeliveredBytes) }

// The worker bills the highest offset, and a gateway that fails loses its unsent output.
func TestUnsentOutputIsNotReportedAsDelivered(t *testing.T) {
	const reason = "DeliveredBytes includes output that is still in the gateway's memory"
	for name, triggerAck := range map[string]func(*harness, *Link){
		"AckRequest": func(h *harness, link *Link) {
			h.Workers.HandleAckRequest(h.time, link, &protocol.AckRequest{Ticket: 50, Handle: h.getLastDispatch().Handle})
		},
		"reconnection": func(h *harness, link *Link) {
			h.Workers.HandleWorkerDisconnect(h.time, link)
			h.runFor(100 * time.Millisecond)
			h.connectWorker()
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, reason, func(t *testing.T) {
				h := newHarness(t, 1, RouteAuto)
				link := h.startStreamWithTwoEvents()
				h.acks, h.unsentBytes = nil, len(offsetTestEvent)
				triggerAck(h, link)
				require.NotEmpty(t, h.acks)
				require.Equal(t, len(offsetTestEvent), h.getLastAckOffset(), reason)
			})
		})
	}
}

func TestIdleStreamReportsItsLastOffset(t *testing.T) {
	const reason = "no Ack covers the last event"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		h := newHarness(t, 1, RouteAuto)
		h.startStreamWithTwoEvents()
		h.runFor(2 * offsetAckInterval)
		require.Equal(t, 2*len(offsetTestEvent), h.getLastAckOffset(), reason)
	})
}
