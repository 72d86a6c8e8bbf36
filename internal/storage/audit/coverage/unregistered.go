package coverage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Gateways of releases up to 0.3.1 have no registration. For their periods, a report infers from the shards' logs
// when each one ran.

// MaxSilentWindows is how long such a gateway is presumed to run after its last record, if it has no successor.
const MaxSilentWindows protocol.Window = 300

// Merge copies the gateways of other, which followed an adjacent part of the log, earlier or later.
func (c *Tracker) Merge(other *Tracker) {
	c.uncounted = append(c.uncounted, other.uncounted...)
	for id, added := range other.gateways {
		state := c.gateways[id]
		switch {
		case state == nil:
			c.gateways[id] = new(*added)
			c.gateways[id].unready = slices.Clone(added.unready)
			continue
		case !state.counted.isEmpty() && !added.counted.isEmpty():
			state.counted = Range{min(state.counted.First, added.counted.First), max(state.counted.Last, added.counted.Last)}
		case state.counted.isEmpty() && (!added.counted.isEmpty() || added.counted.First < state.counted.First):
			state.counted = added.counted
		}
		state.lastSeen, state.final = max(state.lastSeen, added.lastSeen), state.final || added.final
		state.uncounted.Extend(added.uncounted)
		state.addUnready(added.unready...)
	}
}

// LacksPredecessor reports whether the earliest gateway of some name starts in window first or later. An earlier part
// of the log may then have a gateway of that name that was silent until that start.
func (c *Tracker) LacksPredecessor(first protocol.Window) bool {
	return c.GetLastStartOfANewName(first) != 0
}

// GetLastStartOfANewName returns the latest of the starts that LacksPredecessor finds, or 0.
func (c *Tracker) GetLastStartOfANewName(first protocol.Window) (last protocol.Window) {
	hasStarted := map[uint32]bool{}
	for _, state := range c.sortByStart() {
		if nameTag := state.id.GetNameTag(); !hasStarted[nameTag] {
			hasStarted[nameTag] = true
			if state.counted.First >= first {
				last = state.counted.First
			}
		}
	}
	return last
}

// isOutlivedBy reports whether other has the gateway's name, and a record after its last one.
func (s *gatewayState) isOutlivedBy(other *gatewayState) bool {
	return other.id.HasSameNameTag(s.id) && other.lastSeen > s.lastSeen
}

// isReplacedBy reports whether other has the gateway's name, starts after its last record, and outlives it.
func (s *gatewayState) isReplacedBy(other *gatewayState) bool {
	return s.isOutlivedBy(other) && other.counted.First >= max(s.lastSeen, s.counted.First)
}

// ListSilences returns the windows after the last counts of each gateway that did not stop in order, without the
// gateways of excluded, which may be nil. A silence ends when a gateway of the same name starts, or without one after
// MaxSilentWindows.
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
