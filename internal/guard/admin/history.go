package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	historyPath = "/v1/history"
	// conditionInterval is the time between two observations of the conditions, and sampleInterval of the counts.
	conditionInterval = time.Second
	sampleInterval    = stats.SliceWindowCount * time.Second
	// maxSampleLag is how far the samples of a current replica may be behind those of another.
	maxSampleLag = 20 * time.Second
	// maxMissedTenants is the count of tenants that the event of an incident names.
	maxMissedTenants = 5
)

// historySteps has the length of an interval for each value of the query parameter range.
var historySteps = map[string]time.Duration{
	"1h":  time.Hour / stats.IntervalCount,
	"24h": 24 * time.Hour / stats.IntervalCount,
}

// History is the body of GET /v1/history?range=1h|24h&tenant=NAME. Each guard keeps it in memory, and the answer
// combines those that are reachable. Bills and reports come from the audit log.
type History struct {
	// Time is the answering guard's, which also advances without a majority.
	Time        time.Time `json:"time"`
	StepSeconds int64     `json:"step_seconds"`
	// Shards omits each shard of which no replica answered.
	Shards []ShardHistory `json:"shards"`
	// Events are the newest first, and complete from EventsSince on.
	Events      []Event   `json:"events"`
	EventsSince time.Time `json:"events_since"`
}

// ShardHistory is one replica's intervals, the oldest first.
type ShardHistory struct {
	ID        int               `json:"id"`
	Intervals []HistoryInterval `json:"intervals"`
	// Incidents are complete from IncidentsSince on, which a guard of 0.4.0 omits.
	// Only the answer to another guard has them; any other has them in History.Events.
	Incidents      []stats.Incident `json:"incidents,omitempty"`
	IncidentsSince time.Time        `json:"incidents_since"`
	// SampledAt is the cluster time of the replica at its last sample.
	SampledAt time.Time `json:"sampled_at"`
	// SampleCount is the count of the replica's samples since its start.
	SampleCount int `json:"sample_count"`
}

// HistoryInterval is a stats.Interval.
type HistoryInterval struct {
	Start   int64              `json:"start"`
	Seconds float64            `json:"seconds"`
	Total   stats.TenantCounts `json:"total"`
	// Tenant is null if the counts of the query's tenant are unknown.
	Tenant *stats.TenantCounts `json:"tenant"`
	// Latency holds the leading bucket counts of completed requests, by class.
	Latency    map[string][]uint64 `json:"latency"`
	Incomplete bool                `json:"incomplete,omitzero"`
}

// shardRecord is the history of one local replica.
type shardRecord struct {
	byRange     map[string]*stats.History
	incidents   stats.IncidentLog
	sampledAt   protocol.Time
	sampleCount int
}

// historyRecorder keeps what this guard has observed.
type historyRecorder struct {
	mutex  sync.Mutex
	shards map[protocol.ShardID]*shardRecord
	events eventLog
}

// run observes node until ctx is cancelled.
func (h *historyRecorder) run(ctx context.Context, node *guard.Node) {
	for !node.IsCatalogFresh() { // Until then the guard does not know the cluster's time.
		if !wait.Sleep(ctx, conditionInterval) {
			return
		}
	}
	conditionTicks, sampleTicks := time.Tick(conditionInterval), time.Tick(sampleInterval)
	var observer conditionObserver
	for {
		select {
		case <-ctx.Done():
			return
		case <-conditionTicks:
			conditions := observer.listConditions(node)
			h.mutex.Lock()
			h.events.recordConditions(node.Now().UTC(), conditions)
			h.mutex.Unlock()
		case <-sampleTicks:
			current := node.GetCatalog()
			for _, shard := range current.Shards {
				h.sampleShard(node, current, shard.ID)
			}
		}
	}
}

func (h *historyRecorder) sampleShard(node *guard.Node, current *catalog.Catalog, shard protocol.ShardID) {
	var sample *stats.Sample
	var sampledAt protocol.Time
	node.ReadShardStats(shard, func(counts *stats.Collector, state *ledger.Ledger) {
		sample, sampledAt = counts.TakeSample(state, current.Gateways), state.Time
	})
	if sample == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	record := h.shards[shard]
	if record == nil {
		record = &shardRecord{byRange: map[string]*stats.History{}}
		for name, step := range historySteps {
			record.byRange[name] = &stats.History{Step: step}
		}
		h.shards[shard] = record
	}
	record.sampledAt = sampledAt
	record.sampleCount++
	record.incidents.AddSample(sample)
	for _, history := range record.byRange {
		history.AddSample(sample)
	}
}

