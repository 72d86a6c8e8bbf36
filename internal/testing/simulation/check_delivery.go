package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// checkDelivery compares the bill of a ticket that ran with what its clients received.
func (c *checker) checkDelivery(id ticketID, ticket *decision, sent *request) {
	ran := c.executions[id]
	if ran == nil {
		return
	}
	// A client cannot parse a part of an event.
	hasContent := ran.stream && ran.eventCount > 0 && slices.ContainsFunc(sent.attempts, func(a *attempt) bool {
		return a.submittedAt < ticket.closedAt && len(a.getReceived()) >= ran.eventEnds[0]
	})
	switch outcome := &ticket.outcome; {
	case outcome.Cause == protocol.CodeNone:
		if ticket.creditedAt == 0 {
			c.checkSettlement(id, ticket, sent)
			c.checkResultDelivery(id, ticket, sent)
		} else {
			c.checkCredit(id, ticket, sent)
		}
		if hasContent && c.isPathHealthy(ticket, ran, sent) {
			c.checkAbandonment(id, ticket, sent)
		}
	case outcome.Billed && !hasContent:
		c.fail(Billing, "ticket %v is billed for %s, but no client received content", id, outcome.Cause)
	case isBilledOnDelivery(outcome.Cause) && !outcome.Billed && hasContent && c.isPathHealthy(ticket, ran, sent):
		c.fail(Billing, "ticket %v ends with %s after a client received content, but is not billed", id, outcome.Cause)
	case outcome.Cause == protocol.CodeTimeout && !outcome.Billed && hasContent &&
		c.scenario.SettlementFault == LongGuardOutage && ran.endedAt < ticket.decidedAt+c.scenario.Settings.RequestTimeout/2:
		c.fail(Billing, "ticket %v ends as an unbilled timeout, although its stream was delivered and ended in time", id)
	case outcome.Billed && outcome.Cause.MayBillDeliveredPart():
		c.checkDeliveredTokens(id, ticket, sent)
	}
}

func isBilledOnDelivery(cause protocol.Code) bool {
	return cause == protocol.CodeCancelled || cause.IsCausedByOutput()
}

// checkDeliveredTokens checks that a stream that its own output has ended is billed for the most that a client
// received. A fault may only lower the bill.
func (c *checker) checkDeliveredTokens(id ticketID, ticket *decision, sent *request) {
	ran, receivedBytes := c.executions[id], 0
	for _, a := range sent.attempts {
		receivedBytes = max(receivedBytes, len(a.getReceived()))
	}
	eventCount, _ := slices.BinarySearch(ran.eventEnds, receivedBytes+1)
	billed, received := ticket.outcome.CompletionTokens, uint32(eventCount)*ran.body.choiceCount
	if billed > received || billed < received && c.isPathHealthy(ticket, ran, sent) {
		c.fail(Billing, "ticket %v is billed for %d tokens, but a client received %d", id, billed, received)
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

// checkResultDelivery checks that only the client's own absence leaves a billed, uncredited result undelivered.
// The run's last attempts ask for every result that no client has received.
func (c *checker) checkResultDelivery(id ticketID, ticket *decision, sent *request) {
	if slices.ContainsFunc(sent.attempts, (*attempt).hasReceivedResult) {
		return
	}
	// A client that leaves after a part of the output counts as served.
	if slices.ContainsFunc(sent.attempts, func(a *attempt) bool { return a.isDisconnected && a.hasReceivedContent() }) {
		return
	}
	for _, asked := range sent.attempts {
		isFinal := !asked.Delivery.IsOutputUnavailable || asked.submittedAt >= c.healedAt
		isAfterExpiry := ticket.settlement == record.DeliveryExpired && asked.submittedAt > ticket.settledAt
		if asked.isCompleted() && asked.needsResult() && isFinal && !isAfterExpiry {
			c.fail(Billing, "%v does not get the billed result of ticket %v, closed at %v", asked, id, ticket.closedAt)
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
