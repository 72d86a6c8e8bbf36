package httpserver

import (
	"log/slog"
	"net"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// queueFixture is a heavyQueue from which only the test accepts.
type queueFixture struct {
	*heavyQueue
	t *testing.T
}

func openQueueFixture(t *testing.T, address string) *queueFixture {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	loop, err := eventloop.New(time.Millisecond)
	require.NoError(t, err)
	go loop.Run(t.Context(), func() time.Duration { return time.Hour })
	queue, err := openHeavyQueue(listener, loop, slog.Default())
	require.NoError(t, err)
	t.Cleanup(queue.close)
	return &queueFixture{heavyQueue: queue, t: t}
}

func parseSourceKey(ip string) sourceKey { return getSourceKey(&net.TCPAddr{IP: net.ParseIP(ip)}) }

// dialFrom connects from a loopback address, with a TCP keepalive after 1 s.
func (f *queueFixture) dialFrom(source string) (net.Conn, error) {
	local := &net.TCPAddr{IP: net.ParseIP(source)}
	remote := &net.TCPAddr{IP: net.IPv6loopback, Port: f.mainListener.Addr().(*net.TCPAddr).Port}
	if local.IP.To4() != nil {
		remote.IP = net.IPv4(127, 0, 0, 1)
	}
	dialer := net.Dialer{LocalAddr: local, KeepAlive: time.Second, Timeout: time.Minute}
	conn, err := dialer.DialContext(f.t.Context(), "tcp", remote.String())
	if err == nil {
		f.t.Cleanup(func() { _ = conn.Close() })
	}
	return conn, err
}

// acceptWithin requires that listener gets a connection before timeout.
func (f *queueFixture) acceptWithin(listener net.Listener, timeout time.Duration) net.Conn {
	testsupport.WaitUntil(f.t, timeout, time.Millisecond, "the listener has a connection", func() bool {
		length, _, err := measureAcceptQueue(listener)
		require.NoError(f.t, err)
		return length > 0
	})
	conn, err := listener.Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (f *queueFixture) requireListener(expected net.Listener, source string) {
	_, err := f.dialFrom(source)
	require.NoError(f.t, err)
	f.acceptWithin(expected, 30*time.Second)
}

func skipWithoutIPv6(t *testing.T) {
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("the machine has no IPv6 loopback address")
	}
	require.NoError(t, listener.Close())
}

func TestSteeringProgramSelectsTheQueueBySource(t *testing.T) {
	f := openQueueFixture(t, "127.0.0.1:0")
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	_, err := config.Listen(t.Context(), "tcp", f.mainListener.Addr().String())
	require.ErrorContains(t, err, "address already in use")

	f.requireListener(f.mainListener, "127.0.0.1")
	var keys []sourceKey
	for index := range maxHeavySources {
		keys = append(keys, parseSourceKey("127.0.0."+strconv.Itoa(index+2)))
	}
	f.setSources(keys)
	f.requireListener(f.mainListener, "127.0.0.1")
	f.requireListener(f.heavyListener, "127.0.0.2")
	f.requireListener(f.heavyListener, "127.0.0."+strconv.Itoa(maxHeavySources+1))
	f.setSources(nil)
	f.requireListener(f.mainListener, "127.0.0.2")
}

func TestSteeringProgramMatchesAnIPv6Source(t *testing.T) {
	skipWithoutIPv6(t)
	f := openQueueFixture(t, "[::1]:0")
	f.setSources([]sourceKey{parseSourceKey("::1")})
	f.requireListener(f.heavyListener, "::1")
	f.setSources([]sourceKey{parseSourceKey("::1") + 1})
	f.requireListener(f.mainListener, "::1")
}

// With TCP_DEFER_ACCEPT, Linux drops such a request until the deferral ends.
func TestHeavyQueueReceivesARequestAfterAKeepaliveProbe(t *testing.T) {
	t.Parallel()
	f := openQueueFixture(t, "127.0.0.1:0")
	f.setSources([]sourceKey{parseSourceKey("127.0.0.1")})
	var clients []net.Conn
	for range 8 {
		client, err := f.dialFrom("127.0.0.1")
		require.NoError(t, err)
		clients = append(clients, client)
	}
	time.Sleep(2500 * time.Millisecond)
	for _, client := range clients {
		_, err := client.Write([]byte("G"))
		require.NoError(t, err)
	}
	for range clients {
		const timeout = 2 * time.Second
		accepted := f.acceptWithin(f.heavyListener, timeout)
		require.NoError(t, accepted.SetReadDeadline(time.Now().Add(timeout)))
		_, err := accepted.Read(make([]byte, 1))
		require.NoError(t, err)
	}
}

func TestHeavySourceWaitsInConnectWhileItsQueueIsOverHalfFull(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		address, source string
		needsIPv6       bool
	}{
		{"127.0.0.1:0", "127.0.0.2", false},
		{"[::]:0", "127.0.0.2", true},
		{"[::]:0", "::1", true},
	} {
		t.Run(test.source+" to "+test.address, func(t *testing.T) {
			t.Parallel()
			if test.needsIPv6 {
				skipWithoutIPv6(t)
			}
			const capacity = 8
			f := openQueueFixture(t, test.address)
			raw, err := f.heavyListener.(syscall.Conn).SyscallConn()
			require.NoError(t, err)
			require.NoError(t, controlSocket(raw, func(descriptor int) error { return syscall.Listen(descriptor, capacity) }))
			f.setSources([]sourceKey{parseSourceKey(test.source)})
			for range capacity/2 + 1 {
				_, err := f.dialFrom(test.source)
				require.NoError(t, err)
			}
			testsupport.WaitUntil(t, time.Minute, time.Millisecond, "isDropping is set", func() bool {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				return f.isDropping
			})

			dialResult := make(chan error, 1)
			go func() {
				_, err := f.dialFrom(test.source)
				dialResult <- err
			}()
			f.requireListener(f.mainListener, "127.0.0.3")
			time.Sleep(200 * time.Millisecond)
			require.Empty(t, dialResult, "connect must neither succeed nor fail")

			f.acceptWithin(f.heavyListener, time.Minute)
			require.NoError(t, <-dialResult)
			for range capacity/2 + 1 {
				f.acceptWithin(f.heavyListener, time.Minute)
			}
		})
	}
}

func TestEverySourceWaitsInConnectWhileTheMainQueueStaysNearlyFull(t *testing.T) {
	t.Parallel()
	const capacity, source = 8, "127.0.0.2"
	f := openQueueFixture(t, "127.0.0.1:0")
	raw, err := f.mainListener.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, controlSocket(raw, func(descriptor int) error { return syscall.Listen(descriptor, capacity) }))
	for range capacity - 1 {
		_, err := f.dialFrom(source)
		require.NoError(t, err)
	}
	testsupport.WaitUntil(t, time.Minute, time.Millisecond, "new connections go to dropListener", func() bool {
		f.startWatching()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.getDefaultIndexLocked() == dropListenerIndex
	})

	dialResult := make(chan error, 1)
	go func() {
		_, err := f.dialFrom(source)
		dialResult <- err
	}()
	time.Sleep(200 * time.Millisecond)
	require.Empty(t, dialResult, "connect must neither succeed nor fail")
	f.acceptWithin(f.mainListener, time.Minute)
	require.NoError(t, <-dialResult)
}
