package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// contractRollup is the part of a rollup that an SLA report needs: the contracts' counts by UTC day, and the state
// of each window that another range or another shard can add to. It depends on the contracts of the control log.
type contractRollup struct {
	*contractSums
	firstTime protocol.Time // of the first entry
	coverage  *coverage.Tracker
	// open has the assured tickets of rollup.open.
	open map[protocol.DecisionID]request
	// lateStreams has the tickets of protocol.Counts.LateStreams that are in open, or that an earlier range admits.
	lateStreams map[protocol.DecisionID]bool
	// firstDecision is the ID of the first decision, or 0.
	firstDecision protocol.DecisionID
	// gateway is that of the latest Gateway record. It is not stored.
	gateway protocol.Incarnation
}

func newContractRollup(selected *filter) *contractRollup {
	return &contractRollup{contractSums: newContractSums(selected, selected.contracts, windowsPerDay),
		coverage: coverage.NewTracker(), open: map[protocol.DecisionID]request{},
		lateStreams: map[protocol.DecisionID]bool{}}
}

// addRecord takes a record of group that is logged at now. closeTicket takes the outcomes.
func (r *contractRollup) addRecord(group uint32, next record.Record, now protocol.Time) {
	switch next := next.(type) {
	case *record.Gateway:
		r.gateway = next.Incarnation
		r.coverage.ObserveGateway(r.gateway, now.Window())
	case *record.Decision:
		r.firstDecision = cmp.Or(r.firstDecision, next.ID)
		ticket := newRequest(next, next.Attempt.Model)
		r.addDecision(&ticket, next.Cause, now)
		if next.Cause == protocol.CodeNone && next.Class == protocol.Assured && r.selectsRequest(&ticket) {
			r.open[next.ID] = ticket
		}
	case *record.Counts:
		r.coverage.AddCounts(r.gateway, &next.Counts)
		r.addGatewayCounts(group, &next.Counts, now)
		for _, ticket := range next.LateStreams {
			r.lateStreams[ticket] = true
		}
	}
}

func (r *contractRollup) selectsRequest(ticket *request) bool {
	return r.selected.containsWindow(ticket.arrival.Window()) && r.selected.matches(ticket.tenant, ticket.model)
}

func (r *contractRollup) closeTicket(closing *rollupOutcome) {
	if ticket, isOpen := r.open[closing.ticket]; isOpen {
		delete(r.open, closing.ticket)
		r.addOutcome(&ticket, &closing.outcome, closing.time)
	}
}

// appendRollup adds next, after closeTicket has taken its earlier outcomes.
func (r *contractRollup) appendRollup(next *contractRollup) {
	r.firstTime, r.firstDecision = cmp.Or(r.firstTime, next.firstTime), cmp.Or(r.firstDecision, next.firstDecision)
	r.addSums(next.contractSums)
	r.coverage.Merge(next.coverage)
	maps.Copy(r.lateStreams, next.lateStreams)
	for id, ticket := range next.open {
		if r.selectsRequest(&ticket) {
			r.open[id] = ticket
		}
	}
}

// isFinal reports whether no later change of the control log can affect a range that ends at lastTime.
func (r *contractRollup) isFinal(lastTime protocol.Time) bool {
	return r.timeline.lastTime >= lastTime && r.unknown.Last <= r.timeline.lastTime.Window()
}

// compact drops the state that no other range or shard needs, in a range that ends at lastTime. What it drops of a
// range, it drops of each range that includes it, so the result does not depend on the order of merging.
func (r *contractRollup) compact(lastTime protocol.Time) {
	first, end := (r.firstTime+decisionLead).Window()+1, r.getFirstRetainedWindow(lastTime)-1
	r.closeWindows(func(key windowKey) bool {
		return key.window >= first && key.window < end && !r.timeline.isNearMove(key.tenant, key.window)
	})
	maps.DeleteFunc(r.lateStreams, func(id protocol.DecisionID, _ bool) bool {
		_, isOpen := r.open[id]
		return !isOpen && r.firstDecision != 0 && id >= r.firstDecision
	})
}

func compareWindowKeys(a, b windowKey) int {
	return cmp.Or(cmp.Compare(a.window, b.window), cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.model, b.model))
}

