package archive

import (
	"context"
	"time"
)

const (
	// The page cache of removed runs is released at releaseBytes for each releaseInterval, which is about
	// the rate at which a busy guard fills it again, or faster if that would exceed maxReleaseDuration.
	releaseBytes       = 2 << 20
	releaseInterval    = 250 * time.Millisecond
	maxReleaseDuration = 10 * time.Minute
)

// releaseRuns closes runs whose files are removed. Closing frees a file's page cache at once, and a
// virtual machine that returns hundreds of megabytes to its host can lose its network for 100 ms, which
// causes an election (journal/failover.md). The cache is therefore dropped in pieces first, unless the
// disk needs the space or ctx ends.
func (s *store) releaseRuns(ctx context.Context, runs []*run) {
	ticker := time.NewTicker(releaseInterval)
	defer ticker.Stop()
	pieceBytes := releaseBytes * (1 + sumRuns(runs).fileBytes/(releaseBytes*uint64(maxReleaseDuration/releaseInterval)))
	for _, removed := range runs {
		for offset := uint64(0); offset+pieceBytes <= removed.fileBytes; offset += pieceBytes {
			if ctx.Err() != nil || !s.hasSpaceFor(runInfo{}) {
				break
			}
			s.dropCache(removed.file, int64(offset), int64(pieceBytes))
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
		if err := removed.close(); err != nil {
			s.logger.Warn("closing a removed run failed", "run", removed.getName(), "error", err)
		}
	}
}
