package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// drawGateway returns the gateway of a tenant's next attempt.
func (s *simulation) drawGateway(tenant protocol.TenantID) *gateway {
	index := s.random.IntN(s.GatewayCount)
	if s.SubsetShardCount > 0 {
		shard := int(s.history.getCatalog().GetTenant(tenant).Shard)
		subsetSize := s.GatewayCount / s.ShardCount
		if shard < s.SubsetShardCount {
			index = shard*subsetSize + index%subsetSize
		}
	}
	return s.gateways[index]
}

// listAddedLatencies returns Result.AddedLatencies.
func (s *simulation) listAddedLatencies() (latencies []time.Duration) {
	for _, offered := range s.history.requests {
		if len(offered.attempts) == 0 {
			continue
		}
		first := offered.attempts[0]
		if first.isCompleted() && first.submittedAt >= s.faultsEnd-s.Duration/2 && first.submittedAt < s.faultsEnd {
			latencies = append(latencies, first.finishedAt-first.submittedAt-offered.body.serviceTime)
		}
	}
	slices.Sort(latencies)
	return latencies
}
