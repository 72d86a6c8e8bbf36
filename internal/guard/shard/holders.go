package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/admission"
)

// holder is an attempt that has a ticket's body and waits for its outcome.
type holder struct {
	session *session
	epoch   uint64 // in which the hold was last stated
	handle  uint64
	// stopReason is set once its client has left and the ticket should be cancelled.
	stopReason protocol.StopReason
	// isAbsent says that its client has left, at leftAt.
	isAbsent bool
	leftAt   time.Duration
}

func (h holder) isReachable() bool { return !h.session.expired && h.epoch == h.session.reply.Epoch }

// isEnded reports whether the gateway is gone, or did not restate the hold in its new session.
func (h holder) isEnded() bool {
	return h.session.expired || h.session.synchronized && h.epoch != h.session.reply.Epoch
}

func (t *ticket) findHolder(from *session, handle uint64) int {
	return slices.IndexFunc(t.holders, func(h holder) bool { return h.session == from && h.handle == handle })
}

// addHolder makes an attempt a holder, and reports whether another attempt created the ticket.
func (l *Leader) addHolder(from *session, handle uint64, open *ticket) (isDuplicate bool) {
	state := l.getState(open)
	isDuplicate = state.Gateway != from.reply.Gateway || state.Handle != handle
	open.hasImpliedHolder = open.hasImpliedHolder && isDuplicate
	if isDuplicate && !state.Shared {
		l.log.selectGateway(from)
		l.log.append(&record.Attach{Ticket: state.ID})
	}
	if index := open.findHolder(from, handle); index >= 0 {
		open.holders[index].epoch = from.reply.Epoch
	} else {
		open.holders = append(open.holders, holder{session: from, epoch: from.reply.Epoch, handle: handle})
	}
	return isDuplicate
}

// holdTicket makes an attempt a holder and tells it the ticket's state.
func (l *Leader) holdTicket(from *session, handle uint64, open *ticket) {
	isDuplicate := l.addHolder(from, handle, open)
	update := l.sessions.addUpdate(from, handle)
	l.describeOpen(update, open)
	update.Replayed = isDuplicate
	l.reviewTicket(open)
}

// handleWatch restores a hold. After an election most tickets are as their gateways know them, and need no update.
func (l *Leader) handleWatch(from *session, watch *protocol.Watch, archived *requestid.Entry) {
	if open := l.findTicket(watch.Ticket); open != nil && watch.Assignment != 0 && watch.Assignment == open.assignment {
		l.addHolder(from, watch.Handle, open)
	} else {
		l.resumeHold(from, watch.Handle, watch.Ticket, l.admitter.FindPrior(watch.Key, archived))
	}
}

// resumeHold answers an attempt that held the given ticket in an earlier session.
func (l *Leader) resumeHold(from *session, handle uint64, id protocol.DecisionID, prior admission.Prior) {
	switch {
	case prior.Open != nil && prior.Open.ID == id:
		l.holdTicket(from, handle, l.tickets.get(prior.Index))
	case prior.Closed != nil && prior.Closed.Ticket == id:
		describeClosed(l.sessions.addUpdate(from, handle), prior.Closed)
	default:
		// The outcome is no longer known: the request ID is past its retention, or a later
		// ticket has it. Any cause stated here could contradict what other observers saw.
		l.sessions.addUpdate(from, handle).State = protocol.StateUndecided
	}
}

func (l *Leader) handleRelease(from *session, release protocol.Release) {
	open := l.findTicket(release.Ticket)
	if open == nil {
		return
	}
	index := open.findHolder(from, release.Handle)
	if index < 0 {
		return
	}
	if release.Reason == protocol.StopNone && !release.KeepsHold {
		open.holders = slices.Delete(open.holders, index, index+1)
	} else {
		absent := &open.holders[index]
		absent.stopReason = release.Reason
		absent.isAbsent = true
		absent.leftAt = l.elapsed
	}
	l.reviewTicket(open)
}

// reviewImpliedHolder ends the hold that the log implies, if its gateway is gone or has restated its holds without it.
func (l *Leader) reviewImpliedHolder(open *ticket) {
	creator := l.sessions.byGateway[l.getState(open).Gateway]
	if creator == nil {
		open.hasImpliedHolder = l.elapsed < resumeGrace
		return
	}
	open.hasImpliedHolder = !creator.synchronized
	open.heldAt = max(open.heldAt, creator.lastReceivedAt)
}

// reviewHolders drops ended holds, and cancels the ticket if all its clients have left and one of them cancels.
func (l *Leader) reviewHolders(open *ticket) {
	if open.hasImpliedHolder {
		l.reviewImpliedHolder(open)
	}
	if len(open.holders) > 0 && !slices.ContainsFunc(open.holders, func(h holder) bool { return !h.session.expired }) {
		open.heldAt = l.elapsed - protocol.SessionTimeout // Their silence counts toward resumeGrace.
	}
	open.holders = slices.DeleteFunc(open.holders, holder.isEnded)
	if len(open.holders) == 0 {
		return
	}
	open.heldAt = l.elapsed
	if slices.ContainsFunc(open.holders, func(h holder) bool { return !h.isAbsent && h.isReachable() }) {
		l.releaseCancellingHolders(open)
		return
	}
	// Until its gateway has restated its holds, it is unknown whether such a holder still has a client.
	if open.hasImpliedHolder || slices.ContainsFunc(open.holders, func(h holder) bool { return !h.isAbsent }) {
		return
	}
	// A duplicate may not have restated its hold to a new leader yet.
	if l.getState(open).Shared && l.elapsed < resumeGrace {
		return
	}
	reason := protocol.StopNone
	for _, absent := range open.holders {
		if absent.stopReason != protocol.StopNone && reason != protocol.StopCancelBilled {
			reason = absent.stopReason
		}
	}
	if reason != protocol.StopNone {
		l.cancelTicket(open, reason)
	}
}

// releaseCancellingHolders ends the holds that would cancel a ticket which another client still waits for. That
// client may have left earlier, and its gateway says so or expires within SessionTimeout, so they last that long.
func (l *Leader) releaseCancellingHolders(open *ticket) {
	open.holders = slices.DeleteFunc(open.holders, func(h holder) bool {
		isReleased := h.stopReason != protocol.StopNone && h.isReachable() && l.elapsed-h.leftAt > protocol.SessionTimeout
		if isReleased {
			update := l.sessions.addUpdate(h.session, h.handle)
			update.State = protocol.StateReleased
			update.Decision = l.getState(open).ID
		}
		return isReleased
	})
}

func (l *Leader) cancelTicket(open *ticket, reason protocol.StopReason) {
	if open.stopReason == protocol.StopNone {
		open.stopReason, open.stop.nextAt = reason, 0
	}
}
