package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// sweepPeriod is the time in which the sweep reviews every open ticket, up to maxSweptTickets of them.
	// With more tickets the period grows, so that the sweep takes a bounded share of the leader's time.
	sweepPeriod     = 100 * time.Millisecond
	maxSweptTickets = 200_000
	// resumeGrace is how long a ticket may lack a holder, as it does after an
	// election, before it counts as having lost its gateway.
	resumeGrace = 600 * time.Millisecond
	// takeoverGrace is the age until which a ticket that lost its gateway and never
	// started stays open, so that a retry takes it over and uses no second unit of floor.
	takeoverGrace = 3 * time.Second
	// stopInterval is the time between two Stops for one assignment.
	stopInterval = 300 * time.Millisecond
	// probeSilenceTimeout is the silence of a ticket's gateways after which the leader asks whether its slots are free.
	probeSilenceTimeout = 2 * protocol.SessionHeartbeatInterval
)

// stopState tracks the Stops for one assignment.
type stopState struct {
	required bool // a holder cannot reach the worker
	// needsProbe says that the worker may have freed the slots, and told an earlier leader.
	needsProbe bool
	nextAt     time.Duration
	unanswered int
	// nextProbeAt is nextAt for protocol.StopProbe, which delays no other Stop.
	nextProbeAt time.Duration
}

// isOnlyProbed reports whether the assignment has had a protocol.StopProbe, and no other Stop.
func (s *stopState) isOnlyProbed() bool { return s.nextProbeAt != 0 && s.nextAt == 0 }

// reviewer moves every open ticket toward an outcome (P4): after each event that concerns it, and in a periodic sweep.
type reviewer struct {
	shard     protocol.ShardID
	step      *stepState
	ledger    *ledger.Ledger
	log       *logWriter
	scheduler *isolatedScheduler
	tickets   *ticketTable
	workers   *workerTable
	assigner  *assigner
	holders   *holderReviewer
	outages   *outageTracker

	// deferredByAccount has the assured tickets that were deferred, oldest first. It may have closed ones.
	deferredByAccount map[uint32][]protocol.DecisionID

	sweepIndex int // of the next ticket that the sweep reviews
	// pendingReviews has the tickets for reviewPendingTickets, with repetitions.
	pendingReviews []protocol.DecisionID
}

// sweepTickets reviews the share of the tickets that is due after step, and so also finds the workers' watermarks.
func (r *reviewer) sweepTickets(step time.Duration) {
	const prefetchDistance = 6
	states := r.ledger.GetTickets()
	dueCount := int(int64(min(len(states), maxSweptTickets))*int64(step)/int64(sweepPeriod)) + 1
	for count := min(dueCount, len(states)); count > 0; count-- {
		if r.sweepIndex == len(states) {
			r.workers.raiseWatermarks()
			r.sweepIndex = 0
		}
		index := r.sweepIndex
		r.sweepIndex++
		if later := index + 2*prefetchDistance; later < len(states) {
			prefetch.Value(&states[later])
			prefetch.Value(&r.tickets.get(int32(later)).supervision)
			r.workers.prefetchState(states[index+prefetchDistance].Worker)
		}
		if state := &states[index]; state.ID != 0 {
			if state.Assignment != 0 {
				r.workers.get(state.Worker).recordOpen(state.Assignment)
			}
			r.reviewTicket(r.tickets.get(int32(index)))
		}
	}
}

// reviewAfterHolderEvent is reviewTicket, but reviews a ticket with many holders once for the whole batch.
func (r *reviewer) reviewAfterHolderEvent(open *ticket) {
	if len(open.holders) <= maxScannedHolders {
		r.reviewTicket(open)
	} else {
		r.pendingReviews = append(r.pendingReviews, r.tickets.getState(open).ID)
	}
}

func (r *reviewer) reviewPendingTickets() {
	slices.Sort(r.pendingReviews)
	for _, id := range slices.Compact(r.pendingReviews) {
		if open := r.tickets.find(id); open != nil {
			r.reviewTicket(open)
		}
	}
	r.pendingReviews = r.pendingReviews[:0]
}

