package httpserver

import (
	"context"
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/eventloop"
)

const (
	acceptRetryDelay = 20 * time.Millisecond
	// heavyEvictionDelay is how long a heavy source's connection waits for a close before each eviction.
	heavyEvictionDelay = 100 * time.Millisecond
	// acceptsPerYield bounds the time for which accepting keeps a processor from the event loop. Each response that
	// is delayed meanwhile makes an HTTP/1.1 client open another connection.
	acceptsPerYield = 32
	// maxCloseDelay limits the wait of CloseListener, which a flood could prolong.
	maxCloseDelay = time.Second
)

// getSoftLimit returns the count of connections above which a new one is temporary: it closes after a response
// unless it is reserved. Closing an idle connection instead would race with its client's next request.
func (s *Server) getSoftLimit() int { return s.MaxConnections - s.MaxConnections/4 }

// getSoftLimitExcess leaves out the handshakes. They would otherwise close the connections that make them unnecessary.
func (s *Server) getSoftLimitExcess() int {
	return s.GetConnectionCount() - int(s.handshakeCount.Load()) - s.getSoftLimit()
}

func (s *Server) isAboveSoftLimit() bool { return s.getSoftLimitExcess() > 0 }

// getHeavyLimit returns the count of connections from which those of heavy sources wait to be accepted.
func (s *Server) getHeavyLimit() int { return s.MaxConnections - s.MaxConnections/16 }

// getKeepAliveLimit returns the count of connections of accounts with floors above which those close after a response.
// So their idle connections never fill the server, and need not be evicted.
func (s *Server) getKeepAliveLimit() int { return s.MaxConnections - max(s.MaxConnections/8, 1) }

// acceptConns accepts until the listener is closed. isHeavy says that it is the listener of heavy sources.
func (s *Server) acceptConns(listener net.Listener, isHeavy bool) {
	limit, evictionDelay := s.MaxConnections, acceptRetryDelay
	if isHeavy {
		limit, evictionDelay = s.getHeavyLimit(), heavyEvictionDelay
	}
	for acceptCount := 1; ; acceptCount++ {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var conn *Conn
		if err == nil {
			conn, err = newConn(s, raw)
		}
		if err != nil {
			s.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		for !s.addConn(conn, limit) {
			// Temporary connections close by themselves, so an eviction is the last resort.
			if !wait.Until(
				context.Background(),
				evictionDelay,
				time.Millisecond,
				func() bool { return s.GetConnectionCount() < limit || !isHeavy && s.evictWaitingHandshake() },
			) {
				s.evictConnections(isHeavy)
			}
		}
		conn.start()
		if acceptCount%acceptsPerYield == 0 {
			if queue := s.getHeavyQueue(); queue != nil {
				queue.startWatching()
			}
			runtime.Gosched()
		}
	}
}

func (s *Server) getHeavyQueue() *heavyQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.heavyQueue
}

// CloseListener closes the listener of Serve once no connection waits to be accepted, since the kernel resets those.
func (s *Server) CloseListener(listener net.Listener) {
	queue := s.getHeavyQueue()
	wait.Until(context.Background(), maxCloseDelay, time.Millisecond, func() bool {
		return !hasWaitingConns(listener) && (queue == nil || !hasWaitingConns(queue.heavyListener))
	})
	if queue != nil { // It would otherwise get the new connections of listener.
		queue.close()
	}
	_ = listener.Close()
}

func hasWaitingConns(listener net.Listener) bool {
	length, _, err := measureAcceptQueue(listener)
	return err == nil && length > 0
}

// chooseFirstPriority returns the queue of a connection's first request, whose tenant is unknown. The kernel's accept
// queue is first in, first out, so after a pause it begins with thousands of requests that are already late.
func (c *Conn) chooseFirstPriority() eventloop.Priority {
	if c.source.isHeavy.Load() {
		return eventloop.PriorityLow
	} else if age, _ := c.socket.MeasureInputAge(); c.server.StaleAge > 0 && age >= c.server.StaleAge {
		return eventloop.PriorityLow
	}
	return eventloop.PriorityNormal
}

// addConn registers a new connection, unless limit connections are open.
func (s *Server) addConn(conn *Conn, limit int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= limit {
		return false
	}
	s.connections[conn] = struct{}{}
	s.connectionCount.Add(1)
	s.anonymous.connectionCount.Add(1)
	conn.source = s.sources.addConnection(getSourceKey(conn.socket.RemoteAddr()), s.getHeavyThreshold())
	// While heavy sources fill the server, they alone pay for new connections.
	conn.isTemporary = s.isAboveSoftLimit() && (conn.source.isHeavy.Load() || len(s.sources.heavy) == 0)
	return true
}

// removeConn reverses addConn. The connection's account and isReserved must no longer change.
func (s *Server) removeConn(conn *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, conn)
	s.connectionCount.Add(-1)
	conn.socket.account.Load().connectionCount.Add(-1)
	s.sources.removeConnection(conn.source, conn.isReserved, s.getElapsed())
}
