package checker

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// checkOutcomes checks P4: each ticket has one outcome, in time, and the same for every observer.
func (t *aggregate) checkOutcomes(r *request) {
	for index := range r.tickets {
		ticket := &r.tickets[index]
		t.getPhase(r.start).counts[countTickets]++
		state, code, resolved := ticket.getOutcome()
		// The client stops asking about a ticket once a retry has replaced it, so the audit log decides then.
		replaced := slices.ContainsFunc(
			r.attempts,
			func(a history.Attempt) bool { return a.Has(history.FlagTicket) && a.Decision != ticket.id },
		)
		switch {
		case ticket.seen != nil && ticket.result == nil && !replaced:
			t.reportSilentTicket(r, ticket)
		case ticket.seen == nil && state == history.StateUnknown || replaced && t.hasAudit && ticket.outcome == nil:
			t.reportRequest(ruleSilentTicket, r, "the audit log has a ticket with no outcome")
		default:
			t.checkResolutionTime(r, ticket, resolved)
		}
		var completion uint64
		for index := range r.attempts {
			attempt := &r.attempts[index]
			if attempt.Decision != ticket.id || attempt.State == history.StateUnknown {
				continue
			}
			if attempt.State != state || state == history.StateFailed && attempt.Code != code {
				t.reportRequest(
					ruleConflictingOutcomes,
					r,
					"a client saw %s %s, another observer %s %s",
					attempt.State,
					attempt.Code,
					state,
					code,
				)
			}
			if completion == 0 {
				completion = attempt.Completion
			} else if attempt.Completion != 0 && attempt.Completion != completion {
				t.reportRequest(ruleConflictingOutcomes, r, "clients received two different completions")
			}
		}
	}
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if attempt.Kind != history.KindSubmit || !attempt.Has(history.FlagStream) || attempt.Status != 200 ||
			attempt.State != history.StateUnknown {
			continue
		}
		if attempt.Failure == history.FailureNone && attempt.Code.IsInconclusive() {
			t.checkDetachedStream(r, attempt)
			continue
		}
		// A client can detect a cut connection, which is all that a failing gateway can offer.
		if attempt.Failure == history.FailureNone ||
			attempt.Failure != history.FailureDisconnect && attempt.Failure != history.FailureTimeout &&
				!t.isOnFailingGateway(attempt) {
			t.reportRequest(ruleQuietStream, r, "a stream ended with neither [DONE] nor an error frame %s", attempt.Failure)
		}
	}
}

// reportSilentTicket adds what distinguishes a lost outcome from a client that stopped asking at the end of its drain.
func (t *aggregate) reportSilentTicket(r *request, ticket *ticket) {
	getOffset := func(at int64) float64 { return float64(at-t.run.Start) / float64(history.Second) }
	last, logged := &r.attempts[len(r.attempts)-1], "no outcome"
	if ticket.outcome != nil {
		logged = fmt.Sprintf("its outcome at %.3f s", getOffset(ticket.outcome.Time))
	}
	t.reportRequest(ruleSilentTicket, r,
		"no gateway told the client the outcome of its ticket; attempt %d, its last, got %q at %.3f s; the audit log has %s",
		len(r.attempts), answer{last.Status, last.Code, last.Failure}, getOffset(last.GetEndTime()), logged)
}

// checkDetachedStream checks a stream whose error frame has no outcome, and tells the client to retry. The
// client must still learn the outcome, which checkOutcomes requires, and the gateway must not cancel the ticket.
func (t *aggregate) checkDetachedStream(r *request, attempt *history.Attempt) {
	ticket := r.findTicket(attempt.Decision)
	if ticket == nil {
		t.reportRequest(ruleQuietStream, r, "a stream without a ticket ended with guard_unavailable")
	} else if _, code, _ := ticket.getOutcome(); code == history.CodeCancelled && !r.mayBeCancelledByClient() {
		t.reportRequest(ruleQuietStream, r, "a stream ended with guard_unavailable, which hid that the gateway cancelled it")
	}
}

// mayBeCancelledByClient reports whether the client sent a cancellation or lost the connection of a stream.
func (r *request) mayBeCancelledByClient() bool {
	return slices.ContainsFunc(r.attempts, func(a history.Attempt) bool {
		return a.Kind == history.KindCancel || a.Has(history.FlagStream) && a.Failure != history.FailureNone
	})
}

