package eventloop_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadFullGetsEachBodyAndTheShortInputAfterIt(t *testing.T) {
	socket, client := connectSocket(t, startLoop(t, returnLongDelay))
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	for _, byteCount := range []int{64 << 10, 1, 8<<20 + 1, 1, 100_000, 1} {
		expected, actual := bytes.Repeat([]byte("0123456789"), byteCount)[:byteCount], make([]byte, byteCount)
		go func() {
			for part := range slices.Chunk(expected, 50_001) {
				time.Sleep(time.Millisecond)
				_, _ = client.Write(part)
			}
		}()
		_, err := socket.ReadFull(socket, actual)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}

func TestStalledBodyIsNoPendingInputAndItsCloseEndsReadFull(t *testing.T) {
	socket, client := connectSocket(t, startLoop(t, returnLongDelay))
	ended := make(chan error, 1)
	go func() {
		_, err := socket.ReadFull(socket, make([]byte, 1<<20))
		ended <- err
	}()
	for range 3 {
		_, err := client.Write(make([]byte, 1000))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return !socket.HasPendingInput() }, time.Minute, time.Millisecond)
	}
	require.NoError(t, client.Close())
	require.ErrorIs(t, <-ended, io.ErrUnexpectedEOF)
}
