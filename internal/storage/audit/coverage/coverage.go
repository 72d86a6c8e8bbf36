// Package coverage finds the windows for which a shard lacks the counts of a gateway.
package coverage

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// MaxSilentWindows is how long a gateway whose counts stop, and that has no successor, is presumed to be alive
// and shedding. The log cannot tell a dead gateway from a partitioned one.
const MaxSilentWindows protocol.Window = 300

// MaxDelayWindows is how long after a window a report expects its counts. A gateway that is cut off keeps them for
// an hour, and then needs time to deliver them.
const MaxDelayWindows = 3600 + MaxSilentWindows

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
	if state.counted.isEmpty() {
		state.counted = Range{counts.From, counts.From - 1}
	}
	if !counts.Partial {
		state.counted.Last, state.final = max(state.counted.Last, counts.Through), counts.Final
	}
}

// AddGap takes windows whose counts may be missing for a reason that no record shows.
func (c *Tracker) AddGap(gap Range) { c.uncounted = append(c.uncounted, gap) }

// AwaitsCounts reports whether a gateway that is cut off may still keep counts of the range.
func (c *Tracker) AwaitsCounts() bool { return c.activeWindowsAfter < MaxDelayWindows }

// Merge takes over the gateways of other, which followed an adjacent part of the log, earlier or later.
func (c *Tracker) Merge(other *Tracker) {
	c.uncounted = append(c.uncounted, other.uncounted...)
	for id, added := range other.gateways {
		state := c.gateways[id]
		switch {
		case state == nil:
			c.gateways[id] = added
			continue
		case !state.counted.isEmpty() && !added.counted.isEmpty():
			state.counted = Range{min(state.counted.First, added.counted.First), max(state.counted.Last, added.counted.Last)}
		case state.counted.isEmpty() && (!added.counted.isEmpty() || added.counted.First < state.counted.First):
			state.counted = added.counted
		}
		state.lastSeen, state.final = max(state.lastSeen, added.lastSeen), state.final || added.final
		state.uncounted.Extend(added.uncounted)
	}
}

// LacksPredecessor reports whether the earliest gateway of some name starts in window first or later. An earlier part
// of the log may then have a gateway of that name that was silent until that start.
func (c *Tracker) LacksPredecessor(first protocol.Window) bool {
	hasStarted := map[uint32]bool{}
	for _, state := range c.gateways {
		nameTag := state.id.GetNameTag()
		hasStarted[nameTag] = hasStarted[nameTag] || state.counted.First < first
	}
	return slices.Contains(slices.Collect(maps.Values(hasStarted)), false)
}

// isOutlivedBy reports whether other has the gateway's name, and a record after its last one.
func (s *gatewayState) isOutlivedBy(other *gatewayState) bool {
	return other.id.HasSameNameTag(s.id) && other.lastSeen > s.lastSeen
}

// isReplacedBy reports whether other has the gateway's name, starts after its last record, and outlives it.
func (s *gatewayState) isReplacedBy(other *gatewayState) bool {
	return s.isOutlivedBy(other) && other.counted.First >= max(s.lastSeen, s.counted.First)
}

// ListGaps returns the parts of bounds, possibly overlapping, that are uncounted, or that
// follow the last counts of a gateway that did not stop in order. The second kind ends when a
// gateway of the same name starts, or without one after MaxSilentWindows. Another gateway's start does not
// show that the silent one has stopped shedding.
func (c *Tracker) ListGaps(bounds Range) []Range {
	gaps := slices.Clone(c.uncounted)
	uncounted := bounds.First
	for _, state := range c.sortByStart() {
		gaps = append(gaps, Range{uncounted, state.counted.First - 1})
		uncounted = max(uncounted, state.counted.Last+1)
	}
	gaps = append(gaps, Range{uncounted, math.MaxInt64})
	return ClipRanges(append(gaps, c.ListSilences(nil)...), bounds)
}

func (c *Tracker) sortByStart() []*gatewayState {
	return slices.SortedFunc(
		maps.Values(c.gateways),
		func(a, b *gatewayState) int { return cmp.Compare(a.counted.First, b.counted.First) },
	)
}

