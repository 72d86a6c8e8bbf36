package httpserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"golang.org/x/net/http2"
)

// Errors from reading a request. Any other error means that it is malformed or truncated.
var (
	ErrTimeout        = errors.New("the request was not received within the read timeout")
	ErrHeaderTooLarge = fmt.Errorf("the request header exceeds %d bytes", MaxHeaderBytes)
	ErrBodyTooLarge   = errors.New("the request body exceeds the limit")
	ErrOverLimit      = errors.New("the account has no memory or read bandwidth left for the request body")
)

var errAmbiguousFraming = errors.New("the end of the request body is ambiguous")

const (
	chunkedLength   = -1
	minChunkedBytes = 4 << 10
	// maxEmptyLineBytes bounds the line ends that are skipped without starting ReadTimeout.
	maxEmptyLineBytes = 16
)

type phase int64

// The phases; phaseServing has no timeout and must be last.
const (
	phaseIdle phase = iota
	phaseAccepted
	phaseReading
	phaseDiscarding
	phaseClosing
	phaseServing
	phaseBits = 3
)

// DisconnectListener learns that a connection ends before its exchange has.
type DisconnectListener interface {
	// HandleDisconnect reports that the client left.
	HandleDisconnect()
	// HandleEviction must end the exchange with an error, because the server is about to close the connection.
	HandleEviction()
}

// Conn is a client connection. Over HTTP/1.1 it is also the Exchange of its current request.
type Conn struct {
	// FlushRound and IsWriteQueued are for the handler, which may use them to flush a connection once for many exchanges.
	FlushRound    uint64
	IsWriteQueued [2]bool
	// FlushedAt is where the handler keeps the start of its last flush.
	FlushedAt time.Duration

	http2  atomic.Pointer[http2Conn] // nil for HTTP/1.1
	server *Server
	source *source
	socket socket
	stream io.ReadWriter // socket, or TLS over it
	*input               // nil while the connection waits
	phase  atomic.Int64  // a phase and its start time
	// markedOffset is the length of the socket's output at MarkOutput.
	markedOffset atomic.Int64
	// unreadBytes is the part of the body that is not yet read, or chunkedLength.
	unreadBytes     int
	expectsContinue bool
	// discardBytes is the part of an answered request's body that precedes the next request.
	discardBytes int
	// waitingHandler, unless nil, needs a goroutine for an incomplete body, whose header had waited for headerAge.
	waitingHandler BodyHandler
	headerAge      time.Duration
	// requestCount includes the current request. isPipelined says that it arrived before the previous response.
	requestCount int
	isPipelined  bool
	// isTemporary says that the server was above its soft limit when it accepted the connection.
	isTemporary bool
	// handshakePriority is the eventloop.Priority of the TLS handshake.
	handshakePriority atomic.Int32
	// handshakeStart and handshakeEnd bound the TLS handshake and its waits, since Server.start.
	handshakeStart, handshakeEnd time.Duration

	mutex     sync.Mutex // protects the fields below
	open      bool       // an exchange is open
	listener  DisconnectListener
	keepAlive bool
	failed    bool // the last response was an error
	isHTTP11  bool
	omitBody  bool
	output    *[]byte
	closed    bool
	// isWaitingForEnd says that a pipelined request waits for the end of the open exchange.
	isWaitingForEnd bool
	// closesFully says that no input is expected after the last response, so the close need not linger.
	closesFully           bool
	isInFloor, isReserved bool
	hasFloor              bool // its account has one
	isRemoved             bool // from the server's counts
	// recordedAccount is the last one that recordAccountLocked has added to source.
	recordedAccount *Account
	// writeTracker is that of the open exchange, or nil. The responses of unflushedTrackers end in output.
	writeTracker      *WriteTracker
	unflushedTrackers []*WriteTracker
	// unflushedMarks are those of the HTTP/2 streams whose first marked DATA frame is in output.
	unflushedMarks []*outputMark
}

