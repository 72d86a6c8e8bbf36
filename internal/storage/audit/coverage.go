package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxSilentWindows is how long a gateway whose counts stop is presumed to be alive
// and shedding. The log cannot tell a dead gateway from a partitioned one.
const maxSilentWindows protocol.Window = 300

// windowRange is an inclusive range, empty if last is below first.
type windowRange struct{ first, last protocol.Window }

// gatewayState is what one shard's log tells of a gateway incarnation.
type gatewayState struct {
	// counted are the windows of its complete Counts records, which have no gaps.
	counted  windowRange
	lastSeen protocol.Window
	final    bool
	nameTag  uint16
}

// coverage finds the windows for which a shard lacks a gateway's counts.
type coverage struct {
	gateways   map[protocol.Incarnation]*gatewayState
	lastWindow protocol.Window // of the latest entry
	// activeWindowsAfter counts the windows after the range in which the shard logged an
	// entry, and so in which a gateway could have delivered its counts.
	activeWindowsAfter protocol.Window
}

func newCoverage() *coverage { return &coverage{gateways: map[protocol.Incarnation]*gatewayState{}} }

func (c *coverage) observeTime(now, rangeEnd protocol.Time) {
	if now.Window() > c.lastWindow && now >= rangeEnd {
		c.activeWindowsAfter++
	}
	c.lastWindow = now.Window()
}

func (c *coverage) observeGateway(id protocol.Incarnation, now protocol.Window) {
	state := c.gateways[id]
	if state == nil {
		state = &gatewayState{counted: windowRange{now, now - 1}, nameTag: id.GetNameTag()}
		c.gateways[id] = state
	}
	state.lastSeen = now
}

// addCounts follows observeGateway.
func (c *coverage) addCounts(id protocol.Incarnation, counts *protocol.Counts) {
	state := c.gateways[id]
	if state == nil {
		return
	}
	if state.counted.last < state.counted.first {
		state.counted = windowRange{counts.From, counts.From - 1}
	}
	if !counts.Partial {
		state.counted.last, state.final = max(state.counted.last, counts.Through), counts.Final
	}
}

// awaitsCounts reports whether reading on may complete the windows through last.
func (c *coverage) awaitsCounts(last protocol.Window) bool {
	if c.activeWindowsAfter >= maxSilentWindows {
		return false
	}
	for _, state := range c.gateways {
		if !state.final && state.counted.last < last && state.lastSeen+maxSilentWindows >= last {
			return true
		}
	}
	return len(c.gateways) == 0
}

// listGaps returns the parts of bounds, possibly overlapping, that no gateway counted, or that
// follow the last counts of a gateway that did not stop in order. The second kind ends when a
// gateway of the same name starts, or after maxSilentWindows. Another gateway's start is no evidence
// that the silent one has stopped shedding.
func (c *coverage) listGaps(bounds windowRange) []windowRange {
	byStart := slices.SortedFunc(
		maps.Values(c.gateways),
		func(a, b *gatewayState) int { return cmp.Compare(a.counted.first, b.counted.first) },
	)
	var gaps []windowRange
	uncounted := bounds.first
	for _, state := range byStart {
		gaps = append(gaps, windowRange{uncounted, state.counted.first - 1})
		uncounted = max(uncounted, state.counted.last+1)
	}
	gaps = append(gaps, windowRange{uncounted, math.MaxInt64})

	silent := slices.DeleteFunc(slices.Clone(byStart), func(state *gatewayState) bool { return state.final })
	slices.SortFunc(silent, func(a, b *gatewayState) int {
		return cmp.Or(cmp.Compare(a.lastSeen, b.lastSeen), cmp.Compare(a.counted.last, b.counted.last))
	})
	for _, state := range silent {
		gap := windowRange{state.counted.last + 1, state.lastSeen + maxSilentWindows}
		// A replacement starts after the gateway's last record, and outlives it.
		if index := slices.IndexFunc(byStart, func(other *gatewayState) bool {
			return other.nameTag == state.nameTag && other.counted.first >= state.lastSeen &&
				other.counted.first > state.counted.first &&
				other.lastSeen > state.lastSeen
		}); index >= 0 && byStart[index].counted.first <= gap.last {
			gap.last = byStart[index].counted.first
			byStart = slices.Delete(byStart, index, index+1)
		}
		gaps = append(gaps, gap)
	}
	for index, gap := range gaps {
		gaps[index] = windowRange{max(gap.first, bounds.first), min(gap.last, bounds.last)}
	}
	return slices.DeleteFunc(gaps, func(gap windowRange) bool { return gap.last < gap.first })
}
