package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// checkAudit checks P6 for one request: every acknowledged decision is in the log as the client saw
// it, every execution was admitted, and the bill has the worker's token counts.
func (t *aggregate) checkAudit(r *request) {
	t.checkCompletionsRan(r)
	for _, execution := range r.executions {
		if model := t.run.Workers[execution.Node].Model; model != t.run.Tenants[r.key.Tenant].Model {
			t.reportRequest(ruleAuditMismatch, r, "a worker of model %q ran it", t.run.GetModelName(model))
		}
	}
	if !t.hasAudit {
		return
	}
	phase := t.getPhase(r.start)
	for index := range r.attempts {
		attempt := &r.attempts[index]
		if !attempt.Has(history.FlagRefusal) {
			continue
		}
		phase.counts[countDecisions]++
		found := slices.IndexFunc(r.events, func(e history.AuditEvent) bool {
			return e.Type == history.AuditRefuse && e.Decision == attempt.Decision
		})
		if found < 0 {
			t.reportRequest(ruleLostDecision, r, "the client's refusal is not in the audit log")
		} else if event := r.events[found]; attempt.Failure == history.FailureNone &&
			(event.Code != attempt.Code || event.Window != attempt.Window) {
			t.reportRequest(
				ruleAuditMismatch,
				r,
				"refusal %s in window %d is logged as %s in window %d",
				attempt.Code,
				attempt.Window,
				event.Code,
				event.Window,
			)
		}
	}
	if len(r.executions) > 0 && !slices.ContainsFunc(r.tickets, func(ticket ticket) bool { return ticket.admit != nil }) {
		t.reportRequest(ruleUnloggedRun, r, "a worker ran it, but the audit log has no admission")
	}
	for index := range r.tickets {
		ticket := &r.tickets[index]
		if ticket.seen != nil {
			phase.counts[countDecisions]++
		}
		switch {
		case ticket.admit == nil:
			t.reportRequest(ruleLostDecision, r, "its admission is not in the audit log")
		case ticket.result != nil && ticket.outcome == nil:
			t.reportRequest(ruleLostDecision, r, "the outcome that the client saw is not in the audit log")
		case ticket.admit.Window != ticket.window ||
			ticket.seen != nil && ticket.admit.Assured != ticket.seen.Has(history.FlagAssured):
			t.reportRequest(
				ruleAuditMismatch,
				r,
				"the client saw window %d, assured %t; the audit log has window %d, assured %t",
				ticket.window,
				ticket.seen.Has(history.FlagAssured),
				ticket.admit.Window,
				ticket.admit.Assured,
			)
		}
		if ticket.outcome != nil {
			t.checkBill(r, ticket)
			t.checkCredits(r, ticket)
		}
	}
}

// checkCompletionsRan checks that a completed ticket has an execution, unless a crash may have lost the record.
func (t *aggregate) checkCompletionsRan(r *request) {
	if !t.hasExecutions ||
		slices.ContainsFunc(r.executions, func(e history.Execution) bool { return e.State == history.StateCompleted }) {
		return
	}
	for index := range r.tickets {
		ticket := &r.tickets[index]
		state, _, resolved := ticket.getOutcome()
		if state != history.StateCompleted {
			continue
		}
		workers := t.timeline.workers
		if ticket.outcome != nil && ticket.outcome.Node != history.NoNode {
			workers = workers[ticket.outcome.Node:][:1]
		}
		// A worker that is paused before its flush and never resumed loses the record too.
		if !slices.ContainsFunc(workers, func(o outages) bool { return o.overlaps(r.start, resolved+flushAllowance) }) {
			t.reportRequest(ruleWrongBill, r, "it completed, but no worker recorded a completed execution")
		}
	}
}

// getMinBilledTimeoutAge returns the age from which a timeout may be billed: a stream must still generate in the last
// eighth, at most 5 s, of request_timeout.
func (t *aggregate) getMinBilledTimeoutAge() int64 {
	limits := &t.run.Limits
	return (limits.RequestTimeout - min(limits.RequestTimeout/8, 5*time.Second) - limits.ClockTolerance).Microseconds()
}

