package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/admission"
)

// holdHandler begins, restates and releases holds, as the gateways request.
type holdHandler struct {
	step     *stepState
	admitter *admission.Admitter
	log      *logWriter
	sessions *sessionTable
	tickets  *ticketTable
	notifier *notifier
	reviewer *reviewer
	settler  *settler
}

// addHolder makes an attempt a holder, and reports whether another attempt created the ticket.
func (h *holdHandler) addHolder(from *session, handle uint64, open *ticket) (isDuplicate bool) {
	state := h.tickets.getState(open)
	isDuplicate = state.Gateway != from.reply.Gateway || state.Handle != handle
	open.hasImpliedHolder = open.hasImpliedHolder && isDuplicate
	if isDuplicate && !state.Shared {
		h.log.selectGateway(from)
		h.log.append(&record.Attach{Ticket: state.ID})
	}
	if index := open.findHolder(from, handle); index >= 0 {
		open.holders[index].generation = from.reply.Generation
	} else {
		open.appendHolder(holder{session: from, generation: from.reply.Generation, handle: handle})
	}
	return isDuplicate
}

// holdTicket makes an attempt a holder and tells it the ticket's state.
func (h *holdHandler) holdTicket(from *session, handle uint64, open *ticket) {
	isDuplicate := h.addHolder(from, handle, open)
	update := h.sessions.addUpdate(from, handle)
	h.notifier.describeOpen(update, open)
	update.Replayed = isDuplicate
	h.reviewer.reviewAfterHolderEvent(open)
}

// handleWatch restores a hold. After an election most tickets are as their gateways know them, and need no update.
func (h *holdHandler) handleWatch(from *session, watch *protocol.Watch, archived *requestid.Entry) {
	if watch.ReadFailure != protocol.ReadFailureNone {
		h.settler.handleReadFailure(from, watch)
	} else {
		h.settler.renewBarrier(watch.Ticket)
	}
	if unsettled := h.settler.ledger.FindUnsettled(watch.Ticket); unsettled != nil { // Its request ID may have expired.
		h.settler.describeClosed(h.sessions.addUpdate(from, watch.Handle), &unsettled.Entry, false)
		return
	}
	open := h.tickets.find(watch.Ticket)
	if open != nil && open.assignment != 0 && watch.IsUnawaited {
		open.stop.needsProbe = true
	}
	if open != nil && watch.Assignment != 0 && watch.Assignment == open.assignment {
		h.addHolder(from, watch.Handle, open)
	} else {
		h.resumeHold(from, watch.Handle, watch.Ticket, h.admitter.FindPrior(watch.Key, archived))
	}
}

// resumeHold answers an attempt that held the given ticket in an earlier session.
func (h *holdHandler) resumeHold(from *session, handle uint64, id protocol.DecisionID, prior admission.Prior) {
	switch {
	case prior.Open != nil && prior.Open.ID == id:
		h.holdTicket(from, handle, h.tickets.get(prior.Index))
	case prior.Closed != nil && prior.Closed.Ticket == id:
		h.settler.describeClosed(h.sessions.addUpdate(from, handle), prior.Closed, false)
	default:
		// The request ID is past its retention, or a later ticket has it. Any cause stated here could contradict what
		// other observers saw. The gateway asks again with protocol.NewFreedTicketKey.
		h.sessions.addUpdate(from, handle).State = protocol.StateUndecided
	}
}

func (h *holdHandler) handleRelease(from *session, release protocol.Release) {
	open := h.tickets.find(release.Ticket)
	if open == nil {
		return
	}
	index := open.findHolder(from, release.Handle)
	if index < 0 {
		return
	}
	if release.Reason == protocol.StopNone && !release.KeepsHold {
		open.removeHolder(index)
	} else {
		absent := &open.holders[index]
		absent.stopReason = release.Reason
		absent.isAbsent = true
		absent.leftAt = h.step.elapsed
		open.hasDeparture = true
		open.hasDeliveredContent = open.hasDeliveredContent || release.HasDeliveredContent ||
			release.Reason == protocol.StopCancelBilled
	}
	h.reviewer.reviewAfterHolderEvent(open)
}
