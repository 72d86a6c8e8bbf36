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

func (r *countReporter) getUnreportedWindows() UnreportedWindows {
	byShard := map[protocol.ShardID]protocol.WindowSpan{}
	maps.Copy(byShard, r.config.Unreported.ByShard)
	for shard, s := range r.shards {
		byShard[protocol.ShardID(shard)] = s.counter.getUnreportedSpan()
	}
	return UnreportedWindows{ByShard: byShard, AllShards: r.uncountedAfterCatalog}
}

func (r *countReporter) getFirstUncountedTime() (first time.Duration, found bool) {
	for _, s := range r.shards {
		if c := &s.counter; c.next == 0 && len(c.open) > 0 { // counted before the clock was synchronized
			found = true
		}
	}
	if r.uncounted != nil && (!found || r.uncounted.first < 0) {
		return r.uncounted.first, true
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
