package worker

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// Moving the guards' data directories starts an epoch too, and loses no bill.
func TestUnfetchedResultOutlivesTheRestartForANewEpoch(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	config := newTestConfig(guards.addresses, guards.authority.Issue(pki.RoleWorker, "w"))
	config.DataDirectory = t.TempDir()
	exited := make(chan error, 1)
	go func() { exited <- Run(t.Context(), config) }()
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(hosted.Incarnation, 1, `{}`))
	expected := readResult(t, gateway).Body
	require.NotEmpty(t, expected)

	guards.lineage.RaiseEpoch(2)
	require.ErrorIs(t, <-exited, transport.ErrNewEpoch)
	guards.removeWorkers()
	guards.startWorker(func(restarted *Config) { restarted.DataDirectory = config.DataDirectory })
	hosted = guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway = guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	gateway.Send(protocol.FrameRead, &protocol.Read{Handle: 1, Worker: hosted.Incarnation, Ticket: 1})
	var chunk protocol.Chunk
	readFrame(t, gateway, protocol.FrameChunk, &chunk)
	require.Equal(t, string(expected), string(chunk.Data))
}

// Restored guards can answer heartbeats from their catalog before they raise the epoch.
func TestStoppingWorkerRestartsAlthoughARestoredLeaseLacksItsDrain(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	guards.updateState(func() { guards.isDrained = true })
	config := newTestConfig(guards.addresses, guards.authority.Issue(pki.RoleWorker, "w"))
	config.DataDirectory = t.TempDir()
	ctx, terminate := context.WithCancel(t.Context())
	defer terminate()
	exited := make(chan error, 1)
	go func() { exited <- Run(ctx, config) }()
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	startJob(t, gateway, workertest.NewDispatch(hosted.Incarnation, 1, longRequest))
	terminate()
	guards.waitForWorker("w", protocol.WorkerStopping)
	guards.updateState(func() { guards.isDrained, guards.answerCount = false, 0 })
	guards.waitUntil("leases without the drain", func() bool { return guards.answerCount >= 2 })

	guards.lineage.RaiseEpoch(2)
	var newEpoch *transport.NewEpochError
	require.ErrorAs(t, <-exited, &newEpoch)
	require.True(t, newEpoch.IsRestartRequired)
}

func TestUnfetchedResultOutlivesANewEpochWithoutADataDirectory(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	config := newTestConfig(guards.addresses, guards.authority.Issue(pki.RoleWorker, "w"))
	exited := make(chan error, 1)
	go func() { exited <- Run(t.Context(), config) }()
	hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
	gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(hosted.Incarnation, 1, `{}`))
	expected := readResult(t, gateway).Body
	require.NotEmpty(t, expected)

	guards.lineage.RaiseEpoch(2)
	err := <-exited
	require.ErrorIs(t, err, transport.ErrNewEpoch)
	worker := guards.startWorker(func(restarted *Config) {
		restarted.Name, restarted.DataDirectory = "restarted", ""
		require.ErrorAs(t, err, &restarted.Handover)
	})
	hosted = guards.waitForWorker("restarted", protocol.WorkerHealthy)
	gateway = guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
	gateway.Send(protocol.FrameRead, &protocol.Read{Handle: 1, Worker: hosted.Incarnation, Ticket: 1})
	var chunk protocol.Chunk
	readFrame(t, gateway, protocol.FrameChunk, &chunk)
	require.Equal(t, string(expected), string(chunk.Data), "the result is lost")
	gateway.Send(protocol.FrameAcks, &protocol.Acks{Acks: []protocol.Ack{{Ticket: 1, HasRead: true, IsFetched: true}}})
	worker.terminate()
	worker.running.Wait() // It needs the Ack, which closing the connection would discard.
}

func TestFetchedResultOutlivesANewEpoch(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"", t.TempDir()} {
		guards := startFakeGuards(t, 1)
		config := newTestConfig(guards.addresses, guards.authority.Issue(pki.RoleWorker, "w"))
		config.DataDirectory = directory
		exited := make(chan error, 1)
		go func() { exited <- Run(t.Context(), config) }()
		hosted := guards.waitForWorker("w", protocol.WorkerHealthy)
		gateway := guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
		dispatch := workertest.NewDispatch(hosted.Incarnation, 1, `{}`)
		gateway.Send(protocol.FrameDispatch, dispatch)
		expected := string(readResult(t, gateway).Body)
		require.NotEmpty(t, expected)
		dispatch.Acks = []protocol.Ack{{Ticket: 1, IsFetched: true}}
		gateway.Send(protocol.FrameDispatch, dispatch)
		readResult(t, gateway) // The worker has applied the Ack.

		guards.lineage.RaiseEpoch(2)
		guards.startWorker(func(restarted *Config) {
			restarted.DataDirectory = directory
			require.ErrorAs(t, <-exited, &restarted.Handover)
			guards.removeWorkers()
		})
		hosted = guards.waitForWorker("w", protocol.WorkerHealthy)
		gateway = guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
		gateway.Send(protocol.FrameRead,
			&protocol.Read{Handle: 1, Worker: hosted.Incarnation, Ticket: 1, Tenant: dispatch.Tenant})
		var chunk protocol.Chunk
		readFrame(t, gateway, protocol.FrameChunk, &chunk)
		require.Equal(t, expected, string(chunk.Data), "DataDirectory %q", directory)
		require.Empty(t, listResultFiles(directory))
	}
}

func TestDrainOutlivesANewEpochUntilTheFirstLease(t *testing.T) {
	t.Parallel()
	guards := startFakeGuards(t, 1)
	directory, terminate, exited := startDrainedWorker(t, guards)
	defer terminate()
	guards.updateState(func() { guards.silent[0] = true })
	guards.lineage.RaiseEpoch(2)
	config := newTestConfig(guards.addresses, guards.authority.Issue(pki.RoleWorker, "w"))
	config.DataDirectory = directory
	require.ErrorAs(t, <-exited, &config.Handover)

	terminated, cancel := context.WithCancel(t.Context())
	cancel()
	go func() { exited <- Run(terminated, config) }()
	require.Never(t, func() bool { return len(exited) > 0 }, 2*withdrawalTimeout, shutdownPollInterval)
	guards.lineage.RaiseEpoch(3) // It ends Run.
	require.ErrorIs(t, <-exited, transport.ErrNewEpoch)
}
