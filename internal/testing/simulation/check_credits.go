package simulation

import (
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

const (
	// deliveryLimit is the time within which the keyless completions of a dead gateway are credited. It allows for one
	// transfer of the leadership, which restarts the timeout.
	deliveryLimit = 2*30*time.Second + 3*time.Second
	// confirmationTime is how long a healthy gateway may take to commit that it has delivered a result.
	confirmationTime = 100*time.Millisecond + commitTime
)

func (a *audit) readCredit(credit *record.Credit) {
	closed := &a.decisions[credit.Ticket-1]
	outcome := &closed.outcome
	switch {
	case closed.creditedAt != 0:
		a.fail(Billing, "ticket %v has a second credit", closed.id)
	case closed.settledAt != 0:
		a.fail(Billing, "ticket %v is credited after its settlement", closed.id)
	case closed.closedIndex == 0 || outcome.Cause != protocol.CodeNone || credit.Class != closed.class ||
		credit.Key != protocol.NewRequestKey(closed.tenant, []byte(closed.requestID)) ||
		credit.PromptTokens != outcome.PromptTokens || credit.CompletionTokens != outcome.CompletionTokens:
		a.fail(Billing, "the credit %+v does not reverse the bill of %+v", credit, closed)
	}
	closed.creditedAt, closed.creditCause = *a.now, credit.Cause
}

// findMissingCredit describes a completed, uncredited ticket whose only client had no request ID, and received no
// output because its gateway died or answered with an error, or it left.
func (h *history) findMissingCredit() string {
	for _, ran := range h.executions {
		attempts, ticket := h.requests[ran.body.request].attempts, &h.audits[ran.shard].decisions[ran.ticket-1]
		first := attempts[0]
		isUndelivered := first.isLost && !first.hasReceivedContent() || first.isDisconnected && len(first.streamed) == 0 &&
			first.isCompleted() || !first.isDisconnected && first.hasEndedBeforeOutput()
		if len(attempts) == 1 && first.Attempt.GeneratedID && !first.Async && isUndelivered &&
			ticket.outcome.Cause == protocol.CodeNone && ticket.creditedAt == 0 {
			return fmt.Sprintf("ticket %v is billed, although %v cannot get its result", ticket.id, first)
		}
	}
	return ""
}

// hasEndedBeforeOutput reports whether the gateway ended the attempt with an error, and without the whole output.
func (a *attempt) hasEndedBeforeOutput() bool {
	isDelivered := a.request.stream && a.Delivery.HasOutput || a.isDisconnected && a.hasReceivedContent()
	return a.finishedAt != 0 && a.EndReason != lifecycle.EndAnswered && !isDelivered
}

func (a *attempt) hasReceivedContent() bool {
	return a.Delivery.HasDeliveredContent || !a.request.stream && len(a.streamed) > 0
}

// checkCredit checks that a credit has a fault or a departure as its cause, and that its result is not served.
func (c *checker) checkCredit(id ticketID, ticket *decision, sent *request) {
	first := sent.attempts[0]
	isImpaired := func(m *machine, from, until time.Duration) bool {
		return !c.scenario.Mode.keepsMajority() || c.findOutage(m, from-rejoinTime, until, nil) != nil
	}
	var isJustified bool
	switch ticket.creditCause {
	case protocol.CodeWorkerLost:
		isJustified = c.findOutage(c.executions[id].worker.machine, ticket.decidedAt, ticket.creditedAt, nil) != nil
	case protocol.CodeGatewayLost:
		isLong := func(o *outage) bool { return o.isDeath || o.until-o.from > protocol.DeliveryTimeout-rejoinTime }
		isJustified = first.Attempt.GeneratedID && (first.hasEndedBeforeOutput() ||
			c.findOutage(first.gateway.machine, ticket.decidedAt-rejoinTime, ticket.creditedAt, isLong) != nil)
	default:
		isJustified = first.Attempt.GeneratedID && first.isDisconnected && !first.hasReceivedContent()
	}
	if !isJustified {
		c.fail(Billing, "ticket %v is credited at %v with %q, without that cause", id, ticket.creditedAt, ticket.creditCause)
	}
	for _, asked := range sent.attempts {
		if asked.Shard != id.shard || asked.Status.Decision != id.decision {
			continue
		}
		if asked.submittedAt > ticket.creditedAt && asked.isCompleted() && !asked.Status.IsCredited {
			c.fail(Billing, "%v does not see the credit of ticket %v", asked, id)
		}
		// A write and its confirmation cannot be atomic.
		mayBeUnconfirmed := isImpaired(asked.gateway.machine, asked.finishedAt, asked.finishedAt+confirmationTime) &&
			asked.finishedAt < ticket.creditedAt
		if asked.hasReceivedResult() && asked.EndReason == lifecycle.EndAnswered && !mayBeUnconfirmed {
			c.fail(Billing, "%v gets the result of ticket %v, which is credited at %v", asked, id, ticket.creditedAt)
		}
	}
}
