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
	outputs    *outputEstimator

	overlap
}

// newRequest is an attempt that admission has classified.
type newRequest struct {
	from     *session
	attempt  *protocol.Attempt
	proposal *protocol.Proposal
	admission.Result
	limit protocol.ReachedLimit
	// decision is set once it is logged, and ticket if that admits it.
	decision *record.Decision
	ticket   *ticket
}

func (r *newRequest) describeSubmission(next *submission) {
	next.attempt, next.proposal, next.contract = r.attempt, r.proposal, r.FloorStatus.Contract
	next.gateway, next.class, next.conforming = r.from.reply.Gateway, r.Class, r.Conforming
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

// findPrior returns a request ID's history. If that has an open ticket, or the step may have had the ID before, it
// first completes the pending requests.
func (d *decider) findPrior(key protocol.RequestKey, archived *requestid.Entry, isRepeated bool) admission.Prior {
	prior := d.admitter.FindPrior(key, archived)
	if d.scheduler.isOverlapping && (isRepeated || prior.Open != nil) {
		d.drainBlocks()
		prior = d.admitter.FindPrior(key, archived)
	}
	return prior
}

// handleAttempt answers batch.attempts[index].
func (d *decider) handleAttempt(from *session, batch *Batch, index int) {
	keyed, archived := &batch.attempts[index], &noEntry
	if keyed.lookup != noLookup {
		archived = &batch.Archived[keyed.lookup]
	}
	attempt, prior := keyed.Attempt, d.findPrior(keyed.key, archived, keyed.isRepeated)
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
	if result.FloorStatus.Entitlement == ledger.AboveConcurrency && !from.isCutOff(attempt.Model, d.step.elapsed) {
		if d.drainBlocks(); d.holds.reviewer.failDeferredTicket(result.FloorStatus.Account) {
			prior = d.admitter.FindPrior(keyed.key, archived)
			result = d.admitter.Decide(attempt, prior)
		}
	}
	if result.Duplicate || result.Class != protocol.Assured && result.FloorStatus.Entitlement != ledger.AboveFloor {
		d.countUnscheduled(batch, index)
	}
	switch {
	case result.IsRedirected:
		d.redirector.redirectAttempt(from, attempt, result.NextOwner)
	case !result.Duplicate && attempt.Model == 0:
		d.sessions.addUpdate(from, attempt.Handle).State = protocol.StateNotFound
	case !result.Duplicate:
		d.decideNewRequest(&newRequest{from: from, attempt: attempt, proposal: batch.getProposal(index), Result: result})
	case prior.Open != nil:
		d.holds.holdTicket(from, attempt.Handle, d.tickets.get(prior.Index))
	default:
		update := d.sessions.addUpdate(from, attempt.Handle)
		d.settler.describeClosed(update, prior.Closed, !attempt.IsStatusOnly)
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

// decideNewRequest logs the decision on a request, and answers it, at once or when its block is complete.
// The scheduler decides on a best-effort request. It sees an assured one only after the ledger has its ticket.
func (d *decider) decideNewRequest(request *newRequest) {
	attempt := request.attempt
	isCutOff := request.from.isCutOff(attempt.Model, d.step.elapsed)
	isDeferred := d.scheduler.isOverlapping && !isCutOff && request.canDefer()
	if !isDeferred {
		d.drainBlocks() // No pending request changes a floor, so this one's status stays.
	}
	unscheduled := dispatch.SubmitResult{ShedFor: shedInterval}
	if request.proposal.Admit {
		unscheduled.Override = protocol.OverrideNoCapacity
	}
	isScheduled := request.Cause == protocol.CodeNone && !isCutOff
	if request.Cause == protocol.CodeNone && request.Class == protocol.Assured {
		if !d.logDecision(request, protocol.OverrideFallback) { // in case the scheduler fails
			return
		}
	} else if request.Cause == protocol.CodeNone {
		if request.limit = d.findReachedLimit(attempt); request.limit.Kind != protocol.LimitNone {
			request.Cause, unscheduled.Override = protocol.CodeRateLimited, protocol.OverrideRateLimit
		}
		isScheduled = isScheduled && request.Cause == protocol.CodeNone && d.admitsBestEffort(attempt.Model) &&
			d.settler.hasRoom(attempt)
	}
	switch {
	case !isScheduled:
		if request.FloorStatus.IsRejected() {
			unscheduled = dispatch.SubmitResult{Override: protocol.OverrideClass} // The tenant's flex requests are not shed.
		}
		d.answerRequest(request, nil, &unscheduled)
	case isDeferred:
		d.deferRequest(request)
	default:
		var submitted submission
		request.describeSubmission(&submitted)
		scheduler := d.scheduler
		scheduler.call(func(Scheduler, protocol.Time) {
			scheduler.prepareJob(&submitted)
			scheduler.submitJob(&submitted)
		})
		d.completeRequest(request, &submitted)
	}
}

func (d *decider) completeRequest(request *newRequest, submitted *submission) {
	checkSubmitResult(request.Class, &submitted.result)
	d.answerRequest(request, submitted.job, &submitted.result)
}

// logDecision reports whether the ledger accepts the decision. Otherwise it answers that the request is undecided.
func (d *decider) logDecision(request *newRequest, scheduling protocol.Override) bool {
	decision := appendZero(&d.log.decisions)
	decision.ID = d.ledger.LastDecision + 1
	decision.Attempt = *request.attempt
	decision.Proposal = *request.proposal
	decision.Cause = request.Cause
	decision.Class = request.Class
	decision.Conforming = request.Conforming
	decision.Override = getOverride(decision, scheduling)

	index := d.ledger.GetNextTicketIndex()
	d.log.selectGateway(request.from)
	if err := d.log.tryAppend(decision); err != nil {
		d.log.voided = append(d.log.voided, err)
		d.sessions.addUpdate(request.from, request.attempt.Handle).State = protocol.StateUndecided
		return false
	}
	request.decision = decision
	if decision.Cause == protocol.CodeNone {
		request.ticket = d.tickets.reset(index, request.attempt.Model, d.step.elapsed)
		request.ticket.isEmbedding = request.attempt.MaxInputTokens != 0
		d.outputs.addTicket(request.ticket)
	}
	return true
}

// answerRequest logs what remains to be logged. job is nil unless the scheduler has admitted the request.
func (d *decider) answerRequest(request *newRequest, job *dispatch.Job, scheduled *dispatch.SubmitResult) {
	from, attempt := request.from, request.attempt
	if assured := request.decision; assured != nil {
		assured.Override = getOverride(assured, scheduled.Override) // The ledger does not read it.
		assured.OutsideShare = scheduled.OutsideShare               // Nor this.
	} else {
		if request.Cause == protocol.CodeNone && job == nil {
			request.Cause = protocol.CodeOverloaded
		}
		if !d.logDecision(request, scheduled.Override) {
			if job != nil {
				d.scheduler.deferFinish(job, &protocol.Outcome{Cause: protocol.CodeGuardUnavailable, NeverStarted: true})
			}
			return
		}
	}

	update := d.sessions.addUpdate(from, attempt.Handle)
	isFloorFull := d.describeFloor(update, attempt, &request.FloorStatus)
	if request.Cause != protocol.CodeNone {
		describeRefusal(update, attempt, request.decision.ID, request.Cause)
		update.PlansVersion = d.ledger.PlansVersion
		if request.Cause.IsForExcess() {
			update.ShedFor, update.FloorFull, update.Limit = scheduled.ShedFor, isFloorFull, request.limit
		}
		return
	}
	update.Conforming = request.Conforming
	admitted := request.ticket
	admitted.job = job
	switch {
	case job == nil: // Its gateway is cut off.
		d.restorer.restoreJob(admitted) // The sweep enqueues it.
	case scheduled.Placement.Worker != 0:
		d.assigner.assignTicket(admitted, &scheduled.Placement)
	default:
		admitted.markQueued()
	}
	admitted.holders = append(admitted.holders,
		holder{session: from, generation: from.reply.Generation, handle: attempt.Handle})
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
