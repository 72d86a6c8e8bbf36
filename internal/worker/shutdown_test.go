package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// startDrainedWorker returns a worker that has one unfetched result, and no connection to a gateway.
func startDrainedWorker(t *testing.T, guards *fakeGuards) (resultPath string, terminate func(), exited chan error) {
	guards.updateState(func() { guards.isDrained = true })
	return startWorkerWithResult(t, guards)
}

func startWorkerWithResult(t *testing.T, guards *fakeGuards) (resultPath string, terminate func(), exited chan error) {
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
	return newResultFiles(&config).unfetched, terminate, exited
}

func requireOneResultFile(t *testing.T, prefix string) {
	paths, err := listPaths(prefix)
	require.NoError(t, err)
	require.Len(t, paths, 1)
}

func TestDrainedWorkerLeavesItsResultsToItsNextProcessInAFullStop(t *testing.T) {
	resultPath, terminate, exited := startDrainedWorker(t, startFakeGuards(t, 1))
	terminate()
	select {
	case err := <-exited:
		require.NoError(t, err)
	case <-time.After(5 * time.Second):
		t.Fatal("the worker waits for gateways that have stopped")
	}
	requireOneResultFile(t, resultPath)
}

func TestDrainedWorkerWaitsThroughAnOutageDuringAScaleDown(t *testing.T) {
	t.Parallel()
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleGuard} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			guards := startFakeGuards(t, 1)
			resultPath, terminate, exited := startDrainedWorker(t, guards)
			guards.updateState(func() { guards.hasGateway, guards.silent[0] = role == pki.RoleGateway, role == pki.RoleGuard })
			terminate()
			require.Eventually(t, func() bool {
				paths, _ := listPaths(resultPath)
				return len(paths) > 0
			}, testTimeout, time.Millisecond)
			if role == pki.RoleGateway {
				guards.updateState(func() { guards.answerCount = 0 })
				guards.waitUntil("leases with a gateway", func() bool { return guards.answerCount >= 4 })
				guards.updateState(func() { guards.hasGateway = false })
			}
			require.Never(t, func() bool { return len(exited) > 0 }, 2*fullStopTimeout, shutdownPollInterval)
			guards.updateState(func() { guards.silent[0] = false })
			guards.lineage.RaiseEpoch(2) // It ends Run.
			require.Error(t, <-exited)
		})
	}
}

func TestStoppingWorkerOutlastsTheSessionOfACompletion(t *testing.T) {
	t.Parallel()
	guards, start := startFakeGuards(t, 1), time.Now()
	resultPath, terminate, exited := startWorkerWithResult(t, guards)
	terminate()
	require.NoError(t, <-exited)
	require.Greater(t, time.Since(start), 2*protocol.SessionTimeout)
	requireOneResultFile(t, resultPath)
}

func TestStoppingWorkerWaitsForACommitThroughAGuardOutage(t *testing.T) {
	t.Parallel()
	for name, isShardOutage := range map[string]bool{"all guards": false, "one shard": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			guards := startFakeGuards(t, 1)
			resultPath, terminate, exited := startWorkerWithResult(t, guards)
			guards.updateState(func() { guards.silent[0], guards.hasSilentShard = !isShardOutage, isShardOutage })
			terminate()
			require.Never(t, func() bool { return len(exited) > 0 }, 4*commitTimeout, shutdownPollInterval)
			require.Eventually(t, func() bool {
				paths, _ := listPaths(resultPath)
				return len(paths) > 0
			}, testTimeout, time.Millisecond, "the results are saved before the wait")
			guards.updateState(func() { guards.silent[0], guards.hasSilentShard = false, false })
			require.NoError(t, <-exited)
			requireOneResultFile(t, resultPath)
		})
	}
}

func TestWaitForClientsEndsAfterTheOutageTimeout(t *testing.T) {
	a, ended := loadAgent(t, t.TempDir(), "cluster", "w"), make(chan bool, 1)
	result := newSavedResult("body")
	a.host.RestoreResult(&result)
	go func() { ended <- a.waitForClients(t.Context(), false, func() bool { return true }) }()
	require.Never(t, func() bool { return len(ended) > 0 }, 5*maxTimerInterval, shutdownPollInterval)
	require.Eventually(t, func() bool {
		a.Update(func(protocol.Time, *core.Host) { a.extendRetentionLocked(a.retention.checkedAt.Add(time.Minute)) })
		return len(ended) > 0
	}, testTimeout, shutdownPollInterval)
	require.True(t, <-ended)
	require.GreaterOrEqual(t, a.retention.outageTime, a.config.ShutdownTimeout)
}

func TestSilentShardDelaysNoCommitOfAnotherShard(t *testing.T) {
	a := loadAgent(t, t.TempDir(), "cluster", "w")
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

func TestStoppingWorkerWaitsForItsDrainStateWhileClientsCanFetch(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	resultPath, terminate, exited := startWorkerWithResult(t, guards)
	gateway := guards.dialWorker(pki.RoleGateway, guards.waitForWorker("w", protocol.WorkerHealthy).Registration.Address)
	go func() {
		for frame, _, err := gateway.Read(); err == nil; frame, _, err = gateway.Read() {
			if frame == protocol.FrameAvailabilityRequest {
				gateway.Send(protocol.FrameAvailability, &protocol.Availability{HasAllShards: true})
			}
		}
	}()
	time.Sleep(3 * commitTimeout) // Until then, the wait for the completion's commit would keep the worker running too.
	guards.updateState(func() { guards.silent[0] = true })
	terminate()
	require.Never(t, func() bool { return len(exited) > 0 }, 3*withdrawalTimeout, shutdownPollInterval)
	gateway.Close() // The loss of one link does not show that the cluster has stopped.
	require.Never(t, func() bool { return len(exited) > 0 }, 3*availabilityTimeout, shutdownPollInterval)
	guards.updateState(func() { guards.silent[0] = false })
	require.NoError(t, <-exited)
	requireOneResultFile(t, resultPath)
}

func TestIsolatedWorkerWaitsForItsDrainState(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the drained worker has exited", func(t *testing.T) {
		guards := startFakeGuards(t, 1)
		_, terminate, exited := startWorkerWithResult(t, guards)
		time.Sleep(3 * commitTimeout) // Until then, the wait for the completion's commit would keep the worker running too.
		guards.updateState(func() { guards.silent[0], guards.isDrained = true, true })
		terminate()
		hasExited := func() bool { return len(exited) > 0 }
		require.Never(t, hasExited, testTimeout, shutdownPollInterval, "the drained worker has exited")
	})
}
