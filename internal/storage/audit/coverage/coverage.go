// Package coverage finds the windows for which a shard lacks the counts of a gateway.
package coverage

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// MaxDelayWindows is how long after a window a report expects its counts. A gateway that is cut off keeps them for
// an hour, and then needs time to deliver them.
const MaxDelayWindows protocol.Window = 3600 + 300

// Range is an inclusive range, empty if Last is below First.
type Range struct{ First, Last protocol.Window }

func (r Range) isEmpty() bool { return r.Last < r.First }

// gatewayState is what one shard's log tells of a gateway incarnation.
type gatewayState struct {
	id protocol.Incarnation
	// counted are the windows of its complete Counts records, which have no gaps.
	counted  Range
	lastSeen protocol.Window
	final    bool
	// uncounted spans its protocol.Counts.Uncounted.
	uncounted protocol.WindowSpan
	// unready is the union of its protocol.Counts.Unready, as MergeRanges returns it.
	unready []Range
}

func (s *gatewayState) addUnready(ranges ...Range) {
	s.unready = MergeRanges(slices.Concat(s.unready, ranges))
}

// subtractRanges returns the parts of whole, possibly empty, that are in none of the merged ranges.
func subtractRanges(whole Range, merged []Range) (parts []Range) {
	for _, removed := range merged {
		parts = append(parts, Range{whole.First, min(whole.Last, removed.First-1)})
		whole.First = max(whole.First, removed.Last+1)
	}
	return append(parts, whole)
}

// Tracker follows the Gateway and Counts records of one shard.
type Tracker struct {
	gateways map[protocol.Incarnation]*gatewayState
	// uncounted holds each protocol.Counts.Uncounted.
	uncounted []Range
	// LastWindow is that of the latest entry.
	LastWindow protocol.Window
	// activeWindowsAfter counts the windows after the range in which the shard logged an
	// entry, and so in which a gateway could have delivered its counts.
	activeWindowsAfter protocol.Window
}

// NewTracker returns a Tracker without a gateway.
func NewTracker() *Tracker { return &Tracker{gateways: map[protocol.Incarnation]*gatewayState{}} }

// ObserveTime takes the time of each entry, for AwaitsCounts of a range that ends at rangeEnd.
func (c *Tracker) ObserveTime(now, rangeEnd protocol.Time) {
	if now.Window() > c.LastWindow && now >= rangeEnd {
		c.activeWindowsAfter++
	}
	c.LastWindow = now.Window()
}

// ObserveGateway takes a Gateway record of an entry in window now.
func (c *Tracker) ObserveGateway(id protocol.Incarnation, now protocol.Window) {
	state := c.gateways[id]
	if state == nil {
		state = &gatewayState{id: id, counted: Range{now, now - 1}}
		c.gateways[id] = state
	}
	state.lastSeen = now
}

// AddCounts follows ObserveGateway.
func (c *Tracker) AddCounts(id protocol.Incarnation, counts *protocol.Counts) {
	state := c.gateways[id]
	if state == nil {
		return
	}
	if counts.Uncounted != (protocol.WindowSpan{}) {
		c.uncounted = append(c.uncounted, Range(counts.Uncounted))
		state.uncounted.Extend(counts.Uncounted)
	}
	if counts.Unready != (protocol.WindowSpan{}) {
		state.addUnready(Range(counts.Unready))
	}
	if state.counted.isEmpty() {
		state.counted = Range{counts.From, counts.From - 1}
	}
	if !counts.Partial {
		state.counted.Last, state.final = max(state.counted.Last, counts.Through), counts.Final
	}
}

// AwaitsCounts reports whether a gateway that is cut off may still keep counts of the range.
func (c *Tracker) AwaitsCounts() bool { return c.activeWindowsAfter < MaxDelayWindows }

// ListGaps returns the parts of bounds, possibly overlapping, that a gateway has reported as uncounted, that no gateway
// has counted while it was ready throughout, or that one of registrations includes but has not counted.
func (c *Tracker) ListGaps(bounds Range, registrations []protocol.GatewayRegistration) []Range {
	gaps, wholeWindows := slices.Clone(c.uncounted), map[protocol.Incarnation]Range{}
	start := protocol.Window(math.MaxInt64)
	for _, registration := range registrations {
		start = min(start, registration.Windows.First)
	}
	for _, registration := range registrations {
		expected := Range{registration.Windows.First, cmp.Or(registration.Windows.Last, math.MaxInt64)}
		// A gateway starts and stops within a window. No request was lost in the start of the cluster's first.
		wholeWindows[registration.Incarnation] = Range{expected.First + min(expected.First-start, 1), expected.Last - 1}
		if state := c.gateways[registration.Incarnation]; state != nil && !state.counted.isEmpty() {
			if !registration.IsFinal && !state.final { // It ran after its last counts, whatever its retirement says.
				expected.Last = max(expected.Last, state.counted.Last+1)
			}
			gaps = append(gaps, Range{expected.First, min(expected.Last, state.counted.First-1)})
			expected.First = max(expected.First, state.counted.Last+1)
		}
		gaps = append(gaps, expected)
	}
	var served []Range
	for id, state := range c.gateways {
		parts := subtractRanges(state.counted, state.unready)
		if whole, isRegistered := wholeWindows[id]; isRegistered {
			parts = ClipRanges(parts, whole)
		}
		served = append(served, parts...)
	}
	return ClipRanges(append(gaps, subtractRanges(bounds, MergeRanges(ClipRanges(served, bounds)))...), bounds)
}

