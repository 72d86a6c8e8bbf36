package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/guard/admission"
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/ledger"
	"github.com/floorguard/floorguard/internal/guard/record"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/requestid"
)

// shedInterval is how long gateways shed a tenant's best-effort requests by
// themselves while the leader admits none.
const shedInterval = 100 * time.Millisecond

var noEntry requestid.Entry

func (l *Leader) handleAttempt(from *session, attempt *protocol.Attempt, batch *Batch) {
	position, archived := batch.nextAttempt, &noEntry
	batch.nextAttempt++
	if batch.needsLookup(attempt) {
		archived = batch.takeArchived()
	}
	prior := l.admitter.FindPrior(batch.attempts[position].key, archived)
	isStale := false
	if gateway := l.ledger.FindGateway(from.reply.Gateway); gateway != nil {
		if decided := gateway.FindDecided(attempt.Handle); decided != nil {
			l.repeatDecision(from, attempt, decided, prior)
			return
		}
		isStale = attempt.Handle < gateway.DecidedBelow
	}
	if isStale || !l.ledger.AcceptsArrival(attempt.Arrival) || len(attempt.RequestID) == 0 || len(attempt.RequestID) > protocol.MaxRequestIDBytes {
		l.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
		return
	}
	verdict := l.admitter.Decide(attempt, prior)
	switch {
	case !verdict.Duplicate:
		l.decide(from, attempt, &verdict, &batch.Proposals[position])
	case prior.Open != nil:
		l.holdTicket(from, attempt.Handle, l.getTicket(prior.Slot))
	default:
		update := l.addUpdate(from, attempt.Handle)
		describeClosed(update, prior.Closed)
		update.Replayed = true
	}
}

// repeatDecision answers an attempt that was decided in an earlier session.
func (l *Leader) repeatDecision(to *session, attempt *protocol.Attempt, decided *ledger.Decided, prior admission.Prior) {
	if decided.Cause == protocol.CodeNone {
		l.resumeHold(to, attempt.Handle, decided.ID, prior)
		return
	}
	update := l.addUpdate(to, attempt.Handle)
	update.State, update.Decision, update.Outcome.Cause = protocol.StateRefused, decided.ID, decided.Cause
	update.Window, update.Model = attempt.Arrival.Window(), attempt.Model
}

// decide logs the decision on a new request and answers it.
func (l *Leader) decide(from *session, attempt *protocol.Attempt, verdict *admission.Verdict, proposal *protocol.Proposal) {
	decision := appendZero(&l.output.decisions)
	decision.ID, decision.Attempt, decision.Proposal = l.ledger.LastDecision+1, *attempt, *proposal
	decision.Cause, decision.Class, decision.Conforming = verdict.Cause, verdict.Class, verdict.Conforming
	var admitted *ticket
	scheduled := dispatch.Verdict{ShedFor: shedInterval, Override: protocol.OverrideNoCapacity}
	if verdict.Cause == protocol.CodeNone {
		if verdict.Class == protocol.Assured || l.admitsBestEffort(attempt.Model) {
			admitted = l.resetTicket(l.ledger.GetNextSlot())
			job := &admitted.job
			job.Gateway, job.Class, job.Conforming, job.Arrival, job.Proposal = from.reply.Gateway, verdict.Class, verdict.Conforming, attempt.Arrival, *proposal
			job.Features = newFeatures(attempt.Tenant, attempt.Model, attempt.Size, attempt.Stream, verdict.Standing.Contract)
			scheduled = l.scheduler.Submit(l.ledger.Time, job)
		} else if !proposal.Admit {
			scheduled.Override = protocol.OverrideNone
		}
		if !scheduled.Admitted {
			admitted = nil
			if verdict.Class == protocol.BestEffort {
				decision.Cause = protocol.CodeOverloaded
			} else { // The scheduler has no say on an in-floor request.
				admitted = l.getTicket(l.ledger.GetNextSlot())
				l.scheduler.Enqueue(l.ledger.Time, &admitted.job)
			}
		}
	}
	decision.Override = getOverride(decision, scheduled.Override)
	if err := l.tryLog(decision); err != nil {
		l.output.voided = append(l.output.voided, err)
		if admitted != nil {
			l.scheduler.Finish(l.ledger.Time, &admitted.job, &protocol.Outcome{Cause: protocol.CodeGuardUnavailable, NeverStarted: true})
		}
		l.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
		return
	}

	update := l.addUpdate(from, attempt.Handle)
	if admitted == nil {
		update.State, update.Decision, update.Outcome.Cause = protocol.StateRefused, decision.ID, decision.Cause
		update.Window, update.Model, update.PlansVersion = attempt.Arrival.Window(), attempt.Model, l.ledger.PlansVersion
		if decision.Cause == protocol.CodeOverloaded {
			update.ShedFor, update.FloorFull = scheduled.ShedFor, verdict.Standing.Entitlement == ledger.AboveFloor
		}
		return
	}
	admitted.queued = true
	if scheduled.Placement.Worker != 0 {
		l.assignTicket(admitted, scheduled.Placement)
	}
	admitted.holders = append(admitted.holders, holder{session: from, epoch: from.reply.Epoch, handle: attempt.Handle})
	l.describeOpen(update, admitted)
	if verdict.Class == protocol.Assured {
		update.FloorRemaining = verdict.Standing.Contract.FloorRPS - verdict.Standing.Counts.Offered - 1
	}
	// A catalog from within the window has its final floor, so this statement needs no PlansVersion.
	update.FloorFull = verdict.Standing.Entitlement == ledger.AboveFloor && l.catalog.Time >= update.Window.Start()
}

