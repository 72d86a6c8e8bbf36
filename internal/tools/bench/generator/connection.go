package generator

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// idleTimeout is shorter than a gateway's, so that no request races with the gateway's close.
const idleTimeout = 30 * history.Second

// minSurplusAge keeps a stalled gateway from taking the connections that the others use, which would slow them too.
const minSurplusAge = history.Second

// pool holds the idle connections to one gateway, the most recently used last.
type pool struct {
	scheme, host string
	family       int
	address      unix.Sockaddr
	idle         []*connection
	// sessions are the HTTP/2 connections, busy or not.
	sessions []*connection
	// isLoopback says that address is in 127.0.0.0/8.
	isLoopback bool
	// tlsConfig is nil for plaintext.
	tlsConfig *tls.Config
	// usesNullKeys selects nullKeyClient.
	usesNullKeys bool
}

func newPool(gatewayURL string, tlsConfig *tls.Config, isOwnCluster bool) (*pool, error) {
	parsed, err := url.Parse(gatewayURL)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("gateway URL %q must have the form http://HOST:PORT or https://HOST:PORT", gatewayURL)
	}
	address, err := net.ResolveTCPAddr("tcp", parsed.Host)
	if err != nil {
		return nil, fmt.Errorf("gateway URL %q: %w", gatewayURL, err)
	}
	p := &pool{scheme: parsed.Scheme, host: parsed.Host}
	if ip := address.AddrPort().Addr().Unmap(); ip.Is4() {
		p.family, p.address, p.isLoopback = unix.AF_INET, &unix.SockaddrInet4{
			Port: address.Port,
			Addr: ip.As4(),
		}, ip.IsLoopback()
	} else {
		p.family, p.address = unix.AF_INET6, &unix.SockaddrInet6{Port: address.Port, Addr: ip.As16()}
	}
	if parsed.Scheme == "https" {
		p.tlsConfig = tlsConfig.Clone()
		p.tlsConfig.ServerName = parsed.Hostname()
		p.usesNullKeys = isOwnCluster && p.isLoopback
	}
	return p, nil
}

// connection is a non-blocking socket with a session, or else with at most one exchange in flight.
type connection struct {
	descriptor int
	pool       *pool
	session    *session
	tls        *tlsLayer // nil for plaintext
	exchange   *exchange
	// response is nil until the first byte of one has arrived.
	response *response
	// unsent is the part of the request that the socket has not accepted yet.
	unsent []byte
	// wroteRequest is set once the socket has accepted a byte of the current request.
	wroteRequest, watchesWrites bool
	// deadline is the end of the exchange's timeout, or of the idle timeout.
	deadline int64
}

func (c *connection) hasUnsentOutput() bool {
	return len(c.unsent) > 0 || c.tls != nil && len(c.tls.output) > 0
}

func (g *generator) isOpen(c *connection) bool { return g.connections[c.descriptor] == c }

// closeSurplus closes a connection that has been idle for minSurplusAge, and reports whether there was one.
// Each pool grows to its gateway's longest stall, so the idle connections of all can exhaust the descriptors.
func (g *generator) closeSurplus() bool {
	if g.tickTime < g.nextSurplusSearch {
		return false
	}
	for _, p := range g.pools {
		if len(p.idle) > 0 && p.idle[0].deadline-idleTimeout+minSurplusAge <= g.tickTime {
			g.closeConnection(p.idle[0], history.FailureNone)
			return true
		}
	}
	g.nextSurplusSearch = g.tickTime + g.tick
	return false
}

// openDescriptor returns a new socket. At the descriptor limit it makes no system call, which would cost as much as a
// request.
func (g *generator) openDescriptor(family int) (int, error) {
	if g.isAtDescriptorLimit && !g.closeSurplus() {
		return 0, unix.EMFILE
	}
	descriptor, err := openSocket(family)
	if g.isAtDescriptorLimit = errors.Is(err, unix.EMFILE); g.isAtDescriptorLimit {
		return g.openDescriptor(family)
	}
	return descriptor, err
}

