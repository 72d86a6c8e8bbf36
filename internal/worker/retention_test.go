package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestRetentionRunsOnlyForTheShardsThatAGatewayConfirms(t *testing.T) {
	a, now := loadAgent(t, t.TempDir(), "cluster", "w"), protocol.Time(time.Now().UnixMicro())
	for shard := range protocol.ShardID(2) {
		result := newSavedResult("body")
		result.Key.Shard = shard
		a.host.RestoreResult(&result)
	}
	listShardsAfterRetention := func(answer *protocol.Availability) (shards []protocol.ShardID) {
		for range (time.Minute + 5*time.Second) / availabilityInterval {
			a.runTimersLocked(now)
			if answer != nil {
				require.NoError(t, a.handleAvailabilityLocked(now, nil, codec.Append(nil, answer)))
			}
			now = now.Add(availabilityInterval)
		}
		for _, result := range a.host.ListUnfetchedResults(now) {
			shards = append(shards, result.Key.Shard)
		}
		return shards
	}
	all := []protocol.ShardID{0, 1}
	require.Equal(t, all, listShardsAfterRetention(nil))
	require.Equal(t, all, listShardsAfterRetention(&protocol.Availability{}))
	require.Equal(t, all[1:], listShardsAfterRetention(&protocol.Availability{Shards: all[:1]}))
	complete := &protocol.Availability{Shards: all, HasAllShards: true}
	require.NoError(t, a.handleAvailabilityLocked(now, nil, codec.Append(nil, complete)))
	require.Equal(t, all[1:], listShardsAfterRetention(nil), "an answer is valid only for availabilityTimeout")
	require.Empty(t, listShardsAfterRetention(complete))
}

func TestRetentionPausesOnlyForAnExcludedTenant(t *testing.T) {
	a, now := loadAgent(t, t.TempDir(), "cluster", "w"), protocol.Time(time.Now().UnixMicro())
	moved, other := newSavedResult("moved"), newSavedResult("other")
	moved.Tenant, other.Tenant, other.Key.Ticket = 1, 2, 2
	const shard = 3
	moved.Key.Shard, other.Key.Shard = shard, shard
	a.host.RestoreResult(&moved)
	a.host.RestoreResult(&other)
	listBodiesAfter := func(duration time.Duration, exclusions ...protocol.TenantShard) []string {
		answer := &protocol.Availability{Shards: []protocol.ShardID{shard}, Exclusions: exclusions}
		for range duration / availabilityInterval {
			a.runTimersLocked(now)
			require.NoError(t, a.handleAvailabilityLocked(now, nil, codec.Append(nil, answer)))
			now = now.Add(availabilityInterval)
		}
		return listResultBodies(a.host.ListUnfetchedResults(now))
	}
	exclusion := protocol.TenantShard{Tenant: moved.Tenant, Shard: shard}
	require.Equal(t, []string{"moved"}, listBodiesAfter(3*time.Minute, exclusion))
	require.Equal(t, []string{"moved"}, listBodiesAfter(50*time.Second))
	require.Empty(t, listBodiesAfter(20*time.Second))
}
