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
	// maxThrottleDelay is the longest wait; a request that needs more is refused.
	maxThrottleDelay = 10 * time.Second
)

// pacer spaces out one account's use of the processor. The Go scheduler is fair
// among goroutines, so without it a client with a thousand busy connections
// delays each step of every other client's request by a thousand turns.
type pacer struct {
	// next is the time, since Server.start, at which all reserved work has been paid for.
	next atomic.Int64
}

// reserve returns the delay before work of that cost may start. It reserves nothing beyond maxThrottleDelay.
func (p *pacer) reserve(now, cost time.Duration) (delay time.Duration, reserved bool) {
	for {
		next := p.next.Load()
		start := max(time.Duration(next), now-throttleBurst)
		if start-now > maxThrottleDelay {
			return start - now, false
		} else if p.next.CompareAndSwap(next, int64(start+cost)) {
			return start - now, true
		}
	}
}

// isBehind reports whether the next work would have to wait.
func (p *pacer) isBehind(now time.Duration) bool { return time.Duration(p.next.Load()) > now }

// throttle waits until the account may do amount units of work at rate units a
// second, which is unlimited if 0. It reports false, after a short wait, if the
// account is too far behind.
func (c *Conn) throttle(pacer *pacer, amount, rate int) bool {
	if rate == 0 {
		return true
	}
	delay, reserved := pacer.reserve(time.Since(c.server.start), time.Duration(amount)*time.Second/time.Duration(rate))
	if !reserved {
		delay = lingerTimeout
	}
	if delay > 0 && !c.socket.IsServing() { // The event loop starts a request only while the pacer is not behind.
		previous, _ := c.getPhase()
		c.setPhase(phaseServing) // the wait does not count against ReadTimeout
		c.wasThrottled = true
		time.Sleep(delay)
		c.setPhase(previous)
	}
	return reserved
}

func (c *Conn) throttleBody(byteCount int) bool {
	return byteCount < minThrottledBytes ||
		c.throttle(&c.socket.account.Load().bodies, byteCount, c.server.AccountBytesPerSecond)
}

// ThrottleParsing waits as for byteCount more bytes of body. It reports false if the account is too far behind.
func (c *Conn) ThrottleParsing(byteCount int) bool { return c.throttleBody(byteCount) }

func (s *stream) ThrottleParsing(byteCount int) bool { return s.throttleBody(byteCount) }

// WasThrottled reports whether a limit of its account has delayed the current request.
func (c *Conn) WasThrottled() bool { return c.wasThrottled }

func (s *stream) WasThrottled() bool { return s.wasThrottled }
