package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestLostShardBlocksNoNewTenant(t *testing.T) {
	knownbug.ExpectFailure(t, "shard-1 has not reported", func(t *testing.T) {
		require.NoError(t, newClusterWithLostShard(t).createTenant())
	})
}

func TestNewModelHasNoBillsOfASkippedShard(t *testing.T) {
	const reason = "the new model has the ID of a lost one"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := newClusterWithLostShard(t)
		lostID := protocol.ModelID(len(c.catalog.Models) + 1)
		require.NoError(t, c.step(addModel))
		c.leader.HandleShardReport(protocol.ShardReport{Shard: 1, Epoch: restoredEpoch, LastModelID: lostID})
		require.NoError(t, c.step(nil))
		require.NotEqual(t, lostID, c.catalog.FindModel("new").ID, reason)
	})
}
