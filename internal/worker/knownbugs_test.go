package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func TestDrainedWorkerLeavesItsResultsToItsNextProcessInAFullStop(t *testing.T) {
	const reason = "the worker waits for gateways that have stopped"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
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
		gateway.Send(protocol.FrameDispatch, workertest.NewDispatch(hosted.Incarnation, 1, `{}`))
		require.NotEmpty(t, readResult(t, gateway).Body)
		gateway.Close()
		terminate()
		select {
		case err := <-exited:
			require.NoError(t, err)
		case <-time.After(5 * time.Second):
			t.Fatal(reason)
		}
	})
}

func TestUnfetchedResultOutlivesANewEpochWithoutADataDirectory(t *testing.T) {
	const reason = "the result is lost"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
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
		require.ErrorIs(t, <-exited, transport.ErrNewEpoch)
		guards.startWorker(func(restarted *Config) { restarted.Name, restarted.DataDirectory = "restarted", "" })
		hosted = guards.waitForWorker("restarted", protocol.WorkerHealthy)
		gateway = guards.dialWorker(pki.RoleGateway, hosted.Registration.Address)
		gateway.Send(protocol.FrameRead, &protocol.Read{Handle: 1, Worker: hosted.Incarnation, Ticket: 1})
		var chunk protocol.Chunk
		readFrame(t, gateway, protocol.FrameChunk, &chunk)
		require.Equal(t, string(expected), string(chunk.Data), reason)
	})
}
