package httpserver

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSteeringProgramSelectsTheQueueBySource(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	heavy, steerSources, err := openHeavyQueue(listener)
	require.NoError(t, err)
	defer func() { _, _ = listener.Close(), heavy.Close() }()
	_, err = config.Listen(t.Context(), "tcp", listener.Addr().String())
	require.ErrorContains(t, err, "address already in use")

	requireQueue := func(expected net.Listener, lastByte byte) {
		source := &net.TCPAddr{IP: net.IPv4(127, 0, 0, lastByte)}
		conn, err := (&net.Dialer{LocalAddr: source}).Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = conn.Write([]byte("P"))
		require.NoError(t, err)
		require.NoError(t, expected.(*net.TCPListener).SetDeadline(time.Now().Add(30*time.Second)))
		accepted, err := expected.Accept()
		require.NoError(t, err, "source %s", source)
		_, _ = conn.Close(), accepted.Close()
	}
	requireQueue(listener, 1)
	var keys []sourceKey
	for lastByte := range byte(maxHeavySources) {
		keys = append(keys, getSourceKey(&net.TCPAddr{IP: net.IPv4(127, 0, 0, lastByte+2)}))
	}
	require.NoError(t, steerSources(keys))
	requireQueue(listener, 1)
	requireQueue(heavy, 2)
	requireQueue(heavy, maxHeavySources+1)
	require.NoError(t, steerSources(nil))
	requireQueue(listener, 2)
}

func TestSteeringProgramMatchesAnIPv6Source(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "[::1]:0")
	if err != nil {
		t.Skip("the machine has no IPv6 loopback address")
	}
	heavy, steerSources, err := openHeavyQueue(listener)
	require.NoError(t, err)
	defer func() { _, _ = listener.Close(), heavy.Close() }()
	key := getSourceKey(listener.Addr())
	for expected, steered := range map[net.Listener]sourceKey{heavy: key, listener: key + 1} {
		require.NoError(t, steerSources([]sourceKey{steered}))
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = conn.Write([]byte("P"))
		require.NoError(t, err)
		require.NoError(t, expected.(*net.TCPListener).SetDeadline(time.Now().Add(30*time.Second)))
		accepted, err := expected.Accept()
		require.NoError(t, err)
		_, _ = conn.Close(), accepted.Close()
	}
}

func TestHeavySourceDoesNotDelayAnotherSourcesConnection(t *testing.T) {
	f := startServerWithLimit(t, time.Minute, 64)
	f.source = net.IPv4(127, 0, 0, 2)
	var flood []*client
	for range 2 * f.MaxConnections {
		flood = append(flood, f.connect(formatPost("/hold", "", "")))
		expectedCount := min(len(flood), f.getHeavyLimit())
		require.Eventually(
			t,
			func() bool { return f.countOpenRequests() == expectedCount },
			time.Minute,
			100*time.Microsecond,
		)
	}
	require.Equal(t, 1, f.GetHeavySourceCount())

	f.source = net.IPv4(127, 0, 0, 3)
	other := f.connect(formatPost("/", "Account: 1\r\n", "a"))
	other.requireResponse(http.StatusOK, "a")
	other.send(formatPost("/", "Account: 1\r\n", "b"))
	other.requireResponse(http.StatusOK, "b")
	require.Zero(t, f.GetEvictionCount())

	go func() {
		for range flood {
			<-f.handler.disconnects
		}
	}()
	for _, c := range flood {
		require.NoError(t, c.Close())
	}
	require.Eventually(
		t,
		func() bool { return f.GetHeavySourceCount() == 0 && f.GetConnectionCount() <= 1 },
		time.Minute,
		time.Millisecond,
	)
}

func (f *fixture) countOpenRequests() (count int) {
	for _, conn := range f.listConnections() {
		if conn.getListener() != nil {
			count++
		}
	}
	return count
}
