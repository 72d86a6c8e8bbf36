package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	rollupVersion = 1

	windowsPerDay protocol.Window = 24 * 3600
)

// rollup is the bills and the contracts' counts of a range of one shard's entries. It depends on no other entry of the
// shard, and appendRollup combines those of adjacent ranges.
type rollup struct {
	lastTime protocol.Time // of the last entry
	// firstWindow and lastWindow bound the windows of the admissions and credits.
	firstWindow, lastWindow protocol.Window
	// firstCountedWindow is the earliest window that a gateway's Counts describes.
	firstCountedWindow protocol.Window
	// activeWindowCount is a lower bound of the count of windows that have an entry.
	activeWindowCount int64
	rows              map[rowKey]*rollupRow
	// open has the tickets that the range admits but does not close.
	open map[protocol.DecisionID]rollupTicket
	// earlierOutcomes has the outcomes of tickets that the range does not admit.
	earlierOutcomes []rollupOutcome
	// firstDecision is the ID of the first decision that addRecord has seen, or 0. It is not stored.
	firstDecision protocol.DecisionID
	// contracts is nil unless the filter has contracts.
	contracts *contractRollup
}

type rowKey struct {
	billKey
	pool protocol.ModelID
	day  int64
}

// rollupRow sums the closed tickets and the credits of one UTC day.
type rollupRow struct {
	usage           protocol.Usage
	firstWindow     protocol.Window
	lastOutcomeTime protocol.Time
}

type rollupTicket struct {
	billKey
	pool   protocol.ModelID // 0 for a credit
	window protocol.Window
}

type rollupOutcome struct {
	ticket  protocol.DecisionID
	time    protocol.Time
	outcome protocol.Outcome
}

var selectNone = filter{from: maxTime, to: maxTime}

// selectAll returns the filter of a stored rollup.
func selectAll(contracts *timeline) *filter {
	return &filter{from: minTime, to: maxTime, contracts: contracts}
}

func newRollup(selected *filter) *rollup {
	result := &rollup{firstWindow: maxTime.Window(), firstCountedWindow: maxTime.Window(),
		rows: map[rowKey]*rollupRow{},
		open: map[protocol.DecisionID]rollupTicket{}}
	if selected.contracts != nil {
		result.contracts = newContractRollup(selected)
	}
	return result
}

func (f *filter) selectsTicket(ticket rollupTicket) bool {
	model := protocol.ModelID(ticket.model)
	if f.contracts != nil {
		model = ticket.pool
	}
	return f.containsWindow(ticket.window) && f.matches(ticket.tenant, model)
}

// computeRollup returns the rollup of the admissions and credits of entries that selected matches.
// It passes each record to observeRecord, unless that is nil.
func computeRollup(
	group uint32,
	entries []wal.Entry,
	selected *filter,
	observeRecord func(record.Record),
) (*rollup, error) {
	result := newRollup(selected)
	var decoder record.Decoder
	for _, stored := range entries {
		source, err := newShardEntry(&decoder, group, stored)
		if err != nil {
			return nil, err
		}
		if result.lastTime != 0 && source.header.Time.Window() > result.lastTime.Window() {
			result.activeWindowCount++
		}
		result.lastTime = source.header.Time
		if result.contracts != nil {
			result.contracts.firstTime = cmp.Or(result.contracts.firstTime, result.lastTime)
		}
		for next := decoder.Next(); next != nil; next = decoder.Next() {
			if result.addRecord(next, selected); result.contracts != nil {
				result.contracts.addRecord(group, next, result.lastTime)
			}
			if observeRecord != nil {
				observeRecord(next)
			}
		}
		if err := decoder.Err(); err != nil {
			return nil, source.wrapError(err)
		}
	}
	return result, nil
}

