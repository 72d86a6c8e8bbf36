package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestAssuredTokensAreWrittenFirstAndEachConnectionOnce(t *testing.T) {
	var queue writeQueue
	bestEffort, assured, shared := new(httpserver.Conn), new(httpserver.Conn), new(httpserver.Conn)
	requireBatch := func(expected *httpserver.Conn) {
		t.Helper()
		queue.popBatch(1, 5)
		require.Len(t, queue.batch.clients, 1)
		require.Same(t, expected, queue.batch.clients[0])
	}
	for now := range time.Duration(3) {
		queue.push(now, bestEffort, protocol.BestEffort)
		queue.push(now, shared, protocol.BestEffort)
		queue.push(now+1, assured, protocol.Assured)
		queue.push(now+1, shared, protocol.Assured)
	}
	requireBatch(assured)
	requireBatch(shared)
	queue.push(5, assured, protocol.Assured)
	requireBatch(assured)
	require.Equal(t, time.Duration(10), queue.getDelay(10))
	requireBatch(bestEffort)
	requireBatch(shared)
	require.True(t, queue.isEmpty())
	require.Zero(t, queue.getDelay(10))

	queue.push(5, bestEffort, protocol.BestEffort)
	queue.push(6, assured, protocol.Assured)
	requireBatch(bestEffort) // The other is not yet due.
}
