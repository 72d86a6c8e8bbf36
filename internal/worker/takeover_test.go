package worker

import (
	"context"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/core"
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
	require.FileExists(t, first.takeover.savedPath)
	sendLease(protocol.LeaseGranted)
	require.Equal(t, []string{"body"}, listResultBodies(next.host.ListUnfetchedResults(0)))

	next.takeover.disableLoading()
	require.NoError(t, next.saveResults())
	sendLease(protocol.LeaseNameInUse)
	sendLease(protocol.LeaseGranted)
	require.FileExists(t, next.takeover.savedPath, "a stopping process keeps its own file")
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
	guards := startFakeGuards(t, 1)
	var predecessor *agent
	guards.startWorker(func(config *Config) { predecessor = newPredecessor(t, &runningWorker{config: *config}) })
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	require.Equal(t, protocol.ChunkWrongWorker, readSavedResult(t, gateway, hosted.Incarnation).Kind)

	var chunk protocol.Chunk
	gateway.Send(protocol.FrameRead, &protocol.Read{Worker: hosted.Incarnation, Ticket: 2, IsOriginalWorker: true})
	readFrame(t, gateway, protocol.FrameChunk, &chunk)
	require.Equal(t, protocol.ChunkExpired, chunk.Kind, "no predecessor has a result of this registration")

	require.NoError(t, predecessor.takeover.lock.file.Close()) // As in a crash.
	deadline := time.Now().Add(testTimeout)
	for readSavedResult(t, gateway, hosted.Incarnation).Kind != protocol.ChunkExpired {
		require.True(t, time.Now().Before(deadline), "the result of a crashed process does not expire")
		time.Sleep(shutdownPollInterval)
	}
	require.NoFileExists(t, predecessor.takeover.lock.path)
}

func TestTakeoverLoadsALegacyResultFile(t *testing.T) {
	next := loadAgent(t, t.TempDir(), "cluster", "w")
	next.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}})
	require.NoError(t, os.Rename(writeLegacyResultFile(t, newSavedResult("old")), next.files.legacy))
	next.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	require.Equal(t, []string{"old"}, listResultBodies(next.host.ListUnfetchedResults(0)))
}

func TestTakeoverLoadsALegacyResultFileThatAnotherWorkerHasMoved(t *testing.T) {
	directory := t.TempDir()
	next := loadAgent(t, directory, "cluster", "w")
	next.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}})
	require.NoError(t, os.Rename(writeLegacyResultFile(t, newSavedResult("old")), next.files.legacy))
	loadAgent(t, directory, "cluster", "other")
	next.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	require.Equal(t, []string{"old"}, listResultBodies(next.host.ListUnfetchedResults(0)))
}

// loadSupersededAgent returns two processes of one worker. superseded had an unfetched result, "superseded", and a
// fetched one, "cached", when it lost the name to replacement.
func loadSupersededAgent(t *testing.T, directory string) (superseded, replacement *agent) {
	superseded, replacement = loadAgent(t, directory, "cluster", "w"), loadAgent(t, directory, "cluster", "w")
	superseded.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	result, cached := newSavedResult("superseded"), newSavedResult("cached")
	cached.Key.Ticket = 3
	superseded.host.RestoreResult(&result)
	superseded.host.RestoreFetchedResults(0, []core.FetchedResult{cached})
	replacement.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	superseded.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}})
	return superseded, replacement
}

func TestSecondSaveKeepsTheResultsOfAnotherProcess(t *testing.T) {
	directory := t.TempDir()
	superseded, replacement := loadSupersededAgent(t, directory)
	result := newSavedResult("replacement")
	result.Key.Ticket = 2
	replacement.host.RestoreResult(&result)
	for _, process := range []*agent{replacement, superseded} {
		process.takeover.disableLoading()
		require.NoError(t, process.saveResults())
	}
	bodies := listResultBodies(loadAgent(t, directory, "cluster", "w").host.ListUnfetchedResults(0))
	require.Equal(t, []string{"superseded", "replacement"}, bodies)
}

func TestSaveWithoutResultsRemovesOnlyTheFileOfItsProcess(t *testing.T) {
	directory := t.TempDir()
	first, second := loadAgent(t, directory, "cluster", "w"), loadAgent(t, directory, "cluster", "w")
	firstResult, secondResult := newSavedResult("first"), newSavedResult("second")
	secondResult.Key.Ticket = 2
	first.host.RestoreResult(&firstResult)
	second.host.RestoreResult(&secondResult)
	require.NoError(t, first.saveResults())
	require.NoError(t, second.saveResults())
	first.host.RemoveResults()
	require.NoError(t, first.saveResults())
	host := loadAgent(t, directory, "cluster", "w").host
	require.Equal(t, []string{"second"}, listResultBodies(host.ListUnfetchedResults(0)))
}

