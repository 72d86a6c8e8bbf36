package lifecycle

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestSuspectedLinkIsReplacedOnceItsRouteHeals(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	link := h.startRunning(newRequest(assuredTenant))
	h.runFor(2 * minLinkTimeout)
	require.Empty(t, h.routeTests)
	h.runFor(time.Second)
	require.InDelta(t, time.Second/RouteTestInterval, len(h.routeTests), 1)
	require.Len(t, h.dialed, 1)

	h.Workers.HandleHealedRoute(h.time, link)
	h.Workers.HandleHealedRoute(h.time, link)
	require.Len(t, h.dialed, 2)
	h.Workers.HandleWorkerConnect(h.time, h.dialed[1])
	h.Workers.HandleHealedRoute(h.time, h.dialed[1])
	require.Len(t, h.dialed, 2, "a link that answers stays open")
	h.takeReportKinds()
	h.assign(h.submit(newRequest(assuredTenant)), 1, 2)
	require.NotContains(t, h.takeReportKinds(), protocol.ReportUndelivered)
}

func TestRouteTestsAreBoundedUntilRoutesHeal(t *testing.T) {
	const linkCount = 1000
	h := newHarness(t, 1, RouteDirect)
	h.config.MaxWorkerLinks = linkCount
	for index := range linkCount {
		h.Workers.links.acquire(linkName{address: fmt.Sprint(index)}, h.time)
	}
	h.runFor(time.Second)
	require.LessOrEqual(t, len(h.routeTests), int(time.Second/linkTickInterval)*routeTestsPerTick)

	h.routeTests = nil
	for range 6 {
		h.runFor(linkTickInterval)
		for _, link := range h.routeTests {
			h.Workers.HandleHealedRoute(h.time, link)
		}
	}
	require.Equal(t, linkCount, len(h.routeTests))
}
