package lifecycle

import (
	"slices"
	"time"
)

// A Dispatch that was written to a failed worker can never run elsewhere, because it may have started (P5). So a
// conforming request is held until a quiet link has answered a Ping, which costs it one round trip. Without an answer
// it is proven undelivered. journal/worker-failure.md has the measurements.
const (
	// quietLinkTime is the silence from which a link needs that check.
	quietLinkTime = 10 * time.Millisecond
	// A gateway makes one check in linkCheckInterval, and saves up linkCheckBurst. That bounds the additional packets.
	linkCheckInterval = 2 * time.Millisecond
	linkCheckBurst    = 32
)

// holdCall reports whether the request's call must wait for a frame on its connected link, and asks for one.
func (w *WorkerClient) holdCall(request *Request) bool {
	link := request.call.link
	if request.phase == phaseFetching || request.call.written {
		return false
	}
	if link.pingedAt == 0 {
		if w.uptime-link.lastReceivedAt < quietLinkTime || request.Status.Assignment.Deadline == 0 ||
			w.now < w.nextLinkCheck {
			return false
		}
		w.nextLinkCheck = max(w.nextLinkCheck, w.now-linkCheckBurst*linkCheckInterval) + linkCheckInterval
		w.pingSilentLink(link)
	}
	link.hasHeldCalls = true
	return true
}

func (w *WorkerClient) pingSilentLink(link *Link) {
	link.pingedAt, link.pingedCall = w.uptime, link.dispatchedCall
	w.sendPing(link)
}

// writeHeldCalls follows a frame on a link with hasHeldCalls.
func (w *WorkerClient) writeHeldCalls(link *Link) {
	link.hasHeldCalls = false
	for _, request := range link.calls {
		if request.call.handle == 0 {
			w.writeCall(request)
		}
	}
}

// failHeldCalls gives up the held calls of a suspected link.
func (w *WorkerClient) failHeldCalls(link *Link) {
	link.hasHeldCalls = false
	for _, request := range slices.Backward(link.calls) { // unlinkCall moves only the last element.
		if request.call.handle == 0 {
			w.unlinkCall(request)
			w.handleCallFailure(request)
		}
	}
}
