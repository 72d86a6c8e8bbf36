package guard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/requestid/archive"
)

// A damaged request ID archive is repaired by emptying it and reopening the replica.
// If the replica has no snapshot, replaying its log fills the archive again. Otherwise
// shardHost.Restore reports replication.ErrBulkLost, and the replica recovers from a peer.
// A crash between any two steps leads to the same result at the next start.
//
// An archive that the disk cannot read is repaired in the same way, but only while all other voters are complete. One
// cause can fail the reads of all replicas, and their content is then still intact.

const (
	archiveScrubInterval    = 6 * time.Hour
	archiveHandoverInterval = 250 * time.Millisecond
	archiveRecheckInterval  = time.Second
	// maxFailedRechecks also gives the other replicas time to learn of this one's deficit, and to report their own.
	maxFailedRechecks = 3
	lookupRetryDelay  = 20 * time.Millisecond
)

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

// recheckArchive reports an unreadable archive to the group, and reads it until that succeeds.
func (h *shardHost) recheckArchive(ctx context.Context) {
	for wait.SleepAligned(ctx, archiveRecheckInterval) {
		group := h.group.Load()
		if group == nil {
			continue
		}
		isUnreadable := h.archive.IsUnreadable()
		group.SetBulkUnreadable(isUnreadable)
		if !isUnreadable {
			continue
		}
		if err := h.archive.Recheck(ctx); err == nil {
			h.failedRecheckCount.Store(0)
		} else if h.failedRecheckCount.Add(1) == 1 && ctx.Err() == nil {
			h.logger.Error("the request ID archive is unreadable", "error", err)
		}
	}
}

func (h *shardHost) shouldReplaceArchive() bool {
	return h.failedRecheckCount.Load() >= maxFailedRechecks && canRecoverFromPeers(h.group.Load().GetStatus(), h.node.self)
}

// canRecoverFromPeers reports whether the voters other than self are all complete, and a quorum without it.
func canRecoverFromPeers(status replication.Status, self protocol.MemberID) bool {
	completeCount := 0
	for _, replica := range status.Replicas {
		if replica.Voter && replica.ID != self {
			if !replica.IsComplete() {
				return false
			}
			completeCount++
		}
	}
	return status.Leader != 0 && completeCount >= 2
}

// lookUpBatch repeats the lookup of batch after an I/O error, until ctx ends.
func (h *shardHost) lookUpBatch(ctx context.Context, batch *shard.Batch) (err error) {
	for attempt := 0; ; attempt++ {
		batch.ArchiveGeneration, err = h.archive.Lookup(batch.Keys, batch.EmbeddedWindows, batch.Archived)
		if err == nil || errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrClosed) {
			return err
		}
		if attempt == 0 {
			h.logger.Error("a lookup in the request ID archive failed and will be retried", "error", err)
		}
		if !wait.Sleep(ctx, lookupRetryDelay) {
			return err
		}
	}
}

func (h *shardHost) isArchiveDamaged() bool { return errors.Is(h.archive.Err(), archive.ErrDamaged) }

// handOverBlockedShard passes on the leadership of a shard whose archive is blocked by I/O errors. Such a leader
// proposes nothing, so no write to its log reveals the disk.
func (n *Node) handOverBlockedShard(host *shardHost) {
	if now := n.time.getMonotonic(); now >= host.nextArchiveHandover {
		host.nextArchiveHandover = now + archiveHandoverInterval
		n.goroutines.Go(func() { n.handOver(host.id.Group(), 0, "the request ID archive has I/O errors") })
	}
}

// repairShard replaces a host whose archive is damaged or unreadable.
func (n *Node) repairShard(host *shardHost) error {
	n.handOver(host.id.Group(), 0, "damaged request ID archive")
	n.setShard(host.id, nil)
	host.close()
	if err := archive.Quarantine(host.archiveDirectory); err != nil {
		return fmt.Errorf("emptying the request ID archive of shard %d: %w", host.id, err)
	}
	return n.openShard(host.id)
}
