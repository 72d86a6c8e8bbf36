package httpserver

import (
	"container/list"
	"crypto/tls"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

const (
	// minHandshakeEvictionAge is how long a handshake must have waited for its first turn to be closed.
	minHandshakeEvictionAge = 100 * time.Millisecond
	// maxFirstRequestGap is the time after a handshake within which a request is taken to have waited for it.
	maxFirstRequestGap = 100 * time.Millisecond
)

// startHandshake computes in the turns of an eventloop.Task. A handshake costs up to 30 requests, and each response
// that it delays makes an HTTP/1.1 client open another connection. So open connections go first, and sources take
// turns. The first request has the priority of its handshake: until it is answered, the client cannot reuse the
// connection, and dials again.
func (c *Conn) startHandshake(secure *tls.Conn) {
	c.server.handshakeCount.Add(1)
	c.handshakeStart = time.Since(c.server.start)
	priority, key := c.chooseHandshakeQueue()
	element := c.server.addWaitingHandshake(c)
	c.socket.awaitsClientHello = true
	c.socket.StartHandshake(c.server.Loop.NewTask(priority, key), func() error {
		c.server.removeWaitingHandshake(element)
		return secure.Handshake()
	}, func(err error) {
		c.server.handshakeCount.Add(-1)
		if err != nil {
			c.server.removeWaitingHandshake(element)
			c.finish()
			return
		}
		c.handshakeEnd = time.Since(c.server.start)
		c.socket.SetPriority(priority)
		c.park()
	})
}

func (s *Server) addWaitingHandshake(conn *Conn) *list.Element {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waitingHandshakes.PushBack(conn)
}

// removeWaitingHandshake does nothing if element has been removed.
func (s *Server) removeWaitingHandshake(element *list.Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitingHandshakes.Remove(element)
}

// evictWaitingHandshake closes the oldest connection that has waited minHandshakeEvictionAge for its first turn, from a
// source without reserved connections, and reports whether there was one. The kernel's accept queue has no priorities,
// so only this lets a contract's dial pass a flood from many addresses. The client has sent no request yet.
func (s *Server) evictWaitingHandshake() bool {
	conn := s.takeEvictableHandshake()
	if conn != nil {
		conn.close()
		s.evictionCount.Add(1)
	}
	return conn != nil
}

func (s *Server) takeEvictableHandshake() *Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for oldest := s.waitingHandshakes.Front(); oldest != nil; oldest = s.waitingHandshakes.Front() {
		conn := oldest.Value.(*Conn)
		if time.Since(s.start)-conn.handshakeStart < minHandshakeEvictionAge {
			break
		}
		s.waitingHandshakes.Remove(oldest)
		if conn.source.reservedCount.Load() == 0 {
			return conn
		}
	}
	return nil
}

// MeasureHandshakeWait returns how long the server made the connection's ClientHello wait, if the current request,
// whose header has waited for headAge, arrived as that handshake ended. Only ServeHead may call it.
func (c *Conn) MeasureHandshakeWait(headAge time.Duration) time.Duration {
	if c.socket.clientHelloWait == 0 || c.requestCount > 1 ||
		time.Since(c.server.start)-headAge > c.handshakeEnd+maxFirstRequestGap {
		return 0
	}
	return c.socket.clientHelloWait
}

// GetHandshakeDelay returns how long the preferred handshakes wait for a processor.
func (s *Server) GetHandshakeDelay() time.Duration {
	return s.Loop.GetTaskDelay(eventloop.PriorityPreferred)
}

// chooseHandshakeQueue prefers a source with reserved connections even if it is heavy, as a delay makes it, as far as
// the floors of its accounts need. An account's addresses share one turn.
func (c *Conn) chooseHandshakeQueue() (priority eventloop.Priority, key any) {
	if c.source.reservedCount.Load() > 0 {
		if account := c.source.accounts.chargeHandshake(c.handshakeStart); account != nil {
			return eventloop.PriorityPreferred, account
		}
	}
	if c.source.isHeavy.Load() {
		return eventloop.PriorityLow, c.source
	}
	return eventloop.PriorityNormal, c.source
}
