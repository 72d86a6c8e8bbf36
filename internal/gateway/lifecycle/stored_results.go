package lifecycle

import (
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
)

// A fetch asks the ticket's worker, which has its results in memory. It reads the shared result stores when that worker
// misses heartbeats, and before it ends without output.

// maxStoreReadBlocks bounds the memory of one StoreRead.
const maxStoreReadBlocks = 16

// StoreRead asks for blocks of a result, from the first of the stores that has it.
type StoreRead struct {
	// Handle is the Attempt.Handle of the request, and ID distinguishes its reads.
	Handle, ID uint64
	URLs       []string
	Name       resultstore.Name
	FirstBlock uint64
	BlockCount int
}

// storeFetch is the state of a fetch that reads the shared stores.
type storeFetch struct {
	// isActive says that the stores have replaced the worker, and hasBegun that they have done so at any time.
	isActive, hasBegun bool
	// isFinal says that the fetch ends if the stores lack the result, and otherwise it returns to the worker.
	isFinal bool
	// readID is that of the unanswered StoreRead, or 0.
	readID uint64
	// progressAt is the uptime since which the fetch has waited for the stores, and retryAt that of its next read.
	progressAt, retryAt time.Duration
}

// beginStoreFetch reports whether a shared store may have the request's result.
func (w *WorkerClient) beginStoreFetch(request *Request, isFinal bool) bool {
	if request.Status.Outcome.Cause != protocol.CodeNone ||
		len(w.catalog.ListSharedResultStores(request.Status.Window)) == 0 {
		return false
	}
	w.unlinkCall(request)
	request.call.store = storeFetch{isActive: true, hasBegun: true, isFinal: isFinal, progressAt: w.uptime}
	w.machine.addWaiting(request)
	w.tickStoreFetch(request)
	return true
}

// bypassSilentWorker begins a store fetch, once, instead of waiting for a worker that may be gone.
func (w *WorkerClient) bypassSilentWorker(request *Request, worker *catalog.Worker) bool {
	return worker != nil && worker.Liveness != catalog.Live && !request.call.store.hasBegun &&
		w.beginStoreFetch(request, false)
}

// finishFetch ends a fetch for which the worker has given no output. isUnavailable says that it may still have it.
func (w *WorkerClient) finishFetch(request *Request, isUnavailable bool) {
	request.IsOutputUnavailable = isUnavailable
	if !w.beginStoreFetch(request, true) {
		w.machine.finishRequest(request, EndAnswered)
	}
}

// tickStoreFetch reads as much as the client has room for. Waiting for the client does not count toward the timeout.
func (w *WorkerClient) tickStoreFetch(request *Request) {
	fetch, room := &request.call.store, w.output.GetOutputRoom(request)
	timeout := maxFetchTimeout
	if request.isRepeatable() || !fetch.isFinal {
		timeout = lookupFetchTimeout
	}
	switch {
	case fetch.readID == 0 && room <= 0:
		fetch.progressAt = w.uptime
	case w.uptime-fetch.progressAt >= timeout:
		w.endStoreFetch(request, true)
	case fetch.readID == 0 && w.uptime >= fetch.retryAt:
		w.lastCall++
		fetch.readID = w.lastCall
		w.output.ReadResultStore(StoreRead{
			Handle: request.Attempt.Handle,
			ID:     fetch.readID,
			URLs:   w.catalog.ListSharedResultStores(request.Status.Window),
			Name: resultstore.Name{Window: request.Status.Window, Tenant: request.Attempt.Tenant, Shard: request.Shard,
				Ticket: request.Status.Decision},
			FirstBlock: request.StreamedBytes / protocol.OutputBlockBytes,
			BlockCount: min(max(room/protocol.OutputBlockBytes, 1), maxStoreReadBlocks),
		})
	}
}

// endStoreFetch follows a read without output. hasFailed says that a store may still have the result.
func (w *WorkerClient) endStoreFetch(request *Request, hasFailed bool) {
	call := &request.call
	call.store.isActive, call.store.readID = false, 0
	if call.store.isFinal {
		request.IsOutputUnavailable = request.IsOutputUnavailable || hasFailed
		w.machine.finishRequest(request, EndAnswered)
	} else {
		w.startCall(request)
	}
}

// HandleStoreRead takes the answer to Output.ReadResultStore. err is resultstore.ErrAbsent only if every store says so.
func (m *Machine) HandleStoreRead(now time.Duration, read *StoreRead, output resultstore.Output, err error) {
	m.setTime(now)
	request, w := m.FindRequest(read.Handle), &m.Workers
	if request == nil || request.phase != phaseFetching || request.call.store.readID != read.ID {
		return
	}
	fetch := &request.call.store
	fetch.readID = 0
	switch isAbsent := errors.Is(err, resultstore.ErrAbsent); {
	case w.mayBeCredited(request):
		m.verifyStatus(request, protocol.ReadFailureNone)
	case err == nil:
		fetch.progressAt = w.uptime
		w.deliverBlocks(request, read.FirstBlock*protocol.OutputBlockBytes, output)
		if request.HasOutput {
			request.IsOutputUnavailable = false
			m.finishRequest(request, EndAnswered)
		} else {
			w.tickStoreFetch(request)
		}
	case isAbsent || request.isRepeatable() || !fetch.isFinal:
		w.endStoreFetch(request, !isAbsent)
	default:
		fetch.retryAt = w.uptime + silentRedialDelay
	}
}

// deliverBlocks passes on as much of output, which begins at offset, as the client has room for.
func (w *WorkerClient) deliverBlocks(request *Request, offset uint64, output resultstore.Output) {
	if !request.isStreamed() && output.Length <= protocol.OutputBlockBytes {
		request.Response, request.HasOutput = output.Blocks[0], true
		return
	}
	for _, block := range output.Blocks {
		for len(block) > 0 {
			data := block
			if maxBytes := w.output.GetMaxChunkBytes(request); maxBytes != 0 {
				data = block[:min(len(block), maxBytes)]
			}
			end := offset + uint64(len(data))
			// The store does not record where a stream's generated content begins.
			w.deliverChunk(request, &protocol.Chunk{Offset: offset, RemainingBytes: output.Length - end, Data: data,
				HasContent: request.isStreamed()})
			offset, block = end, block[len(data):]
		}
	}
	request.HasOutput = request.StreamedBytes == output.Length
}
