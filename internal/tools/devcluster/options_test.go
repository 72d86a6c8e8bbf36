package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestResumeKeepsSavedSettingsAndRecomputesDerivedOnes(t *testing.T) {
	saved, err := mergeSettings(Options{Workers: 500, Slots: 8}, settings{})
	require.NoError(t, err)
	require.Equal(t, 16, saved.countWorkerProcesses())
	require.Equal(t, 100, saved.getCapacityRPS())

	resumed, err := mergeSettings(Options{Slots: 4}, saved)
	require.NoError(t, err)
	require.Equal(t, 500, resumed.Workers)
	require.Equal(t, 50, resumed.getCapacityRPS())
	_, err = mergeSettings(Options{Workers: 5000, WorkersPerProcess: 1}, saved)
	require.ErrorContains(t, err, "raise --workers-per-process")
}

func TestMaxProcsIsLimitedOnlyWhenProcessesOutnumberCores(t *testing.T) {
	large, err := mergeSettings(Options{Gateways: 64, Workers: 2000}, settings{})
	require.NoError(t, err)
	for role, expected := range map[pki.Role]int{pki.RoleGuard: 8, pki.RoleLearner: 8, pki.RoleGateway: 1, pki.RoleWorker: 1} {
		require.Equal(t, expected, chooseMaxProcs(role, large, 32), role)
		require.Zero(t, chooseMaxProcs(role, large, 128), role)
		require.Equal(t, 1, chooseMaxProcs(role, large, 1), role)
	}
}
