package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxUnheldKeys keeps those of one reply to 64 KiB.
const maxUnheldKeys = 4096

// holder is an attempt that has a ticket's body and waits for its outcome.
type holder struct {
	session    *session
	generation uint64 // in which the hold was last stated
	handle     uint64
	// stopReason is set once its client has left and the ticket should be cancelled.
	stopReason protocol.StopReason
	// isAbsent says that its client has left, at leftAt.
	isAbsent bool
	leftAt   time.Duration
	// hasReportedContent says that its gateway, which cannot reach the worker, has delivered generated content.
	hasReportedContent bool
}

func (h holder) isReachable() bool {
	return !h.session.expired && h.generation == h.session.reply.Generation
}

// isEnded reports whether the gateway is gone, or did not restate the hold in its new session.
func (h holder) isEnded() bool {
	return h.session.expired || h.session.synchronized && h.generation != h.session.reply.Generation
}

// holderReviewer finds the holders whose gateways or clients are gone.
type holderReviewer struct {
	step     *stepState
	sessions *sessionTable
	tickets  *ticketTable
}

// reviewImpliedHolder ends the hold that the log implies, if its gateway is gone or has restated its holds without it.
func (r *holderReviewer) reviewImpliedHolder(open *ticket) {
	creator := r.sessions.byGateway[r.tickets.getState(open).Gateway]
	if creator == nil {
		open.hasImpliedHolder = r.step.elapsed < resumeGrace
		return
	}
	open.hasImpliedHolder = !creator.synchronized
	open.heldAt = max(open.heldAt, creator.lastReceivedAt)
}

// reviewHolders drops ended holds, and cancels the ticket if all its clients have left and one of them cancels.
func (r *holderReviewer) reviewHolders(open *ticket) {
	if open.hasImpliedHolder {
		r.reviewImpliedHolder(open)
	}
	if len(open.holders) > 0 && !slices.ContainsFunc(open.holders, func(h holder) bool { return !h.session.expired }) {
		open.heldAt = r.step.elapsed - protocol.SessionTimeout // Their silence counts toward resumeGrace.
	}
	open.holders = slices.DeleteFunc(open.holders, holder.isEnded)
	if len(open.holders) == 0 {
		return
	}
	open.heldAt = r.step.elapsed
	if slices.ContainsFunc(open.holders, func(h holder) bool { return !h.isAbsent && h.isReachable() }) {
		// A retry has arrived, or a gateway that was cut off has restated its hold.
		if !r.tickets.getState(open).IsCancelRequested {
			open.stopReason = protocol.StopNone
		}
		r.releaseCancellingHolders(open)
		return
	}
	// Until its gateway has restated its holds, it is unknown whether such a holder still has a client.
	if open.hasImpliedHolder || slices.ContainsFunc(open.holders, func(h holder) bool { return !h.isAbsent }) {
		return
	}
	// A duplicate may not have restated its hold to a new leader yet.
	if r.tickets.getState(open).Shared && r.step.elapsed < resumeGrace {
		return
	}
	reason := protocol.StopNone
	for _, absent := range open.holders {
		if absent.stopReason != protocol.StopNone && reason != protocol.StopCancelBilled {
			reason = absent.stopReason
		}
	}
	if reason != protocol.StopNone {
		open.requestCancellation(reason)
	}
}

// releaseCancellingHolders ends the holds that would cancel a ticket which another client still waits for. That
// client may have left earlier, and its gateway says so or expires within SessionTimeout, so they last that long.
func (r *holderReviewer) releaseCancellingHolders(open *ticket) {
	open.holders = slices.DeleteFunc(open.holders, func(h holder) bool {
		isReleased := h.stopReason != protocol.StopNone && h.isReachable() &&
			r.step.elapsed-h.leftAt > protocol.SessionTimeout
		if isReleased {
			update := r.sessions.addUpdate(h.session, h.handle)
			update.State = protocol.StateReleased
			update.Decision = r.tickets.getState(open).ID
		}
		return isReleased
	})
}

// announceIfUnheld adds the key of an unassigned ticket to every gateway's next reply, if no holder was heard lately.
func (r *holderReviewer) announceIfUnheld(open *ticket) {
	isHeard := func(h holder) bool { return r.step.elapsed-h.session.lastReceivedAt < stopInterval }
	if r.step.elapsed < stopInterval || slices.ContainsFunc(open.holders, isHeard) || r.step.elapsed < open.announceAt {
		return
	}
	open.announceAt = r.step.elapsed + stopInterval
	r.sessions.unheldKeys = append(r.sessions.unheldKeys, r.tickets.getState(open).Key)
}

// distributeUnheldKeys adds the step's keys to each session's next reply. The replies share them where they can: a
// stalled gateway can have thousands of queued tickets, and a copy for each session took half of a leader's time.
func (t *sessionTable) distributeUnheldKeys() {
	if len(t.unheldKeys) == 0 {
		return
	}
	for _, to := range t.ordered {
		keys := &to.reply.UnheldKeys
		added := slices.Clip(t.unheldKeys[:min(len(t.unheldKeys), maxUnheldKeys-len(*keys))])
		if len(*keys) == 0 {
			*keys = added
		} else {
			*keys = append(*keys, added...)
		}
	}
	t.unheldKeys = nil
}
