package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The time for which a fetch waits for a worker that does not answer. The client is then told to ask again.
const (
	// lookupFetchTimeout also applies to any request whose worker has failed.
	lookupFetchTimeout = 2 * time.Second
	// repeatableFetchTimeout is for a client that can repeat its request, perhaps on a gateway that reaches the worker.
	repeatableFetchTimeout = 5 * time.Second
	// maxFetchTimeout is for a client that has no Idempotency-Key, or has received a part of the output.
	maxFetchTimeout = time.Minute
)

// resultFetcher finds the output of a closed ticket, on its worker or in a shared result store.
type resultFetcher struct {
	*environment
	requests *requestTable
	calls    *dispatcher
	reader   *outputReader
	tickets  ticketOwner
}

// fetchState is that of a request in phaseFetching.
type fetchState struct {
	// lastReceivedAt is the uptime at which the fetch last received a frame.
	lastReceivedAt time.Duration
	// isWrongWorker says that another process answered.
	isWrongWorker bool
	store         storeFetch
}

func newResultFetcher(env *environment, requests *requestTable, calls *dispatcher, reader *outputReader,
	tickets ticketOwner,
) resultFetcher {
	return resultFetcher{env, requests, calls, reader, tickets}
}

// needsOutput reports whether the answer about a closed ticket includes output that a worker may have.
func needsOutput(r *Request) bool {
	outcome := &r.Status.Outcome
	if r.Delivery.HasOutput || r.client.isAbandoned() || r.Async || r.Status.Worker == 0 || r.Status.IsCredited {
		return false
	} else if r.Kind != KindExecute {
		return outcome.Cause == protocol.CodeNone && !r.Status.Stream || outcome.BackendStatus != 0
	}
	return outcome.Cause == protocol.CodeNone || outcome.BackendStatus != 0 && r.Delivery.StreamedBytes == 0
}

// handleOutcome is collectOutput for a held ticket. If its output is on the way, a Read would be redundant, so the
// request stays on its link. WorkerClient.HandleResult or the failure of that link then continues it.
func (f *resultFetcher) handleOutcome(request *Request) {
	if request.Status.Outcome.Cause == protocol.CodeNone && needsOutput(request) && request.call.awaitResult() {
		request.phase, request.call.fetch.lastReceivedAt = phaseFetching, f.uptime
		return
	}
	request.Timing.recordOutcome(f.now)
	f.collectOutput(request)
}

// collectOutput finishes a request whose ticket has closed, after fetching the output if it is missing.
func (f *resultFetcher) collectOutput(request *Request) {
	if !needsOutput(request) {
		f.tickets.finishRequest(request, EndAnswered)
		return
	}
	request.phase = phaseFetching
	f.calls.reset(request, 0)
	request.call.fetch.lastReceivedAt = f.uptime
	f.requests.addWaiting(request)
	f.startFetch(request)
}

// startFetch asks the ticket's worker, or the process that has replaced it.
func (f *resultFetcher) startFetch(request *Request) {
	id := request.Status.Worker
	worker := f.catalog.FindWorkerOrSuccessor(id)
	switch {
	case f.calls.awaitCatalog(request, worker):
	case worker == nil: // The catalog lists a worker until its request IDs have expired.
		f.finishFetch(request, f.catalog.IsSuccessorUnknown(id))
	case f.bypassSilentWorker(request, worker):
	default:
		link := f.calls.acquireLink(request, worker)
		if link == nil {
			f.handleFailure(request)
			return
		}
		if f.calls.attach(request, worker, link); link.isConnected() {
			f.writeFetch(request)
		}
	}
}

// writeFetch sends the first Read on the call's connected link.
func (f *resultFetcher) writeFetch(request *Request) {
	f.calls.assignHandle(request)
	f.reader.readOutput(request)
}

func (f *resultFetcher) handleReadAnswer(request *Request, chunk *protocol.Chunk) {
	request.call.fetch.isWrongWorker = chunk.Kind == protocol.ChunkWrongWorker
	if request.call.fetch.isWrongWorker { // The catalog does not show the restart yet.
		f.calls.unlink(request)
		f.calls.retry(request, silentRedialDelay)
		return
	}
	switch isExpired := f.reader.takeReadAnswer(request, chunk); {
	case request.Delivery.HasOutput:
		f.tickets.finishRequest(request, EndAnswered)
	case isExpired:
		f.finishFetch(request, false)
	default:
		f.reader.queueRead(request)
	}
}

// handleFailure handles a fetch whose link failed. No such failure proves that the output is gone: a firewall or
// a proxy resets and refuses connections just as the machine of a crashed worker does.
func (f *resultFetcher) handleFailure(request *Request) {
	worker := f.catalog.FindWorkerOrSuccessor(request.Status.Worker)
	if worker != nil && worker.Liveness == catalog.Lost && request.isRepeatable() {
		f.finishFetch(request, true)
	} else {
		f.calls.retry(request, f.calls.getRedialDelay(request))
	}
}

// isLostWithoutShutdown reports whether the guards have lost a worker and know of no graceful shutdown.
func isLostWithoutShutdown(worker *catalog.Worker) bool {
	return worker != nil && worker.Liveness == catalog.Lost && worker.Health != protocol.WorkerStopping
}

// tickFetch ends a fetch whose worker has been silent for too long.
// Waiting for the client or for a busy link is no silence.
func (f *resultFetcher) tickFetch(request *Request) {
	call, worker := &request.call, f.catalog.FindWorkerOrSuccessor(request.Status.Worker)
	if call.fetch.store.isActive {
		f.tickStoreFetch(request)
		return
	}
	if call.getHandle() != 0 && !call.fetch.isWrongWorker {
		call.fetch.lastReceivedAt = max(call.fetch.lastReceivedAt, call.getLink().getLastFrameTime())
	}
	timeout := maxFetchTimeout
	if request.isRepeatable() {
		timeout = repeatableFetchTimeout
	}
	if request.isRepeatable() && request.Kind != KindExecute || isLostWithoutShutdown(worker) {
		timeout = lookupFetchTimeout
	}
	switch {
	case f.uptime-call.fetch.lastReceivedAt >= timeout:
		f.finishFetch(request, true)
	case f.bypassSilentWorker(request, worker):
	case !call.isPending():
		f.reader.readOutput(request)
	case call.takeDueRetry(f.now):
		f.startFetch(request)
	}
}

// finishFetch ends a fetch for which the worker has given no output. isUnavailable says that it may still have it.
func (f *resultFetcher) finishFetch(request *Request, isUnavailable bool) {
	request.Delivery.setUnavailable(isUnavailable && !f.hasExpiredWithWorker(request))
	if !f.beginStoreFetch(request, true) {
		f.tickets.finishRequest(request, EndAnswered)
	}
}

// hasExpiredWithWorker reports whether the result was delivered or has outlived its retention, and only a removed
// worker could still have it. An unsettled one stays unavailable, which ends in its delivery or its credit.
func (f *resultFetcher) hasExpiredWithWorker(request *Request) bool {
	worker := f.catalog.FindWorkerOrSuccessor(request.Status.Worker)
	return !request.Status.IsUnsettled && worker != nil && worker.IsRemoved(f.catalog.Elapsed)
}
