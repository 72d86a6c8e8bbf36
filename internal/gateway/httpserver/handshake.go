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
	c.handshakePriority.Store(int32(priority))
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
		if priority == eventloop.PriorityExcess {
			c.socket.SetPriority(eventloop.PriorityNormal)
		} else {
			c.socket.SetPriority(priority)
		}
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

// evictWaitingHandshake closes the oldest connection that has waited minHandshakeEvictionAge for its first turn and is
// not a contract's, and reports whether there was one. The kernel's accept queue has no priorities, so only this lets a
// contract's dial pass a flood from many addresses. The client has sent no request yet.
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
		if !conn.isContractsHandshake() {
			return conn
		}
	}
	return nil
}

// isContractsHandshake includes the handshakes that began before their source's first in-floor request.
func (c *Conn) isContractsHandshake() bool {
	return c.server.TLS != nil && c.handshakePriority.Load() != int32(eventloop.PriorityExcess) &&
		!c.source.accounts.isEmpty()
}

// MeasureHandshakeWait returns how long the server made the connection's ClientHello wait, if the current request,
// whose header has waited for headAge, is the first and arrived as that handshake ended. Only ServeHead may call it.
func (c *Conn) MeasureHandshakeWait(headAge time.Duration) time.Duration {
	if c.socket.clientHelloWait == 0 || c.requestCount > 1 ||
		time.Since(c.server.start)-headAge > c.handshakeEnd+maxFirstRequestGap {
		return 0
	}
	wait := c.socket.clientHelloWait
	c.socket.clientHelloWait = 0 // Later HTTP/2 requests may not have waited at all.
	return wait
}

// GetHandshakeDelay returns how long the preferred handshakes wait for a processor.
func (s *Server) GetHandshakeDelay() time.Duration {
	return s.Loop.GetTaskDelay(eventloop.PriorityPreferred)
}

// chooseHandshakeQueue prefers a source of in-floor requests even if it is heavy, as a delay makes it. An account's
// addresses share one turn. Its handshakes beyond what its floors need get a smaller share, and shed no request.
func (c *Conn) chooseHandshakeQueue() (priority eventloop.Priority, key any) {
	if account, isPaid := c.source.accounts.chargeHandshake(c.handshakeStart); isPaid {
		return eventloop.PriorityPreferred, account
	} else if account != nil {
		return eventloop.PriorityExcess, account
	} else if c.source.reservedCount.Load() > 0 { // A contract's client may be about to send its first in-floor request.
		return eventloop.PriorityExcess, c.source
	}
	if c.source.isHeavy.Load() {
		return eventloop.PriorityLow, c.source
	}
	return eventloop.PriorityNormal, c.source
}
