package lifecycle

import (
	"slices"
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
	// answerMarginDivisor sets the fraction of DecisionTimeout that is left for the tick and the write of the answer.
	answerMarginDivisor = 20
)

func (m *Machine) findSession(id protocol.TenantID) *session {
	if tenant := m.catalog.GetTenant(id); tenant != nil && int(tenant.Shard) < len(m.sessions) {
		return m.sessions[tenant.Shard]
	}
	return nil
}

// Submit starts a request. It belongs to the window in which it reached its socket, so that the
// backlog of a paused gateway uses neither the present floor nor the present token bucket.
func (m *Machine) Submit(now time.Duration, request *Request) {
	m.setTime(now)
	request.ReceivedAt, request.Attempt.Arrival = now, m.clock.Now(now)
	s := m.findSession(request.Attempt.Tenant)
	if s == nil || request.Attempt.Arrival == 0 || m.refusesRequests {
		if request.Kind == KindExecute {
			m.RecordUncounted(now)
		}
		request.EndReason, request.phase = EndUnavailable, phaseFinished
		m.output.Finish(request)
		return
	}
	if request.InputAge > 0 {
		request.Attempt.Arrival = s.counter.backdateArrival(request.Attempt.Arrival, request.InputAge)
	}
	if request.SharesConnection {
		m.markUncertainArrival(s, request)
	}
	m.delay.addRequest(request.InputAge)
	m.lastHandle++
	request.countingSession = s
	s = m.findFirstSession(request)
	request.Attempt.Handle, request.Shard = m.lastHandle, s.shard
	m.setDecisionDeadline(request, request.InputAge)
	m.requests.addRequest(m.lastHandle, request)
	m.wakeSession(s)
	s.appendRequest(request)
	isExpired := request.InputAge > maxInputAge || request.HasLeft && request.InputAge >= m.config.DecisionTimeout
	if request.Kind == KindExecute && isExpired {
		m.finishRequest(request, EndUnavailable)
	} else if m.isFresh() {
		m.startRequest(request)
	}
	switch {
	case request.phase == phaseFinished:
	case request.Kind == KindExecute:
		m.undecided = append(m.undecided, request)
	default:
		m.addWaiting(request)
	}
}

// setDecisionDeadline sets when a request gets guard_unavailable, so that the answer leaves within
// DecisionTimeout of its arrival. One that waited long in its socket still gets half of that time, and each
// gets a quarter of it in uptime: a gateway that was not running may not even have sent the attempt.
func (m *Machine) setDecisionDeadline(request *Request, inputAge time.Duration) {
	timeout := m.config.DecisionTimeout
	request.deadline = m.now + max(timeout-timeout/answerMarginDivisor-inputAge, timeout/2)
	request.minExpiryUptime = m.uptime + timeout/4
}

// startRequest sends or sheds a request, under a fresh catalog.
func (m *Machine) startRequest(request *Request) {
	tenant := m.catalog.GetTenant(request.Attempt.Tenant)
	request.Attempt.IsMetered = tenant != nil && !tenant.Limits.IsZero()
	if key := m.catalog.GetKey(request.Attempt.Key); key == nil || key.Revoked || key.IsExpired(m.catalog.Time) {
		m.finishRequest(request, EndRevoked)
	} else if request.Kind == KindExecute && tenant != nil && tenant.Suspended {
		m.finishRequest(request, EndSuspended)
	} else if (request.Kind == KindExecute && m.classifyAttempt(request)) ||
		(request.Kind != KindExecute && !m.queryQuota.addQuery(request)) {
		m.finishRequest(request, EndShed)
	} else {
		request.phase = phaseUndecided
		m.restateRequest(request)
	}
}