func (r *rollup) addRecord(next record.Record, selected *filter) {
	switch next := next.(type) {
	case *record.Decision:
		r.firstDecision = cmp.Or(r.firstDecision, next.ID)
		attempt := &next.Attempt
		ticket := rollupTicket{
			billKey{attempt.Tenant, uint32(cmp.Or(attempt.Adapter, attempt.Model)), uint32(next.Class), attempt.Key},
			attempt.Model, attempt.Arrival.Window(),
		}
		if next.Cause == protocol.CodeNone && selected.selectsTicket(ticket) {
			r.includeWindows(ticket.window, ticket.window)
			r.open[next.ID] = ticket
		}
	case *record.Outcome:
		r.addOutcome(&rollupOutcome{next.Ticket, r.lastTime, next.Outcome})
	case *record.Counts:
		r.firstCountedWindow = min(r.firstCountedWindow, findFirstCountedWindow(&next.Counts))
	case *record.Credit:
		credit := rollupTicket{billKey{next.Key.Tenant(), uint32(next.Model), uint32(next.Class), 0}, 0, r.lastTime.Window()}
		if selected.selectsTicket(credit) {
			r.includeWindows(credit.window, credit.window)
			var reversal protocol.Usage
			reversal.Reverse(new(next.GetBill()))
			r.addUsage(credit, reversal, 0)
		}
	}
}

func findFirstCountedWindow(counts *protocol.Counts) protocol.Window {
	first := counts.From
	first = min(first, cmp.Or(counts.Uncounted.First, first), cmp.Or(counts.Unready.First, first))
	for _, shed := range counts.Shed {
		first = min(first, shed.Window)
	}
	for _, late := range counts.LateResponses {
		first = min(first, late.Window)
	}
	return first
}

func (r *rollup) includeWindows(first, last protocol.Window) {
	r.firstWindow, r.lastWindow = min(r.firstWindow, first), max(r.lastWindow, last)
}

func (r *rollup) addOutcome(outcome *rollupOutcome) {
	ticket, isOpen := r.open[outcome.ticket]
	if !isOpen {
		if r.firstDecision == 0 || outcome.ticket < r.firstDecision { // Otherwise its ticket is not selected.
			r.earlierOutcomes = append(r.earlierOutcomes, *outcome)
		}
		return
	}
	delete(r.open, outcome.ticket)
	var usage protocol.Usage
	usage.Add(&outcome.outcome)
	r.addUsage(ticket, usage, outcome.time)
	if r.contracts != nil && protocol.Class(ticket.class) == protocol.Assured {
		r.contracts.closeTicket(outcome)
	}
}

func (r *rollup) addUsage(ticket rollupTicket, usage protocol.Usage, outcomeTime protocol.Time) {
	key := rowKey{ticket.billKey, ticket.pool, int64(ticket.window / windowsPerDay)}
	row := r.rows[key]
	if row == nil {
		row = &rollupRow{firstWindow: ticket.window}
		r.rows[key] = row
	}
	row.usage.Merge(usage)
	row.firstWindow, row.lastOutcomeTime = min(row.firstWindow, ticket.window), max(row.lastOutcomeTime, outcomeTime)
}

// canUseRollup reports whether no bound of f divides a row of r, and r had the contracts of each selected window.
func (f *filter) canUseRollup(r *rollup) bool {
	first, last := r.firstWindow, r.lastWindow
	if r.contracts != nil {
		span, unknown := r.contracts.span, r.contracts.unknown
		if unknown != (protocol.WindowSpan{}) && unknown.First.Start() < f.to && unknown.Last.Start() >= f.from {
			return false
		} else if span != (protocol.WindowSpan{}) {
			first, last = min(first, span.First), max(last, span.Last)
		}
	}
	isOutsideRows := func(bound protocol.Time) bool {
		return bound <= first.Start() || bound > last.Start() || bound%windowsPerDay.Start() == 0
	}
	return isOutsideRows(f.from) && isOutsideRows(f.to)
}

// appendRollup adds what selected matches of next, the rollup of the following entries. It requires canUseRollup.
func (r *rollup) appendRollup(next *rollup, selected *filter) {
	r.lastTime = max(r.lastTime, next.lastTime)
	r.firstCountedWindow = min(r.firstCountedWindow, next.firstCountedWindow)
	r.activeWindowCount += next.activeWindowCount
	r.includeWindows(next.firstWindow, next.lastWindow)
	for index := range next.earlierOutcomes {
		r.addOutcome(&next.earlierOutcomes[index])
	}
	if r.contracts != nil {
		r.contracts.appendRollup(next.contracts)
	}
	for key, row := range next.rows {
		if ticket := (rollupTicket{key.billKey, key.pool, row.firstWindow}); selected.selectsTicket(ticket) {
			r.addUsage(ticket, row.usage, row.lastOutcomeTime)
		}
	}
	for id, ticket := range next.open {
		if selected.selectsTicket(ticket) {
			r.open[id] = ticket
		}
	}
}

