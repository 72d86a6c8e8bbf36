package lifecycle

import (
	"maps"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// UnreportedWindows are the windows with refusals or late responses that no leader has acknowledged.
// A gateway's run in the next epoch reports them as uncounted.
type UnreportedWindows struct {
	ByShard map[protocol.ShardID]protocol.WindowSpan
	// AllShards also applies to the shards that the catalog lacked.
	AllShards protocol.WindowSpan
}

// GetUnreportedWindows returns them, including the part of Config.Unreported that no session has taken.
func (m *Machine) GetUnreportedWindows() UnreportedWindows {
	byShard := map[protocol.ShardID]protocol.WindowSpan{}
	maps.Copy(byShard, m.config.Unreported.ByShard)
	for shard, s := range m.sessions {
		byShard[protocol.ShardID(shard)] = s.counter.getUnreportedSpan()
	}
	return UnreportedWindows{ByShard: byShard, AllShards: m.uncountedAfterCatalog}
}

// GetFirstUncountedTime returns a monotonic time no later than any refusal that has no window yet, if there is one.
func (m *Machine) GetFirstUncountedTime() (first time.Duration, found bool) {
	for _, s := range m.sessions {
		if c := &s.counter; c.next == 0 && len(c.open) > 0 { // counted before the clock was synchronized
			found = true
		}
	}
	if m.uncounted != nil && (!found || m.uncounted.first < 0) {
		return m.uncounted.first, true
	}
	return 0, found
}

func (c *shedCounter) getUnreportedSpan() (span protocol.WindowSpan) {
	unsent := protocol.Counts{From: c.next, Shed: c.open, Uncounted: c.uncounted, LateResponses: c.lateResponses}
	for _, counts := range append([]protocol.Counts{unsent}, c.unacknowledged...) {
		span.Extend(counts.Uncounted)
		for _, shed := range counts.Shed {
			window := max(shed.Window, counts.From)
			span.Extend(protocol.WindowSpan{First: window, Last: window})
		}
		for _, late := range counts.LateResponses {
			span.Extend(protocol.WindowSpan{First: late.Window, Last: late.Window})
		}
	}
	return span
}
