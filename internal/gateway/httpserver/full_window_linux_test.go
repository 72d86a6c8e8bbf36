package httpserver

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// isConfirmedBeforeReset reports whether a client is confirmed whose RST_STREAM follows byteCount bytes of
// data. They exceed the server's receive buffer, so the RST_STREAM waits on the client's side.
func isConfirmedBeforeReset(t *testing.T, byteCount int) (isConfirmed bool) {
	const frameBytes = 64
	f, exchanges := startTrackingServer(t)
	c := f.connectHTTP2()
	closedStreamID := c.lastStreamID
	streamID := c.sendHeader("/hold", true)
	exchange := <-exchanges
	socket := &exchange.(*stream).conn.socket
	socket.controlDescriptor(func(descriptor int) {
		require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10))
	})
	require.False(t, exchange.MayResetBeDelayed())
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	for range byteCount / frameBytes {
		require.NoError(t, framer.WriteData(closedStreamID, false, make([]byte, frameBytes)))
	}
	require.NoError(t, framer.WriteRSTStream(streamID, http2.ErrCodeCancel))

	// Every round asks, as the gateway does, once the client's kernel has sent all that the window allows.
	inputEnd := socket.markInput() + int64(frames.Len())
	isBlocked := make(chan struct{}, 1)
	f.blockRounds.Lock()
	f.onRound = func() {
		select {
		case isBlocked <- struct{}{}:
		default:
		}
		wait.Until(t.Context(), 10*time.Second, 100*time.Microsecond, func() bool {
			order := &socket.arrivals.order
			order.mutex.Lock()
			defer order.mutex.Unlock()
			return order.readBytes+int64(socket.getUnreadBytes()) >= inputEnd || socket.mayWindowBeClosed()
		})
		isConfirmed = isConfirmed || exchange.ConfirmClient()
	}
	f.blockRounds.Unlock()
	socket.Reschedule()
	<-isBlocked
	c.conn.send(frames.String())
	<-f.handler.disconnects
	f.blockRounds.Lock()
	defer f.blockRounds.Unlock()
	return isConfirmed
}

func TestClientWhoseResetWaitsBehindAFullWindowIsNotConfirmed(t *testing.T) {
	require.False(t, isConfirmedBeforeReset(t, 256<<10))
}

// Otherwise a flood would withhold every response of its connection.
func TestClientIsConfirmedOnAConnectionThatStaysFull(t *testing.T) {
	require.True(t, isConfirmedBeforeReset(t, maxClientQueueBytes+1<<20))
}

func TestClientWhoseResetWaitsBehindOverFourMebibytesIsNotConfirmed(t *testing.T) {
	const reason = "a client that had reset its stream was confirmed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.False(t, isConfirmedBeforeReset(t, maxClientQueueBytes+1<<20), reason)
	})
}
