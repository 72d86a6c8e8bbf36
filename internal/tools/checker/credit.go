package checker

import (
	"net/http"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// checkCredits checks that a ticket has one credit if its client was told result_lost, and none without a fault.
func (t *aggregate) checkCredits(r *request, ticket *ticket) {
	credits, outcome := t.credits[ticket.id], ticket.outcome
	hasAttempt := func(matches func(*history.Attempt) bool) bool {
		return slices.ContainsFunc(r.attempts, func(a history.Attempt) bool { return a.Decision == ticket.id && matches(&a) })
	}
	if len(credits) == 0 {
		if hasAttempt(func(a *history.Attempt) bool { return a.Code == history.CodeResultLost }) {
			t.reportRequest(ruleWrongCredit, r, "its client got result_lost, but the audit log has no credit")
		} else if t.isKeylessResultLost(r, ticket) {
			t.reportRequest(ruleLostResult, r, "it was billed and not credited, but its client did not get the result")
		} else if hasAttempt(t.isCreditDue) && !hasAttempt(isReceived) &&
			!hasAttempt(func(a *history.Attempt) bool { return a.Failure != history.FailureNone }) {
			t.reportRequest(ruleLostResult, r, "it was billed, and not credited one retention after result_unavailable")
		}
		return
	}
	credit := &credits[0]
	// A gateway that fails after its write cannot confirm the delivery.
	isServed := func(a *history.Attempt) bool {
		return isReceived(a) && (a.GetSendTime() > credit.Time+t.run.Limits.ClockTolerance.Microseconds() ||
			!t.timeline.gateways[a.Gateway].overlaps(a.GetSendTime(), credit.Time))
	}
	switch {
	case len(credits) > 1:
		t.reportRequest(ruleWrongCredit, r, "it was credited %d times", len(credits))
	case !outcome.Billed || credit.Tenant != r.key.Tenant ||
		credit.PromptTokens != outcome.PromptTokens || credit.CompletionTokens != outcome.CompletionTokens:
		t.reportRequest(ruleWrongCredit, r, "its credit of %d+%d tokens is not its bill",
			credit.PromptTokens, credit.CompletionTokens)
	case hasAttempt(isServed):
		t.reportRequest(ruleWrongCredit, r, "it was credited, although a client received its result")
	case !t.mayHaveLostResult(r, ticket, credit.Time):
		t.reportRequest(ruleLostResult, r, "it was credited, although no fault or departure can have lost its result")
	}
}

// isCreditDue reports whether the attempt got result_unavailable so long before the run ends that a credit is due.
func (t *aggregate) isCreditDue(attempt *history.Attempt) bool {
	return attempt.Code == history.CodeResultUnavailable &&
		attempt.GetEndTime()+resultRetention+creditAllowance < t.run.GetEnd()
}

// isKeylessResultLost reports whether a billed completion without a key needs a credit: no attempt received it,
// and its client either stayed, or left before a gateway can have written any of it.
func (t *aggregate) isKeylessResultLost(r *request, ticket *ticket) bool {
	if !r.isKeyless() || !ticket.outcome.Billed || ticket.outcome.State != history.StateCompleted ||
		slices.ContainsFunc(r.attempts, func(a history.Attempt) bool { return isReceived(&a) }) {
		return false
	}
	switch submit := &r.attempts[0]; {
	case submit.Status == http.StatusAccepted: // The result is stored, and checkResultDelivery applies.
		return false
	case submit.Failure != history.FailureDisconnect && submit.Failure != history.FailureTimeout:
		return true
	case submit.Has(history.FlagStream):
		return submit.FirstToken == 0 && !t.mayHaveLostContent(r, submit)
	default:
		return !t.mayHaveWrittenResult(r, submit)
	}
}

// isReceived reports whether the attempt got a whole result.
func isReceived(attempt *history.Attempt) bool {
	return attempt.State == history.StateCompleted && attempt.Code == history.CodeNone && attempt.Completion != 0
}

// mayHaveLostResult reports whether, before end, the ticket's worker failed without a graceful stop, or a client
// without a key lost its only chance to get the result. With a key, any gateway can fetch it from the worker again.
func (t *aggregate) mayHaveLostResult(r *request, ticket *ticket, end int64) bool {
	hasFailed := func(all outages) bool {
		return slices.ContainsFunc(all, func(o outage) bool { return !o.isGraceful && outages{o}.overlaps(r.start, end) })
	}
	if node := ticket.outcome.Node; node != history.NoNode && hasFailed(t.timeline.workers[node]) {
		return true
	} else if !r.isKeyless() {
		return false
	}
	submit := &r.attempts[0]
	hasLeft := submit.Failure == history.FailureDisconnect || submit.Failure == history.FailureTimeout
	return hasFailed(t.timeline.gateways[submit.Gateway]) || hasLeft && submit.FirstToken == 0 ||
		submit.Code == history.CodeGuardUnavailable && submit.Decision == ticket.id
}
