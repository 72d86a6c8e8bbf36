package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// The body exceeds the socket's receive buffer, so its end arrives only after the pause.
func TestLargeBodyThatWaitedForAPausedGatewayCountsInTheWindowOfItsHead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	conn, err := net.Dial("tcp", c.getNode(t, "gateway-1").Address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	require.NoError(t, c.SignalNode("gateway-1", syscall.SIGSTOP))
	time.Sleep(200 * time.Millisecond) // The signal is asynchronous.
	body := formatImageChat(900_000)
	go func() {
		_, _ = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
			chatPath, c.GetFile().APIKeys["acme"], len(body), body)
	}()
	time.Sleep(2500 * time.Millisecond)
	resumeWindow := time.Now().Unix()
	require.NoError(t, c.SignalNode("gateway-1", syscall.SIGCONT))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	window, err := strconv.ParseInt(response.Header.Get("Floorguard-Window"), 10, 64)
	require.NoError(t, err, response.Status)
	require.Less(t, window, resumeWindow)
}
