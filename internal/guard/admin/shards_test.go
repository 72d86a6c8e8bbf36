package admin_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestChooseReplicasSpreadsZonesReplicasAndLeaders(t *testing.T) {
	var members []catalog.Member
	for index := range 6 {
		members = append(members, catalog.Member{ID: uint64(index + 1), Zone: fmt.Sprint(index / 2)})
	}
	var shards []catalog.Shard
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	for range 6 {
		replicas, zones := admin.ChooseReplicas(members, shards, 3), map[string]bool{}
		for _, id := range replicas {
			zones[members[id-1].Zone] = true
			replicaCounts[id]++
		}
		require.Len(t, zones, 3)
		leaderCounts[replicas[0]]++
		shards = append(shards, catalog.Shard{Replicas: replicas})
	}
	for _, member := range members {
		require.Equal(t, 3, replicaCounts[member.ID])
		require.Equal(t, 1, leaderCounts[member.ID])
	}
}

func TestLeadersSpanZonesAndControlSharesOneGuardWithEachShard(t *testing.T) {
	var members []catalog.Member
	for index := range 9 {
		members = append(members, catalog.Member{ID: uint64(index + 1), Zone: fmt.Sprint(index / 3)})
	}
	var shards []catalog.Shard
	leaderZones, controlZones := map[string]bool{}, map[string]bool{}
	for range 3 {
		shards = append(shards, catalog.Shard{Replicas: admin.ChooseReplicas(members, shards, 3)})
		leaderZones[members[shards[len(shards)-1].Replicas[0]-1].Zone] = true
	}
	require.Len(t, leaderZones, 3)
	voters := admin.ChooseControlVoters(members, shards, 3)
	for _, id := range voters {
		controlZones[members[id-1].Zone] = true
	}
	require.Len(t, controlZones, 3)
	for _, shard := range shards {
		require.Len(
			t,
			slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !slices.Contains(shard.Replicas, id) }),
			1,
		)
	}
}
