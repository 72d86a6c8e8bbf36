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

// maxReportRows bounds the memory of a report.
const maxReportRows = 5_000_000

// retainedWindowCount is the least age at which a report releases a window's admissions.
const retainedWindowCount protocol.Window = 600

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

// windowKey has no padding, which makes it a faster map key.
type windowKey struct {
	window protocol.Window
	tenant protocol.TenantID
	model  uint32
}

// windowState is one contract's window, while its requests may still be counted.
type windowState struct {
	row      *ReportRow
	contract catalog.Contract
	floor    protocol.FloorCounts
	// The conforming tickets that are counted as on time, within the slot share and beyond it.
	withinShareOnTime, outsideShareOnTime uint64
}

type reportBuilder struct {
	*scan
	interval protocol.Window
	// contracted has each tenant and model that ever had a contract.
	contracted map[contractKey]bool
	windows    map[windowKey]*windowState
	rows       map[windowKey]*ReportRow
	coverage   map[uint32]*coverage.Tracker // by group
	// inferredGaps has those of unregistered gateways, by group.
	inferredGaps map[uint32][]coverage.Range
	// lastIndexes has the index of the last scanned entry, by group.
	lastIndexes []uint64
	// releasedBelow is the window below which states were last released.
	releasedBelow protocol.Window
}

// ComputeReport returns the counts of the selected contracts.
func (l *Log) ComputeReport(ctx context.Context, query Query) (*Report, error) {
	interval := cmp.Or(query.Interval, time.Second)
	if interval < 0 || interval%time.Second != 0 {
		return nil, fmt.Errorf("--interval %s is not a positive, whole count of seconds", interval)
	}
	s, err := l.newScan(ctx, query, decisionLead)
	if err != nil {
		return nil, err
	}
	hasUnregisteredGateways := s.from.Window() <= l.control.getUnregisteredPeriod().Last
	if hasUnregisteredGateways {
		s.start -= coverage.MaxSilentWindows.Start() // A gateway that fell silent before the range affects it.
	}
	b := &reportBuilder{
		scan:        s,
		interval:    protocol.Window(interval / time.Second),
		contracted:  l.control.listContracts(&s.filter),
		windows:     map[windowKey]*windowState{},
		rows:        map[windowKey]*ReportRow{},
		coverage:    map[uint32]*coverage.Tracker{},
		lastIndexes: make([]uint64, len(l.shards)+1),
	}
	for _, shard := range s.shards {
		b.coverage[shard.Group()] = coverage.NewTracker()
	}
	s.onEntry = func(next *entry) {
		b.coverage[next.group].ObserveTime(next.header.Time, s.to)
		b.lastIndexes[next.group] = next.index
	}
	openCount, err := s.visitWindows(ctx, b.visitEvent, func(now protocol.Time) bool {
		return b.finishChunk(now) && hasUnregisteredGateways
	})
	if err == nil && hasUnregisteredGateways {
		err = b.inferGaps(ctx)
	} else if err == nil && s.to < maxTime && openCount == 0 {
		err = b.addLateCounts(ctx)
	}
	if err != nil {
		return nil, err
	}
	b.addOpenTickets()
	b.markIncomplete()
	if b.isOverLimit() {
		return nil, fmt.Errorf("the report has over %d rows: raise --interval or narrow the query", maxReportRows)
	}
	period, err := s.describePeriod(ctx, query, openCount)
	return &Report{period, int64(b.interval), b.listContracts()}, err
}

func (h *controlHistory) listContracts(selected *filter) map[contractKey]bool {
	keys := map[contractKey]bool{}
	for _, change := range h.planChanges {
		for _, plan := range change.Plans {
			for _, contract := range plan.Contracts {
				if selected.matches(contract.Tenant, contract.Model) {
					keys[contractKey{contract.Tenant, contract.Model}] = true
				}
			}
		}
	}
	return keys
}

func (b *reportBuilder) isOverLimit() bool { return len(b.rows) > maxReportRows }

// getWindow returns the state of a contract's window, or nil if it has no contract then.
func (b *reportBuilder) getWindow(
	tenant protocol.TenantID,
	model protocol.ModelID,
	window protocol.Window,
) *windowState {
	key := windowKey{window, tenant, uint32(model)}
	state, found := b.windows[key]
	if !found {
		if contract, row := b.getRow(key); row != nil {
			state = &windowState{row: row, contract: contract}
		}
		b.windows[key] = state
	}
	return state
}

