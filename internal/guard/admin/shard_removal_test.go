package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEvacuationSpreadsTenantsAndRefusesFloorsThatDoNotFit(t *testing.T) {
	status := &Status{Placements: []TenantPlacement{
		{Tenant: "small", FloorRPS: 100}, {Tenant: "large", FloorRPS: 600}, {Tenant: "other", Shard: 1, FloorRPS: 300},
	}}
	for id, floorRPS := range []uint64{700, 300, 0, 0} {
		status.Shards = append(status.Shards, ShardStatus{ID: id, LeaderReported: true, Removed: id == 2,
			ShardLoad: ShardLoad{CapacityRPS: 1000, FloorRPS: floorRPS}})
	}
	moves, err := planEvacuation(status, 0)
	require.NoError(t, err)
	assert.Equal(t, []PlannedMove{{"large", 0, 3, 600}, {"small", 0, 1, 100}}, moves)
	status.Shards[3].LeaderReported = false
	_, err = planEvacuation(status, 0)
	require.ErrorContains(t, err, `floors of tenant "large"`)
	_, err = planEvacuation(status, 4)
	require.ErrorContains(t, err, "from 0 to 3")
}

func TestRecordsStayWhileAGuardThatTakesThemIsDown(t *testing.T) {
	status := &Status{Shards: []ShardStatus{{ID: 0, Removed: true}, {ID: 1}}}
	for index := range 6 {
		name, shard := fmt.Sprint("guard-", index), &status.Shards[index/3]
		status.Members = append(status.Members, Member{Name: name, Groups: []string{formatShardName(shard.ID)}})
		shard.Replicas = append(shard.Replicas, ReplicaStatus{Name: name, State: "voter"})
	}
	status.Members[3].Groups = append(status.Members[3].Groups, "shard-0") // Its addition was interrupted.
	status.Shards[1].Replicas[0].State = "down"
	_, err := planReplicaStep(status)
	require.ErrorContains(t, err, "guard-3, which takes the records of shard-0, is down")

	status.Shards[1].Replicas[0].State = "voter"
	step, err := planReplicaStep(status)
	require.NoError(t, err)
	assert.Equal(t, []string{"guard-3"}, step.voters)
}

// Each step is planned twice, as after an interruption between its addition and its removal.
func TestRecordsMoveToLiveServingGuardsInEveryZone(t *testing.T) {
	status := &Status{Shards: []ShardStatus{{ID: 0, Removed: true}, {ID: 1}, {ID: 2}}}
	for index := range 9 {
		name, shard := fmt.Sprint("guard-", index), &status.Shards[index/3]
		status.Members = append(status.Members,
			Member{Name: name, Zone: fmt.Sprint(index % 3), Groups: []string{formatShardName(shard.ID)}})
		shard.Replicas = append(shard.Replicas, ReplicaStatus{Name: name, State: "voter"})
	}
	status.Shards[1].Replicas[0].State = "down"
	for range 3 {
		var step *replicaStep
		for range 2 {
			var err error
			step, err = planReplicaStep(status)
			require.NoError(t, err)
			for index := range status.Members {
				if member := &status.Members[index]; slices.Contains(step.voters, member.Name) {
					member.Groups = slices.Compact(append(member.Groups, step.group))
				}
			}
			require.Len(t, listHosts(status, 0), 4)
		}
		index := slices.IndexFunc(status.Members, func(member Member) bool { return member.Name == step.from })
		status.Members[index].Groups = nil
	}
	step, err := planReplicaStep(status)
	require.NoError(t, err)
	assert.Nil(t, step)
	assert.Equal(t, []string{"guard-0", "guard-1", "guard-2"}, listIdleGuards(status))
	var names []string
	for _, host := range listHosts(status, 0) {
		names = append(names, host.Name)
	}
	assert.Equal(t, []string{"guard-4", "guard-5", "guard-6"}, names)
}
