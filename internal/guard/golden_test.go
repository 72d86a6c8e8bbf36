package guard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenCalls(t *testing.T) {
	golden.CheckFrames(t, "../net/transport", `^Label[A-Z].*`, map[string]golden.Frame{
		"LabelRestoreReport": {Number: transport.LabelRestoreReport, New: golden.NewMessage[catalog.RestoreReport]},
		"LabelTokenRecovery": {Number: transport.LabelTokenRecovery, New: golden.NewMessage[catalog.SecretHash]},
		"LabelShardResumption": {
			Number: transport.LabelShardResumption, New: golden.NewMessage[catalog.ShardResumption],
		},
		"LabelIntroduction":  {Number: transport.LabelIntroduction, New: golden.NewMessage[introduction]},
		"LabelRelayedStream": {Number: transport.LabelRelayedStream, New: golden.NewMessage[streamHeader]},
		"LabelShardPlans":    {Number: transport.LabelShardPlans, New: golden.NewMessage[control.ShardPlans]},
		"LabelForwardedTokenRecovery": {
			Number: transport.LabelForwardedTokenRecovery, New: golden.NewMessage[tokenRecovery],
		},
	})
}

func TestGoldenIdentityFile(t *testing.T) {
	golden.CheckBytes(t, "identity", func(sample golden.Sample) []byte {
		stored, directory := identity{Amendment: new(amendment)}, t.TempDir()
		sample.Fill(&stored)
		require.NoError(t, stored.save(directory))
		data, err := os.ReadFile(filepath.Join(directory, identityFileName))
		require.NoError(t, err)
		return data
	})
}
