package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// checkDelivery compares the bill of a ticket that ran with what its clients received.
func (c *checker) checkDelivery(id ticketID, ticket *decision, sent *request) {
	ran := c.executions[id]
	if ran == nil {
		return
	}
	// A client cannot parse a part of an event.
	hasContent := ran.stream && ran.eventCount > 0 && slices.ContainsFunc(sent.attempts, func(a *attempt) bool {
		return a.submittedAt < ticket.closedAt && len(a.getReceived()) >= ran.firstEventEnd
	})
	switch outcome := &ticket.outcome; {
	case outcome.Cause == protocol.CodeNone:
		c.checkResultDelivery(id, ticket, sent)
		if hasContent && c.isPathHealthy(ticket, ran, sent) {
			c.checkAbandonment(id, ticket, sent)
		}
	case outcome.Billed && !hasContent:
		c.fail(Billing, "ticket %v is cancelled and billed, but no client received content", id)
	case outcome.Cause == protocol.CodeCancelled && !outcome.Billed && hasContent && c.isPathHealthy(ticket, ran, sent):
		c.fail(Billing, "ticket %v is cancelled after a client received content, but not billed", id)
	}
}

// isPathHealthy reports whether no fault impaired the ticket's worker and gateways, or a majority of guards.
func (c *checker) isPathHealthy(ticket *decision, ran *execution, sent *request) bool {
	isImpaired := func(m *machine) bool {
		return c.findOutage(m, ticket.decidedAt-rejoinTime, ticket.closedAt, nil) != nil
	}
	return c.scenario.Mode.keepsMajority() && !isImpaired(ran.worker.machine) &&
		!slices.ContainsFunc(sent.attempts, func(a *attempt) bool { return isImpaired(a.gateway.machine) })
}

// checkAbandonment checks that a stream does not run to its completion long after all its clients have left.
func (c *checker) checkAbandonment(id ticketID, ticket *decision, sent *request) {
	var lastLeft time.Duration
	for _, holder := range sent.attempts {
		if holder.Kind == lifecycle.KindExecute && holder.submittedAt < ticket.closedAt {
			lastLeft = max(lastLeft, holder.getDepartureTime())
		}
	}
	if overrun := c.executions[id].endedAt - lastLeft; overrun > commitTime {
		c.fail(Billing, "ticket %v completes %v after its last client left", id, overrun)
	}
}

// checkResultDelivery checks that only a crash or the client's own absence leaves a billed result undelivered.
// The run's last attempts ask for every result that no client has received.
func (c *checker) checkResultDelivery(id ticketID, ticket *decision, sent *request) {
	// A client that sent no Idempotency-Key and left is absent for good.
	first := sent.attempts[0]
	isAbsent := first.Attempt.GeneratedID && first.isDisconnected
	if isAbsent || c.executions[id].worker.dead || slices.ContainsFunc(sent.attempts, (*attempt).hasReceivedResult) {
		return
	}
	for _, asked := range sent.attempts {
		isFinal := !asked.IsOutputUnavailable || asked.submittedAt >= c.healedAt
		if asked.isCompleted() && asked.needsResult() && isFinal {
			c.fail(Billing, "%v does not get the result of ticket %v, closed at %v on a live worker", asked, id, ticket.closedAt)
		}
	}
}

// fetchUndeliveredResults retries each completed request whose result no client has received.
func (s *simulation) fetchUndeliveredResults() {
	for _, ran := range s.history.executions {
		sent := s.history.requests[ran.body.request]
		if ran.completed && !slices.ContainsFunc(sent.attempts, (*attempt).hasReceivedResult) {
			s.submitAttempt(sent, lifecycle.KindExecute, ran.body.variant)
		}
	}
}
