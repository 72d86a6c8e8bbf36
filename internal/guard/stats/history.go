package stats

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

const (
	// IntervalCount is the length of a History.
	IntervalCount = 120
	// MaxIntervalTenants bounds a History's memory. An interval keeps the tenants with misses, and then the busiest.
	MaxIntervalTenants = 4096
)

// TenantCounts are the requests of a tenant, or of all, by their time of arrival.
type TenantCounts struct {
	Assured    uint64 `json:"assured"`
	BestEffort uint64 `json:"best_effort"`
	// Refused includes the attempts that gateways shed.
	Refused        uint64 `json:"refused"`
	Failed         uint64 `json:"failed"`
	FloorMissed    uint64 `json:"floor_missed"`
	FloorUnknown   uint64 `json:"floor_unknown"`
	DeadlineMissed uint64 `json:"deadline_missed"`
}

// Add adds other to c.
func (c *TenantCounts) Add(other TenantCounts) {
	c.Assured += other.Assured
	c.BestEffort += other.BestEffort
	c.Refused += other.Refused
	c.Failed += other.Failed
	c.FloorMissed += other.FloorMissed
	c.FloorUnknown += other.FloorUnknown
	c.DeadlineMissed += other.DeadlineMissed
}

func (c *TenantCounts) getOfferedCount() uint64 { return c.Assured + c.BestEffort + c.Refused }

// Interval is the counts of one shard in a part of its log.
type Interval struct {
	Start protocol.Time
	// Windows span those from Start on that have been sampled. Duration omits any of them that a snapshot skipped.
	Windows  coverage.Range
	Duration time.Duration
	Total    TenantCounts
	// Latency is by class, as in RequestCounts.
	Latency [2]Histogram
	Tenants map[protocol.TenantID]TenantCounts
	// IsTruncated is set if Tenants omits one with requests.
	IsTruncated bool
}

func addCounts(byTenant map[protocol.TenantID]TenantCounts, tenant protocol.TenantID, added TenantCounts) {
	counts := byTenant[tenant]
	counts.Add(added)
	byTenant[tenant] = counts
}

func (i *Interval) truncateTenants() {
	if len(i.Tenants) <= MaxIntervalTenants {
		return
	}
	type row struct {
		tenant             protocol.TenantID
		missCount, offered uint64
	}
	rows := make([]row, 0, len(i.Tenants))
	for tenant, counts := range i.Tenants {
		rows = append(rows, row{tenant, counts.FloorMissed + counts.DeadlineMissed, counts.getOfferedCount()})
	}
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(b.missCount, a.missCount), cmp.Compare(b.offered, a.offered))
	})
	kept := make(map[protocol.TenantID]TenantCounts, MaxIntervalTenants)
	for _, row := range rows[:MaxIntervalTenants] {
		kept[row.tenant] = i.Tenants[row.tenant]
	}
	i.Tenants, i.IsTruncated = kept, true
}

// History sums samples into the last IntervalCount intervals that they cover.
type History struct {
	// Step is the length of an interval, and a divisor of its start.
	Step      time.Duration
	Intervals []Interval
}

// AddSample adds the counts of sample to the intervals in which their requests arrived.
func (h *History) AddSample(sample *Sample) {
	stepWindows, windows := protocol.Window(h.Step/time.Second), sample.Windows
	first := max(h.getStart(windows.First), h.getStart(windows.Last)-(IntervalCount-1)*stepWindows)
	for start := first; start <= windows.Last; start += stepWindows {
		if len(h.Intervals) == 0 || h.Intervals[len(h.Intervals)-1].Start < start.Start() {
			h.Intervals = slices.Delete(h.Intervals, 0, max(len(h.Intervals)+1-IntervalCount, 0))
			h.Intervals = append(h.Intervals, Interval{
				Start: start.Start(), Windows: coverage.Range{First: max(start, windows.First)},
				Tenants: map[protocol.TenantID]TenantCounts{},
			})
		}
		last := &h.Intervals[len(h.Intervals)-1]
		last.Windows.Last = min(start+stepWindows-1, windows.Last)
		last.Duration += time.Duration(last.Windows.Last-max(start, windows.First)+1) * time.Second
	}
	for _, part := range sample.parts {
		index, found := slices.BinarySearchFunc(h.Intervals, h.getStart(part.first).Start(),
			func(interval Interval, start protocol.Time) int { return cmp.Compare(interval.Start, start) })
		if found && part.first+SliceWindowCount > h.Intervals[index].Windows.First {
			h.Intervals[index].addPart(&part)
		}
	}
}

func (i *Interval) addPart(part *samplePart) {
	for class := range i.Latency {
		i.Latency[class].merge(&part.latency[class])
	}
	for _, row := range part.rows {
		i.Total.Add(row.TenantCounts)
		// An omitted tenant stays omitted, since its earlier counts are lost.
		if _, isKept := i.Tenants[row.tenant]; isKept || !i.IsTruncated {
			addCounts(i.Tenants, row.tenant, row.TenantCounts)
		}
	}
	i.truncateTenants()
}

// getStart returns the first window of the interval that contains window.
func (h *History) getStart(window protocol.Window) protocol.Window {
	return window - window%protocol.Window(h.Step/time.Second)
}
