package lifecycle

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

var errStoreOutage = errors.New("the store does not answer")

// startFetchWithStore begins a fetch from a worker with that liveness, in a cluster that has a shared store.
func startFetchWithStore(t *testing.T, liveness catalog.Liveness) (*harness, *Request) {
	h := newHarness(t, 1, RouteAuto)
	worker := *h.state.GetWorker(1)
	worker.Liveness = liveness
	h.publish(
		catalog.Change{ResultStores: []catalog.ResultStore{{URL: "s3://results"}}, Workers: []catalog.Worker{worker}},
	)
	return h, h.startFetch(newRequest(assuredTenant))
}

// answerStoreRead answers the only pending read with a range of stored, or with err.
func (h *harness) answerStoreRead(t *testing.T, stored []byte, err error) {
	t.Helper()
	require.Len(t, h.storeReads, 1)
	read := h.storeReads[0]
	h.storeReads = nil
	blocks := slices.Collect(slices.Chunk(stored, protocol.OutputBlockBytes))[read.FirstBlock:]
	output := resultstore.Output{Blocks: blocks[:min(len(blocks), read.BlockCount)], Length: uint64(len(stored))}
	h.Workers.HandleStoreRead(h.time, &read, output, err)
}

func TestLiveWorkerServesItsResultWithoutTheStore(t *testing.T) {
	h, request := startFetchWithStore(t, catalog.Live)
	h.answerRead(h.connectWorker(), []byte("answer"))
	require.Equal(t, "answer", string(request.Delivery.Response))
	require.Empty(t, h.storeReads)
}

func TestResultIsAbsentOnlyIfTheWorkerAndTheStoreSaySo(t *testing.T) {
	for _, err := range []error{nil, resultstore.ErrAbsent, errStoreOutage} {
		h, request := startFetchWithStore(t, catalog.Live)
		link := h.connectWorker()
		h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: h.reads[0].Handle, Kind: protocol.ChunkExpired})
		require.Empty(t, h.finished)
		h.answerStoreRead(t, []byte("answer"), err)
		require.Len(t, h.finished, 1)
		require.Equal(t, err == nil, request.Delivery.HasOutput, err)
		require.Equal(t, errors.Is(err, errStoreOutage), request.Delivery.IsOutputUnavailable, err)
	}
}

func TestSilentWorkerIsAskedIfTheStoreLacksTheResult(t *testing.T) {
	h, request := startFetchWithStore(t, catalog.Silent)
	h.answerStoreRead(t, nil, resultstore.ErrAbsent)
	h.answerRead(h.connectWorker(), []byte("answer"))
	require.Equal(t, "answer", string(request.Delivery.Response))
}

func TestResultOfALostWorkerIsUnavailableIfTheStoreLacksItOrHangs(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		h, request := startFetchWithStore(t, catalog.Lost)
		for range 100 {
			if !hangs && len(h.storeReads) > 0 {
				h.answerStoreRead(t, nil, resultstore.ErrAbsent)
			}
			h.runFor(100 * time.Millisecond)
		}
		require.Len(t, h.finished, 1)
		require.True(t, request.Delivery.IsOutputUnavailable)
	}
}

func TestLargeStoredResultFollowsItsClientAndSurvivesAnError(t *testing.T) {
	h, request := startFetchWithStore(t, catalog.Live)
	stored, link := newOutput(40*blockBytes+5), h.connectWorker()
	h.Workers.HandleChunk(h.time, link, &protocol.Chunk{Handle: h.reads[0].Handle, Kind: protocol.ChunkExpired})
	h.answerStoreRead(t, stored, nil)
	h.isClientFull = true
	h.answerStoreRead(t, stored, nil)
	h.runFor(2 * maxFetchTimeout)
	require.Empty(t, h.storeReads)
	h.isClientFull = false
	h.runFor(time.Second)
	h.answerStoreRead(t, stored, errStoreOutage)
	h.runFor(time.Second)
	for len(h.finished) == 0 {
		h.answerStoreRead(t, stored, nil)
	}
	require.True(t, request.Delivery.HasOutput)
	require.Equal(t, string(stored), string(h.stream))
}

func TestClientThatLeavesDuringAStoredStreamEarnsNoCredit(t *testing.T) {
	for _, isKeyless := range []bool{false, true} {
		h, request := newHarness(t, 1, RouteAuto), newRequest(assuredTenant)
		worker := *h.state.GetWorker(1)
		worker.Liveness = catalog.Lost
		h.publish(
			catalog.Change{ResultStores: []catalog.ResultStore{{URL: "s3://results"}}, Workers: []catalog.Worker{worker}},
		)
		request.Attempt.Stream, request.Attempt.GeneratedID = true, isKeyless
		h.update(h.submit(request), unsettledOnWorker1)
		h.answerStoreRead(t, newOutput(40*blockBytes), nil)
		require.NotEmpty(t, h.stream)
		h.Abandon(h.time, request)
		h.runFor(protocol.SessionHeartbeatInterval)
		items := h.takeItems()
		require.Empty(t, items.Undelivered)
		require.Equal(t, onlyTicket, items.Delivered)
	}
}
