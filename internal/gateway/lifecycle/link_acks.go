package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Acks wait for a link's next Dispatch, up to this count, this much of the worker's memory, and this time.
const (
	maxWaitingAcks     = 256
	maxWaitingAckBytes = 4 * protocol.OutputBlockBytes
	maxAckDelay        = 2 * time.Second
)

// ackQueue holds the Acks of one link.
type ackQueue struct {
	acks        []protocol.Ack
	outputBytes uint64
	// foundAt is when a link tick first found any of them, or 0.
	foundAt time.Duration
	// isDue says that the Acks are sent alone if no Dispatch takes them before the next link tick.
	isDue bool
}

func (q *ackQueue) add(ack protocol.Ack, outputBytes uint64) {
	q.acks = append(q.acks, ack)
	q.outputBytes += outputBytes
	q.isDue = q.isDue || ack.HasDeliveredContent || ack.IsContentLost ||
		len(q.acks) >= maxWaitingAcks || q.outputBytes >= maxWaitingAckBytes
}

// isFlushDue must be called at each link tick.
func (q *ackQueue) isFlushDue(now time.Duration) bool {
	if len(q.acks) > 0 && q.foundAt == 0 {
		q.foundAt = now
	}
	return q.isDue || q.foundAt != 0 && now-q.foundAt >= maxAckDelay
}

// take empties the queue. The result is valid until the next add.
func (q *ackQueue) take() []protocol.Ack {
	acks := q.acks
	*q = ackQueue{acks: acks[:0]}
	return acks
}

// queueAck takes an Ack that releases outputBytes of the worker's memory.
func (l *Link) queueAck(ack protocol.Ack, outputBytes uint64) { l.acks.add(ack, outputBytes) }

// takeAcks returns the waiting Acks for a Dispatch. They are valid until the next queueAck.
func (l *Link) takeAcks() []protocol.Ack { return l.acks.take() }

// flushAcks sends the link's waiting Acks in a message of their own.
func (p *linkPool) flushAcks(link *Link) {
	if link.connected && len(link.acks.acks) > 0 {
		p.output.SendToWorker(link, protocol.FrameAcks, &protocol.Acks{Acks: link.acks.take()})
	}
}

func (p *linkPool) flushAllAcks() {
	for _, link := range p.all {
		p.flushAcks(link)
	}
}

func (p *linkPool) answerAckRequest(link *Link, request *protocol.AckRequest) {
	if request.Ticket == 0 {
		p.flushAcks(link)
	} else if link.connected {
		p.output.SendToWorker(link, protocol.FrameAcks, &protocol.Acks{Answered: *request, Acks: link.acks.take()})
	}
}
