package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Counts are the requests of one contract in some windows.
type Counts struct {
	// Offered is Admitted + Refused + Shed. Refused was decided by the guard, Shed by a gateway alone.
	Offered  uint64 `json:"offered"`
	Admitted uint64 `json:"admitted"`
	Refused  uint64 `json:"refused"`
	Shed     uint64 `json:"shed"`
	// Assured is the in-floor part of Admitted.
	Assured uint64 `json:"assured"`
	// FloorMissed sums, over the windows, how far Assured was below min(offered, floor).
	FloorMissed uint64 `json:"floor_missed"`
	// Each assured ticket is one of OnTime, Late, Failed, Cancelled and Open.
	OnTime    uint64 `json:"on_time"`
	Late      uint64 `json:"late"`
	Failed    uint64 `json:"failed"`
	Cancelled uint64 `json:"cancelled"`
	Open      uint64 `json:"open"`
	// Conforming is the part of Assured that fits the contract's token bucket.
	Conforming       uint64 `json:"conforming"`
	ConformingOnTime uint64 `json:"conforming_on_time"`
	// ConformingMissed counts the conforming tickets that were late, failed by no error of the client, or are not
	// streams and still open after their deadline.
	ConformingMissed uint64 `json:"conforming_missed"`
	// OutsideShare and OutsideShareMissed are the parts of Conforming and ConformingMissed that exceeded the
	// contract's slot share, which the deadline does not cover.
	OutsideShare       uint64 `json:"outside_share"`
	OutsideShareMissed uint64 `json:"outside_share_missed"`
	// Unconfirmed counts the attempts that a gateway refused alone, and whose request may be counted elsewhere.
	// They are not in Offered. FloorUnknown is the most that they add to FloorMissed.
	Unconfirmed  uint64 `json:"unconfirmed"`
	FloorUnknown uint64 `json:"floor_unknown"`
	// Incomplete is set if a gateway's counts are missing, unconfirmed, have no model, or leave OutsideShareMissed open.
	Incomplete bool `json:"incomplete"`
	catalog.TokenCounts
}

func (c *Counts) add(other *Counts) {
	c.Add(other.TokenCounts)
	c.Offered += other.Offered
	c.Admitted += other.Admitted
	c.Refused += other.Refused
	c.Shed += other.Shed
	c.Assured += other.Assured
	c.FloorMissed += other.FloorMissed
	c.OnTime += other.OnTime
	c.Late += other.Late
	c.Failed += other.Failed
	c.Cancelled += other.Cancelled
	c.Open += other.Open
	c.Conforming += other.Conforming
	c.ConformingOnTime += other.ConformingOnTime
	c.ConformingMissed += other.ConformingMissed
	c.OutsideShare += other.OutsideShare
	c.OutsideShareMissed += other.OutsideShareMissed
	c.Unconfirmed += other.Unconfirmed
	c.FloorUnknown += other.FloorUnknown
	c.Incomplete = c.Incomplete || other.Incomplete
}

// ReportRow is one interval of one contract.
type ReportRow struct {
	// Window is the first window of the interval.
	Window protocol.Window `json:"window"`
	// The floors and reservations are the lowest values in the interval's reported windows.
	FloorRPS       uint32 `json:"floor_rps"`
	ReservedRPS    uint32 `json:"reserved_rps"`
	FloorTokens    uint32 `json:"floor_tokens_per_second,omitzero"`
	ReservedTokens uint32 `json:"reserved_tokens_per_second,omitzero"`
	Counts
}

// ContractReport is the totals and the rows of one contract.
type ContractReport struct {
	Tenant string `json:"tenant"`
	Model  string `json:"model"`
	Counts
	// Windows omits each interval that is complete and has no request.
	Windows []*ReportRow `json:"windows"`
}

// Report tells how each contract was served in the windows that start in a range.
type Report struct {
	Period
	IntervalSeconds int64            `json:"interval_seconds"`
	Contracts       []ContractReport `json:"contracts"` // by tenant and model
}

type reportBuilder struct {
	*scan
	sums     *contractSums
	coverage map[uint32]*coverage.Tracker // by group
	// inferredGaps has those of unregistered gateways, by group.
	inferredGaps map[uint32][]coverage.Range
	// lastIndexes has the index of the last scanned entry, by group.
	lastIndexes []uint64
	// closedBelow is the window below which states were last closed.
	closedBelow protocol.Window
}

func (l *Log) newReportBuilder(ctx context.Context, query Query) (*reportBuilder, error) {
	interval := cmp.Or(query.Interval, time.Second)
	if interval < 0 || interval%time.Second != 0 {
		return nil, fmt.Errorf("--interval %s is not a positive, whole count of seconds", interval)
	}
	s, err := l.newScan(ctx, query, decisionLead)
	if err != nil {
		return nil, err
	}
	return &reportBuilder{
		scan:        s,
		sums:        newContractSums(&s.filter, l.control.timeline, protocol.Window(interval/time.Second)),
		coverage:    map[uint32]*coverage.Tracker{},
		lastIndexes: make([]uint64, len(l.shards)+1),
	}, nil
}

