package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestGatewayRevokesOnlyAPIKeysOfALostPeriod(t *testing.T) {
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
	require.Equal(t, []bool{false, true}, []bool{reported.Keys[0].Revoked, reported.Keys[1].Revoked})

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
