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

func (p *linkPool) recordFrame(link *Link) {
	if link.pingedAt != 0 {
		link.roundTrip = p.uptime - link.pingedAt
	}
	link.lastReceivedAt = p.uptime
	link.resetSilence(p.uptime)
	if link.hasHeldCalls && !link.streamCheck.isHolding() {
		p.writeHeldCalls(link)
	}
}

func (p *linkPool) sendPing(link *Link) {
	link.pendingPingCount++
	p.output.SendToWorker(link, protocol.FramePing, &protocol.Ping{Sent: p.now})
}

func (p *linkPool) pingSilentLink(link *Link) {
	link.pingedAt, link.pingedCall = p.uptime, link.dispatchedCall
	p.sendPing(link)
}

func (p *linkPool) answerPing(link *Link) {
	if link.connected {
		p.output.SendToWorker(link, protocol.FramePong, &protocol.Ping{})
	}
}

// getOwnDelay returns the longest present delay of a leader's answers. A gateway whose own
// network interface is slow sees it rise, and so does not blame every worker.
func (p *linkPool) getOwnDelay() (delay time.Duration) {
	for _, s := range p.shards {
		delay = max(delay, s.batches.getRoundTrip(), s.batches.getLastRoundTrip(), s.batches.getOldestAge(p.uptime))
	}
	return delay
}

// getTimeout returns the time to wait for a frame, at most limit. A large body may cause packet loss.
func (l *Link) getTimeout(ownDelay, limit time.Duration) time.Duration {
	if l.confirmedCall >= l.dispatchedCall && !l.isUploading() && !l.hasHeldCalls ||
		slices.ContainsFunc(l.getCalls(), func(r *Request) bool { return len(r.Body) >= protocol.BodyBlockBytes }) {
		return limit
	}
	return min(max(linkTimeoutRoundTrips*max(ownDelay, l.roundTrip), minLinkTimeout), limit)
}

func (p *linkPool) checkSilence(link *Link, ownDelay time.Duration) {
	switch silence := p.uptime - link.silentSince; {
	case silence < minLinkTimeout:
	case silence >= linkCloseTimeout:
		p.redial(link)
	case !link.connected:
		if silence >= maxLinkPingTimeout { // The dial continues, for later calls.
			p.failCalls(link)
		}
	case link.pingedAt == 0:
		if silence >= link.getTimeout(ownDelay, maxLinkPingTimeout) {
			p.pingSilentLink(link)
		}
	case !link.suspected && p.uptime-link.pingedAt >= link.getTimeout(ownDelay, maxLinkPongTimeout):
		link.suspected = true
		p.failHeldCalls(link)
		for _, request := range link.getCalls() {
			p.user.suspectCall(request)
		}
	}
}
