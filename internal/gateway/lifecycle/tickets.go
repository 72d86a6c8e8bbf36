package lifecycle

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// A lookup polls after a tenth of its age, within these limits.
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
	// holdGrace is how long after request_timeout a hold still waits for its outcome.
	holdGrace = 5 * time.Second
	// maxInputAge is the largest InputAge at which a leader can still decide a request in the window of its arrival.
	maxInputAge = protocol.MaxAttemptAge - time.Second
)

// ticketTracker takes each request through its phases, from Submit to Output.Finish.
type ticketTracker struct {
	*environment
	requests  *requestTable
	admission *admission
	counts    *countReporter
	workers   *WorkerClient

	redirector redirector
	verifier   resultVerifier
	duplicates duplicateTable
	// previousTimeout replaces a lowered request_timeout for holds until previousTimeoutEnd.
	previousTimeout, previousTimeoutEnd time.Duration
}

func (t *ticketTracker) initialize(env *environment, requests *requestTable, admission *admission,
	counts *countReporter, guards *GuardClient, workers *WorkerClient,
) {
	*t = ticketTracker{
		environment: env,
		requests:    requests,
		admission:   admission,
		counts:      counts,
		workers:     workers,
		redirector:  newRedirector(env, requests, guards, t),
		verifier:    newResultVerifier(env, requests, workers, t),
		duplicates:  duplicateTable{},
	}
}

// addRequest starts a submitted request in the shard s.
func (t *ticketTracker) addRequest(request *Request, s *shardState) {
	t.requests.add(request)
	request.timeout.startDecision(t.environment, request.InputAge)
	s.addRequest(request)
	isExpired := request.InputAge > maxInputAge || request.HasLeft && request.InputAge >= t.config.DecisionTimeout
	if request.Kind == KindExecute && isExpired {
		t.finishRequest(request, EndUnavailable)
	} else if t.isFresh() {
		t.startRequest(request)
	}
	switch {
	case request.phase == phaseFinished:
	case request.Kind == KindExecute:
		t.requests.addUndecided(request)
	default:
		t.requests.addWaiting(request)
	}
}

// startRequest sends or sheds a request, under a fresh catalog.
func (t *ticketTracker) startRequest(request *Request) {
	tenant := t.catalog.GetTenant(request.Attempt.Tenant)
	request.Attempt.IsMetered = tenant != nil && !tenant.Limits.IsZero()
	if request.Kind == KindExecute && tenant != nil && tenant.Suspended {
		request.Refusal = EndSuspended
	}
	if key := t.catalog.GetKey(request.Attempt.Key); key == nil || key.Revoked || key.IsExpired(t.catalog.Time) {
		t.finishRequest(request, EndRevoked)
	} else if request.Refusal != EndAnswered && request.Attempt.GeneratedID {
		t.finishRequest(request, request.Refusal)
	} else if t.admission.classify(request) {
		t.finishRequest(request, EndShed)
	} else {
		request.phase = phaseUndecided
		restateRequest(request)
	}
}

// resumeRequest starts a request that waited for a fresh catalog. The stale one may have resolved its model wrongly.
func (t *ticketTracker) resumeRequest(request *Request) {
	request.Refusal = EndAnswered
	if request.ModelName != "" && !request.ResolveModel(t.catalog, request.ModelName) {
		request.Refusal = EndModelNotFound
	}
	t.startRequest(request)
}

func isOpen(state protocol.State) bool {
	return state == protocol.StateQueued || state == protocol.StateAssigned
}

func (t *ticketTracker) handleUpdate(s *shardState, update *protocol.Update) {
	request := t.requests.find(update.Handle)
	switch {
	case request == nil:
		if isOpen(update.State) {
			s.session.queueRelease(protocol.Release{Handle: update.Handle, Ticket: update.Decision})
		}
	case request.owner == s && request.phase == phaseVerifying:
		t.verifier.handleVerification(request, update)
	case request.owner != s || (request.phase != phaseUndecided && request.phase != phaseHolding):
	case update.IsRedirected:
		t.redirector.followRedirect(request, update)
	case request.isKeyLookup():
		s.attempts.handleKeyLookup(request, update, t.catalog.ClusterVersion)
	case update.State == protocol.StateUndecided && request.phase == phaseHolding && watchSupersededTicket(request):
	case update.State == protocol.StateUndecided:
		t.finishRequest(request, EndUnavailable)
	case update.State == protocol.StateNotFound && request.Kind == KindExecute:
		t.finishRequest(request, cmp.Or(request.Refusal, EndUnavailable))
	case request.Kind != KindExecute:
		t.handleQueryAnswer(request, selectQueryAnswer(request, update))
	case request.phase == phaseUndecided:
		t.handleDecision(request, update)
	default:
		t.handleTicketState(request, update)
	}
}

func (t *ticketTracker) handleUsage(s *shardState, reply *protocol.UsageReply) {
	t.redirector.handleUsage(s, reply)
}