// restateRequest enqueues what the leader must know of the request in its present phase.
func (m *Machine) restateRequest(request *Request) {
	s := request.session
	if request.phase == phaseUndecided {
		request.statedEpoch = s.epoch
	}
	switch {
	case request.phase == phaseHolding:
		m.ensureWatched(request)
		if request.call.hasReport {
			enqueue(m, s, &s.pending.reports, request.call.report)
		}
		m.reportAbsence(request)
	case request.phase == phaseVerifying:
		m.sendVerification(request)
	case request.phase != phaseUndecided:
	case request.isHeld:
		m.hasPendingItems = m.hasPendingItems || s.open && s.hasCreditedItems()
	case request.Kind != KindExecute:
		kinds := [...]protocol.QueryKind{
			KindLookup: protocol.QueryLookup,
			KindCancel: protocol.QueryCancel,
			KindUsage:  protocol.QueryUsage,
		}
		query := request.newKeyQuery()
		query.Kind = kinds[request.Kind]
		enqueue(m, s, &s.pending.queries, query)
	case request.lookup == lookupPending:
		enqueue(m, s, &s.pending.lookups, request)
	case request.lookup == lookupFound && s.open: // It has waited already, and a duplicate costs no more.
		s.pending.lookups, m.hasPendingItems = slices.Insert(s.pending.lookups, 0, request), true
	case request.quota != nil:
		enqueue(m, s, &s.pending.bestEffort, request)
	default:
		enqueue(m, s, &s.pending.inFloor, request)
	}
}

func (m *Machine) sendRelease(request *Request, release protocol.Release) {
	m.ensureWatched(request)
	release.Handle = request.Attempt.Handle
	release.Ticket = request.Status.Decision
	enqueue(m, request.session, &request.session.pending.releases, release)
}

// reportAbsence tells the leader if the client of a held ticket has left. A stream that keeps
// running says so too, because it must not keep the client's retry from cancelling.
func (m *Machine) reportAbsence(request *Request) {
	if request.stop != protocol.StopNone {
		m.sendRelease(request, protocol.Release{Reason: request.stop})
	} else if request.hasDeparted() {
		m.sendRelease(request, protocol.Release{KeepsHold: true, HasDeliveredContent: request.HasDeliveredContent})
	}
}

// Abandon reports that the client has left. A request without an Idempotency-Key
// is cancelled, and so is a stream that has delivered generated content.
func (m *Machine) Abandon(now time.Duration, request *Request) {
	m.detachClient(now, request, request.HasDeliveredContent)
}

// Evict reports that the gateway has told the client to retry. A request with an Idempotency-Key
// keeps running for that retry, and one without fails with gateway_lost, unbilled.
func (m *Machine) Evict(now time.Duration, request *Request) {
	request.isEvicted = !request.abandoned
	m.detachClient(now, request, false)
}

func (m *Machine) detachClient(now time.Duration, request *Request, hasLeftStream bool) {
	m.setTime(now)
	if request.phase == phaseFinished || request.abandoned {
		return
	}
	request.abandoned, request.abandonedAt = true, m.clock.Now(now)
	request.Wait = 0
	switch {
	case request.Kind == KindLookup || request.phase >= phaseFetching:
		m.finishRequest(request, EndUnavailable)
		return
	case request.Kind != KindExecute || request.stop != protocol.StopNone:
	case hasLeftStream:
		request.stop = protocol.StopCancelBilled
	case request.Attempt.GeneratedID && request.isEvicted:
		request.stop = protocol.StopGatewayLost
	case request.Attempt.GeneratedID:
		request.stop = protocol.StopCancelUnbilled
	}
	if request.phase != phaseHolding {
		return
	}
	m.announceAbsence(request)
	m.releaseExcessDuplicate(request)
}

// announceAbsence tells the leader and the worker that the request no longer needs its held ticket to run.
func (m *Machine) announceAbsence(request *Request) {
	m.reportAbsence(request)
	if request.stop != protocol.StopNone && !request.call.written {
		m.Workers.endCall(request)
	}
	m.Workers.announceDeparture(request)
}

func isOpen(state protocol.State) bool {
	return state == protocol.StateQueued || state == protocol.StateAssigned
}

func (m *Machine) handleUpdate(s *session, update *protocol.Update) {
	request := m.FindRequest(update.Handle)
	switch {
	case request == nil:
		if isOpen(update.State) {
			enqueue(m, s, &s.pending.releases, protocol.Release{Handle: update.Handle, Ticket: update.Decision})
		}
	case request.session == s && request.phase == phaseVerifying:
		m.handleVerification(request, update)
	case request.session != s || (request.phase != phaseUndecided && request.phase != phaseHolding):
	case update.IsRedirected:
		m.followRedirect(request, update)
	case request.lookup == lookupPending:
		m.handleKeyLookup(request, update)
	case update.State == protocol.StateUndecided && request.phase == phaseHolding && !request.isSuperseded:
		request.isSuperseded, request.statedEpoch = true, 0
		m.ensureWatched(request)
	case update.State == protocol.StateUndecided ||
		(update.State == protocol.StateNotFound && request.Kind == KindExecute):
		m.finishRequest(request, EndUnavailable)
	case request.Kind != KindExecute:
		m.handleQueryAnswer(request, request.selectQueryAnswer(update))
	case request.phase == phaseUndecided:
		m.handleDecision(request, update)
	default:
		m.handleTicketState(request, update)
	}
}

