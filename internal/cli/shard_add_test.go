package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func TestRepeatedShardAdditionAwaitsTheFirstLeader(t *testing.T) {
	shards := []admin.ShardStatus{{}, {ID: 1}}
	_, err := chooseAddedShardID(shards, nil)
	require.ErrorContains(t, err, "shard-1, the last one added, has no known leader")
	shards[1].Leader = "guard-4"
	id, err := chooseAddedShardID(shards, nil)
	require.NoError(t, err)
	require.Equal(t, 2, id)
}

func TestLeaderlessShardBlocksOnlyAPossibleRepetition(t *testing.T) {
	for name, test := range map[string]struct {
		commitIndex uint64
		replicas    []string
		isRefused   bool
	}{
		"established shard":             {commitIndex: 100},
		"no answer, other replicas":     {replicas: []string{"a", "b", "d"}},
		"no answer, subset of replicas": {replicas: []string{"a"}},
		"no answer, default replicas":   {isRefused: true},
		"new shard, default replicas":   {commitIndex: 1, isRefused: true},
		"new shard, same replicas":      {commitIndex: 1, replicas: []string{"c", "a", "b"}, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			group := admin.GroupStatus{
				Commit: test.commitIndex, Replicas: []admin.ReplicaStatus{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			}
			id, err := chooseAddedShardID([]admin.ShardStatus{{}, {ID: 1, GroupStatus: group}}, test.replicas)
			if test.isRefused {
				require.ErrorContains(t, err, "no shard was added")
				return
			}
			require.NoError(t, err)
			require.Equal(t, 2, id)
		})
	}
}
