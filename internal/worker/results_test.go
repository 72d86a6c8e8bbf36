package worker

import (
	"compress/gzip"
	"context"
	"encoding/gob"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

var testName = resultstore.Name{Ticket: 1, Tenant: 1, Window: 100}

func newClusterConfig(t *testing.T, directory, clusterID, name string) *Config {
	authority, err := pki.NewAuthority(clusterID)
	require.NoError(t, err)
	credentialDirectory := t.TempDir()
	require.NoError(
		t,
		authority.Issue(credentialDirectory, pki.Identity{Role: pki.RoleWorker, Name: "w"}, pki.DefaultValidity),
	)
	credentials, err := pki.Load(credentialDirectory)
	require.NoError(t, err)
	config := newTestConfig(nil, credentials)
	config.Name, config.DataDirectory = name, directory
	return &config
}

// openAgent returns an agent that has loaded its data directory. Only runStoreOperations makes it run.
func openAgent(t *testing.T, config *Config) *agent {
	loop, err := eventloop.NewAdaptive(0)
	require.NoError(t, err)
	a := newAgent(config, loop)
	require.NoError(t, a.openResultStores(t.Context()))
	a.host.AddWorker(config.Registration, nil)
	if config.DataDirectory != "" {
		a.loadAllResults()
	}
	return a
}

func runStoreOperations(a *agent) {
	a.Update(func(protocol.Time, *core.Host) { a.startStoreOperationsLocked() })
	a.stores.goroutines.Wait()
}

func newResult(body string) core.StoredResult {
	return core.StoredResult{Name: testName, Output: resultstore.Output{Blocks: [][]byte{[]byte(body)}}}
}

func storeResult(a *agent, body string) {
	a.restoreResult(newResult(body))
	runStoreOperations(a)
}

// readOutput returns the answer to a Read of testName, with 5 billed completion tokens unless change says otherwise.
func readOutput(a *agent, changes ...func(*protocol.Read)) protocol.Chunk {
	replies := workertest.NewReplies()
	read := protocol.Read{
		Worker:           a.host.GetWorkers()[0].Incarnation,
		Ticket:           1,
		Tenant:           1,
		Window:           100,
		CompletionTokens: 5,
	}
	for _, change := range changes {
		change(&read)
	}
	a.Update(func(now protocol.Time, host *core.Host) { host.HandleRead(now, replies.Session, &read) })
	runStoreOperations(a)
	return replies.LastChunk
}

func requireOutput(t *testing.T, a *agent, expected string) {
	t.Helper()
	require.Equal(t, protocol.Chunk{Kind: protocol.ChunkRead, Data: []byte(expected)}, readOutput(a))
}

func TestStoredResultsAreLoadedOnlyByTheSameClusterAndName(t *testing.T) {
	directory, owners := t.TempDir(), [][2]string{{"first", "w1"}, {"first", "../w2"}, {"second", "w1"}}
	for _, owner := range owners {
		a := openAgent(t, newClusterConfig(t, directory, owner[0], owner[1]))
		require.Equal(t, protocol.ChunkExpired, readOutput(a).Kind, owner)
		storeResult(a, owner[0]+owner[1])
	}
	for _, owner := range owners {
		a := openAgent(t, newClusterConfig(t, directory, owner[0], owner[1]))
		require.Positive(t, a.host.GetUnfetchedBytes(), "the result counts toward the limit")
		requireOutput(t, a, owner[0]+owner[1])
	}
}

func TestOverlappingProcessServesWhatItsPredecessorStoresLater(t *testing.T) {
	config := newClusterConfig(t, t.TempDir(), "cluster", "w")
	previous, next := openAgent(t, config), openAgent(t, config)
	storeResult(previous, "stored")
	requireOutput(t, next, "stored")

	fetched := newResult("fetched")
	fetched.Name.Ticket = 2
	previous.Update(func(now protocol.Time, host *core.Host) { host.RestoreFetchedResult(now, fetched) })
	previous.saveFetchedResults(t.Context())
	require.Equal(t, "fetched", string(readOutput(next, func(read *protocol.Read) { read.Ticket = 2 }).Data))
}

func TestStandbyWithoutAGuardDelaysNoExpiry(t *testing.T) {
	config := newClusterConfig(t, t.TempDir(), "cluster", "w")
	owner := openAgent(t, config)
	openAgent(t, config)
	require.Equal(t, protocol.ChunkExpired, readOutput(owner).Kind)
}

func openAgentWithCount(t *testing.T, directory string, count int) *agent {
	config := newClusterConfig(t, directory, "cluster", "w")
	config.Count = count
	return openAgent(t, config)
}

func TestSavedResultsSurviveTheStartOfASmallerCount(t *testing.T) {
	directory := t.TempDir()
	storeResult(openAgentWithCount(t, directory, 4), "saved")
	runStoreOperations(openAgentWithCount(t, directory, 2))
	requireOutput(t, openAgentWithCount(t, directory, 4), "saved")
}

func requireDrainedShutdownEnds(t *testing.T, a *agent) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	a.host.GetWorkers()[0].Lease = protocol.Lease{IsDrained: true, Health: protocol.WorkerStopping}
	a.shutDown(ctx)
	require.NoError(t, ctx.Err())
}

