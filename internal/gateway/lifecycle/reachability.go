package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// After repeated failure reports a leader defers a gateway's tickets, until it learns that a worker of their model has
// answered. An outcome may be seconds away, so after a failure the gateway asks for a pong, and reports that.

// probeAfterFailure follows the request's Dispatch with a Ping, if the last report about its model was a failure.
func (w *WorkerClient) probeAfterFailure(request *Request) {
	if link := request.call.link; link.probedCall == 0 && w.hasFailed[request.getModelKey()] {
		link.probedCall = request.call.handle
		w.sendPing(link)
	}
}

// completeProbe takes a pong.
func (w *WorkerClient) completeProbe(link *Link) {
	if link.probedCall == 0 {
		return
	}
	if request := w.calls.getRequest(link.probedCall); request != nil && request.phase == phaseHolding {
		delete(w.hasFailed, request.getModelKey())
		w.machine.reportReached(request)
	}
	link.probedCall = 0
}

type modelKey struct {
	shard protocol.ShardID
	model protocol.ModelID
}

func (r *Request) getModelKey() modelKey { return modelKey{r.Shard, r.Attempt.Model} }

// reportReached sends a report that no later session restates, since a session begins without failures.
func (m *Machine) reportReached(request *Request) {
	enqueue(m, request.session, &request.session.pending.reports, protocol.Report{
		Handle:     request.Attempt.Handle,
		Ticket:     request.Status.Decision,
		Assignment: request.call.assignment,
		Kind:       protocol.ReportReached,
	})
}
