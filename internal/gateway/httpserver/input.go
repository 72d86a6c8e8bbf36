package httpserver

import (
	"bufio"
	"bytes"
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/floorguard/floorguard/internal/eventloop"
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
// that has arrived whole, and leaves whatever may wait to the connection's goroutine.
func (c *Conn) serveOnLoop() (needsGoroutine bool) {
	if c.input == nil {
		c.acquireInput()
	}
	_, err := c.reader.Peek(1)
	if err == nil && c.isReadyForRequest() && c.hasWholeHeader() {
		c.headerError = c.readHeader()
		if c.unreadBytes == chunkedLength || c.unreadBytes > c.reader.Buffered() {
			c.hasParsedHeader = true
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

// isReadyForRequest reports whether waitForRequest would return true at once.
func (c *Conn) isReadyForRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.open && !c.closed && c.keepAlive && !c.failed && c.output == nil && !c.socket.hasBacklog()
}

// hasWholeHeader reports whether the parser, which skips leading empty lines, needs no more input.
func (c *Conn) hasWholeHeader() bool {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	return buffered[0] > ' ' && bytes.Contains(buffered, []byte("\r\n\r\n"))
}

// GetHeader returns the current request's header. It is valid until ServeRequest returns.
func (c *Conn) GetHeader() *fasthttp.RequestHeader { return &c.header }
