package admin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/admin"
	"github.com/floorguard/floorguard/internal/catalog"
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