// GetCountedThrough returns the last window that a gateway has counted, or 0.
func (c *Tracker) GetCountedThrough(id protocol.Incarnation) protocol.Window {
	if state := c.gateways[id]; state != nil && !state.counted.isEmpty() {
		return state.counted.Last
	}
	return 0
}

func (c *Tracker) sortByStart() []*gatewayState {
	return slices.SortedFunc(
		maps.Values(c.gateways),
		func(a, b *gatewayState) int { return cmp.Compare(a.counted.First, b.counted.First) },
	)
}

// ClipRanges returns the non-empty parts of ranges within bounds. It modifies ranges.
func ClipRanges(ranges []Range, bounds Range) []Range {
	for index, next := range ranges {
		ranges[index] = Range{max(next.First, bounds.First), min(next.Last, bounds.Last)}
	}
	return slices.DeleteFunc(ranges, Range.isEmpty)
}

// MergeRanges returns the union of ranges as disjoint ones, in order. It modifies ranges.
func MergeRanges(ranges []Range) (merged []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.First-1 <= merged[last].Last {
			merged[last].Last = max(merged[last].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// RestoreGateway takes a gateway from a snapshot of the ledger.
func (c *Tracker) RestoreGateway(id protocol.Incarnation, lastSeen, countedThrough protocol.Window) {
	c.ObserveGateway(id, lastSeen)
	if countedThrough != 0 {
		c.gateways[id].counted = Range{min(lastSeen, countedThrough), countedThrough}
	}
}

// GetFirstWindow returns the window in which the earliest gateway started, or math.MaxInt64 without one.
func (c *Tracker) GetFirstWindow() protocol.Window {
	first := protocol.Window(math.MaxInt64)
	for _, state := range c.gateways {
		first = min(first, state.counted.First)
	}
	for _, gap := range c.uncounted {
		first = min(first, gap.First)
	}
	return first
}

// Prune deletes what concerns only the windows before first.
func (c *Tracker) Prune(first protocol.Window) {
	c.uncounted = slices.DeleteFunc(c.uncounted, func(gap Range) bool { return gap.Last < first })
	maps.DeleteFunc(c.gateways, func(_ protocol.Incarnation, state *gatewayState) bool {
		state.unready = slices.DeleteFunc(state.unready, func(gap Range) bool { return gap.Last < first })
		return max(state.lastSeen, state.counted.Last) < first
	})
}

// Code implements codec.Codable, for what Merge copies. Equal trackers have equal encodings.
func (c *Tracker) Code(coder *codec.Coder) {
	var states []gatewayState
	for _, id := range slices.Sorted(maps.Keys(c.gateways)) {
		states = append(states, *c.gateways[id])
	}
	codec.SliceFunc(coder, &states, func(coder *codec.Coder, state *gatewayState) {
		codec.Fixed64(coder, &state.id)
		codec.Int(coder, &state.lastSeen)
		codec.Delta(coder, &state.counted.First, state.lastSeen)
		codec.Delta(coder, &state.counted.Last, state.lastSeen)
		codec.Int(coder, &state.uncounted.First)
		codec.Int(coder, &state.uncounted.Last)
		if codec.Flags(coder, &state.final); coder.IsDecoding() {
			c.gateways[state.id] = state
		}
	})
	codec.SliceFunc(coder, &c.uncounted, codeRange)
}

func codeRange(coder *codec.Coder, r *Range) {
	codec.Int(coder, &r.First)
	codec.Delta(coder, &r.Last, r.First)
}

// CodeUnready follows Code, at the end of the data. It writes nothing for the entries of cluster version 0.
func (c *Tracker) CodeUnready(coder *codec.Coder) {
	ids := slices.Sorted(maps.Keys(c.gateways))
	isPresent := slices.ContainsFunc(ids, func(id protocol.Incarnation) bool { return len(c.gateways[id].unready) > 0 })
	if isPresent || coder.IsDecoding() && coder.GetRemaining() > 0 {
		for _, id := range ids {
			codec.SliceFunc(coder, &c.gateways[id].unready, codeRange)
		}
	}
}
