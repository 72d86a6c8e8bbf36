package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestWriteIsCompleteOnlyOnceTheClientHasAcknowledgedIt(t *testing.T) {
	const reason = "a response that the client has not received is complete"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, exchanges := startTrackingServer(t)
		f.connect(formatPost("/hold", "", ""))
		exchange := <-exchanges
		tracker := exchange.TrackWrite()
		exchange.WriteResponse(http.StatusOK, nil, make([]byte, 512<<10)) // It fits the server's send buffer.
		exchange.Flush()
		require.Never(t, func() bool { return tracker.GetState() == WriteComplete }, time.Second, time.Millisecond, reason)
	})
}
