package blackbox

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// checkAnswer checks that an attempt got an explicit answer of the kind that it must.
func (c *checker) checkAnswer(a *Attempt) {
	isGatewayHealthy := !c.faults.mayAffect(a.Gateway, a.Sent, a.Finished)
	if isGatewayHealthy {
		// A connection that has been idle since a fault of the gateway may be reset on its next use.
		isConnectionStale := a.Status == 0 && c.faults.mayAffect(a.Gateway, a.Sent.Add(-a.IdleTime), a.Sent)
		c.expect(
			"P4 a healthy gateway completes its response",
			!a.TimedOut && (isConnectionStale || a.TransportError == ""),
			a,
		)
	}
	if a.Status == 0 || a.TransportError != "" {
		return
	}
	if a.Stream && a.Status == 200 && !a.Abandoned {
		c.expect(
			"P4 a stream ends with either [DONE] or an error",
			(a.State == "completed" && !isMissingResult(a.Code)) != (a.Code != ""),
			a,
		)
	}
	if isGatewayHealthy && isOffer(a) {
		c.checkDecisionTime(a)
	}
	if a.Kind == kindRevokedKey {
		c.expect(
			"P9 a revoked key is refused within 1 s",
			a.Ticket == "" && (a.Code == "invalid_api_key" || a.Code == "guard_unavailable"),
			a,
		)
	} else if a.ExpectedCode != "invalid_api_key" {
		c.expect("P9 a valid key is accepted", a.Code != "invalid_api_key", a)
	}
	if a.Kind == kindOversized {
		c.expect("P1 an oversized request is best-effort", a.Class != "assured" && a.Code != "request_too_large", a)
	}
	// A gateway that sheds a request, or has no guard, answers without examining it.
	isUnexamined := a.Ticket == "" && a.Refusal == "" &&
		slices.Contains([]string{"guard_unavailable", "overloaded", "capacity_shortfall"}, a.Code)
	if a.ExpectedCode != "" && !isUnexamined {
		name := map[string]string{
			kindChangedBody: "P5 a changed body is a conflict", kindCrossTenant: "P9 another tenant's request is not found", kindInvalid: "P5 an expired ID or invalid request is refused",
		}[a.Kind]
		c.expect(name, a.Code == a.ExpectedCode && a.Content == "" && a.State == "", a)
	}
	if a.Kind == kindLookup {
		c.expect("P6 an acknowledged request ID is found", a.Code != "request_not_found", a)
		if !c.isExempt(a) && !isUnexamined {
			c.expect("P4 a lookup returns the status", a.State != "", a)
		}
	}
}

// checkDecisionTime checks that a request is not kept waiting for a decision.
// The client's clock runs from before the connection is made.
func (c *checker) checkDecisionTime(a *Attempt) {
	bound, elapsed := c.Plan.DecisionTimeout+c.Plan.Tolerance, a.Finished.Sub(a.Sent)
	if a.Code == "guard_unavailable" && a.Ticket == "" {
		c.expect("P4 guard_unavailable within decision_timeout", elapsed <= bound && a.ShouldRetry, a)
		// A full accept queue drops the SYN, which the client repeats after 1 s: within the tolerance of the bound above.
		c.expect("P4 a connection within decision_timeout", a.ConnectTime < c.Plan.DecisionTimeout, a)
		return
	}
	if a.Ticket != "" {
		elapsed = time.Duration(a.AdmissionMs * float64(time.Millisecond))
	}
	c.expect("P4 an admission or refusal within decision_timeout", elapsed <= bound, a)
}

// checkAcknowledgement compares what one client was told with the audit log and the model server's record.
func (c *checker) checkAcknowledgement(a *Attempt) {
	key := formatKey(a.Tenant, a.RequestID)
	if a.Refusal != "" {
		r := c.refusals[a.Refusal]
		c.expect(
			"P6 each acknowledged refusal is in the log",
			r != nil && formatKey(r.Tenant, r.RequestID) == key && (r.Code == a.Code || a.TransportError != ""),
			a,
			r,
		)
	}
	if a.Content != "" {
		c.expect("P9 a response holds the caller's own content", strings.TrimRight(a.Content, ".") == key, a)
	}
	if a.Ticket == "" {
		c.expect("P6 no success without a ticket", a.Status/100 != 2, a)
		return
	}
	t := c.tickets[a.Ticket]
	isLogged := t != nil && formatKey(t.admit.Tenant, t.admit.RequestID) == key
	c.expect(
		"P6 each acknowledged ticket is in the log",
		isLogged && (a.Class == "" || (t.admit.Class == a.Class && t.admit.Window == a.Window)),
		a,
	)
	if !isLogged || t.outcome == nil || (a.State != "completed" && a.State != "failed") {
		return
	}
	isSameOutcome := a.State == t.outcome.State && (a.State == "completed" || a.Code == t.outcome.Code)
	c.expect(
		"P4 every observer sees the logged outcome",
		isSameOutcome && (a.Kind != kindLookup || c.isBilledAsLogged(a, t)),
		a,
		t.outcome,
	)
	if a.State == "failed" && a.Status >= 400 {
		c.expect("P5 x-should-retry only if the ID is free", a.ShouldRetry == isIDFree(t), a, t.outcome)
	}
	isCompletionResponse := a.Status == 200 && a.Kind != kindLookup && a.Kind != kindCancel
	if a.State == "completed" && a.Code == "" && (a.Content != "" || isCompletionResponse) {
		c.expect(
			"P4 a completion is the model server's whole output",
			slices.ContainsFunc(c.histories[key].executions, func(e *Execution) bool {
				return e.ID == a.ExecutionID && e.Completed && a.OutputDigest == e.OutputDigest
			}),
			a,
		)
	}
}

