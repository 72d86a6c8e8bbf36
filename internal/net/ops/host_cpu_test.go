package ops

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestHostCPUMetricSplitsTimeByMode(t *testing.T) {
	mountPoint := t.TempDir()
	registry := prometheus.NewRegistry()
	registry.MustRegister(hostCPUCollector{mountPoint})
	families, err := registry.Gather()
	require.NoError(t, err, "a missing stat file must not fail the scrape")
	require.Empty(t, families)

	stat := "cpu  100 200 300 4000 500 600 700 800 0 0\n"
	require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "stat"), []byte(stat), 0o600))
	families, err = registry.Gather()
	require.NoError(t, err)
	secondsByMode := map[string]float64{}
	for _, metric := range families[0].GetMetric() {
		secondsByMode[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
	}
	require.Equal(t, map[string]float64{"busy": 19, "idle": 45, "steal": 8}, secondsByMode)
}
