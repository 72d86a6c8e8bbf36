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

// decider answers attempts, and opens a ticket for each that it admits.
type decider struct {
	step       *stepState
	ledger     *ledger.Ledger
	admitter   *admission.Admitter
	log        *logWriter
	scheduler  *isolatedScheduler
	sessions   *sessionTable
	tickets    *ticketTable
	notifier   *notifier
	assigner   *assigner
	holds      *holdHandler
	restorer   *restorer
	redirector *redirector
	settler    *settler
}

// findDecided returns an earlier session's decision on an attempt, or nil. gateway may be nil.
// Only a resent attempt can have one, and the search is linear in the gateway's unconfirmed decisions.
func findDecided(gateway *ledger.Gateway, attempt *protocol.Attempt) *ledger.Decided {
	if gateway == nil || !attempt.Resent {
		return nil
	}
	return gateway.FindDecided(attempt.Handle)
}

// isDecidable reports whether an attempt is valid, and neither abandoned nor too old. gateway may be nil.
func (d *decider) isDecidable(gateway *ledger.Gateway, attempt *protocol.Attempt) bool {
	return (gateway == nil || attempt.Handle >= gateway.DecidedBelow) && d.ledger.AcceptsArrival(attempt.Arrival) &&
		len(attempt.RequestID) > 0 && len(attempt.RequestID) <= protocol.MaxRequestIDBytes
}

// mayHaveRunOnUnmergedShard reports whether only an unmerged shard can tell the attempt from a retry.
// It is false if the route has another owner, which may have the request ID.
func (d *decider) mayHaveRunOnUnmergedShard(attempt *protocol.Attempt, prior admission.Prior) bool {
	current := d.step.catalog
	if len(current.UnmergedShards) == 0 || attempt.GeneratedID || isRequestIDTaken(prior) {
		return false
	}
	embedded := requestid.GetAttemptWindow(attempt)
	return current.MayUnmergedShardHaveRequestID(attempt.Tenant, embedded, d.step.now) &&
		d.ledger.FindAttemptRoute(attempt, embedded).IsLocal
}

func isRequestIDTaken(prior admission.Prior) bool {
	return prior.Open != nil || prior.Closed != nil && prior.Closed.IsTaken()
}

// handleAttempt answers batch.attempts[index].
func (d *decider) handleAttempt(from *session, batch *Batch, index int) {
	keyed, archived := &batch.attempts[index], &noEntry
	if keyed.lookup != noLookup {
		archived = &batch.Archived[keyed.lookup]
	}
	attempt, prior := keyed.Attempt, d.admitter.FindPrior(keyed.key, archived)
	gateway := d.ledger.FindGateway(from.reply.Gateway)
	if decided := findDecided(gateway, attempt); decided != nil {
		d.countUnscheduled(batch, index)
		d.repeatDecision(from, attempt, decided, prior)
		return
	}
	if !d.isDecidable(gateway, attempt) || d.mayHaveRunOnUnmergedShard(attempt, prior) {
		d.countUnscheduled(batch, index)
		d.sessions.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
		return
	}
	result := d.admitter.Decide(attempt, prior)
	if result.Duplicate || result.Class != protocol.Assured && result.FloorStatus.Entitlement != ledger.AboveFloor {
		d.countUnscheduled(batch, index)
	}
	switch {
	case result.IsRedirected:
		d.redirector.redirectAttempt(from, attempt, result.NextOwner)
	case !result.Duplicate:
		d.decideNewRequest(from, attempt, batch.getProposal(index), &result)
	case prior.Open != nil:
		d.holds.holdTicket(from, attempt.Handle, d.tickets.get(prior.Index))
	default:
		update := d.sessions.addUpdate(from, attempt.Handle)
		d.settler.describeClosed(update, prior.Closed, true)
		update.Replayed = true
	}
}

// countUnscheduled tells the scheduler of a contract's attempt that the learner saw, but that uses no floor.
func (d *decider) countUnscheduled(batch *Batch, index int) {
	keyed := &batch.attempts[index]
	if !batch.getProposal(index).Present || batch.Features[keyed.proposal].FloorRPS == 0 {
		return
	}
	features, arrival := batch.Features[keyed.proposal], keyed.Arrival
	d.scheduler.call(func(scheduler Scheduler, _ protocol.Time) { scheduler.CountUnscheduled(features, arrival) })
}

// repeatDecision answers an attempt that was decided in an earlier session.
func (d *decider) repeatDecision(
	to *session,
	attempt *protocol.Attempt,
	decided *ledger.Decided,
	prior admission.Prior,
) {
	if decided.Cause == protocol.CodeNone {
		d.holds.resumeHold(to, attempt.Handle, decided.ID, prior)
		return
	}
	describeRefusal(d.sessions.addUpdate(to, attempt.Handle), attempt, decided.ID, decided.Cause)
}

