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
	// fetchTimeout is how long a fetch may make no progress before the output counts as expired.
	fetchTimeout = 2 * time.Second
	// bulkBytes is the body size from which a best-effort dispatch uses a second
	// connection, so that it does not delay assured dispatches.
	bulkBytes = 64 << 10
)

// call is a request's exchange with the worker about one assignment, or a fetch.
type call struct {
	assignment protocol.AssignmentID // 0 for a fetch
	worker     protocol.WorkerID
	// incarnation is the worker's, from the catalog.
	incarnation protocol.Incarnation
	// link is the connection that carries the call or will; linkIndex is its index in link.calls.
	link      *Link
	linkIndex int
	// handle is that of the Dispatch on link, or 0 while the link is not connected.
	handle uint64
	// written is set once any Dispatch of this assignment may have reached the worker.
	written, rewritten bool
	// retryAt, unless 0, is when startCall runs again.
	retryAt time.Duration
	// outputExpired says that the worker cannot supply the whole output.
	outputExpired bool
	hasReport     bool
	report        protocol.Report
}

func (c *call) isPending() bool { return c.retryAt != 0 }

func (m *Machine) resetCall(request *Request, assignment protocol.AssignmentID) {
	m.endCall(request)
	request.call = call{assignment: assignment}
}

// endCall stops the replies to the call and any retry.
func (m *Machine) endCall(request *Request) {
	if call := &request.call; call.handle != 0 {
		m.output.SendToWorker(call.link, protocol.FrameDetach, &protocol.Detach{Handle: call.handle})
	}
	m.unlinkCall(request)
}

func (m *Machine) unlinkCall(request *Request) {
	call := &request.call
	if link := call.link; link != nil {
		last := len(link.calls) - 1
		link.calls[call.linkIndex] = link.calls[last]
		link.calls[last].call.linkIndex = call.linkIndex
		link.calls[last], link.calls, link.usedAt = nil, link.calls[:last], m.now
		m.calls.removeRequest(call.handle)
	}
	call.link = nil
	call.handle = 0
	call.retryAt = 0
}

func (m *Machine) retryCall(request *Request, delay time.Duration) {
	request.call.retryAt = m.now + delay
	m.addWaiting(request)
}

// startCall dispatches the request's assignment or, once the ticket has closed, fetches its output.
func (m *Machine) startCall(request *Request) {
	call := &request.call
	call.worker, call.retryAt = request.Status.Worker, 0
	worker := m.catalog.GetWorker(call.worker)
	if worker == nil && call.worker > m.catalog.LastWorkerID {
		m.retryCall(request, 0)
		return
	}
	var link *Link
	if !m.catalog.IsWorkerLost(call.worker) {
		link = m.acquireLink(
			linkName{worker.Address, len(request.Body) >= bulkBytes && request.Status.Class == protocol.BestEffort},
		)
	} else if request.phase == phaseFetching {
		m.finishRequest(request, VerdictAnswered)
		return
	}
	if link == nil {
		m.handleCallFailure(request)
		return
	}
	if len(link.calls) == 0 && link.connected {
		link.silentSince = m.uptime
		link.pinged = false
		link.suspected = false
	}
	call.incarnation = worker.Incarnation
	call.link = link
	call.linkIndex = len(link.calls)
	link.calls = append(link.calls, request)
	if link.connected {
		m.writeDispatch(request)
	}
}

func (m *Machine) writeDispatch(request *Request) {
	call := &request.call
	m.lastCall++
	call.handle = m.lastCall
	m.calls.addRequest(call.handle, request)
	m.dispatch = protocol.Dispatch{
		Handle:   call.handle,
		Worker:   call.incarnation,
		Shard:    request.Shard,
		Ticket:   request.Status.Decision,
		Endpoint: request.Endpoint,
		Stream:   request.Attempt.Stream,
		Size:     request.Attempt.Size,
	}
	if request.phase == phaseFetching {
		call.assignment = 0
	} else {
		m.dispatch.Assignment = request.Status.Assignment
		m.dispatch.Trace = request.Trace
		m.dispatch.Body = request.Body
		call.written, call.rewritten = true, call.written
	}
	m.output.SendToWorker(call.link, protocol.FrameDispatch, &m.dispatch)
}

