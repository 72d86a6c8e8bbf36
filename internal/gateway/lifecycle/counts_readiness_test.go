package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestCountsNameTheWindowsInWhichTheGatewayWasNotReady(t *testing.T) {
	freezeCatalog := func(duration time.Duration) func(*harness) {
		return func(h *harness) {
			h.catalogFrozen = true
			h.runFor(duration)
			h.catalogFrozen = false
		}
	}
	for name, test := range map[string]struct {
		fault          func(*harness)
		minWindowCount protocol.Window
	}{
		"no fault":      {func(*harness) {}, 0},
		"election":      {freezeCatalog(300 * time.Millisecond), 0},
		"guard outage":  {freezeCatalog(10 * time.Second), 8},
		"pause":         {func(h *harness) { h.time += 5 * time.Second }, 5},
		"brief pause":   {func(h *harness) { h.time += 500 * time.Millisecond }, 0},
		"gateway drain": {func(h *harness) { h.RecordDrain(h.time) }, 2},
	} {
		h := newHarness(t, 1, RouteAuto)
		h.publish(catalog.Change{ClusterVersion: 1})
		h.runFor(3 * time.Second)
		faultWindow := h.GetClusterTime(h.time).Window()
		test.fault(h)
		h.runFor(4 * time.Second)
		var unready protocol.WindowSpan
		for _, counts := range h.takeItems().Counts {
			unready.Extend(counts.Unready)
		}
		if test.minWindowCount == 0 {
			assert.Zero(t, unready, name)
			continue
		}
		assert.GreaterOrEqual(t, unready.First, faultWindow-1, name)
		assert.GreaterOrEqual(t, unready.Last-unready.First+1, test.minWindowCount, name)
	}
}