// decideNewRequest logs the decision on a request that admission has classified, and answers it.
// The scheduler decides on a best-effort request. It sees an assured one only after the ledger has its ticket.
func (d *decider) decideNewRequest(
	from *session,
	attempt *protocol.Attempt,
	proposal *protocol.Proposal,
	result *admission.Result,
) {
	decision := appendZero(&d.log.decisions)
	decision.ID = d.ledger.LastDecision + 1
	decision.Attempt = *attempt
	decision.Proposal = *proposal
	decision.Cause = result.Cause
	decision.Class = result.Class
	decision.Conforming = result.Conforming

	var job *dispatch.Job
	isCutOff := from.isCutOff(attempt.Model, d.step.elapsed)
	scheduled := dispatch.SubmitResult{ShedFor: shedInterval}
	if proposal.Admit {
		scheduled.Override = protocol.OverrideNoCapacity
	}
	var limit protocol.ReachedLimit
	if result.Cause == protocol.CodeNone && result.Class == protocol.BestEffort {
		limit = d.findReachedLimit(attempt)
	}
	if limit.Kind != protocol.LimitNone {
		decision.Cause, scheduled.Override = protocol.CodeRateLimited, protocol.OverrideRateLimit
	} else if result.Cause == protocol.CodeNone && result.Class == protocol.BestEffort {
		if d.admitsBestEffort(attempt.Model) && !isCutOff {
			job, scheduled = d.submitJob(from, decision, result.FloorStatus.Contract)
		}
		if job == nil {
			decision.Cause = protocol.CodeOverloaded
		}
	}
	if result.FloorStatus.IsRejected() {
		scheduled = dispatch.SubmitResult{Override: protocol.OverrideClass} // The tenant's flex requests are not shed.
	}
	decision.Override = getOverride(decision, scheduled.Override)

	index := d.ledger.GetNextTicketIndex()
	d.log.selectGateway(from)
	if err := d.log.tryAppend(decision); err != nil {
		d.log.voided = append(d.log.voided, err)
		if job != nil {
			d.scheduler.deferFinish(job, &protocol.Outcome{Cause: protocol.CodeGuardUnavailable, NeverStarted: true})
		}
		d.sessions.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
		return
	}

	update := d.sessions.addUpdate(from, attempt.Handle)
	isFloorFull := d.describeFloor(update, attempt, &result.FloorStatus)
	if decision.Cause != protocol.CodeNone {
		describeRefusal(update, attempt, decision.ID, decision.Cause)
		update.PlansVersion = d.ledger.PlansVersion
		if decision.Cause.IsForExcess() {
			update.ShedFor, update.FloorFull, update.Limit = scheduled.ShedFor, isFloorFull, limit
		}
		return
	}
	if decision.Class == protocol.Assured {
		decision.Override = getOverride(decision, protocol.OverrideFallback) // in case the scheduler fails
		if !isCutOff {
			job, scheduled = d.submitJob(from, decision, result.FloorStatus.Contract)
		}
		decision.Override = getOverride(decision, scheduled.Override) // The ledger does not read it.
		decision.OutsideShare = scheduled.OutsideShare                // Nor this.
		update.Conforming = decision.Conforming
	}
	admitted := d.tickets.reset(index, attempt.Model, d.step.elapsed)
	admitted.job = job
	switch {
	case isCutOff:
		d.restorer.restoreJob(admitted) // The sweep enqueues it.
	case scheduled.Placement.Worker != 0:
		d.assigner.assignTicket(admitted, &scheduled.Placement)
	default:
		admitted.markQueued()
	}
	admitted.holders = append(admitted.holders, holder{session: from, epoch: from.reply.Epoch, handle: attempt.Handle})
	d.notifier.describeOpen(update, admitted)
	// A catalog from within the window has its final floor, so this statement needs no PlansVersion.
	update.FloorFull = isFloorFull && d.step.catalog.Time >= update.Window.Start()
}

// describeFloor sets update.FloorRemaining, and reports whether no later request of the window can be in-floor.
func (d *decider) describeFloor(update *protocol.Update, attempt *protocol.Attempt, status *ledger.FloorStatus) bool {
	update.FloorRemaining = status.Remaining
	if status.Entitlement >= ledger.Reserved {
		update.FloorRemaining -= status.Cost
	}
	if status.Contract == nil || !status.Contract.IsTokenFloor() {
		return status.Entitlement == ledger.AboveFloor
	}
	update.FloorRemaining /= catalog.TokenWeightScale
	mayGetRefund := attempt.Arrival.Window() > d.ledger.Time.Window()
	return status.Entitlement == ledger.AboveFloor && !mayGetRefund
}

// submitJob offers a new request to the scheduler. The job is nil if the scheduler refuses it.
func (d *decider) submitJob(
	from *session,
	decision *record.Decision,
	contract *catalog.Contract,
) (job *dispatch.Job, result dispatch.SubmitResult) {
	attempt := &decision.Attempt
	job = d.scheduler.allocateJob()
	job.Gateway = from.reply.Gateway
	job.Features = newFeatures(attempt.Tenant, attempt.Model, attempt.Size, attempt.Stream, contract)
	job.MaxInputTokens = attempt.MaxInputTokens
	job.IsBatch = attempt.IsBatch
	job.Prefixes = attempt.Prefixes
	job.Class = decision.Class
	job.Conforming = decision.Conforming
	job.Arrival = attempt.Arrival
	job.Proposal = decision.Proposal
	d.scheduler.call(func(scheduler Scheduler, now protocol.Time) { result = scheduler.Submit(now, job) })
	checkSubmitResult(decision.Class, &result)
	if !result.Admitted {
		d.scheduler.freeJob(job)
		return nil, result
	}
	return job, result
}

func (d *decider) admitsBestEffort(id protocol.ModelID) bool {
	model := d.step.catalog.GetModel(id)
	// After an election the lease may come from the log, while this replica's catalog predates a shortfall.
	isCurrent := d.step.catalog.PlansVersion >= d.ledger.PlansVersion &&
		d.step.now.Sub(d.step.catalog.Time) <= catalog.ReservationLease
	return isCurrent && !d.step.shedsBestEffort && model != nil && model.GetShortfallRPS() == 0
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
