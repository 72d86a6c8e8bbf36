package guard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
)

// A damaged request ID archive is repaired by emptying it and reopening the replica.
// If the replica has no snapshot, replaying its log fills the archive again. Otherwise
// shardHost.Restore reports replication.ErrBulkLost, and the replica recovers from a peer.
// A crash between any two steps leads to the same result at the next start.

const archiveScrubInterval = 6 * time.Hour

// openArchive opens a request ID archive, and empties it if it is damaged.
func openArchive(directory string, logger *slog.Logger) (*archive.Archive, error) {
	opened, err := archive.Open(directory, logger)
	if err != nil || opened.Err() == nil {
		return opened, err
	}
	if err := errors.Join(opened.Close(), archive.Quarantine(directory)); err != nil {
		return nil, err
	}
	return archive.Open(directory, logger)
}

func (h *shardHost) scrubArchive(ctx context.Context) {
	for {
		if err := h.archive.Scrub(ctx); err != nil && ctx.Err() == nil {
			h.logger.Warn("the scrub of the request ID archive failed", "error", err)
		}
		if !wait.Sleep(ctx, archiveScrubInterval) {
			return
		}
	}
}

func (h *shardHost) isArchiveDamaged() bool { return errors.Is(h.archive.Err(), archive.ErrDamaged) }

// repairShard replaces a host whose archive is damaged.
func (n *Node) repairShard(host *shardHost) error {
	n.handOver(host.id.Group(), 0, "damaged request ID archive")
	n.setShard(host.id, nil)
	host.close()
	if err := archive.Quarantine(host.archiveDirectory); err != nil {
		return fmt.Errorf("emptying the request ID archive of shard %d: %w", host.id, err)
	}
	return n.openShard(host.id)
}
