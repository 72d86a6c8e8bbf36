package record

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// DeliveryState is what became of the results of completed tickets.
type DeliveryState uint8

// The states. The first two settle a ticket: its bill can no longer be credited.
const (
	// DeliveryConfirmed says that a gateway wrote the result to a client, or a part of it to a client that then left.
	DeliveryConfirmed DeliveryState = iota
	// DeliveryExpired says that no client fetched the result within its retention.
	DeliveryExpired
	// DeliveryRequested says that a client has asked for the result with its request ID, and may be reading it.
	DeliveryRequested
	// DeliveryUnavailable says that a gateway could not reach the result for a client.
	DeliveryUnavailable
)

// Delivery applies State to those of Tickets that are unsettled.
type Delivery struct {
	State   DeliveryState
	Tickets []protocol.DecisionID
}

func (*Delivery) getKind() kind { return kindDelivery }
func (r *Delivery) code(c *codec.Coder, base *deltaBase) {
	codec.Uint(c, &r.State)
	protocol.CodeTickets(c, &r.Tickets, base.decision)
}
