package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	redialDelay = 50 * time.Millisecond
	// silentRedialDelay replaces redialDelay for a worker that has missed heartbeats.
	silentRedialDelay = 400 * time.Millisecond
)

// dispatcher attaches calls to links, sends assignments to their workers, and reports their ends to the leaders.
type dispatcher struct {
	*environment
	requests *requestTable
	links    *linkPool

	byHandle   handleTable
	lastHandle uint64
	// hasFailed has the models with a failure report, and no protocol.ReportReached since.
	hasFailed map[modelKey]bool
	// dispatch is reused, so that it is not allocated for each request.
	dispatch protocol.Dispatch
}

func newDispatcher(env *environment, requests *requestTable, links *linkPool) dispatcher {
	return dispatcher{environment: env, requests: requests, links: links, byHandle: newHandleTable(),
		hasFailed: map[modelKey]bool{}}
}

// linkCalls has the calls of one link.
type linkCalls struct {
	requests []*Request
	uploads  uploadQueue
	// probedCall is the call whose probeAfterFailure has no answer yet, or 0.
	probedCall uint64
}

// getCalls returns the requests whose calls the link carries or will. The caller must not modify the slice.
func (l *Link) getCalls() []*Request { return l.calls.requests }

// call is a request's exchange with the worker about one assignment, or a fetch of a closed ticket's output.
type call struct {
	assignment protocol.AssignmentID // 0 for a fetch
	// incarnation is the worker's, from the catalog.
	incarnation protocol.Incarnation
	// link is the connection that carries the call or will; linkIndex is its index in linkCalls.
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
	// retryAt, unless 0, is when the call is started again.
	retryAt   time.Duration
	hasReport bool
	report    protocol.Report
	reading   reading
	fetch     fetchState
}

func (c *call) hasReportedCompletion() bool {
	return c.hasReport && c.report.Kind == protocol.ReportFinished && c.report.Outcome.Cause == protocol.CodeNone
}

func (c *call) isPending() bool { return c.retryAt != 0 }

// takeDueRetry reports whether a pending call must be started again now.
func (c *call) takeDueRetry(now time.Duration) bool {
	isDue := now >= c.retryAt
	if isDue {
		c.retryAt = 0
	}
	return isDue
}

func (c *call) getAssignment() protocol.AssignmentID { return c.assignment }

func (c *call) getLink() *Link { return c.link }

func (c *call) getHandle() uint64 { return c.handle }

func (c *call) getIncarnation() protocol.Incarnation { return c.incarnation }

func (c *call) getReport() (report *protocol.Report, found bool) { return &c.report, c.hasReport }

// isRunning reports whether the call is written on its present link, and has not ended.
func (c *call) isRunning() bool { return c.handle != 0 && !c.hasReport }

// awaitResult makes a Dispatch whose worker reports the outcome a fetch, which that Dispatch's Result answers.
// It reports false for any other call.
func (c *call) awaitResult() bool {
	if c.isWorkerReporting {
		c.assignment = 0
	}
	return c.isWorkerReporting
}

// find returns the request of the call with that handle, or nil.
func (d *dispatcher) find(handle uint64) *Request { return d.byHandle.getRequest(handle) }

// newHandle returns a number that no other call or StoreRead has.
func (d *dispatcher) newHandle() uint64 {
	d.lastHandle++
	return d.lastHandle
}

// reset ends the request's call, and prepares one for assignment, which is 0 for a fetch.
func (d *dispatcher) reset(request *Request, assignment protocol.AssignmentID) {
	d.end(request)
	request.call = call{assignment: assignment}
}

// end stops the replies to the call and any retry.
func (d *dispatcher) end(request *Request) {
	if call := &request.call; call.handle != 0 && call.assignment != 0 {
		if request.Delivery.HasDeliveredContent { // The worker asks only attached gateways.
			acknowledgeContent(request)
			d.links.flushAcks(call.link)
		}
		d.output.SendToWorker(call.link, protocol.FrameDetach, &protocol.Detach{Handle: call.handle})
	}
	d.unlink(request)
}

// unlink removes the request's call from its link, if it has one, and cancels any retry.
func (d *dispatcher) unlink(request *Request) {
	call := &request.call
	if link := call.link; link != nil {
		requests := link.calls.requests
		last := len(requests) - 1
		requests[call.linkIndex] = requests[last]
		requests[last].call.linkIndex = call.linkIndex
		requests[last], link.calls.requests = nil, requests[:last]
		link.endCall(d.now)
		d.byHandle.removeRequest(call.handle)
	}
	call.link, call.handle, call.uploadedBytes, call.isWorkerReporting, call.retryAt = nil, 0, 0, false, 0
	call.reading.leaveLink()
}

func (d *dispatcher) retry(request *Request, delay time.Duration) {
	request.call.retryAt = d.now + delay
	d.requests.addWaiting(request)
}

// getRedialDelay returns the time after which a call that has lost its link is repeated.
func (d *dispatcher) getRedialDelay(request *Request) time.Duration {
	if worker := d.catalog.GetWorker(request.Status.Worker); worker != nil && worker.Liveness != catalog.Live {
		return silentRedialDelay
	}
	return redialDelay
}

// awaitCatalog reports whether the request's worker, which is nil if not found, or its adapter is newer than the
// catalog. The call is then repeated at the next tick.
func (d *dispatcher) awaitCatalog(request *Request, worker *catalog.Worker) bool {
	isUnknown := worker == nil && request.Status.Worker > d.catalog.LastWorkerID ||
		request.Attempt.Adapter != 0 && d.catalog.GetListedModel(request.Attempt.Adapter) == nil
	if isUnknown {
		d.retry(request, 0)
	}
	return isUnknown
}

// acquireLink returns the link for the request's call to worker, or nil if there are too many.
func (d *dispatcher) acquireLink(request *Request, worker *catalog.Worker) *Link {
	// A small unary request shares the packets of the assured ones.
	isBulk := request.Status.Class == protocol.BestEffort &&
		(request.Attempt.Stream || request.phase == phaseFetching || len(request.Body) >= protocol.LargeBodyBytes)
	return d.links.acquireForWorker(worker, isBulk)
}

// attach adds the request's call to a link from acquireLink.
func (d *dispatcher) attach(request *Request, worker *catalog.Worker, link *Link) {
	link.beginCall(d.uptime, request.Attempt.Stream)
	call := &request.call
	call.incarnation, call.link, call.linkIndex = worker.Incarnation, link, len(link.calls.requests)
	link.calls.requests = append(link.calls.requests, request)
}

// assignHandle precedes the call's first message on its connected link.
func (d *dispatcher) assignHandle(request *Request) {
	request.call.handle = d.newHandle()
	d.byHandle.addRequest(request.call.handle, request)
	request.settlement.recordLink(request.call.link)
}