func (t *aggregate) checkResolutionTime(r *request, ticket *ticket, resolved int64) {
	if ticket.origin == nil || resolved == never {
		return
	}
	start := ticket.origin.GetSendTime()
	if t.timeline.lacksMajority(&t.run.Tenants[r.key.Tenant], start, resolved) {
		return
	}
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	// A paused gateway may hold a request for any time before it has a ticket.
	if ticket.admit != nil {
		start = max(start, ticket.admit.Time)
	}
	if resolved > start+t.run.Limits.RequestTimeout.Microseconds()+tolerance {
		t.reportRequest(
			ruleLateResolution,
			r,
			"the ticket ended after %d ms, past request_timeout %s",
			(resolved-start)/1000,
			t.run.Limits.RequestTimeout,
		)
		return
	}
	if !t.hasExecutions {
		return
	}
	gatewayDeath := t.timeline.gateways[ticket.origin.Gateway].findCrash(ticket.origin.GetSendTime())
	// A retry that arrives in time takes the ticket over, and it then waits like any other.
	if slices.ContainsFunc(r.attempts, func(a history.Attempt) bool {
		return a.Kind == history.KindSubmit && a.Decision == ticket.id && a.Gateway != ticket.origin.Gateway &&
			a.GetSendTime() < gatewayDeath+resolutionBound
	}) {
		gatewayDeath = never
	}
	death := max(gatewayDeath, start)
	for _, execution := range r.executions {
		death = t.timeline.workers[execution.Node].findCrash(execution.Start)
		if execution.End != 0 {
			death = max(min(death, gatewayDeath), execution.End)
		}
	}
	if resolved > death+resolutionBound+tolerance {
		t.reportRequest(
			ruleLateResolution,
			r,
			"the ticket ended %d ms after its gateway or worker died",
			(resolved-death)/1000,
		)
	}
}

// checkAtMostOnce checks P5.
func (t *aggregate) checkAtMostOnce(r *request) {
	if len(r.executions) > 1 {
		t.reportRequest(ruleDuplicateRun, r, "workers ran it %d times", len(r.executions))
	}
	var billCount, finalCount int
	for _, event := range r.events {
		if event.Billed {
			billCount++
		}
	}
	for index := range r.tickets {
		if state, code, _ := r.tickets[index].getOutcome(); state == history.StateCompleted || code == history.CodeCancelled {
			finalCount++
		}
	}
	if billCount > 1 {
		t.reportRequest(ruleDuplicateBill, r, "it was billed %d times", billCount)
	}
	if finalCount > 1 {
		t.reportRequest(ruleIDNotFinal, r, "%d of its tickets completed or were cancelled", finalCount)
	}
	for index := range r.attempts {
		attempt := &r.attempts[index]
		conflict := attempt.Code == history.CodeRequestIDConflict
		switch {
		case attempt.Kind == history.KindSubmit && conflict:
			t.reportRequest(ruleWrongConflict, r, "an unchanged body got request_id_conflict")
		case attempt.Kind == history.KindConflict && !conflict &&
			(attempt.Has(history.FlagTicket) || attempt.Status/100 == 2):
			t.reportRequest(ruleWrongConflict, r, "a changed body got status %d, expected 422", attempt.Status)
		}
	}
}

// checkIsolation checks P9. Previous is the request that sorts just before r: the same request
// number there means the same request ID under another tenant.
func (t *aggregate) checkIsolation(r, previous *request) {
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if attempt.Kind != history.KindCrossTenantLookup && attempt.Kind != history.KindCrossTenantCancel {
			continue
		}
		t.getPhase(r.start).counts[countCrossTenantAttempts]++
		if attempt.Has(history.FlagTicket) || attempt.Status/100 == 2 || attempt.Status == 409 || attempt.Status == 410 {
			t.reportViolation(
				ruleCrossTenantAccess,
				r.start,
				1,
				"tenant %s named another tenant's request ID and got status %d, expected 404",
				t.run.Tenants[r.key.Tenant].Name,
				attempt.Status,
			)
		}
	}
	for _, ticket := range r.tickets {
		if ticket.assured && !t.run.Tenants[r.key.Tenant].HasContract() {
			t.reportRequest(ruleClassGranted, r, "a tenant with no contract got the assured class")
		}
	}
	if previous.key.Request != r.key.Request || len(previous.attempts) == 0 || len(r.attempts) == 0 {
		return
	}
	if previous.attempts[0].Kind == history.KindSubmit && r.attempts[0].Kind == history.KindSubmit {
		t.getPhase(r.start).counts[countCrossTenantAttempts]++
	}
	for _, pair := range [][2]*request{{r, previous}, {previous, r}} {
		own, other := pair[0], pair[1]
		for _, attempt := range own.attempts {
			collided := attempt.Code == history.CodeRequestIDConflict ||
				attempt.Has(history.FlagTicket) && other.findTicket(attempt.Decision) != nil
			if attempt.Kind == history.KindSubmit && collided {
				t.reportRequest(
					ruleIDCollision,
					own,
					"it met the request of tenant %s with the same ID",
					t.run.Tenants[other.key.Tenant].Name,
				)
			}
		}
		for index := range own.tickets {
			if _, code, _ := own.tickets[index].getOutcome(); code == history.CodeCancelled && !own.mayBeCancelledByClient() &&
				other.attempts[0].Kind == history.KindCrossTenantCancel {
				t.reportRequest(ruleCrossTenantAccess, own, "tenant %s cancelled it", t.run.Tenants[other.key.Tenant].Name)
			}
		}
	}
}