// ComputeReport returns the counts of the selected contracts. It reads every entry of the range.
func (l *Log) ComputeReport(ctx context.Context, query Query) (*Report, error) {
	b, err := l.newReportBuilder(ctx, query)
	if err != nil {
		return nil, err
	}
	b.sums.retainedUntil = b.to
	hasUnregisteredGateways := l.control.hasUnregisteredGateways(b.from)
	if hasUnregisteredGateways {
		b.start -= coverage.MaxSilentWindows.Start() // A gateway that fell silent before the range affects it.
	}
	for _, shard := range b.shards {
		b.coverage[shard.Group()] = coverage.NewTracker()
	}
	b.onEntry = func(next *entry) {
		b.coverage[next.group].ObserveTime(next.header.Time, b.to)
		b.lastIndexes[next.group] = next.index
	}
	openCount, err := b.visitWindows(ctx, b.visitEvent, func(now protocol.Time) bool {
		return b.finishChunk(now) && hasUnregisteredGateways
	})
	if err == nil && hasUnregisteredGateways {
		err = b.inferGaps(ctx)
	} else if err == nil && b.to < maxTime && openCount == 0 {
		err = b.addLateCounts(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, join := range b.joins {
		if join != nil {
			for ticket := range join.open.all() {
				b.sums.addOpenTicket(ticket, join.lastTime)
			}
		}
	}
	return b.finishReport(ctx, query, openCount)
}

func (b *reportBuilder) finishReport(ctx context.Context, query Query, openCount int64) (*Report, error) {
	b.sums.closeWindows(func(windowKey) bool { return true })
	b.markIncomplete()
	if b.sums.isOverLimit() {
		return nil, fmt.Errorf("the report has over %d rows: raise --interval or narrow the query", maxReportRows)
	}
	period, err := b.describePeriod(ctx, query, openCount)
	return &Report{period, int64(b.sums.interval), b.listContracts()}, err
}

func (b *reportBuilder) visitEvent(next *event, source *entry) {
	switch now := source.header.Time; next.kind {
	case eventGateway:
		b.coverage[source.group].ObserveGateway(protocol.Incarnation(next.id), now.Window())
	case eventCounts:
		counts := next.detail.(*protocol.Counts)
		b.coverage[source.group].AddCounts(protocol.Incarnation(next.id), counts)
		b.sums.addGatewayCounts(source.group, counts, now)
	case eventAdmit, eventRefuse:
		b.sums.addDecision(&next.request, next.outcome.Cause, now)
	case eventOutcome:
		if next.class == protocol.Assured {
			b.sums.addOutcome(&next.request, &next.outcome, now)
		}
	default:
	}
}

// finishChunk closes old window states, and reports whether counts of the range are still expected.
func (b *reportBuilder) finishChunk(now protocol.Time) bool {
	if limit := b.sums.getFirstRetainedWindow(now); limit > b.closedBelow+retainedWindowCount/2 {
		b.sums.closeWindows(func(key windowKey) bool { return key.window < limit })
		b.closedBelow = limit
	}
	for _, shard := range b.coverage {
		if shard.AwaitsCounts() {
			return true
		}
	}
	return false
}

func (b *reportBuilder) markIncomplete() {
	history := b.log.control
	first := max(b.from+1e6-1, history.firstTime).Window()
	last := min(b.to-1, history.lastTime).Window()
	gaps, registrations := map[uint32][]coverage.Range{}, history.listGatewayRegistrations()
	for group, shard := range b.coverage {
		bounds := coverage.Range{First: first, Last: min(max(last, shard.LastWindow), (b.to - 1).Window())}
		gaps[group] = coverage.MergeRanges(
			append(shard.ListGaps(bounds, registrations), coverage.ClipRanges(b.inferredGaps[group], bounds)...))
	}
	for tenant, contracts := range history.timeline.contracts {
		for _, period := range history.timeline.listShardPeriods(tenant) {
			for _, gap := range gaps[period.shard.Group()] {
				for _, contract := range contracts {
					b.sums.markIncomplete(contractKey{tenant, contract.model},
						max(gap.First, period.First), min(gap.Last, period.Last))
				}
			}
		}
	}
}

// listGatewayRegistrations returns the last state of each registration in the log.
func (h *controlHistory) listGatewayRegistrations() []protocol.GatewayRegistration {
	latest := map[protocol.Incarnation]protocol.GatewayRegistration{}
	for _, change := range h.changes {
		if change.isCheckpoint { // A registration that it does not repeat has ended in the gap.
			for incarnation, registration := range latest {
				registration.Windows.Last = cmp.Or(registration.Windows.Last, change.Time.Window())
				latest[incarnation] = registration
			}
		}
		for _, registration := range change.Gateways {
			latest[registration.Incarnation] = registration
		}
	}
	return slices.Collect(maps.Values(latest))
}

func (b *reportBuilder) listContracts() []ContractReport {
	history, rows := b.log.control, map[contractKey][]*ReportRow{}
	for _, contract := range history.catalog.Plans.GetLatest().Contracts {
		if b.matches(contract.Tenant, contract.Model) {
			rows[contractKey{contract.Tenant, contract.Model}] = []*ReportRow{}
		}
	}
	for key, row := range b.sums.rows {
		rows[key.getContractKey()] = append(rows[key.getContractKey()], row.close())
	}
	contracts := make([]ContractReport, 0, len(rows))
	for key, windows := range rows {
		slices.SortFunc(windows, func(a, b *ReportRow) int { return cmp.Compare(a.Window, b.Window) })
		report := ContractReport{
			Tenant:  history.getTenantName(key.tenant),
			Model:   history.getModelName(key.model),
			Windows: windows,
		}
		for _, row := range windows {
			report.add(&row.Counts)
		}
		contracts = append(contracts, report)
	}
	slices.SortFunc(contracts, func(a, b ContractReport) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Model, b.Model))
	})
	return contracts
}