// getRow returns the contract in force in key's window, and its row; or a nil row.
func (b *reportBuilder) getRow(key windowKey) (contract catalog.Contract, row *ReportRow) {
	model := protocol.ModelID(key.model)
	if !b.contracted[contractKey{key.tenant, model}] || b.isOverLimit() {
		return contract, nil
	}
	contract, found := b.log.control.findContract(key.tenant, model, key.window)
	if !found {
		return contract, nil
	}
	key.window -= key.window % b.interval
	row = b.rows[key]
	if row == nil {
		row = &ReportRow{Window: key.window, FloorRPS: contract.FloorRPS, ReservedRPS: contract.ReservedRPS,
			FloorTokens: contract.FloorTokens, ReservedTokens: contract.ReservedTokens}
		b.rows[key] = row
	}
	row.FloorRPS = min(row.FloorRPS, contract.FloorRPS)
	row.ReservedRPS = min(row.ReservedRPS, contract.ReservedRPS)
	row.FloorTokens = min(row.FloorTokens, contract.FloorTokens)
	row.ReservedTokens = min(row.ReservedTokens, contract.ReservedTokens)
	return contract, row
}

func (b *reportBuilder) visitEvent(next *event, source *entry) {
	if next.kind == eventAssign {
		return
	}
	if next.kind == eventGateway {
		b.coverage[source.group].ObserveGateway(protocol.Incarnation(next.id), source.header.Time.Window())
		return
	}
	if next.kind == eventCounts {
		counts := next.detail.(*protocol.Counts)
		b.coverage[source.group].AddCounts(protocol.Incarnation(next.id), counts)
		b.addSheds(counts.Shed)
		b.addLateResponses(counts.LateResponses)
		return
	}
	state := b.getWindow(next.tenant, next.model, next.arrival.Window())
	cause := next.outcome.Cause
	switch {
	case state == nil:
	case next.kind == eventAdmit:
		state.addOffered(1, state.contract.CountDecision(next.size, protocol.CodeNone, next.class))
		state.row.Admitted++
		if next.class == protocol.Assured {
			state.row.Assured++
			state.row.Open++
		}
		if next.conforming {
			state.row.Conforming++
		}
	case next.kind == eventRefuse && cause != protocol.CodeRequestIDConflict && cause != protocol.CodeRequestIDExpired:
		state.addOffered(1, state.contract.CountDecision(next.size, cause, next.class))
		state.row.Refused++
	case next.kind == eventOutcome && next.class == protocol.Assured:
		state.addOutcome(next, source.header.Time)
	}
}

func (b *reportBuilder) addSheds(sheds []protocol.Shed) {
	for _, shed := range sheds {
		if !b.containsWindow(shed.Window) {
			continue
		}
		if shed.Model != 0 {
			b.addShed(&shed, shed.Model)
			continue
		}
		for _, model := range b.log.control.catalog.Models {
			if b.contracted[contractKey{shed.Tenant, model.ID}] {
				b.addShed(&shed, model.ID)
			}
		}
	}
}

func (b *reportBuilder) addShed(shed *protocol.Shed, model protocol.ModelID) {
	state := b.getWindow(shed.Tenant, model, shed.Window)
	if state == nil {
		return
	}
	offeredCount, floor := state.contract.CountShed(shed)
	if shed.Window < b.releasedBelow { // The state no longer has the window's admissions.
		floor = protocol.FloorCounts{Unconfirmed: floor.Eligible + floor.Unconfirmed}
	}
	state.addOffered(offeredCount, floor)
	state.row.Shed += offeredCount
	state.row.Unconfirmed += uint64(shed.Count) - offeredCount
	state.row.Incomplete = state.row.Incomplete || shed.Model == 0 || shed.MayBeDuplicate || floor.Unconfirmed > 0
}

// addLateResponses moves tickets whose outcome it has counted from OnTime to Late.
func (b *reportBuilder) addLateResponses(list []protocol.LateResponses) {
	for _, late := range list {
		if !b.containsWindow(late.Window) {
			continue
		}
		state := b.getWindow(late.Tenant, late.Model, late.Window)
		if state == nil {
			continue
		}
		row, count, conformingCount := state.row, uint64(late.Count), uint64(0)
		if late.Conforming {
			conformingCount = count
		}
		lacksOutcomes := count > row.OnTime || conformingCount > row.ConformingOnTime // A restore can lose them.
		if late.IsUnconfirmed || lacksOutcomes {
			row.Incomplete = true
			continue
		}
		row.OnTime -= count
		row.Late += count
		row.ConformingOnTime -= conformingCount
		row.ConformingMissed += conformingCount
		state.addLateShares(conformingCount)
	}
}

