package guard

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The metrics with a series for each contract.
var (
	floorMissedDesc      = newContractDesc("floor_missed_total", "In-floor requests that were not admitted.")
	floorUnknownDesc     = newContractDesc("floor_unknown_total", "Refused attempts that may have missed the floor.")
	conformingDesc       = newContractDesc("conforming_total", "Conforming requests that have ended.")
	deadlineMissedDesc   = newContractDesc("deadline_missed_total", "Conforming requests that failed or ended late.")
	promptTokensDesc     = newContractDesc("assured_prompt_tokens_total", "Prompt tokens of assured requests.")
	cachedTokensDesc     = newContractDesc("assured_cached_tokens_total", "Those of them from a prefix cache.")
	completionTokensDesc = newContractDesc("assured_completion_tokens_total", "Output tokens of assured requests.")
	weightedTokensDesc   = newContractDesc("assured_weighted_tokens_total", "Tokens charged to a token floor.")
	ratedStreamsDesc     = newContractDesc("rated_streams_total", "Assured streams with a minimum output rate.")
	slowStreamsDesc      = newContractDesc("slow_streams_total", "Those of them below it.")
	overdueDesc          = newContractDesc("overdue_requests", "Conforming requests that are open past their deadline.")
	missedAgeDesc        = newContractDesc("floor_missed_age_seconds", "Time since floor_missed_total last increased.")
	unknownAgeDesc       = newContractDesc("floor_unknown_age_seconds", "Time since floor_unknown_total last increased.")
)

// contractDesc describes a metric with the labels model and tenant.
type contractDesc struct{ name, help string }

func newContractDesc(name, help string) contractDesc { return contractDesc{"floorguard_" + name, help} }

// contractFamilies builds those metrics without a prometheus.Registry, which takes seconds to check and sort the
// series of 50,000 contracts.
type contractFamilies map[string]*dto.MetricFamily

func (f contractFamilies) addSample(desc contractDesc, kind dto.MetricType, labels []*dto.LabelPair, value float64) {
	family := f[desc.name]
	if family == nil {
		name, help := desc.name, desc.help
		family = &dto.MetricFamily{Name: &name, Help: &help, Type: kind.Enum()}
		f[desc.name] = family
	}
	sample := &dto.Metric{Label: labels}
	if kind == dto.MetricType_COUNTER {
		sample.Counter = &dto.Counter{Value: &value}
	} else {
		sample.Gauge = &dto.Gauge{Value: &value}
	}
	family.Metric = append(family.Metric, sample)
}

// gatherContracts also covers the contracts without a request, since a rate needs a sample before the first miss.
// A moved tenant's values are sums over the local replicas of the shards that have owned it.
// The caller holds contractCounters.mutex.
func (n *Node) gatherContracts(summaries map[protocol.ShardID]*stats.Summary) []*dto.MetricFamily {
	now := n.time.getMonotonic()
	n.contractCounters.addIncreases(now, summaries)
	overdueCounts := map[contractKey]uint64{}
	for _, summary := range summaries {
		for _, contract := range summary.Contracts {
			overdueCounts[contractKey{contract.Tenant, contract.Model}] += contract.Overdue
		}
	}
	current, families := n.GetCatalog(), contractFamilies{}
	modelLabel, tenantLabel := "model", "tenant"
	isLocal := func(owner catalog.Owner) bool { return summaries[owner.Shard] != nil }
	for _, contract := range current.Plans.GetLatest().Contracts {
		tenant := current.GetTenant(contract.Tenant)
		if !slices.ContainsFunc(current.ListOwners(tenant), isLocal) {
			continue
		}
		tenantName, modelName := tenant.Name, current.GetModel(contract.Model).Name
		labels := []*dto.LabelPair{{Name: &modelLabel, Value: &modelName}, {Name: &tenantLabel, Value: &tenantName}}
		write := func(desc contractDesc, kind dto.MetricType, value float64) {
			families.addSample(desc, kind, labels, value)
		}
		key := contractKey{contract.Tenant, contract.Model}
		counted := n.contractCounters.sums[key]
		write(floorMissedDesc, dto.MetricType_COUNTER, float64(counted.FloorMissed))
		write(floorUnknownDesc, dto.MetricType_COUNTER, float64(counted.FloorUnknown))
		write(conformingDesc, dto.MetricType_COUNTER, float64(counted.Conforming))
		write(deadlineMissedDesc, dto.MetricType_COUNTER, float64(counted.DeadlineMissed))
		write(promptTokensDesc, dto.MetricType_COUNTER, float64(counted.Tokens.PromptTokens))
		write(cachedTokensDesc, dto.MetricType_COUNTER, float64(counted.Tokens.CachedTokens))
		write(completionTokensDesc, dto.MetricType_COUNTER, float64(counted.Tokens.CompletionTokens))
		if contract.IsTokenFloor() {
			write(weightedTokensDesc, dto.MetricType_COUNTER, counted.Tokens.WeightedTokens)
		}
		if contract.MinOutputTokensPerSecond != 0 {
			write(ratedStreamsDesc, dto.MetricType_COUNTER, float64(counted.Tokens.RatedStreams))
			write(slowStreamsDesc, dto.MetricType_COUNTER, float64(counted.Tokens.SlowStreams))
		}
		write(overdueDesc, dto.MetricType_GAUGE, float64(overdueCounts[key]))
		write(missedAgeDesc, dto.MetricType_GAUGE, getAgeSeconds(counted.FloorMissed, now-counted.missedAt))
		write(unknownAgeDesc, dto.MetricType_GAUGE, getAgeSeconds(counted.FloorUnknown, now-counted.unknownAt))
	}
	return slices.SortedFunc(maps.Values(families), func(a, b *dto.MetricFamily) int {
		return cmp.Compare(a.GetName(), b.GetName())
	})
}

// getAgeSeconds returns the age of a counter's last increase, which is infinite while count is 0.
func getAgeSeconds(count uint64, age time.Duration) float64 {
	if count == 0 {
		return math.Inf(1)
	}
	return age.Seconds()
}