// connect starts to open a connection. Requests may be written to it at once.
func (g *generator) connect(p *pool) (*connection, history.Failure) {
	descriptor, err := g.openDescriptor(p.family)
	if err != nil {
		return nil, history.FailureNotSent
	}
	// Each generator stands for a client machine, with its own address and range of ports.
	source := [4]byte{127, 1, byte((g.config.Index + 1) >> 8), byte(g.config.Index + 1)}
	if unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) != nil ||
		p.isLoopback && bindLoopbackSource(descriptor, source) != nil {
		_ = unix.Close(descriptor)
		return nil, history.FailureNotSent
	}
	failure := history.FailureNone
	if err := unix.Connect(descriptor, p.address); errors.Is(err, unix.EADDRNOTAVAIL) {
		failure = history.FailureNotSent
	} else if err != nil && !errors.Is(err, unix.EINPROGRESS) && !errors.Is(err, unix.EINTR) {
		failure = history.FailureConnect
	} else if g.poller.add(descriptor) != nil {
		failure = history.FailureNotSent
	}
	if failure != history.FailureNone {
		_ = unix.Close(descriptor)
		return nil, failure
	}
	for len(g.connections) <= descriptor {
		g.connections = append(g.connections, nil)
	}
	c := &connection{descriptor: descriptor, pool: p}
	g.connections[descriptor] = c
	if p.tlsConfig != nil {
		c.tls = startTLS(p)
	}
	if g.config.Scenario.Client.Protocol == scenario.ProtocolHTTP2 {
		g.startSession(c)
	}
	return c, history.FailureNone
}

// send writes an exchange's request to an idle connection, or else to a new one: an open-loop client never waits.
func (g *generator) send(e *exchange) {
	now, p := g.getTime(), g.pools[e.attempt.Gateway]
	e.attempt.Lag = history.ClampDuration(now - e.attempt.Scheduled)
	deadline := now + g.config.Scenario.Client.Timeout.Microseconds()
	if g.config.Scenario.Client.Protocol == scenario.ProtocolHTTP2 {
		g.sendStream(e, p, deadline)
		return
	}
	if last := len(p.idle) - 1; last >= 0 {
		e.connection, p.idle = p.idle[last], p.idle[:last]
	} else {
		e.connection, e.attempt.Failure = g.connect(p)
		if e.connection == nil {
			g.finishAttempt(e, 0)
			return
		}
	}
	c := e.connection
	prefetch.Value(c)
	c.unsent = g.encodeRequest(e)
	c.exchange = e
	c.wroteRequest = false
	c.deadline = deadline
	g.writeRequest(c)
	if len(c.unsent) > 0 {
		c.unsent = slices.Clone(c.unsent)
	}
}

func (g *generator) writeRequest(c *connection) {
	output := &c.unsent
	if c.tls != nil {
		c.unsent, output = c.tls.encryptOutput(c.unsent), &c.tls.output
	}
	if len(*output) == 0 {
		return
	}
	count, err := eventloop.WriteDescriptor(c.descriptor, *output)
	if err == nil {
		*output, c.wroteRequest = (*output)[count:], c.tls == nil || c.tls.isEstablished
	} else if isTransient(err) || errors.Is(err, unix.ENOTCONN) {
		err = nil
	}
	if pending := len(*output) > 0; err == nil && pending != c.watchesWrites {
		c.watchesWrites, err = pending, g.poller.watchWrites(c.descriptor, pending)
	}
	if err != nil {
		g.closeConnection(c, history.FailureReset)
	}
}