func (m *Machine) handleQueryAnswer(request *Request, update *protocol.Update) {
	request.Status = *update
	request.setSettlementState(update)
	age := m.now - request.ReceivedAt
	switch {
	case update.State == protocol.StateClosed:
		m.Workers.collectOutput(request)
	case isOpen(update.State) && age < request.Wait:
		request.phase = phasePolling
		request.deadline = m.now + min(max(age/10, minPollInterval), maxPollInterval, request.Wait-age)
	default:
		m.finishRequest(request, EndAnswered)
	}
}

func (m *Machine) handleDecision(request *Request, update *protocol.Update) {
	if gate := request.gate; gate != nil {
		gate.recordDecision(update, m.getGateClock(request.session))
	}
	request.leaveGate()
	request.releaseQuota()
	request.Status, request.DecidedAt = *update, m.now
	request.Status.Conforming = false // It counts only with the ticket's LoggedLatency.
	m.recordShedHint(request, update)
	if request.Attempt.IsMetered {
		m.recordLimitHint(request, update)
	}
	if update.State == protocol.StateRefused {
		m.finishRequest(request, EndAnswered)
		return
	}
	request.phase = phaseHolding
	m.output.Admit(request)
	if isOpen(update.State) {
		if update.Replayed {
			request.adoptTicketModel(update)
			m.addDuplicate(request)
		}
		if m.releaseExcessDuplicate(request) {
			return
		}
		m.reportAbsence(request)
	}
	m.handleTicketState(request, update)
}

func (m *Machine) handleTicketState(request *Request, update *protocol.Update) {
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
	case request.isInterrupted() &&
		(update.State == protocol.StateReleased || update.Outcome.Cause == protocol.CodeGatewayLost):
		m.finishRequest(request, EndUnavailable)
	case update.State == protocol.StateClosed && request.isResultInTransit():
		m.Workers.awaitResult(request)
	case update.State == protocol.StateClosed:
		request.Timing.recordOutcome(m.now)
		m.Workers.collectOutput(request)
	case !isOpen(update.State):
		m.finishRequest(request, EndAnswered)
	case update.State == protocol.StateQueued:
		m.Workers.resetCall(request, 0)
	case update.Assignment.ID != request.call.assignment:
		m.Workers.resetCall(request, update.Assignment.ID)
		request.AssignedAt = m.now
		if request.stop == protocol.StopNone {
			m.Workers.startCall(request)
		}
	}
}

func (m *Machine) finishRequest(request *Request, reason EndReason) {
	if reason == EndAnswered && m.postponeAnswer(request) {
		return
	}
	if request.Status.IsCredited {
		request.HasOutput, request.IsOutputUnavailable, request.Response = false, false, nil
	}
	if request.Kind == KindExecute && request.phase <= phaseUndecided &&
		(reason == EndShed || reason == EndUnavailable) {
		m.countUndecided(request, reason)
	} else if request.HasOutput || request.phase >= phaseHolding {
		m.countLateResponse(request)
	}
	request.leaveGate()
	if request.Attempt.IsMetered && request.Status.State == protocol.StateClosed {
		m.returnProbe(request)
	}
	request.releaseQuota()
	m.removeDuplicate(request)
	m.Workers.endCall(request)
	request.session.removeRequest(request)
	m.requests.removeRequest(request.Attempt.Handle)
	request.phase = phaseFinished
	request.EndReason = reason
	m.output.Finish(request)
	if !request.isAckDeferred {
		m.Workers.queueFinalAck(request.newFinalAck())
	}
}

func (m *Machine) releaseAndFail(request *Request) {
	if request.phase == phaseHolding {
		// A client without an Idempotency-Key cannot resume, and the interruption is not its own.
		if request.stop == protocol.StopNone && request.Attempt.GeneratedID && !request.Async {
			request.stop = protocol.StopGatewayLost
		}
		m.sendRelease(request, protocol.Release{Reason: request.stop})
	}
	m.finishRequest(request, EndUnavailable)
}