func TestDrainedWorkerDoesNotWaitForAProcessWithOtherNames(t *testing.T) {
	directory := t.TempDir()
	drained := openAgentWithCount(t, directory, 2)
	openAgentWithCount(t, directory, 4)
	requireDrainedShutdownEnds(t, drained)
}

func TestUnreadableResultIsUnavailableAndADamagedOneIsAbsent(t *testing.T) {
	config := newClusterConfig(t, t.TempDir(), "cluster", "w")
	previous, a := openAgent(t, config), openAgent(t, config)
	storeResult(previous, "stored")
	previous.closeLog(t.Context())
	path := a.stores.local.GetPath(testName.String())
	require.NoError(t, os.Rename(path, path+".moved"))
	require.NoError(t, os.Symlink(path, path)) // Each access fails, also for root.
	require.Equal(t, protocol.ChunkWrongWorker, readOutput(a).Kind)
	require.NoError(t, os.Rename(path+".moved", path))
	requireOutput(t, a, "stored")

	require.NoError(t, os.Truncate(path, 12))
	require.Equal(t, protocol.ChunkExpired, readOutput(openAgent(t, config)).Kind)
}

func TestSweepRemovesTheExpiredResultsOfAWorkerThatNeverReturns(t *testing.T) {
	directory := t.TempDir()
	removed, foreign := openAgent(t, newClusterConfig(t, directory, "cluster", "removed")),
		openAgent(t, newClusterConfig(t, directory, "second", "w"))
	storeResult(removed, "stored")
	storeResult(foreign, "stored")
	foreign.closeLog(t.Context())
	segments, err := filepath.Glob(removed.stores.local.GetPath("log/*"))
	require.NoError(t, err)
	require.Len(t, segments, 1)
	require.NoError(t, os.Chtimes(segments[0], time.Time{}, time.Now().Add(-2*resultstore.MaxSweepInterval)))
	a := openAgent(t, newClusterConfig(t, directory, "cluster", "w"))
	require.NoError(t, a.sweepDataDirectory(t.Context(), testName.Window))
	require.FileExists(t, removed.stores.local.GetPath(testName.String()))
	require.NoError(t, a.sweepDataDirectory(t.Context(), testName.Window+1))
	require.NoFileExists(t, removed.stores.local.GetPath(testName.String()))
	require.NoFileExists(t, segments[0])
	require.FileExists(t, foreign.stores.local.GetPath(testName.String()))
}

// writeReleasedFile saves one result for testName's ticket, as release 0.3.1 does, or 0.3.0 with window 0.
func writeReleasedFile(t *testing.T, path, body string, window protocol.Window) {
	var result savedResult
	result.Key.Ticket, result.Tenant = testName.Ticket, testName.Tenant
	result.Result.Output, result.Result.Window, result.Result.Outcome.CompletionTokens = []byte(body), window, 5
	file, err := os.Create(path)
	require.NoError(t, err)
	framed, err := gzip.NewWriterLevel(file, gzip.NoCompression)
	require.NoError(t, err)
	require.NoError(t, gob.NewEncoder(framed).Encode(&result))
	require.NoError(t, framed.Close())
	require.NoError(t, file.Close())
}

