package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

const testBodyLimit = 100

// bodyFunc is a BodyHandler.
type bodyFunc func()

func (serve bodyFunc) ServeBody() { serve() }

// echoHandler echoes each body from another goroutine. /hold never answers,
// /refuse leaves the body unread, and /stream sends more than an account may buffer.
type echoHandler struct {
	accounts    [2]Account
	disconnects chan struct{}
}

func (*echoHandler) Reserve(int) bool { return true }

func (*echoHandler) AllocateBody(byteCount int) []byte { return make([]byte, 0, byteCount) }

func (*echoHandler) ScheduleBody(int) BodySchedule { return BodySchedule{IsThrottled: true} }

func (h *echoHandler) HandleDisconnect() { h.disconnects <- struct{}{} }

func (*echoHandler) HandleEviction() {}

func (*echoHandler) RefuseRequest(conn Exchange, err error) {
	status := http.StatusBadRequest
	for cause, code := range map[error]int{ErrTimeout: 408, ErrBodyTooLarge: 413, ErrHeaderTooLarge: 431} {
		if errors.Is(err, cause) {
			status = code
		}
	}
	conn.WriteResponse(status, nil, nil)
	conn.Flush()
}

func (h *echoHandler) ServeHead(conn Exchange) BodyHandler {
	if string(conn.GetHeader().RequestURI()) == "/refuse" {
		h.serveRequest(conn)
		return nil
	}
	return bodyFunc(func() { h.serveRequest(conn) })
}

func (h *echoHandler) serveRequest(conn Exchange) {
	conn.SetAccount(&h.accounts[len(conn.GetHeader().Peek("Account"))])
	path := string(conn.GetHeader().RequestURI())
	body, err := []byte(nil), errors.New("refused")
	if path != "/refuse" {
		body, err = conn.ReadBody(testBodyLimit, h)
	}
	switch {
	case err != nil:
		h.RefuseRequest(conn, err)
	case path == "/hold":
		conn.SetDisconnectListener(h)
	case path == "/stream":
		conn.SetDisconnectListener(h)
		conn.StartStream(nil)
		for range 16 {
			conn.WriteChunk(make([]byte, 1<<20))
			conn.Flush()
		}
	default:
		go func() {
			conn.WriteResponse(http.StatusOK, nil, body)
			conn.Flush()
		}()
	}
}

type fixture struct {
	*Server
	t       *testing.T
	handler *echoHandler
	address string
	// blockRounds stops the event loop at the end of its round.
	blockRounds *sync.Mutex
	// source is the address from which connect dials, or nil.
	source net.IP
	// onRound, if not nil, ends each round. blockRounds protects it.
	onRound func()
}

func startServer(t *testing.T, readTimeout time.Duration) *fixture {
	return startServerWithLimit(t, readTimeout, 8)
}

func startServerWithLimit(
	t *testing.T,
	readTimeout time.Duration,
	maxConnections int,
	options ...func(*Server),
) *fixture {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handler := &echoHandler{disconnects: make(chan struct{}, 100)}
	loop, err := eventloop.New(time.Millisecond)
	require.NoError(t, err)
	blockRounds := new(sync.Mutex)
	f := &fixture{t: t, handler: handler, address: listener.Addr().String(), blockRounds: blockRounds}
	go loop.Run(t.Context(), func() time.Duration {
		blockRounds.Lock()
		defer blockRounds.Unlock()
		if f.onRound != nil {
			f.onRound()
		}
		return time.Hour
	})
	server := &Server{
		Handler:               handler,
		Loop:                  loop,
		Logger:                slog.Default(),
		MaxConnections:        maxConnections,
		ReadTimeout:           readTimeout,
		MaxAccountOutputBytes: 1 << 20,
	}
	for _, apply := range options {
		apply(server)
	}
	go server.Serve(listener)
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		server.Close()
	})
	f.Server = server
	return f
}

type client struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (f *fixture) connect(input string) *client {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: f.source}}).Dial("tcp", f.address)
	require.NoError(f.t, err)
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	f.t.Cleanup(func() { _ = conn.Close() })
	c := &client{conn, f.t, bufio.NewReader(conn)}
	c.send(input)
	return c
}

