package httpserver

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAConnectionWithOldInputIsDeferred(t *testing.T) {
	f := startServer(t, time.Minute)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	f.address = listener.Addr().String()
	stale := make(chan *Conn, 1)
	acceptAfterDelay := func(staleAge time.Duration) *client {
		c := f.connect(formatPost("/", "", "body"))
		time.Sleep(100 * time.Millisecond)
		raw, err := listener.Accept()
		require.NoError(t, err)
		conn, err := newConn(f.Server, raw)
		require.NoError(t, err)
		require.True(t, f.addConn(conn, f.MaxConnections))
		(&Server{StaleAge: staleAge}).startConn(conn, stale)
		return c
	}
	acceptAfterDelay(time.Hour).requireResponse(200, "body")
	deferred := acceptAfterDelay(50 * time.Millisecond)
	require.Len(t, stale, 1)
	close(stale)
	startStaleConns(stale)
	deferred.requireResponse(200, "body")
}
