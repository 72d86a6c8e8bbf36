package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// Every billed completion ends in exactly one settlement: a delivery, an expiry or a credit.

// settlementLimit is the time within which a healed cluster with readFaultRetention settles every completion.
const settlementLimit = 2*readFaultRetention + 10*time.Second

func (a *audit) readDelivery(delivery *record.Delivery) {
	for _, id := range delivery.Tickets {
		if ticket := &a.decisions[id-1]; delivery.State <= record.DeliveryExpired && !ticket.isSettled() {
			ticket.settledAt, ticket.settlement = *a.now, delivery.State
		}
	}
}

func (d *decision) isSettled() bool { return d.settledAt != 0 || d.creditedAt != 0 }

func (h *history) findMissingSettlement() string {
	for _, ran := range h.executions {
		ticket := &h.audits[ran.shard].decisions[ran.ticket-1]
		if ticket.closedIndex != 0 && ticket.outcome.Cause == protocol.CodeNone && !ticket.isSettled() {
			return fmt.Sprintf("ticket %v, completed at %v, is billed and has no settlement", ticket.id, ticket.closedAt)
		}
	}
	return ""
}

// checkSettlement checks that a logged delivery has reached a client, and that only absence precedes an expiry.
func (c *checker) checkSettlement(id ticketID, ticket *decision, sent *request) {
	hasOutput := func(a *attempt) bool {
		return a.hasReceivedResult() || (a.isDisconnected || a.isLost) && len(a.getReceived()) > 0
	}
	// The report of a gateway that dies is lost.
	wasRefused := func(a *attempt) bool {
		return a.needsResult() && a.Delivery.IsOutputUnavailable && a.finishedAt < ticket.settledAt && !a.gateway.dead
	}
	switch {
	case ticket.settledAt == 0 || slices.ContainsFunc(sent.attempts, hasOutput):
	case ticket.settlement == record.DeliveryConfirmed:
		c.fail(Billing, "ticket %v is settled as delivered, but no client received its result", id)
	case ticket.settledAt-ticket.closedAt < readFaultRetention-2*time.Second:
		c.fail(Billing, "ticket %v expires %v after its completion", id, ticket.settledAt-ticket.closedAt)
	case len(sent.attempts) == 1 && sent.generatedID && !sent.attempts[0].Async:
		c.fail(Billing, "ticket %v expires and stays billed, although no client can ask for it", id)
	case slices.ContainsFunc(sent.attempts, wasRefused):
		c.fail(Billing, "ticket %v expires and stays billed, although a client got result_unavailable", id)
	}
}
