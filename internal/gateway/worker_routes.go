package gateway

import (
	"context"
	"net"
	"net/http/httptrace"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

// traceConnect returns a context with which a net.Dialer sets hasTCPConnection.
func (a *peerAttachment) traceConnect(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err == nil {
			a.hasTCPConnection.Store(true)
		}
	}})
}

// isRetransmitting is false for a worker that is only busy or paused, since its kernel acknowledges.
// It requires gateway.mutex.
func (a *peerAttachment) isRetransmitting() bool {
	return !a.hasTCPConnection.Load() || a.current != nil && a.current.conn.IsRetransmitting()
}

// TestWorkerRoute implements lifecycle.Output.
func (g *gateway) TestWorkerRoute(link *lifecycle.Link) {
	attached := link.Attachment.(*peerAttachment)
	if !attached.isRetransmitting() {
		return
	}
	g.goroutines.Go(func() {
		conn, err := (&net.Dialer{Timeout: lifecycle.RouteTestInterval}).DialContext(g.peers, "tcp", link.Address)
		if err != nil {
			return
		}
		_ = conn.Close()
		if now := g.lock(); attached.isRetransmitting() {
			g.machine.Workers.HandleHealedRoute(now, link)
		}
		g.unlock()
	})
}
