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

// candidate is a new request with its verdict from admission.
type candidate struct {
	from     *session
	attempt  *protocol.Attempt
	key      *protocol.RequestKey
	proposal *protocol.Proposal
	contract *catalog.Contract // nil without one
	job      *dispatch.Job     // nil if it is refused without asking the scheduler
	gateway  protocol.Incarnation

	floorRemaining             uint32
	cause                      protocol.Code
	class                      protocol.Class
	isConforming, isAboveFloor bool
}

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

// tryAddCandidate adds batch.attempts[position] to the candidates if it is a new request, and otherwise changes nothing.
// No candidate may have the same request ID.
func (l *Leader) tryAddCandidate(from *session, gateway *ledger.Gateway, batch *Batch, position int) bool {
	s, attempt := &l.section, batch.attempts[position].Attempt
	if findDecided(gateway, attempt) != nil || !l.isDecidable(gateway, attempt) {
		return false
	}
	verdict := l.admitter.Decide(attempt, l.findPrior(batch, position))
	if verdict.Duplicate {
		return false
	}
	added, standing := appendZero(&s.candidates), &verdict.Standing
	added.from = from
	added.gateway = from.reply.Gateway
	added.attempt = attempt
	added.proposal = &batch.Proposals[position]
	added.key = &batch.attempts[position].key
	added.cause = verdict.Cause
	added.class = verdict.Class
	added.isConforming = verdict.Conforming
	added.contract, added.isAboveFloor = standing.Contract, standing.Entitlement == ledger.AboveFloor
	if verdict.Class == protocol.Assured {
		added.floorRemaining = standing.Contract.FloorRPS - standing.Counts.Offered - 1
	}
	if verdict.Cause == protocol.CodeNone && (verdict.Class == protocol.Assured || l.admitsBestEffort(attempt.Model)) {
		added.job = l.scheduling.allocateJob()
	}
	if len(s.candidates)-s.submittedCount == jobsPerTask {
		l.submitCandidates()
	}
	return true
}

func (l *Leader) findPrior(batch *Batch, position int) admission.Prior {
	attempt, archived := &batch.attempts[position], &noEntry
	if attempt.lookup != noLookup {
		archived = &batch.Archived[attempt.lookup]
	}
	return l.admitter.FindPrior(attempt.key, archived)
}

// submitCandidates passes the candidates that are in no task yet to the scheduler.
func (l *Leader) submitCandidates() {
	s := &l.section
	if start, end := s.submittedCount, len(s.candidates); start < end {
		s.verdicts, s.submittedCount = s.verdicts[:end], end
		s.submitTasks = append(s.submitTasks, l.scheduling.deferSubmit(s.candidates[start:], s.verdicts[start:]))
	}
}

// decideCandidates logs and answers the submitted candidates, each as soon as the scheduler's verdict is there.
func (l *Leader) decideCandidates() {
	s := &l.section
	for index, taskCount := range s.submitTasks {
		l.scheduling.tasks.Wait(taskCount)
		start, end := index*jobsPerTask, min((index+1)*jobsPerTask, len(s.candidates))
		l.prefetchVerdicts(s.candidates[start:end], s.verdicts[start:end])
		for position := start; position < end; position++ {
			l.decide(&s.candidates[position], &s.verdicts[position])
		}
	}
	l.admitter.ClearUnlogged()
	s.candidates = s.candidates[:0]
	s.submitTasks = s.submitTasks[:0]
	s.submittedCount = 0
}

// handlePostponedAttempt answers any attempt. It requires that there is no candidate.
func (l *Leader) handlePostponedAttempt(from *session, batch *Batch, position int) {
	attempt := batch.attempts[position].Attempt
	gateway := l.ledger.FindGateway(from.reply.Gateway)
	prior := l.findPrior(batch, position)
	switch decided := findDecided(gateway, attempt); {
	case decided != nil:
		l.repeatDecision(from, attempt, decided, prior)
	case !l.isDecidable(gateway, attempt):
		l.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
	case l.tryAddCandidate(from, gateway, batch, position):
		l.submitCandidates()
		l.decideCandidates()
	case prior.Open != nil:
		l.holdTicket(from, attempt.Handle, l.getTicket(prior.Slot))
	default:
		update := l.addUpdate(from, attempt.Handle)
		describeClosed(update, prior.Closed)
		update.Replayed = true
	}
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
	update := l.addUpdate(to, attempt.Handle)
	update.State = protocol.StateRefused
	update.Decision = decided.ID
	update.Outcome.Cause = decided.Cause
	update.Window, update.Model = attempt.Arrival.Window(), attempt.Model
}