func (t *rollupTicket) code(c *codec.Coder, baseWindow protocol.Window) {
	codec.Uint(c, &t.tenant)
	codec.Uint(c, &t.model)
	codec.Uint(c, &t.class)
	codec.Uint(c, &t.apiKey)
	codec.Uint(c, &t.pool)
	codec.Delta(c, &t.window, baseWindow)
}

// encodedRollup is a rollup with sorted slices, so that equal rollups have equal encodings.
type encodedRollup struct {
	*rollup
	sortedRows []encodedRow
	sortedOpen []encodedTicket
}

type encodedRow struct {
	rollupTicket
	usage           protocol.Usage
	lastOutcomeTime protocol.Time
}

type encodedTicket struct {
	id protocol.DecisionID
	rollupTicket
}

// Code implements codec.Codable.
func (e *encodedRollup) Code(c *codec.Coder) {
	codec.Version(c, rollupVersion)
	codec.Int(c, &e.lastTime)
	codec.Int(c, &e.firstWindow)
	codec.Int(c, &e.lastWindow)
	codec.Int(c, &e.firstCountedWindow)
	codec.Int(c, &e.activeWindowCount)
	codec.SliceFunc(c, &e.sortedRows, func(c *codec.Coder, row *encodedRow) {
		row.code(c, e.firstWindow)
		row.usage.Code(c)
		codec.Delta(c, &row.lastOutcomeTime, e.lastTime)
	})
	var previousID protocol.DecisionID
	codec.SliceFunc(c, &e.sortedOpen, func(c *codec.Coder, ticket *encodedTicket) {
		codec.Delta(c, &ticket.id, previousID)
		ticket.code(c, e.firstWindow)
		previousID = ticket.id
	})
	previousTime := e.lastTime
	codec.SliceFunc(c, &e.earlierOutcomes, func(c *codec.Coder, outcome *rollupOutcome) {
		codec.Delta(c, &outcome.ticket, previousID)
		codec.Delta(c, &outcome.time, previousTime)
		outcome.outcome.Code(c)
		previousID, previousTime = outcome.ticket, outcome.time
	})
}

// encode returns an EntryRange, for its checksum. Its entries are the bills and the contracts, which r must have.
func (r *rollup) encode(firstIndex, lastIndex uint64) []byte {
	encoded := encodedRollup{rollup: r}
	for key, row := range r.rows {
		encoded.sortedRows = append(encoded.sortedRows,
			encodedRow{rollupTicket{key.billKey, key.pool, row.firstWindow}, row.usage, row.lastOutcomeTime})
	}
	slices.SortFunc(encoded.sortedRows, func(a, b encodedRow) int {
		return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.model, b.model), cmp.Compare(a.class, b.class),
			cmp.Compare(a.apiKey, b.apiKey), cmp.Compare(a.pool, b.pool), cmp.Compare(a.window, b.window))
	})
	for _, id := range slices.Sorted(maps.Keys(r.open)) {
		encoded.sortedOpen = append(encoded.sortedOpen, encodedTicket{id, r.open[id]})
	}
	r.contracts.compact(r.lastTime)
	return EntryRange{firstIndex, lastIndex, []wal.Entry{
		{Index: lastIndex, Data: codec.Append(nil, &encoded)}, {Index: lastIndex, Data: codec.Append(nil, r.contracts)},
	}}.Encode()
}

// decodeRollup returns nil unless data is an intact rollup of this version, from firstIndex to lastIndex.
// It skips the contracts unless selected has some.
func decodeRollup(data []byte, firstIndex, lastIndex uint64, selected *filter) *rollup {
	content, err := DecodeEntryRange(data)
	encoded := encodedRollup{rollup: newRollup(selected)}
	if err != nil || content.FirstIndex != firstIndex || content.LastIndex != lastIndex || len(content.Entries) != 2 ||
		codec.Decode(content.Entries[0].Data, &encoded) != nil ||
		encoded.contracts != nil && codec.Decode(content.Entries[1].Data, encoded.contracts) != nil {
		return nil
	}
	for _, row := range encoded.sortedRows {
		encoded.addUsage(row.rollupTicket, row.usage, row.lastOutcomeTime)
	}
	for _, ticket := range encoded.sortedOpen {
		encoded.open[ticket.id] = ticket.rollupTicket
	}
	return encoded.rollup
}
