package lifecycle

import (
	"slices"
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

// reading is the state of a call's Reads on its present link.
type reading struct {
	// nextOffset is that of the next Read, while pendingCount are unanswered.
	nextOffset   uint64
	pendingCount int
	// hasGap says that an answer was dropped, so the pending ones will be too.
	hasGap bool
	// hasLength says that a Read was answered, so a fetch knows the length of the output.
	hasLength bool
	isQueued  bool // in link.reads
}

// isBehind reports whether the client still needs output that the worker has.
func (r *Request) isBehind() bool {
	if r.abandoned || r.call.outputExpired {
		return false
	}
	return r.phase == phaseFetching || r.Attempt.Stream && r.StreamedBytes < r.OutputBytes
}

func (r *Request) getReadOffset() uint64 {
	if r.call.reading.pendingCount == 0 {
		return r.StreamedBytes
	}
	return max(r.call.reading.nextOffset, r.StreamedBytes)
}

// canRead reports whether the request has a range to ask for, and its client has room for that.
func (w *WorkerClient) canRead(request *Request) bool {
	reading := &request.call.reading
	if request.call.handle == 0 || !request.isBehind() {
		return false
	}
	if reading.pendingCount > 0 && (reading.hasGap || request.getReadOffset() >= request.OutputBytes ||
		request.phase == phaseFetching && !reading.hasLength) {
		return false
	}
	// The first Read on a link needs no room: it makes the worker keep the output for a slow client.
	return request.StreamedBytes > 0 && !reading.hasLength && reading.pendingCount == 0 ||
		w.output.GetOutputRoom(request) > reading.pendingCount*protocol.OutputBlockBytes
}

// readOutput continues the transfer of a request that is behind. Each tick does too, for clients that have made room.
func (w *WorkerClient) readOutput(request *Request) {
	if request.isBehind() {
		w.machine.addWaiting(request)
	}
	if w.queueRead(request) {
		w.sendReads(request.call.link)
	}
}

func (w *WorkerClient) queueRead(request *Request) (isQueued bool) {
	call := &request.call
	if call.reading.isQueued || !w.canRead(request) {
		return false
	}
	call.reading.isQueued = true
	call.link.reads.push(request.Attempt.Tenant, call.handle)
	return true
}

// sendReads sends Reads up to the link's limit.
func (w *WorkerClient) sendReads(link *Link) {
	for handle := link.reads.pop(); handle != 0; handle = link.reads.pop() {
		request := w.calls.getRequest(handle)
		if request == nil {
			continue
		}
		request.call.reading.isQueued = false
		if w.canRead(request) {
			w.sendRead(request)
			w.queueRead(request)
		}
	}
}

func (w *WorkerClient) sendRead(request *Request) {
	call, offset := &request.call, request.getReadOffset()
	maxBytes := uint64(w.output.GetMaxChunkBytes(request))
	original := w.catalog.GetWorker(request.Status.Worker)
	w.output.SendToWorker(call.link, protocol.FrameRead, &protocol.Read{
		Handle:    call.handle,
		Worker:    call.incarnation,
		Shard:     request.Shard,
		Ticket:    request.Status.Decision,
		Tenant:    request.Attempt.Tenant,
		Window:    request.Status.Window,
		Offset:    offset,
		IsFirst:   !request.hasRead,
		Recipient: request.getRecipient(),
		MaxBytes:  maxBytes,

		IsOriginalWorker: original != nil && original.Incarnation == call.incarnation,
		PromptTokens:     request.Status.Outcome.PromptTokens,
		CompletionTokens: request.Status.Outcome.CompletionTokens,
	})
	call.link.reads.recordRead(w.now)
	request.hasRead = true
	call.reading.nextOffset = offset - offset%protocol.OutputBlockBytes + protocol.OutputBlockBytes
	if maxBytes != 0 {
		call.reading.nextOffset = min(call.reading.nextOffset, offset+maxBytes)
	}
	call.reading.pendingCount++
	call.reading.hasGap = false
}

// HandleChunk takes a range of an output.
func (w *WorkerClient) HandleChunk(now time.Duration, link *Link, chunk *protocol.Chunk) {
	request := w.findCall(now, link, chunk.Handle)
	if chunk.Kind == protocol.ChunkPushed {
		if request != nil && request.Body != nil {
			// A started job is never assigned again, and a Dispatch that only attaches to it needs no body.
			w.output.ReleaseBody(request)
			request.Body = nil
		}
		if request != nil && request.Attempt.Stream {
			w.deliverChunk(request, chunk)
			w.readOutput(request)
		}
		return
	}
	link.reads.recordAnswer(now)
	if request != nil && w.mayBeCredited(request) {
		w.machine.verifyStatus(request, protocol.ReadFailureNone)
	} else if request != nil {
		w.handleReadAnswer(request, chunk)
	}
	w.sendReads(link)
}

func (w *WorkerClient) handleReadAnswer(request *Request, chunk *protocol.Chunk) {
	call := &request.call
	call.reading.pendingCount--
	call.isWrongWorker = chunk.Kind == protocol.ChunkWrongWorker
	switch {
	case call.isWrongWorker && request.phase == phaseFetching: // The catalog does not show the restart yet.
		w.unlinkCall(request)
		w.retryCall(request, silentRedialDelay)
		return
	case chunk.Kind != protocol.ChunkRead:
		call.outputExpired = true
	case !request.isStreamed() && chunk.Offset == 0 && chunk.RemainingBytes == 0:
		request.Response = slices.Clone(chunk.Data)
		request.HasOutput = true
	case request.phase == phaseFetching && request.Status.Outcome.Cause != protocol.CodeNone:
		call.outputExpired = true // An error object is one block.
	default:
		w.deliverChunk(request, chunk)
		call.reading.hasLength = true
		call.reading.hasGap = call.reading.hasGap || request.StreamedBytes < chunk.Offset+uint64(len(chunk.Data))
		request.HasOutput = request.phase == phaseFetching && request.StreamedBytes == request.OutputBytes
	}
	switch {
	case request.phase == phaseFetching && request.HasOutput:
		w.machine.finishRequest(request, EndAnswered)
	case request.phase == phaseFetching && call.outputExpired:
		w.finishFetch(request, false)
	default:
		w.queueRead(request)
	}
}

// isStreamed reports whether the output is server-sent events, and not a response or an error object.
func (r *Request) isStreamed() bool {
	return r.Attempt.Stream && r.Status.Outcome.Cause == protocol.CodeNone
}

// deliverChunk passes on the part of chunk that continues the client's output, if the client has room.
func (w *WorkerClient) deliverChunk(request *Request, chunk *protocol.Chunk) {
	end := chunk.Offset + uint64(len(chunk.Data))
	request.OutputBytes = max(request.OutputBytes, end+chunk.RemainingBytes)
	if request.abandoned || chunk.Offset > request.StreamedBytes || end <= request.StreamedBytes ||
		w.output.GetOutputRoom(request) <= 0 {
		return
	}
	if maxBytes := w.output.GetMaxChunkBytes(request); maxBytes != 0 && end-request.StreamedBytes > uint64(maxBytes) {
		return
	}
	w.output.Deliver(request, chunk.Data[request.StreamedBytes-chunk.Offset:])
	request.StreamedBytes = end
	if chunk.HasContent && !request.HasDeliveredContent {
		request.HasDeliveredContent = true
		if request.Attempt.Stream {
			request.firstContentTime = w.clock.Now(w.now)
		}
		request.acknowledgeContent()
	}
}

// needsOutput reports whether the answer about a closed ticket includes output that a worker may have.
func (r *Request) needsOutput() bool {
	outcome := &r.Status.Outcome
	if r.HasOutput || r.abandoned || r.Async || r.Status.Worker == 0 || r.Status.IsCredited {
		return false
	} else if r.Kind != KindExecute {
		return outcome.Cause == protocol.CodeNone && !r.Status.Stream || outcome.BackendStatus != 0
	}
	return outcome.Cause == protocol.CodeNone || outcome.BackendStatus != 0 && r.StreamedBytes == 0
}

// collectOutput finishes a request whose ticket has closed, after fetching the output if it is missing.
func (w *WorkerClient) collectOutput(request *Request) {
	if !request.needsOutput() {
		w.machine.finishRequest(request, EndAnswered)
		return
	}
	request.phase = phaseFetching
	w.resetCall(request, 0)
	request.call.lastReceivedAt = w.uptime
	w.machine.addWaiting(request)
	w.startCall(request)
}

// isRepeatable reports whether the client loses nothing if it is told to ask again.
func (r *Request) isRepeatable() bool { return !r.Attempt.GeneratedID && r.StreamedBytes == 0 }

// handleFetchFailure handles a fetch whose link failed. No such failure proves that the output is gone: a firewall or
// a proxy resets and refuses connections just as the machine of a crashed worker does.
func (w *WorkerClient) handleFetchFailure(request *Request, retryDelay time.Duration) {
	worker := w.catalog.FindWorkerOrSuccessor(request.Status.Worker)
	if worker != nil && worker.Liveness == catalog.Lost && request.isRepeatable() {
		w.finishFetch(request, true)
	} else {
		w.retryCall(request, retryDelay)
	}
}

// isLostWithoutShutdown reports whether the guards have lost a worker and know of no graceful shutdown.
func isLostWithoutShutdown(worker *catalog.Worker) bool {
	return worker != nil && worker.Liveness == catalog.Lost && worker.Health != protocol.WorkerStopping
}

// tickFetch ends a fetch whose worker has been silent for too long.
// Waiting for the client or for a busy link is no silence.
func (w *WorkerClient) tickFetch(request *Request) {
	call, worker := &request.call, w.catalog.FindWorkerOrSuccessor(request.Status.Worker)
	if call.store.isActive {
		w.tickStoreFetch(request)
		return
	} else if w.bypassSilentWorker(request, worker) {
		return
	}
	if call.handle != 0 && !call.isWrongWorker {
		call.lastReceivedAt = max(call.lastReceivedAt, call.link.lastReceivedAt)
	}
	timeout := maxFetchTimeout
	if request.isRepeatable() {
		timeout = repeatableFetchTimeout
	}
	if request.isRepeatable() && request.Kind != KindExecute || isLostWithoutShutdown(worker) {
		timeout = lookupFetchTimeout
	}
	if w.uptime-call.lastReceivedAt >= timeout {
		w.finishFetch(request, true)
	} else {
		w.tickCall(request)
	}
}
