package worker

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestOverlappingProcessLoadsTheResultsOfItsPredecessor(t *testing.T) {
	directory := t.TempDir()
	first, next := loadAgent(t, directory, "cluster", "w"), loadAgent(t, directory, "cluster", "w")
	sendLease := func(state protocol.LeaseState) {
		require.NoError(t, next.handleLeases(codec.Append(nil, &protocol.Leases{Workers: []protocol.Lease{{State: state}}})))
	}
	result := newSavedResult("body")
	first.host.RestoreResult(&result)
	require.NoError(t, first.saveResults())
	sendLease(protocol.LeaseNameInUse)
	require.FileExists(t, first.files.unfetched)
	sendLease(protocol.LeaseGranted)
	require.Equal(t, []string{"body"}, listResultBodies(next.host.ListUnfetchedResults(0)))

	next.takeover.disableLoading()
	require.NoError(t, next.saveResults())
	sendLease(protocol.LeaseNameInUse)
	sendLease(protocol.LeaseGranted)
	require.FileExists(t, next.files.unfetched, "a stopping process keeps its own file")
}

// newPredecessor returns an earlier process of next. It has an unsaved result of ticket 1.
func newPredecessor(t *testing.T, next *runningWorker) *agent {
	first := loadAgent(t, next.config.DataDirectory, next.config.Credentials.GetClusterID(), "w")
	result := newSavedResult("body")
	first.host.RestoreResult(&result)
	return first
}

func readSavedResult(t *testing.T, gateway *transport.Conn, worker protocol.Incarnation) (chunk protocol.Chunk) {
	gateway.Send(protocol.FrameRead, &protocol.Read{Worker: worker, Ticket: 1, IsFirst: true})
	readFrame(t, gateway, protocol.FrameChunk, &chunk)
	return chunk
}

func TestGatewayReadsThePredecessorsResultBeforeTheLeaseIsGranted(t *testing.T) {
	guards := startFakeGuards(t, 1)
	guards.updateState(func() { guards.isNameInUse = true })
	next := guards.startWorker(func(*Config) {})
	require.Eventually(t, func() bool {
		return strings.Contains(next.callOps(http.MethodGet, "/readyz", "").Body.String(), "name")
	}, testTimeout, time.Millisecond)
	require.NoError(t, newPredecessor(t, next).saveResults())
	var hosted protocol.Heartbeat
	guards.updateState(func() {
		for _, heartbeat := range guards.workers {
			hosted = heartbeat
		}
	})
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	require.Equal(t, "body", string(readSavedResult(t, gateway, hosted.Incarnation).Data))
}

func TestResultsThatAreSavedAfterTheTakeoverAreLoaded(t *testing.T) {
	guards := startFakeGuards(t, 1)
	next := guards.startWorker(func(*Config) {})
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	require.NoError(t, newPredecessor(t, next).saveResults())
	deadline := time.Now().Add(testTimeout)
	for string(readSavedResult(t, gateway, hosted.Incarnation).Data) != "body" {
		require.True(t, time.Now().Before(deadline), "the result is not loaded")
		time.Sleep(shutdownPollInterval)
	}
}

func TestUnsavedResultOfAPausedPredecessorIsNotExpired(t *testing.T) {
	const reason = "a result that the predecessor still holds is reported as expired"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		guards := startFakeGuards(t, 1)
		next := guards.startWorker(func(*Config) {})
		hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
		require.True(t, newPredecessor(t, next).host.HasUnfetchedResult())
		gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
		require.NotEqual(t, protocol.ChunkExpired, readSavedResult(t, gateway, hosted.Incarnation).Kind, reason)
	})
}

func TestTakeoverLoadsALegacyResultFile(t *testing.T) {
	next := loadAgent(t, t.TempDir(), "cluster", "w")
	next.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}})
	require.NoError(t, os.Rename(writeLegacyResultFile(t, newSavedResult("old")), next.files.legacy))
	next.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	require.Equal(t, []string{"old"}, listResultBodies(next.host.ListUnfetchedResults(0)))
}
