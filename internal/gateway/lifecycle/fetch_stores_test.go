package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestSlowStoreReadHasNoTimeoutWhileItProgresses(t *testing.T) {
	h, request := startFetchWithStore(t, catalog.Lost)
	read := h.storeReads[0]
	for range 20 {
		h.runFor(time.Second)
		require.True(t, h.Workers.HandleStoreProgress(h.time, &read, true))
	}
	h.answerStoreRead(t, []byte("answer"), nil)
	require.Equal(t, "answer", string(request.Delivery.Response))
	require.False(t, h.Workers.HandleStoreProgress(h.time, &read, true))
}

func TestTransferReturnsToTheStoreSoonIfItsWorkerHasStopped(t *testing.T) {
	h, request := startFetchWithStore(t, catalog.Lost)
	worker, stored := *h.state.GetWorker(1), newOutput(40*blockBytes)
	worker.Health = protocol.WorkerStopping
	h.publish(catalog.Change{Workers: []catalog.Worker{worker}})
	h.answerStoreRead(t, stored, nil)
	h.answerStoreRead(t, stored, errStoreOutage)
	h.runFor(lookupFetchTimeout + time.Second)
	for len(h.finished) == 0 {
		h.answerStoreRead(t, stored, nil)
	}
	require.True(t, request.Delivery.HasOutput)
	require.Equal(t, string(stored), string(h.stream))
}