func newConn(server *Server, raw net.Conn) (*Conn, error) {
	adopted, err := server.Loop.Adopt(raw)
	if err != nil {
		return nil, err
	}
	c := &Conn{server: server, keepAlive: true,
		socket: socket{Socket: adopted, server: server, outputLimit: server.MaxAccountOutputBytes}}
	c.socket.drained.L = &c.socket.mutex
	c.socket.RecordArrivals()
	c.stream = &c.socket
	if server.TLS != nil {
		c.stream = tls.Server(&c.socket, server.TLS)
	}
	c.socket.account.Store(&server.anonymous)
	c.setPhase(phaseAccepted)
	return c, nil
}

// SetDisconnectListener names the listener of the open exchange. Call it from the handler.
func (c *Conn) SetDisconnectListener(listener DisconnectListener) {
	c.mutex.Lock()
	c.listener = listener
	c.mutex.Unlock()
}

func encodePhase(current phase, since time.Duration) int64 {
	return since.Milliseconds()<<phaseBits | int64(current)
}

func (c *Conn) setPhase(next phase) {
	c.phase.Store(encodePhase(next, time.Duration(c.server.elapsed.Load())))
}

func (c *Conn) getPhase() (current phase, since time.Duration) {
	encoded := c.phase.Load()
	return phase(encoded & (1<<phaseBits - 1)), time.Duration(encoded>>phaseBits) * time.Millisecond
}

func (c *Conn) close() {
	if h := c.http2.Load(); h != nil {
		c.mutex.Lock()
		h.sendLastGoAwayLocked(http2.ErrCodeNo)
		c.mutex.Unlock()
	}
	_ = c.socket.Close()
	c.mutex.Lock()
	wasRemoved := c.isRemoved
	c.closed, c.isRemoved = true, true
	c.setHasFloorLocked(false)
	c.mutex.Unlock()
	if !wasRemoved {
		c.server.removeConn(c)
	}
}

func (c *Conn) getListener() DisconnectListener {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listener
}

// hasUnansweredRequest reports whether a request waits for the event loop, or has been accepted.
func (c *Conn) hasUnansweredRequest() bool {
	return !c.socket.hasBacklog() && c.socket.HasPendingInput() || c.getListener() != nil
}

// evict closes the connection, after an error response to its open exchange.
func (c *Conn) evict() {
	c.mutex.Lock()
	listener := c.listener
	c.keepAlive = false
	c.mutex.Unlock()
	if listener != nil {
		listener.HandleEviction()
	}
	c.Flush()
	c.close()
}

// start begins to serve the connection, without blocking.
func (c *Conn) start() {
	if secure, isSecure := c.stream.(*tls.Conn); isSecure {
		c.startHandshake(secure)
	} else {
		c.socket.SetPriority(c.chooseFirstPriority())
		c.park()
	}
}

// park leaves the connection to the event loop until a request needs a goroutine. A waiting
// connection has none, because every garbage collection would scan its stack.
func (c *Conn) park() {
	c.waitingHandler = nil
	c.headerAge = 0
	c.socket.ServeThen(c.serveOnLoop, c.serveOnGoroutine)
}

// serveOnGoroutine serves one request that may wait, or ends the connection.
func (c *Conn) serveOnGoroutine() {
	handler := c.waitingHandler
	if handler == nil {
		if c.discardBytes > 0 || !c.waitForRequest() {
			c.finish()
			return
		}
		if c.readPreface() {
			c.startHTTP2()
			return
		}
		handler = c.serveHead()
	}
	c.serveBody(handler)
	c.park()
}

// finish closes a connection whose input has ended.
func (c *Conn) finish() {
	defer c.releaseInput()
	if listener := c.getListener(); listener != nil {
		listener.HandleDisconnect()
	} else {
		c.Flush()
		c.socket.waitUntilDrained()
	}
	c.close()
}

