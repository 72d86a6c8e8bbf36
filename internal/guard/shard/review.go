package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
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
)

// stopState tracks the Stops for one assignment.
type stopState struct {
	required   bool // a holder cannot reach the worker
	nextAt     time.Duration
	unanswered int
}

// sweepTickets reviews the share of the tickets that is due after step, and so also finds the workers' watermarks.
func (l *Leader) sweepTickets(step time.Duration) {
	const prefetchDistance = 6
	states := l.ledger.GetTickets()
	dueCount := int(int64(min(len(states), maxSweptTickets))*int64(step)/int64(sweepPeriod)) + 1
	for count := min(dueCount, len(states)); count > 0; count-- {
		if l.sweepIndex == len(states) {
			l.workers.raiseWatermarks()
			l.sweepIndex = 0
		}
		index := l.sweepIndex
		l.sweepIndex++
		if later := index + 2*prefetchDistance; later < len(states) {
			prefetch.Value(&states[later])
			prefetch.Value(&l.tickets.get(int32(later)).supervision)
			l.workers.prefetchState(states[index+prefetchDistance].Worker)
		}
		if state := &states[index]; state.ID != 0 {
			if state.Assignment != 0 {
				l.workers[state.Worker].recordOpen(state.Assignment)
			}
			l.reviewTicket(l.tickets.get(int32(index)))
		}
	}
}

// reviewTicket moves an open ticket toward an outcome, whatever has failed. It may close it.
func (l *Leader) reviewTicket(open *ticket) {
	l.reviewHolders(open)
	if open.assignment != 0 {
		l.reviewAssigned(open)
	} else {
		l.reviewUnassigned(open)
	}
}

func (l *Leader) reviewAssigned(open *ticket) {
	state := l.getState(open)
	isOrphan := len(open.holders) == 0 && !open.hasImpliedHolder && l.elapsed >= resumeGrace
	switch {
	case l.workers[state.Worker].isLost:
		l.failTicket(open, protocol.CodeWorkerLost)
	case l.getTimeLeft(state) <= 0:
		l.sendStop(open, protocol.StopTimeout)
		l.failTicket(open, protocol.CodeTimeout)
	case l.elapsed < open.stop.nextAt:
	case open.stopReason == protocol.StopNone && isOrphan:
		l.sendStop(open, protocol.StopOrphan)
	case open.stopReason != protocol.StopNone || open.stop.required:
		l.sendStop(open, open.stopReason)
	}
}

func (l *Leader) reviewUnassigned(open *ticket) {
	state, isHeld := l.getState(open), len(open.holders) > 0
	l.announceIfUnheld(open)
	switch {
	case open.stopReason != protocol.StopNone:
		l.failTicket(open, protocol.CodeCancelled)
	case l.getTimeLeft(state) <= 0:
		l.failTicket(open, protocol.CodeTimeout)
	case isHeld && !open.queued:
		l.enqueueOrDefer(open)
	case !isHeld && open.queued:
		open.queued = false
		l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.Withdraw(now, open.job) })
	case !isHeld && l.elapsed-open.heldAt >= resumeGrace && l.ledger.Time.Sub(state.Arrival) >= takeoverGrace:
		l.failTicket(open, protocol.CodeGatewayLost)
	}
}

func (l *Leader) sendStop(open *ticket, reason protocol.StopReason) {
	state := l.getState(open)
	worker := l.catalog.GetWorker(state.Worker)
	if worker == nil {
		return
	}
	l.log.stops = append(l.log.stops, Stop{Retries: open.stop.unanswered, Stop: protocol.Stop{Shard: l.config.Shard,
		Worker: worker.ID, Incarnation: worker.Incarnation, Ticket: state.ID, Assignment: state.Assignment, Reason: reason}})
	open.stop.nextAt = l.elapsed + stopInterval
	open.stop.unanswered++
}

// handleStopReply takes a worker's statement about one of its own assignments.
func (l *Leader) handleStopReply(reply *protocol.StopReply) {
	open := l.findTicket(reply.Ticket)
	if open == nil || open.assignment == 0 || open.assignment != reply.Assignment ||
		!l.workers[l.getState(open).Worker].hasIncarnation(reply.Incarnation) {
		return
	}
	switch reply.State {
	case protocol.JobFinished:
		open.recordWorkerReport()
		l.finishTicket(open, reply.Outcome)
	case protocol.JobRejected:
		l.unassignTicket(open, true)
	case protocol.JobRunning:
		open.stop.unanswered = max(open.stop.unanswered-1, 0) // The next Stop takes the same route.
	case protocol.JobExpired, protocol.JobWrongWorker: // Neither proves anything; the worker's lease decides.
	}
}
