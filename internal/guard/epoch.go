package guard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
)

// A restore starts an epoch in three steps:
//
//  1. A group that resumes from copied data raises its Raft term to a new epoch's base.
//  2. The control leader logs the highest epoch of any group's term. A shard decides nothing before that.
//  3. From that catalog, every shard raises its IDs, and every guard its handshake, which makes the gateways
//     and workers start again.

const (
	// supersededDirectoryName holds the replicas whose history a restore has replaced.
	supersededDirectoryName = "superseded"
	restoreReportTimeout    = 5 * time.Second
)

// newEpochCall returns the first call of a control leadership.
func newEpochCall(group *replication.Group) controlCall {
	return controlCall{command: control.StartEpoch(protocol.ControlGroup, protocol.GetTermEpoch(group.GetStatus().Term))}
}

// waitForEpoch waits until the catalog has the epoch of a shard's term, and reports false if ctx ends first.
func (n *Node) waitForEpoch(ctx context.Context, group *replication.Group) bool {
	epoch := protocol.GetTermEpoch(group.GetStatus().Term)
	for n.GetCatalog().Restore.Epoch < epoch {
		if !wait.Sleep(ctx, SuperviseInterval) {
			return false
		}
	}
	return true
}

// followEpochs logs the epochs of the shards while this process leads the control group, and passes
// the catalog's epoch to the handshake.
func (n *Node) followEpochs() {
	for wait.Sleep(n.ctx, SuperviseInterval) {
		for _, shard := range n.GetCatalog().Shards {
			group := shard.ID.Group()
			if epoch := n.router.GetGroupEpoch(group); epoch > n.GetCatalog().Restore.Epoch {
				// A failure means that another guard leads, or that the next round repeats the command.
				_, _, _ = n.ExecuteControl(n.ctx, 0, control.StartEpoch(group, epoch))
			}
		}
		n.endpoint.Lineage.RaiseEpoch(n.GetCatalog().Restore.Epoch)
	}
}

// serveRestoreReport commits a gateway's report if this process leads the control group.
func (n *Node) serveRestoreReport(peer pki.Identity, stream net.Conn) {
	ctx, cancel := context.WithTimeout(n.ctx, restoreReportTimeout)
	defer cancel()
	report := new(catalog.RestoreReport)
	err := transport.ServeCall(ctx, stream, report, func() error {
		_, _, err := n.ExecuteControl(ctx, 0, control.ApplyRestoreReport(report))
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrOutcomeUnknown) {
			// The command is refused, so the gateway must not repeat it.
			n.config.Logger.Error("revoking a gateway's keys again failed", "gateway", peer.Name, "error", err)
			return nil
		}
		return err
	})
	if err == nil {
		n.config.Logger.Info("a gateway has left its epoch", "gateway", peer.Name, "catalog_time", report.CatalogTime.UTC())
	}
}

// supersededError names a group whose local log is of a history that a restore has replaced.
type supersededError struct{ group uint32 }

func (e *supersededError) Error() string {
	return fmt.Sprintf("the local log of %s is not a prefix of the restored log", protocol.GetGroupName(e.group))
}

// setAsideReplica moves a closed replica to the superseded directory, so that it starts empty.
func setAsideReplica(config *Config, identity *identity, cause *supersededError) error {
	target := filepath.Join(config.DataDirectory, supersededDirectoryName, strconv.FormatInt(time.Now().UnixMilli(), 10))
	config.Logger.Warn("moving a replica aside; it is fetched again", "reason", cause.Error(), "directory", target)
	identity.CatalogVersion = 0 // The member list may be of the replaced history too.
	if err := errors.Join(identity.save(config.DataDirectory), os.MkdirAll(target, 0o700)); err != nil {
		return err
	}
	// The request IDs go first: after a crash in between, the log is found superseded again.
	name := protocol.GetGroupName(cause.group)
	for _, name := range []string{name + requestIDSuffix, name} {
		err := os.Rename(filepath.Join(config.DataDirectory, name), filepath.Join(target, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := atomicfile.SyncDirectory(vfs.Default, config.DataDirectory); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", transport.ErrNewEpoch, cause)
}