func isTransient(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

func (g *generator) handleEvent(descriptor int, readable, writable bool) {
	switch c := g.connections[descriptor]; {
	case c == nil:
	case readable:
		g.readResponse(c)
	case writable:
		g.flushConnection(c)
	}
}

func (g *generator) flushConnection(c *connection) {
	if c.session != nil {
		g.markDirty(c)
	} else {
		g.writeRequest(c)
	}
}

func (g *generator) readResponse(c *connection) {
	prefetch.Value(c.exchange) // The load overlaps the system call.
	count, err := eventloop.ReadDescriptor(c.descriptor, g.input[:])
	if err != nil && isTransient(err) {
		return
	}
	g.hasUnreadInput = g.hasUnreadInput || count == len(g.input)
	switch {
	case count <= 0:
		g.closeConnection(c, history.FailureReset)
	case c.tls != nil:
		g.readRecords(c, g.input[:count])
	default:
		g.handleInput(c, g.input[:count])
	}
}

func (g *generator) handleInput(c *connection, data []byte) {
	if c.session != nil {
		g.readFrames(c, data)
		return
	}
	if c.exchange == nil {
		g.closeConnection(c, history.FailureReset)
		return
	}
	prefetch.Value(c.exchange.call)
	if c.response == nil {
		c.response = g.acquireResponse()
	}
	if c.response.feed(data) != nil {
		g.closeConnection(c, history.FailureMalformed)
		return
	}
	g.recordTokens(c.exchange, c.response)
	switch {
	case c.response.state != stateDone:
	case c.response.closing || c.hasUnsentOutput():
		g.closeConnection(c, history.FailureNone)
	default:
		g.endRequest(c, history.FailureNone)
		g.releaseConnection(c)
	}
}

func (g *generator) releaseConnection(c *connection) {
	c.deadline = g.tickTime + idleTimeout
	c.pool.idle = append(c.pool.idle, c)
}

// recordTokens times a stream's new frames. Tokens that one iteration of the loop reads are one delivery.
func (g *generator) recordTokens(e *exchange, r *response) {
	attempt := &e.attempt
	if !r.isEvents || !r.consumeFrames() || r.lastTokenTick == g.tickTime {
		return
	}
	elapsed := max(history.ClampDuration(g.getTime()-attempt.Scheduled), 1)
	if attempt.FirstToken == 0 {
		attempt.FirstToken = elapsed
	} else {
		g.progress.TokenGaps.Record(elapsed - attempt.LastToken)
	}
	attempt.LastToken, r.lastTokenTick = elapsed, g.tickTime
}

// endRequest ends the exchange of an HTTP/1.1 connection.
func (g *generator) endRequest(c *connection, failure history.Failure) {
	g.endExchange(c.exchange, c.response, failure)
	c.exchange = nil
	c.response = nil
	c.unsent = nil
}

// endExchange records the exchange with what has arrived of its response r, which may be nil, and frees r.
func (g *generator) endExchange(e *exchange, r *response, failure history.Failure) {
	e.attempt.Failure = failure
	e.connection = nil
	e.stream = nil
	if r == nil {
		r = g.acquireResponse()
	}
	interpretResponse(r, &e.attempt)
	if e.call.Has(workload.Keyless) && e.attempt.Kind == history.KindSubmit {
		// After an invalid ID, the lookup finds nothing, and the checker reports a silent ticket.
		e.call.id, _ = uuid.ParseBytes(r.requestID)
	}
	g.finishAttempt(e, r.retryAfterMs)
	r.reset()
	g.freeResponses = append(g.freeResponses, r)
}

// acquireResponse returns the last parser that was used, whose buffers are in the processor's cache.
func (g *generator) acquireResponse() *response {
	last := len(g.freeResponses) - 1
	if last < 0 {
		return new(response)
	}
	r := g.freeResponses[last]
	g.freeResponses = g.freeResponses[:last]
	return r
}

// closeConnection closes a connection, and ends its exchanges with the failure.
func (g *generator) closeConnection(c *connection, failure history.Failure) {
	g.poller.forget(c.descriptor)
	_ = unix.Close(c.descriptor) // The descriptor is released whatever the result.
	g.connections[c.descriptor], g.isAtDescriptorLimit = nil, false
	if c.tls != nil {
		c.tls.stopHandshake()
	}
	if failure == history.FailureReset && !c.wroteRequest {
		failure = history.FailureConnect
	}
	isClosed := func(other *connection) bool { return other == c }
	switch {
	case c.session != nil:
		c.pool.sessions = slices.DeleteFunc(c.pool.sessions, isClosed)
		for _, open := range c.session.streams {
			g.endStream(c.session, open, failure)
		}
	case c.exchange != nil:
		g.endRequest(c, failure)
	default:
		c.pool.idle = slices.DeleteFunc(c.pool.idle, isClosed)
	}
}

// closeExpired ends the exchanges and the idle connections whose deadline is at or before now.
func (g *generator) closeExpired(now int64) {
	for _, c := range g.connections {
		isSilent := c != nil && c.session != nil && g.expireStreams(c, now)
		if !isSilent && (c == nil || c.deadline > now) {
			continue
		}
		if c.exchange != nil || c.session != nil {
			// After an ordinary close, the kernel could still deliver a request once the run has ended.
			_ = unix.SetsockoptLinger(c.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		}
		g.closeConnection(c, history.FailureTimeout)
	}
}
