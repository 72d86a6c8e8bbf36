package audit

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

type eventKind uint8

const (
	eventDropped eventKind = iota // its ticket is not selected, or is not open
	eventAdmit
	eventRefuse
	eventAssign
	eventUnassign
	eventAttach
	eventOutcome
	eventCredit  // it is not joined with its decision; outcome is the reversed bill, with the credit's Cause
	eventGateway // id is the gateway's incarnation
	eventLateStream
	eventCounts // id is the gateway's incarnation, and detail is *protocol.Counts
	eventRare   // detail is *rareRecord
)

// request is what a decision tells about a request, and the later records of its ticket need.
type request struct {
	requestID          string // only for an export
	arrival            protocol.Time
	size               protocol.RequestSize
	tenant             protocol.TenantID
	worker             protocol.WorkerID
	model              protocol.ModelID
	class              protocol.Class
	conforming, stream bool
	outsideShare       bool
	// borrowedTime is that of its first assignment of borrowed priority, or 0. A report reads it only from entries
	// before version 7, because a prediction can cause that priority.
	borrowedTime protocol.Time
	// isLateStream is set once a gateway has said that the open stream had no first token by its deadline.
	isLateStream bool
}

// event is a selected record, joined with its ticket's decision.
type event struct {
	kind     eventKind
	priority protocol.Priority // with eventAssign
	fenced   bool              // with eventUnassign
	entry    int32             // position in the chunk's entries
	ordinal  uint32            // position in the entry, from 1
	id       protocol.DecisionID
	request
	outcome protocol.Outcome // a refusal has only Cause
	// detail is a decision's *decisionDetail in an export; see also the kinds.
	detail any
}

type decisionDetail struct {
	gateway  protocol.Incarnation
	pool     protocol.ModelID
	key      protocol.KeyID
	override protocol.Override
	proposal protocol.Proposal
}

// chunk is consecutive entries of the merged history.
type chunk struct {
	indexes []uint64 // the cursor before the chunk
	entries []entry
	events  []event
	output  []byte
}

var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

func newChunk(indexes []uint64) *chunk {
	result := chunkPool.Get().(*chunk)
	result.indexes = append(result.indexes[:0], indexes...)
	return result
}

func (c *chunk) release() {
	clear(c.entries) // They refer to whole segments.
	c.entries = c.entries[:0]
	c.events = c.events[:0]
	c.output = c.output[:0]
	chunkPool.Put(c)
}

// readChunks yields the selected events in order. Segments are read and chunks are
// decoded in parallel; only the join of each ticket's records is sequential.
func (s *scan) readChunks(ctx context.Context) iter.Seq2[*chunk, error] {
	return func(yield func(*chunk, error) bool) {
		s.joins = make([]*ticketJoin, len(s.log.shards)+1)
		for decoded, err := range mapOrdered(ctx, s.mergeEntries(ctx), getParallelism(), s.decodeChunk) {
			if err == nil {
				err = s.joinChunk(ctx, decoded, s.joins)
			}
			if !yield(decoded, err) || err != nil {
				return
			}
		}
	}
}

func (s *scan) decodeChunk(target *chunk) (_ *chunk, err error) {
	var decoder record.Decoder
	for position := range target.entries {
		if target.events, err = s.appendEvents(
			target.events,
			&decoder,
			&target.entries[position],
			int32(position),
		); err != nil {
			return nil, err
		}
	}
	return target, nil
}

