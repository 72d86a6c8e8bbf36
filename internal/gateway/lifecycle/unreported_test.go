package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestUnacknowledgedRefusalsAreUncountedInTheNextEpoch(t *testing.T) {
	h := newHarness(t, 2, RouteAuto)
	h.publish(catalog.Change{Tenants: []catalog.Tenant{{ID: 4, Shard: 1}}})
	h.runFor(10 * time.Millisecond)
	h.silentShards[1] = true
	window := h.GetClusterTime(h.time).Window()
	expected := protocol.WindowSpan{First: window, Last: window}
	for _, tenant := range []protocol.TenantID{assuredTenant, 4} {
		h.CountShed(h.time, protocol.Shed{Tenant: tenant, Model: 1, Cause: protocol.CodeGuardUnavailable})
	}
	require.Equal(t, map[protocol.ShardID]protocol.WindowSpan{0: expected, 1: expected}, h.GetUnreportedWindows().ByShard)
	h.runFor(3 * time.Second)
	unreported := h.GetUnreportedWindows()
	require.Equal(t, UnreportedWindows{ByShard: map[protocol.ShardID]protocol.WindowSpan{0: {}, 1: expected}}, unreported)

	config := h.config
	config.Unreported, h.inbox = unreported, nil
	clear(h.silentShards)
	clear(h.subscribed)
	h.takeItems()
	h.Machine = New(config, h)
	require.Equal(t, unreported, h.GetUnreportedWindows(), "a further epoch may begin before the first catalog")
	h.runFor(3 * time.Second)
	var spans []protocol.WindowSpan
	for _, counts := range h.takeItems().Counts {
		if counts.Uncounted != (protocol.WindowSpan{}) {
			spans = append(spans, counts.Uncounted)
		}
	}
	require.Equal(t, []protocol.WindowSpan{expected}, spans)
	require.Zero(t, h.GetUnreportedWindows().ByShard[1])
}

func TestRefusalWithoutAWindowIsUnreportedUntilAcknowledged(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.silentShards[0] = true
	window := h.GetClusterTime(h.time).Window()
	h.RecordUncounted(h.time)
	first, found := h.GetFirstUncountedTime()
	require.True(t, found)
	require.Equal(t, h.time, first)
	h.runFor(3 * time.Second)
	_, found = h.GetFirstUncountedTime()
	require.False(t, found)
	require.Equal(t, protocol.WindowSpan{First: window, Last: window}, h.GetUnreportedWindows().ByShard[0])
}
