package worker

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// startDrainedWorker returns a worker that has one unfetched result, and no connection to a gateway.
func startDrainedWorker(t *testing.T, guards *fakeGuards) (directory string, terminate func(), exited chan error) {
	guards.updateState(func() { guards.isDrained = true })
	return startWorkerWithResult(t, guards)
}

func startWorkerWithResult(t *testing.T, guards *fakeGuards) (directory string, terminate func(), exited chan error) {
	config := newTestConfig(guards.addresses, guards.authority.Issue(pki.RoleWorker, "w"))
	config.DataDirectory = t.TempDir()
	ctx, terminate := context.WithCancel(t.Context())
	exited = make(chan error, 1)
	go func() { exited <- Run(ctx, config) }()
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(hosted.Incarnation, 1, `{}`))
	require.NotEmpty(t, readResult(t, gateway).Body)
	gateway.Close()
	return config.DataDirectory, terminate, exited
}

// listResultFiles returns the unfetched results in a data directory.
func listResultFiles(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "results-1", "*", "*[0-9a-f]", "[0-9]*", "*[0-9]"))
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(path, "-cache") })
}

func requireOneResultFile(t *testing.T, directory string) {
	require.Len(t, listResultFiles(directory), 1)
}

func TestDrainedWorkerExitsAtOnceWithASharedStore(t *testing.T) {
	t.Parallel()
	guards, shared := startFakeGuards(t, 1), t.TempDir()
	directory, terminate, exited := startDrainedWorker(t, guards)
	guards.updateState(func() { guards.resultStore = resultstore.FormatDirectoryURL(shared) })
	terminate()
	require.NoError(t, <-exited)
	require.Empty(t, listResultFiles(directory))
	store := resultstore.New(
		guards.resultStore,
		resultstore.GetClusterOwner(guards.authority.Issue(pki.RoleWorker, "w").GetClusterID()),
	)
	_, err := store.Read(t.Context(), resultstore.Name{Ticket: 1}, 0, 1)
	require.NoError(t, err)
}

func TestStoppingWorkerWaitsThroughAnOutageOfTheSharedStore(t *testing.T) {
	t.Parallel()
	guards, shared := startFakeGuards(t, 1), filepath.Join(t.TempDir(), "unmounted")
	directory, terminate, exited := startWorkerWithResult(t, guards)
	guards.updateState(func() { guards.resultStore = resultstore.FormatDirectoryURL(shared) })
	terminate()
	require.Never(t, func() bool { return len(exited) > 0 }, 2*commitTimeout, shutdownPollInterval)
	requireOneResultFile(t, directory)
	require.NoError(t, os.Mkdir(shared, 0o700))
	require.NoError(t, <-exited)
}

func TestDrainedWorkerWaitsThroughAnOutageDuringAScaleDown(t *testing.T) {
	t.Parallel()
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleGuard} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			guards := startFakeGuards(t, 1)
			directory, terminate, exited := startDrainedWorker(t, guards)
			guards.updateState(func() { guards.hasGateway, guards.silent[0] = role == pki.RoleGateway, role == pki.RoleGuard })
			terminate()
			require.Eventually(t, func() bool {
				return len(listResultFiles(directory)) > 0
			}, testTimeout, time.Millisecond)
			if role == pki.RoleGateway {
				guards.updateState(func() { guards.answerCount = 0 })
				guards.waitUntil("leases with a gateway", func() bool { return guards.answerCount >= 4 })
				guards.updateState(func() { guards.hasGateway = false })
			}
			require.Never(t, func() bool { return len(exited) > 0 }, 4*time.Second, shutdownPollInterval)
			guards.updateState(func() { guards.silent[0] = false })
			guards.lineage.RaiseEpoch(2) // It ends Run.
			require.Error(t, <-exited)
		})
	}
}

func TestStoppingWorkerOutlastsTheSessionOfACompletion(t *testing.T) {
	t.Parallel()
	guards, start := startFakeGuards(t, 1), time.Now()
	directory, terminate, exited := startWorkerWithResult(t, guards)
	terminate()
	require.NoError(t, <-exited)
	require.Greater(t, time.Since(start), 2*protocol.SessionTimeout)
	requireOneResultFile(t, directory)
}

