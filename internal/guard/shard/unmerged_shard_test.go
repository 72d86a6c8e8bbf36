package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func (f *fixture) resumeWithUnmergedShard() {
	f.changeCatalog(catalog.Change{
		Restore:        catalog.Restore{Epoch: f.catalog.Restore.Epoch + 2, ResumedAt: f.now},
		UnmergedShards: []catalog.UnmergedShard{{Shard: 2, ResumedAt: f.now, LastTenantID: 1}},
	})
	f.step(nil)
}

func TestUnmergedShardHidesNoUnstartedFailureOfTheCurrentEpoch(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.resumeWithUnmergedShard()
	attempt := f.newAttempt("a")
	attempt.GeneratedID = true
	f.send(1, request{Attempts: attempts{attempt}})
	f.run(4 * time.Second)
	f.answerStop(protocol.JobRejected)
	f.run(time.Second)
	update := f.query(2, protocol.QueryLookup, "a")
	require.Equal(t, protocol.StateClosed, update.State)
	require.True(t, update.Outcome.FreesRequestID())

	f.resumeWithUnmergedShard() // The lost history may have a later ticket for the request ID.
	require.Equal(t, protocol.StateUndecided, f.query(2, protocol.QueryLookup, "a").State)
}

func TestFormerOwnerRedirectsDespiteAnUnmergedShard(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.resumeWithUnmergedShard()
	require.Equal(t, protocol.StateUndecided, f.admit(1, "a").State)
	require.Equal(t, protocol.StateUndecided, f.query(1, protocol.QueryLookup, "a").State)

	owners := []catalog.Owner{{State: catalog.OwnerSealed, LastWindow: f.now.Window()}, {Sequence: 1, Shard: 1}}
	f.changeCatalog(catalog.Change{
		PlansVersion: f.catalog.PlansVersion + 1,
		Plans:        f.catalog.Plans,
		Ownerships:   []catalog.Ownership{{Tenant: 1, Owners: owners}},
	})
	require.True(t, f.admit(1, "a").IsRedirected)
	require.True(t, f.query(1, protocol.QueryLookup, "a").IsRedirected)
}

func TestUsageIsUnavailableUntilEveryShardIsMerged(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.resumeWithUnmergedShard()
	isUsageAnswered := func(tenant protocol.TenantID) bool {
		query := protocol.Query{Handle: 1, Kind: protocol.QueryUsage, Key: protocol.NewRequestKey(tenant, nil)}
		f.send(1, request{Queries: []protocol.Query{query}})
		return len(f.lastReply.Usage) > 0
	}
	require.False(t, isUsageAnswered(1))
	require.True(t, isUsageAnswered(2), "tenant 2 was created after the resumption")
	f.changeCatalog(catalog.Change{UnmergedShards: []catalog.UnmergedShard{{Shard: 2}}})
	require.True(t, isUsageAnswered(1))
}

func TestRetryFromALostHistoryWithFastClocksDoesNotRunAgain(t *testing.T) {
	const clockError = 2 * time.Hour
	unmerged, restored := newFixture(t, shard.DefaultGenerationSize), newFixture(t, shard.DefaultGenerationSize)
	admitLater := func(f *fixture) protocol.Update {
		f.now = f.now.Add(clockError)
		f.run(time.Second)
		milliseconds := f.now.UTC().UnixMilli()
		return f.admit(1, fmt.Sprintf("%08x-%04x-7000-8000-000000000000", milliseconds>>16, milliseconds&0xffff))
	}
	require.NotZero(t, admitLater(unmerged).Assignment.ID)
	restored.resumeWithUnmergedShard()
	require.Zero(t, admitLater(restored).Assignment.ID, "the retry has a second ticket")
}
