package httpserver

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseListenerResetsNoWaitingConnection(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := startServer(t, time.Minute)
	f.address = listener.Addr().String()
	var clients []*client
	for range 20 {
		clients = append(clients, f.connect(formatPost("/", "", "body")))
	}
	server := &Server{
		Handler: f.handler, Loop: f.Loop, Logger: slog.Default(),
		MaxConnections: 1000, ReadTimeout: time.Minute, MaxAccountOutputBytes: 1 << 20,
	}
	t.Cleanup(server.Close)
	go server.Serve(listener)
	server.CloseListener(listener)
	for _, c := range clients {
		c.requireResponse(200, "body")
	}
}
