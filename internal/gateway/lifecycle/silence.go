package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A silent link with open calls is pinged. If the pong is overdue, its calls are reported, and the leader moves those
// that the worker has fenced. A wrong suspicion therefore costs messages, and never a second execution.
const (
	// maxLinkPingTimeout is the silence before a ping, and maxLinkPongTimeout the wait for its answer.
	maxLinkPingTimeout = 500 * time.Millisecond
	maxLinkPongTimeout = 250 * time.Millisecond
	// After a Dispatch, which may have been lost, both are linkTimeoutRoundTrips round trips, and at least
	// minLinkTimeout. That exceeds the pauses of a busy machine, and leaves a deadline of 300 ms time for a second worker.
	linkTimeoutRoundTrips = 6
	minLinkTimeout        = 70 * time.Millisecond
	// linkCloseTimeout is the silence after which a link is closed.
	linkCloseTimeout = 2 * time.Second
	// dialRoundTrips are those of TCP, TLS and the greeting.
	dialRoundTrips = 3
)

// getOwnDelay returns the longest present delay of a leader's answers. A gateway whose own
// network interface is slow sees it rise, and so does not blame every worker.
func (w *WorkerClient) getOwnDelay() (delay time.Duration) {
	for _, s := range w.sessions {
		delay = max(delay, s.roundTrip, s.lastRoundTrip)
		if len(s.credit.batches) > 0 {
			delay = max(delay, w.uptime-s.credit.batches[0].sentAt)
		}
	}
	return delay
}

// getTimeout returns the time to wait for a frame, at most limit. A large body may cause packet loss.
func (l *Link) getTimeout(ownDelay, limit time.Duration) time.Duration {
	if l.confirmedCall >= l.dispatchedCall && len(l.uploads.window.pending) == 0 && !l.hasHeldCalls ||
		slices.ContainsFunc(l.calls, func(r *Request) bool { return len(r.Body) >= protocol.BodyBlockBytes }) {
		return limit
	}
	return min(max(linkTimeoutRoundTrips*max(ownDelay, l.roundTrip), minLinkTimeout), limit)
}

func (w *WorkerClient) checkSilence(link *Link, ownDelay time.Duration) {
	switch silence := w.uptime - link.silentSince; {
	case silence < minLinkTimeout:
	case silence >= linkCloseTimeout:
		w.redialLink(link)
	case !link.connected:
		if silence >= maxLinkPingTimeout { // The dial continues, for later calls.
			w.failCalls(link)
		}
	case link.pingedAt == 0:
		if silence >= link.getTimeout(ownDelay, maxLinkPingTimeout) {
			w.pingSilentLink(link)
		}
	case !link.suspected && w.uptime-link.pingedAt >= link.getTimeout(ownDelay, maxLinkPongTimeout):
		link.suspected = true
		w.failHeldCalls(link)
		for _, request := range link.calls {
			w.machine.reportAssignment(request, protocol.ReportUnreachable, protocol.Outcome{})
		}
	}
}