// decide logs the decision on a new request and answers it. scheduled is set only if the candidate has a job.
func (l *Leader) decide(next *candidate, scheduled *dispatch.Verdict) {
	from, attempt := next.from, next.attempt
	decision := appendZero(&l.output.decisions)
	decision.ID, decision.Attempt, decision.Proposal = l.ledger.LastDecision+1, *attempt, *next.proposal
	decision.Cause = next.cause
	decision.Class = next.class
	decision.Conforming = next.isConforming
	if next.job == nil {
		*scheduled = (dispatch.Verdict{ShedFor: shedInterval})
		if next.proposal.Admit {
			scheduled.Override = protocol.OverrideNoCapacity
		}
	}
	switch {
	case scheduled.Admitted || next.cause != protocol.CodeNone:
	case next.class == protocol.Assured: // The scheduler has no say on an in-floor request.
		l.scheduling.acquire().Enqueue(l.ledger.Time, next.job)
	default:
		decision.Cause = protocol.CodeOverloaded
		if next.job != nil {
			l.scheduling.freeJob(next.job)
		}
	}
	decision.Override = getOverride(decision, scheduled.Override)
	slot := l.ledger.GetNextSlot()
	l.output.selectGateway(from)
	if err := l.tryLog(decision); err != nil {
		l.output.voided = append(l.output.voided, err)
		if decision.Cause == protocol.CodeNone {
			l.scheduling.deferFinish(next.job, &protocol.Outcome{Cause: protocol.CodeGuardUnavailable, NeverStarted: true})
		}
		l.addUpdate(from, attempt.Handle).State = protocol.StateUndecided
		return
	}

	update := l.addUpdate(from, attempt.Handle)
	if decision.Cause != protocol.CodeNone {
		update.State = protocol.StateRefused
		update.Decision = decision.ID
		update.Outcome.Cause = decision.Cause
		update.Window = attempt.Arrival.Window()
		update.Model = attempt.Model
		update.PlansVersion = l.ledger.PlansVersion
		if decision.Cause == protocol.CodeOverloaded {
			update.ShedFor, update.FloorFull = scheduled.ShedFor, next.isAboveFloor
		}
		return
	}
	admitted := l.resetTicket(slot, next.job, attempt.Model)
	if scheduled.Placement.Worker != 0 {
		l.assignTicket(admitted, &scheduled.Placement)
	} else {
		admitted.markQueued()
	}
	admitted.holders = append(admitted.holders, holder{session: from, epoch: from.reply.Epoch, handle: attempt.Handle})
	l.describeOpen(update, admitted)
	// A catalog from within the window has its final floor, so this statement needs no PlansVersion.
	update.FloorRemaining, update.FloorFull = next.floorRemaining, next.isAboveFloor &&
		l.catalog.Time >= update.Window.Start()
}

func (l *Leader) admitsBestEffort(id protocol.ModelID) bool {
	model := l.catalog.GetModel(id)
	// After an election the lease may come from the log, while this replica's catalog predates a shortfall.
	isCurrent := l.catalog.PlansVersion >= l.ledger.PlansVersion &&
		l.ledger.Time.Sub(l.catalog.Time) <= catalog.ReservationLease
	return isCurrent && !l.ShedBestEffort && !l.IsCongested && l.elapsed >= l.recoveryEnd && model != nil &&
		model.GetShortfallRPS() == 0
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

// describeTicket sets the fields that an open and a closed ticket have.
func describeTicket(update *protocol.Update, open *ticket, state *ledger.Ticket) {
	update.Decision, update.Window, update.Worker = state.ID, state.Arrival.Window(), state.Worker
	update.Class = state.Class
	update.Model = open.model
	update.Stream = state.Stream
}

func (l *Leader) describeOpen(update *protocol.Update, open *ticket) {
	state := l.getState(open)
	describeTicket(update, open, state)
	update.State = protocol.StateQueued
	if state.Assignment != 0 {
		update.State = protocol.StateAssigned
		update.Assignment = open.placement.ToAssignment(
			state.Assignment,
			l.workers[state.Worker].watermark,
			max(l.getTimeLeft(state), time.Millisecond),
		)
	}
}

func describeClosed(update *protocol.Update, closed *requestid.Entry) {
	update.State = protocol.StateClosed
	update.Decision = closed.Ticket
	update.Window = closed.Window
	update.Class = closed.Class
	update.Model = closed.Model
	update.Stream = closed.Stream
	update.Worker, update.Outcome = closed.Worker, closed.GetOutcome()
}
