// Package httpclient is an HTTP/1.1 client on the event loop.
//
// A response is passed to its handler as it arrives, in the loop's rounds, so a request on an idle connection
// costs one write, and each part of its response one read, without a goroutine or a wake-up of its own.
// A request is sent at most once. Redirects are not followed, and proxy variables are ignored.
package httpclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// IdleTimeout is well below a server's keep-alive timeout (5 s in vLLM). A request is
// never resent, so it must not be written to a connection that the server is closing.
const IdleTimeout = time.Second

// ErrNotSent marks an error before which no byte of the request was written.
var ErrNotSent = errors.New("cannot connect")

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// Config describes the server.
type Config struct {
	// Root is an http or https URL. Its path precedes that of each request.
	Root *url.URL
	// Header is sent with each request; see AppendHeader.
	Header []byte
	// ConnectTimeout bounds the TCP and TLS handshakes together.
	ConnectTimeout time.Duration
	// TLS may be nil.
	TLS *tls.Config
}

// Client keeps the idle connections to one server.
type Client struct {
	config            Config
	loop              *eventloop.Loop
	address, rootPath string
	dialCount         atomic.Uint64

	// mutex protects idle, and the fields that link an Exchange and its connection.
	mutex sync.Mutex
	idle  []*connection // oldest first
}

// Request is a POST request with a JSON body, or a GET request if Body is nil.
type Request struct {
	Path string
	// Header may be nil; see AppendHeader.
	Header []byte
	Body   []byte
	// ClosesConnection keeps the connection from being used again.
	ClosesConnection bool
	// NeedsNewConnection keeps the request from using an idle connection.
	NeedsNewConnection bool
}

// Handler receives one response.
// Its methods are called one at a time, mostly on the event loop, so they must not block.
// An error from HandleHead or HandleBody closes the connection, and is passed to HandleEnd.
type Handler interface {
	HandleHead(Head) error
	// HandleBody must not retain data.
	HandleBody(data []byte) error
	// HandleEnd is called exactly once, and last. err is nil after a whole response.
	HandleEnd(err error)
}

// BodyCollector is a Handler that may have no use for a body until its end.
type BodyCollector interface {
	// GetFreeBuffer returns the memory to which HandleBody would copy the rest of a body of known length, or nil.
	// HandleBody may then get data that is already there.
	GetFreeBuffer() []byte
}

// Exchange is one request and its response. The zero value is ready for Send, and so is one that has ended.
type Exchange struct {
	handler          Handler
	closesConnection bool
	// isDelayable is set by AllowDelay, and isRequestWritten once the connection no longer refers to the Request.
	isDelayable      bool
	isRequestWritten atomic.Bool

	connection *connection // nil before the request and after the response
	cancelDial context.CancelFunc
	isClosed   bool
	children   []*Exchange
}

// AllowDelay lets a busy loop read the rest of the response in fewer, larger parts. Only the Handler may call it.
func (x *Exchange) AllowDelay() { x.isDelayable = true }

// IsRequestWritten reports whether the slices of the Request may change again.
func (x *Exchange) IsRequestWritten() bool { return x.isRequestWritten.Load() }

// New returns a Client whose connections loop reads.
func New(config Config, loop *eventloop.Loop) *Client {
	root := config.Root
	config.Header = AppendHeader(slices.Clip(config.Header), "Host", root.Host)
	if root.Scheme == "https" {
		config.TLS = cmp.Or(config.TLS.Clone(), &tls.Config{MinVersion: tls.VersionTLS12})
		config.TLS.ServerName = root.Hostname()
		// Each stream has a connection of its own.
		config.TLS.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	return &Client{
		config:   config,
		loop:     loop,
		address:  net.JoinHostPort(root.Hostname(), cmp.Or(root.Port(), defaultPorts[root.Scheme])),
		rootPath: root.EscapedPath(),
	}
}

// AppendHeader appends one header line, unless value is empty or has a control character.
func AppendHeader(header []byte, name, value string) []byte {
	if value == "" ||
		strings.ContainsFunc(value, func(character rune) bool { return character < ' ' || character == '\x7f' }) {
		return header
	}
	header = append(append(header, name...), ": "...)
	return append(append(header, value...), "\r\n"...)
}

func (c *Client) appendHead(head []byte, request *Request) []byte {
	method := "POST "
	if request.Body == nil {
		method = "GET "
	}
	head = append(append(head, method...), c.rootPath...)
	head = append(append(head, request.Path...), " HTTP/1.1\r\n"...)
	head = append(append(head, c.config.Header...), request.Header...)
	if request.ClosesConnection {
		head = append(head, "Connection: close\r\n"...)
	}
	if request.Body != nil {
		head = append(head, "Content-Type: application/json\r\nContent-Length: "...)
		head = append(strconv.AppendInt(head, int64(len(request.Body)), 10), "\r\n"...)
	}
	return append(head, "\r\n"...)
}

// Send starts an exchange. It neither blocks nor calls handler. The request's slices must not change afterwards.
func (c *Client) Send(x *Exchange, request Request, handler Handler) {
	x.handler = handler
	x.closesConnection, x.isDelayable = request.ClosesConnection, false
	x.isRequestWritten.Store(false)
	if request.NeedsNewConnection {
		go c.dialAndSend(x, request)
	} else if idle := c.attachIdleConnection(x); idle != nil {
		idle.writeRequest(&request)
		x.isRequestWritten.Store(true)
	} else {
		go c.dialAndSend(x, request)
	}
}

func (c *Client) attachIdleConnection(x *Exchange) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.idle) > 0 && !x.isClosed {
		last := len(c.idle) - 1
		newest := c.idle[last]
		if time.Since(newest.idleSince) >= IdleTimeout {
			return nil
		}
		c.idle = slices.Delete(c.idle, last, last+1)
		if !newest.isClosed {
			newest.attachLocked(x)
			return newest
		}
	}
	return nil
}

