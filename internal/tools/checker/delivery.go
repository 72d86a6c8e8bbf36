package checker

import (
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// checkPartialBill checks that a ticket which a cancellation or its own output has ended is billed exactly if a
// gateway wrote content to a client.
func (t *aggregate) checkPartialBill(r *request, ticket *ticket) {
	hasReceived := false
	mayHaveBeenWritten := false
	isImpaired := false
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if attempt.Kind != history.KindSubmit || attempt.Decision != ticket.id && !isUndecided(attempt) {
			continue
		}
		hasReceived = hasReceived || attempt.FirstToken != 0
		mayHaveBeenWritten = mayHaveBeenWritten || t.mayHaveLostContent(r, attempt)
		isImpaired = isImpaired || t.timeline.gateways[attempt.Gateway].overlaps(r.start, ticket.outcome.Time)
	}
	for _, execution := range r.executions {
		isImpaired = isImpaired || t.timeline.workers[execution.Node].overlaps(r.start, ticket.outcome.Time)
	}
	switch {
	case ticket.outcome.Billed && !hasReceived && !mayHaveBeenWritten:
		t.reportRequest(ruleUndeliveredBill, r, "it was billed for %s, but no client received content", ticket.outcome.Code)
	case !ticket.outcome.Billed && hasReceived && !isImpaired:
		t.reportRequest(ruleWrongBill, r, "it was not billed for %s after a client received content", ticket.outcome.Code)
	}
}

// mayHaveLostContent reports whether content can have been in flight on a stream when its connection ended.
func (t *aggregate) mayHaveLostContent(r *request, attempt *history.Attempt) bool {
	if !attempt.Has(history.FlagStream) || attempt.Failure == history.FailureNone {
		return false
	}
	if len(r.executions) == 0 || t.isOnFailingGateway(attempt) {
		return true
	}
	return r.executions[0].Start+int64(r.executions[0].FirstToken) <= t.getLastWriteTime(attempt)
}

// getLastWriteTime returns the time by which a healthy gateway has seen the end of an attempt's connection.
// It may be as late as a generator may be.
func (t *aggregate) getLastWriteTime(attempt *history.Attempt) int64 {
	return attempt.GetEndTime() + (t.run.Limits.MaxLag + t.run.Limits.ClockTolerance).Microseconds()
}

// mayHaveWrittenResult reports whether the whole result can have been in flight when an attempt's connection ended.
func (t *aggregate) mayHaveWrittenResult(r *request, attempt *history.Attempt) bool {
	return attempt.Failure != history.FailureNone &&
		(len(r.executions) == 0 || t.mayHaveMissedDisconnect(attempt) || r.executions[0].End <= t.getLastWriteTime(attempt))
}

// mayHaveMissedDisconnect reports whether a fault can have kept the end of an attempt's connection from its gateway's
// kernel. A pause cannot.
func (t *aggregate) mayHaveMissedDisconnect(attempt *history.Attempt) bool {
	return t.isOnFailingGateway(attempt) &&
		slices.ContainsFunc(t.timeline.gateways[attempt.Gateway], func(o outage) bool { return !o.isPause })
}

// checkResultDelivery checks that only the client's own absence leaves a billed result undelivered.
func (t *aggregate) checkResultDelivery(r *request, ticket *ticket) {
	var expired *history.Attempt
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if attempt.Decision != ticket.id && !isUndecided(attempt) {
			continue
		}
		// A worker may discard a result that a gateway has written whole, whether or not the client read it.
		if isReceived(attempt) || t.mayHaveWrittenResult(r, attempt) {
			return
		}
		if attempt.Code == history.CodeResultExpired {
			expired = attempt
		}
	}
	if expired != nil && expired.GetEndTime()-ticket.outcome.Time <= resultRetention {
		t.reportRequest(ruleLostResult, r, "it was billed, and its client got result_expired")
	}
}
