package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestFormat6HasNoTenantIDsEpoch(t *testing.T) {
	expected := catalog.Change{Actor: 1 << 32}
	stored := append([]byte{6, 0, 0, 0, 0, 0x80, 0x80, 0x80, 0x80, 0x10}, make([]byte, 25)...)
	require.Equal(t, stored, codec.Append(nil, &expected))

	var decoded catalog.Change
	encoded := codec.Append(nil, &catalog.Change{TenantIDsEpoch: 3})
	require.EqualValues(t, 7, encoded[0])
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.EqualValues(t, 3, decoded.TenantIDsEpoch)
	require.NoError(t, codec.Decode(stored, &decoded))
	require.Equal(t, expected.Actor, decoded.Actor)
	require.Zero(t, decoded.TenantIDsEpoch)
}

func TestFormat7HasNoShardCreations(t *testing.T) {
	stored := append(append([]byte{7}, make([]byte, 30)...), 3)
	require.Equal(t, stored, codec.Append(nil, &catalog.Change{TenantIDsEpoch: 3}))

	current := new(catalog.Catalog).Apply(&catalog.Change{
		Shards: []catalog.Shard{{ID: 0}, {ID: 1}}, ShardCreations: []catalog.ShardCreation{{Shard: 1, Epoch: 3}},
	})
	encoded := codec.Append(nil, current.Snapshot())
	require.EqualValues(t, 8, encoded[0])
	var decoded catalog.Change
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, current.ShardCreations, decoded.ShardCreations)
	require.NoError(t, codec.Decode(stored, &decoded))
	require.EqualValues(t, 3, decoded.TenantIDsEpoch)
	require.Empty(t, decoded.ShardCreations)
}

func TestFormat8HasNoUnmergedShards(t *testing.T) {
	stored := append(append([]byte{8}, make([]byte, 31)...), 1, 1, 3)
	creations := []catalog.ShardCreation{{Shard: 1, Epoch: 3}}
	require.Equal(t, stored, codec.Append(nil, &catalog.Change{ShardCreations: creations}))

	unmerged := []catalog.UnmergedShard{{Shard: 1, ResumedAt: 5, LastTenantID: 2}}
	encoded := codec.Append(nil, new(catalog.Catalog).Apply(&catalog.Change{UnmergedShards: unmerged}).Snapshot())
	require.EqualValues(t, 9, encoded[0])
	var decoded catalog.Change
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, unmerged, decoded.UnmergedShards)
	require.NoError(t, codec.Decode(stored, &decoded))
	require.Equal(t, creations, decoded.ShardCreations)
	require.Empty(t, decoded.UnmergedShards)
}

func TestFormat9HasNoRemotePredecessor(t *testing.T) {
	change := catalog.Change{Workers: []catalog.Worker{{ID: 2}}, UnmergedShards: []catalog.UnmergedShard{{Shard: 1}}}
	stored := codec.Append(nil, &change)
	require.EqualValues(t, 9, stored[0])

	change.Workers[0].RemotePredecessor = catalog.Predecessor{ID: 1, ResultExpiry: time.Minute}
	encoded := codec.Append(nil, &change)
	require.EqualValues(t, 10, encoded[0])
	var decoded catalog.Change
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, change.Workers, decoded.Workers)
	require.Equal(t, change.UnmergedShards, decoded.UnmergedShards)
	require.NoError(t, codec.Decode(stored, &decoded))
	require.Equal(t, []catalog.Worker{{ID: 2}}, decoded.Workers)
}