// isBilledAsLogged reports whether a lookup shows the ticket's bill as it was at some time during the lookup.
func (c *checker) isBilledAsLogged(a *Attempt, t *ticket) bool {
	if len(t.credits) == 0 {
		return a.Billed == t.outcome.Billed
	} else if a.Billed {
		return a.Sent.Before(t.credits[0].Time.Add(c.Plan.Tolerance))
	}
	return a.Finished.After(t.credits[0].Time.Add(-c.Plan.Tolerance))
}

func isIDFree(t *ticket) bool {
	return t.outcome != nil && t.outcome.NeverStarted && t.outcome.Code != "cancelled"
}

func (c *checker) checkAtMostOnce(key string, h *history) {
	if len(h.tickets)+len(h.executions) == 0 {
		return
	}
	c.expect("P5 a request ID runs at most once", len(h.executions) <= 1, key, h.executions)
	finalCount, startedCount := 0, 0
	for _, t := range h.tickets {
		if !isIDFree(t) {
			finalCount++
		}
		if t.outcome == nil || !t.outcome.NeverStarted {
			startedCount++
		}
	}
	c.expect("P5 a request ID has at most one final ticket", finalCount <= 1, key)
	c.expect(
		"P5 no execution without a ticket that may have started",
		len(h.executions) == 0 || startedCount > 0,
		key,
		h.executions,
	)
}

func (c *checker) checkOutcome(t *ticket, h *history) {
	outcome := t.outcome
	c.expect("P4 each ticket has an outcome", outcome != nil, t.admit)
	if outcome == nil {
		return
	}
	if !c.faults.mayAffect(NodeMajority, t.admit.Time, outcome.Time) {
		c.expect(
			"P4 each ticket ends by request_timeout",
			outcome.Time.Sub(t.admit.ArrivalTime) <= requestTimeout+c.Plan.Tolerance,
			t.admit,
			outcome,
		)
		c.checkResolution(t, h)
	} else {
		deadline := t.admit.ArrivalTime.Add(requestTimeout)
		for _, f := range c.faults {
			if slices.Contains(f.nodes, NodeMajority) && f.begin.Before(deadline) &&
				deadline.Before(f.end.Add(resolutionBound)) {
				deadline = f.end.Add(resolutionBound)
			}
		}
		c.expect(
			"P4 an open ticket ends once the majority is back",
			outcome.Time.Sub(deadline) <= c.Plan.Tolerance,
			t.admit,
			outcome,
		)
	}
	c.checkPreemption(t)
	var execution Execution
	if len(h.executions) > 0 {
		execution = *h.executions[0]
		c.checkAbandonment(t, h, &execution)
	}
	switch {
	case outcome.State == "completed":
		c.expect(
			"Billing: a completion is billed with the model server's counts",
			outcome.Billed && execution.Completed && outcome.PromptTokens == execution.PromptTokens &&
				outcome.CompletionTokens == execution.CompletionTokens,
			outcome,
			execution,
		)
		c.checkResultDelivery(t, h, &execution)
		c.checkCredits(t, h, &execution)
	case outcome.Code == "cancelled":
		c.expect("P9 only its owner cancels a request", slices.ContainsFunc(h.attempts, func(a *Attempt) bool {
			return a.Kind == kindCancel || a.Abandoned || (a.Stream && a.TimedOut)
		}), outcome, h.attempts)
		c.checkCancellationBill(t, h, &execution)
	case outcome.Code == "timeout" && outcome.Billed:
		c.expect(
			"Billing: a timeout is billed only if its stream ran into the last eighth of request_timeout",
			execution.End.Sub(t.admit.ArrivalTime) >= requestTimeout*7/8-c.Plan.Tolerance ||
				c.faults.mayAffect(execution.Worker, execution.Start, outcome.Time),
			outcome,
			execution,
		)
		c.checkCancellationBill(t, h, &execution)
	default:
		c.expect("Billing: a failure is not billed", !outcome.Billed, outcome)
	}
}

