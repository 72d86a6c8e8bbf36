package eventloop_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

func startLoop(t *testing.T, finishRound func() time.Duration) *eventloop.Loop {
	loop, err := eventloop.New(time.Millisecond)
	require.NoError(t, err)
	go loop.Run(t.Context(), finishRound)
	return loop
}

func returnLongDelay() time.Duration { return time.Hour }

func connectSocket(t *testing.T, loop *eventloop.Loop) (*eventloop.Socket, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, err := loop.Adopt(accepted)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), client.Close() })
	return socket, client
}

// serveUntilEnd passes all input to use, and returns the error that ends it.
func serveUntilEnd(socket *eventloop.Socket, use func([]byte)) (err error) {
	buffer := make([]byte, 4096)
	socket.Serve(func() bool {
		for count := 0; ; use(buffer[:count]) {
			if count, err = socket.Read(buffer); err != nil {
				return err != eventloop.ErrWouldBlock
			}
		}
	})
	return err
}

func TestHandlerReadsAllInputAndItsEnd(t *testing.T) {
	loop := startLoop(t, returnLongDelay)
	for _, byteCount := range []int{0, 1, 4096, 8 << 20} {
		socket, client := connectSocket(t, loop)
		expected := bytes.Repeat([]byte{'x'}, byteCount)
		go func() { _, _ = client.Write(expected); _ = client.Close() }()
		var actual []byte
		require.Equal(t, io.EOF, serveUntilEnd(socket, func(input []byte) { actual = append(actual, input...) }))
		require.True(t, bytes.Equal(expected, actual), "%d of %d bytes", len(actual), byteCount)
	}
}

func TestPacedRoundsLoseNoEvent(t *testing.T) {
	for _, processorCount := range []int{1, 4} {
		previous := runtime.GOMAXPROCS(processorCount)
		t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
		loop := startLoop(t, returnLongDelay)
		var clients errgroup.Group
		for range 64 {
			socket, client := connectSocket(t, loop)
			go func() { _ = serveUntilEnd(socket, func(input []byte) { _, _ = socket.TryWrite(input) }) }()
			clients.Go(func() (err error) {
				for start, buffer := time.Now(), []byte{0}; err == nil && time.Since(start) < 300*time.Millisecond; {
					if _, err = client.Write(buffer); err == nil {
						_, err = client.Read(buffer)
					}
				}
				return err
			})
		}
		require.NoError(t, clients.Wait())
	}
}

func TestBlockingCallsWaitForThePeer(t *testing.T) {
	socket, client := connectSocket(t, startLoop(t, returnLongDelay))
	go func() { _, _ = io.Copy(client, client) }()
	expected := bytes.Repeat([]byte("0123456789"), 2<<20)
	go func() { _, _ = socket.Write(expected); _ = socket.CloseWrite() }()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(socket, actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDeadlineAndCloseEndBlockedCalls(t *testing.T) {
	socket, _ := connectSocket(t, startLoop(t, returnLongDelay))
	require.NoError(t, socket.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = socket.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	time.AfterFunc(10*time.Millisecond, func() { _ = socket.Close() })
	socket.Serve(func() bool { return false })
	_, err = socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestRequestRoundEndsTheWait(t *testing.T) {
	var requested atomic.Bool
	served := make(chan struct{})
	loop := startLoop(t, func() time.Duration {
		if requested.Swap(false) {
			served <- struct{}{}
		}
		return time.Hour
	})
	for range 500 {
		requested.Store(true)
		loop.RequestRound()
		<-served
	}
	require.False(t, requested.Load())
}
