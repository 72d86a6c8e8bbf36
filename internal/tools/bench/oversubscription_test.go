package bench

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestOnlyAnOversubscribedClusterIsTunedAndTheReportSaysSo(t *testing.T) {
	b, options := new(Bench), devcluster.Options{}
	require.NoError(t, b.tuneOversubscribedCluster(t.Context(), &options))
	require.Zero(t, options)
	require.Empty(t, b.tuning)

	options.Gateways = max(oversubscriptionThreshold, runtime.GOMAXPROCS(0))
	options.ExtraArguments = map[string][]string{"gateway": {"--routing=relay"}}
	require.NoError(t, b.tuneOversubscribedCluster(t.Context(), &options))
	require.NotNil(t, options.HandleNodeStart)
	b.recordArguments(options.ExtraArguments)
	require.Subset(
		t,
		b.tuning,
		[]string{"gateways and workers at nice 10", "gateway --routing=relay"},
	)
}
