package httpserver

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// trackedBodyBytes exceeds the kernel's buffers of a connection.
const trackedBodyBytes = 24 << 20

func startTrackingServer(t *testing.T) (*fixture, chan Exchange) {
	exchanges := make(chan Exchange, 1)
	return startServerWithLimit(t, time.Minute, 8, func(server *Server) {
		server.Handler = capturingHandler{server.Handler.(*echoHandler), exchanges}
		server.MaxAccountOutputBytes = 2 * trackedBodyBytes
	}), exchanges
}

func writeTrackedResponse(t *testing.T, exchange Exchange) *WriteTracker {
	tracker := exchange.TrackWrite()
	exchange.WriteResponse(http.StatusOK, nil, make([]byte, trackedBodyBytes))
	require.Equal(t, WritePending, tracker.GetState())
	exchange.Flush()
	require.Equal(t, WritePending, tracker.GetState())
	return tracker
}

func requireWriteEnd(t *testing.T, tracker *WriteTracker, expected WriteState) {
	require.Eventually(t, func() bool { return tracker.GetState() != WritePending }, 10*time.Second, time.Millisecond)
	require.Equal(t, expected, tracker.GetState())
}

func TestWriteIsCompleteOnlyOnceTheKernelHasTheResponse(t *testing.T) {
	f, exchanges := startTrackingServer(t)
	c := f.connect(formatPost("/hold", "", "") + formatPost("/hold", "", ""))
	first := writeTrackedResponse(t, <-exchanges)
	_, err := io.CopyN(io.Discard, c.reader, trackedBodyBytes)
	require.NoError(t, err)
	second := writeTrackedResponse(t, <-exchanges)
	requireWriteEnd(t, first, WriteComplete)
	require.NoError(t, c.Close())
	requireWriteEnd(t, second, WriteFailed)
}

func TestHTTP2WriteIsCompleteOnlyAfterItsLastFrame(t *testing.T) {
	f, exchanges := startTrackingServer(t)
	c := f.connectHTTP2()
	id := c.sendHeader("/hold", true)
	tracker := writeTrackedResponse(t, <-exchanges)
	require.NoError(t, c.WriteRSTStream(id, http2.ErrCodeCancel))
	requireWriteEnd(t, tracker, WriteFailed)

	id = c.sendHeader("/hold", true)
	tracker = writeTrackedResponse(t, <-exchanges)
	require.NoError(t, c.WriteWindowUpdate(id, trackedBodyBytes))
	for isLast := false; !isLast; {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		isLast = frame.Header().StreamID == id && frame.Header().Flags.Has(http2.FlagDataEndStream)
	}
	requireWriteEnd(t, tracker, WriteComplete)
}

func TestTrackedResponseIsNotWrittenToAClientThatHasLeft(t *testing.T) {
	f, exchanges := startTrackingServer(t)
	c := f.connect(formatPost("/hold", "", ""))
	exchange := <-exchanges
	tracker := exchange.TrackWrite()
	exchange.GetConn().mutex.Lock() // The server cannot act on the FIN.
	require.NoError(t, c.Conn.(*net.TCPConn).CloseWrite())
	require.Eventually(t, func() bool { return !exchange.ConfirmClient() }, 10*time.Second, time.Millisecond)
	*exchange.GetConn().appendHeadLocked(http.StatusOK, nil) = []byte("response")
	exchange.GetConn().endLocked()
	exchange.GetConn().flushLocked()
	exchange.GetConn().mutex.Unlock()
	require.Equal(t, WriteUnsent, tracker.GetState())
	received, _ := io.ReadAll(c.reader)
	require.Empty(t, received)
}

func TestHTTP2ResponseWithoutADataFrameIsUnsent(t *testing.T) {
	f, exchanges := startTrackingServer(t)
	c := f.connectHTTP2()
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	id := c.sendHeader("/hold", true)
	tracker := writeTrackedResponse(t, <-exchanges)
	require.NoError(t, c.WriteRSTStream(id, http2.ErrCodeCancel))
	requireWriteEnd(t, tracker, WriteUnsent)
}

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
