package guard

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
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
