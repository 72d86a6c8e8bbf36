package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The archive removes a file once the prune watermark has passed its request IDs.
func TestIdleShardAdvancesThePruneWatermark(t *testing.T) {
	f := newFixture(t, 1)
	settings := catalog.DefaultSettings
	settings.RequestIDRetention = 40 * time.Second
	f.changeCatalog(catalog.Change{Settings: []catalog.Settings{settings}})
	f.report(1, f.admit(1, "a"), protocol.ReportFinished)
	lastWindow := f.committed.Time.Window()
	f.run(settings.RequestIDRetention * 5 / 4)
	require.GreaterOrEqual(t, f.committed.PruneThrough, lastWindow)
}
