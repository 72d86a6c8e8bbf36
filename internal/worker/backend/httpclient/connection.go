package httpclient

import (
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/net/eventloop"
)

const (
	bufferBytes = 64 << 10
	// maxDirectReadBytes bounds one system call, during which a garbage collection cannot stop the goroutine.
	maxDirectReadBytes = 512 << 10
)

// errIdleInput ends an exchange that began just as the server closed the idle connection, or wrote to it.
var errIdleInput = errors.New("the server closed an idle connection")

// buffers are held only during one read or write, so an open stream has none.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// connection carries one exchange at a time. The loop also reads an idle one, to see the server close it.
type connection struct {
	client *Client
	socket *queuedSocket
	// stream is socket, or TLS on it.
	stream io.ReadWriter
	// parser belongs to the socket's handler.
	parser           responseParser
	isRequestWritten atomic.Bool

	// The client's mutex protects the writes of exchange, and the fields below it.
	exchange  atomic.Pointer[Exchange]
	isClosed  bool
	idleSince time.Time
}

func (c *connection) attachLocked(x *Exchange) {
	x.connection = c
	c.isRequestWritten.Store(false)
	c.exchange.Store(x)
}

func (c *connection) closeLocked() {
	c.isClosed = true
	_ = c.socket.Close()
}

// writeRequest leaves an error for the reader to find, because a server may answer before it has
// read the whole request.
func (c *connection) writeRequest(request *Request) {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	head := c.client.appendHead(buffer[:0], request)
	count := min(len(request.Body), cap(head)-len(head))
	_, err := c.stream.Write(append(head, request.Body[:count]...))
	if err == nil && count < len(request.Body) {
		_, err = c.stream.Write(request.Body[count:])
	}
	c.isRequestWritten.Store(err == nil)
}

// handleInput is the socket's handler. It reports whether the connection has ended.
func (c *connection) handleInput() (hasEnded bool) {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for hasRead := false; ; hasRead = c.parser.state != stateHead {
		target := c.prepareRead(buffer[:])
		count, readErr := c.stream.Read(target)
		isDrained := errors.Is(readErr, eventloop.ErrWouldBlock)
		x := c.exchange.Load()
		if isDrained && count == 0 {
			if x != nil && hasRead && x.isDelayable {
				c.socket.PostponeInput()
			}
			return false
		}
		if x == nil {
			return !c.endExchange(false, errIdleInput)
		}
		excessBytes, err := c.parser.parseInput(target[:count], x.handler)
		switch {
		case err != nil:
			return !c.endExchange(false, err)
		case c.parser.state == stateEnded:
			// uvicorn closes a connection after an error response without announcing it.
			isReusable := c.parser.isKeptAlive && c.parser.status == http.StatusOK && !x.closesConnection &&
				excessBytes == 0 && (readErr == nil || isDrained) && c.isRequestWritten.Load() && c.socket.isFlushed()
			if !c.endExchange(isReusable, nil) {
				return true
			}
		case errors.Is(readErr, io.EOF):
			return !c.endExchange(false, c.parser.parseEnd())
		case readErr != nil && !isDrained:
			return !c.endExchange(false, readErr)
		}
	}
}

// prepareRead returns the target of the next read: the handler's own memory for a long body, or else buffer.
func (c *connection) prepareRead(buffer []byte) []byte {
	var free []byte
	if x := c.exchange.Load(); x != nil && c.parser.state == stateBody && c.parser.remainingBytes > len(buffer) {
		if collector, isCollector := x.handler.(BodyCollector); isCollector {
			free = collector.GetFreeBuffer()
		}
	}
	if len(free) < c.parser.remainingBytes || len(free) == 0 {
		c.socket.ExpectInput(0)
		return buffer
	}
	c.socket.ExpectInput(c.parser.remainingBytes)
	c.socket.ExtendReadBudget(maxDirectReadBytes)
	// The end goes to buffer, which shows any input after the body.
	return free[:min(c.parser.remainingBytes-len(buffer)/2, maxDirectReadBytes)]
}

// handleClose runs after the last handleInput.
func (c *connection) handleClose() { c.endExchange(false, net.ErrClosed) }

// endExchange makes the connection idle or closes it, and then tells the handler, which may send
// its next request on it.
func (c *connection) endExchange(isReusable bool, err error) (isIdle bool) {
	c.parser = responseParser{}
	c.client.mutex.Lock()
	x := c.exchange.Swap(nil)
	if x != nil {
		x.connection = nil
	}
	if x != nil && x.isClosed && !c.isClosed { // CloseWrite
		isReusable = false
		err = net.ErrClosed
	}
	isIdle = isReusable && !c.isClosed
	if isIdle {
		c.idleSince = time.Now()
		c.client.idle = append(c.client.idle, c)
	} else {
		c.closeLocked()
	}
	c.client.mutex.Unlock()
	if x != nil {
		x.handler.HandleEnd(err)
	}
	return isIdle
}

// queuedSocket is a socket whose Write never blocks: a goroutine writes what the kernel does not accept at once.
type queuedSocket struct {
	*eventloop.Socket

	mutex      sync.Mutex // protects the fields below
	queue      []byte
	isFlushing bool
}

// Write implements net.Conn.
func (s *queuedSocket) Write(data []byte) (count int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isFlushing {
		count, err = s.TryWrite(data)
		if err != nil || count == len(data) {
			return count, err
		}
		s.isFlushing = true
		go s.flushQueue()
	}
	s.queue = append(bufferpool.Grow(s.queue, len(data)-count), data[count:]...)
	return len(data), nil
}

func (s *queuedSocket) flushQueue() {
	for data := s.takeQueue(); len(data) > 0; data = s.takeQueue() {
		if _, err := s.Socket.Write(data); err != nil {
			return // isFlushing stays set, so the connection is not used again.
		}
		bufferpool.Release(data)
	}
}

func (s *queuedSocket) takeQueue() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data := s.queue
	s.queue = nil
	s.isFlushing = len(data) > 0
	return data
}

func (s *queuedSocket) isFlushed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isFlushing
}
