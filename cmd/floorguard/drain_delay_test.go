package main

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestIdleConnectionIsServedDuringTheDrainDelay(t *testing.T) {
	c := startDev(t, t.TempDir())
	node := c.file.ListNodes(pki.RoleGateway)[0]
	c.stopNode(node)
	c.startNode(node, "--drain-delay", "5m")
	processID := c.file.FindNode(node.Name).PID
	defer func() { _ = syscall.Kill(processID, syscall.SIGKILL) }()
	conn, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	reader := bufio.NewReader(conn)
	apiKey := c.createKey("key", "create", "acme").Secret
	c.waitForKey(apiKey, http.StatusOK)
	listModels := func() (isClosing bool) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/v1/models", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+apiKey)
		require.NoError(t, request.Write(conn))
		response, err := http.ReadResponse(reader, request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Close
	}
	require.False(t, listModels())

	require.NoError(t, syscall.Kill(processID, syscall.SIGTERM))
	require.Eventually(t, func() bool { return !isReady(node) }, waitTimeout, pollInterval)
	time.Sleep(2 * time.Second) // After the delay, an idle connection is closed within 750 ms.
	require.True(t, listModels())
}
