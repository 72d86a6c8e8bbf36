package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	maxEvents = 500
	// maxObservedLag is the count of unapplied entries beyond which a replica's state describes the past.
	maxObservedLag = 1000
	// maxEventGap is the longest time between two observations of a condition that belong to one event.
	maxEventGap = 3 * conditionInterval
)

// Event is a condition that a guard observed from Start to End.
type Event struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Condition
}

// Condition is a state or a change of the cluster. Text is the same on every guard that observes it.
type Condition struct {
	Text      string `json:"text"`
	IsProblem bool   `json:"problem"`
	// IsChange marks a change, which has no duration.
	IsChange bool `json:"change,omitzero"`
}

// eventLog has the events of one guard, in the order of their starts.
type eventLog struct {
	events []Event
	// since is the time from which events is complete, or zero before the first observation.
	since time.Time
}

func (l *eventLog) recordConditions(now time.Time, conditions []Condition) {
	l.since = cmp.Or(l.since, now)
	for _, condition := range conditions {
		index := slices.IndexFunc(l.events, func(event Event) bool {
			return now.Sub(event.End) <= maxEventGap && event.Condition == condition
		})
		if index >= 0 {
			l.events[index].End = now
			continue
		}
		if len(l.events) == maxEvents {
			oldest := slices.MinFunc(l.events, func(a, b Event) int { return a.End.Compare(b.End) })
			index := slices.Index(l.events, oldest)
			l.events, l.since = slices.Delete(l.events, index, index+1), oldest.End
		}
		l.events = append(l.events, Event{now, now, condition})
	}
}

// listEvents returns the events that ended after start, and the time from which that list is complete.
func (l *eventLog) listEvents(start, now time.Time) ([]Event, time.Time) {
	events := slices.DeleteFunc(slices.Clone(l.events), func(event Event) bool { return event.End.Before(start) })
	return events, slices.MaxFunc([]time.Time{start, cmp.Or(l.since, now)}, time.Time.Compare)
}

// mergeEvents joins several guards' observations of one event, and returns the newest first.
func mergeEvents(events []Event) []Event {
	slices.SortFunc(events, func(a, b Event) int { return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Text, b.Text)) })
	merged, lastIndexes := []Event{}, map[Condition]int{}
	for _, event := range events {
		if index, found := lastIndexes[event.Condition]; !found || event.Start.Sub(merged[index].End) > maxEventGap {
			lastIndexes[event.Condition] = len(merged)
			merged = append(merged, event)
		} else if event.End.After(merged[index].End) {
			merged[index].End = event.End
		}
	}
	slices.Reverse(merged)
	return merged
}

// describeIncident returns the event from the start of the incident's first window to the end of its last.
func describeIncident(current *catalog.Catalog, incident *stats.Incident) Event {
	prefix, class, verb, result := "", "in-floor", "were", "not admitted"
	noun := "requests"
	if incident.Count == 1 {
		noun, verb = "request", "was"
	}
	if incident.IsIncomplete {
		prefix = "at least "
	}
	switch incident.Kind {
	case stats.MissFloorUnknown:
		prefix, class, verb, result = "", "refused", "may have been", "in-floor"
	case stats.MissDeadline:
		class, result = "conforming", "late or failed"
	case stats.MissFloor:
	}
	var names []string
	for _, id := range incident.ListTenants(maxMissedTenants) {
		if tenant := current.GetTenant(id); tenant != nil {
			names = append(names, tenant.Name)
		}
	}
	text := fmt.Sprintf("%s%d %s %s %s %s; most affected: %s",
		prefix, incident.Count, class, noun, verb, result, strings.Join(names, ", "))
	return Event{incident.First.Start().UTC(), (incident.Last + 1).Start().UTC(),
		Condition{Text: text, IsProblem: incident.Kind != stats.MissFloorUnknown}}
}

// conditionObserver remembers what it needs to observe changes.
type conditionObserver struct {
	terms       map[uint32]uint64
	liveWorkers map[protocol.ModelID]uint64
	// silentCounts has the count of shards that lack a gateway's counts, out of shardCount.
	silentCounts map[protocol.Incarnation]int
	shardCount   int
	conditions   []Condition
}

func (o *conditionObserver) addCondition(isProblem bool, format string, arguments ...any) {
	o.conditions = append(o.conditions, Condition{Text: fmt.Sprintf(format, arguments...), IsProblem: isProblem})
}

func (o *conditionObserver) addChange(format string, arguments ...any) {
	o.conditions = append(o.conditions, Condition{Text: fmt.Sprintf(format, arguments...), IsChange: true})
}

// listConditions asks no other guard, so that an idle cluster has no traffic for it.
func (o *conditionObserver) listConditions(node *guard.Node) []Condition {
	current := node.GetCatalog()
	if o.terms == nil {
		o.terms, o.liveWorkers = map[uint32]uint64{}, map[protocol.ModelID]uint64{}
	}
	o.conditions, o.silentCounts, o.shardCount = nil, map[protocol.Incarnation]int{}, 0
	if !node.IsCatalogFresh() {
		o.addCondition(true, "%s has no contact with a majority of guards", getMemberName(current, node.GetMemberID()))
		return o.conditions
	}
	for _, number := range listGroupNumbers(current) {
		if group := node.GetGroup(number); group != nil {
			o.observeGroup(node, current, number, group.GetStatus())
		}
	}
	for _, gateway := range current.Gateways {
		if count := o.silentCounts[gateway.Incarnation]; count > 0 && count == o.shardCount {
			o.addCondition(true, "gateway %q sends no counts", gateway.Name)
		}
	}
	for _, model := range current.Models {
		if model.GetShortfallRPS() > 0 {
			o.addCondition(true, "model %q has a shortfall", model.Name)
		}
		if previous, found := o.liveWorkers[model.ID]; model.LiveWorkers < previous {
			o.addChange("model %q lost live workers", model.Name)
		} else if found && model.LiveWorkers > previous {
			o.addChange("model %q gained live workers", model.Name)
		}
		o.liveWorkers[model.ID] = model.LiveWorkers
	}
	return o.conditions
}

func (o *conditionObserver) observeGroup(
	node *guard.Node,
	current *catalog.Catalog,
	number uint32,
	status replication.Status,
) {
	name := protocol.GetGroupName(number)
	if status.Recovering {
		return
	} else if status.Leader == 0 {
		o.addCondition(true, "%s has no leader", name)
		return
	}
	if previous := o.terms[number]; previous != 0 && status.Term > previous {
		o.addChange("%s: %s became the leader", name, getMemberName(current, status.Leader))
	}
	o.terms[number] = status.Term
	for _, replica := range status.Replicas {
		if replica.State == replication.StateDown || replica.State == replication.StateRecovering {
			o.addCondition(true, "guard %q is %s", getMemberName(current, replica.ID), replica.State)
		}
	}
	if shard := getShard(current, number); shard != nil && status.Applied+maxObservedLag >= status.Commit {
		hasLostAllLearners := node.HasLostAllLearners(shard.ID)
		if node.IsLeading(shard.ID) {
			for _, link := range node.ListLearners(shard.ID) {
				if !link.IsConnected {
					o.addCondition(false, "learner %q is down", link.Address)
				}
			}
		}
		node.ReadShardStats(shard.ID, func(counts *stats.Collector, _ *ledger.Ledger) {
			if counts.LearnerFallback || hasLostAllLearners {
				o.addCondition(false, "%s: the learner is in fallback", name)
			}
			o.shardCount++
			for _, incarnation := range counts.ListSilentGateways(current.Gateways, node.Now().Window()) {
				o.silentCounts[incarnation]++
			}
		})
	}
}
