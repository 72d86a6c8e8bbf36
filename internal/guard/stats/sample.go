package stats

import (
	"cmp"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// SliceWindowCount is the length of a timeSlice, and a divisor of its first window and of every History.Step.
const SliceWindowCount = 5

// timeSlice has the counts, not yet sampled, of the requests that arrived in SliceWindowCount windows.
type timeSlice struct {
	first protocol.Window
	// decisions is indexed by account. byTenant has the counts that may be logged long after the arrival.
	decisions []decisionCounts
	byTenant  map[protocol.TenantID]TenantCounts
	// misses may wrap around, since a delayed admission lowers a count.
	misses map[missKey]uint64
	// latency is by class, of the tickets that completed in the slice.
	latency [2]Histogram
}

type decisionCounts struct{ assured, conforming, bestEffort, refused uint32 }

type missKey struct {
	window  protocol.Window
	account uint32
	kind    MissKind
}

func (s *timeSlice) addDecision(account uint32, decision *record.Decision) {
	if missingCount := int(account) + 1 - len(s.decisions); missingCount > 0 {
		s.decisions = append(s.decisions, make([]decisionCounts, missingCount)...)
	}
	switch counts := &s.decisions[account]; {
	case decision.Cause != protocol.CodeNone:
		counts.refused++
	case decision.Class == protocol.Assured:
		counts.assured++
		if decision.Conforming {
			counts.conforming++
		}
	default:
		counts.bestEffort++
	}
}

// sampler is what a Collector has counted and TakeSample has not returned.
type sampler struct {
	slices map[protocol.Window]*timeSlice
	// last, unless nil, is an element of slices. It saves most lookups.
	last *timeSlice
	// next is the first window that no Sample covers, or 0 before an empty ledger's first entry.
	next protocol.Window
	// hasSkippedEntries is set if an entry before Collector.StartTime had counts.
	hasSkippedEntries bool
}

func getSliceStart(window protocol.Window) protocol.Window { return window - window%SliceWindowCount }

// selectSlice returns the slice of window, or nil if state's current entry is before StartTime.
func (c *Collector) selectSlice(state *ledger.Ledger, window protocol.Window) *timeSlice {
	if state.Time < c.StartTime {
		c.sampler.hasSkippedEntries = true
		return nil
	}
	s, first := &c.sampler, getSliceStart(window)
	if s.last == nil || s.last.first != first {
		if s.last = s.slices[first]; s.last == nil {
			s.last = &timeSlice{first: first, byTenant: map[protocol.TenantID]TenantCounts{}, misses: map[missKey]uint64{}}
			s.slices[first] = s.last
		}
	}
	return s.last
}

func (c *Collector) addTenantCounts(
	state *ledger.Ledger,
	window protocol.Window,
	tenant protocol.TenantID,
	added TenantCounts,
) {
	if slice := c.selectSlice(state, window); slice != nil {
		addCounts(slice.byTenant, tenant, added)
	}
}

func (c *Collector) addMisses(state *ledger.Ledger, key missKey, count uint64) {
	if count == 0 {
		return
	}
	if slice := c.selectSlice(state, key.window); slice != nil {
		slice.misses[key] += count
	}
}

// Sample is what a Collector has counted between two calls of TakeSample.
type Sample struct {
	// Windows follow those of the previous Sample, unless the replica has restored a snapshot. The counts
	// also include requests of earlier windows that were logged since.
	Windows coverage.Range
	// isFromFirstEntry is set if the Collector has counted every entry of the shard's log.
	isFromFirstEntry bool
	// gaps are the parts of checked that lack a gateway's counts. checked includes Windows.
	checked coverage.Range
	gaps    []coverage.Range
	parts   []samplePart
	misses  []Miss
}

// samplePart is the counts of a timeSlice.
type samplePart struct {
	first   protocol.Window
	latency *[2]Histogram
	rows    []tenantRow
}

type tenantRow struct {
	tenant protocol.TenantID
	TenantCounts
}

// EndReplay makes every later entry count, whatever StartTime is. No Sample covers the windows of the skipped ones.
func (c *Collector) EndReplay(state *ledger.Ledger) {
	if c.sampler.hasSkippedEntries {
		c.sampler.next = max(c.sampler.next, min(c.StartTime.Window(), state.Time.Window()+1))
	}
	c.StartTime, c.hasReplayEnded = 0, true
}

// SetStartTime sets StartTime, unless EndReplay has been called.
func (c *Collector) SetStartTime(start protocol.Time) {
	if !c.hasReplayEnded {
		c.StartTime = start
	}
}

// TakeSample removes and returns the counts of the slices that can get no more admissions.
// It returns nil if no slice has reached that state since its last call.
func (c *Collector) TakeSample(state *ledger.Ledger, gateways catalog.Gateways) *Sample {
	first, end := max(c.sampler.next, c.StartTime.Window()), getSliceStart(getFirstOpenWindow(state))
	if first == 0 || end <= first {
		return nil
	}
	sample := &Sample{Windows: coverage.Range{First: first, Last: end - 1}}
	sample.isFromFirstEntry = c.restoredAt == 0 && !c.sampler.hasSkippedEntries
	firstRetained := state.Time.Window() - WindowCount + 1
	sample.checked = coverage.Range{First: min(first, firstRetained), Last: end - 1}
	// Counts that are logged for a window before firstRetained find neither its admissions nor its coverage.
	sample.gaps = append(c.listUncounted(gateways, firstRetained, end-1),
		coverage.Range{First: sample.checked.First, Last: min(max(firstRetained, c.firstWindow), end) - 1})
	var decisions [][]decisionCounts
	for _, start := range slices.Sorted(maps.Keys(c.sampler.slices)) {
		if start < end {
			sample.addSlice(state, c.sampler.slices[start])
			decisions = append(decisions, c.sampler.slices[start].decisions)
			delete(c.sampler.slices, start)
		}
	}
	sample.misses = deleteAllowedMisses(sample.misses, countConforming(sample.misses, decisions))
	slices.SortFunc(sample.misses, func(a, b Miss) int { return cmp.Compare(a.window, b.window) })
	c.sampler.next, c.sampler.last = end, nil
	return sample
}

func (s *Sample) addSlice(state *ledger.Ledger, slice *timeSlice) {
	part, accounts := samplePart{first: slice.first, latency: &slice.latency}, state.GetAccounts()
	for index, counts := range slice.decisions {
		if counts != (decisionCounts{}) {
			part.rows = append(part.rows, tenantRow{accounts[index].Tenant, TenantCounts{
				Assured: uint64(counts.assured), BestEffort: uint64(counts.bestEffort), Refused: uint64(counts.refused),
			}})
		}
	}
	for key, count := range slice.misses {
		if count == 0 {
			continue
		}
		tenant := accounts[key.account].Tenant
		s.misses = append(s.misses, Miss{key, tenant, count})
		switch key.kind {
		case MissFloor:
			addCounts(slice.byTenant, tenant, TenantCounts{FloorMissed: count})
		case MissFloorUnknown:
			addCounts(slice.byTenant, tenant, TenantCounts{FloorUnknown: count})
		case MissDeadline:
			addCounts(slice.byTenant, tenant, TenantCounts{DeadlineMissed: count})
		}
	}
	for tenant, counts := range slice.byTenant {
		part.rows = append(part.rows, tenantRow{tenant, counts})
	}
	s.parts = append(s.parts, part)
}

// deleteAllowedMisses deletes the missed deadlines of each contract that P7 allows among its conforming admissions.
func deleteAllowedMisses(misses []Miss, conformingCounts map[uint32]uint64) []Miss {
	lateCounts := map[uint32]uint64{}
	for _, miss := range misses {
		if miss.kind == MissDeadline {
			lateCounts[miss.account] += miss.count
		}
	}
	return slices.DeleteFunc(misses, func(miss Miss) bool {
		return miss.kind == MissDeadline &&
			float64(lateCounts[miss.account]) <= maxMissRatio*float64(conformingCounts[miss.account])
	})
}

// countConforming returns the conforming admissions in decisions of each account that has one of misses.
func countConforming(misses []Miss, decisions [][]decisionCounts) map[uint32]uint64 {
	counts := map[uint32]uint64{}
	for _, miss := range misses {
		counts[miss.account] = 0
	}
	for account := range counts {
		for _, byAccount := range decisions {
			if int(account) < len(byAccount) {
				counts[account] += uint64(byAccount[account].conforming)
			}
		}
	}
	return counts
}
