package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// A gateway that reaches the leader but no worker returns every assignment. Its tickets are then the oldest, so they
// would take every slot again and again, and make every worker look unreachable. The leader therefore defers
// them from the scheduler, except for one trial at a time.
const (
	// cutOffFailureCount failures of one ticket, with no delivery by its gateway in between, mark that gateway as cut
	// off. The scheduler avoids each worker after one failure, so failed workers rarely explain that many.
	cutOffFailureCount = 3
	// cutOffTimeout ends the state without a further failure. A gateway reports one within 750 ms.
	cutOffTimeout = time.Second
	// cutOffTrialDelay is the time from a failure to the next trial.
	cutOffTrialDelay = 50 * time.Millisecond
	// maxDeferralTime lets a deferred ticket fail, as never started, within the 5 s of P4.
	maxDeferralTime = 3 * time.Second
)

// deliveryFailures are a gateway's failures to reach one model's workers, since it last reached one.
type deliveryFailures struct {
	isCutOff           bool
	trialAt, expiresAt time.Duration
	// countsByTicket and workers are kept until isCutOff is set.
	countsByTicket map[protocol.DecisionID]failureCount
	workers        []protocol.WorkerID
}

// failureCount counts the failed assignments of a ticket. Each of its holders reports each of them.
type failureCount struct {
	count          int
	lastAssignment protocol.AssignmentID
}

// findFailures returns the session's unexpired failures for model, or nil.
func (s *session) findFailures(model protocol.ModelID, elapsed time.Duration) *deliveryFailures {
	if len(s.failures) == 0 {
		return nil
	}
	failures := s.failures[model]
	if failures != nil && elapsed >= failures.expiresAt {
		delete(s.failures, model)
		return nil
	}
	return failures
}

func (s *session) isCutOff(model protocol.ModelID, elapsed time.Duration) bool {
	failures := s.findFailures(model, elapsed)
	return failures != nil && failures.isCutOff
}

// recordDelivery notes that the gateway has received a worker's answer.
func (s *session) recordDelivery(model protocol.ModelID) {
	if len(s.failures) > 0 {
		delete(s.failures, model)
	}
}

// recordWorkerReport counts a worker's outcome as its holders' delivery, unless a Stop asked for it. The gateways
// do not report an outcome that is already committed.
func (t *ticket) recordWorkerReport() {
	if t.stop != (stopState{}) {
		return
	}
	for _, holder := range t.holders {
		holder.session.recordDelivery(t.model)
	}
}

// recordFailure notes that the gateway could not reach the worker of an assigned ticket.
// It returns the workers whose failures are now attributed to the gateway.
func (s *session) recordFailure(
	model protocol.ModelID,
	state *ledger.Ticket,
	elapsed time.Duration,
) []protocol.WorkerID {
	failures := s.findFailures(model, elapsed)
	if failures == nil {
		failures = &deliveryFailures{countsByTicket: map[protocol.DecisionID]failureCount{}}
		if s.failures == nil {
			s.failures = map[protocol.ModelID]*deliveryFailures{}
		}
		s.failures[model] = failures
	}
	failures.trialAt = elapsed + cutOffTrialDelay
	failures.expiresAt = elapsed + cutOffTimeout
	if failures.isCutOff {
		return []protocol.WorkerID{state.Worker}
	}
	failures.workers = append(failures.workers, state.Worker)
	if previous := failures.countsByTicket[state.ID]; previous.lastAssignment != state.Assignment {
		failures.countsByTicket[state.ID] = failureCount{previous.count + 1, state.Assignment}
	}
	if failures.countsByTicket[state.ID].count < cutOffFailureCount {
		return nil
	}
	failures.isCutOff = true
	return failures.workers
}

// enqueueOrDefer gives the scheduler a ticket that has a holder, unless each holder's gateway is cut off.
func (r *reviewer) enqueueOrDefer(open *ticket) {
	index := slices.IndexFunc(open.holders, func(h holder) bool { return !h.session.isCutOff(open.model, r.step.elapsed) })
	if index < 0 {
		if open.deferredAt == 0 {
			r.recordDeferral(open)
		}
		failures := open.holders[0].session.findFailures(open.model, r.step.elapsed)
		if r.step.elapsed-open.deferredAt >= maxDeferralTime {
			r.assigner.failTicket(open, protocol.CodeTimeout)
			return
		} else if r.step.elapsed < failures.trialAt {
			return
		}
		// The next trial follows this one's failure. Without one, the state expires.
		failures.expiresAt = r.step.elapsed + cutOffTimeout
		failures.trialAt = failures.expiresAt
	}
	open.markQueued()
	open.job.Gateway = open.holders[max(index, 0)].session.reply.Gateway
	r.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.Enqueue(now, open.job) })
}

func (r *reviewer) recordDeferral(open *ticket) {
	open.deferredAt = r.step.elapsed
	if state := r.tickets.getState(open); state.Class == protocol.Assured {
		deferred := r.deferredByAccount[state.Account]
		for len(deferred) > 0 && r.tickets.find(deferred[0]) == nil {
			deferred = deferred[1:]
		}
		r.deferredByAccount[state.Account] = append(deferred, state.ID)
	}
}

// failDeferredTicket fails the account's oldest assured ticket that is still deferred, and reports whether it had one.
// Such tickets would otherwise keep the max_concurrency from the contract's requests on other gateways.
func (r *reviewer) failDeferredTicket(account uint32) bool {
	for _, id := range r.deferredByAccount[account] {
		if open := r.tickets.find(id); open != nil && open.assignment == 0 && !open.queued &&
			!slices.ContainsFunc(open.holders, func(h holder) bool { return !h.session.isCutOff(open.model, r.step.elapsed) }) {
			r.assigner.failTicket(open, protocol.CodeTimeout)
			return true
		}
	}
	r.deferredByAccount[account] = slices.DeleteFunc(r.deferredByAccount[account],
		func(id protocol.DecisionID) bool { return r.tickets.find(id) == nil })
	return false
}
