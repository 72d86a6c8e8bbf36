package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestSilencesChangeOnlyTheirWorkers(t *testing.T) {
	var workers []catalog.Worker
	for _, id := range []protocol.WorkerID{1, 2, 3, 4, 7, 8, 9} {
		workers = append(workers, catalog.Worker{ID: id})
	}
	before := new(catalog.Catalog).Apply(&catalog.Change{Workers: workers})
	expected, change := slices.Clone(workers), new(catalog.Change)
	for index, liveness := range []catalog.Liveness{1: catalog.Silent, 2: catalog.Silent, 3: catalog.Live, 4: catalog.Live, 5: catalog.Live} {
		if index > 0 {
			expected[index].Liveness, expected[index].MissedSince = liveness, time.Second
			change.Silences = catalog.AppendSilence(change.Silences, &expected[index])
		}
	}
	assert.Len(t, change.Silences, 3)
	after, err := before.ApplyEncoded(codec.Append(nil, change))
	require.NoError(t, err)
	assert.Equal(t, expected, after.Workers.ToSlice())
	assert.Equal(t, workers, before.Workers.ToSlice())

	encoded := codec.Append(nil, new(catalog.Change))
	require.NoError(t, codec.Decode(encoded, change))
	assert.Empty(t, change.Silences)
}
