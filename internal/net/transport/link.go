package transport

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/pki"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
	// redialTimeout is shorter than TCP's retransmission backoff, so that a link
	// returns soon after a partition heals.
	redialTimeout = time.Second
)

// Maintain keeps one connection to address until ctx ends. It calls handle with
// each new connection, closes it when handle returns, and dials again.
func (e *Endpoint) Maintain(ctx context.Context, address string, role pki.Role, handle func(*Conn)) {
	delay, timeout := minRedialDelay, redialTimeout
	for warned := false; ctx.Err() == nil; {
		dialContext, cancel := context.WithTimeout(ctx, timeout)
		conn, err := e.Dial(dialContext, address, role)
		// After a timeout, every other dial gets longer, for a peer that is only busy.
		if dialContext.Err() != nil && timeout == redialTimeout {
			timeout = 3 * redialTimeout
		} else {
			timeout = redialTimeout
		}
		cancel()
		if err == nil {
			stop := context.AfterFunc(ctx, conn.Close)
			handle(conn)
			stop()
			conn.Close()
			delay, warned = minRedialDelay, false
		} else if !warned && delay == maxRedialDelay && ctx.Err() == nil {
			e.Logger.Warn("cannot connect", "peer_role", role, "address", address, "error", err)
			warned = true
		}
		wait.Sleep(ctx, delay/2+rand.N(delay/2))
		delay = min(2*delay, maxRedialDelay)
	}
}