// ListSilences returns the gaps of ListGaps' second kind, without those of the gateways of excluded, which may be nil.
func (c *Tracker) ListSilences(excluded *Tracker) (gaps []Range) {
	for id, gap := range c.iterateSilences {
		if excluded == nil || excluded.gateways[id] == nil {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// iterateSilences yields the gap after the last counts of each gateway that did not stop in order.
func (c *Tracker) iterateSilences(yield func(protocol.Incarnation, Range) bool) {
	byStart := c.sortByStart()
	silent := slices.DeleteFunc(slices.Clone(byStart), func(state *gatewayState) bool { return state.final })
	slices.SortFunc(silent, func(a, b *gatewayState) int {
		return cmp.Or(cmp.Compare(a.lastSeen, b.lastSeen), cmp.Compare(a.counted.Last, b.counted.Last))
	})
	successors := slices.Clone(byStart)
	for _, state := range silent {
		gap := Range{state.counted.Last + 1, state.lastSeen + MaxSilentWindows}
		if index := slices.IndexFunc(successors, state.isReplacedBy); index >= 0 {
			// Only the first gateway that outlives it can extend the gap. A later one is a restart of that one.
			first := byStart[slices.IndexFunc(byStart, state.isOutlivedBy)]
			gap.Last = min(successors[index].counted.First, max(gap.Last, first.counted.First))
			successors = slices.Delete(successors, index, index+1)
		}
		if !yield(state.id, gap) {
			return
		}
	}
}

// Lifetimes has the windows in which each gateway may have refused requests.
type Lifetimes map[protocol.Incarnation]Range

// GetLifetimes returns those of the gateways whose last record is in window minLastSeen or later.
func (c *Tracker) GetLifetimes(minLastSeen protocol.Window) Lifetimes {
	lifetimes, silences := Lifetimes{}, maps.Collect(c.iterateSilences)
	for id, state := range c.gateways {
		if state.lastSeen >= minLastSeen {
			first := min(state.counted.First, cmp.Or(state.uncounted.First, state.counted.First))
			lifetimes[id] = Range{first, max(state.counted.Last, silences[id].Last)}
		}
	}
	return lifetimes
}

// ListMissing returns the lifetimes in other of the gateways that l lacks.
func (l Lifetimes) ListMissing(other Lifetimes) (missing []Range) {
	for id, lifetime := range other {
		if _, found := l[id]; !found {
			missing = append(missing, lifetime)
		}
	}
	return missing
}

// ClipRanges returns the non-empty parts of ranges within bounds. It modifies ranges.
func ClipRanges(ranges []Range, bounds Range) []Range {
	for index, next := range ranges {
		ranges[index] = Range{max(next.First, bounds.First), min(next.Last, bounds.Last)}
	}
	return slices.DeleteFunc(ranges, Range.isEmpty)
}

// Gateway is the stored form of what a Tracker knows of one incarnation.
type Gateway struct {
	Incarnation    protocol.Incarnation `json:"incarnation"`
	CountedFrom    protocol.Window      `json:"counted_from"`
	CountedThrough protocol.Window      `json:"counted_through"`
	LastSeen       protocol.Window      `json:"last_seen"`
	IsFinal        bool                 `json:"final"`
}

// ListGateways returns all gateways, in order of their start.
func (c *Tracker) ListGateways() (gateways []Gateway) {
	for _, state := range c.sortByStart() {
		gateways = append(gateways, Gateway{state.id, state.counted.First, state.counted.Last, state.lastSeen, state.final})
	}
	return gateways
}

// MergeGateways is Merge for those of gateways whose LastSeen is in lastSeen.
func (c *Tracker) MergeGateways(gateways []Gateway, lastSeen Range) {
	other := NewTracker()
	for _, gateway := range gateways {
		if id := gateway.Incarnation; gateway.LastSeen >= lastSeen.First && gateway.LastSeen <= lastSeen.Last {
			other.ObserveGateway(id, gateway.LastSeen)
			other.gateways[id].counted = Range{gateway.CountedFrom, gateway.CountedThrough}
			other.gateways[id].final = gateway.IsFinal
		}
	}
	c.Merge(other)
}

// RestoreGateway takes a gateway from a snapshot of the ledger.
func (c *Tracker) RestoreGateway(id protocol.Incarnation, lastSeen, countedThrough protocol.Window, isFinal bool) {
	c.ObserveGateway(id, lastSeen)
	c.gateways[id].final = isFinal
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

// Prune deletes the gateways that cause no gap from window first on.
func (c *Tracker) Prune(first protocol.Window) {
	c.uncounted = slices.DeleteFunc(c.uncounted, func(gap Range) bool { return gap.Last < first })
	maps.DeleteFunc(c.gateways, func(_ protocol.Incarnation, state *gatewayState) bool {
		return state.lastSeen+MaxSilentWindows < first
	})
}
