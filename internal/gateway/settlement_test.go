package gateway_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestSettlement(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1, ServiceTimeMS: 1})
	t.Run("departed asynchronous client", func(t *testing.T) { testDepartedAsyncClient(t, c) })
	t.Run("replay after a refusal", func(t *testing.T) { testReplayAfterRefusal(t, c) })
}

const shortChat = `{"model":"sim","messages":[{"role":"user","content":"Hello"}]}`

// The gateway finds the decisions and the disconnects together, and reads its guards first.
func testDepartedAsyncClient(t *testing.T, c *cluster) {
	signalNode := func(name string, signal syscall.Signal) {
		require.NoError(t, c.SignalNode(name, signal))
		time.Sleep(10 * time.Millisecond)
	}
	c.send(t, http.StatusOK, call{tenant: "hobby", body: shortChat})
	require.NoError(t, c.SignalNode("guard-1", syscall.SIGSTOP))
	var connections []net.Conn
	for range 5 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(c.getNode(t, "gateway-1").URL, "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n"+
			"Prefer: respond-async\r\nContent-Length: %d\r\n\r\n%s", chatPath, c.GetFile().APIKeys["acme"], len(shortChat), shortChat)
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	time.Sleep(5 * time.Millisecond)
	signalNode("gateway-1", syscall.SIGSTOP)
	signalNode("guard-1", syscall.SIGCONT)
	maxBilledCount := 1
	for _, connection := range connections {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
		if _, err := connection.Read(make([]byte, 1)); err == nil { // The signals came late.
			maxBilledCount++
		}
		require.NoError(t, connection.Close())
	}
	signalNode("gateway-1", syscall.SIGCONT)

	accepted := c.send(t, http.StatusAccepted, call{body: shortChat, async: true})
	result := c.send(t, http.StatusOK, call{method: http.MethodGet, path: accepted.Header.Get("Location") + "?wait=30s"})
	require.Equal(t, "completed", result.getField("state"))
	records := c.runCommand(t, "audit", "export", "--tenant", "acme")
	require.LessOrEqual(t, strings.Count(records, `"billed":true`), maxBilledCount, records)
}

func testReplayAfterRefusal(t *testing.T, c *cluster) {
	body := `{"model":"latest","stream":true,"messages":[{"role":"user","content":"Hello"}]}`
	stream := call{tenant: "hobby", id: "stream", body: body}
	c.applyFile(t, "models: [{name: latest, routes: {sim: 1}}]")
	waitUntil(t, func() bool { return c.sendOnce(t, stream).StatusCode == http.StatusOK })
	original := c.send(t, http.StatusOK, stream)
	for _, refusal := range []struct {
		file   string
		status int
	}{
		{"models: [{name: latest, routes: {sim: 1}, tenants: [acme]}]", http.StatusNotFound},
		{"tenants: [{name: hobby, suspended: true}]", http.StatusForbidden},
	} {
		c.applyFile(t, refusal.file)
		attemptCount := 0
		waitUntil(t, func() bool {
			attemptCount++
			id := fmt.Sprint("new-", refusal.status, "-", attemptCount)
			return c.sendOnce(t, call{tenant: "hobby", id: id, body: body}).StatusCode == refusal.status
		})
		require.Equal(t, original.body, c.send(t, http.StatusOK, stream).body)
		c.send(t, refusal.status, call{tenant: "hobby", id: "stream", body: body + " "})
	}
}

func TestStreamIsReplayedAfterItsSizeLimitWasLowered(t *testing.T) {
	const reason = "the replay of a billed stream is refused"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1, ServiceTimeMS: 1})
		stream := call{tenant: "hobby", id: "stream", body: formatChat(1, true) + strings.Repeat(" ", 2000)}
		c.send(t, http.StatusOK, stream)
		require.NoError(t, c.KillNode("gateway-1"))
		require.NoError(t, c.RestartNode("gateway-1", "--max-request-bytes", "1000"))
		waitUntil(t, func() bool {
			response, err := c.open(t.Context(), t, call{tenant: "hobby", body: shortChat})
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		require.NotEqual(t, http.StatusRequestEntityTooLarge, c.sendOnce(t, stream).StatusCode, reason)
	})
}