// failUnlessBilled is releaseAndFail, except for a client that cannot retry its ticket. Only the committed outcome
// shows whether that job is stopped before it completes, so the request stays open until then.
func (m *Machine) failUnlessBilled(request *Request) {
	switch {
	case request.Kind != KindExecute || !request.Attempt.GeneratedID || request.Async || request.abandoned ||
		request.phase < phaseHolding:
		m.releaseAndFail(request)
	case request.phase == phaseHolding:
		request.stop = protocol.StopGatewayLost
		m.announceAbsence(request)
	}
}

// isInterrupted reports whether failUnlessBilled is stopping the job of a client that still waits.
func (r *Request) isInterrupted() bool { return r.stop == protocol.StopGatewayLost && !r.abandoned }

func (m *Machine) addWaiting(request *Request) {
	if !request.inWaiting {
		request.inWaiting, m.waiting = true, append(m.waiting, request)
	}
}

func (m *Machine) tickRequests() {
	for _, s := range m.sessions {
		s.oldestUndecided = nil
	}
	for _, request := range m.undecided {
		m.tickUndecided(request)
		if s := request.countingSession; request.phase <= phaseUndecided &&
			(s.oldestUndecided == nil || request.Attempt.Arrival < s.oldestUndecided.Attempt.Arrival) {
			s.oldestUndecided = request
		}
	}
	m.undecided = slices.DeleteFunc(m.undecided, func(request *Request) bool { return request.phase > phaseUndecided })
	for _, request := range m.waiting {
		m.tickWaiting(request)
	}
	m.waiting = slices.DeleteFunc(m.waiting, func(request *Request) bool {
		request.inWaiting = request.phase != phaseFinished &&
			(request.phase != phaseHolding || request.call.isPending() || request.isBehind())
		return !request.inWaiting
	})
	if m.now < m.nextExpiry {
		return
	}
	m.nextExpiry = m.now + expiryInterval
	m.expireUnheldKeys()
	m.gates.expire(m.clock.Now(m.now).Window())
	m.expireLimitHints()
	for _, s := range m.sessions {
		for request := s.first; request != nil && m.now-request.ReceivedAt-holdGrace > m.catalog.Settings.RequestTimeout; {
			expired := request
			request = request.next
			if expired.phase == phaseHolding {
				m.releaseAndFail(expired)
			}
		}
	}
}

func (m *Machine) tickUndecided(request *Request) {
	if request.phase <= phaseUndecided && m.now >= request.deadline && m.uptime >= request.minExpiryUptime {
		m.finishRequest(request, m.getExpiryReason(request))
	} else if request.phase == phaseParked && m.isFresh() {
		m.resumeRequest(request)
	}
	m.queueReplicaQuery(request)
}

func (m *Machine) tickWaiting(request *Request) {
	switch {
	case request.phase <= phaseUndecided:
		m.tickUndecided(request)
	case request.phase == phasePolling && m.now >= request.deadline:
		request.phase = phaseUndecided
		m.setDecisionDeadline(request, 0)
		m.restateRequest(request)
	case request.phase == phaseFetching:
		m.Workers.tickFetch(request)
	case request.phase == phaseVerifying:
		m.tickVerification(request)
	case request.phase == phaseConfirmingClient:
		m.finishRequest(request, EndAnswered)
	case request.phase == phaseHolding:
		m.Workers.tickCall(request)
	}
}

func (m *Machine) reportAssignment(request *Request, kind protocol.ReportKind, outcome protocol.Outcome) {
	call, s := &request.call, request.session
	if request.phase != phaseHolding || (call.hasReport && call.report.Kind == kind) {
		return
	}
	if kind == protocol.ReportUndelivered || kind == protocol.ReportUnreachable {
		m.Workers.hasFailed[request.getModelKey()] = true
	}
	outcome.FirstContentTime = request.firstContentTime
	call.hasReport = true
	call.report = protocol.Report{
		Handle:     request.Attempt.Handle,
		Ticket:     request.Status.Decision,
		Assignment: call.assignment,
		Kind:       kind,
		Outcome:    outcome,
	}
	m.ensureWatched(request)
	enqueue(m, s, &s.pending.reports, call.report)
}
