package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// drawGateway returns the gateway of a tenant's next attempt.
func (s *simulation) drawGateway(tenant protocol.TenantID) *gateway {
	drawn := s.gateways[s.random.IntN(s.GatewayCount)]
	if s.SubsetShardCount == 0 {
		return drawn
	}
	shard := s.history.getCatalog().GetTenant(tenant).Shard
	for range 10 * s.GatewayCount {
		if cell, _ := drawn.lifecycle.Guards.GetCell(); cell == shard || int(shard) >= s.SubsetShardCount {
			break
		}
		drawn = s.gateways[s.random.IntN(s.GatewayCount)]
	}
	return drawn
}

// rotateCells moves each gateway to the next cell in every CellRotationPeriod, until the faults end.
func (s *simulation) rotateCells() {
	if s.CellRotationPeriod == 0 || s.ShardCount == 1 || s.now >= s.faultsEnd {
		return
	}
	s.submitCommand(func(current *catalog.Catalog, change *catalog.Change) error {
		for _, registration := range current.Gateways {
			registration.Cell = (registration.Cell + 1) % protocol.ShardID(s.ShardCount)
			change.Gateways = append(change.Gateways, registration)
		}
		return nil
	})
	s.scheduleExternal(s.CellRotationPeriod, s.rotateCells)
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
