package audit

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A report and a rollup count with the same contractSums. Each of its values is a sum, whatever the order of the
// records, so those of adjacent ranges and of several shards can be added. What is not a sum, such as a missed floor,
// is derived when a window or a row is closed.

// maxReportRows bounds the memory of a report.
const maxReportRows = 5_000_000

// retainedWindowCount is the age until which a record is counted together with the admissions of its window.
const retainedWindowCount protocol.Window = 600

// windowKey has no padding, which makes it a faster map key.
type windowKey struct {
	window protocol.Window
	tenant protocol.TenantID
	model  uint32
}

func (k windowKey) getContractKey() contractKey {
	return contractKey{k.tenant, protocol.ModelID(k.model)}
}

type windowCounts struct {
	floor protocol.FloorCounts
	// The conforming tickets whose outcomes are on time, within the slot share and beyond it.
	withinShareOnTime, outsideShareOnTime uint64
	// lateCount is the part of those whose responses a gateway has reported as late.
	lateCount uint64
}

func (w *windowCounts) add(other *windowCounts) {
	w.floor.Add(other.floor)
	w.withinShareOnTime += other.withinShareOnTime
	w.outsideShareOnTime += other.outsideShareOnTime
	w.lateCount += other.lateCount
}

// windowState is one contract's window, while its requests may still be counted.
type windowState struct {
	row      *rowState
	contract *catalog.Contract
	windowCounts
	// isDetached marks a state that holds only one record, and so lacks the window's admissions.
	isDetached bool
}

// lateResponses counts the tickets whose outcomes are on time, but whose responses were late.
type lateResponses struct {
	count, conformingCount, outsideShareCount uint64
	// lacksShares is set if it is unknown whether some were beyond the slot share.
	lacksShares bool
}

func (l *lateResponses) add(other *lateResponses) {
	l.count += other.count
	l.conformingCount += other.conformingCount
	l.outsideShareCount += other.outsideShareCount
	l.lacksShares = l.lacksShares || other.lacksShares
}

type rowState struct {
	ReportRow
	late lateResponses
}

type contractSums struct {
	selected *filter
	timeline *timeline
	interval protocol.Window
	// retainedUntil stops the ageing of windows. A bounded report so counts late records of its last ones exactly.
	retainedUntil protocol.Time
	// windows has nil for a key without a contract.
	windows map[windowKey]*windowState
	rows    map[windowKey]*rowState
	// span bounds the windows that have a row, and unknown those that were looked up but are not known to timeline.
	span, unknown protocol.WindowSpan
}

func newContractSums(selected *filter, contracts *timeline, interval protocol.Window) *contractSums {
	return &contractSums{selected: selected, timeline: contracts, interval: interval, retainedUntil: maxTime,
		windows: map[windowKey]*windowState{}, rows: map[windowKey]*rowState{}}
}

func (s *contractSums) isOverLimit() bool { return len(s.rows) > maxReportRows }

// getFirstRetainedWindow returns the first window whose state takes a record that is logged at now.
func (s *contractSums) getFirstRetainedWindow(now protocol.Time) protocol.Window {
	return min(now, s.retainedUntil).Window() - retainedWindowCount
}

// newWindow returns an empty state of key, or nil if it has no selected contract.
func (s *contractSums) newWindow(key windowKey) *windowState {
	if !s.selected.containsWindow(key.window) || !s.selected.matches(key.tenant, protocol.ModelID(key.model)) {
		return nil
	}
	if !s.timeline.isKnown(key.window) {
		s.unknown.Extend(protocol.WindowSpan{First: key.window, Last: key.window})
	}
	contract, _ := s.timeline.findHistory(key.getContractKey()).findContract(key.window)
	if contract == nil || s.isOverLimit() && s.selected.contracts == nil { // A rollup must have every row.
		return nil
	}
	s.span.Extend(protocol.WindowSpan{First: key.window, Last: key.window})
	key.window -= key.window % s.interval
	row := s.rows[key]
	if row == nil {
		row = &rowState{ReportRow: ReportRow{Window: key.window, FloorRPS: contract.FloorRPS,
			ReservedRPS: contract.ReservedRPS, FloorTokens: contract.FloorTokens, ReservedTokens: contract.ReservedTokens}}
		s.rows[key] = row
	}
	row.FloorRPS = min(row.FloorRPS, contract.FloorRPS)
	row.ReservedRPS = min(row.ReservedRPS, contract.ReservedRPS)
	row.FloorTokens = min(row.FloorTokens, contract.FloorTokens)
	row.ReservedTokens = min(row.ReservedTokens, contract.ReservedTokens)
	return &windowState{row: row, contract: contract}
}

