package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// ticketsPerBlock keeps consecutive tickets adjacent in memory, for the sweep.
const ticketsPerBlock = 256

// ticket is the leader's volatile state for one of the ledger's tickets.
type ticket struct {
	job       *dispatch.Job
	placement dispatch.Placement // of the current assignment
	// announceAt is the earliest time at which its key is among ShardReply.UnheldKeys again.
	announceAt time.Duration
	// deferredAt, unless 0, is when it was first kept from the scheduler because its gateway is cut off.
	deferredAt time.Duration
	// hasDeparture says that a client has left, and hasDeliveredContent that one had received generated content by then.
	// Both outlast that client's hold.
	hasDeparture, hasDeliveredContent bool
	// isEmbedding says that the request generates nothing. The log does not, so it is false after an election.
	isEmbedding bool
	supervision
}

// supervision is the part of a ticket that the sweep reads.
type supervision struct {
	index  int32 // in the ledger's tickets
	model  protocol.ModelID
	queued bool // the scheduler has it in a queue
	// hasImpliedHolder says that the attempt that created the ticket counts as a holder, but has not
	// said so to this leader.
	hasImpliedHolder bool
	stopReason       protocol.StopReason
	holders          []holder          // in firstHolder while there is at most one
	holderIndexes    map[holderKey]int // see findHolder
	firstHolder      [1]holder
	// heldAt is the last time that the sweep saw a holder.
	heldAt time.Duration
	// assignment is the current assignment, or 0.
	assignment protocol.AssignmentID
	stop       stopState
}

// markQueued lets the leader find the ticket when its job leaves the queue.
func (t *ticket) markQueued() { t.queued, t.job.Index = true, t.index }

func (t *ticket) clearAssignment() { t.assignment, t.stop = 0, stopState{} }

// requestCancellation makes the next review stop the ticket. The first reason stays.
func (t *ticket) requestCancellation(reason protocol.StopReason) {
	if t.stopReason == protocol.StopNone {
		t.stopReason = reason
		t.stop.nextAt = 0
	}
}

// getStopReason returns stopReason. That of a cancellation states what all the ticket's clients received, not only
// the last. If the leader does not know that, it is StopCancel, and the worker decides from the gateways' Acks.
func (t *ticket) getStopReason(isShared bool) protocol.StopReason {
	hasContent := func(h holder) bool { return h.hasReportedContent && !h.isAbsent } // A Release may retract the report.
	switch {
	case t.stopReason == protocol.StopNone || t.stopReason == protocol.StopGatewayLost:
		return t.stopReason
	case t.hasDeliveredContent || slices.ContainsFunc(t.holders, hasContent):
		return protocol.StopCancelBilled
	case t.hasDeparture && !isShared:
		return protocol.StopCancelUnbilled
	default:
		return protocol.StopCancel
	}
}

// ticketTable has a ticket for each of the ledger's, at the same index. A ticket never moves.
type ticketTable struct {
	ledger *ledger.Ledger
	blocks []*[ticketsPerBlock]ticket
}

func (t *ticketTable) get(index int32) *ticket {
	return &t.blocks[uint32(index)/ticketsPerBlock][uint32(index)%ticketsPerBlock]
}

func (t *ticketTable) grow(length int) {
	for length > ticketsPerBlock*len(t.blocks) {
		t.blocks = append(t.blocks, new([ticketsPerBlock]ticket))
	}
}

// reset returns the ticket at index, without a job or a holder.
func (t *ticketTable) reset(index int32, model protocol.ModelID, elapsed time.Duration) *ticket {
	t.grow(int(index) + 1)
	reused := t.get(index)
	*reused = ticket{}
	reused.index = index
	reused.model = model
	reused.holders = reused.firstHolder[:0]
	reused.heldAt = elapsed
	return reused
}

func (t *ticketTable) getState(open *ticket) *ledger.Ticket {
	return &t.ledger.GetTickets()[open.index]
}

// find returns the open ticket with the given id, or nil.
func (t *ticketTable) find(id protocol.DecisionID) *ticket {
	if index, open := t.ledger.FindTicketIndex(id); open {
		return t.get(index)
	}
	return nil
}