// handleCallFailure handles a call that has lost its link or could not get one.
// A dispatch that was never written is given up, which may prove that the
// assignment never started. Any other is repeated until the ticket moves on.
func (m *Machine) handleCallFailure(request *Request) {
	delay := redialDelay
	if worker := m.catalog.GetWorker(request.call.worker); worker != nil && worker.Liveness != catalog.Live {
		delay = silentRedialDelay
	}
	switch {
	case request.phase == phaseFetching:
		m.retryCall(request, delay)
	case request.call.written:
		m.reportAssignment(request, protocol.ReportUnreachable, protocol.Outcome{})
		m.retryCall(request, delay)
	default:
		m.reportAssignment(request, protocol.ReportUndelivered, protocol.Outcome{})
	}
}

func (m *Machine) reportAssignment(request *Request, kind protocol.ReportKind, outcome protocol.Outcome) {
	call, s := &request.call, request.session
	if request.phase != phaseHolding || (call.hasReport && call.report.Kind == kind) {
		return
	}
	call.hasReport = true
	call.report = protocol.Report{
		Handle:     request.Attempt.Handle,
		Ticket:     request.Status.Decision,
		Assignment: call.assignment,
		Kind:       kind,
		Outcome:    outcome,
	}
	enqueue(m, s, &s.pending.reports, call.report)
}

// findCall notes that link is alive and returns the request of a reply on it, or nil.
func (m *Machine) findCall(now time.Duration, link *Link, handle uint64) *Request {
	m.HandleWorkerPong(now, link)
	request := m.calls.getRequest(handle)
	prefetch.Value(request)
	if request != nil && request.call.link == link {
		return request
	}
	return nil
}

// HandleChunk takes a part of a stream.
func (m *Machine) HandleChunk(now time.Duration, link *Link, chunk *protocol.Chunk) {
	request := m.findCall(now, link, chunk.Handle)
	if request == nil || request.abandoned || !request.Attempt.Stream {
		return
	}
	if request.phase == phaseFetching {
		request.deadline = m.uptime + fetchTimeout
	}
	if chunk.Offset > request.StreamedBytes {
		request.call.outputExpired = true
	} else if skipped := request.StreamedBytes - chunk.Offset; skipped < uint64(len(chunk.Data)) {
		m.output.Deliver(request, chunk.Data[skipped:])
		request.StreamedBytes = chunk.Offset + uint64(len(chunk.Data))
		request.HasDeliveredContent = chunk.HasContent
	}
}

// HandleResult takes the end of a call.
func (m *Machine) HandleResult(now time.Duration, link *Link, result *protocol.Result) {
	request := m.findCall(now, link, result.Handle)
	if request == nil {
		return
	}
	call := &request.call
	m.unlinkCall(request)
	if result.State == protocol.JobFinished {
		call.outputExpired = call.outputExpired || result.BodyExpired
		request.HasOutput = !call.outputExpired
		request.RetryAfter = result.RetryAfter
		if !request.Async && !request.abandoned {
			request.Response = slices.Clone(result.Body)
		}
	}
	switch {
	case request.phase == phaseFetching && (result.State == protocol.JobFinished || call.assignment == 0):
		m.finishRequest(request, VerdictAnswered)
	case request.phase == phaseFetching: // another assignment produced the outcome
		m.startCall(request)
	case result.State == protocol.JobFinished:
		m.reportAssignment(request, protocol.ReportFinished, result.Outcome)
	case result.State == protocol.JobRejected:
		m.reportAssignment(request, protocol.ReportRejected, protocol.Outcome{})
	case result.State == protocol.JobWrongWorker && !call.rewritten:
		m.reportAssignment(request, protocol.ReportUndelivered, protocol.Outcome{})
	case result.State == protocol.JobWrongWorker:
		m.reportAssignment(request, protocol.ReportUnreachable, protocol.Outcome{})
	}
}
