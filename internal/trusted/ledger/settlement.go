package ledger

import (
	"cmp"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// A completion is billed before its result is delivered. Its ticket is then unsettled until a Delivery or a Credit.
//
// Invariant: a Credit reverses exactly the bill of an unsettled ticket, and settles it. So a ticket has at most one,
// and none after its delivery was confirmed.

func (l *Ledger) addUnsettled(ticket *Ticket, unsettled Unsettled, isKeyless bool) {
	unsettled.CompletedAt = l.Time
	if isKeyless && !ticket.Shared {
		unsettled.Gateway = ticket.Gateway
	}
	if l.ClusterVersion > 0 || isKeyless || l.HasUnsettledRoom(unsettled.Account) {
		l.InsertUnsettled(&unsettled)
	}
}

func (l *Ledger) applyDelivery(delivery *record.Delivery) error {
	if delivery.State > record.DeliveryUnavailable {
		return ErrInvalidRecord
	}
	for _, id := range delivery.Tickets {
		if delivery.State <= record.DeliveryExpired {
			l.RemoveUnsettled(id)
		} else if unsettled := l.FindWritableUnsettled(id); unsettled != nil {
			unsettled.Gateway = 0
			unsettled.IsUnavailable = delivery.State == record.DeliveryUnavailable
			if unsettled.IsUnavailable {
				unsettled.FirstUnavailableAt = cmp.Or(unsettled.FirstUnavailableAt, l.Time)
			}
		}
	}
	return nil
}

func (l *Ledger) applyCredit(credit *record.Credit) error {
	unsettled := l.FindUnsettled(credit.Ticket)
	switch {
	case unsettled == nil:
		return ErrTicketSettled
	case *credit != unsettled.NewCredit(credit.Cause), credit.Cause == protocol.CodeNone:
		return ErrInvalidRecord
	}
	l.GetAccounts()[unsettled.Account].Usage[unsettled.Class].Reverse(new(credit.GetBill()))
	// This entry hides the ticket's first one. Below the prune watermark it could hide that of a later ticket.
	if max(unsettled.Window, unsettled.EmbeddedWindow) > l.PruneThrough {
		credited := unsettled.Entry
		credited.IsCredited = true
		l.GetClosedTickets().Put(&credited)
	}
	l.RemoveUnsettled(credit.Ticket)
	return nil
}
