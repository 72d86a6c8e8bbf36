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

// holdCall reports whether a first Dispatch must wait for a frame on its connected link, and asks for one.
func (p *linkPool) holdCall(link *Link, hasDeadline bool) bool {
	if link.pingedAt == 0 {
		if p.uptime-link.lastReceivedAt < quietLinkTime || !hasDeadline || p.now < p.nextCheck {
			return false
		}
		p.nextCheck = max(p.nextCheck, p.now-linkCheckBurst*linkCheckInterval) + linkCheckInterval
		p.pingSilentLink(link)
	}
	link.hasHeldCalls = true
	return true
}

// writeHeldCalls follows a frame on a link with hasHeldCalls.
func (p *linkPool) writeHeldCalls(link *Link) {
	link.hasHeldCalls = false
	for _, request := range link.getCalls() {
		if request.call.getHandle() == 0 {
			p.user.writeCall(request)
		}
	}
}

// failHeldCalls gives up the held calls of a suspected link.
func (p *linkPool) failHeldCalls(link *Link) {
	link.hasHeldCalls = false
	for _, request := range slices.Backward(link.getCalls()) { // failCall moves only the last element.
		if request.call.getHandle() == 0 {
			p.user.failCall(request)
		}
	}
}