// waitForRequest blocks until the next request starts and the previous response is written.
func (c *Conn) waitForRequest() bool {
	if c.input == nil {
		c.acquireInput()
	}
	err := c.skipEmptyLines()
	if err == nil {
		err = c.waitForExchangeEnd()
	}
	if err != nil {
		if c.getListener() != nil {
			c.socket.recordEnd(err)
			c.socket.waitForReset(c.markedOffset.Load())
		}
		return false
	}
	c.mutex.Lock()
	closed := c.closed
	keepAlive := c.keepAlive
	c.flushLocked()
	c.mutex.Unlock()
	if !keepAlive {
		c.discardInput()
	}
	if c.socket.hasBacklog() {
		c.socket.waitUntilDrained()
	}
	return keepAlive && !closed
}

// skipEmptyLines blocks until a request starts. RFC 9112 lets a client send an empty line before one.
func (c *Conn) skipEmptyLines() error {
	for skippedBytes := 0; ; skippedBytes++ {
		next, err := c.reader.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' || skippedBytes == maxEmptyLineBytes {
			return err
		}
		_, _ = c.reader.Discard(1) // It is buffered.
	}
}

// waitForExchangeEnd blocks while an exchange is open. If the connection ends first, it returns the read error.
func (c *Conn) waitForExchangeEnd() error {
	isOpen := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isWaitingForEnd = c.open
		return c.open
	}
	if c.isPipelined = isOpen(); !c.isPipelined {
		return nil
	}
	c.socket.Serve(func() bool {
		_, hasLeft := c.socket.MeasureInputAge()
		return hasLeft || !isOpen()
	})
	if !isOpen() {
		return nil
	}
	_, err := c.reader.Discard(math.MaxInt)
	return err
}

func (c *Conn) readHeader() error {
	c.setPhase(phaseReading)
	err := c.header.Read(c.reader)
	c.unreadBytes, c.expectsContinue = 0, false
	if err == nil {
		// A request with neither Content-Length nor Transfer-Encoding has no body.
		if length := c.header.ContentLength(); length > 0 || length == chunkedLength {
			c.unreadBytes = length
			c.expectsContinue = bytes.EqualFold(c.header.Peek(fasthttp.HeaderExpect), []byte("100-continue"))
		} else if length < 0 && hasTransferEncoding(c.header.RawHeaders()) {
			return errAmbiguousFraming
		}
	}
	return err
}

// hasTransferEncoding searches the raw lines, because the parser accepts and drops the value "identity".
func hasTransferEncoding(rawHeaders []byte) bool {
	for line := range bytes.Lines(rawHeaders) {
		if name, _, _ := bytes.Cut(line, []byte(":")); bytes.EqualFold(name, []byte(fasthttp.HeaderTransferEncoding)) {
			return true
		}
	}
	return false
}

// serveHead reads the next header, and returns the result of the handler.
func (c *Conn) serveHead() BodyHandler {
	err := c.readHeader()
	c.requestCount++
	c.mutex.Lock()
	c.open, c.keepAlive = true, err == nil && !c.header.ConnectionClose()
	c.isHTTP11, c.omitBody = c.header.IsHTTP11(), c.header.IsHead()
	c.mutex.Unlock()
	if err != nil {
		c.server.Handler.RefuseRequest(c, c.classifyError(err))
		return nil
	}
	return c.server.Handler.ServeHead(c)
}

// serveBody takes the result of serveHead.
func (c *Conn) serveBody(handler BodyHandler) {
	if handler != nil {
		handler.ServeBody()
	}
	if c.canDiscardBody() && c.isKeptAlive() {
		c.discardBytes = c.unreadBytes
		c.setPhase(phaseDiscarding)
	}
}

func (c *Conn) isKeptAlive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.keepAlive
}

func (c *Conn) classifyError(err error) error {
	var timeout interface{ Timeout() bool }
	var smallBuffer *fasthttp.ErrSmallBuffer
	switch {
	case errors.As(err, &timeout) && timeout.Timeout():
		_ = c.socket.SetReadDeadline(time.Time{}) // for the lingering close
		return ErrTimeout
	case errors.As(err, &smallBuffer):
		return ErrHeaderTooLarge
	}
	return err
}