func (t *aggregate) checkBill(r *request, ticket *ticket) {
	outcome := ticket.outcome
	if outcome.Billed {
		bill := &t.tenants[r.key.Tenant].bill
		bill.BilledRequests++
		bill.PromptTokens += int64(outcome.PromptTokens)
		bill.CompletionTokens += int64(outcome.CompletionTokens)
		bill.CachedTokens += int64(outcome.CachedTokens)
	}
	completed := outcome.State == history.StateCompleted
	switch {
	case outcome.Code == history.CodeTimeout && outcome.Billed && outcome.Time < r.start+t.getMinBilledTimeoutAge():
		t.reportRequest(ruleWrongBill, r, "it was billed for a timeout after %d ms; request_timeout is %s",
			(outcome.Time-r.start)/1000, t.run.Limits.RequestTimeout)
	case outcome.Code.IsBilledOnDelivery(), outcome.Code == history.CodeTimeout && outcome.Billed:
		t.checkPartialBill(r, ticket)
	case outcome.Billed != completed:
		t.reportRequest(ruleWrongBill, r, "outcome %s %s has billed %t", outcome.State, outcome.Code, outcome.Billed)
	case completed:
		t.checkResultDelivery(r, ticket)
	}
	if !outcome.Billed {
		return
	}
	for _, execution := range r.executions {
		if completed && execution.End != 0 &&
			(execution.PromptTokens != outcome.PromptTokens || execution.CompletionTokens != outcome.CompletionTokens) ||
			execution.End != 0 && execution.CompletionTokens < outcome.CompletionTokens {
			t.reportRequest(ruleWrongBill, r, "billed %d+%d tokens, but the worker counted %d+%d",
				outcome.PromptTokens, outcome.CompletionTokens, execution.PromptTokens, execution.CompletionTokens)
		}
	}
	if result := ticket.result; completed && result != nil && result.PromptTokens != 0 &&
		(result.PromptTokens != outcome.PromptTokens || result.CompletionTokens != outcome.CompletionTokens) {
		t.reportRequest(ruleWrongBill, r, "billed %d+%d tokens, but the client was told %d+%d",
			outcome.PromptTokens, outcome.CompletionTokens, result.PromptTokens, result.CompletionTokens)
	}
	if result := ticket.result; completed && result != nil && result.CachedTokens > outcome.CachedTokens {
		t.reportRequest(ruleWrongBill, r, "billed %d cached tokens, but the client was told %d",
			outcome.CachedTokens, result.CachedTokens)
	}
}

// checkUsage checks that the cluster's bills equal the audit log's outcomes less its credits (P6).
func (t *aggregate) checkUsage() {
	if t.usage == nil || !t.hasAudit {
		return
	}
	for _, credits := range t.credits {
		for _, credit := range credits {
			t.tenants[credit.Tenant].bill.Add(history.TenantUsage{
				BilledRequests: -1, PromptTokens: -int64(credit.PromptTokens), CompletionTokens: -int64(credit.CompletionTokens),
				CachedTokens: -int64(credit.CachedTokens),
			})
		}
	}
	reported := make(map[string]history.TenantUsage)
	for _, row := range t.usage.Tenants {
		reported[row.Name] = row
	}
	for index, tenant := range t.run.Tenants {
		expected, actual := t.tenants[index].bill, reported[tenant.Name]
		actual.Name = ""
		if actual != expected {
			t.reportViolation(
				ruleUsageMismatch,
				t.run.GetEnd(),
				1,
				"tenant %s: usage has %d requests and %d+%d tokens, the audit log %d and %d+%d",
				tenant.Name,
				actual.BilledRequests,
				actual.PromptTokens,
				actual.CompletionTokens,
				expected.BilledRequests,
				expected.PromptTokens,
				expected.CompletionTokens,
			)
		}
	}
}

// checkReplay reports what the cluster's own replay of its log found (P6).
func (t *aggregate) checkReplay() {
	if t.replay != nil && t.replay.ViolationCount > 0 {
		t.reportViolation(
			ruleReplayFailed,
			t.run.GetEnd(),
			t.replay.ViolationCount,
			"%.500s",
			strings.Join(t.replay.Violations, "; "),
		)
	}
}
