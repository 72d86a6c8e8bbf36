package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// shedInterval is how long gateways shed a tenant's best-effort requests by
// themselves while the leader admits none.
const shedInterval = 100 * time.Millisecond

var noEntry requestid.Entry

// findDecided returns an earlier session's decision on an attempt, or nil. gateway may be nil.
func findDecided(gateway *ledger.Gateway, attempt *protocol.Attempt) *ledger.Decided {
	if gateway == nil {
		return nil
	}
	return gateway.FindDecided(attempt.Handle)
}

// isDecidable reports whether an attempt is valid, and neither abandoned nor too old. gateway may be nil.
func (l *Leader) isDecidable(gateway *ledger.Gateway, attempt *protocol.Attempt) bool {
	return (gateway == nil || attempt.Handle >= gateway.DecidedBelow) && l.ledger.AcceptsArrival(attempt.Arrival) &&
		len(attempt.RequestID) > 0 && len(attempt.RequestID) <= protocol.MaxRequestIDBytes
}

// handleAttempt answers batch.attempts[index].
func (l *Leader) handleAttempt(from *session, batch *Batch, index int) {
	keyed, archived := &batch.attempts[index], &noEntry
	if keyed.lookup != noLookup {
		archived = &batch.Archived[keyed.lookup]
	}
	attempt, prior := keyed.Attempt, l.admitter.FindPrior(keyed.key, archived)
	gateway := l.ledger.FindGateway(from.reply.Gateway)
	if decided := findDecided(gateway, attempt); decided != nil {
		l.countUnscheduled(batch, index)
		l.repeatDecision(from, attempt, decided, prior)
		return
	}
	if !l.isDecidable(gateway, attempt) {
		l.countUnscheduled(batch, index)
		l.sessions.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
		return
	}
	result := l.admitter.Decide(attempt, prior)
	if result.Duplicate || result.Class != protocol.Assured && result.FloorStatus.Entitlement != ledger.AboveFloor {
		l.countUnscheduled(batch, index)
	}
	switch {
	case result.IsRedirected:
		l.redirectAttempt(from, attempt, result.NextOwner)
	case !result.Duplicate:
		l.decideNewRequest(from, attempt, batch.getProposal(index), &result)
	case prior.Open != nil:
		l.holdTicket(from, attempt.Handle, l.tickets.get(prior.Index))
	default:
		update := l.sessions.addUpdate(from, attempt.Handle)
		describeClosed(update, prior.Closed)
		update.Replayed = true
	}
}

// countUnscheduled tells the scheduler of a contract's attempt that the learner saw, but that uses no floor.
func (l *Leader) countUnscheduled(batch *Batch, index int) {
	keyed := &batch.attempts[index]
	if !batch.getProposal(index).Present || batch.Features[keyed.proposal].FloorRPS == 0 {
		return
	}
	features, arrival := batch.Features[keyed.proposal], keyed.Arrival
	l.scheduler.call(func(scheduler Scheduler, _ protocol.Time) { scheduler.CountUnscheduled(features, arrival) })
}

// repeatDecision answers an attempt that was decided in an earlier session.
func (l *Leader) repeatDecision(
	to *session,
	attempt *protocol.Attempt,
	decided *ledger.Decided,
	prior admission.Prior,
) {
	if decided.Cause == protocol.CodeNone {
		l.resumeHold(to, attempt.Handle, decided.ID, prior)
		return
	}
	describeRefusal(l.sessions.addUpdate(to, attempt.Handle), attempt, decided.ID, decided.Cause)
}

