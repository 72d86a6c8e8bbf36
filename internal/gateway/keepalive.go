package gateway

import "time"

const (
	// A stream's client gets a comment after at most maxStreamIdleTime without output, which is below the idle timeouts
	// of common proxies. The first one sends status 200, so it exceeds the default queue_timeout.
	maxStreamIdleTime      = 15 * time.Second
	keepaliveCheckInterval = time.Second
)

var keepaliveComment = []byte(": keep-alive\n\n")

// sendKeepalives requires the mutex.
func (g *gateway) sendKeepalives(now time.Duration) {
	if now < g.nextKeepaliveCheck {
		return
	}
	g.nextKeepaliveCheck = now + keepaliveCheckInterval
	for request := range g.machine.ListStreams(maxStreamIdleTime - keepaliveCheckInterval) {
		if x := request.Attachment.(*exchange); x.conn != nil && x.writeKeepalive(now) {
			g.markClientDirty(x.conn)
		}
	}
}

// writeKeepalive reports whether a comment was due. It is no part of the worker's output, and so neither delivered
// content nor a first token.
func (x *exchange) writeKeepalive(now time.Duration) bool {
	isIdle := now-max(x.writtenAt, x.ReceivedAt) >= maxStreamIdleTime-keepaliveCheckInterval
	if !isIdle || x.isMidEvent || x.conn.GetUnsentBytes() > 0 {
		return false
	}
	x.startStream(&x.gateway.scratch)
	x.conn.WriteChunk(keepaliveComment)
	x.writtenAt = now
	return true
}
