package checker

import (
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// transitAllowance is the time that a request and its answer have outside the gateway, besides the generators' lag.
const transitAllowance = history.Second / 20

// slowDecision is a submission that had neither a decision nor guard_unavailable until end.
type slowDecision struct {
	start, end      int64
	tenant, gateway uint16
	answer          answer
}

// getSecondIndex returns the index of the run's second that contains the time, or of the nearest one.
func (t *aggregate) getSecondIndex(at int64) int {
	return int(min(max((at-t.run.Start)/history.Second, 0), int64(len(t.maxLags)-1)))
}

// sampleDecisionTimes records the generators' lag, and each submission that exceeded decision_timeout.
func (t *aggregate) sampleDecisionTimes(r *request) {
	timeout := t.run.Limits.DecisionTimeout.Microseconds()
	for index := range r.attempts {
		attempt := &r.attempts[index]
		maxLag := &t.maxLags[t.getSecondIndex(attempt.Scheduled)]
		*maxLag = max(*maxLag, attempt.Lag)
		start, end := attempt.GetSendTime(), t.getUndecidedUntil(r, attempt)
		// A partitioned gateway runs, and its clients reach it.
		if timeout == 0 || end-start <= timeout+transitAllowance ||
			slices.ContainsFunc(t.timeline.gateways[attempt.Gateway], func(o outage) bool {
				return !o.isPartition && outages{o}.overlaps(start, start+timeout+transitAllowance)
			}) {
			continue
		}
		t.slowDecisions = append(t.slowDecisions,
			slowDecision{start, end, r.key.Tenant, attempt.Gateway, answer{attempt.Status, attempt.Code, attempt.Failure}})
	}
}

// getUndecidedUntil returns a time until which the client of a submission certainly had no decision, or 0.
func (t *aggregate) getUndecidedUntil(r *request, attempt *history.Attempt) int64 {
	switch {
	case attempt.Kind != history.KindSubmit || attempt.Has(history.FlagReplayed):
	case attempt.Has(history.FlagTicket): // The head of a unary response waits for the result, so the log has the time.
		if ticket := r.findTicket(attempt.Decision); ticket.admit != nil {
			return ticket.admit.Time - t.run.Limits.ClockTolerance.Microseconds()
		}
	case attempt.Failure == history.FailureNone,
		attempt.Failure == history.FailureTimeout && t.hasAudit && len(r.tickets) == 0 && !r.isKeyless():
		return attempt.GetEndTime()
	}
	return 0
}

// checkDecisionTimes reports the slow decisions that the generators' lag does not explain. A generator that sends
// late also reads late, so the bound grows by the highest lag of the seconds in which the submission waited.
func (t *aggregate) checkDecisionTimes() {
	timeout := t.run.Limits.DecisionTimeout
	for _, slow := range t.slowDecisions {
		lag := slices.Max(t.maxLags[t.getSecondIndex(slow.start) : t.getSecondIndex(slow.end)+1])
		if slow.end-slow.start > timeout.Microseconds()+transitAllowance+int64(lag) {
			t.reportViolation(ruleLateDecision, slow.start, 1,
				"tenant %s: %s gave no decision for %d ms, and then %q; decision_timeout is %s, the lag at most %d ms",
				t.run.Tenants[slow.tenant].Name, t.run.Gateways[slow.gateway], (slow.end-slow.start)/1000, slow.answer,
				timeout, lag/1000)
		}
	}
}
