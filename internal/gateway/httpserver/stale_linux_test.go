package httpserver

import (
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

func TestOnlyAConnectionWithOldInputIsDeferred(t *testing.T) {
	f := startServer(t, time.Minute)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	f.address = listener.Addr().String()
	acceptAfterDelay := func(staleAge time.Duration) eventloop.Priority {
		f.connect(formatPost("/", "", "body"))
		time.Sleep(100 * time.Millisecond)
		raw, err := listener.Accept()
		require.NoError(t, err)
		conn, err := newConn(&Server{Loop: f.Loop, StaleAge: staleAge}, raw)
		require.NoError(t, err)
		defer func() { require.NoError(t, conn.socket.Close()) }()
		conn.source = new(source)
		return conn.chooseFirstPriority()
	}
	require.Equal(t, eventloop.PriorityNormal, acceptAfterDelay(time.Hour))
	require.Equal(t, eventloop.PriorityLow, acceptAfterDelay(50*time.Millisecond))
}

// ageHandler passes each request to onBody after its body has been read.
type ageHandler struct {
	echoHandler
	onBody func(Exchange)
}

func (h *ageHandler) ServeHead(conn Exchange) BodyHandler {
	return bodyFunc(func() { h.serveRequest(conn) })
}

func (h *ageHandler) serveRequest(conn Exchange) {
	conn.SetAccount(nil)
	if _, err := conn.ReadBody(1<<20, h); err == nil {
		h.onBody(conn)
	}
}

func TestUploadThatWasAbandonedDuringAPauseHasThePausesAge(t *testing.T) {
	const pause = 500 * time.Millisecond
	ages := make(chan time.Duration, 1)
	f := startServerWithLimit(t, time.Minute, 8, func(s *Server) {
		s.Handler = &ageHandler{onBody: func(conn Exchange) {
			assert.Eventually(t, func() bool { _, hasLeft := conn.MeasureInputAge(); return hasLeft }, pause/2, time.Millisecond)
			age, _ := conn.MeasureInputAge()
			ages <- age
		}}
	})
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	c := f.connect("")
	// The body exceeds the receive window, so its end and the FIN wait in the client's kernel.
	require.NoError(t, c.Conn.(*net.TCPConn).SetWriteBuffer(1<<20))
	time.Sleep(pause / 10)
	c.send(formatPost("/", "", strings.Repeat("x", 300_000)))
	require.NoError(t, c.Close())
	time.Sleep(2 * pause)
	f.blockRounds.Unlock()
	require.Greater(t, <-ages, pause)
}

func TestHTTP2UploadThatWasAbandonedDuringAPauseHasThePausesAge(t *testing.T) {
	const pause, frameCount = 500 * time.Millisecond, 20
	ages := make(chan time.Duration, 1)
	f := startServerWithLimit(t, time.Minute, 8, func(s *Server) {
		s.Handler = &ageHandler{onBody: func(exchange Exchange) {
			hasLeft := func() bool { _, hasLeft := exchange.MeasureInputAge(); return hasLeft }
			assert.Eventually(t, hasLeft, pause/2, time.Millisecond)
			age, _ := exchange.MeasureInputAge()
			ages <- age
		}}
	})
	conn := f.connect(http2.ClientPreface)
	c := &frameClient{Framer: http2.NewFramer(conn, conn.reader), t: t, conn: conn}
	require.NoError(t, c.WriteSettings())
	id := c.sendHeader("/", false, "content-length", strconv.Itoa(frameCount*maxFrameBytes))
	for hasWindow := false; !hasWindow; {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		hasWindow = frame.Header().Type == http2.FrameWindowUpdate && frame.Header().StreamID == id
	}
	f.blockRounds.Lock()
	f.Loop.RequestRound()
	// The body exceeds TCP's receive window, so its end and the FIN wait in the client's kernel.
	require.NoError(t, conn.Conn.(*net.TCPConn).SetWriteBuffer(1<<20))
	time.Sleep(pause / 10)
	for index := range frameCount {
		require.NoError(t, c.WriteData(id, index == frameCount-1, make([]byte, maxFrameBytes)))
	}
	require.NoError(t, conn.Conn.(*net.TCPConn).CloseWrite())
	time.Sleep(2 * pause)
	f.blockRounds.Unlock()
	require.Greater(t, <-ages, pause)
}
