package worker

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// The saved results of release 0.3.0 do not name their owner, so each worker that shares the data directory loads them
// once. The first moves the file to resultFiles.legacyDirectory, where each leaves a marker.

// legacyFileRetention is the default request_id_retention, after which no client can ask for a result.
const legacyFileRetention = 24 * time.Hour

func (f *resultFiles) getMovedLegacyPath() string {
	return filepath.Join(f.legacyDirectory, resultFileName)
}

// readLegacyResults returns no results once markLegacyResultsLoaded has succeeded for this worker.
func (a *agent) readLegacyResults() ([]core.UnfetchedResult, error) {
	if _, err := os.Stat(a.files.legacy); !errors.Is(err, fs.ErrNotExist) {
		if results, err := a.readResultFile(a.files.legacy); err != nil || len(results) > 0 {
			return results, err
		}
		if err := removeResultFile(a.files.legacy); err != nil { // It is damaged, or another worker has moved it.
			return nil, err
		}
	}
	if _, err := os.Stat(a.files.legacyMarker); err == nil {
		return nil, nil
	}
	return a.readResultFile(a.files.getMovedLegacyPath())
}

// markLegacyResultsLoaded tolerates another worker's concurrent move or removal.
func (a *agent) markLegacyResultsLoaded() error {
	if err := os.MkdirAll(a.files.legacyDirectory, 0o700); err != nil {
		return err
	}
	if err := os.Rename(a.files.legacy, a.files.getMovedLegacyPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.WriteFile(a.files.legacyMarker, nil, 0o600); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// expireLegacyResults removes the moved file legacyFileRetention after a worker has loaded it.
func (a *agent) expireLegacyResults(ctx context.Context) {
	if a.config.DataDirectory == "" {
		return
	}
	info, err := os.Stat(a.files.legacyDirectory)
	if err != nil {
		return
	}
	wait.Sleep(ctx, legacyFileRetention-time.Since(info.ModTime()))
	if ctx.Err() != nil {
		return
	}
	if err := os.RemoveAll(a.files.legacyDirectory); err != nil {
		a.config.Logger.Error("cannot remove the saved results of release 0.3.0", "error", err)
	}
}
