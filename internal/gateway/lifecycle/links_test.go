package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallFleetIsDialedInAdvance(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.links.maxCount, h.config.MaxPredialedWorkers = 10, 1
	h.runFor(predialInterval + 2*linkTickInterval)
	require.Empty(t, h.dialed)

	h.config.MaxPredialedWorkers = 2
	h.runFor(predialInterval + 2*linkTickInterval)
	require.Len(t, h.dialed, 2)
	h.HandleWorkerConnect(h.time, h.dialed[0])
	h.HandleWorkerDisconnect(h.time, h.dialed[1])
	h.assign(h.submit(newRequest(assuredTenant)), 1, 1)
	require.Len(t, h.dispatches, 1)

	h.runFor(predialInterval + 2*linkTickInterval)
	require.Len(t, h.dialed, 3)
	require.Equal(t, "worker-b", h.dialed[2].Address)
}
