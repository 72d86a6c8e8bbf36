package results_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A client that closes with unread input sends RST, which does not acknowledge the content that it has read.
func TestContentReadBeforeAResetIsBilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 400)
	for index := range 5 {
		request := newStream(first, fmt.Sprint(index), 2000)
		request.path = "/v1/completions" // Its first event has content.
		request.body = `{"model":"sim","stream":true,"max_tokens":2000,"prompt":"a"}`
		request.client = &http.Client{Transport: &http.Transport{}}
		trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			delayAcksAndResetOnClose(t, info.Conn.(*net.TCPConn))
		}}
		response, err := c.open(httptrace.WithClientTrace(context.Background(), trace), request)
		require.NoError(t, err)
		event, err := bufio.NewReader(response.Body).ReadString('\n')
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, event, `"text"`)

		time.Sleep(200 * time.Millisecond) // The gateway must see the reset before the DELETE.
		status := c.cancelRequest(request.key)
		require.Equal(t, "cancelled", status.get("error.code").Str, status)
		require.True(t, status.get("billed").Bool(), status)
	}
}

func delayAcksAndResetOnClose(t *testing.T, conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	require.NoError(t, errors.Join(err, conn.SetLinger(0)))
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0))
	}))
}

// An unread response fills the client's receive window, so its FIN acknowledges nothing of the stream. It has closed
// only its sending side, and reads that stream afterwards.
func TestContentReadAfterAHalfCloseIsBilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 40)
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096))
		})
	}}
	conn, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(c.GetFile().FindNode(first).URL, "http://"))
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	sendRequest := func(request call) {
		_, err := fmt.Fprintf(conn,
			"POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
			request.path, c.GetFile().APIKeys[assured], request.key, len(request.body), request.body)
		require.NoError(t, err)
		time.Sleep(time.Second)
	}
	sendRequest(newEmbeddings(assured, "unread", 3))
	sendRequest(newStream(first, "stream", 20_000))
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	time.Sleep(200 * time.Millisecond)
	received, err := io.ReadAll(conn)
	require.NoError(t, err)
	eventCount := strings.Count(string(received), `"content"`)
	require.Greater(t, eventCount, 1)

	status := c.cancelRequest("stream")
	require.Equal(t, "cancelled", status.get("error.code").Str, status)
	require.True(t, status.get("billed").Bool(), "the client read %d events: %s", eventCount, status)
}
