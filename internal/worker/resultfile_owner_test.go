package worker

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// loadAgent returns an agent that has loaded its results from directory, and does not run.
func loadAgent(t *testing.T, directory, clusterID, name string) *agent {
	authority, err := pki.NewAuthority(clusterID)
	require.NoError(t, err)
	credentialDirectory := t.TempDir()
	identity := pki.Identity{Role: pki.RoleWorker, Name: "w"}
	require.NoError(t, authority.Issue(credentialDirectory, identity, pki.DefaultValidity))
	credentials, err := pki.Load(credentialDirectory)
	require.NoError(t, err)
	config := newTestConfig(nil, credentials)
	config.Name, config.DataDirectory = name, directory
	loop, err := eventloop.NewAdaptive(0)
	require.NoError(t, err)
	a := newAgent(&config, loop)
	t.Cleanup(a.takeover.releaseLock)
	require.NoError(t, a.loadResults())
	return a
}

func newSavedResult(body string) core.UnfetchedResult {
	expiry := protocol.Time(time.Now().Add(time.Minute).UnixMicro())
	return core.UnfetchedResult{
		Key:    resultcache.Key{Ticket: 1},
		Result: resultcache.Result{Output: []byte(body), Expiry: expiry},
	}
}

func listResultBodies(results []core.UnfetchedResult) (bodies []string) {
	for _, result := range results {
		bodies = append(bodies, string(result.Result.Output))
	}
	return bodies
}

func TestSavedResultsAreLoadedOnlyByTheSameClusterAndName(t *testing.T) {
	directory, owners := t.TempDir(), [][2]string{{"first", "w1"}, {"first", "../w2"}, {"second", "w1"}}
	for _, owner := range owners {
		a := loadAgent(t, directory, owner[0], owner[1])
		require.False(t, a.host.HasUnfetchedResult(), owner)
		require.Zero(t, a.host.GetCacheBytes(), owner)
		result := newSavedResult(owner[0] + owner[1])
		a.host.RestoreResult(&result)
		a.host.RestoreFetchedResults(0, []core.FetchedResult{result})
		require.NoError(t, a.saveResults())
		require.Empty(t, a.saveFetchedResults())
		a.takeover.releaseLock()
	}
	for _, owner := range owners {
		a := loadAgent(t, directory, owner[0], owner[1])
		a.takeover.releaseLock()
		host, expected := a.host, []string{owner[0] + owner[1]}
		require.Equal(t, expected, listResultBodies(host.ListUnfetchedResults(0)))
		require.Equal(t, expected, listResultBodies(host.ListFetchedResults(0)))
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func writeLegacyResultFile(t *testing.T, results ...core.UnfetchedResult) (path string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "unfetched-results"))
	require.NoError(t, err)
	require.NoError(t, writeResults(file, results))
	require.NoError(t, file.Close())
	return file.Name()
}

func TestResultFileWithoutAnOwnerIsLoaded(t *testing.T) {
	path := writeLegacyResultFile(t, newSavedResult("old"))
	host := loadAgent(t, filepath.Dir(path), "first", "w1").host
	require.Equal(t, []string{"old"}, listResultBodies(host.ListUnfetchedResults(0)))
	require.NoFileExists(t, path)
}

func TestLegacyResultsSurviveTheStartOfAnotherWorker(t *testing.T) {
	directory := filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
	loadAgent(t, directory, "cluster", "other")
	require.True(t, loadAgent(t, directory, "cluster", "owner").host.HasUnfetchedResult())
	require.False(t, loadAgent(t, directory, "cluster", "owner").host.HasUnfetchedResult(), "a worker loads them once")
	require.False(t, loadAgent(t, directory, "second", "owner").host.HasUnfetchedResult(), "ticket IDs repeat there")
}

func TestLegacyResultFileIsRemovedAfterItsRetention(t *testing.T) {
	a := loadAgent(t, filepath.Dir(writeLegacyResultFile(t, newSavedResult("old"))), "cluster", "owner")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	a.expireLegacyResults(ctx)
	require.FileExists(t, a.files.getMovedLegacyPath())
	loadedAt := time.Now().Add(-legacyFileRetention)
	require.NoError(t, os.Chtimes(a.files.legacyDirectory, loadedAt, loadedAt))
	a.expireLegacyResults(t.Context())
	require.NoDirExists(t, a.files.legacyDirectory)
}

