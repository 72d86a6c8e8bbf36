package guard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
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
	controlCallTimeout      = 5 * time.Second
	// maxRevocationInterval exceeds the time between two changes of a restore report, also if its call is repeated.
	maxRevocationInterval = time.Second
)

// newEpochCall returns the first call of a control leadership.
func newEpochCall(group *replication.Group, restored *amendment) controlCall {
	epoch := protocol.GetTermEpoch(group.GetStatus().Term)
	return controlCall{command: func(current *catalog.Catalog, change *catalog.Change) error {
		if epoch > current.Restore.Epoch { // Otherwise the restored guard has joined a running cluster.
			restored.amendChange(current, change)
		}
		return control.StartEpoch(protocol.ControlGroup, epoch)(current, change)
	}}
}

// waitForEpoch waits until the catalog has the epoch of a shard's term, and reports false if the leadership ends
// first. Before the shard's first entry of a declared epoch, control must also log the time of its last earlier entry.
func (l *shardLeadership) waitForEpoch(group *replication.Group) bool {
	n, ctx, epoch := l.host.node, l.ctx, protocol.GetTermEpoch(group.GetStatus().Term)
	if epoch.IsDeclared() && uint64(l.startPosition.LastDecision) < epoch.GetBase() {
		for l.commitResumption(group, epoch) != nil {
			if !wait.Sleep(ctx, SuperviseInterval) {
				return false
			}
		}
	}
	for n.GetCatalog().Restore.Epoch < epoch {
		if !wait.Sleep(ctx, SuperviseInterval) {
			return false
		}
	}
	return true
}

// waitForMergedCatalog returns the catalog for the next step, or nil if the leadership ends first. Before the shard's
// first entry of an epoch, the catalog must have merged the plans in the shard's log, which that entry replaces.
func (l *shardLeadership) waitForMergedCatalog() *catalog.Catalog {
	n := l.host.node
	for {
		current := n.GetCatalog()
		if l.GetLeader().HasEnteredEpoch(current.Restore.Epoch) && !current.IsUnmerged(l.host.id) {
			return current
		}
		plans := control.NewShardPlans(current, l.host.id, l.GetLeader())
		if plans.IsMerged(current) {
			return current
		}
		// After a failure, the next round repeats the command.
		_ = n.callControlLeader(l.ctx, transport.LabelShardPlans, plans, control.MergeShardPlans(plans))
		if !wait.Sleep(l.ctx, SuperviseInterval) {
			return nil
		}
	}
}

func (l *shardLeadership) commitResumption(group *replication.Group, epoch protocol.ClusterEpoch) error {
	resumption := &catalog.ShardResumption{
		Shard: l.host.id, Epoch: epoch, LastEntryTime: l.startPosition.Time, PlansVersion: l.startPosition.PlansVersion,
		CreationEpoch: l.host.node.GetCatalog().GetCreationEpoch(l.host.id.Group()),
	}
	for _, replica := range group.GetStatus().Replicas {
		if replica.Voter {
			resumption.Voters = append(resumption.Voters, replica.ID)
		}
	}
	command := control.ResumeShard(resumption)
	return l.host.node.callControlLeader(l.ctx, transport.LabelShardResumption, resumption, command)
}

// removeAbsentReplicas removes the members of a restored log that run no replica: guards that have left the cluster,
// and non-voters whose addition the backup interrupted. It returns once there is none, or the leadership ends.
func (l *shardLeadership) removeAbsentReplicas(group *replication.Group) {
	n := l.host.node
	isAbsent := func(id protocol.MemberID, isVoter bool) bool {
		current := n.GetCatalog()
		return current.HasLeftShard(l.host.id, id) ||
			current.GetMember(id) != nil && !isVoter && !slices.Contains(n.listReplicas(l.host.id.Group()), id)
	}
	for wait.Sleep(l.ctx, SuperviseInterval) {
		replicas := group.GetStatus().Replicas
		index := slices.IndexFunc(replicas, func(r replication.Replica) bool { return isAbsent(r.ID, r.Voter) })
		if index < 0 {
			return
		}
		id := replicas[index].ID
		err := group.RemoveMember(l.ctx, id, func(membership replication.Membership) error {
			if !n.IsCatalogFresh() || !isAbsent(id, slices.Contains(membership.Voters, id)) {
				return fmt.Errorf("member %d may host a replica", id)
			}
			return nil
		})
		if err == nil { // Otherwise the next round decides again.
			l.host.logger.Info("removed a replica that no guard hosts since the restore", "member", id)
		}
	}
}