func (l *Leader) admitsBestEffort(id protocol.ModelID) bool {
	model := l.catalog.GetModel(id)
	// After an election the lease may come from the log, while this replica's catalog predates a shortfall.
	isCurrent := l.catalog.PlansVersion >= l.ledger.PlansVersion && l.ledger.Time.Sub(l.catalog.Time) <= catalog.ReservationLease
	return isCurrent && !l.ShedBestEffort && l.elapsed >= l.recoveryEnd && model != nil && model.GetShortfallRPS() == 0
}

// getOverride returns the first reason why the decision differs from its proposal.
func getOverride(decision *record.Decision, scheduling protocol.Override) protocol.Override {
	proposal := &decision.Proposal
	switch {
	case !proposal.Present:
		return protocol.OverrideNone
	case decision.Cause == protocol.CodeRequestIDConflict || decision.Cause == protocol.CodeRequestIDExpired:
		if proposal.Admit {
			return protocol.OverrideRequestID
		}
		return protocol.OverrideNone
	case decision.Class == protocol.Assured && !proposal.Admit:
		return protocol.OverrideInFloor
	case decision.Cause == protocol.CodeNone && decision.Class != proposal.Class:
		return protocol.OverrideClass
	case decision.Cause != protocol.CodeNone && !proposal.Admit:
		return protocol.OverrideNone
	}
	return scheduling
}

func (l *Leader) handleQuery(from *session, query protocol.Query, prior admission.Prior) {
	if query.Kind == protocol.QueryUsage {
		l.replyUsage(from, query)
		return
	}
	if query.Kind == protocol.QueryCancel && prior.Open != nil {
		open := l.getTicket(prior.Slot)
		l.cancelTicket(open, protocol.StopCancel)
		l.reviewTicket(open)
		prior = l.admitter.FindPrior(query.Key, &noEntry)
	}
	switch update := l.addUpdate(from, query.Handle); {
	case prior.Open != nil:
		l.describeOpen(update, l.getTicket(prior.Slot))
	case prior.Closed != nil:
		describeClosed(update, prior.Closed)
	default:
		update.State = protocol.StateNotFound
	}
}

func (l *Leader) replyUsage(to *session, query protocol.Query) {
	reply := protocol.UsageReply{Handle: query.Handle}
	for _, model := range l.catalog.Models {
		if account, found := l.ledger.FindAccount(query.Key.Tenant(), model.ID); found {
			for class, usage := range l.ledger.GetAccounts()[account].Usage {
				if usage.Requests > 0 {
					reply.Rows = append(reply.Rows, protocol.UsageRow{Model: model.ID, Class: protocol.Class(class), Usage: usage})
				}
			}
		}
	}
	to.reply.Usage, l.output.needsCommit = append(to.reply.Usage, reply), true
}

func (l *Leader) describeOpen(update *protocol.Update, open *ticket) {
	state := l.getState(open)
	update.State, update.Decision, update.Window = protocol.StateQueued, state.ID, state.Arrival.Window()
	update.Class, update.Model, update.Stream = state.Class, open.job.Features.Model, state.Stream
	if state.Assignment != 0 {
		update.State, update.Worker = protocol.StateAssigned, state.Worker
		update.Assignment = open.placement.ToAssignment(state.Assignment, l.workers[state.Worker].watermark, max(l.getTimeLeft(state), time.Millisecond))
	}
}

func describeClosed(update *protocol.Update, closed *requestid.Entry) {
	update.State, update.Decision, update.Window = protocol.StateClosed, closed.Ticket, closed.Window
	update.Class, update.Model, update.Stream = closed.Class, closed.Model, closed.Stream
	update.Worker, update.Outcome = closed.Worker, closed.GetOutcome()
}
