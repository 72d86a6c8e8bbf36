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

const (
	// maxStoreReadBlocks bounds the memory of one StoreRead.
	maxStoreReadBlocks = 16
	// MinStoreTimeout is the least time for which a fetch waits for stores that make no progress.
	MinStoreTimeout = lookupFetchTimeout
)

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
	// isActive says that the stores have replaced the worker, and isAbsent that they have answered without the result.
	isActive, isAbsent bool
	// isFinal says that the fetch ends if the stores lack the result, and otherwise it returns to the worker.
	isFinal bool
	// readID is that of the unanswered StoreRead, or 0.
	readID uint64
	// progressAt is the uptime since which the fetch has waited for the stores, and retryAt that of its next read.
	progressAt, retryAt time.Duration
}

// beginStoreFetch reports whether a shared store may have the request's result.
func (f *resultFetcher) beginStoreFetch(request *Request, isFinal bool) bool {
	if request.Status.Outcome.Cause != protocol.CodeNone ||
		len(f.catalog.ListSharedResultStores(request.Status.Window)) == 0 {
		return false
	}
	f.calls.unlink(request)
	request.call.fetch.store = storeFetch{isActive: true, isFinal: isFinal, progressAt: f.uptime}
	f.requests.addWaiting(request)
	f.tickStoreFetch(request)
	return true
}

// bypassSilentWorker begins a store fetch instead of waiting for a worker that may be gone. While the stores fail,
// they and the worker take turns.
func (f *resultFetcher) bypassSilentWorker(request *Request, worker *catalog.Worker) bool {
	fetch := &request.call.fetch
	isDue := fetch.store.retryAt == 0 || f.uptime >= max(fetch.store.retryAt, fetch.lastReceivedAt+lookupFetchTimeout)
	// A live worker may be out of this gateway's reach, and a verification restarts the fetch.
	return worker != nil && (worker.Liveness != catalog.Live || request.Delivery.isInStore()) &&
		!fetch.store.isAbsent && isDue && f.beginStoreFetch(request, false)
}

// tickStoreFetch reads as much as the client has room for. Waiting for the client does not count toward the timeout.
func (f *resultFetcher) tickStoreFetch(request *Request) {
	fetch, room := &request.call.fetch.store, f.output.GetOutputRoom(request)
	timeout := maxFetchTimeout
	if request.isRepeatable() || !fetch.isFinal {
		timeout = MinStoreTimeout
	}
	switch {
	case fetch.readID == 0 && room <= 0:
		fetch.progressAt = f.uptime
	case f.uptime-fetch.progressAt >= timeout:
		f.endStoreFetch(request, true)
	case fetch.readID == 0 && f.uptime >= fetch.retryAt:
		fetch.readID = f.calls.newHandle()
		f.output.ReadResultStore(StoreRead{
			Handle: request.Attempt.Handle,
			ID:     fetch.readID,
			URLs:   f.catalog.ListSharedResultStores(request.Status.Window),
			Name: resultstore.Name{Window: request.Status.Window, Tenant: request.Attempt.Tenant, Shard: request.Shard,
				Ticket: request.Status.Decision},
			FirstBlock: request.Delivery.StreamedBytes / protocol.OutputBlockBytes,
			BlockCount: min(max(room/protocol.OutputBlockBytes, 1), maxStoreReadBlocks),
		})
	}
}

// endStoreFetch follows a read without output. hasFailed says that a store may still have the result.
func (f *resultFetcher) endStoreFetch(request *Request, hasFailed bool) {
	call := &request.call
	call.fetch.store.isActive, call.fetch.store.readID = false, 0
	if call.fetch.store.isFinal {
		request.Delivery.setUnavailable(request.Delivery.IsOutputUnavailable || hasFailed)
		f.tickets.finishRequest(request, EndAnswered)
	} else {
		call.fetch.store.isAbsent, call.fetch.store.retryAt = !hasFailed, f.uptime+lookupFetchTimeout
		f.startFetch(request)
	}
}

// findStoreReader returns the request that waits for read, or nil.
func (f *resultFetcher) findStoreReader(read *StoreRead) *Request {
	request := f.requests.find(read.Handle)
	if request == nil || request.phase != phaseFetching || request.call.fetch.store.readID != read.ID {
		return nil
	}
	return request
}

// HandleStoreProgress reports whether a request still waits for read. hasProgressed says that its stores have sent
// data since the previous call, which restarts the request's timeout.
func (w *WorkerClient) HandleStoreProgress(now time.Duration, read *StoreRead, hasProgressed bool) (isNeeded bool) {
	w.setTime(now)
	request := w.fetcher.findStoreReader(read)
	if request != nil && hasProgressed {
		request.call.fetch.store.progressAt = w.uptime
	}
	return request != nil
}

func (f *resultFetcher) handleStoreRead(read *StoreRead, output resultstore.Output, err error) {
	request := f.findStoreReader(read)
	if request == nil {
		return
	}
	fetch := &request.call.fetch.store
	fetch.readID = 0
	if err == nil {
		request.Delivery.markInStore()
	}
	switch isAbsent := errors.Is(err, resultstore.ErrAbsent); {
	case err == nil && request.mayBeCredited(f.now):
		f.tickets.verifyStatus(request, protocol.ReadFailureNone)
	case err == nil:
		fetch.progressAt = f.uptime
		f.reader.deliverBlocks(request, read.FirstBlock*protocol.OutputBlockBytes, output)
		if request.Delivery.HasOutput {
			request.Delivery.setUnavailable(false)
			f.tickets.finishRequest(request, EndAnswered)
		} else {
			f.tickStoreFetch(request)
		}
	case isAbsent || request.isRepeatable() || !fetch.isFinal:
		f.endStoreFetch(request, !isAbsent)
	default:
		fetch.retryAt = f.uptime + silentRedialDelay
	}
}
