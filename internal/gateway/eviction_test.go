package gateway

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/ops"
)

// lookupHandler submits every request as a lookup, without authentication.
type lookupHandler struct {
	*gateway
	started, submitted chan struct{}
}

func (h lookupHandler) ServeHead(conn httpserver.Exchange) httpserver.BodyHandler {
	close(h.started)
	x := &exchange{conn: conn, charge: charge{gateway: h.gateway, account: new(account), isQuery: true}}
	x.Kind = lifecycle.KindLookup
	x.ServeBody()
	close(h.submitted)
	return nil
}

// An eviction that found the exchange before Submit would abandon a request that the state machine does not have.
func TestEvictionDoesNotReachAnUnsubmittedRequest(t *testing.T) {
	config := NewDefaultConfig()
	config.Logger = slog.Default()
	config.Ops = ops.New()
	config.MaxConnections = 1
	g, err := newGateway(t.Context(), config, "")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	handler := lookupHandler{g, make(chan struct{}), make(chan struct{})}
	g.server.Handler = handler
	go g.loop.Run(t.Context(), func() time.Duration { return time.Hour })
	go g.server.Serve(listener)
	connect := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
		return conn
	}

	g.mutex.Lock()
	client := connect()
	_, err = io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	require.NoError(t, err)
	<-handler.started
	time.Sleep(50 * time.Millisecond) // The handler reaches the mutex.
	connect()
	_, err = io.ReadAll(client)
	g.mutex.Unlock()
	require.NoError(t, err, "the eviction waited for the state machine")
	<-handler.submitted
}
