package control_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestGatewayRevokesOnlyKeysOfALostPeriod(t *testing.T) {
	const backupTime, resumeTime, movedEpoch = 100, 200, 2
	token, key := catalog.Key{
		ID:   1,
		Hash: catalog.SecretHash{1},
	}, catalog.Key{
		ID:     2,
		Tenant: 1,
		Hash:   catalog.SecretHash{2},
	}
	backup := new(catalog.Catalog).Apply(&catalog.Change{Time: backupTime, Keys: []catalog.Key{token, key}})
	execute := func(current *catalog.Catalog, command control.Command) *catalog.Catalog {
		next, err := control.Preview(current, resumeTime, command)
		require.NoError(t, err)
		return next
	}
	report := func(current *catalog.Catalog, catalogTime protocol.Time) *catalog.Catalog {
		return execute(current, control.ApplyRestoreReport(&catalog.RestoreReport{CatalogTime: catalogTime,
			RevokedKeys: []catalog.SecretHash{token.Hash, key.Hash}}))
	}
	require.Equal(t, backup.Keys.ToSlice(), report(backup, 150).Keys.ToSlice(), "without a restore")

	resumed := execute(backup, control.StartEpoch(protocol.ControlGroup, movedEpoch))
	for _, catalogTime := range []protocol.Time{backupTime, resumeTime} {
		require.Equal(t, catalog.NoLossKnown, report(resumed, catalogTime).Restore.Loss)
		require.Equal(t, backup.Keys.ToSlice(), report(resumed, catalogTime).Keys.ToSlice())
	}
	reported := report(resumed, 150)
	require.Equal(t, catalog.LossUnacknowledged, reported.Restore.Loss)
	require.Equal(t, []bool{true, true}, []bool{reported.GetKey(1).Revoked, reported.GetKey(2).Revoked})

	acknowledged := execute(
		execute(backup, control.StartEpoch(protocol.ControlGroup, movedEpoch+1)),
		control.AcknowledgeRestore,
	)
	for _, catalogTime := range []protocol.Time{backupTime - 1, resumeTime} {
		require.Equal(t, backup.Keys.ToSlice(), report(acknowledged, catalogTime).Keys.ToSlice())
	}
	shardRestore := execute(acknowledged, control.StartEpoch(protocol.ShardID(0).Group(), movedEpoch+3)).Restore
	require.Equal(
		t,
		catalog.Restore{Epoch: movedEpoch + 3, ResumedAt: resumeTime, Loss: catalog.LossUnacknowledged},
		shardRestore,
	)
}

func TestReportAfterTheAcknowledgementRepeatsRevocations(t *testing.T) {
	const backupTime, resumeTime, declaredEpoch = protocol.Time(100), protocol.Time(200), 3
	hashes := []catalog.SecretHash{{1}, {2}, {3}}
	for delay, expected := range map[time.Duration][]bool{
		time.Second:   {true, true, false},
		2 * time.Hour: {false, true, false},
	} {
		current := new(catalog.Catalog).Apply(&catalog.Change{Time: backupTime, Keys: []catalog.Key{
			{ID: 1, Hash: hashes[0], Created: backupTime}, {ID: 2, Tenant: 1, Hash: hashes[1], Created: backupTime},
		}})
		execute := func(now protocol.Time, command control.Command) {
			var err error
			current, err = control.Preview(current, now, command)
			require.NoError(t, err)
		}
		execute(resumeTime, control.StartEpoch(protocol.ControlGroup, declaredEpoch))
		execute(resumeTime, control.RecoverToken(hashes[2]))
		execute(resumeTime, control.AcknowledgeRestore)
		acknowledged := current.Restore
		execute(resumeTime.Add(delay), control.ApplyRestoreReport(&catalog.RestoreReport{
			CatalogTime: 150, RevokedKeys: hashes, Revocations: protocol.Revocations{{Name: "stolen", IssuedUntil: 150}},
		}))
		for index, key := range current.Keys.ToSlice() {
			require.Equal(t, expected[index], key.Revoked, "key %d after %s", index, delay)
		}
		require.Equal(t, delay < time.Hour, current.Revocations.Covers("stolen", 150))
		require.Equal(t, acknowledged, current.Restore)
	}
}

