package guard

import (
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// contractSampleInterval bounds the error of an increase's time while no scrape arrives.
const contractSampleInterval = 10 * time.Second

type contractKey struct {
	tenant protocol.TenantID
	model  protocol.ModelID
}

type shardContractKey struct {
	shard protocol.ShardID
	contractKey
}

// contractCounter is what all local replicas, closed ones included, have counted for one contract.
type contractCounter struct {
	stats.ContractTotals
	// missedAt and unknownAt are the monotonic times of the last increases of FloorMissed and FloorUnknown.
	missedAt, unknownAt time.Duration
}

// contractCounters sums the increases of the replicas' totals. A sum of the totals themselves falls when one replica
// closes or loads a snapshot, and Prometheus then counts the remainder as new. Its users hold mutex from before they
// read the replicas, so that summaries are added in order.
type contractCounters struct {
	mutex      sync.Mutex
	sums       map[contractKey]contractCounter
	lastTotals map[shardContractKey]stats.ContractTotals
}

// addIncreases takes the summaries of all local replicas at the monotonic time now.
func (c *contractCounters) addIncreases(now time.Duration, summaries map[protocol.ShardID]*stats.Summary) {
	if c.sums == nil {
		c.sums = map[contractKey]contractCounter{}
	}
	nextTotals := make(map[shardContractKey]stats.ContractTotals, len(c.lastTotals))
	for shard, summary := range summaries {
		for _, contract := range summary.Contracts {
			key := shardContractKey{shard, contractKey{contract.Tenant, contract.Model}}
			last, next, sum := c.lastTotals[key], contract.Totals, c.sums[key.contractKey]
			if increase := computeIncrease(last.FloorMissed, next.FloorMissed); increase > 0 {
				sum.FloorMissed, sum.missedAt = sum.FloorMissed+increase, now
			}
			if increase := computeIncrease(last.FloorUnknown, next.FloorUnknown); increase > 0 {
				sum.FloorUnknown, sum.unknownAt = sum.FloorUnknown+increase, now
			}
			sum.Conforming += computeIncrease(last.Conforming, next.Conforming)
			sum.DeadlineMissed += computeIncrease(last.DeadlineMissed, next.DeadlineMissed)
			sum.Tokens.Add(computeTokenIncrease(&last.Tokens, &next.Tokens))
			c.sums[key.contractKey], nextTotals[key] = sum, next
		}
	}
	c.lastTotals = nextTotals
}

// computeIncrease returns the increase of a counter, which has restarted from 0 if next is below last.
func computeIncrease[T uint64 | float64](last, next T) T {
	if next < last {
		return next
	}
	return next - last
}

func computeTokenIncrease(last, next *catalog.TokenCounts) catalog.TokenCounts {
	return catalog.TokenCounts{
		PromptTokens:     computeIncrease(last.PromptTokens, next.PromptTokens),
		CachedTokens:     computeIncrease(last.CachedTokens, next.CachedTokens),
		CompletionTokens: computeIncrease(last.CompletionTokens, next.CompletionTokens),
		WeightedTokens:   computeIncrease(last.WeightedTokens, next.WeightedTokens),
		RatedStreams:     computeIncrease(last.RatedStreams, next.RatedStreams),
		SlowStreams:      computeIncrease(last.SlowStreams, next.SlowStreams),
	}
}

// summarizeShards returns the summaries of all local replicas.
func (n *Node) summarizeShards() map[protocol.ShardID]*stats.Summary {
	summaries := map[protocol.ShardID]*stats.Summary{}
	for id := range *n.shards.Load() {
		if summary := n.GetShardStats(id); summary != nil {
			summaries[id] = summary
		}
	}
	return summaries
}

// sampleContracts dates the increases between scrapes, so that a first scrape does not show old misses as recent.
func (n *Node) sampleContracts() {
	for wait.Sleep(n.ctx, contractSampleInterval) {
		n.contractCounters.mutex.Lock()
		n.contractCounters.addIncreases(n.time.getMonotonic(), n.summarizeShards())
		n.contractCounters.mutex.Unlock()
	}
}
