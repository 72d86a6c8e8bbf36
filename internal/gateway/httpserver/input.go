package httpserver

import (
	"bufio"
	"io"
	"sync"
	"syscall"

	"github.com/valyala/fasthttp"
)

// input is the memory for parsing one request. A plaintext connection holds one
// only while it has unparsed bytes, so thousands of waiting connections share a
// few, which stay in the processor's cache.
type input struct {
	reader *bufio.Reader
	header fasthttp.RequestHeader
}

var inputPool = sync.Pool{New: func() any { return &input{reader: bufio.NewReaderSize(nil, MaxHeaderBytes)} }}

// source is what an input reads: the connection or, while polling, its descriptor without blocking.
type source struct {
	stream     io.Reader
	polling    bool
	descriptor int
}

func (s *source) Read(buffer []byte) (int, error) {
	if !s.polling {
		return s.stream.Read(buffer)
	}
	count, err := syscall.Read(s.descriptor, buffer)
	if count == 0 {
		return 0, io.EOF
	}
	return max(count, 0), err
}

func (c *Conn) acquireInput() {
	c.input = inputPool.Get().(*input)
	c.reader.Reset(&c.source)
}

func (c *Conn) releaseInput() {
	if c.input != nil {
		c.reader.Reset(nil)
		inputPool.Put(c.input)
		c.input = nil
	}
}

// pollInput reads what has arrived, and keeps an input only if that is at least one byte.
func (c *Conn) pollInput(descriptor uintptr) (done bool) {
	c.acquireInput()
	c.source.polling, c.source.descriptor = true, int(descriptor)
	_, err := c.reader.Peek(1)
	if c.source.polling = false; err != nil {
		c.releaseInput()
	}
	return err != syscall.EAGAIN
}

// waitForInput blocks until a byte is buffered, and reports false if the connection ends first.
func (c *Conn) waitForInput() bool {
	if c.server.TLS != nil || (c.input != nil && c.reader.Buffered() > 0) {
		if c.input == nil {
			c.acquireInput()
		}
		_, err := c.reader.Peek(1)
		return err == nil
	}
	c.releaseInput()
	return c.socket.raw.Read(c.poll) == nil && c.input != nil
}

// GetHeader returns the current request's header. It is valid until ServeRequest returns.
func (c *Conn) GetHeader() *fasthttp.RequestHeader { return &c.header }