func (c *Client) dialAndSend(x *Exchange, request Request) {
	ctx, cancel := context.WithTimeout(context.Background(), c.config.ConnectTimeout)
	defer cancel()
	c.mutex.Lock()
	x.cancelDial = cancel
	if x.isClosed {
		cancel()
	}
	c.mutex.Unlock()

	conn, err := c.dial(ctx)
	c.mutex.Lock()
	isClosed := x.isClosed
	if err == nil && !isClosed {
		conn.attachLocked(x)
	}
	c.mutex.Unlock()
	switch {
	case isClosed:
		if err == nil {
			_ = conn.socket.Close()
		}
		x.handler.HandleEnd(net.ErrClosed)
	case err != nil:
		x.handler.HandleEnd(fmt.Errorf("%w: %w", ErrNotSent, err))
	default:
		if !request.NeedsNewConnection {
			c.dialCount.Add(1)
		}
		conn.writeRequest(&request)
		x.isRequestWritten.Store(true)
		conn.socket.ServeThen(conn.handleInput, conn.handleClose)
	}
}

func (c *Client) dial(ctx context.Context) (*connection, error) {
	// Health checks find a dead peer, so TCP's keep-alive would only cost its system calls.
	dialed, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", c.address)
	if err != nil {
		return nil, err
	}
	adopted, err := c.loop.Adopt(dialed)
	if err != nil {
		return nil, err
	}
	conn := &connection{client: c, socket: &queuedSocket{Socket: adopted}}
	conn.stream = conn.socket
	if c.config.Root.Scheme == "https" {
		encrypted := tls.Client(conn.socket, c.config.TLS)
		if err := encrypted.HandshakeContext(ctx); err != nil {
			_ = adopted.Close()
			// Not wrapped: a server that accepts a connection and then is silent has failed, and is not merely slow.
			return nil, errors.New("TLS handshake: " + err.Error())
		}
		conn.stream = encrypted
	}
	return conn, nil
}

// GetDialCount counts the connections that were opened because none was idle.
func (c *Client) GetDialCount() uint64 { return c.dialCount.Load() }

// NewChild returns an exchange that Close and CloseWrite of parent also apply to, even earlier ones.
func (c *Client) NewChild(parent *Exchange) *Exchange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	child := &Exchange{isClosed: parent.isClosed}
	parent.children = append(parent.children, child)
	return child
}

// Close writes lastBytes, which may be nil, and closes the exchange's connection, unless its response has ended.
// It may precede Send. It neither blocks nor calls the handler.
func (c *Client) Close(x *Exchange, lastBytes []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	x.closeLocked(lastBytes)
	for _, child := range x.children {
		child.closeLocked(lastBytes)
	}
}

func (x *Exchange) closeLocked(lastBytes []byte) {
	x.markClosedLocked()
	if x.connection == nil {
		return
	}
	if len(lastBytes) > 0 && x.connection.isRequestWritten.Load() {
		_, _ = x.connection.stream.Write(lastBytes) // A failed connection is closed all the same.
	}
	x.connection.closeLocked()
}

// CloseWrite is Close for only the sending side of the connection. The handler gets the rest of the response,
// and net.ErrClosed once the server has ended that or closed its own side.
func (c *Client) CloseWrite(x *Exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	x.closeWriteLocked()
	for _, child := range x.children {
		child.closeWriteLocked()
	}
}

func (x *Exchange) closeWriteLocked() {
	x.markClosedLocked()
	if x.connection == nil {
		return
	}
	if err := x.connection.socket.CloseWrite(); err != nil {
		x.connection.closeLocked()
	}
}

func (x *Exchange) markClosedLocked() {
	x.isClosed = true
	if x.cancelDial != nil {
		x.cancelDial()
	}
}

// CloseIdleConnections closes the connections that have been idle for minIdleTime.
func (c *Client) CloseIdleConnections(minIdleTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	closedCount := 0
	for closedCount < len(c.idle) && time.Since(c.idle[closedCount].idleSince) >= minIdleTime {
		c.idle[closedCount].closeLocked()
		closedCount++
	}
	c.idle = slices.Delete(c.idle, 0, closedCount)
}
