package guard

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// createLog writes a data directory whose control log has one entry of each term.
func createLog(t *testing.T, terms ...uint64) (dataDirectory string) {
	batch := wal.Batch{State: wal.State{Term: terms[len(terms)-1], Commit: 1}}
	for index, term := range terms {
		batch.Entries = append(batch.Entries, wal.Entry{Index: uint64(index + 1), Term: term, Kind: wal.KindEmpty})
	}
	dataDirectory = t.TempDir()
	options := wal.Options{
		Directory: filepath.Join(dataDirectory, "control"),
		Member:    1,
		Logger:    slog.New(slog.DiscardHandler),
	}
	require.NoError(t, wal.Create(t.Context(), options, batch))
	return dataDirectory
}

// A leader that was cut off has the longest log, but lacks what its successor committed.
func TestRestoreTakesTheLogOfTheLatestTerm(t *testing.T) {
	deposed, lagging, current := createLog(t, 1, 1, 1, 1, 1), createLog(t, 1, 2), createLog(t, 1, 2, 2)
	for _, sources := range [][]string{{deposed, lagging, current}, {current, lagging, deposed}} {
		images := imageSet{}
		for _, source := range sources {
			captured, err := captureSource(t.Context(), source, 1, time.Time{})
			require.NoError(t, err)
			require.NoError(t, images.mergeLatest(captured))
		}
		require.EqualValues(t, 3, images[protocol.ControlGroup].log.GetLastIndex())
		require.NoError(t, images.close())
	}
}

func TestRestoreTakesTheShardOfTheLatestCatalog(t *testing.T) {
	const group = 2
	captureImages := func(controlTerm, shardTerm uint64, creationEpoch protocol.ClusterEpoch) imageSet {
		control, err := captureGroup(createLog(t, controlTerm), protocol.ControlGroup)
		require.NoError(t, err)
		shard, err := captureGroup(createLog(t, shardTerm), protocol.ControlGroup)
		require.NoError(t, err)
		control.catalog.Shards = []catalog.Shard{{ID: 0}, {ID: 1}}
		control.catalog.ShardCreations = []catalog.ShardCreation{{Shard: 1, Epoch: creationEpoch}}
		shard.creationEpoch = creationEpoch
		return imageSet{protocol.ControlGroup: control, group: shard}
	}
	for currentEpoch, lostEpoch := range map[protocol.ClusterEpoch]protocol.ClusterEpoch{0: 3, 3: 0} {
		for index := range 2 {
			sources, images := make([]imageSet, 2), imageSet{}
			sources[index], sources[1-index] = captureImages(2, 1, currentEpoch), captureImages(1, 5, lostEpoch)
			expected := sources[index][group]
			require.NoError(t, images.mergeSources(sources))
			require.Same(t, expected, images[group])
			require.NoError(t, images.close())
		}
	}
}
