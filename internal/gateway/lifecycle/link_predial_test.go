package lifecycle

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// newFleetHarness has a gateway that has yet to dial workerCount worker processes.
func newFleetHarness(t *testing.T, shardCount, workerCount, maxPredialedWorkers int) *harness {
	h := newHarness(t, shardCount, RouteDirect)
	h.config.MaxWorkerLinks, h.config.MaxPredialedWorkers = 10_000, maxPredialedWorkers
	var change catalog.Change
	for index := range workerCount {
		change.Workers = append(change.Workers, newWorker(protocol.WorkerID(index+1), fmt.Sprint("worker-", index+1)))
	}
	h.publish(change)
	h.Workers.links.predialer = predialer{}
	return h
}

// connectPredials runs until no dial follows, and requires that each tick has few.
func (h *harness) connectPredials(t *testing.T) {
	for connectedCount := 0; !h.Workers.HasPredialed(); connectedCount = len(h.dialed) {
		h.runFor(linkTickInterval)
		require.LessOrEqual(t, len(h.dialed)-connectedCount, predialsPerTick)
		for _, link := range h.dialed[connectedCount:] {
			require.False(t, h.Workers.HasPredialed())
			h.Workers.HandleWorkerConnect(h.time, link)
		}
	}
}

func TestLargeFleetIsDialedAtABoundedRateAndStaysConnected(t *testing.T) {
	h := newFleetHarness(t, 1, 2000, 4096)
	h.connectPredials(t)
	require.Len(t, h.dialed, 2000)

	for _, link := range h.dialed {
		link.usedAt -= linkIdleTimeout
	}
	h.runFor(2 * predialInterval)
	require.Len(t, h.dialed, 2000)
	require.Len(t, h.Workers.links.byName, 2000)
}

func TestFleetBeyondTheLimitIsDialedOnlyInTheGatewaysCell(t *testing.T) {
	h := newFleetHarness(t, 2, 200, 150)
	h.connectPredials(t)
	require.Len(t, h.dialed, 100)
	for _, link := range h.dialed {
		require.Regexp(t, "[02468]$", link.Address)
	}
}

func TestPredialsOfOneCellStayWithinBothLimits(t *testing.T) {
	for maxWorkerLinks, expectedCount := range map[int]int{10_000: 150, 100: 50} {
		h := newFleetHarness(t, 1, 200, 150)
		h.config.MaxWorkerLinks = maxWorkerLinks
		h.connectPredials(t)
		h.runFor(2 * predialInterval)
		require.Len(t, h.dialed, expectedCount, "MaxWorkerLinks %d", maxWorkerLinks)
	}
}

func TestUnreachableWorkersDelayReadinessOnlyBriefly(t *testing.T) {
	h := newFleetHarness(t, 1, 40, 4096)
	h.runFor(maxLinkPingTimeout + 5*linkTickInterval)
	require.True(t, h.Workers.HasPredialed())
}