func (c *client) send(input string) {
	_, err := io.WriteString(c, input)
	require.NoError(c.t, err)
}

func (c *client) requireResponse(status int, body string) {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	actual, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, fmt.Sprint(status, body), fmt.Sprint(response.StatusCode, string(actual)))
}

func (c *client) requireClosed() {
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func formatPost(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\n%sContent-Length: %d\r\n\r\n%s", path, headers, len(body), body)
}

const chunkedHead = "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n"

func TestPipelinedRequestsKeepTheirOrder(t *testing.T) {
	c := startServer(t, time.Minute).connect(formatPost("/", "", "one") + formatPost("/refuse", "", "GET / HTTP/1.1") +
		chunkedHead + "2\r\ntw\r\n1\r\no\r\n0\r\nTrailer: x\r\n\r\n" + formatPost("/", "", strings.Repeat("x", testBodyLimit+1)) +
		formatPost("/", "Connection: close\r\n", "last"))
	c.requireResponse(200, "one")
	c.requireResponse(400, "")
	c.requireResponse(200, "two")
	c.requireResponse(413, "")
	c.requireResponse(200, "last")
	c.requireClosed()
}

func TestExpectContinue(t *testing.T) {
	f := startServer(t, time.Minute)
	c := f.connect(strings.TrimSuffix(formatPost("/", "Expect: 100-continue\r\n", "body"), "body"))
	c.requireResponse(100, "")
	c.send("body")
	c.requireResponse(200, "body")
	c.send(strings.TrimSuffix(formatPost("/refuse", "Expect: 100-continue\r\n", "body"), "body"))
	c.requireResponse(400, "")
	c.requireClosed()
}

func TestBadInputGetsAnAnswerAndAClose(t *testing.T) {
	for name, test := range map[string]struct {
		input  string
		status int
	}{
		"not HTTP":         {"hello\r\n\r\n", 400},
		"two lengths":      {formatPost("/", "Content-Length: 1\r\n", "ab"), 400},
		"bad chunk":        {chunkedHead + "zz\r\n", 400},
		"large chunked":    {chunkedHead + "100\r\n" + strings.Repeat("x", 256), 413},
		"large header":     {formatPost("/", "X: "+strings.Repeat("x", MaxHeaderBytes)+"\r\n", ""), 431},
		"slow header":      {"POST / HTTP/1.1\r\nHo", 408},
		"slow body":        {strings.TrimSuffix(formatPost("/", "", "body"), "dy"), 408},
		"HTTP/1.0 request": {"GET / HTTP/1.0\r\n\r\n", 200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startServer(t, time.Second).connect(test.input)
			c.requireResponse(test.status, "")
			c.requireClosed()
		})
	}
}

func TestDisconnectIsReported(t *testing.T) {
	f := startServer(t, time.Minute)
	require.NoError(t, f.connect(formatPost("/hold", "", "")).Close())
	<-f.handler.disconnects
	require.Eventually(t, func() bool { return f.GetConnectionCount() == 0 }, time.Minute, time.Millisecond)
}

func TestUnreadStreamIsCutAtTheAccountLimit(t *testing.T) {
	f := startServer(t, time.Minute)
	f.connect(formatPost("/stream", "", ""))
	<-f.handler.disconnects
	require.Eventually(
		t,
		func() bool { return f.handler.accounts[0].outputBytes.Load() == 0 },
		time.Minute,
		time.Millisecond,
	)
}

func TestConnectionFloodEvictsOnlyItsOwner(t *testing.T) {
	f := startServer(t, time.Minute)
	f.handler.accounts[1].ReservedConnections.Store(5)
	var reserved []*client
	for range 5 {
		reserved = append(reserved, f.connect(formatPost("/", "Account: 1\r\n", "a")))
		reserved[len(reserved)-1].requireResponse(200, "a")
	}
	for range 30 {
		f.connect(formatPost("/", "", "b")).requireResponse(200, "b")
	}
	require.LessOrEqual(t, f.GetConnectionCount(), f.MaxConnections)
	for _, c := range reserved {
		c.send(formatPost("/", "Account: 1\r\n", "c"))
		c.requireResponse(200, "c")
	}
}

