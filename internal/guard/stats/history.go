package stats

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// IntervalCount is the length of a History.
	IntervalCount = 120
	// MaxIntervalTenants bounds a History's memory. An interval keeps the tenants with misses, and then the busiest.
	MaxIntervalTenants = 4096
)

// TenantCounts are the requests of a tenant, or of all, by the time at which the log recorded each event.
type TenantCounts struct {
	Assured    uint64 `json:"assured"`
	BestEffort uint64 `json:"best_effort"`
	// Refused includes the attempts that gateways shed.
	Refused        uint64 `json:"refused"`
	Failed         uint64 `json:"failed"`
	FloorMissed    uint64 `json:"floor_missed"`
	DeadlineMissed uint64 `json:"deadline_missed"`
}

// Add adds other to c.
func (c *TenantCounts) Add(other TenantCounts) {
	c.Assured += other.Assured
	c.BestEffort += other.BestEffort
	c.Refused += other.Refused
	c.Failed += other.Failed
	c.FloorMissed += other.FloorMissed
	c.DeadlineMissed += other.DeadlineMissed
}

func (c *TenantCounts) addDecision(decision *record.Decision) {
	switch {
	case decision.Cause != protocol.CodeNone:
		c.Refused++
	case decision.Class == protocol.Assured:
		c.Assured++
	default:
		c.BestEffort++
	}
}

func (c *TenantCounts) getOfferedCount() uint64 { return c.Assured + c.BestEffort + c.Refused }

// Interval is the counts of one shard in a part of its log.
type Interval struct {
	Start protocol.Time
	// Duration is the cluster time that the counts cover.
	Duration time.Duration
	Total    TenantCounts
	// Latency is by class, as in RequestCounts.
	Latency [2]Histogram
	Tenants map[protocol.TenantID]TenantCounts
	// IsIncomplete is set if a gateway's counts were missing, and IsTruncated if Tenants omits one with requests.
	IsIncomplete, IsTruncated bool
}

func (i *Interval) addTenant(tenant protocol.TenantID, added TenantCounts) {
	counts := i.Tenants[tenant]
	counts.Add(added)
	i.Tenants[tenant] = counts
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

// pendingSample is what a Collector has counted since its last TakeSample.
type pendingSample struct {
	start     protocol.Time
	byAccount []TenantCounts
	shed      map[protocol.TenantID]uint64
	// replayed takes the entries before Collector.StartTime, and is never read.
	replayed TenantCounts
	// latency is the sum over all models at start.
	latency [2]Histogram
}

// selectPending returns the counts of an account for state's current entry.
func (c *Collector) selectPending(state *ledger.Ledger, account uint32) *TenantCounts {
	if state.Time < c.StartTime {
		return &c.pending.replayed
	}
	if missingCount := int(account) + 1 - len(c.pending.byAccount); missingCount > 0 {
		c.pending.byAccount = append(c.pending.byAccount, make([]TenantCounts, missingCount)...)
	}
	return &c.pending.byAccount[account]
}

func (c *Collector) resetPending(start protocol.Time) {
	clear(c.pending.byAccount)
	c.pending.start, c.pending.shed = start, map[protocol.TenantID]uint64{}
	c.pending.latency = c.SumRequests().Latency
}

// Sample is a copy of the counts between two calls of TakeSample.
type Sample struct {
	interval Interval
	rows     []tenantRow
}

type tenantRow struct {
	tenant protocol.TenantID
	TenantCounts
}

// TakeSample returns the counts since its last call, or nil if the log has not advanced.
func (c *Collector) TakeSample(state *ledger.Ledger, gateways catalog.Gateways) *Sample {
	start := max(c.pending.start, c.StartTime)
	if start == 0 || state.Time <= start {
		return nil
	}
	sample := &Sample{interval: Interval{Start: start, Duration: state.Time.Sub(start), Latency: c.SumRequests().Latency}}
	for class := range sample.interval.Latency {
		sample.interval.Latency[class].subtract(&c.pending.latency[class])
	}
	sample.interval.IsIncomplete = len(
		c.listUncounted(gateways, start.Window()-CountingLag, state.Time.Window()-CountingLag),
	) > 0
	for index, owner := range c.accounts {
		if owner != nil {
			totals, counts := owner.getSettledTotals(state), c.selectPending(state, uint32(index))
			counts.FloorMissed = totals.FloorMissed - owner.sampledTotals.FloorMissed
			counts.DeadlineMissed = totals.DeadlineMissed - owner.sampledTotals.DeadlineMissed
			owner.sampledTotals = totals
		}
	}
	for index, counts := range c.pending.byAccount {
		if counts != (TenantCounts{}) {
			sample.rows = append(sample.rows, tenantRow{state.GetAccounts()[index].Tenant, counts})
		}
	}
	for tenant, count := range c.pending.shed {
		sample.rows = append(sample.rows, tenantRow{tenant, TenantCounts{Refused: count}})
	}
	c.resetPending(state.Time)
	return sample
}

// History sums samples into the last IntervalCount intervals that had one.
type History struct {
	// Step is the length of an interval, and a divisor of its start.
	Step      time.Duration
	Intervals []Interval
}

// AddSample adds sample to the interval in which it ends.
func (h *History) AddSample(sample *Sample) {
	added := &sample.interval
	start := h.GetStart(added.Start.Add(added.Duration))
	if len(h.Intervals) == 0 || h.Intervals[len(h.Intervals)-1].Start < start {
		h.Intervals = slices.Delete(h.Intervals, 0, max(len(h.Intervals)+1-IntervalCount, 0))
		h.Intervals = append(h.Intervals, Interval{Start: start, Tenants: map[protocol.TenantID]TenantCounts{}})
	}
	last := &h.Intervals[len(h.Intervals)-1]
	last.Duration += added.Duration
	last.IsIncomplete = last.IsIncomplete || added.IsIncomplete
	for class := range last.Latency {
		last.Latency[class].merge(&added.Latency[class])
	}
	wasTruncated := last.IsTruncated
	for _, row := range sample.rows {
		last.Total.Add(row.TenantCounts)
		// An omitted tenant stays omitted, since its earlier counts are lost.
		if _, isKept := last.Tenants[row.tenant]; isKept || !wasTruncated {
			last.addTenant(row.tenant, row.TenantCounts)
		}
	}
	last.truncateTenants()
}

// GetStart returns the start of the interval that contains moment.
func (h *History) GetStart(moment protocol.Time) protocol.Time {
	window := moment.Window()
	return (window - window%protocol.Window(h.Step/time.Second)).Start()
}

// ListMissedTenants returns the tenants with a missed floor or deadline, those with the most first.
func (i *Interval) ListMissedTenants() []protocol.TenantID {
	countMisses := func(tenant protocol.TenantID) uint64 {
		return i.Tenants[tenant].FloorMissed + i.Tenants[tenant].DeadlineMissed
	}
	if i.Total.FloorMissed+i.Total.DeadlineMissed == 0 {
		return nil
	}
	tenants := slices.DeleteFunc(slices.Collect(maps.Keys(i.Tenants)), func(tenant protocol.TenantID) bool {
		return countMisses(tenant) == 0
	})
	slices.SortFunc(tenants, func(a, b protocol.TenantID) int {
		return cmp.Or(cmp.Compare(countMisses(b), countMisses(a)), cmp.Compare(a, b))
	})
	return tenants
}
