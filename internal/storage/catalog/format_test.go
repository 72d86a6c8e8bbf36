package catalog_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// releasedChanges has one change in each of the formats 1 to 10, as 0.3.1 encodes it.
var releasedChanges = []struct {
	stored   string
	expected catalog.Change
}{
	{"01040000000200000000000000000000000000",
		catalog.Change{Version: 4, Actor: 2}},
	{
		"020000000000000000000000000000000000000102010180897a",
		catalog.Change{
			Silences: catalog.AppendSilence(nil, &catalog.Worker{ID: 2, Liveness: catalog.Silent, MissedSince: time.Second}),
		},
	},
	{"030000000000000000000000000000000000000001010000",
		catalog.Change{Suspects: []catalog.Suspects{{Model: 1}}}},
	{"04000000000000000000000000000000000000000002000000000001",
		catalog.Change{ChecksReservations: true, Restore: catalog.Restore{Epoch: 2}}},
	{"05000000000000000000000000000000000000000000000000000000010700",
		catalog.Change{FencingTokens: catalog.FencingTokens{7}}},
	{"0600000000808080801000000000000000000000000000000000000000000000000000",
		catalog.Change{Actor: 1 << 32}},
	{"0700000000000000000000000000000000000000000000000000000000000003",
		catalog.Change{TenantIDsEpoch: 3}},
	{"0800000000000000000000000000000000000000000000000000000000000000010103",
		catalog.Change{ShardCreations: []catalog.ShardCreation{{Shard: 1, Epoch: 3}}}},
	{
		"090000000000000000000000000102000000000000000000000000000000000000000000000000000000000000000000000000000001010a02",
		catalog.Change{
			Workers:        []catalog.Worker{{ID: 2}},
			UnmergedShards: []catalog.UnmergedShard{{Shard: 1, ResumedAt: 5, LastTenantID: 2}},
		},
	},
	{
		"0a00000000000000000000000001020000000000000000000000000000000000100001809c9c390000000000000000000000000000000000000000",
		catalog.Change{
			Workers: []catalog.Worker{{ID: 2}},
		},
	},
}

func TestChangesOfEveryReleasedFormatDecode(t *testing.T) {
	for index, released := range releasedChanges {
		stored, err := hex.DecodeString(released.stored)
		require.NoError(t, err)
		require.EqualValues(t, index+1, stored[0])
		current := codec.Append(nil, &released.expected)
		require.EqualValues(t, 11, current[0])
		var decoded catalog.Change
		require.NoError(t, codec.Decode(current, &decoded))
		require.Equal(t, released.expected, decoded)

		// A decoder reuses its Change, which must keep no field of an earlier one.
		for _, earlier := range releasedChanges {
			require.NoError(t, codec.Decode(codec.Append(nil, &earlier.expected), &decoded))
			require.NoError(t, codec.Decode(stored, &decoded))
			require.Equal(t, current, codec.Append(nil, &decoded), "format %d", stored[0])
		}
	}
}

func TestSnapshotKeepsTheStateOfRestoredShards(t *testing.T) {
	change := catalog.Change{
		Shards: []catalog.Shard{{ID: 0}, {ID: 1}}, ShardCreations: []catalog.ShardCreation{{Shard: 1, Epoch: 3}},
		UnmergedShards: []catalog.UnmergedShard{{Shard: 1, ResumedAt: 5, LastTenantID: 2}},
	}
	var decoded catalog.Change
	require.NoError(t, codec.Decode(codec.Append(nil, new(catalog.Catalog).Apply(&change).Snapshot()), &decoded))
	require.Equal(t, change.ShardCreations, decoded.ShardCreations)
	require.Equal(t, change.UnmergedShards, decoded.UnmergedShards)
}
