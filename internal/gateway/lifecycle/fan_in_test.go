package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/catalog"
)

func TestGatewayFlushesNoFasterThanLeaderAsks(t *testing.T) {
	const interval = 20 * time.Millisecond
	h := newHarness(t, 1, RouteDirect)
	h.headers[0].FlushInterval = interval
	h.submit(newRequest(assuredTenant))
	h.takeItems()
	for range 200 {
		h.Submit(h.time, newRequest(assuredTenant))
		h.runFor(time.Millisecond)
	}
	h.runFor(interval)
	assert.InDelta(t, 11, len(h.batches), flushBurst+1)
	assert.Len(t, h.takeItems().Attempts, 200)
}

func TestSubscriptionResumesWithoutSnapshot(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.subscribe()
	source, version := h.follower.source, h.catalog.Version
	for _, ignored := range []uint64{version - 1, version, version + 2} {
		h.HandleCatalog(h.time, source, &catalog.Change{Version: ignored, LastWorkerID: 99}, false)
		require.Equal(t, version, h.catalog.Version, "change %d", ignored)
	}
	h.HandleCatalog(h.time, source, &catalog.Change{Version: version + 1}, false)
	assert.Equal(t, version+1, h.catalog.Version)
	assert.Len(t, h.catalog.Workers, 2)
}

func TestProbeOfSilentRoutePingsFewGuards(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	for range 20 {
		h.addGuard(&Guard{configured: true})
	}
	h.runFor(10 * time.Millisecond)
	h.setTime(h.time + time.Microsecond)
	session := h.sessions[0]
	h.probeRoutes(session)
	pinged := slices.DeleteFunc(slices.Clone(h.guards), func(guard *Guard) bool { return guard.pingedAt != h.now })
	assert.Len(t, pinged, probedGuardCount+1)
	assert.Contains(t, pinged, session.route)
}
