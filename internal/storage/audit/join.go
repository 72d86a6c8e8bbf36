package audit

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// openTickets maps tickets to their requests. Tickets are consecutive and mostly
// short-lived, so an array indexed by the ID's low bits holds nearly all of them.
type openTickets struct {
	recent [1 << 16]openTicket
	older  map[protocol.DecisionID]request
}

type openTicket struct {
	id protocol.DecisionID // 0 in a free bucket
	request
}

func (t *openTickets) put(id protocol.DecisionID, value *request) {
	bucket := &t.recent[uint16(id)]
	if bucket.id != 0 && bucket.id != id {
		t.older[bucket.id] = bucket.request
	}
	bucket.id, bucket.request = id, *value
}

// take removes a ticket and copies its request, and reports whether it was open.
func (t *openTickets) take(id protocol.DecisionID, value *request) (found bool) {
	if bucket := &t.recent[uint16(id)]; bucket.id == id {
		bucket.id, *value = 0, bucket.request
		return true
	}
	*value, found = t.older[id]
	if found {
		delete(t.older, id)
	}
	return found
}

// all yields the requests in no particular order.
func (t *openTickets) all() iter.Seq[*request] {
	return func(yield func(*request) bool) {
		for index := range t.recent {
			if bucket := &t.recent[index]; bucket.id != 0 && !yield(&bucket.request) {
				return
			}
		}
		for _, value := range t.older {
			if !yield(&value) {
				return
			}
		}
	}
}

// ticketJoin holds one shard's open tickets.
type ticketJoin struct {
	open     *openTickets
	lastTime protocol.Time // of the latest entry
	// Decisions above readAbove have been read. An export that meets an earlier ticket
	// reads backwards, through unread and then segments, until it has that decision.
	readAbove protocol.DecisionID
	nextIndex uint64 // the earliest entry read
	unread    []wal.Entry
	segments  []Segment
	// earlier holds what reading backwards has learned of tickets whose decisions are unread.
	earlier map[protocol.DecisionID]earlierTicket
	// pruned is nil until an export needs it.
	pruned PrunedTickets
}

type earlierTicket struct {
	worker protocol.WorkerID
	closed bool
}

func (s *scan) joinChunk(ctx context.Context, target *chunk, joins []*ticketJoin) error {
	for position := range target.entries {
		next := &target.entries[position]
		if next.group == protocol.ControlGroup {
			continue
		}
		if joins[next.group] == nil {
			segments := s.log.shards[next.group-1]
			joins[next.group] = &ticketJoin{
				open:      &openTickets{older: map[protocol.DecisionID]request{}},
				earlier:   map[protocol.DecisionID]earlierTicket{},
				readAbove: next.header.LastDecision,
				nextIndex: next.index,
				segments:  segments[:findSegment(segments, next.index)+1],
			}
		}
		joins[next.group].lastTime = next.header.Time
	}
	for position := range target.events {
		next := &target.events[position]
		group := target.entries[next.entry].group
		switch join := joins[group]; next.kind {
		case eventAdmit:
			join.open.put(next.id, &next.request)
		case eventAssign, eventUnassign, eventAttach, eventOutcome:
			if s.forExport && !s.hasAllAdmissions && next.id <= join.readAbove {
				if err := s.readBackwards(ctx, join, group, next.id); err != nil {
					return err
				}
			}
			join.joinEvent(next)
		case eventLateStream:
			if join.open.take(next.id, &next.request) {
				next.isLateStream = true
				join.open.put(next.id, &next.request)
			}
			next.kind = eventDropped
		default:
		}
	}
	return nil
}

func (j *ticketJoin) joinEvent(next *event) {
	assigned, assignmentTime := next.worker, next.borrowedTime
	if !j.open.take(next.id, &next.request) {
		next.kind = eventDropped
		return
	}
	if next.kind == eventAssign {
		next.worker = assigned
		if next.borrowedTime == 0 && next.priority == protocol.PriorityBorrowed {
			next.borrowedTime = assignmentTime
		}
	}
	if next.kind != eventOutcome {
		remaining := next.request
		if next.kind == eventUnassign {
			remaining.worker = 0
		}
		j.open.put(next.id, &remaining)
	}
}

// readBackwards adds the tickets from id upwards that were open when the scan began.
// It fails if the decision of id was pruned, unless the export does not select that ticket.
func (s *scan) readBackwards(ctx context.Context, join *ticketJoin, group uint32, id protocol.DecisionID) (err error) {
	var decoder record.Decoder
	var events []event
	for id <= join.readAbove {
		if len(join.unread)+len(join.segments) == 0 {
			if s.isOfAnotherTenant(ctx, join, group, id) {
				return nil
			}
			return fmt.Errorf("%s was pruned before index %d, after the admission of ticket %s: pass its --archive",
				protocol.GetGroupName(group), join.nextIndex, id.AppendText(nil, protocol.ShardID(group-1)))
		}
		if len(join.unread) == 0 {
			last := len(join.segments) - 1
			if join.unread, err = join.segments[last].Read(ctx); err != nil {
				return err
			}
			join.segments = join.segments[:last]
			continue
		}
		last := len(join.unread) - 1
		source, err := newShardEntry(&decoder, group, join.unread[last])
		if err != nil {
			return err
		}
		join.unread = join.unread[:last]
		if source.index >= join.nextIndex {
			continue
		}
		if events, err = s.appendEvents(events[:0], &decoder, &source, 0); err != nil {
			return err
		}
		for _, previous := range slices.Backward(events) {
			join.addEarlier(&previous)
		}
		join.readAbove, join.nextIndex = source.header.LastDecision, source.index
	}
	return nil
}

// addEarlier takes events in reverse order, so the first one of a ticket gives its state.
func (j *ticketJoin) addEarlier(previous *event) {
	state, known := j.earlier[previous.id]
	switch previous.kind {
	case eventAdmit:
		delete(j.earlier, previous.id)
		if !state.closed {
			previous.worker = state.worker
			j.open.put(previous.id, &previous.request)
		}
	case eventAssign, eventUnassign, eventOutcome:
		if !known {
			j.earlier[previous.id] = earlierTicket{previous.worker, previous.kind == eventOutcome}
		}
	default:
	}
}