// appendEvents decodes an entry. Ordinals do not depend on the filter.
func (s *scan) appendEvents(events []event, decoder *record.Decoder, source *entry, position int32) ([]event, error) {
	var ordinal uint32
	add := func(kind eventKind, id protocol.DecisionID) *event {
		events = append(events, event{kind: kind, entry: position, ordinal: ordinal, id: id})
		return &events[len(events)-1]
	}
	addRare := func(rare rareRecord) {
		ordinal++
		if s.requestID == "" && s.matches(rare.tenant, rare.model) {
			add(eventRare, 0).detail = &rare
		}
	}
	if source.group == protocol.ControlGroup {
		for _, rare := range source.control {
			addRare(rare)
		}
		return events, nil
	}
	_, _ = decoder.Begin(source.data) // newShardEntry has checked the header.
	var gateway protocol.Incarnation
	for next := decoder.Next(); next != nil; next = decoder.Next() {
		ordinal++
		switch r := next.(type) {
		case *record.Gateway:
			gateway = r.Incarnation
			if s.onEntry != nil {
				add(eventGateway, protocol.DecisionID(gateway))
			}
		case *record.Decision:
			if s.selectsAttempt(&r.Attempt) {
				s.setDecision(add(eventAdmit, r.ID), r, gateway)
			}
		case *record.Assign:
			if s.forExport || s.onEntry != nil && r.Priority == protocol.PriorityBorrowed && source.header.PredatesVersion7 {
				added := add(eventAssign, r.Ticket)
				added.worker, added.priority = r.Worker, r.Priority
				added.borrowedTime = source.header.Time
			}
		case *record.Unassign:
			if s.forExport {
				add(eventUnassign, r.Ticket).fenced = r.Fenced
			}
		case *record.Attach:
			if s.forExport {
				add(eventAttach, r.Ticket)
			}
		case *record.Outcome:
			add(eventOutcome, r.Ticket).outcome = r.Outcome
		case *record.Credit:
			if s.onEntry == nil && s.selectsCredit(r, source.header.Time) {
				added := add(eventCredit, r.Ticket)
				added.request = request{tenant: r.Key.Tenant(), model: r.Model, class: r.Class}
				added.outcome = r.GetBill()
				added.outcome.Cause = r.Cause
			}
		case *record.Counts:
			if s.onEntry != nil {
				counts := r.Counts
				counts.Shed = slices.Clone(r.Shed)
				counts.LateResponses = slices.Clone(r.LateResponses)
				counts.LateStreams = nil
				add(eventCounts, protocol.DecisionID(gateway)).detail = &counts
				for _, ticket := range r.LateStreams {
					add(eventLateStream, ticket)
				}
			}
			if !s.forExport {
				continue
			}
			for _, shed := range r.Shed {
				addRare(rareRecord{"shed", shed.Tenant, shed.Model, []field{{"window", shed.Window}, {"code", shed.Cause.String()},
					{"count", shed.Count}, {"gateway", string(appendIncarnation(nil, gateway))},
					{"oversized", shed.IsOversized}, {"unconfirmed", shed.MayBeDuplicate}}})
			}
		case *record.LearnerMode:
			mode := "active"
			if r.Fallback {
				mode = "fallback"
			}
			// The mode applies to every model, so a query for one model selects it.
			ordinal++
			if s.requestID == "" && s.tenant == 0 {
				add(eventRare, 0).detail = &rareRecord{
					"learner_mode",
					0,
					0,
					[]field{{"shard", source.group - 1}, {"mode", mode}, {"reason", r.Reason}},
				}
			}
		}
	}
	return events, source.wrapError(decoder.Err())
}

// getModel returns the model that serves attempt or, for a report on contracts, its pool.
func (s *scan) getModel(attempt *protocol.Attempt) protocol.ModelID {
	if attempt.Adapter == 0 || s.onEntry != nil {
		return attempt.Model
	}
	return attempt.Adapter
}

func (s *scan) selectsAttempt(attempt *protocol.Attempt) bool {
	return s.matches(attempt.Tenant, s.getModel(attempt)) &&
		(s.requestID == "" || s.requestID == string(attempt.RequestID)) &&
		(s.forExport || s.containsWindow(attempt.Arrival.Window()))
}

func (s *scan) selectsCredit(credit *record.Credit, now protocol.Time) bool {
	tenant := credit.Key.Tenant()
	return s.matches(tenant, credit.Model) && (s.forExport || s.containsWindow(now.Window())) &&
		(s.requestID == "" || credit.Key == protocol.NewRequestKey(tenant, []byte(s.requestID)))
}

func newRequest(decision *record.Decision, model protocol.ModelID) request {
	attempt := &decision.Attempt
	return request{
		arrival:      attempt.Arrival,
		size:         attempt.Size,
		tenant:       attempt.Tenant,
		model:        model,
		class:        decision.Class,
		conforming:   decision.Conforming,
		stream:       attempt.Stream,
		outsideShare: decision.OutsideShare,
	}
}

func (s *scan) setDecision(target *event, decision *record.Decision, gateway protocol.Incarnation) {
	attempt := &decision.Attempt
	target.request = newRequest(decision, s.getModel(attempt))
	if decision.Cause != protocol.CodeNone {
		target.kind, target.outcome.Cause = eventRefuse, decision.Cause
	}
	if s.forExport {
		target.requestID = string(attempt.RequestID)
		target.detail = &decisionDetail{gateway, attempt.Model, attempt.Key, decision.Override, decision.Proposal}
	}
}
