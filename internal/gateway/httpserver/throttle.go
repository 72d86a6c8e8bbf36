package httpserver

import (
	"sync/atomic"
	"time"
)

const (
	// minThrottledBytes is the body size from which reading is throttled.
	minThrottledBytes = 16 << 10
	// throttleBurst is how far an account may run ahead of its rate.
	throttleBurst = 50 * time.Millisecond
	// maxThrottleDelay is the longest wait; a request that needs more is refused. It is long for an account with a floor,
	// whose body may be in-floor although it is throttled: earlier ones may have been duplicates, or invalid.
	maxThrottleDelay, maxFloorThrottleDelay = 500 * time.Millisecond, 10 * time.Second
)

// pacer spaces out one account's use of the processor. The Go scheduler is fair
// among goroutines, so without it a client with a thousand busy connections
// delays each step of every other client's request by a thousand turns.
type pacer struct {
	// next is the time, since Server.start, at which all reserved work has been paid for.
	next atomic.Int64
}

// reserve returns the delay before work of that cost may start. It reserves nothing beyond maxDelay.
func (p *pacer) reserve(now, cost, maxDelay time.Duration) (delay time.Duration, reserved bool) {
	for {
		next := p.next.Load()
		start := max(time.Duration(next), now-throttleBurst)
		if start-now > maxDelay {
			return start - now, false
		} else if p.next.CompareAndSwap(next, int64(start+cost)) {
			return start - now, true
		}
	}
}

// throttleBody waits until the account may read byteCount bytes of a large body. It reports false if the account is
// too far behind.
func (c *Conn) throttleBody(byteCount int) bool {
	if byteCount < minThrottledBytes {
		return true
	}
	delay, isReserved := c.server.reserveBandwidth(c.socket.account.Load(), byteCount)
	if isReserved && delay > 0 && !c.socket.IsServing() {
		previous, _ := c.getPhase()
		c.setPhase(phaseServing) // the wait does not count against ReadTimeout
		time.Sleep(delay)
		c.setPhase(previous)
	}
	return isReserved
}

func (s *Server) reserveBandwidth(account *Account, byteCount int) (delay time.Duration, isReserved bool) {
	if s.AccountBytesPerSecond == 0 {
		return 0, true
	}
	cost := time.Duration(byteCount) * time.Second / time.Duration(s.AccountBytesPerSecond)
	maxDelay := maxThrottleDelay
	if account.ReservedConnections.Load() > 0 {
		maxDelay = maxFloorThrottleDelay
	}
	return account.bodies.reserve(time.Since(s.start), cost, maxDelay)
}

// ThrottleParsing waits as for byteCount more bytes of body. It reports false if the account is too far behind.
func (c *Conn) ThrottleParsing(byteCount int) bool { return c.throttleBody(byteCount) }

func (s *stream) ThrottleParsing(byteCount int) bool { return s.throttleBody(byteCount) }
