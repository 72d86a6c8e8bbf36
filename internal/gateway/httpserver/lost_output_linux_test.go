package httpserver

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// The server reads the RST_STREAM only after it has written the content, together with a later frame.
func TestOutputIsLostOnlyIfTheResetArrivedBeforeItsWrite(t *testing.T) {
	for _, resetTime := range []string{"before the frame", "before the write", "after the write"} {
		t.Run(resetTime, func(t *testing.T) {
			f, exchanges := startTrackingServer(t)
			c := f.connectHTTP2()
			streamID := c.sendHeader("/hold", true)
			exchange := <-exchanges
			socket := &exchange.(*stream).conn.socket
			isBlocked, unblock := make(chan struct{}), make(chan struct{})
			f.blockRounds.Lock()
			f.onRound = sync.OnceFunc(func() { close(isBlocked); <-unblock })
			f.blockRounds.Unlock()
			socket.Reschedule()
			<-isBlocked
			sendResetAt := func(currentTime string) {
				if currentTime == resetTime {
					unreadBytes := socket.getUnreadBytes()
					assert.NoError(t, c.WriteRSTStream(streamID, http2.ErrCodeCancel))
					assert.Eventually(t, func() bool { return socket.getUnreadBytes() > unreadBytes }, time.Minute, time.Millisecond)
				}
			}

			sendResetAt("before the frame")
			exchange.MarkOutput()
			exchange.StartStream(nil)
			exchange.WriteChunk([]byte("content"))
			sendResetAt("before the write")
			exchange.Flush()
			sendResetAt("after the write")
			assert.NoError(t, c.WritePing(false, [8]byte{}))
			close(unblock)
			<-f.handler.disconnects
			require.Equal(t, resetTime != "after the write", exchange.IsMarkedOutputLost())
		})
	}
}
