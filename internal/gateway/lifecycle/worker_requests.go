package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// The methods of this file are those that the other parts of a Machine call.

// setAssignment replaces the request's call. assignment is 0 while the ticket is queued.
func (w *WorkerClient) setAssignment(request *Request, assignment protocol.AssignmentID) {
	w.calls.reset(request, assignment)
	if assignment != 0 && request.client.allowsDispatch() {
		w.calls.startDispatch(request)
	}
}

// handleOutcome takes a held ticket that has closed.
func (w *WorkerClient) handleOutcome(request *Request) { w.fetcher.handleOutcome(request) }

// collectOutput finishes a request whose ticket has closed, after fetching the output if it is missing.
func (w *WorkerClient) collectOutput(request *Request) { w.fetcher.collectOutput(request) }

// endCall stops the replies to the request's call and any retry.
func (w *WorkerClient) endCall(request *Request) { w.calls.end(request) }

// announceAbsence tells the worker that the client has left, or withdraws a cancelled call that it has not received.
func (w *WorkerClient) announceAbsence(request *Request) { w.calls.announceAbsence(request) }

// tickRequest repeats a call that has failed, or continues its transfer.
func (w *WorkerClient) tickRequest(request *Request) {
	switch {
	case request.phase == phaseFetching:
		w.fetcher.tickFetch(request)
	case !request.call.isPending():
		w.reader.readOutput(request)
	case request.call.takeDueRetry(w.now):
		w.calls.startDispatch(request)
	}
}

func (w *WorkerClient) queueAck(link *Link, ack protocol.Ack, outputBytes uint64) {
	if link = w.links.findOpenLink(link); link != nil {
		link.queueAck(ack, outputBytes)
	}
}

func (w *WorkerClient) flushAcks() { w.links.flushAllAcks() }

func (w *WorkerClient) countLinks() int { return w.links.getCount() }

func (w *WorkerClient) tick() { w.links.tick() }