func TestReplacementLoadsTheResultsOfARunningSupersededProcess(t *testing.T) {
	superseded, replacement := loadSupersededAgent(t, t.TempDir())
	require.True(t, replacement.host.MayLackResults)
	superseded.loadPredecessorResults()
	replacement.loadPredecessorResults()
	require.Equal(t, []string{"superseded"}, listResultBodies(replacement.host.ListUnfetchedResults(0)))
	require.Equal(t, []string{"cached"}, listResultBodies(replacement.host.ListFetchedResults(0)))
	require.False(t, replacement.host.MayLackResults)
	require.False(t, superseded.host.HasRetainedOutput())
}

func TestSupersededProcessThatRegainsTheNameReloadsItsResults(t *testing.T) {
	superseded, _ := loadSupersededAgent(t, t.TempDir())
	superseded.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	require.Equal(t, []string{"superseded"}, listResultBodies(superseded.host.ListUnfetchedResults(0)))
	require.True(t, probeProcessLock(superseded.takeover.lock.path))
}

func TestStoppingProcessDoesNotExpireTheResultsOfAnUnloadedFile(t *testing.T) {
	_, replacement := loadSupersededAgent(t, t.TempDir())
	replacement.takeover.disableLoading()
	replacement.loadPredecessorResults()
	require.True(t, replacement.host.MayLackResults)
}

func TestLoadIsRepeatedAfterAnError(t *testing.T) {
	_, replacement := loadSupersededAgent(t, t.TempDir())
	require.NoError(t, os.Mkdir(replacement.files.unfetched, 0o700))
	replacement.loadPredecessorResults()
	require.True(t, replacement.host.MayLackResults)
	require.NoError(t, os.Remove(replacement.files.unfetched))
	replacement.takeover.nextLoadAt = time.Now()
	replacement.loadPredecessorResults()
	require.True(t, replacement.host.HasUnfetchedResult())
	require.False(t, replacement.host.MayLackResults)
}

func TestLargeLoadReleasesTheAgentsMutex(t *testing.T) {
	const resultCount = 50_000
	next := loadAgent(t, t.TempDir(), "cluster", "w")
	results := make([]core.UnfetchedResult, resultCount)
	template := newSavedResult(strings.Repeat("x", 1024))
	for index := range results {
		template.Key.Ticket++
		results[index] = template
	}
	var loading sync.WaitGroup
	defer loading.Wait()
	deadline := time.Now().Add(testTimeout)
	for firstCount := resultCount; firstCount == resultCount; { // This goroutine may get no CPU time during a load.
		next.host.RemoveResults()
		_, err := next.writeResultFile(next.files.unfetched, unfetchedLogMessage, results)
		require.NoError(t, err)
		loading.Go(next.loadResultsDuringTakeover)
		for firstCount = 0; firstCount == 0; runtime.Gosched() {
			require.True(t, time.Now().Before(deadline), "no Update ran during a load")
			next.Update(func(_ protocol.Time, host *core.Host) { firstCount = len(host.ListUnfetchedResults(0)) })
		}
		loading.Wait()
		require.Len(t, next.host.ListUnfetchedResults(0), resultCount)
	}
}

func TestDrainedReplacementServesTheResultsOfAPausedPredecessor(t *testing.T) {
	directory := t.TempDir()
	superseded, replacement := loadAgent(t, directory, "cluster", "w"), loadAgent(t, directory, "cluster", "w")
	result := newSavedResult("superseded")
	superseded.host.RestoreResult(&result)
	replacement.config.ResumesShutdown = true // It is drained.
	replacement.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	var stopping sync.WaitGroup
	defer stopping.Wait()
	defer cancel()
	var hasExited atomic.Bool
	stopping.Go(func() { replacement.shutDown(ctx); hasExited.Store(true) })
	require.Eventually(t, func() bool {
		replacement.takeover.mutex.Lock()
		defer replacement.takeover.mutex.Unlock()
		return replacement.takeover.isLoadingDisabled
	}, testTimeout, time.Millisecond)
	require.Never(t, hasExited.Load, 5*maxTimerInterval, time.Millisecond)

	superseded.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}})
	require.Eventually(t, func() (isLoaded bool) {
		replacement.loadPredecessorResults()
		replacement.Update(func(_ protocol.Time, host *core.Host) { isLoaded = host.HasUnfetchedResult() })
		return isLoaded
	}, testTimeout, time.Millisecond)
	paths, err := listPaths(replacement.files.unfetched)
	require.NoError(t, err)
	require.Len(t, paths, 1, "the result survives a SIGKILL")

	replacement.Update(func(_ protocol.Time, host *core.Host) { host.RemoveResults() })
	stopping.Wait()
	require.NoError(t, ctx.Err())
	require.NoFileExists(t, paths[0])
}

