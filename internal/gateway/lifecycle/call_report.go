package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// handleFailure handles a dispatch that has lost its link or could not get one. One that was never written is given
// up, which may prove that the assignment never started. Any other is repeated until the ticket moves on.
func (d *dispatcher) handleFailure(request *Request) {
	if request.call.written {
		d.report(request, protocol.ReportUnreachable, &protocol.Outcome{})
		d.retry(request, d.getRedialDelay(request))
	} else {
		d.report(request, protocol.ReportUndelivered, &protocol.Outcome{})
	}
}

// reportResult tells the leader how a Dispatch has ended.
func (d *dispatcher) reportResult(request *Request, result *protocol.Result) {
	switch {
	case result.State == protocol.JobFinished:
		request.Timing.recordResult(d.now, &request.owner.session)
		d.report(request, protocol.ReportFinished, &result.Outcome)
	case result.State == protocol.JobRejected:
		d.report(request, protocol.ReportRejected, &protocol.Outcome{})
	case result.State == protocol.JobWrongWorker && !request.call.rewritten:
		d.report(request, protocol.ReportUndelivered, &protocol.Outcome{})
	case result.State == protocol.JobWrongWorker:
		d.report(request, protocol.ReportUnreachable, &protocol.Outcome{})
	}
}

func (d *dispatcher) report(request *Request, kind protocol.ReportKind, outcome *protocol.Outcome) {
	call := &request.call
	if request.phase != phaseHolding || (call.hasReport && call.report.Kind == kind) {
		return
	}
	if kind == protocol.ReportUndelivered || kind == protocol.ReportUnreachable {
		d.hasFailed[getModelKey(request)] = true
	}
	report := &call.report
	report.Handle, report.Ticket, report.Assignment = request.Attempt.Handle, request.Status.Decision, call.assignment
	report.Kind, report.Outcome, call.hasReport = kind, *outcome, true
	report.Outcome.FirstContentTime = request.Delivery.getFirstContentTime()
	ensureWatched(request)
	request.owner.session.queueReport(report)
}

// After repeated failure reports a leader defers a gateway's tickets, until it learns that a worker of their model has
// answered. An outcome may be seconds away, so after a failure the gateway asks for a pong, and reports that.

type modelKey struct {
	shard protocol.ShardID
	model protocol.ModelID
}

func getModelKey(r *Request) modelKey { return modelKey{r.Shard, r.Attempt.Model} }

// probeAfterFailure follows the request's Dispatch with a Ping, if the last report about its model was a failure.
func (d *dispatcher) probeAfterFailure(request *Request) {
	if link := request.call.link; link.calls.probedCall == 0 && d.hasFailed[getModelKey(request)] {
		link.calls.probedCall = request.call.handle
		d.links.sendPing(link)
	}
}

// completeProbe takes a pong.
func (d *dispatcher) completeProbe(link *Link) {
	if link.calls.probedCall == 0 {
		return
	}
	if request := d.find(link.calls.probedCall); request != nil && request.phase == phaseHolding {
		delete(d.hasFailed, getModelKey(request))
		// No later generation restates this report, since each begins without failures.
		request.owner.session.queueReport(&protocol.Report{
			Handle:     request.Attempt.Handle,
			Ticket:     request.Status.Decision,
			Assignment: request.call.assignment,
			Kind:       protocol.ReportReached,
		})
	}
	link.calls.probedCall = 0
}