// getWindow returns the retained state of key, or nil if it has no selected contract.
func (s *contractSums) getWindow(key windowKey) *windowState {
	state, found := s.windows[key]
	if !found {
		state = s.newWindow(key)
		s.windows[key] = state
	}
	return state
}

// updateWindow passes update the retained state of key or a detached one, if key has a contract.
func (s *contractSums) updateWindow(key windowKey, isRetained bool, update func(*windowState)) {
	if isRetained {
		if state := s.getWindow(key); state != nil {
			update(state)
		}
	} else if state := s.newWindow(key); state != nil {
		state.isDetached = true
		update(state)
		state.close()
	}
}

// closeWindows adds the windows that isClosed selects to their rows.
func (s *contractSums) closeWindows(isClosed func(windowKey) bool) {
	for key, state := range s.windows {
		if isClosed(key) {
			if delete(s.windows, key); state != nil {
				state.close()
			}
		}
	}
}

func (w *windowState) close() {
	floorRPS := w.contract.GetInFloorLimit()
	w.row.FloorMissed += w.floor.GetMissedCount(floorRPS)
	w.row.FloorUnknown += w.floor.GetUnknownCount(floorRPS)
	if w.lateCount > w.withinShareOnTime+w.outsideShareOnTime { // Some were counted in a detached state.
		w.row.late.lacksShares = true
		return
	}
	// A gateway does not know which late tickets were beyond the slot share, so the row has the fewest that were.
	outsideCount := w.lateCount - min(w.lateCount, w.withinShareOnTime)
	w.row.late.outsideShareCount += outsideCount
	w.row.Incomplete = w.row.Incomplete || min(w.lateCount, w.outsideShareOnTime) > outsideCount
}

// close moves the late responses from OnTime to Late. All windows of the row must be closed.
func (r *rowState) close() *ReportRow {
	if r.late.count > r.OnTime || r.late.conformingCount > r.ConformingOnTime { // A restore can lose their outcomes.
		r.Incomplete = true
		return &r.ReportRow
	}
	r.OnTime -= r.late.count
	r.Late += r.late.count
	r.ConformingOnTime -= r.late.conformingCount
	r.ConformingMissed += r.late.conformingCount
	r.OutsideShareMissed += r.late.outsideShareCount
	r.Incomplete = r.Incomplete || r.late.lacksShares && r.OutsideShare > 0
	return &r.ReportRow
}

func (r *request) getWindowKey() windowKey {
	return windowKey{r.arrival.Window(), r.tenant, uint32(r.model)}
}

// addDecision counts an admission, or a refusal with that cause.
func (s *contractSums) addDecision(ticket *request, cause protocol.Code, now protocol.Time) {
	key := ticket.getWindowKey()
	s.updateWindow(key, key.window >= s.getFirstRetainedWindow(now), func(state *windowState) {
		if cause == protocol.CodeRequestIDConflict || cause == protocol.CodeRequestIDExpired {
			return
		}
		state.floor.Add(state.contract.CountDecision(ticket.size, cause, ticket.class))
		if state.row.Offered++; cause != protocol.CodeNone {
			state.row.Refused++
			return
		}
		state.row.Admitted++
		if ticket.class == protocol.Assured {
			state.row.Assured++
			state.row.Open++
		}
		if ticket.conforming {
			state.row.Conforming++
		}
	})
}

// addOutcome counts the outcome of an assured ticket.
func (s *contractSums) addOutcome(ticket *request, outcome *protocol.Outcome, now protocol.Time) {
	key := ticket.getWindowKey()
	s.updateWindow(key, key.window >= s.getFirstRetainedWindow(now), func(state *windowState) {
		timeliness := outcome.GetTimeliness(outcome.GetLatency(ticket.arrival, now), state.contract.Deadline)
		state.row.Open--
		state.row.Add(state.contract.CountTokens(ticket.size, outcome))
		switch timeliness {
		case protocol.OnTime:
			state.addOnTime(ticket)
		case protocol.Late:
			state.row.Late++
		case protocol.Failed, protocol.Invalid:
			state.row.Failed++
		case protocol.Cancelled:
			state.row.Cancelled++
		}
		if ticket.conforming {
			state.addConforming(ticket, timeliness.IsMiss())
		}
	})
}

