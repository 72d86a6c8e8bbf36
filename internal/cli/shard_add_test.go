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
