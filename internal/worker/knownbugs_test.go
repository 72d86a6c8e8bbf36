package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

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