func TestRestoreSuspendsKeysUntilTheAcknowledgement(t *testing.T) {
	const backupTime, resumeTime, declaredEpoch = 100, 200, 3
	hash := func(secret string) catalog.SecretHash { return catalog.HashSecret([]byte(secret)) }
	current := new(catalog.Catalog).Apply(&catalog.Change{
		Time: backupTime,
		Keys: []catalog.Key{{ID: 1, Hash: hash("token")}, {ID: 2, Tenant: 1, Hash: hash("key")}},
	})
	execute := func(command control.Command) (validSecrets []string) {
		var err error
		current, err = control.Preview(current, resumeTime, command)
		require.NoError(t, err)
		for _, secret := range []string{"token", "key", "recovered"} {
			if current.Authenticate([]byte(secret)) != nil {
				validSecrets = append(validSecrets, secret)
			}
		}
		return validSecrets
	}
	_, err := control.Preview(current, resumeTime, control.RecoverToken(hash("recovered")))
	require.ErrorContains(t, err, "no restore")

	require.Empty(t, execute(control.StartEpoch(protocol.ControlGroup, declaredEpoch)))
	require.Empty(t, execute(control.StartEpoch(protocol.ShardID(0).Group(), declaredEpoch+2)))
	require.Empty(t, execute(control.ApplyRestoreReport(&catalog.RestoreReport{CatalogTime: backupTime - 1})))
	require.Empty(t, execute(control.ApplyRestoreReport(&catalog.RestoreReport{CatalogTime: backupTime})))
	require.Empty(t, execute(control.ApplyRestoreReport(&catalog.RestoreReport{CatalogTime: 150})))
	require.Equal(t, []string{"recovered"}, execute(control.RecoverToken(hash("recovered"))))
	report := &catalog.RestoreReport{CatalogTime: 150, RevokedKeys: []catalog.SecretHash{hash("recovered")}}
	require.Equal(t, []string{"recovered"}, execute(control.ApplyRestoreReport(report)))
	require.Equal(t, []string{"token", "key", "recovered"}, execute(control.AcknowledgeRestore))
}

func TestLostPeriodStartsAtTheEarliestGroup(t *testing.T) {
	const backupTime, resumeTime, declaredEpoch = 100, 200_000_000, 5
	backup := new(catalog.Catalog).Apply(&catalog.Change{Time: backupTime, Keys: []catalog.Key{{ID: 1}}})
	execute := func(current *catalog.Catalog, command control.Command) *catalog.Catalog {
		next, err := control.Preview(current, resumeTime, command)
		require.NoError(t, err)
		return next
	}
	resumeShard := func(epoch protocol.ClusterEpoch, lastEntryTime protocol.Time) control.Command {
		return control.ResumeShard(&catalog.ShardResumption{Epoch: epoch, LastEntryTime: lastEntryTime})
	}
	for _, controlEpoch := range []protocol.ClusterEpoch{declaredEpoch, declaredEpoch + 1} {
		for _, shardEpoch := range []protocol.ClusterEpoch{declaredEpoch - 2, declaredEpoch, declaredEpoch + 2} {
			current := execute(backup, control.StartEpoch(protocol.ControlGroup, controlEpoch))
			current = execute(current, resumeShard(shardEpoch, backupTime+10))
			require.EqualValues(t, backupTime, current.Restore.LostAfter)
			current = execute(execute(current, resumeShard(shardEpoch, 40)), resumeShard(shardEpoch, 70))
			require.Equal(t, catalog.Restore{
				Epoch: max(controlEpoch, shardEpoch), LostAfter: 40, ResumedAt: resumeTime, Loss: catalog.LossUnacknowledged,
				Suspension: catalog.Suspension{LastKeyID: 1, APIKeys: true, AdminTokens: true},
			}, current.Restore)
		}
	}
	require.Equal(t,
		catalog.Restore{Epoch: declaredEpoch, LostAfter: 40, ResumedAt: resumeTime, Loss: catalog.LossUnacknowledged},
		execute(backup, resumeShard(declaredEpoch, 40)).Restore, "only a shard was restored")
}

func TestRestoreNeverReusesATenantIDOfAShard(t *testing.T) {
	current := new(catalog.Catalog).Apply(&catalog.Change{
		Settings: []catalog.Settings{catalog.DefaultSettings},
		Shards:   []catalog.Shard{{ID: 0}, {ID: 1}},
		Tenants:  []catalog.Tenant{{ID: 1, Name: "#2", Weight: 1}},
		Restore:  catalog.Restore{Epoch: 3, Loss: catalog.LossUnacknowledged},
		Time:     1_800_000_000e6,
	})
	leader := control.NewLeader(current)
	createTenant := func() error {
		command := control.ApplyTenants([]control.TenantSpec{{Name: "new"}}, false)
		change, err := leader.Step(current.Time.Add(control.StepInterval), control.StepInterval, 0, command)
		current = current.Apply(change)
		leader.SetCatalog(current)
		return err
	}
	leader.HandleShardReport(protocol.ShardReport{Shard: 0, Epoch: current.Restore.Epoch})
	for range 50 {
		require.ErrorIs(t, createTenant(), control.ErrDeferred)
	}
	require.ErrorContains(t, createTenant(), "shard-1 has not reported")
	leader.HandleShardReport(protocol.ShardReport{Shard: 1, UnknownTenants: []protocol.TenantID{2, 3}, Epoch: 3})
	for range 2 { // The reservation, and then the confirmation.
		require.ErrorIs(t, createTenant(), control.ErrDeferred)
	}
	require.NoError(t, createTenant())
	require.EqualValues(t, 4, current.FindTenant("new").ID)
	require.False(t, current.FindTenant("#2").Deleted)
	require.Equal(t, catalog.Tenant{ID: 3, Name: "#3", Shard: 1, Weight: 1, Deleted: true}, *current.GetTenant(3))
}

