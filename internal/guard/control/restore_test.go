package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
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
	require.Equal(t, backup.Keys, report(backup, 150).Keys, "without a restore")

	resumed := execute(backup, control.StartEpoch(protocol.ControlGroup, movedEpoch))
	for _, catalogTime := range []protocol.Time{backupTime, resumeTime} {
		require.Equal(t, catalog.NoLossKnown, report(resumed, catalogTime).Restore.Loss)
		require.Equal(t, backup.Keys, report(resumed, catalogTime).Keys)
	}
	reported := report(resumed, 150)
	require.Equal(t, catalog.LossUnacknowledged, reported.Restore.Loss)
	require.Equal(t, []bool{true, true}, []bool{reported.Keys[0].Revoked, reported.Keys[1].Revoked})

	acknowledged := execute(
		execute(backup, control.StartEpoch(protocol.ControlGroup, movedEpoch+1)),
		control.AcknowledgeRestore,
	)
	require.Equal(t, backup.Keys, report(acknowledged, 150).Keys)
	shardRestore := execute(acknowledged, control.StartEpoch(protocol.ShardID(0).Group(), movedEpoch+3)).Restore
	require.Equal(
		t,
		catalog.Restore{Epoch: movedEpoch + 3, ResumedAt: resumeTime, Loss: catalog.LossUnacknowledged},
		shardRestore,
	)
}

func TestRestoreSuspendsKeysUntilTheirRevocationsAreKnown(t *testing.T) {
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
	require.True(t, current.NewRestoreReport().IsIncomplete)
	require.Empty(t, execute(control.ApplyRestoreReport(&catalog.RestoreReport{CatalogTime: 150, IsIncomplete: true})))
	require.Equal(t, []string{"recovered"}, execute(control.RecoverToken(hash("recovered"))))
	report := &catalog.RestoreReport{CatalogTime: 150, RevokedKeys: []catalog.SecretHash{hash("recovered")}}
	require.Equal(t, []string{"key", "recovered"}, execute(control.ApplyRestoreReport(report)))
	require.Equal(t, []string{"token", "key", "recovered"}, execute(control.AcknowledgeRestore))
}
