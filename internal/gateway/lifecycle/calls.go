package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	redialDelay = 50 * time.Millisecond
	// silentRedialDelay replaces redialDelay for a worker that has missed heartbeats.
	silentRedialDelay = 400 * time.Millisecond
)

// WorkerClient dispatches assignments (this file, upload.go), reads their output (transfer.go, acks.go), and keeps the
// links to the workers (links.go, silence.go). It sends nothing to a guard.
type WorkerClient struct {
	*environment
	machine ticketOwner

	lastCall      uint64
	calls         handleTable
	links         linkPool
	streamGap     time.Duration // see SetStreamGap
	nextPredial   time.Duration
	nextLinkCheck time.Duration // see holdCall
	// predialAddresses is listAddresses at the workersVersion predialVersion.
	predialAddresses []string
	predialVersion   uint64
	// hasFailed has the models with a failure report, and no protocol.ReportReached since.
	hasFailed map[modelKey]bool

	// The messages are reused, so that they are not allocated for each request.
	dispatch protocol.Dispatch
	chunk    protocol.Chunk
	result   protocol.Result
}

// ticketOwner is the part of Machine that a WorkerClient calls.
type ticketOwner interface {
	addWaiting(request *Request)
	finishRequest(request *Request, reason EndReason)
	reportAssignment(request *Request, kind protocol.ReportKind, outcome protocol.Outcome)
	reportReached(request *Request)
	verifyStatus(request *Request, failure protocol.ReadFailure)
	shedUntil(key poolKey, until time.Duration)
}

// call is a request's exchange with the worker about one assignment, or a fetch of a closed ticket's output.
type call struct {
	assignment protocol.AssignmentID // 0 for a fetch
	// incarnation is the worker's, from the catalog.
	incarnation protocol.Incarnation
	// link is the connection that carries the call or will; linkIndex is its index in link.calls.
	link      *Link
	linkIndex int
	// handle names the call in the messages on link, or 0 while the link is not connected or the call is held.
	handle uint64
	// uploadedBytes is the part of the body that was sent in BodyBlocks with handle.
	uploadedBytes int
	// written is set once any Dispatch of this assignment may have reached the worker.
	written, rewritten bool
	// isWorkerReporting is the protocol.Dispatch.ReportsOutcome of the call on link.
	isWorkerReporting bool
	// retryAt, unless 0, is when startCall runs again.
	retryAt time.Duration
	// outputExpired says that the worker cannot supply the whole output.
	outputExpired bool
	hasReport     bool
	report        protocol.Report
	reading       reading
	store         storeFetch
	// lastReceivedAt is the uptime at which a fetch last received a frame.
	// isWrongWorker says that another process answered.
	lastReceivedAt time.Duration
	isWrongWorker  bool
}

func (c *call) hasReportedCompletion() bool {
	return c.hasReport && c.report.Kind == protocol.ReportFinished && c.report.Outcome.Cause == protocol.CodeNone
}

func (c *call) isPending() bool { return c.retryAt != 0 }

func (w *WorkerClient) resetCall(request *Request, assignment protocol.AssignmentID) {
	w.endCall(request)
	request.call = call{assignment: assignment}
}

// endCall stops the replies to the call and any retry.
func (w *WorkerClient) endCall(request *Request) {
	if call := &request.call; call.handle != 0 && call.assignment != 0 {
		if request.HasDeliveredContent { // The worker asks only attached gateways.
			request.acknowledgeContent()
			w.links.flushAcks(call.link)
		}
		w.output.SendToWorker(call.link, protocol.FrameDetach, &protocol.Detach{Handle: call.handle})
	}
	w.unlinkCall(request)
}

func (w *WorkerClient) unlinkCall(request *Request) {
	call := &request.call
	if link := call.link; link != nil {
		last := len(link.calls) - 1
		link.calls[call.linkIndex] = link.calls[last]
		link.calls[last].call.linkIndex = call.linkIndex
		link.calls[last] = nil
		link.calls = link.calls[:last]
		link.usedAt = w.now
		w.calls.removeRequest(call.handle)
	}
	call.link = nil
	call.handle = 0
	call.uploadedBytes = 0
	call.isWorkerReporting = false
	call.retryAt = 0
	call.reading = reading{}
}

func (w *WorkerClient) retryCall(request *Request, delay time.Duration) {
	request.call.retryAt = w.now + delay
	w.machine.addWaiting(request)
}

// tickCall repeats a call that has failed, or continues its transfer.
func (w *WorkerClient) tickCall(request *Request) {
	if !request.call.isPending() {
		w.readOutput(request)
	} else if w.now >= request.call.retryAt {
		w.startCall(request)
	}
}

// startCall dispatches the request's assignment or, once the ticket has closed, fetches its output.
func (w *WorkerClient) startCall(request *Request) {
	call := &request.call
	id := request.Status.Worker
	isFetch := request.phase == phaseFetching
	call.retryAt = 0
	worker := w.catalog.GetWorker(id)
	if isFetch {
		worker = w.catalog.FindWorkerOrSuccessor(id)
	}
	var link *Link
	switch {
	case worker == nil && id > w.catalog.LastWorkerID, w.isAdapterUnknown(request):
		w.retryCall(request, 0)
		return
	case worker == nil && isFetch: // The catalog lists a worker until its request IDs have expired.
		w.finishFetch(request, w.catalog.IsSuccessorUnknown(id))
		return
	case isFetch && w.bypassSilentWorker(request, worker):
		return
	case isFetch || !w.catalog.IsWorkerLost(id):
		link = w.links.acquire(linkName{worker.Address, request.needsBulkLink()}, w.now, w.uptime)
	}
	if link != nil {
		link.workerID = worker.ID
	}
	if link == nil || link.suspected && !isFetch && !call.written {
		w.handleCallFailure(request)
		return
	}
	if len(link.calls) == 0 && link.connected && !link.suspected {
		link.resetSilence(w.uptime)
	}
	call.incarnation = worker.Incarnation
	call.link = link
	call.linkIndex = len(link.calls)
	link.calls = append(link.calls, request)
	link.hasStream = link.hasStream || request.Attempt.Stream
	if link.connected && !w.holdCall(request) {
		w.writeCall(request)
	}
}