func TestStoppingWorkerWaitsForACommitThroughAGuardOutage(t *testing.T) {
	t.Parallel()
	for name, isShardOutage := range map[string]bool{"all guards": false, "one shard": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			guards := startFakeGuards(t, 1)
			directory, terminate, exited := startWorkerWithResult(t, guards)
			guards.updateState(func() { guards.silent[0], guards.hasSilentShard = !isShardOutage, isShardOutage })
			terminate()
			require.Never(t, func() bool { return len(exited) > 0 }, 4*commitTimeout, shutdownPollInterval)
			require.Eventually(t, func() bool {
				return len(listResultFiles(directory)) > 0
			}, testTimeout, time.Millisecond, "the results are saved before the wait")
			guards.updateState(func() { guards.silent[0], guards.hasSilentShard = false, false })
			require.NoError(t, <-exited)
			requireOneResultFile(t, directory)
		})
	}
}

func TestShutdownEndsAfterTheOutageTimeout(t *testing.T) {
	a, ended := openAgent(t, newClusterConfig(t, "", "cluster", "w")), make(chan bool, 1)
	a.restoreResult(newResult("body"))
	a.host.GetWorkers()[0].Lease.Health = protocol.WorkerStopping
	go func() {
		a.shutDown(t.Context())
		ended <- true
	}()
	require.Never(t, func() bool { return len(ended) > 0 }, 3*shutdownIdleTime, shutdownPollInterval)
	require.Eventually(t, func() bool {
		a.Update(func(protocol.Time, *core.Host) { a.extendRetentionLocked(a.retention.tickAt.Add(time.Minute)) })
		return len(ended) > 0
	}, testTimeout, shutdownPollInterval)
	require.GreaterOrEqual(t, a.retention.outageTime, a.config.ShutdownTimeout)
}

func TestSilentShardDelaysNoCommitOfAnotherShard(t *testing.T) {
	a := openAgent(t, newClusterConfig(t, "", "cluster", "w"))
	tracker := &a.commits
	now := protocol.Time(1)
	recordLeasesFor := func(duration time.Duration, silentShards ...protocol.ShardID) {
		for end := now.Add(duration); now < end; now = now.Add(protocol.HeartbeatInterval) {
			a.lastLeases = time.Now().Add(time.Hour) // A stall of the test is no gap.
			a.recordLeasesLocked(now, &protocol.Leases{SilentShards: silentShards})
		}
	}
	beforeOutage := now
	recordLeasesFor(2 * commitTimeout)
	completedAt := now
	recordLeasesFor(3*commitTimeout, 1)
	require.Greater(t, tracker.getCommittedBefore(0), completedAt)
	require.Greater(t, tracker.getCommittedBefore(1), beforeOutage)
	recordLeasesFor(commitTimeout / 2)
	require.Less(t, tracker.getCommittedBefore(1), completedAt)
	recordLeasesFor(commitTimeout)
	require.Greater(t, tracker.getCommittedBefore(1), completedAt)

	completedAt, now = now, now.Add(time.Minute)
	tracker.recordLeases(now, true, nil)
	recordLeasesFor(commitTimeout / 2)
	for shard := range protocol.ShardID(2) {
		require.Less(t, tracker.getCommittedBefore(shard), completedAt, "a gap applies to every shard")
	}
}

// The worker cannot tell this from a stop of the whole cluster, so it exits. Its next process serves the result.
func TestIsolatedWorkerThatMissesItsDrainKeepsItsResult(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	directory, terminate, exited := startWorkerWithResult(t, guards)
	time.Sleep(3 * commitTimeout) // Until then, the wait for the completion's commit would keep the worker running.
	guards.updateState(func() { guards.silent[0], guards.isDrained = true, true })
	terminate()
	require.NoError(t, <-exited)
	config := newTestConfig(nil, guards.authority.Issue(pki.RoleWorker, "w"))
	config.DataDirectory = directory
	chunk := readOutput(openAgent(t, &config), func(read *protocol.Read) { read.Tenant, read.Window = 0, 0 })
	require.Contains(t, string(chunk.Data), "choices")
}