func TestProcessesThatSplitTheNamesBothHaveTheResults(t *testing.T) {
	directory := t.TempDir()
	first, replacement := loadAgent(t, directory, "cluster", "w"), loadAgent(t, directory, "cluster", "w")
	result := newSavedResult("body")
	first.host.RestoreResult(&result)
	replacement.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	exchangeResults := func(state protocol.LeaseState) {
		first.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}, {State: state}})
		for _, process := range []*agent{first, first, replacement} {
			process.loadPredecessorResults()
		}
	}
	exchangeResults(protocol.LeasePending)
	exchangeResults(protocol.LeaseGranted)
	require.True(t, first.host.HasUnfetchedResult())
	require.True(t, replacement.host.HasUnfetchedResult())
	replacement.host.RemoveResults()
	exchangeResults(protocol.LeaseGranted)
	require.False(t, replacement.host.HasUnfetchedResult(), "the results are copied once")
}

func TestDrainedProcessDoesNotReloadItsFetchedResults(t *testing.T) {
	directory := t.TempDir()
	drained, result := loadAgent(t, directory, "cluster", "w"), newSavedResult("body")
	drained.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	drained.host.RestoreResult(&result)
	drained.takeover.disableLoading()
	require.NoError(t, drained.saveResults())
	drained.takeover.enableLoadingWithoutRemoval()
	drained.host.RemoveResults()
	loadAgent(t, directory, "cluster", "w").loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}})
	drained.loadPredecessorResults()
	require.False(t, drained.host.HasRetainedOutput())
	require.False(t, drained.host.MayLackResults)
}

func TestProcessOfAnotherUserCanProbeTheLock(t *testing.T) {
	info, err := os.Stat(loadAgent(t, t.TempDir(), "cluster", "w").takeover.lock.path)
	require.NoError(t, err)
	require.EqualValues(t, 0o444, info.Mode()&0o444)
}

// syncCounter is a file that discards its data.
type syncCounter struct{ count int }

func (s *syncCounter) Write(data []byte) (int, error) { return len(data), nil }

func (s *syncCounter) Sync() error {
	s.count++
	return nil
}

func TestLargeResultFileIsSyncedInParts(t *testing.T) {
	result, file := newSavedResult(strings.Repeat("x", maxUnsyncedBytes*5/4)), &syncCounter{}
	require.NoError(t, writeResults(file, []core.UnfetchedResult{result, result}))
	require.Equal(t, 2, file.count)
}

// loadAgentWithCount returns a process that has one of its workerCount names.
func loadAgentWithCount(t *testing.T, directory string, workerCount int) *agent {
	a := loadAgent(t, directory, "cluster", "w")
	a.config.Count = workerCount
	a.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	return a
}

// saveResultAndExit leaves the file of a graceful stop with one result.
func saveResultAndExit(t *testing.T, a *agent) {
	result := newSavedResult("body")
	a.host.RestoreResult(&result)
	require.NoError(t, a.saveResults())
	a.takeover.releaseLock()
}

func TestProcessLeavesTheSavedResultsOfALargerCount(t *testing.T) {
	for _, isStopping := range []bool{false, true} {
		for writerCount, isRetained := range map[int]bool{1: false, 2: false, 4: true} {
			directory := t.TempDir()
			reader := loadAgentWithCount(t, directory, 2)
			if isStopping {
				reader.takeover.disableLoading()
				reader.takeover.enableLoadingWithoutRemoval()
			}
			saveResultAndExit(t, loadAgentWithCount(t, directory, writerCount))
			reader.loadPredecessorResults()
			require.True(t, reader.host.HasUnfetchedResult())
			reader.host.RemoveResults()
			reader.loadPredecessorResults()
			require.False(t, reader.host.HasUnfetchedResult(), "the file is loaded once")
			require.False(t, reader.host.MayLackResults)
			require.NoError(t, reader.takeover.removeLoadedFiles())
			require.Equal(t, isRetained, loadAgentWithCount(t, directory, writerCount).host.HasUnfetchedResult(),
				"isStopping %t, writerCount %d", isStopping, writerCount)
		}
	}
}

func TestEpochChangeDoesNotReloadFetchedResults(t *testing.T) {
	directory := t.TempDir()
	drained := loadAgentWithCount(t, directory, 0)
	drained.takeover.disableLoading()
	drained.takeover.enableLoadingWithoutRemoval()
	saveResultAndExit(t, loadAgent(t, directory, "cluster", "w"))
	drained.loadPredecessorResults()
	drained.host.RemoveResults()
	unfetched := newSavedResult("unfetched")
	unfetched.Key.Ticket++
	drained.host.RestoreResult(&unfetched)
	require.Empty(t, drained.leaveEpoch().results)
	results := loadAgent(t, directory, "cluster", "w").host.ListUnfetchedResults(0)
	require.Len(t, results, 1)
	require.Equal(t, unfetched.Key, results[0].Key)
}
