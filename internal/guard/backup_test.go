package guard

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
		image, err := captureLatestLog(sources, "control")
		require.NoError(t, err)
		require.EqualValues(t, 3, image.log.GetLastIndex())
		require.NoError(t, image.close())
	}
}
