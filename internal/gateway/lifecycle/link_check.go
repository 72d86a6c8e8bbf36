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

// streamCheck is the check of a link with streams. Their output continues while the worker receives nothing, so only a
// pong ends it. Its times are in uptime.
type streamCheck struct {
	// pingedAt is 0 without an unanswered check.
	pingedAt, lastPongAt time.Duration
	// isSlow says that the last check took over quietLinkTime. Its pong may have waited behind output, so the next
	// check holds no call.
	isSlow bool
}

func (c *streamCheck) isHolding() bool { return c.pingedAt != 0 && !c.isSlow }

func (c *streamCheck) recordPong(uptime time.Duration) {
	if c.pingedAt != 0 {
		c.isSlow = uptime-c.pingedAt > quietLinkTime
	}
	c.pingedAt, c.lastPongAt = 0, uptime
}

// holdCall reports whether a first Dispatch must wait for a frame on its connected link, and asks for one.
func (p *linkPool) holdCall(link *Link, hasDeadline bool) bool {
	check := &link.streamCheck
	isQuiet := p.uptime-link.lastReceivedAt >= quietLinkTime
	needsPong := link.hasStream && check.pingedAt == 0 && p.uptime-check.lastPongAt >= quietLinkTime
	if hasDeadline && link.pingedAt == 0 && (isQuiet || needsPong) && p.now >= p.nextCheck {
		p.nextCheck = max(p.nextCheck, p.now-linkCheckBurst*linkCheckInterval) + linkCheckInterval
		if isQuiet {
			p.pingSilentLink(link)
		} else {
			p.sendPing(link)
		}
	}
	if hasDeadline && needsPong && link.pendingPingCount > 0 {
		check.pingedAt = p.uptime
	}
	isHeld := link.pingedAt != 0 || hasDeadline && check.isHolding()
	link.hasHeldCalls = link.hasHeldCalls || isHeld
	return isHeld
}

// expireStreamCheck gives up the held calls of a link that has output but no pong.
func (p *linkPool) expireStreamCheck(link *Link, ownDelay time.Duration) {
	if check := &link.streamCheck; link.hasHeldCalls && check.isHolding() &&
		p.uptime-check.pingedAt >= link.getTimeout(ownDelay, maxLinkPongTimeout) {
		p.failHeldCalls(link)
	}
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

// failHeldCalls gives up the held calls of a link whose pong is overdue.
func (p *linkPool) failHeldCalls(link *Link) {
	link.hasHeldCalls = false
	for _, request := range slices.Backward(link.getCalls()) { // failCall moves only the last element.
		if request.call.getHandle() == 0 {
			p.user.failCall(request)
		}
	}
}
