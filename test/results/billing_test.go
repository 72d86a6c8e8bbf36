package results_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

const (
	// With slowServiceTimeMS a stream's tokens are about 200 ms apart.
	slowServiceTimeMS = 4000
	streamTokenCount  = 50
)

// leaveBeforeOutput sends a stream's request and disconnects before its first token.
func (c cluster) leaveBeforeOutput(request call) {
	ctx, cancel := context.WithTimeout(c.Context(), 80*time.Millisecond)
	defer cancel()
	_, err := c.open(ctx, request) //nolint:bodyclose // There is no response.
	require.ErrorIs(c, err, context.DeadlineExceeded)
}

// readEvents opens a stream and returns after eventCount events.
func (c cluster) readEvents(request call, eventCount int) (leave func()) {
	response, err := c.open(c.Context(), request)
	require.NoError(c, err)
	require.Equal(c, http.StatusOK, response.StatusCode)
	lines := bufio.NewScanner(response.Body)
	for range 2 * eventCount {
		require.True(c, lines.Scan())
	}
	return func() { _ = response.Body.Close() }
}

func (c cluster) cancelRequest(key string) reply {
	request := newLookup(second, assured, key)
	request.method = http.MethodDelete
	return c.send(request, nil)
}

// replaceLeader kills the shard's leader and restarts it.
func (c cluster) replaceLeader() {
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(c, err)
	defer client.Close()
	var leader string
	require.Eventually(c, func() bool {
		status, err := client.GetStatus(c.Context())
		if err != nil {
			return false
		}
		leader = status.Shards[0].Leader
		for _, replica := range status.Shards[0].Replicas {
			if replica.State != "voter" {
				return false
			}
		}
		return leader != ""
	}, waitTimeout, 20*time.Millisecond)
	require.NoError(c, c.KillNode(leader))
	require.NoError(c, c.RestartNode(leader))
}

func TestCancellationIsBilledByDeliveredOutput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, slowServiceTimeMS)
	for round, disturb := range []func(){func() {}, c.replaceLeader} {
		unread, read, retried := fmt.Sprint("unread-", round), fmt.Sprint("read-", round), fmt.Sprint("retried-", round)
		c.leaveBeforeOutput(newStream(first, unread, streamTokenCount))
		c.leaveBeforeOutput(newStream(first, retried, streamTokenCount))
		leaveRead := c.readEvents(newStream(first, read, streamTokenCount), 3)
		leaveRetry := c.readEvents(newStream(second, retried, streamTokenCount), 3)
		disturb()
		leaveRetry()

		for key, isBilled := range map[string]bool{unread: false, read: true} {
			status := c.cancelRequest(key)
			assert.Equal(t, "cancelled", status.get("error.code").Str, status)
			assert.Equal(t, isBilled, status.get("billed").Bool(), status)
		}
		leaveRead()
		status := c.send(newLookup(first, assured, retried), nil)
		assert.Equal(t, "cancelled", status.get("error.code").Str, status)
		assert.True(t, status.get("billed").Bool(), status)
		assert.Less(t, status.get("usage.completion_tokens").Int(), int64(streamTokenCount))
		t.Logf("the retry that left was billed %d tokens", status.get("usage.completion_tokens").Int())
	}
}