func (t *ticketTracker) handleRedirectReply(reply *protocol.RedirectReply) {
	t.redirector.handleReplicaReply(reply)
}

func (t *ticketTracker) handleQueryAnswer(request *Request, update *protocol.Update) {
	request.Status = *update
	request.setSettlementState(update)
	age := t.now - request.ReceivedAt
	switch {
	case update.State == protocol.StateClosed:
		t.workers.collectOutput(request)
	case isOpen(update.State) && age < request.Wait:
		request.phase = phasePolling
		request.timeout.setDeadline(t.now + min(max(age/10, minPollInterval), maxPollInterval, request.Wait-age))
	default:
		t.finishRequest(request, EndAnswered)
	}
}

func (t *ticketTracker) handleDecision(request *Request, update *protocol.Update) {
	t.admission.recordDecision(request, update)
	request.Status, request.DecidedAt = *update, t.now
	request.Status.Conforming = false // It counts only with the ticket's LoggedLatency.
	isForRequestID := update.Outcome.Cause == protocol.CodeRequestIDConflict ||
		update.Outcome.Cause == protocol.CodeRequestIDExpired
	// Neither a repeated decision nor that on a request ID states the floor.
	request.HasFloorRemaining = !update.Replayed && !request.isAttemptRepeated() && !isForRequestID
	if update.State == protocol.StateRefused {
		t.finishRequest(request, request.Refusal)
		return
	}
	request.phase = phaseHolding
	t.output.Admit(request)
	if isOpen(update.State) {
		if update.Replayed {
			request.adoptTicketModel(update)
			t.duplicates.add(request)
		}
		if isRedundantDuplicate(request) {
			t.releaseAndFail(request)
			return
		}
		reportAbsence(request)
	}
	t.handleTicketState(request, update)
}

func (t *ticketTracker) handleTicketState(request *Request, update *protocol.Update) {
	if isSuspended(request) && update.State != protocol.StateClosed { // The update preceded its Release.
		return
	}
	status := &request.Status
	status.State = update.State
	status.Worker = update.Worker
	status.Assignment = update.Assignment
	status.Outcome = update.Outcome
	request.setSettlementState(update)
	if update.LoggedLatency > 0 {
		status.LoggedLatency, status.Conforming = update.LoggedLatency, update.Conforming
	}
	switch {
	case request.client.isInterrupted() &&
		(update.State == protocol.StateReleased || update.Outcome.Cause == protocol.CodeGatewayLost):
		t.finishRequest(request, EndUnavailable)
	case update.State == protocol.StateClosed:
		t.workers.handleOutcome(request)
	case !isOpen(update.State):
		t.finishRequest(request, EndAnswered)
	case update.State == protocol.StateQueued:
		t.workers.setAssignment(request, 0)
	case update.Assignment.ID != request.call.getAssignment():
		request.AssignedAt = t.now
		t.workers.setAssignment(request, update.Assignment.ID)
	}
}

// verifyStatus implements ticketOwner.
func (t *ticketTracker) verifyStatus(request *Request, failure protocol.ReadFailure) {
	t.verifier.verifyStatus(request, failure)
}

func (t *ticketTracker) finishRequest(request *Request, reason EndReason) {
	if reason == EndAnswered && t.verifier.postponeAnswer(request) {
		return
	}
	if request.Status.IsCredited {
		request.Delivery.discardOutput(false)
	}
	t.counts.countRequest(request, reason)
	t.admission.release(request)
	t.duplicates.remove(request)
	t.workers.endCall(request)
	request.owner.requests.remove(request)
	t.requests.remove(request)
	request.phase, request.EndReason = phaseFinished, reason
	t.output.Finish(request)
	request.owner.settlements.addFinishedRequest(request)
}

func (t *ticketTracker) tick() {
	t.requests.visitUndecided(func(request *Request) {
		if t.tickUndecided(request); request.phase <= phaseUndecided {
			holdWindowOpen(request)
		}
	})
	t.requests.visitWaiting(t.tickWaiting)
}

func (t *ticketTracker) tickUndecided(request *Request) {
	if request.phase <= phaseUndecided && request.timeout.hasExpired(t.environment) {
		t.admission.expireRequest(request)
	} else if request.phase == phaseParked && t.isFresh() {
		t.resumeRequest(request)
	}
	t.redirector.queueReplicaQuery(request)
}

func (t *ticketTracker) tickWaiting(request *Request) {
	switch {
	case request.phase <= phaseUndecided:
		t.tickUndecided(request)
	case request.phase == phasePolling && request.timeout.getTimeLeft(t.now) <= 0:
		request.phase = phaseUndecided
		request.timeout.startDecision(t.environment, 0)
		restateRequest(request)
	case request.phase == phaseVerifying:
		t.verifier.tickVerification(request)
	case request.phase == phaseConfirmingClient:
		t.finishRequest(request, EndAnswered)
	case request.phase == phaseHolding || request.phase == phaseFetching:
		t.workers.tickRequest(request)
	}
}