func (w *windowState) addOnTime(ticket *request) {
	if w.row.OnTime++; !ticket.conforming {
		return
	}
	w.row.ConformingOnTime++
	if w.isOutsideShare(ticket) {
		w.outsideShareOnTime++
	} else {
		w.withinShareOnTime++
	}
}

// addOpenTicket counts a ticket without an outcome in a log that ends at lastTime.
func (s *contractSums) addOpenTicket(ticket *request, lastTime protocol.Time) {
	if state := s.getWindow(ticket.getWindowKey()); state != nil && ticket.conforming {
		mayHaveToken := ticket.stream && !ticket.isLateStream
		state.addConforming(ticket, !mayHaveToken && lastTime.Sub(ticket.arrival) > state.contract.Deadline)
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

// isRetained reports whether a gateway's count of key, which group logs at now, meets the window's admissions.
func (s *contractSums) isRetained(group uint32, key windowKey, now protocol.Time) bool {
	return key.window >= s.getFirstRetainedWindow(now) && !s.timeline.isFormerShard(group, key.tenant, key.window)
}

// addGatewayCounts counts the sheds and late responses of a record of group.
func (s *contractSums) addGatewayCounts(group uint32, counts *protocol.Counts, now protocol.Time) {
	for _, shed := range counts.Shed {
		if shed.Model != 0 {
			s.addShed(group, &shed, shed.Model, now)
			continue
		}
		for _, history := range s.timeline.contracts[shed.Tenant] {
			s.addShed(group, &shed, history.model, now)
		}
	}
	for _, late := range counts.LateResponses {
		key := windowKey{late.Window, late.Tenant, uint32(late.Model)}
		s.updateWindow(key, s.isRetained(group, key, now), func(state *windowState) {
			if late.IsUnconfirmed {
				state.row.Incomplete = true
				return
			}
			if state.row.late.count += uint64(late.Count); late.Conforming {
				state.row.late.conformingCount += uint64(late.Count)
				state.lateCount += uint64(late.Count)
			}
		})
	}
}

func (s *contractSums) addShed(group uint32, shed *protocol.Shed, model protocol.ModelID, now protocol.Time) {
	key := windowKey{shed.Window, shed.Tenant, uint32(model)}
	s.updateWindow(key, s.isRetained(group, key, now), func(state *windowState) {
		offeredCount, floor := state.contract.CountShed(shed)
		if state.isDetached {
			floor = protocol.FloorCounts{Unconfirmed: floor.Eligible + floor.Unconfirmed}
		}
		state.floor.Add(floor)
		state.row.Offered += offeredCount
		state.row.Shed += offeredCount
		state.row.Unconfirmed += uint64(shed.Count) - offeredCount
		state.row.Incomplete = state.row.Incomplete || shed.Model == 0 || shed.MayBeDuplicate || floor.Unconfirmed > 0
	})
}

// markIncomplete marks the rows of the windows from first to last in which key has a contract.
func (s *contractSums) markIncomplete(key contractKey, first, last protocol.Window) {
	history := s.timeline.findHistory(key)
	for window := first; window <= last && !s.isOverLimit(); {
		state := s.newWindow(windowKey{window, key.tenant, uint32(key.model)})
		_, end := history.findContract(window)
		if state != nil {
			state.row.Incomplete, end = true, min(end, state.row.Window+s.interval)
		}
		window = end
	}
}

// addSums adds what s selects of other, whose interval is the same. No bound of the selection may divide a row of it.
func (s *contractSums) addSums(other *contractSums) {
	s.span.Extend(other.span)
	s.unknown.Extend(other.unknown)
	for key, added := range other.rows {
		first, last := max(key.window, other.span.First), min(key.window+s.interval-1, other.span.Last)
		if last.Start() < s.selected.from || first.Start() >= s.selected.to ||
			!s.selected.matches(key.tenant, protocol.ModelID(key.model)) {
			continue
		}
		row := s.rows[key]
		if row == nil {
			row = &rowState{ReportRow: ReportRow{Window: key.window}}
			s.rows[key] = row
		}
		row.add(&added.Counts)
		row.late.add(&added.late)
	}
	for key, added := range other.windows {
		if added == nil || !s.selected.containsWindow(key.window) {
			continue
		}
		if state := s.getWindow(key); state != nil {
			state.add(&added.windowCounts)
		}
	}
}