// A client that lags sends its next request on a connection that has long been idle, so an eviction would reset it.
func TestServerAboveItsSoftLimitClosesNewConnectionsAfterTheResponse(t *testing.T) {
	f := startServerWithLimit(t, time.Minute, 64)
	f.handler.accounts[1].ReservedConnections.Store(1)
	var idle []*client
	for range f.getSoftLimit() {
		idle = append(idle, f.connect(formatPost("/", "", "a")))
		idle[len(idle)-1].requireResponse(200, "a")
	}
	for range f.MaxConnections {
		c := f.connect(formatPost("/refuse", "", ""))
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.True(t, response.Close)
		c.requireClosed()
	}
	reserved := f.connect(formatPost("/", "Account: 1\r\n", "b"))
	reserved.requireResponse(200, "b")
	for _, c := range append(idle, reserved) {
		c.send(formatPost("/", "", "c"))
		c.requireResponse(200, "c")
	}
	require.Zero(t, f.GetEvictionCount())
}

func TestUnreadRequestIsNotEvicted(t *testing.T) {
	f := startServer(t, time.Minute)
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	var clients []*client
	for range f.MaxConnections + 1 {
		clients = append(clients, f.connect(formatPost("/refuse", "", "a")))
	}
	require.Eventually(t, func() bool { return f.GetConnectionCount() == f.MaxConnections }, time.Minute, time.Millisecond)
	time.Sleep(3 * acceptRetryDelay)
	f.blockRounds.Unlock()
	for _, c := range clients {
		c.requireResponse(400, "")
	}
}

func TestLargeUnreadBodyClosesTheConnection(t *testing.T) {
	c := startServer(t, time.Minute).connect(formatPost("/refuse", "", strings.Repeat("x", maxKeptDiscardBytes+1)))
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.True(t, response.Close)
	c.requireClosed()
}

func TestDrainClosesIdleConnections(t *testing.T) {
	f := startServer(t, time.Minute)
	c := f.connect(formatPost("/", "", "a"))
	c.requireResponse(200, "a")
	f.Drain()
	c.requireClosed()
}

func TestPacerSpacesWorkAndRefusesPastTheLongestDelay(t *testing.T) {
	const now = time.Hour
	var account pacer
	for expected := -throttleBurst; expected <= maxFloorThrottleDelay; expected += time.Second {
		delay, reserved := account.reserve(now, time.Second, maxFloorThrottleDelay)
		require.Equal(t, []any{expected, true}, []any{delay, reserved})
	}
	for range 2 {
		_, reserved := account.reserve(now, time.Second, maxFloorThrottleDelay)
		require.False(t, reserved)
	}
	_, reserved := account.reserve(now+time.Second, time.Second, maxFloorThrottleDelay)
	require.True(t, reserved, "a refusal reserves nothing")
}

func TestOneUnreadRequestDoesNotBlockEviction(t *testing.T) {
	f := startServer(t, time.Minute)
	for range f.getSoftLimit() {
		f.connect(formatPost("/", "Account: 1\r\n", "a")).requireResponse(200, "a")
	}
	f.connect(formatPost("/hold", "Account: 1\r\n", "a"))
	require.Eventually(t, func() bool { return f.countOpenRequests() == 1 }, time.Minute, time.Millisecond)
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	time.Sleep(acceptRetryDelay) // The loop reaches the end of its round.
	clients := []*client{f.connect(formatPost("/refuse", "", "a")), f.connect(formatPost("/refuse", "", "a"))}
	hasEvicted := assert.Eventually(t, func() bool { return f.evictionCount.Load() > 0 }, 10*time.Second, time.Millisecond)
	f.blockRounds.Unlock()
	require.True(t, hasEvicted)
	for _, c := range clients {
		c.requireResponse(400, "")
	}
}

func (f *fixture) countOpenRequests() (count int) {
	for _, conn := range f.listConnections() {
		if conn.getListener() != nil {
			count++
		}
	}
	return count
}
