// Package httpserver is the gateway's front end: HTTP/1.1 on fasthttp's header parser, and HTTP/2 on x/net's framer.
//
// The event loop parses a request that arrives whole, passes it to the handler and
// detects a disconnect. A connection has a goroutine only for what may wait: a TLS
// handshake, a large or slow request, or throttling. Any goroutine writes the response
// without blocking. journal/front-end.md and journal/event-loop.md compare other designs.
package httpserver

import (
	"container/list"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

const (
	// MaxHeaderBytes limits the request line and headers together.
	MaxHeaderBytes = 8 << 10

	// idleTimeout exceeds the 10 to 11 minutes that docs/deployment.md asks of a load balancer. The side that sends
	// requests must close first, or a request can cross the close and fail.
	idleTimeout  = 15 * time.Minute
	writeTimeout = 30 * time.Second
	// softLimitIdleTimeout replaces idleTimeout above getSoftLimit connections, for accounts without a floor.
	softLimitIdleTimeout = 10 * time.Second
	lingerTimeout        = time.Second
	sweepInterval        = 250 * time.Millisecond
	// maxSweepStep is the most that one sweep advances Server.elapsed.
	maxSweepStep = 2 * sweepInterval
	// evictionDivisor sets the fraction of MaxConnections that one eviction closes.
	evictionDivisor = 128
)

// Handler serves requests. Its methods may run on the event loop, and must not block.
type Handler interface {
	// ServeHead starts an exchange, which any goroutine ends with WriteResponse or EndStream. It returns nil if it has
	// answered the request, whose body is then discarded.
	ServeHead(Exchange) BodyHandler
	// RefuseRequest answers a request whose header could not be read.
	RefuseRequest(Exchange, error)
}

// BodyHandler continues an exchange after ServeHead.
type BodyHandler interface {
	// ServeBody may block only in ReadBody. It runs on the event loop if that will not wait.
	ServeBody()
}

// Server accepts connections. Set the exported fields before Serve.
type Server struct {
	Handler Handler
	Loop    *eventloop.Loop
	Logger  *slog.Logger
	// TLS is nil for plaintext. Serve sets its NextProtos.
	TLS *tls.Config
	// MaxConnections limits the open connections. Near the limit, new ones close after
	// a response. At the limit, the account with the most connections loses some.
	MaxConnections int
	// ReadTimeout limits the time to receive a request, from its first byte.
	ReadTimeout time.Duration
	// StaleAge is the wait in the accept queue from which a connection is served after newer ones; 0 is never.
	StaleAge time.Duration
	// MaxAccountOutputBytes limits the output that one account's clients have not
	// yet read. A connection that would exceed it is closed.
	MaxAccountOutputBytes int64
	// MaxOutputBytes limits the sum over all accounts; 0 is no limit. Those that hold the most reach it first.
	MaxOutputBytes int64
	// AccountBytesPerSecond paces the reading of one account's large bodies. 0 is no limit.
	AccountBytesPerSecond int

	start time.Time
	// elapsed is a coarse monotonic clock that the sweep advances.
	elapsed       atomic.Int64
	dateLine      atomic.Pointer[[]byte]
	draining      atomic.Bool
	closesIdle    atomic.Bool
	evictionCount atomic.Uint64
	// earlyCloseTurn counts the responses to which responsesPerEarlyClose applies.
	earlyCloseTurn atomic.Uint64
	anonymous      Account
	// shared is the account of the HTTP/2 connections that have carried the requests of several.
	shared Account

	// floorConnectionCount counts the connections with Conn.hasFloor.
	connectionCount, floorConnectionCount atomic.Int64
	// handshakeCount counts the connections whose TLS handshake has not ended.
	handshakeCount atomic.Int64
	// outputBytes is the sum of Account.outputBytes.
	outputBytes atomic.Int64
	// unreservedOutputBytes is the part of outputBytes that accounts without reserved connections hold.
	unreservedOutputBytes atomic.Int64
	// These count the HTTP/2 connections that have more input than their last turn could read.
	reservedBacklogCount, otherBacklogCount atomic.Int64

	mutex       sync.Mutex // protects the fields below
	connections map[*Conn]struct{}
	sources     sourceTable
	heavyQueue  *heavyQueue // nil if all sources share one accept queue
	// waitingHandshakes has the *Conn of handshakes before their first turn, oldest first, unless an eviction passed them.
	waitingHandshakes list.List
}

// Serve accepts until the listener is closed. Accepted connections stay open
// until they end or Close is called.
func (s *Server) Serve(listener net.Listener) {
	s.mutex.Lock()
	s.connections, s.start = make(map[*Conn]struct{}), time.Now()
	s.sources = newSourceTable()
	s.mutex.Unlock()
	if s.TLS != nil {
		s.TLS.NextProtos = []string{"h2", "http/1.1", "http/1.0"}
	}
	s.refreshDate()
	var stopped atomic.Bool
	defer stopped.Store(true)
	go func() {
		for ; !stopped.Load() || s.GetConnectionCount() > 0; time.Sleep(sweepInterval) {
			s.sweep(time.Since(s.start))
		}
	}()
	queue, err := openHeavyQueue(listener, s.Loop, s.Logger)
	if err != nil {
		s.Logger.Info("all sources share one accept queue", "error", err)
	} else {
		defer queue.close()
		s.mutex.Lock()
		s.heavyQueue, s.sources.steerSources = queue, queue.setSources
		s.mutex.Unlock()
		go s.acceptConns(queue.heavyListener, true)
		go s.acceptConns(queue.dropListener, true)
	}
	s.acceptConns(listener, false)
}

// DisableKeepAlive makes every later response close its connection.
func (s *Server) DisableKeepAlive() { s.draining.Store(true) }

// Drain is DisableKeepAlive, and closes idle connections after a short delay.
// That resets a request that is sent just then, so load balancers must have stopped sending.
func (s *Server) Drain() {
	s.DisableKeepAlive()
	s.closesIdle.Store(true)
}

// Close closes every connection.
func (s *Server) Close() {
	for _, conn := range s.listConnections() {
		conn.close()
	}
}

// GetConnectionCount returns the count of open connections.
func (s *Server) GetConnectionCount() int { return int(s.connectionCount.Load()) }

// GetHeavySourceCount returns the count of client addresses whose new connections wait in the second accept queue.
func (s *Server) GetHeavySourceCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sources.heavy)
}

