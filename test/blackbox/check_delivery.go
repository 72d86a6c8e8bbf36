package blackbox

import (
	"slices"
	"time"
)

// cancellationBound is the time from the departure of a stream's last client to the end of its execution.
// It allows for an election.
const cancellationBound = time.Second

// isAttached reports whether the attempt can have been answered with the ticket's output.
func (a *Attempt) isAttached(t *ticket) bool {
	return a.Ticket == t.admit.ID || a.Status == 0
}

// mayHaveMissed reports whether a gateway can have written output that existed from producedAt to a
// connection from which the client did not read it.
func (c *checker) mayHaveMissed(a *Attempt, producedAt time.Time) bool {
	isCut := a.Abandoned || a.TransportError != ""
	return isCut &&
		(producedAt.Before(a.Finished.Add(c.Plan.Tolerance)) || c.faults.mayAffect(a.Gateway, a.Sent, a.Finished))
}

// isPathImpaired reports whether the execution's worker or any attempt's gateway may have been faulty during it.
func (c *checker) isPathImpaired(attempts []*Attempt, e *Execution) bool {
	return c.faults.mayAffect(e.Worker, e.Start, e.End) ||
		slices.ContainsFunc(attempts, func(a *Attempt) bool { return c.faults.mayAffect(a.Gateway, a.Sent, e.End) })
}

// checkCancellationBill checks that a cancelled ticket is billed exactly if a gateway wrote content to a client.
func (c *checker) checkCancellationBill(t *ticket, h *history, e *Execution) {
	hasReceived, mayHaveBeenWritten := false, false
	for _, a := range h.attempts {
		if a.isAttached(t) && a.Stream {
			hasReceived = hasReceived || !a.FirstToken.IsZero()
			mayHaveBeenWritten = mayHaveBeenWritten || !e.FirstToken.IsZero() && c.mayHaveMissed(a, e.FirstToken)
		}
	}
	if !hasReceived && !mayHaveBeenWritten {
		c.expect(
			"Billing: a cancellation without delivered output is not billed",
			!t.outcome.Billed,
			t.outcome,
			e,
			h.attempts,
		)
		if !e.FirstToken.IsZero() && slices.ContainsFunc(h.attempts, func(a *Attempt) bool { return a.Abandoned }) {
			c.Counts["cancellations of streams that produced content only after their client left"]++
		}
	} else if hasReceived && !c.isPathImpaired(h.attempts, e) {
		c.expect("Billing: a cancellation after delivered output is billed", t.outcome.Billed, t.outcome, e, h.attempts)
	}
	if t.outcome.Billed {
		c.expect(
			"Billing: a cancellation's counts do not exceed the model server's",
			t.outcome.PromptTokens <= e.PromptTokens &&
				1 <= t.outcome.CompletionTokens && t.outcome.CompletionTokens <= e.CompletionTokens,
			t.outcome,
			e,
		)
	}
}

// checkAbandonment checks that a stream stops once all its clients have left, one of them after content.
func (c *checker) checkAbandonment(t *ticket, h *history, e *Execution) {
	var lastLeft time.Time
	hasReceived := false
	for _, a := range h.attempts {
		if !a.isAttached(t) || !a.Stream || a.Sent.After(e.End) {
			continue
		} else if !a.Abandoned {
			return
		}
		hasReceived = hasReceived || !a.FirstToken.IsZero()
		lastLeft = slices.MaxFunc([]time.Time{lastLeft, a.Finished}, time.Time.Compare)
	}
	if hasReceived && !c.isPathImpaired(h.attempts, e) && !c.faults.mayAffect(NodeMajority, e.Start, e.End) {
		c.expect(
			"Billing: an abandoned stream is cancelled",
			e.End.Sub(lastLeft) <= cancellationBound+c.Plan.Tolerance,
			t.outcome,
			e,
			h.attempts,
		)
	}
}

// checkResultDelivery checks that only the client's own absence leaves a billed result undelivered.
func (c *checker) checkResultDelivery(t *ticket, h *history, e *Execution) {
	var expired *Attempt
	isDelivered := false
	for _, a := range h.attempts {
		if !a.isAttached(t) {
			continue
		}
		// A worker may discard a result that a gateway has written whole, whether or not the client read it.
		isDelivered = isDelivered || a.State == "completed" && a.OutputDigest == e.OutputDigest || c.mayHaveMissed(a, e.End)
		if expired == nil && (a.Code == "result_expired" || a.ResponseError == "result_expired") {
			expired = a
		}
	}
	c.expect(
		"Billing: a billed result is kept until it is delivered",
		expired == nil || isDelivered,
		t.outcome,
		e,
		h.attempts,
	)
}

// checkCredits checks that a completion has one credit if its client was told result_lost, and none without a fault.
func (c *checker) checkCredits(t *ticket, h *history, e *Execution) {
	isToldLost, isServed, mayBeLost := false, false, false
	for _, a := range h.attempts {
		if !a.isAttached(t) {
			continue
		}
		isToldLost = isToldLost || a.Code == "result_lost" || a.ResponseError == "result_lost"
		for _, credit := range t.credits {
			// A gateway that fails after its write cannot confirm the delivery.
			isGatewayFaulty := c.faults.mayAffect(a.Gateway, a.Sent, credit.Time)
			isServed = isServed || a.State == "completed" && a.OutputDigest == e.OutputDigest &&
				(!isGatewayFaulty || a.Sent.After(credit.Time.Add(c.Plan.Tolerance)))
			// Every request has a key, so another gateway can deliver a result that its worker still has.
			mayBeLost = mayBeLost || c.faults.mayHaveCrashed(e.Worker, e.Start, credit.Time)
		}
	}
	isValid := len(t.credits) == 0 && !isToldLost || len(t.credits) == 1 && mayBeLost && !isServed &&
		t.credits[0].PromptTokens == t.outcome.PromptTokens && t.credits[0].CompletionTokens == t.outcome.CompletionTokens
	c.expect(
		"Billing: one credit reverses the bill of a result that a fault lost",
		isValid,
		t.outcome,
		t.credits,
		h.attempts,
	)
}

// checkRetries checks that a retry gets the ticket that its client already knew, even while its tenant is refused.
func (c *checker) checkRetries(t *ticket, h *history) {
	if isIDFree(t) {
		return
	}
	for _, a := range h.attempts {
		isKnown := func(earlier *Attempt) bool { return earlier.Ticket == t.admit.ID && earlier.Finished.Before(a.Sent) }
		if (a.Kind == kindRetry || a.Kind == kindDuplicate) && a.Status != 0 && !c.isExempt(a) &&
			slices.ContainsFunc(h.attempts, isKnown) {
			c.expect("P5 a retry reaches its ticket", a.Ticket == t.admit.ID, a)
		}
	}
}

// checkShutdown checks that SIGTERM to a gateway cuts no response that has a ticket.
func (c *checker) checkShutdown(a *Attempt) {
	if a.Ticket != "" && slices.ContainsFunc(c.faults, func(f *fault) bool {
		return f.kind == "term" && slices.Contains(f.nodes, a.Gateway) && a.Sent.Before(f.end) && a.Finished.After(f.begin)
	}) {
		c.expect("P4 a gateway completes its responses after SIGTERM", a.TransportError == "", a)
	}
}