// checkResolution checks that a ticket ends within resolutionBound of the loss of its gateway or worker,
// or of the end of its execution on a live worker.
func (c *checker) checkResolution(t *ticket, h *history) {
	for _, f := range c.faults {
		// A gateway that only cannot reach the workers is alive, and keeps its tickets.
		if f.kind == "partition-workers" || f.effective.IsZero() || t.outcome.Time.Before(f.begin) ||
			t.admit.Time.After(f.undo) {
			continue
		}
		start := slices.MaxFunc([]time.Time{f.effective, t.admit.Time}, time.Time.Compare)
		isWorkerLost := slices.ContainsFunc(t.assignments, func(r *AuditRecord) bool {
			// A worker that resumes within the bound has not died, so a ticket that has left it may stay queued.
			isRequeued := f.kind == "pause" && f.undo.Before(start.Add(resolutionBound)) &&
				t.isUnassignedBefore(r, start.Add(resolutionBound))
			return slices.Contains(f.nodes, r.Worker) && r.Time.Before(f.undo) && !isRequeued
		})
		isGatewayLost := slices.ContainsFunc(h.attempts, func(a *Attempt) bool {
			return slices.Contains(f.nodes, a.Gateway) && a.Sent.Before(f.effective) &&
				(a.Kind == kindNew || a.Kind == kindRetry) && c.mayHoldTicket(a, t, h.attempts)
		})
		// A retry that has the ticket on another gateway when the bound ends has taken it over.
		// That gateway's faults then count.
		isTakenOver := slices.ContainsFunc(h.attempts, func(a *Attempt) bool {
			boundEnd := start.Add(resolutionBound)
			return isSubmission(a) && a.Ticket == t.admit.ID && !slices.Contains(f.nodes, a.Gateway) &&
				a.Sent.Before(boundEnd) && (a.Finished.After(boundEnd) || a.Status == http.StatusAccepted)
		})
		if !isWorkerLost && (!isGatewayLost || isTakenOver) {
			continue
		}
		for _, e := range h.executions {
			isRunningOnLiveWorker := !slices.Contains(f.nodes, e.Worker) &&
				(!isWorkerLost || e.Start.Before(start.Add(resolutionBound)))
			if isRunningOnLiveWorker && e.End.After(start) {
				start = e.End
			}
		}
		deadline := start.Add(resolutionBound)
		for _, e := range h.executions {
			// A worker that starts an execution after f.undo is live again. The ticket is exempt only until e.End.
			if slices.Contains(f.nodes, e.Worker) && e.Start.After(f.undo) && e.Start.Before(deadline) &&
				e.End.After(deadline) {
				deadline = e.End
			}
		}
		c.expect(
			"P4 a ticket ends within 5 s of losing its gateway or worker",
			t.outcome.Time.Sub(deadline) <= c.Plan.Tolerance,
			t.admit,
			t.outcome,
			c.describeTime(start),
		)
	}
}

// isUnassignedBefore reports whether assignment was undone before limit.
func (t *ticket) isUnassignedBefore(assignment *AuditRecord, limit time.Time) bool {
	index := slices.Index(t.assignments, assignment)
	return index < len(t.unassignments) && t.unassignments[index].Time.Before(limit)
}

// mayHoldTicket is false for an attempt of t's request ID that got another ticket, or ended before t's attempt arrived
// while another of attempts was sent after it.
func (c *checker) mayHoldTicket(a *Attempt, t *ticket, attempts []*Attempt) bool {
	if a.Ticket != "" {
		return a.Ticket == t.admit.ID
	}
	return t.admit.ArrivalTime.Sub(a.Finished) <= c.Plan.Tolerance ||
		!slices.ContainsFunc(attempts, func(other *Attempt) bool { return isSubmission(other) && other.Sent.After(a.Sent) })
}

// checkSummary compares the bills and the report with the audit log, whose records the other rules have verified.
func (c *checker) checkSummary() {
	bills, assuredCounts := map[string]Bill{}, map[string]int{}
	for _, t := range c.tickets {
		if t.admit.Class == "assured" {
			assuredCounts[t.admit.Tenant]++
		}
		if o := t.outcome; o != nil && o.Billed && len(t.credits) == 0 {
			bill := bills[o.Tenant]
			bills[o.Tenant] = Bill{
				o.Tenant,
				bill.BilledRequests + 1,
				bill.PromptTokens + o.PromptTokens,
				bill.CompletionTokens + o.CompletionTokens,
			}
		}
	}
	for _, tenant := range c.Plan.Tenants {
		expected := bills[tenant.Name]
		expected.Name = tenant.Name
		c.expect(
			"Billing: usage equals the billed outcomes",
			c.Summary.OpenTickets == 0 && !c.Summary.LostData && slices.Contains(c.Summary.Tenants, expected),
			expected,
			c.Summary.Tenants,
		)
		c.expect(
			"Billing: /v1/usage equals the billed outcomes",
			slices.Contains(c.Summary.GatewayBills, expected),
			expected,
			c.Summary.GatewayBills,
		)
		if tenant.FloorRPS > 0 {
			c.expect(
				"P6 report equals the assured admissions",
				slices.Contains(c.Summary.Contracts, ContractReport{tenant.Name, assuredCounts[tenant.Name]}),
				tenant.Name,
			)
		} else {
			c.expect("Best-effort tenants get completions", expected.BilledRequests > 0, tenant.Name)
		}
	}
	for command, message := range c.Summary.CommandErrors {
		c.expect("P6 audit verify and replay succeed", message == "", command, message)
	}
}