// decideNewRequest logs the decision on a request that admission has classified, and answers it.
// The scheduler decides on a best-effort request. It sees an assured one only after the ledger has its ticket.
func (l *Leader) decideNewRequest(
	from *session,
	attempt *protocol.Attempt,
	proposal *protocol.Proposal,
	result *admission.Result,
) {
	decision := appendZero(&l.log.decisions)
	decision.ID = l.ledger.LastDecision + 1
	decision.Attempt = *attempt
	decision.Proposal = *proposal
	decision.Cause = result.Cause
	decision.Class = result.Class
	decision.Conforming = result.Conforming

	var job *dispatch.Job
	isCutOff := from.isCutOff(attempt.Model, l.elapsed)
	scheduled := dispatch.SubmitResult{ShedFor: shedInterval}
	if proposal.Admit {
		scheduled.Override = protocol.OverrideNoCapacity
	}
	if result.Cause == protocol.CodeNone && result.Class == protocol.BestEffort {
		if l.admitsBestEffort(attempt.Model) && !isCutOff {
			job, scheduled = l.submitJob(from, decision, result.FloorStatus.Contract)
		}
		if job == nil {
			decision.Cause = protocol.CodeOverloaded
		}
	}
	decision.Override = getOverride(decision, scheduled.Override)

	index := l.ledger.GetNextTicketIndex()
	l.log.selectGateway(from)
	if err := l.log.tryAppend(decision); err != nil {
		l.log.voided = append(l.log.voided, err)
		if job != nil {
			l.scheduler.deferFinish(job, &protocol.Outcome{Cause: protocol.CodeGuardUnavailable, NeverStarted: true})
		}
		l.sessions.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
		return
	}

	update := l.sessions.addUpdate(from, attempt.Handle)
	isAboveFloor := result.FloorStatus.Entitlement == ledger.AboveFloor
	if decision.Cause != protocol.CodeNone {
		describeRefusal(update, attempt, decision.ID, decision.Cause)
		update.PlansVersion = l.ledger.PlansVersion
		if decision.Cause == protocol.CodeOverloaded {
			update.ShedFor, update.FloorFull = scheduled.ShedFor, isAboveFloor
		}
		return
	}
	if decision.Class == protocol.Assured {
		decision.Override = getOverride(decision, protocol.OverrideFallback) // in case the scheduler fails
		if !isCutOff {
			job, scheduled = l.submitJob(from, decision, result.FloorStatus.Contract)
		}
		decision.Override = getOverride(decision, scheduled.Override) // The ledger does not read it.
		decision.OutsideShare = scheduled.OutsideShare                // Nor this.
		update.FloorRemaining = result.FloorStatus.Contract.FloorRPS - result.FloorStatus.Counts.Offered - 1
	}
	admitted := l.tickets.reset(index, attempt.Model, l.elapsed)
	admitted.job = job
	switch {
	case isCutOff:
		l.restoreJob(admitted) // The sweep enqueues it.
	case scheduled.Placement.Worker != 0:
		l.assignTicket(admitted, &scheduled.Placement)
	default:
		admitted.markQueued()
	}
	admitted.holders = append(admitted.holders, holder{session: from, epoch: from.reply.Epoch, handle: attempt.Handle})
	l.describeOpen(update, admitted)
	// A catalog from within the window has its final floor, so this statement needs no PlansVersion.
	update.FloorFull = isAboveFloor && l.catalog.Time >= update.Window.Start()
}

// submitJob offers a new request to the scheduler. The job is nil if the scheduler refuses it.
func (l *Leader) submitJob(
	from *session,
	decision *record.Decision,
	contract *catalog.Contract,
) (job *dispatch.Job, result dispatch.SubmitResult) {
	attempt := &decision.Attempt
	job = l.scheduler.allocateJob()
	job.Gateway = from.reply.Gateway
	job.Features = newFeatures(attempt.Tenant, attempt.Model, attempt.Size, attempt.Stream, contract)
	job.Class = decision.Class
	job.Conforming = decision.Conforming
	job.Arrival = attempt.Arrival
	job.Proposal = decision.Proposal
	l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { result = scheduler.Submit(now, job) })
	checkSubmitResult(decision.Class, &result)
	if !result.Admitted {
		l.scheduler.freeJob(job)
		return nil, result
	}
	return job, result
}

func (l *Leader) admitsBestEffort(id protocol.ModelID) bool {
	model := l.catalog.GetModel(id)
	// After an election the lease may come from the log, while this replica's catalog predates a shortfall.
	isCurrent := l.catalog.PlansVersion >= l.ledger.PlansVersion &&
		l.ledger.Time.Sub(l.catalog.Time) <= catalog.ReservationLease
	return isCurrent && !l.ShedBestEffort && model != nil && model.GetShortfallRPS() == 0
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
