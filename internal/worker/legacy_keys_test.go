package worker

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

func startWorkerWithLegacyResult(t *testing.T, guards *fakeGuards) (*runningWorker, resultcache.Key) {
	result := newSavedResult("old")
	directory := filepath.Dir(writeLegacyResultFile(t, result))
	return guards.startWorker(func(config *Config) { config.DataDirectory = directory }), result.Key
}

// Without an Availability, the retention of the result would never run.
func TestWorkerWithOnlyLegacyResultsRequestsAvailability(t *testing.T) {
	guards := startFakeGuards(t, 1)
	startWorkerWithLegacyResult(t, guards)
	gateway := guards.dialWorker(pki.RoleGateway, guards.waitForWorker("w", protocol.WorkerHealthy).Registration.Address)
	defer gateway.Close()
	for hasRequest := false; !hasRequest; {
		frame, _, err := gateway.Read()
		require.NoError(t, err)
		hasRequest = frame == protocol.FrameAvailabilityRequest
	}
}

func TestRunningWorkerRemovesALegacyResultThatAnotherHasDelivered(t *testing.T) {
	guards := startFakeGuards(t, 1)
	w, key := startWorkerWithLegacyResult(t, guards)
	guards.waitForWorker("w", protocol.WorkerHealthy)
	hasNoResult := func() bool {
		metrics := w.callOps(http.MethodGet, "/metrics", "").Body.String()
		return strings.Contains(metrics, "\nfloorguard_worker_unfetched_result_bytes 0\n")
	}
	require.False(t, hasNoResult())
	files := newResultFiles(&w.config)
	require.NoError(t, appendLegacyKeys(files.getLegacyKeyPath(), []resultcache.Key{key}))
	require.Eventually(t, hasNoResult, testTimeout, shutdownPollInterval)
}
