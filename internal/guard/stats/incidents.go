package stats

import (
	"cmp"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

const (
	// MaxIncidentCount bounds the incidents of an IncidentLog, and its gaps.
	MaxIncidentCount = 500
	// MaxIncidentGap is the greatest difference between two consecutive windows with misses of one Incident.
	MaxIncidentGap = 3
	// maxIncidentTenants is the count of tenants that an Incident keeps between samples.
	maxIncidentTenants = 64
)

// MissKind selects the FloorMissed, FloorUnknown or DeadlineMissed of Counts.
type MissKind uint8

// The kinds.
const (
	MissFloor MissKind = iota
	MissFloorUnknown
	MissDeadline
)

// Miss counts the requests of one contract, window of arrival and kind.
type Miss struct {
	missKey
	tenant protocol.TenantID
	count  uint64
}

// Incident is a run of misses of one kind, from the first request's window of arrival to the last one's.
type Incident struct {
	Kind  MissKind        `json:"kind"`
	First protocol.Window `json:"first"`
	Last  protocol.Window `json:"last"`
	Count uint64          `json:"count"`
	// Tenants has the counts of the tenants with the most misses.
	Tenants map[protocol.TenantID]uint64 `json:"tenants"`
	// IsIncomplete is set by IncidentLog.ListIncidents if Count may be too low.
	IsIncomplete bool `json:"incomplete,omitzero"`
}

func (i *Incident) isNear(first, last protocol.Window) bool {
	return first <= i.Last+MaxIncidentGap && i.First <= last+MaxIncidentGap
}

// ListTenants returns at most maxCount of Tenants, those with the most misses first.
func (i *Incident) ListTenants(maxCount int) []protocol.TenantID {
	tenants := slices.SortedFunc(maps.Keys(i.Tenants), func(a, b protocol.TenantID) int {
		return cmp.Or(cmp.Compare(i.Tenants[b], i.Tenants[a]), cmp.Compare(a, b))
	})
	return tenants[:min(len(tenants), maxCount)]
}

// copyIncident returns a copy that has at most maxTenants tenants.
func (i *Incident) copyIncident(maxTenants int) Incident {
	copied := *i
	copied.Tenants = map[protocol.TenantID]uint64{}
	for _, tenant := range i.ListTenants(maxTenants) {
		copied.Tenants[tenant] = i.Tenants[tenant]
	}
	return copied
}

// MergeIncidents joins the incidents of one kind that are at most MaxIncidentGap apart, and orders them by First.
// It modifies incidents.
func MergeIncidents(incidents []Incident) (merged []Incident) {
	slices.SortStableFunc(incidents, func(a, b Incident) int { return cmp.Compare(a.First, b.First) })
	lastIndexes := map[MissKind]int{}
	for _, next := range incidents {
		index, found := lastIndexes[next.Kind]
		if !found || !merged[index].isNear(next.First, next.Last) {
			lastIndexes[next.Kind] = len(merged)
			merged = append(merged, next)
			continue
		}
		target := &merged[index]
		target.Last, target.Count = max(target.Last, next.Last), target.Count+next.Count
		target.IsIncomplete = target.IsIncomplete || next.IsIncomplete
		for tenant, count := range next.Tenants {
			target.Tenants[tenant] += count
		}
	}
	return merged
}

// IncidentLog has the newest incidents of one shard, and the windows whose counts are incomplete.
type IncidentLog struct {
	incidents []Incident
	gaps      []coverage.Range
	// Since is the window from which the log has every incident. It is 0 if it has all of the shard.
	Since protocol.Window
	// next is the window after those of the last sample, or 0.
	next protocol.Window
}

// AddSample adds the misses of sample, and replaces the gaps that it has checked again.
func (l *IncidentLog) AddSample(sample *Sample) {
	if l.next == 0 {
		if l.next = sample.Windows.First; !sample.isFromFirstEntry {
			l.Since = l.next
		}
	}
	l.gaps = coverage.MergeRanges(coverage.ClipRanges(slices.Concat(
		coverage.ClipRanges(l.gaps, coverage.Range{Last: sample.checked.First - 1}),
		sample.gaps,
		[]coverage.Range{{First: l.next, Last: sample.Windows.First - 1}}, // Skipped by a snapshot.
	), coverage.Range{Last: sample.Windows.Last}))
	if len(l.gaps) > MaxIncidentCount {
		excessCount := len(l.gaps) - MaxIncidentCount
		l.gaps[excessCount].First = l.gaps[0].First
		l.gaps = slices.Delete(l.gaps, 0, excessCount)
	}
	l.next = sample.Windows.Last + 1
	if len(sample.misses) == 0 {
		return
	}
	lastIndexes := map[MissKind]int{}
	for _, miss := range sample.misses {
		index, found := lastIndexes[miss.kind]
		if !found || !l.incidents[index].isNear(miss.window, miss.window) {
			index = len(l.incidents)
			lastIndexes[miss.kind] = index
			l.incidents = append(l.incidents,
				Incident{Kind: miss.kind, First: miss.window, Tenants: map[protocol.TenantID]uint64{}})
		}
		target := &l.incidents[index]
		target.Last, target.Count = miss.window, target.Count+miss.count
		target.Tenants[miss.tenant] += miss.count
	}
	l.incidents = MergeIncidents(l.incidents)
	for len(l.incidents) > MaxIncidentCount {
		oldest := slices.MinFunc(l.incidents, func(a, b Incident) int { return cmp.Compare(a.Last, b.Last) })
		l.incidents = slices.DeleteFunc(l.incidents, func(incident Incident) bool { return incident.Last == oldest.Last })
		l.Since = max(l.Since, oldest.Last+1)
	}
	for index := range l.incidents {
		if incident := &l.incidents[index]; len(incident.Tenants) > maxIncidentTenants {
			*incident = incident.copyIncident(maxIncidentTenants)
		}
	}
}

// HasGap reports whether a window from first to last lacks counts.
func (l *IncidentLog) HasGap(first, last protocol.Window) bool {
	return slices.ContainsFunc(l.gaps, func(gap coverage.Range) bool { return gap.First <= last && first <= gap.Last })
}

// ListIncidents returns copies of the incidents that end in window first or later, with maxTenants tenants each.
func (l *IncidentLog) ListIncidents(first protocol.Window, maxTenants int) []Incident {
	incidents := []Incident{}
	for index := range l.incidents {
		incident := &l.incidents[index]
		if incident.Last < first {
			continue
		}
		copied := incident.copyIncident(maxTenants)
		copied.IsIncomplete = incident.First < l.Since || l.HasGap(incident.First-1, incident.Last+1) ||
			incident.Kind == MissFloor && slices.ContainsFunc(l.incidents, func(other Incident) bool {
				return other.Kind == MissFloorUnknown && other.isNear(incident.First, incident.Last)
			})
		incidents = append(incidents, copied)
	}
	return incidents
}
