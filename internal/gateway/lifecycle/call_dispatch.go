package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// startDispatch sends the request's assignment to its worker, once it has a link that answers.
func (d *dispatcher) startDispatch(request *Request) {
	worker := d.catalog.GetWorker(request.Status.Worker)
	if d.awaitCatalog(request, worker) {
		return
	}
	var link *Link
	if !d.catalog.IsWorkerLost(request.Status.Worker) {
		link = d.acquireLink(request, worker)
	}
	isFirst := !request.call.written
	if link == nil || link.isSuspected() && isFirst {
		d.handleFailure(request)
		return
	}
	d.attach(request, worker, link)
	if link.isConnected() && (!isFirst || !d.links.holdCall(link, request.Status.Assignment.Deadline != 0)) {
		d.writeDispatch(request)
	}
}

// writeDispatch sends the assignment, or the first blocks of its body, on its connected link.
func (d *dispatcher) writeDispatch(request *Request) {
	d.assignHandle(request)
	if call := &request.call; call.link.canSendInline(len(request.Body)) {
		d.sendDispatch(request, request.Body)
		d.links.recordInlineDispatch(call.link, call.handle, len(request.Body))
	} else {
		d.startUpload(request)
	}
}

// sendDispatch sends the call's Dispatch. body is nil after an upload.
func (d *dispatcher) sendDispatch(request *Request, body []byte) {
	call := &request.call
	repeatContentAck(request)
	d.dispatch = protocol.Dispatch{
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
		IsAwaited:      !request.Async && !request.client.isAbandoned(),
		Size:           request.Attempt.Size,
		MaxInputTokens: request.Attempt.MaxInputTokens,
		Trace:          request.Trace,
		Model:          d.getModelNames(request),
		Body:           body,
		Acks:           call.link.takeAcks(),
	}
	call.isWorkerReporting = needsWorkerReport(request)
	d.dispatch.ReportsOutcome = call.isWorkerReporting
	d.dispatch.IsGatewaySlow = request.owner.session.isGatewaySlow()
	call.rewritten = call.written
	call.written = true
	d.output.SendToWorker(call.link, protocol.FrameDispatch, &d.dispatch)
	d.announceDeparture(request)
	d.probeAfterFailure(request)
}

func (d *dispatcher) getModelNames(request *Request) (names protocol.ModelNames) {
	if len(d.catalog.ListedModels) == 0 && !request.Status.Replayed {
		return names
	}
	if adapter := d.catalog.GetListedModel(request.Attempt.Adapter); adapter != nil {
		return protocol.ModelNames{Requested: request.ModelName, Adapter: adapter.BackendName}
	}
	if request.ModelName != d.catalog.GetModelName(request.Attempt.Model) {
		names.Requested = request.ModelName
	}
	return names
}

// needsWorkerReport reports whether the worker should send the outcome to the guard, which takes this gateway's
// network interface and rounds out of the outcome's path. The gateway reports too, so that message may be lost.
// A stream's outcome needs the gateway's FirstContentTime.
func needsWorkerReport(request *Request) bool {
	return request.Status.Class != protocol.BestEffort && !request.Attempt.Stream && !request.Async &&
		request.owner.session.gainsFromWorkerReports()
}

func (d *dispatcher) announceAbsence(request *Request) {
	if request.client.isStopped() && !request.call.written {
		d.end(request)
	}
	d.announceDeparture(request)
}

// announceDeparture tells the worker that the client has left, after the Acks that say what it received.
func (d *dispatcher) announceDeparture(request *Request) {
	call := &request.call
	if request.hasDeparted() && call.handle != 0 && call.assignment != 0 {
		d.links.flushAcks(call.link)
		d.output.SendToWorker(call.link, protocol.FrameDetach,
			&protocol.Detach{Handle: call.handle, KeepsReplies: true, Reason: request.client.getStop()})
	} else if request.client.isAbandoned() && call.handle != 0 && call.assignment != 0 {
		d.output.SendToWorker(call.link, protocol.FrameDetach, &protocol.Detach{Handle: call.handle, AwaitsRetry: true})
	}
}