// buildHistory returns this guard's own history. tenant may be nil.
func (h *historyRecorder) buildHistory(now protocol.Time, rangeName string, tenant *catalog.Tenant) *History {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	step := historySteps[rangeName]
	start := now.Add(-stats.IntervalCount * step)
	history := &History{Time: now.UTC(), StepSeconds: int64(step.Seconds())}
	history.Events, history.EventsSince = h.events.listEvents(start.UTC(), now.UTC())
	for id, record := range h.shards {
		shard := ShardHistory{ID: int(id), SampledAt: record.sampledAt.UTC(), SampleCount: record.sampleCount,
			Intervals: []HistoryInterval{}, IncidentsSince: record.incidents.Since.Start().UTC(),
			Incidents: record.incidents.ListIncidents(start.Window(), maxMissedTenants)}
		for index := range record.byRange[rangeName].Intervals {
			if interval := &record.byRange[rangeName].Intervals[index]; interval.Start >= start {
				converted := convertInterval(interval, tenant)
				converted.Incomplete = record.incidents.HasGap(interval.Windows.First, interval.Windows.Last)
				shard.Intervals = append(shard.Intervals, converted)
			}
		}
		history.Shards = append(history.Shards, shard)
	}
	return history
}

func convertInterval(interval *stats.Interval, tenant *catalog.Tenant) HistoryInterval {
	converted := HistoryInterval{Start: int64(interval.Start.Window()), Seconds: interval.Duration.Seconds(),
		Total: interval.Total, Latency: map[string][]uint64{}}
	if tenant != nil {
		if counts, isKept := interval.Tenants[tenant.ID]; isKept || !interval.IsTruncated {
			converted.Tenant = &counts
		}
	}
	for class := range interval.Latency {
		buckets := interval.Latency[class].Buckets[:]
		for len(buckets) > 0 && buckets[len(buckets)-1] == 0 {
			buckets = buckets[:len(buckets)-1]
		}
		converted.Latency[protocol.Class(class).String()] = append([]uint64{}, buckets...)
	}
	return converted
}

// getHistory asks every guard, because the one that an incident has restarted knows the least about it.
func (s *server) getHistory(ctx context.Context, r *request) (any, error) {
	current, query := s.node.GetCatalog(), r.URL.Query()
	if historySteps[query.Get("range")] == 0 {
		return nil, &Error{http.StatusBadRequest, "the query parameter range must be 1h or 24h"}
	}
	tenant := current.FindTenant(query.Get("tenant"))
	histories := []*History{s.history.buildHistory(s.node.Now(), query.Get("range"), tenant)}
	if r.Header.Get(forwardedHeader) != "" {
		return histories[0], nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range listMembers(current) {
		if member.ID != s.node.GetMemberID() {
			remote := new(History)
			histories = append(histories, remote)
			calls.Go(func() {
				call := apiCall{method: http.MethodGet, path: r.URL.RequestURI(), result: remote}
				if s.peers.send(ctx, "https://"+member.AdminAddress, r.token, call) != nil {
					*remote = History{}
				}
			})
		}
	}
	calls.Wait()
	return mergeHistories(current, histories), nil
}

// mergeHistories takes each shard from one replica, since the replicas' samples end at different entries: the one
// with the most samples among those that are current.
func mergeHistories(current *catalog.Catalog, histories []*History) *History {
	merged := &History{
		Time:        histories[0].Time,
		StepSeconds: histories[0].StepSeconds,
		Shards:      []ShardHistory{},
		EventsSince: histories[0].EventsSince,
	}
	replicas := map[int][]ShardHistory{}
	for _, history := range histories {
		merged.Events = append(merged.Events, history.Events...)
		if history.StepSeconds != 0 && history.EventsSince.Before(merged.EventsSince) {
			merged.EventsSince = history.EventsSince
		}
		for _, shard := range history.Shards {
			replicas[shard.ID] = append(replicas[shard.ID], shard)
		}
	}
	var incidents []stats.Incident
	for _, id := range slices.Sorted(maps.Keys(replicas)) {
		shard := selectReplica(replicas[id])
		if since := cmp.Or(shard.IncidentsSince, merged.Time); since.After(merged.EventsSince) {
			merged.EventsSince = since
		}
		incidents, shard.Incidents = append(incidents, shard.Incidents...), nil
		merged.Shards = append(merged.Shards, shard)
	}
	merged.Events = mergeEvents(merged.Events)
	for _, incident := range stats.MergeIncidents(incidents) {
		merged.Events = append(merged.Events, describeIncident(current, &incident))
	}
	slices.SortStableFunc(merged.Events, func(a, b Event) int { return b.Start.Compare(a.Start) })
	if len(merged.Events) > maxEvents {
		merged.EventsSince, merged.Events = merged.Events[maxEvents-1].Start, merged.Events[:maxEvents]
	}
	return merged
}

func selectReplica(replicas []ShardHistory) ShardHistory {
	newest := slices.MaxFunc(replicas, func(a, b ShardHistory) int { return a.SampledAt.Compare(b.SampledAt) })
	replicas = slices.DeleteFunc(replicas, func(shard ShardHistory) bool {
		return newest.SampledAt.Sub(shard.SampledAt) > maxSampleLag
	})
	return slices.MinFunc(replicas, func(a, b ShardHistory) int {
		return cmp.Or(
			compareFlags(!a.IncidentsSince.IsZero(), !b.IncidentsSince.IsZero()),
			cmp.Compare(b.SampleCount, a.SampleCount),
		)
	})
}
