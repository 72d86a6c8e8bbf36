package results_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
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
