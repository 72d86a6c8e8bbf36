package stats

import (
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

// Silences lets a shard take over the gaps of a gateway that was cut off before it could log a record there.
type Silences struct {
	// FirstWindow is that in which the shard's earliest gateway started, or math.MaxInt64 without one.
	FirstWindow protocol.Window
	// Gaps are the recent ones that follow a gateway's last counts, each from its start.
	Gaps []coverage.Range
	// Lifetimes are those of the recent gateways, without the windows that are not yet due.
	Lifetimes coverage.Lifetimes
	// FirstRecordWindow is that of the shard's first record, or 0 after a restore from a snapshot.
	FirstRecordWindow protocol.Window
}

// GetSilences returns the shard's Silences while window now is open.
func (c *Collector) GetSilences(now protocol.Window) Silences {
	gaps := coverage.ClipRanges(c.coverage.ListSilences(nil), coverage.Range{Last: now - CountingLag})
	isOld := func(gap coverage.Range) bool { return gap.Last < now-WindowCount }
	lifetimes := c.coverage.GetLifetimes(now - WindowCount - coverage.MaxSilentWindows) // No shard has pruned these.
	for id, lifetime := range lifetimes {
		lifetimes[id] = coverage.Range{First: lifetime.First, Last: min(lifetime.Last, now-CountingLag)}
	}
	silences := Silences{c.coverage.GetFirstWindow(), slices.DeleteFunc(gaps, isOld), lifetimes, 0}
	if c.restoredAt == 0 {
		silences.FirstRecordWindow = c.firstRecordWindow
	}
	return silences
}

// ListMissingGateways returns the lifetimes, from window first on, of the gateways that reached other but not s.
// It omits the windows before the shard's creation: it had no record, and a running gateway did not yet count for it.
func (s Silences) ListMissingGateways(other Silences, first protocol.Window) []coverage.Range {
	for id := range s.Lifetimes {
		if lifetime, found := other.Lifetimes[id]; found && lifetime.First < s.FirstWindow {
			first = max(first, min(s.FirstWindow, s.FirstRecordWindow))
		}
	}
	return coverage.ClipRanges(s.Lifetimes.ListMissing(other.Lifetimes), coverage.Range{First: first, Last: math.MaxInt64})
}

// HasMissingGateway reports whether ListMissingGateways has a window of the minute that ends with window now.
func (s Silences) HasMissingGateway(other Silences, now protocol.Window) bool {
	return len(s.ListMissingGateways(other, now-MinuteWindowCount+1)) > 0
}

// BuildWorstCase returns a substitute for the unavailable Silences of shard 0: the longest gap, through window last,
// that s can inherit. A Collector deletes a silent gateway within 2*WindowCount after coverage.MaxSilentWindows.
func (s Silences) BuildWorstCase(last protocol.Window) Silences {
	end := min(s.FirstWindow, last) + CountingLag + coverage.MaxSilentWindows + 2*WindowCount
	return Silences{Gaps: []coverage.Range{{Last: min(end, last)}}}
}

// ListInheritedGaps returns the parts, from window first on, of those gaps of firstShard that began before s had a
// gateway. firstShard is that of shard 0, which every gateway knows.
func (s Silences) ListInheritedGaps(firstShard Silences, first protocol.Window) (gaps []coverage.Range) {
	for _, gap := range firstShard.Gaps {
		if gap.First-CountingLag <= s.FirstWindow && gap.Last >= first {
			gaps = append(gaps, coverage.Range{First: max(gap.First, first), Last: gap.Last})
		}
	}
	return gaps
}

// HasInheritedGap reports whether ListInheritedGaps has a window of the minute that ends with window now.
func (s Silences) HasInheritedGap(firstShard Silences, now protocol.Window) bool {
	return len(s.ListInheritedGaps(firstShard, now-MinuteWindowCount+1)) > 0
}
