package gateway_test

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestOutageDoesNotLookLikeARateLimitOrAFreeKey(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	admitted := call{tenant: "hobby", id: "admitted", body: formatChat(1, false)}
	c.send(t, http.StatusOK, admitted)

	require.NoError(t, syscall.Kill(c.getNode(t, "worker-1").PID, syscall.SIGKILL))
	waitUntil(t, func() bool {
		return c.sendOnce(t, call{body: admitted.body}).getField("error.code") == "capacity_shortfall"
	})
	for _, id := range []string{"", "new-1", "", "new-2"} { // The gateway sheds the later ones by itself.
		refusal := c.sendOnce(t, call{tenant: "hobby", id: id, body: admitted.body})
		require.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode, refusal.body)
		require.Contains(t, refusal.body, "no live worker")
		require.Empty(t, refusal.Header.Get("Floorguard-Ticket-Unknown"))
	}

	require.NoError(t, syscall.Kill(c.getNode(t, "guard-1").PID, syscall.SIGKILL))
	refusal := c.sendOnce(t, admitted)
	require.Equal(t, "guard_unavailable", refusal.getField("error.code"))
	require.Equal(t, "true", refusal.Header.Get("Floorguard-Ticket-Unknown"))
}