func TestSavedResultsOfRelease031MoveToTheStore(t *testing.T) {
	for _, prefix := range []string{"unfetched-results-", "fetched-results-"} {
		config := newClusterConfig(t, t.TempDir(), "cluster", "w")
		path := filepath.Join(config.DataDirectory, prefix+config.getOwnerHash()+"-18c-1f-count-0")
		writeReleasedFile(t, path, "saved", testName.Window)
		require.Equal(
			t,
			protocol.ChunkExpired,
			readOutput(openAgent(t, newClusterConfig(t, config.DataDirectory, "second", "w"))).Kind,
		)
		requireOutput(t, openAgent(t, config), "saved")
		require.NoFileExists(t, path)
		if prefix == "unfetched-results-" {
			requireOutput(t, openAgent(t, config), "saved")
		}
	}
}

func TestDamagedResultFileYieldsNoWrongResult(t *testing.T) {
	path := filepath.Join(t.TempDir(), "results")
	writeReleasedFile(t, path, "saved", testName.Window)
	expected, err := readSavedResults(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		content[offset] ^= 0x10
		for _, damaged := range [][]byte{content, content[:offset]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			if results, err := readSavedResults(path); err == nil {
				require.Equal(t, expected, results, offset)
			}
		}
		content[offset] ^= 0x10
	}
}

func writeLegacyFile(t *testing.T) (directory, path string) {
	directory = t.TempDir()
	path = filepath.Join(directory, "unfetched-results")
	writeReleasedFile(t, path, "old", 0)
	return directory, path
}

func openImportingAgent(t *testing.T, path string) *agent {
	config := newClusterConfig(t, filepath.Dir(path), "cluster", "owner")
	config.ImportedResults = path
	return openAgent(t, config)
}

func TestLegacyResultsSurviveTheStartOfAnotherClustersWorker(t *testing.T) {
	directory, path := writeLegacyFile(t)
	require.Equal(
		t,
		protocol.ChunkExpired,
		readOutput(openAgent(t, newClusterConfig(t, directory, "second", "other"))).Kind,
	)
	requireOutput(t, openImportingAgent(t, path), "old")
}

func TestLegacyResultIsMatchedWithoutClocks(t *testing.T) {
	for _, savedAt := range []time.Time{time.Unix(1, 0), time.Now().Add(time.Hour)} {
		_, path := writeLegacyFile(t)
		require.NoError(t, os.Chtimes(path, savedAt, savedAt))
		a := openImportingAgent(t, path)
		require.Equal(t, protocol.ChunkExpired, readOutput(a, func(read *protocol.Read) { read.Tenant++ }).Kind)
		require.Equal(t, protocol.ChunkExpired, readOutput(a, func(read *protocol.Read) { read.CompletionTokens++ }).Kind)
		requireOutput(t, a, "old")
	}
}

func TestDrainedWorkerDoesNotWaitForAnotherWorkersLegacyResults(t *testing.T) {
	directory, path := writeLegacyFile(t)
	openImportingAgent(t, path)
	requireDrainedShutdownEnds(t, openAgent(t, newClusterConfig(t, directory, "cluster", "other")))
}

func TestLegacyResultThatRelease031SavedAgainNeedsAnImport(t *testing.T) {
	config := newClusterConfig(t, t.TempDir(), "cluster", "owner")
	name := "unfetched-results-" + config.getOwnerHash()
	writeReleasedFile(t, filepath.Join(config.DataDirectory, name), "old", 0)
	require.Equal(t, protocol.ChunkExpired, readOutput(openAgent(t, config)).Kind)
	requireOutput(t, openImportingAgent(t, filepath.Join(config.DataDirectory, "unowned-"+name)), "old")
}
