package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func requireLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the state and the unacknowledged output of a socket")
	}
}

// readData returns the count of DATA bytes that it has read, which is at least minBytes.
func (c *frameClient) readData(minBytes int) (byteCount int) {
	for byteCount < minBytes {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		require.NotContains(c.t, []http2.FrameType{http2.FrameRSTStream, http2.FrameGoAway}, frame.Header().Type)
		if data, isData := frame.(*http2.DataFrame); isData {
			byteCount += len(data.Data())
		}
	}
	return byteCount
}

func TestHTTP2ClientHasTimeToReadWhatItHasBuffered(t *testing.T) {
	const windowBytes, byteCount = 16 * drainStepBytes, 40 * drainStepBytes
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes}))
	id := c.sendHeader(fmt.Sprint("/bytes/", byteCount), true)
	c.readData(windowBytes)
	h := f.listConnections()[0].http2.Load()

	h.sweepStreams(f.getElapsed() + 16*writeTimeout)
	require.NoError(t, c.WriteWindowUpdate(id, windowBytes))
	c.readData(windowBytes)

	h.sweepStreams(f.getElapsed() + 33*writeTimeout + time.Second)
	require.Equal(t, "CANCEL", c.readResult(id))
}

func TestHTTP2StreamThatWaitsForTheSocketIsNotReset(t *testing.T) {
	const byteCount = 20 << 20
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2 * byteCount}))
	c.sendHeader(fmt.Sprint("/bytes/", byteCount), true)
	conn := f.listConnections()[0]
	require.Eventually(t, conn.socket.hasBacklog, time.Minute, time.Millisecond)
	conn.http2.Load().sweepStreams(f.getElapsed() + 2*writeTimeout)
	c.readData(byteCount)
}

func TestHTTP2WindowUpdatesThatAnswerDataCostNoCredit(t *testing.T) {
	const byteCount, readBytes = 8 << 20, 256
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connectHTTP2()
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: byteCount}))
	id := c.sendHeader(fmt.Sprint("/bytes/", byteCount), true)
	c.readData(byteCount)
	var updates bytes.Buffer
	framer := http2.NewFramer(&updates, nil)
	for range byteCount / readBytes {
		require.NoError(t, framer.WriteWindowUpdate(0, readBytes))
		require.NoError(t, framer.WriteWindowUpdate(id, readBytes))
	}
	c.conn.send(updates.String())
	c.requireSuccess()
}

func TestClosingConnectionStaysOpenUntilItsResponseIsReceived(t *testing.T) {
	requireLinux(t)
	const byteCount = 1 << 20
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connect(formatPost(fmt.Sprint("/bytes/", byteCount), "Connection: close\r\n", ""))
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	lingerEnd := f.getElapsed() + lingerTimeout + 4*sweepInterval
	require.Eventually(t, func() bool { return f.getElapsed() > lingerEnd }, time.Minute, time.Millisecond)
	c.send("\r\n") // A closed socket would answer with RST, and discard its unsent output.
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, byteCount+len("."), len(body))
}

func TestDisconnectIsReportedAfterExtraInput(t *testing.T) {
	requireLinux(t)
	for name, extraInput := range map[string]string{
		"empty line":        "\r\n",
		"partial request":   "POST /",
		"pipelined request": formatPost("/hold", "", ""),
	} {
		t.Run(name, func(t *testing.T) {
			f := startServer(t, time.Minute)
			c := f.connect(formatPost("/hold", "", "") + extraInput)
			require.Eventually(t, func() bool {
				connections := f.listConnections()
				return len(connections) == 1 && connections[0].getListener() != nil
			}, time.Minute, time.Millisecond)
			require.NoError(t, c.Close())
			require.Eventually(t, func() bool { return f.GetConnectionCount() == 0 }, 10*time.Second, time.Millisecond)
			require.Len(t, f.handler.disconnects, 1)
		})
	}
}

func TestEmptyLineAfterARequestStartsNoReadTimeout(t *testing.T) {
	const readTimeout = time.Second
	f := startServer(t, readTimeout)
	c := f.connect(formatPost("/", "", "one") + "\r\n")
	c.requireResponse(200, "one")
	timeoutEnd := f.getElapsed() + readTimeout + 4*sweepInterval
	require.Eventually(t, func() bool { return f.getElapsed() > timeoutEnd }, time.Minute, time.Millisecond)
	c.send(formatPost("/", "", "two"))
	c.requireResponse(200, "two")
}

func TestSocketIsClosedOnlyAfterTheTimeToReadWhatWasReceived(t *testing.T) {
	const byteCount, stepCount = 22 << 20, 32
	f, _ := startHTTP2Server(t, time.Minute)
	c := f.connect(formatPost(fmt.Sprint("/bytes/", byteCount), "", ""))
	_, err := c.reader.Discard(2 * stepCount * drainStepBytes) // At least half of it is acknowledged.
	require.NoError(t, err)
	conn := f.listConnections()[0]
	require.Eventually(t, conn.socket.hasBacklog, time.Minute, time.Millisecond)
	start := f.getElapsed()
	now := start
	for ; !conn.socket.IsClosed(); now += sweepInterval {
		require.Less(t, now-start, 3*time.Hour, "a client that has stopped reading must be disconnected")
		conn.socket.checkWriteDeadline(now)
	}
	require.Greater(t, now-start, stepCount*writeTimeout)
}

func TestClientThatSendsAWholeRefusedBodyGetsTheResponse(t *testing.T) {
	const partCount, partBytes = 8, 4 << 20
	f := startServer(t, time.Minute)
	c := f.connect(fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", partCount*partBytes))
	part := string(make([]byte, partBytes))
	for range partCount { // One part in each sweep takes longer than lingerTimeout in all.
		c.send(part)
		sentAt := f.getElapsed()
		require.Eventually(t, func() bool { return f.getElapsed() > sentAt }, time.Minute, time.Millisecond)
	}
	c.requireResponse(413, "")
}
