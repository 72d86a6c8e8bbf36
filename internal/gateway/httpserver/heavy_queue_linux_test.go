package httpserver

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Go's dialer sends its first keepalive probe after 15 s.
func TestHeavyQueueReceivesARequestAfterAKeepaliveProbe(t *testing.T) {
	t.Parallel()
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	heavy, steerSources, err := openHeavyQueue(listener)
	require.NoError(t, err)
	defer func() { _ = heavy.Close() }()
	require.NoError(t, steerSources([]sourceKey{getSourceKey(listener.Addr())}))

	const connectionCount = 8
	var clients []net.Conn
	for range connectionCount {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer func() { _ = client.Close() }()
		clients = append(clients, client)
	}
	time.Sleep(18 * time.Second)
	for _, client := range clients {
		_, err := client.Write([]byte("G"))
		require.NoError(t, err)
	}
	deadline := time.Now().Add(5 * time.Second)
	require.NoError(t, heavy.(*net.TCPListener).SetDeadline(deadline))
	for range connectionCount {
		accepted, err := heavy.Accept()
		require.NoError(t, err)
		require.NoError(t, accepted.SetReadDeadline(deadline))
		_, err = accepted.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
	}
}