// reviewTicket moves an open ticket toward an outcome, whatever has failed. It may close it.
func (r *reviewer) reviewTicket(open *ticket) {
	// A retry can attach before the dead gateway's session expires. The scheduler must still learn of that loss.
	if open.queued && len(open.holders) > 1 && slices.ContainsFunc(open.holders, func(h holder) bool {
		return h.session.expired && h.session.reply.Gateway == open.job.Gateway
	}) {
		r.withdrawJob(open)
	}
	r.holders.reviewHolders(open)
	if open.assignment != 0 {
		r.reviewAssigned(open)
	} else {
		r.reviewUnassigned(open)
	}
}

func (r *reviewer) reviewAssigned(open *ticket) {
	state := r.tickets.getState(open)
	isOrphan := len(open.holders) == 0 && !open.hasImpliedHolder && r.step.elapsed >= resumeGrace
	switch {
	case r.workers.get(state.Worker).isLost:
		r.assigner.failTicket(open, protocol.CodeWorkerLost)
	case r.step.getTimeLeft(state) <= 0 && r.outages.mayOutcomeBeWaiting():
		if r.step.elapsed >= open.stop.nextAt { // The answer has the outcome of a job that has ended.
			r.sendStop(open, protocol.StopTimeout)
		}
	case r.step.getTimeLeft(state) <= 0:
		r.sendStop(open, protocol.StopTimeout)
		r.assigner.failTicket(open, protocol.CodeTimeout)
	case r.step.elapsed < open.stop.nextAt:
	case open.stopReason == protocol.StopNone && isOrphan:
		r.sendStop(open, protocol.StopOrphan)
	case open.stopReason != protocol.StopNone || open.stop.required:
		r.sendStop(open, open.getStopReason(state.Shared))
	case r.step.elapsed >= open.stop.nextProbeAt &&
		(open.stop.needsProbe || r.areHoldersSilent(open) || r.step.getMarginTimeLeft(state) > 0):
		r.sendStop(open, protocol.StopProbe)
	}
}

func (r *reviewer) areHoldersSilent(open *ticket) bool {
	isHeard := func(h holder) bool { return r.step.elapsed-h.session.lastReceivedAt <= probeSilenceTimeout }
	return len(open.holders) > 0 && !slices.ContainsFunc(open.holders, isHeard)
}

func (r *reviewer) reviewUnassigned(open *ticket) {
	state, isHeld := r.tickets.getState(open), len(open.holders) > 0
	r.holders.announceIfUnheld(open)
	switch {
	case open.stopReason == protocol.StopGatewayLost:
		r.assigner.failTicket(open, protocol.CodeGatewayLost)
	case open.stopReason != protocol.StopNone:
		r.assigner.failTicket(open, protocol.CodeCancelled)
	case r.step.getTimeLeft(state) <= 0:
		r.assigner.failTicket(open, protocol.CodeTimeout)
	case isHeld && !open.queued:
		r.enqueueOrDefer(open)
	case !isHeld && open.queued:
		r.withdrawJob(open)
	case !isHeld && r.step.elapsed-open.heldAt >= resumeGrace && r.step.getAge(state.Arrival) >= takeoverGrace:
		r.assigner.failTicket(open, protocol.CodeGatewayLost)
	}
}

func (r *reviewer) withdrawJob(open *ticket) {
	open.queued = false
	r.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.Withdraw(now, open.job) })
}

func (r *reviewer) sendStop(open *ticket, reason protocol.StopReason) {
	state := r.tickets.getState(open)
	worker := r.step.catalog.GetWorker(state.Worker)
	if worker == nil {
		return
	}
	r.log.stops = append(r.log.stops, Stop{Retries: open.stop.unanswered, Stop: protocol.Stop{Shard: r.shard,
		Worker: worker.ID, Incarnation: worker.Incarnation, Ticket: state.ID, Assignment: state.Assignment, Reason: reason,
		TimeLeft:      r.step.getMarginTimeLeft(state),
		IsConditional: state.Shared && open.stopReason != protocol.StopNone && !state.IsCancelRequested}})
	if reason == protocol.StopProbe {
		open.stop.nextProbeAt = r.step.elapsed + stopInterval
	} else {
		open.stop.nextAt = r.step.elapsed + stopInterval
	}
	open.stop.unanswered++
}