// GetEvictionCount returns the count of connections closed at MaxConnections.
func (s *Server) GetEvictionCount() uint64 { return s.evictionCount.Load() }

func (s *Server) getElapsed() time.Duration { return time.Duration(s.elapsed.Load()) }

func (s *Server) listConnections() []*Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connections := make([]*Conn, 0, len(s.connections))
	for conn := range s.connections {
		connections = append(connections, conn)
	}
	return connections
}

// sweep enforces the timeouts. Elapsed time is counted in sweeps, so a pause of
// this process does not expire a client.
func (s *Server) sweep(sinceStart time.Duration) {
	now := min(sinceStart, time.Duration(s.elapsed.Load())+maxSweepStep)
	s.elapsed.Store(int64(now))
	s.refreshDate()
	timeouts := [...]time.Duration{
		phaseIdle:       idleTimeout,
		phaseAccepted:   s.ReadTimeout,
		phaseReading:    s.ReadTimeout,
		phaseDiscarding: s.ReadTimeout,
		phaseClosing:    lingerTimeout,
	}
	if s.closesIdle.Load() {
		timeouts[phaseIdle], timeouts[phaseAccepted] = sweepInterval, sweepInterval
	}
	s.mutex.Lock()
	s.sources.releaseLightSources(s.getHeavyThreshold(), now)
	s.sources.expireRetainedSources(now)
	s.mutex.Unlock()
	for _, conn := range s.listConnections() {
		if h := conn.http2.Load(); h != nil {
			h.sweepStreams(now)
		}
		if conn.socket.hasBacklog() {
			conn.socket.checkWriteDeadline(now)
		}
		phase, since := conn.getPhase()
		switch {
		case phase == phaseServing:
		case conn.socket.hasBacklog(): // the write deadline applies, and the phase starts afterwards
			conn.phase.CompareAndSwap(encodePhase(phase, since), encodePhase(phase, now))
		case phase == phaseIdle && now-since > softLimitIdleTimeout && s.isAboveSoftLimit() &&
			conn.socket.account.Load().ReservedConnections.Load() == 0 && !conn.hasUnansweredRequest() &&
			!conn.socket.checkWriteDeadline(now):
			conn.close()
			s.evictionCount.Add(1)
		case now-since <= timeouts[phase]+sweepInterval:
		case (phase == phaseIdle || phase == phaseClosing) && conn.socket.checkWriteDeadline(now):
		case phase == phaseReading:
			_ = conn.socket.SetReadDeadline(time.Unix(1, 0)) // the reader answers 408
		default:
			conn.close()
		}
	}
}