// codeMap codes the elements of a map in the order of compare, so that equal maps have equal encodings.
// codeElement gets the previous key too.
func codeMap[K comparable, V any](
	c *codec.Coder,
	elements map[K]V,
	compare func(a, b K) int,
	codeElement func(key *K, previous K, value *V),
) {
	var keys []K
	var previous K
	if !c.IsDecoding() {
		keys = slices.SortedFunc(maps.Keys(elements), compare)
	}
	codec.SliceFunc(c, &keys, func(c *codec.Coder, key *K) {
		var value V
		if !c.IsDecoding() {
			value = elements[*key]
		}
		if codeElement(key, previous, &value); c.IsDecoding() {
			elements[*key] = value
		}
		previous = *key
	})
}

func codeCounters(c *codec.Coder, counters ...*uint64) {
	for _, counter := range counters {
		codec.Uint(c, counter)
	}
}

func (k *windowKey) code(c *codec.Coder, previous windowKey) {
	codec.Delta(c, &k.window, previous.window)
	codec.Uint(c, &k.tenant)
	codec.Uint(c, &k.model)
}

func (r *rowState) code(c *codec.Coder) {
	weightedTokens := uint64(math.Round(r.WeightedTokens * catalog.TokenWeightScale))
	codeCounters(c, &r.Offered, &r.Admitted, &r.Refused, &r.Shed, &r.Assured, &r.FloorMissed, &r.OnTime, &r.Late,
		&r.Failed, &r.Cancelled, &r.Open, &r.Conforming, &r.ConformingOnTime, &r.ConformingMissed, &r.OutsideShare,
		&r.OutsideShareMissed, &r.Unconfirmed, &r.FloorUnknown, &r.PromptTokens, &r.CachedTokens, &r.CompletionTokens,
		&weightedTokens, &r.RatedStreams, &r.SlowStreams, &r.late.count, &r.late.conformingCount, &r.late.outsideShareCount)
	codec.Flags(c, &r.Incomplete, &r.late.lacksShares)
	r.WeightedTokens = float64(weightedTokens) / catalog.TokenWeightScale
}

// Code implements codec.Codable. A decoded rollup can only be appended to another.
func (r *contractRollup) Code(c *codec.Coder) {
	for _, window := range []*protocol.Window{&r.span.First, &r.span.Last, &r.unknown.First, &r.unknown.Last} {
		codec.Int(c, window)
	}
	codec.Int(c, &r.firstTime)
	codec.Uint(c, &r.firstDecision)
	r.coverage.Code(c)
	codeMap(c, r.rows, compareWindowKeys, func(key *windowKey, previous windowKey, row **rowState) {
		if key.code(c, previous); c.IsDecoding() {
			*row = new(rowState)
		}
		(*row).code(c)
	})
	maps.DeleteFunc(r.windows, func(_ windowKey, state *windowState) bool { return state == nil })
	codeMap(c, r.windows, compareWindowKeys, func(key *windowKey, previous windowKey, state **windowState) {
		if key.code(c, previous); c.IsDecoding() {
			*state = new(windowState)
		}
		counts := &(*state).windowCounts
		codeCounters(c, &counts.floor.Eligible, &counts.floor.Assured, &counts.floor.Unconfirmed,
			&counts.withinShareOnTime, &counts.outsideShareOnTime, &counts.lateCount)
	})
	codeMap(c, r.open, cmp.Compare, func(id *protocol.DecisionID, previous protocol.DecisionID, ticket *request) {
		codec.Delta(c, id, previous)
		codec.Delta(c, &ticket.arrival, r.firstTime)
		codec.Uint(c, &ticket.tenant)
		codec.Uint(c, &ticket.model)
		codec.Uint(c, &ticket.size.Sequences) // An outcome needs no other size.
		codec.Flags(c, &ticket.conforming, &ticket.stream, &ticket.outsideShare)
	})
	codeMap(c, r.lateStreams, cmp.Compare, func(id *protocol.DecisionID, previous protocol.DecisionID, isLate *bool) {
		codec.Delta(c, id, previous)
		*isLate = true
	})
	r.coverage.CodeUnready(c)
}
