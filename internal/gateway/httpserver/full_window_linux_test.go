package httpserver

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The frames before the RST_STREAM exceed the server's receive buffer, so it waits in the client's kernel.
func TestClientWhoseResetWaitsBehindAFullWindowIsNotConfirmed(t *testing.T) {
	const reason = "a client that had reset its stream was confirmed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, exchanges := startTrackingServer(t)
		c := f.connectHTTP2()
		closedStreamID := c.lastStreamID
		streamID := c.sendHeader("/hold", true)
		exchange := <-exchanges
		socket := &exchange.(*stream).conn.socket
		socket.controlDescriptor(func(descriptor int) {
			require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10))
		})
		var frames bytes.Buffer
		framer := http2.NewFramer(&frames, nil)
		for range 16 * maxFramesPerRound {
			require.NoError(t, framer.WriteData(closedStreamID, false, make([]byte, 64)))
		}
		require.NoError(t, framer.WriteRSTStream(streamID, http2.ErrCodeCancel))

		// The first round waits until the client has left. Every round then asks, as the gateway does.
		isConfirmed, isBlocked, hasLeft := false, make(chan struct{}, 1), make(chan struct{})
		f.blockRounds.Lock()
		f.onRound = func() {
			select {
			case isBlocked <- struct{}{}:
			default:
			}
			<-hasLeft
			isConfirmed = isConfirmed || exchange.ConfirmClient()
		}
		f.blockRounds.Unlock()
		socket.Reschedule()
		<-isBlocked
		c.conn.send(frames.String())
		close(hasLeft)
		<-f.handler.disconnects
		f.blockRounds.Lock()
		defer f.blockRounds.Unlock()
		require.False(t, isConfirmed, reason)
	})
}
