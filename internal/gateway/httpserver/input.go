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
	_, err := c.reader.Peek(1)
	if err == nil && c.isReadyForRequest() && c.hasWholeHeader() && !c.mayStartHTTP2() {
		c.isPipelined, c.headerError = false, c.readHeader()
		if c.unreadBytes == chunkedLength || c.unreadBytes > c.reader.Buffered() {
			c.hasParsedHeader = true
			c.headerAge, _ = c.socket.MeasureInputAge()
			return true
		}
		c.serveRequest()
		_, err = c.reader.Peek(1)
	}
	if err != eventloop.ErrWouldBlock {
		return true
	}
	c.releaseInput()
	return false
}

// isReadyForRequest is waitForRequest if neither that nor SetAccount would wait. Otherwise it reports false.
func (c *Conn) isReadyForRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.open || c.closed || !c.keepAlive || c.output != nil || c.socket.hasBacklog() {
		return false
	} else if c.failed {
		c.failedAccount = c.socket.account.Load()
		return !c.failedAccount.errors.isBehind(time.Since(c.server.start))
	}
	return true
}

// hasWholeHeader reports whether the parser, which skips leading empty lines, needs no more input.
func (c *Conn) hasWholeHeader() bool {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	return buffered[0] > ' ' && bytes.Contains(buffered, []byte("\r\n\r\n"))
}

// MeasureInputAge returns how long the current request has waited since its last byte arrived, and
// whether the client has closed the connection. A pipelined request arrives when its turn comes.
func (c *Conn) MeasureInputAge() (age time.Duration, hasLeft bool) {
	// The first request may have waited for the connection to be accepted.
	if c.isPipelined || c.requestCount > 1 && c.socket.HasRecentInput() {
		return 0, false
	}
	age, hasLeft = c.socket.MeasureInputAge()
	if hasLeft { // The end of a large body arrives only once the server reads, however long ago its client left.
		age = max(age, c.headerAge)
	}
	return age, hasLeft
}

// EstimateInputWait returns how long ago the connection's last input arrived: see eventloop.Socket.EstimateInputWait.
func (c *Conn) EstimateInputWait() time.Duration { return c.socket.EstimateInputWait() }

// GetHeader returns the current request's header. It is valid until ServeRequest returns.
func (c *Conn) GetHeader() *fasthttp.RequestHeader { return &c.header }