// callControlLeader makes one attempt to commit command. A remote leader builds it from label and message.
func (n *Node) callControlLeader(
	ctx context.Context,
	label uint32,
	message codec.Codable,
	command control.Command,
) error {
	ctx, cancel := context.WithTimeout(ctx, controlCallTimeout)
	defer cancel()
	if leader := n.peers.get(n.GetLeader(protocol.ControlGroup)); leader != nil && leader.member.ID != n.self {
		stream, err := n.openRoutedStream(ctx, leader.member.ID, label)
		if err != nil {
			return err
		}
		return n.endpoint.SendCall(ctx, stream, message)
	}
	_, _, err := n.ExecuteControl(ctx, 0, command)
	return err
}

// serveShardPlans serves a member's waitForMergedCatalog.
func (n *Node) serveShardPlans(peer pki.Identity, stream net.Conn) {
	plans := new(control.ShardPlans)
	if n.peers.findID(peer.Name) != 0 {
		n.serveControlCall(peer, stream, plans, func() control.Command { return control.MergeShardPlans(plans) })
	}
}

// serveShardResumption serves a member's commitResumption.
func (n *Node) serveShardResumption(peer pki.Identity, stream net.Conn) {
	resumption := new(catalog.ShardResumption)
	if n.peers.findID(peer.Name) == 0 {
		return
	}
	n.serveControlCall(peer, stream, resumption, func() control.Command {
		return func(current *catalog.Catalog, change *catalog.Change) error {
			if !current.HasGroup(resumption.Shard.Group(), resumption.CreationEpoch) {
				return fmt.Errorf("a restore has lost the addition of shard %d", resumption.Shard)
			}
			return control.ResumeShard(resumption)(current, change)
		}
	})
}

// isOfEndedEpoch reports whether a gateway's connection precedes an epoch that some group has started. The gateway's
// catalog may then have revoked keys, or tenant IDs that will name other tenants.
func (n *Node) isOfEndedEpoch(conn *transport.Conn) bool {
	// The connection's epoch ends before the catalog is published, so it is read last.
	return n.router.GetLatestStart() > n.GetCatalog().Restore.Epoch || conn.HasEpochEnded()
}

// followEpochs logs the epochs of the shards while this process leads the control group.
func (n *Node) followEpochs() {
	for wait.SleepAligned(n.ctx, SuperviseInterval) {
		for _, shard := range n.GetCatalog().Shards {
			group := shard.ID.Group()
			if epoch := n.router.GetGroupEpoch(group); epoch > n.GetCatalog().Restore.Epoch {
				// A failure means that another guard leads, or that the next round repeats the command.
				_, _, _ = n.ExecuteControl(n.ctx, 0, control.StartEpoch(group, epoch))
			}
		}
	}
}