func TestResumedShardGetsPlansWithAHigherVersion(t *testing.T) {
	for shardVersion, expected := range map[uint64]uint64{4: 5, 5: 6, 9: 10} {
		current := new(catalog.Catalog).Apply(&catalog.Change{
			Settings: []catalog.Settings{catalog.DefaultSettings}, Shards: []catalog.Shard{{ID: 0}, {ID: 1}},
			PlansVersion: 5, Plans: catalog.Plans{{}},
		})
		leader := control.NewLeader(current)
		for range 2 { // The command is idempotent.
			command := control.ResumeShard(&catalog.ShardResumption{Epoch: 3, PlansVersion: shardVersion})
			change, err := leader.Step(current.Time.Add(control.StepInterval), control.StepInterval, 0, command)
			require.NoError(t, err)
			current = current.Apply(change)
			leader.SetCatalog(current)
			require.Equal(t, expected, current.PlansVersion)
			require.Equal(t, catalog.Plans{{}}, current.Plans)
		}
	}
}

func TestRestoreNeverReusesAKeyID(t *testing.T) {
	backup := new(catalog.Catalog).Apply(&catalog.Change{Keys: []catalog.Key{{ID: 1}}})
	now, lastID := protocol.Time(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro()), protocol.KeyID(1)
	for epoch := range protocol.ClusterEpoch(3) { // Each history after the first starts from the same backup.
		current := backup
		for _, command := range []control.Command{
			control.StartEpoch(protocol.ControlGroup, epoch),
			control.CreateKeys([]catalog.Key{{Hash: catalog.SecretHash{1}}, {Hash: catalog.SecretHash{2}}}),
			control.CreateKeys([]catalog.Key{{Hash: catalog.SecretHash{3}}}),
		} {
			change := &catalog.Change{Time: now}
			require.NoError(t, command(current, change))
			current = current.Apply(change)
		}
		require.Len(t, current.Keys.ToSlice(), 4)
		for _, key := range current.Keys.ToSlice()[1:] {
			require.Greater(t, key.ID, lastID)
			require.Equal(t, &key, current.GetKey(key.ID))
			require.False(t, current.Restore.Suspension.Covers(&key))
			lastID = key.ID
		}
		require.Equal(t, epoch > 0, current.GetKey(2) == nil)
		now = now.Add(time.Minute)
	}
}

func TestLostPeriodOfAShardWithoutEntries(t *testing.T) {
	const keyTime, backupTime, resumeTime, declaredEpoch = 30, 100, 200, 5
	backup := new(catalog.Catalog).Apply(&catalog.Change{
		Time:    backupTime,
		Tenants: []catalog.Tenant{{ID: 1, Shard: 1}},
		Keys:    []catalog.Key{{ID: 1, Created: 10}, {ID: 2, Tenant: 1, Created: keyTime}, {ID: 3, Tenant: 1, Created: 50}},
	})
	resumed, err := control.Preview(backup, resumeTime, control.StartEpoch(protocol.ControlGroup, declaredEpoch))
	require.NoError(t, err)
	for shard, expected := range map[protocol.ShardID]protocol.Time{0: backupTime, 1: keyTime} {
		command := control.ResumeShard(&catalog.ShardResumption{Shard: shard, Epoch: declaredEpoch})
		next, err := control.Preview(resumed, resumeTime, command)
		require.NoError(t, err)
		require.Equal(t, expected, next.Restore.LostAfter, "shard %d", shard)
	}
}

func TestSecondRestoreReusesNoKeyIDOfABulkCreation(t *testing.T) {
	createKeysAfterRestore := func(epoch protocol.ClusterEpoch, minute, keyCount int) protocol.KeyID {
		current := new(catalog.Catalog).Apply(&catalog.Change{Keys: []catalog.Key{{ID: 1}}})
		now := protocol.Time(time.Date(2027, time.January, 1, 0, minute, 0, 0, time.UTC).UnixMicro())
		keys := make([]catalog.Key, keyCount)
		for index := range keys {
			keys[index].Hash[0] = byte(index + 1)
		}
		for _, command := range []control.Command{
			control.StartEpoch(protocol.ControlGroup, epoch), control.CreateKeys(keys),
		} {
			change := &catalog.Change{Time: now}
			require.NoError(t, command(current, change))
			current = current.Apply(change)
		}
		return current.GetLastKeyID()
	}
	require.Greater(t, createKeysAfterRestore(3, 1, 1), createKeysAfterRestore(1, 0, 100))
}