func TestLegacyResultsUseNoStorageOfAnotherWorker(t *testing.T) {
	directory := filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
	loadAgent(t, directory, "cluster", "owner")
	for range 2 {
		other := loadAgent(t, directory, "cluster", "other")
		require.True(t, other.host.HasUnfetchedResult())
		require.Zero(t, other.host.GetUnfetchedBytes())
		require.NoError(t, other.saveResults())
	}
}

func TestDrainedWorkerWaitsOnlyForLegacyResultsThatNoClientHasFetched(t *testing.T) {
	first, second := newSavedResult("first"), newSavedResult("second")
	second.Key.Ticket = 2
	directory := filepath.Dir(writeLegacyResultFile(t, first, second))
	owner, other := loadAgent(t, directory, "cluster", "owner"), loadAgent(t, directory, "cluster", "other")
	ended := make(chan bool, 1)
	go func() { ended <- other.waitForClients(t.Context(), false, func() bool { return false }) }()
	fetchResult := func(ticket protocol.DecisionID) {
		acks := &protocol.Acks{Acks: []protocol.Ack{{Ticket: ticket, IsFetched: true}}}
		owner.Update(func(now protocol.Time, host *core.Host) { host.HandleAcks(now, core.NewSession(nil), acks) })
		require.NoError(t, owner.exchangeLegacyKeys())
		require.NoError(t, other.exchangeLegacyKeys())
	}
	require.NoError(t, os.WriteFile(owner.files.getLegacyKeyPath(), []byte("[0-2[0-7]\n"), 0o600)) // A partial write.
	fetchResult(first.Key.Ticket)
	require.Never(t, func() bool { return len(ended) > 0 }, 5*maxTimerInterval, shutdownPollInterval)
	fetchResult(second.Key.Ticket)
	require.Eventually(t, func() bool { return len(ended) > 0 }, testTimeout, shutdownPollInterval)
}

func TestUnfetchedBytesMetricCountsLegacyResults(t *testing.T) {
	directory := filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
	registry := prometheus.NewRegistry()
	require.NoError(t, registry.Register(loadAgent(t, directory, "cluster", "owner")))
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	require.Positive(t, values["floorguard_worker_unfetched_result_bytes"])
}

// chunkRecorder is a core.Sender that keeps the data of the last Chunk.
type chunkRecorder struct{ data string }

func (r *chunkRecorder) Send(_ protocol.Frame, message codec.Codable) {
	r.data = string(message.(*protocol.Chunk).Data)
}

func readOutput(a *agent, read protocol.Read) string {
	var recorder chunkRecorder
	a.Update(func(now protocol.Time, host *core.Host) { host.HandleRead(now, core.NewSession(&recorder), &read) })
	return recorder.data
}

func TestLegacyResultIsNotServedForAnotherTenantOrBill(t *testing.T) {
	result := newSavedResult("old")
	result.Tenant, result.Result.Outcome = 1, protocol.Outcome{PromptTokens: 2, CompletionTokens: 3}
	for read, expected := range map[protocol.Read]string{
		{Ticket: 1, Tenant: 1, PromptTokens: 2, CompletionTokens: 3}: "old",
		{Ticket: 1, Tenant: 9, PromptTokens: 2, CompletionTokens: 3}: "",
		{Ticket: 1, Tenant: 1, PromptTokens: 9, CompletionTokens: 3}: "",
		{Ticket: 1, Tenant: 1, PromptTokens: 2, CompletionTokens: 9}: "",
	} {
		a := loadAgent(t, filepath.Dir(writeLegacyResultFile(t, result)), "cluster", "w")
		require.Equal(t, expected, readOutput(a, read), read)
	}
}

func TestWorkerWithLegacyResultsRequestsWaitingAcks(t *testing.T) {
	guards := startFakeGuards(t, 1)
	guards.startWorker(func(config *Config) {
		config.DataDirectory = filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
	})
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	readFrame(t, guards.dialWorker(pki.RoleGateway, hosted.Registration.Address),
		protocol.FrameAckRequest, &protocol.AckRequest{})
}
