package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitBelowAFloorIsRefused(t *testing.T) {
	const contract = "contracts: [{model: llama, floor_rps: 20, max_concurrency: 4, deadline_ms: 1000}]"
	current := mustApplyFile(t, newCatalogWithPools(),
		"tenants: [{name: acme, limits: {requests_per_second: 20, max_concurrency: 4}, "+contract+"}]", false)
	require.EqualValues(t, 20, current.FindTenant("acme").Limits.RequestsPerSecond)
	for limits, expected := range map[string]string{
		"requests_per_second: 19": "requests_per_second is 19, but its contracts guarantee 20",
		"max_concurrency: 3":      "max_concurrency is 3, but its contracts guarantee 4",
	} {
		_, err := applyFile(t, current, "tenants: [{name: acme, limits: {"+limits+"}}]", false)
		require.ErrorContains(t, err, expected)
	}
}
