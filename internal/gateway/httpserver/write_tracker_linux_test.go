package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteIsCompleteOnlyOnceTheClientHasAcknowledgedIt(t *testing.T) {
	const bodyBytes = 512 << 10 // It exceeds the client's receive window, and fits the server's send buffer.
	for _, expected := range []WriteState{WriteComplete, WriteFailed} {
		f, exchanges := startTrackingServer(t)
		c := f.connect(formatPost("/hold", "", ""))
		exchange := <-exchanges
		tracker := exchange.TrackWrite()
		exchange.WriteResponse(http.StatusOK, nil, make([]byte, bodyBytes))
		exchange.Flush()
		require.Never(t, func() bool { return tracker.GetState() != WritePending }, 100*time.Millisecond, time.Millisecond)
		if expected == WriteFailed {
			require.NoError(t, tracker.socket.Close())
		} else {
			response, err := http.ReadResponse(c.reader, nil)
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
		requireWriteEnd(t, tracker, expected)
	}
}
