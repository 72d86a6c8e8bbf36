package httpserver

import (
	"bufio"
	"bytes"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// input is the memory for parsing one request. A connection holds one
// only while it has unparsed bytes, so thousands of waiting connections share a
// few, which stay in the processor's cache.
type input struct {
	reader *bufio.Reader
	header fasthttp.RequestHeader
}

var inputPool = sync.Pool{New: func() any { return &input{reader: bufio.NewReaderSize(nil, MaxHeaderBytes)} }}

func (c *Conn) acquireInput() {
	c.input = inputPool.Get().(*input)
	c.reader.Reset(c.stream)
}

func (c *Conn) releaseInput() {
	if c.input != nil {
		c.reader.Reset(nil)
		inputPool.Put(c.input)
		c.input = nil
	}
}

// serveOnLoop is the connection's handler on the event loop. It serves one request
// that has arrived whole, and leaves whatever may wait to a goroutine.
func (c *Conn) serveOnLoop() (needsGoroutine bool) {
	prefetch.Value(c)
	if c.input == nil {
		c.acquireInput()
	}
	err := c.peekRequest()
	if err == nil && c.isReadyForRequest() && c.hasWholeHeader() && !c.mayStartHTTP2() {
		c.isPipelined = false
		handler := c.serveHead()
		if handler != nil && (c.unreadBytes == chunkedLength || c.unreadBytes > c.reader.Buffered()) {
			c.waitingHandler, c.headerAge = handler, c.MeasureHeadAge()
			return true
		}
		c.serveBody(handler)
		err = c.peekRequest()
	}
	if err != eventloop.ErrWouldBlock {
		return true
	}
	c.releaseInput()
	return false
}

// peekRequest buffers the first byte of the next request.
func (c *Conn) peekRequest() error {
	err := c.discardBody()
	if err == nil {
		_, err = c.reader.Peek(1)
	}
	return err
}

// isReadyForRequest is waitForRequest if that would not wait. Otherwise it reports false.
func (c *Conn) isReadyForRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.open && !c.closed && c.keepAlive && c.output == nil && !c.socket.hasBacklog()
}

// hasWholeHeader reports whether the parser, which skips leading empty lines, needs no more input.
func (c *Conn) hasWholeHeader() bool {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	return buffered[0] > ' ' && bytes.Contains(buffered, []byte("\r\n\r\n"))
}

// MeasureHeadAge returns how long the current request's header has waited in the kernel, without a system call.
// A pipelined request arrives when its turn comes.
func (c *Conn) MeasureHeadAge() time.Duration {
	if c.isPipelined {
		return 0
	}
	age, _ := c.socket.MeasureReadAge()
	return max(age, 0)
}

// MeasureInputAge returns how long the current request has waited since its last byte reached the kernel. If that is
// over arrivalTolerance, it also reports whether the client has closed the connection.
func (c *Conn) MeasureInputAge() (age time.Duration, hasLeft bool) {
	age, isKnown := c.socket.MeasureReadAge()
	if c.isPipelined {
		return 0, false
	} else if isKnown && age >= 0 && max(age, c.headerAge) <= arrivalTolerance {
		return age, false
	}
	minAge, hasLeft := c.socket.MeasureInputAge() // It is coarse, but monotonic.
	age = min(max(age, minAge), minAge+eventloop.MaxInputAgeError)
	if hasLeft { // The end of a large body arrives only once the server reads, however long ago its client left.
		age = max(age, c.headerAge)
	}
	return age, hasLeft
}

// GetHeader returns the current request's header. It is valid until the handler returns.
func (c *Conn) GetHeader() *fasthttp.RequestHeader { return &c.header }