func TestNewTenantNeedsNoShardThatReportedToAnEarlierLeader(t *testing.T) {
	current := new(catalog.Catalog).Apply(&catalog.Change{
		Settings: []catalog.Settings{catalog.DefaultSettings},
		Shards:   []catalog.Shard{{ID: 0}, {ID: 1}},
		Restore:  catalog.Restore{Epoch: 3},
		Time:     1_800_000_000e6,
	})
	createTenantUnderNewLeader := func(name string, reportingShards ...protocol.ShardID) error {
		var err error
		current, err = new(catalog.Catalog).ApplyEncoded(codec.Append(nil, current.Snapshot()))
		require.NoError(t, err)
		leader, err := control.NewLeader(current), control.ErrDeferred
		for _, shard := range reportingShards {
			leader.HandleShardReport(protocol.ShardReport{Shard: shard, Epoch: current.Restore.Epoch})
		}
		for stepCount := 0; errors.Is(err, control.ErrDeferred) && stepCount < 100; stepCount++ {
			var change *catalog.Change
			command := control.ApplyTenants([]control.TenantSpec{{Name: name}}, false)
			change, err = leader.Step(current.Time.Add(control.StepInterval), control.StepInterval, 0, command)
			current = current.Apply(change)
			leader.SetCatalog(current)
		}
		return err
	}
	require.NoError(t, createTenantUnderNewLeader("first", 0, 1))
	require.NoError(t, createTenantUnderNewLeader("second", 0))
	current = current.Apply(&catalog.Change{Restore: catalog.Restore{Epoch: 5, Loss: catalog.LossUnacknowledged}})
	require.ErrorContains(t, createTenantUnderNewLeader("third", 0), "shard-1 has not reported")
}

func TestReportAfterTheAcknowledgementLeavesATokenThatCanWrite(t *testing.T) {
	const backupTime, resumeTime, declaredEpoch = protocol.Time(100), protocol.Time(200), 3
	hashes := []catalog.SecretHash{{1}, {2}}
	current := new(catalog.Catalog).Apply(&catalog.Change{Time: backupTime, Keys: []catalog.Key{
		{ID: 1, Hash: hashes[0], Created: backupTime},
	}})
	for _, command := range []control.Command{
		control.StartEpoch(protocol.ControlGroup, declaredEpoch), control.RecoverToken(hashes[1]),
		control.AcknowledgeRestore,
		func(current *catalog.Catalog, change *catalog.Change) error {
			return control.RevokeKey(current.GetLastKeyID())(current, change)
		},
		control.ApplyRestoreReport(&catalog.RestoreReport{CatalogTime: 150, RevokedKeys: hashes[:1]}),
	} {
		var err error
		current, err = control.Preview(current, resumeTime, command)
		require.NoError(t, err)
	}
	require.False(t, current.GetKey(1).Revoked)
}

func TestReportThatSparesTheLastWritingTokenRevokesReadOnlyTokens(t *testing.T) {
	const backupTime, resumeTime, declaredEpoch = protocol.Time(100), protocol.Time(200), 3
	hashes := []catalog.SecretHash{{1}, {2}}
	current := new(catalog.Catalog).Apply(&catalog.Change{Time: backupTime, Keys: []catalog.Key{
		{ID: 1, Hash: hashes[0], Created: backupTime},
		{ID: 2, Hash: hashes[1], Created: backupTime, ReadOnly: true},
		{ID: 3, Hash: catalog.SecretHash{3}, Created: backupTime, ReadOnly: true},
	}})
	for _, command := range []control.Command{
		control.StartEpoch(protocol.ControlGroup, declaredEpoch), control.AcknowledgeRestore,
	} {
		var err error
		current, err = control.Preview(current, resumeTime, command)
		require.NoError(t, err)
	}
	applyReport := control.ApplyRestoreReport(&catalog.RestoreReport{CatalogTime: 150, RevokedKeys: hashes})
	for delay, isRevocationExpected := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
		next, err := control.Preview(current, resumeTime.Add(delay), applyReport)
		require.NoError(t, err)
		require.False(t, next.GetKey(1).Revoked)
		require.Equal(t, isRevocationExpected, next.GetKey(2).Revoked, "delay %s", delay)
		require.False(t, next.GetKey(3).Revoked)
	}
}
