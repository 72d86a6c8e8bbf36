package httpserver

import (
	"crypto/tls"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// startHandshake computes in the turns of an eventloop.Task. A handshake costs up to 30 requests, and each response
// that it delays makes an HTTP/1.1 client open another connection. So open connections go first, and sources take
// turns. The first request has the priority of its handshake: until it is answered, the client cannot reuse the
// connection, and dials again.
func (c *Conn) startHandshake(secure *tls.Conn) {
	c.server.handshakeCount.Add(1)
	priority := c.chooseHandshakePriority()
	c.socket.StartHandshake(c.server.Loop.NewTask(priority, c.source), secure.Handshake, func(err error) {
		c.server.handshakeCount.Add(-1)
		if err != nil {
			c.finish()
			return
		}
		c.socket.SetPriority(priority)
		c.park()
	})
}

// GetHandshakeDelay returns how long the handshakes of sources with reserved connections wait for a processor.
func (s *Server) GetHandshakeDelay() time.Duration {
	return s.Loop.GetTaskDelay(eventloop.PriorityPreferred)
}

// chooseHandshakePriority prefers a source with reserved connections even if it is heavy, as a delay makes it.
func (c *Conn) chooseHandshakePriority() eventloop.Priority {
	switch {
	case c.source.reservedCount.Load() > 0:
		return eventloop.PriorityPreferred
	case c.source.isHeavy.Load():
		return eventloop.PriorityLow
	}
	return eventloop.PriorityNormal
}