// serveRestoreReport commits a gateway's report. A follower forwards it once, because the gateway's catalog lacks the
// addresses of the guards that a restore has introduced.
func (n *Node) serveRestoreReport(peer pki.Identity, stream net.Conn) {
	report, isFromGateway := new(catalog.RestoreReport), peer.Role == pki.RoleGateway
	var isConfirmed bool
	if leader := n.peers.get(n.GetLeader(protocol.ControlGroup)); isFromGateway && leader != nil &&
		leader.member.ID != n.self {
		ctx, cancel := context.WithTimeout(n.ctx, controlCallTimeout)
		defer cancel()
		isConfirmed = transport.ServeCall(ctx, stream, report, func() error {
			return n.endpoint.Call(ctx, leader.member.Address, pki.RoleGuard, transport.LabelRestoreReport, report)
		}) == nil
	} else if isFromGateway || peer.Role == pki.RoleGuard && n.peers.findID(peer.Name) != 0 {
		isConfirmed = n.serveControlCall(peer, stream, report, func() control.Command {
			return control.ApplyRestoreReport(report)
		})
	}
	if isConfirmed && isFromGateway {
		n.config.Logger.Info("a gateway has left its epoch", "gateway", peer.Name, "catalog_time", report.CatalogTime.UTC())
	}
}

// serveControlCall decodes a Call into message, and executes its command if this process leads the control group.
// It also confirms a refused command, which the caller must not repeat.
func (n *Node) serveControlCall(
	peer pki.Identity,
	stream net.Conn,
	message codec.Codable,
	newCommand func() control.Command,
) (isConfirmed bool) {
	ctx, cancel := context.WithTimeout(n.ctx, controlCallTimeout)
	defer cancel()
	return transport.ServeCall(ctx, stream, message, func() error {
		err := n.executeUntilRevoked(ctx, newCommand())
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrOutcomeUnknown) {
			n.config.Logger.Error("a peer's control command was refused", "peer", peer.Name, "error", err)
			return nil
		}
		return err
	}) == nil
}

// executeUntilRevoked repeats command until it revokes no more keys or certificates.
func (n *Node) executeUntilRevoked(ctx context.Context, command control.Command) (err error) {
	for hasRevoked := true; hasRevoked && err == nil; {
		var revokes atomic.Bool
		_, _, err = n.ExecuteControl(ctx, 0, func(current *catalog.Catalog, change *catalog.Change) error {
			err := command(current, change)
			revokes.Store(len(change.Revocations) > 0 ||
				slices.ContainsFunc(change.Keys, func(key catalog.Key) bool { return key.Revoked }))
			if revokes.Load() {
				n.lastRepeatedRevocation.Store(new(time.Now()))
			}
			return err
		})
		hasRevoked = revokes.Load()
	}
	return err
}

// IsRepeatingRevocations reports whether this process, as the control leader, is amid a gateway's restore report.
func (n *Node) IsRepeatingRevocations() bool {
	last := n.lastRepeatedRevocation.Load()
	return last != nil && time.Since(*last) < maxRevocationInterval
}

// supersededError names a group whose local log is of a history that a restore has replaced.
type supersededError struct{ group uint32 }

func (e *supersededError) Error() string {
	return fmt.Sprintf("the local log of %s is not a prefix of the restored log", protocol.GetGroupName(e.group))
}

// setAsideReplica moves a closed replica to the superseded directory, so that it starts empty.
func setAsideReplica(config *Config, identity *identity, cause *supersededError) error {
	identity.CatalogVersion = 0 // The member list may be of the replaced history too.
	if err := identity.save(config.DataDirectory); err != nil {
		return err
	}
	if err := moveToSuperseded(config, cause.group, cause.Error()); err != nil {
		return err
	}
	return fmt.Errorf("%w: %w", transport.ErrNewEpoch, cause)
}

func moveToSuperseded(config *Config, group uint32, reason string) error {
	target := filepath.Join(config.DataDirectory, supersededDirectoryName, strconv.FormatInt(time.Now().UnixMilli(), 10))
	config.Logger.Warn("moving a replica aside", "reason", reason, "directory", target)
	if err := os.MkdirAll(target, 0o700); err != nil {
		return err
	}
	// The request IDs go first: after a crash in between, the log is found superseded again.
	name := protocol.GetGroupName(group)
	for _, name := range []string{name + requestIDSuffix, name} {
		err := os.Rename(filepath.Join(config.DataDirectory, name), filepath.Join(target, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := atomicfile.SyncDirectory(vfs.Default, config.DataDirectory); err != nil {
			return err
		}
	}
	return nil
}
