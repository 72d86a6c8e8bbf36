package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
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

func TestTransferWithADamagedBlockEndsAlthoughItsWorkerHasStopped(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	worker := *h.state.GetWorker(1)
	worker.Liveness, worker.Health = catalog.Lost, protocol.WorkerStopping
	h.publish(
		catalog.Change{ResultStores: []catalog.ResultStore{{URL: "s3://results"}}, Workers: []catalog.Worker{worker}},
	)
	h.update(h.submit(request), unsettledOnWorker1)
	h.answerStoreRead(t, newOutput(40*blockBytes), nil)
	for request.phase == phaseFetching {
		if len(h.storeReads) > 0 {
			h.answerStoreRead(t, newOutput(40*blockBytes), resultstore.ErrDamaged)
		} else {
			h.runFor(time.Second)
		}
	}
	require.Equal(t, protocol.ReadUnavailable, request.settlement.readFailure, "the fetch would start again")
}

func TestFetchThatHasWaitedForALiveWorkerResumesAtTheStore(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	h.publish(catalog.Change{ResultStores: []catalog.ResultStore{{URL: "s3://results"}}})
	request.Attempt.GeneratedID = true
	handle := h.submit(request)
	h.update(handle, unsettledOnWorker1)
	h.runFor(maxFetchTimeout + time.Second)
	h.answerStoreRead(t, []byte("answer"), nil)
	require.Equal(t, phaseVerifying, request.phase)
	h.runFor(protocol.SessionHeartbeatInterval)
	h.update(handle, unsettledOnWorker1)
	require.Len(t, h.storeReads, 1)
}

func TestFetchFromAWorkerWhoseLoadHangsReachesItsTimeout(t *testing.T) {
	h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
	request.Attempt.GeneratedID = true
	h.update(h.submit(request), unsettledOnWorker1)
	link := h.connectWorker()
	for request.phase == phaseFetching {
		for _, read := range h.reads {
			h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: read.Handle, Kind: protocol.ChunkWrongWorker})
		}
		h.reads = nil
		if request.phase == phaseFetching {
			h.runFor(100 * time.Millisecond)
		}
	}
	require.Equal(t, protocol.ReadUnavailable, request.settlement.readFailure, "the fetch would start again")
}
