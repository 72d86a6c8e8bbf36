package simulation

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const relayPartitionDuration = 3 * time.Second

// DrawRelayPartitionScenario returns 4 cells without steering. One shard's leader keeps its majority and the control
// leader, but is cut off from all other guards and from half of the gateways.
func DrawRelayPartitionScenario(seed uint64) Scenario {
	drawn := DrawZoneLossScenario(seed, 0)
	drawn.HasZoneLoss, drawn.HasRelayPartition = false, true
	drawn.Mode, drawn.Duration = GuardFailure, 8*time.Second
	drawn.ShardCount, drawn.GuardCount, drawn.GatewayCount, drawn.SubsetShardCount = 4, 12, 8, 0
	drawn.Floors, drawn.TenantCount = drawn.Floors[:drawn.ShardCount], 2*drawn.ShardCount
	return drawn
}

func (s *simulation) startRelayPartition() {
	shard := protocol.ShardID(s.random.IntN(s.ShardCount))
	leader, controlLeader := s.findLeader(shard.Group()).machine, s.findLeader(protocol.ControlGroup).machine
	s.isolateMachine(leader, relayPartitionDuration, func(other *machine) bool {
		if other.role == roleGuard {
			return other != controlLeader && s.guards[other.index].shards[shard] == nil
		}
		return other.role == roleGateway && other.index%2 == 0
	})
}
