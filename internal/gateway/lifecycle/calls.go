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
	// bulkBytes is the body size from which a best-effort dispatch uses a second
	// connection, so that it does not delay assured dispatches.
	bulkBytes = 64 << 10
)

// call is a request's exchange with the worker about one assignment, or a fetch of a closed ticket's output.
type call struct {
	assignment protocol.AssignmentID // 0 for a fetch
	// incarnation is the worker's, from the catalog.
	incarnation protocol.Incarnation
	// link is the connection that carries the call or will; linkIndex is its index in link.calls.
	link      *Link
	linkIndex int
	// handle names the call in the messages on link, or 0 while the link is not connected.
	handle uint64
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
	// heardAt is the uptime at which a fetch last heard its worker. isWrongWorker says that another process answered.
	heardAt       time.Duration
	isWrongWorker bool
}

func (c *call) isPending() bool { return c.retryAt != 0 }

func (m *Machine) resetCall(request *Request, assignment protocol.AssignmentID) {
	m.endCall(request)
	request.call = call{assignment: assignment}
}

// endCall stops the replies to the call and any retry.
func (m *Machine) endCall(request *Request) {
	if call := &request.call; call.handle != 0 && call.assignment != 0 {
		if request.HasDeliveredContent { // The worker asks only attached gateways.
			m.links.flushAcks(call.link)
		}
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
		link.calls[last] = nil
		link.calls = link.calls[:last]
		link.usedAt = m.now
		m.calls.removeRequest(call.handle)
	}
	call.link = nil
	call.handle = 0
	call.isWorkerReporting = false
	call.retryAt = 0
	call.reading = reading{}
}

func (m *Machine) retryCall(request *Request, delay time.Duration) {
	request.call.retryAt = m.now + delay
	m.addWaiting(request)
}

// tickCall repeats a call that has failed, or continues its transfer.
func (m *Machine) tickCall(request *Request) {
	if !request.call.isPending() {
		m.readOutput(request)
	} else if m.now >= request.call.retryAt {
		m.startCall(request)
	}
}

// startCall dispatches the request's assignment or, once the ticket has closed, fetches its output.
func (m *Machine) startCall(request *Request) {
	call := &request.call
	id := request.Status.Worker
	isFetch := request.phase == phaseFetching
	call.retryAt = 0
	worker := m.catalog.GetWorker(id)
	if isFetch {
		worker = m.catalog.FindWorkerOrSuccessor(id)
	}
	var link *Link
	switch {
	case worker == nil && id > m.catalog.LastWorkerID:
		m.retryCall(request, 0)
		return
	case worker == nil && isFetch:
		m.finishRequest(request, EndAnswered)
		return
	case isFetch || !m.catalog.IsWorkerLost(id):
		isBulk := !isFetch && len(request.Body) >= bulkBytes && request.Status.Class == protocol.BestEffort
		link = m.links.acquire(linkName{worker.Address, isBulk}, m.now, m.uptime)
	}
	if link == nil || link.suspected && !isFetch && !call.written {
		m.handleCallFailure(request, false)
		return
	}
	if len(link.calls) == 0 && link.connected && !link.suspected {
		link.resetSilence(m.uptime)
	}
	call.incarnation = worker.Incarnation
	call.link = link
	call.linkIndex = len(link.calls)
	link.calls = append(link.calls, request)
	if link.connected {
		m.writeCall(request)
	}
}

// writeCall sends the call's first message on its connected link.
func (m *Machine) writeCall(request *Request) {
	call := &request.call
	m.lastCall++
	call.handle = m.lastCall
	m.calls.addRequest(call.handle, request)
	request.lastLink = call.link
	if request.phase == phaseFetching {
		m.readOutput(request)
		return
	}
	if request.HasDeliveredContent { // The previous link may have lost the Ack.
		request.acknowledgeContent()
	}
	m.dispatch = protocol.Dispatch{
		Handle:     call.handle,
		Worker:     call.incarnation,
		Shard:      request.Shard,
		Ticket:     request.Status.Decision,
		Tenant:     request.Attempt.Tenant,
		Assignment: request.Status.Assignment,
		Endpoint:   request.Endpoint,
		Stream:     request.Attempt.Stream,
		IsKeyless:  request.Attempt.GeneratedID && !request.Async,
		Size:       request.Attempt.Size,
		Trace:      request.Trace,
		Body:       request.Body,
		Acks:       call.link.acks.take(),
	}
	call.isWorkerReporting = request.needsWorkerReport()
	m.dispatch.ReportsOutcome = call.isWorkerReporting
	call.rewritten = call.written
	call.written = true
	call.link.dispatchedCall = call.handle
	m.output.SendToWorker(call.link, protocol.FrameDispatch, &m.dispatch)
}

// handleCallFailure handles a call that has lost its link or could not get one.
// A dispatch that was never written is given up, which may prove that the
// assignment never started. Any other is repeated until the ticket moves on.
func (m *Machine) handleCallFailure(request *Request, isRefused bool) {
	delay := redialDelay
	if worker := m.catalog.GetWorker(request.Status.Worker); worker != nil && worker.Liveness != catalog.Live {
		delay = silentRedialDelay
	}
	switch {
	case request.phase == phaseFetching:
		m.handleFetchFailure(request, isRefused, delay)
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
	outcome.FirstContentTime = request.firstContentTime
	call.hasReport = true
	call.report = protocol.Report{
		Handle:     request.Attempt.Handle,
		Ticket:     request.Status.Decision,
		Assignment: call.assignment,
		Kind:       kind,
		Outcome:    outcome,
	}
	m.ensureWatched(request)
	enqueue(m, s, &s.pending.reports, call.report)
}

// findCall notes that link is alive and returns the request of a reply on it, or nil.
func (m *Machine) findCall(now time.Duration, link *Link, handle uint64) *Request {
	m.recordFrame(now, link)
	link.confirmedCall = max(link.confirmedCall, handle)
	request := m.calls.getRequest(handle)
	prefetch.Value(request)
	if request != nil && request.call.link == link {
		return request
	}
	return nil
}

// HandleResult takes the end of a Dispatch. Output that it leaves out is fetched once the outcome is committed.
func (m *Machine) HandleResult(now time.Duration, link *Link, result *protocol.Result) {
	request := m.findCall(now, link, result.Handle)
	if request == nil {
		return
	}
	call := &request.call
	m.unlinkCall(request)
	if result.State == protocol.JobFinished {
		request.HasOutput = !result.BodyExpired && result.OutputBytes <= request.StreamedBytes
		request.RetryAfter = result.RetryAfter
		if !request.Async && !request.abandoned {
			request.Response = slices.Clone(result.Body)
		}
	}
	switch {
	case request.phase == phaseFetching: // The outcome arrived first.
		request.Timing.recordResult(m.now, request.session)
		request.Timing.recordOutcome(m.now)
		m.collectOutput(request)
	case result.State == protocol.JobFinished:
		request.Timing.recordResult(m.now, request.session)
		m.reportAssignment(request, protocol.ReportFinished, result.Outcome)
	case result.State == protocol.JobRejected:
		m.reportAssignment(request, protocol.ReportRejected, protocol.Outcome{})
	case result.State == protocol.JobWrongWorker && !call.rewritten:
		m.reportAssignment(request, protocol.ReportUndelivered, protocol.Outcome{})
	case result.State == protocol.JobWrongWorker:
		m.reportAssignment(request, protocol.ReportUnreachable, protocol.Outcome{})
	}
}