// writeCall sends the call's first message on its connected link.
func (w *WorkerClient) writeCall(request *Request) {
	call := &request.call
	w.lastCall++
	call.handle = w.lastCall
	w.calls.addRequest(call.handle, request)
	request.lastLink = call.link
	switch {
	case request.phase == phaseFetching:
		w.readOutput(request)
	case !call.link.canSendInline(len(request.Body)):
		w.startUpload(request)
	default:
		call.link.dispatchedCall = call.handle
		w.sendDispatch(request, request.Body)
		w.countInlineBody(call.link, len(request.Body))
	}
}

// sendDispatch sends the call's Dispatch. body is nil after an upload.
func (w *WorkerClient) sendDispatch(request *Request, body []byte) {
	call := &request.call
	if request.HasDeliveredContent || request.hasRetractedContent { // The previous link may have lost the Ack.
		call.link.acks.add(request.newContentAck(request.HasDeliveredContent), 0)
	}
	w.dispatch = protocol.Dispatch{
		Handle:         call.handle,
		Worker:         call.incarnation,
		Shard:          request.Shard,
		Ticket:         request.Status.Decision,
		Tenant:         request.Attempt.Tenant,
		Window:         request.Status.Window,
		Assignment:     request.Status.Assignment,
		Endpoint:       request.Endpoint,
		Stream:         request.Attempt.Stream,
		IsKeyless:      request.isKeyless(),
		IsAwaited:      !request.Async && !request.abandoned,
		Size:           request.Attempt.Size,
		MaxInputTokens: request.Attempt.MaxInputTokens,
		Trace:          request.Trace,
		Model:          w.getModelNames(request),
		Body:           body,
		Acks:           call.link.acks.take(),
	}
	call.isWorkerReporting = request.needsWorkerReport()
	w.dispatch.ReportsOutcome = call.isWorkerReporting
	w.dispatch.IsGatewaySlow = request.session.isGatewaySlow()
	call.rewritten = call.written
	call.written = true
	w.output.SendToWorker(call.link, protocol.FrameDispatch, &w.dispatch)
	w.announceDeparture(request)
	w.probeAfterFailure(request)
}

// handleCallFailure handles a call that has lost its link or could not get one.
// A dispatch that was never written is given up, which may prove that the
// assignment never started. Any other is repeated until the ticket moves on.
func (w *WorkerClient) handleCallFailure(request *Request) {
	delay := redialDelay
	if worker := w.catalog.GetWorker(request.Status.Worker); worker != nil && worker.Liveness != catalog.Live {
		delay = silentRedialDelay
	}
	switch {
	case request.phase == phaseFetching:
		w.handleFetchFailure(request, delay)
	case request.call.written:
		w.machine.reportAssignment(request, protocol.ReportUnreachable, protocol.Outcome{})
		w.retryCall(request, delay)
	default:
		w.machine.reportAssignment(request, protocol.ReportUndelivered, protocol.Outcome{})
	}
}

// findCall notes that link is alive and returns the request of a reply on it, or nil.
func (w *WorkerClient) findCall(now time.Duration, link *Link, handle uint64) *Request {
	w.recordFrame(now, link)
	link.confirmedCall = max(link.confirmedCall, handle)
	request := w.calls.getRequest(handle)
	prefetch.Value(request)
	if request != nil && request.call.link == link {
		return request
	}
	return nil
}

// HandleResult takes the end of a Dispatch. Output that it leaves out is fetched once the outcome is committed.
func (w *WorkerClient) HandleResult(now time.Duration, link *Link, result *protocol.Result) {
	request := w.findCall(now, link, result.Handle)
	if request == nil {
		return
	}
	call := &request.call
	w.unlinkCall(request)
	if result.State == protocol.JobFinished {
		request.HasOutput = !result.BodyExpired && result.OutputBytes <= request.StreamedBytes
		request.RetryAfter = result.RetryAfter
		if !request.Async && !request.abandoned {
			request.Response = slices.Clone(result.Body)
		}
	}
	switch {
	case request.phase == phaseFetching: // The outcome arrived first.
		request.Timing.recordResult(w.now, request.session)
		request.Timing.recordOutcome(w.now)
		w.collectOutput(request)
	case result.State == protocol.JobFinished:
		request.Timing.recordResult(w.now, request.session)
		w.machine.reportAssignment(request, protocol.ReportFinished, result.Outcome)
	case result.State == protocol.JobRejected:
		w.machine.reportAssignment(request, protocol.ReportRejected, protocol.Outcome{})
	case result.State == protocol.JobWrongWorker && !call.rewritten:
		w.machine.reportAssignment(request, protocol.ReportUndelivered, protocol.Outcome{})
	case result.State == protocol.JobWrongWorker:
		w.machine.reportAssignment(request, protocol.ReportUnreachable, protocol.Outcome{})
	}
}