// addLateShares adds to OutsideShareMissed the fewest of lateCount conforming tickets that were beyond the slot share.
// A gateway does not know which were, so the row is incomplete if more can have been.
func (w *windowState) addLateShares(lateCount uint64) {
	if lateCount > w.withinShareOnTime+w.outsideShareOnTime { // The state was released after their outcomes.
		w.row.Incomplete = w.row.Incomplete || w.row.OutsideShare > 0
		return
	}
	withinCount := min(lateCount, w.withinShareOnTime)
	outsideCount := lateCount - withinCount
	w.row.Incomplete = w.row.Incomplete || min(lateCount, w.outsideShareOnTime) > outsideCount
	w.row.OutsideShareMissed += outsideCount
	w.withinShareOnTime -= withinCount
	w.outsideShareOnTime -= outsideCount
}

func (w *windowState) addOffered(count uint64, added protocol.FloorCounts) {
	previous, floorRPS := w.floor, w.contract.GetInFloorLimit()
	w.floor.Add(added)
	w.row.Offered += count
	w.row.FloorMissed += w.floor.GetMissedCount(floorRPS) - previous.GetMissedCount(floorRPS)
	w.row.FloorUnknown += w.floor.GetUnknownCount(floorRPS) - previous.GetUnknownCount(floorRPS)
}

func (w *windowState) addOutcome(next *event, now protocol.Time) {
	timeliness := next.outcome.GetTimeliness(next.outcome.GetLatency(next.arrival, now), w.contract.Deadline)
	w.row.Open--
	w.row.Add(w.contract.CountTokens(next.size, &next.outcome))
	switch timeliness {
	case protocol.OnTime:
		w.row.OnTime++
		if next.conforming {
			w.row.ConformingOnTime++
			if w.isOutsideShare(&next.request) {
				w.outsideShareOnTime++
			} else {
				w.withinShareOnTime++
			}
		}
	case protocol.Late:
		w.row.Late++
	case protocol.Failed, protocol.Invalid:
		w.row.Failed++
	case protocol.Cancelled:
		w.row.Cancelled++
	}
	if next.conforming {
		w.addConforming(&next.request, timeliness.IsMiss())
	}
}

func (w *windowState) isOutsideShare(ticket *request) bool {
	// The scheduler also gives borrowed priority to a ticket that is assigned after its deadline.
	return ticket.outsideShare ||
		ticket.borrowedTime != 0 && ticket.borrowedTime.Sub(ticket.arrival) <= w.contract.Deadline
}

// addConforming is called once for each conforming ticket: at its outcome, or at the end of the log.
func (w *windowState) addConforming(ticket *request, isMiss bool) {
	isOutsideShare := w.isOutsideShare(ticket)
	if isOutsideShare {
		w.row.OutsideShare++
	}
	if isMiss {
		w.row.ConformingMissed++
		if isOutsideShare {
			w.row.OutsideShareMissed++
		}
	}
}

// addOpenTickets counts the conforming tickets without an outcome.
func (b *reportBuilder) addOpenTickets() {
	for _, join := range b.joins {
		if join == nil {
			continue
		}
		for ticket := range join.open.all() {
			if state := b.getWindow(ticket.tenant, ticket.model, ticket.arrival.Window()); state != nil && ticket.conforming {
				mayHaveToken := ticket.stream && !ticket.isLateStream
				state.addConforming(ticket, !mayHaveToken && join.lastTime.Sub(ticket.arrival) > state.contract.Deadline)
			}
		}
	}
}

// finishChunk releases old window states, and reports whether counts of the range are still expected.
func (b *reportBuilder) finishChunk(now protocol.Time) bool {
	limit := min(now, b.to).Window() - retainedWindowCount
	if limit > b.releasedBelow+retainedWindowCount/2 {
		maps.DeleteFunc(b.windows, func(key windowKey, _ *windowState) bool { return key.window < limit })
		b.releasedBelow = limit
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
	periods := history.listShardPeriods()
	for key := range b.contracted {
		for _, period := range periods[key.tenant] {
			for _, gap := range gaps[period.shard.Group()] {
				b.markWindows(key, max(gap.First, period.First), min(gap.Last, period.Last))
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

func (b *reportBuilder) markWindows(key contractKey, first, last protocol.Window) {
	for window := first; window <= last; window++ {
		if _, row := b.getRow(windowKey{window, key.tenant, uint32(key.model)}); row != nil {
			row.Incomplete = true
		}
	}
}

func (b *reportBuilder) listContracts() []ContractReport {
	history, rows := b.log.control, map[contractKey][]*ReportRow{}
	for _, contract := range history.catalog.Plans.GetLatest().Contracts {
		if b.matches(contract.Tenant, contract.Model) {
			rows[contractKey{contract.Tenant, contract.Model}] = []*ReportRow{}
		}
	}
	for key, row := range b.rows {
		contract := contractKey{key.tenant, protocol.ModelID(key.model)}
		rows[contract] = append(rows[contract], row)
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
