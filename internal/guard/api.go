package guard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/stats"
	learnerclient "github.com/floorguard/floorguard/internal/learner/client"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Errors of ExecuteControl. Any other error is the command's own refusal.
var (
	// ErrNotLeader means that nothing was changed; ask the control leader.
	ErrNotLeader = replication.ErrNotLeader
	// ErrOutcomeUnknown means that the leadership ended before the change was confirmed.
	ErrOutcomeUnknown = errors.New("the control leader changed before the change was confirmed")
)

// GetMemberID returns this process's member ID.
func (n *Node) GetMemberID() protocol.MemberID { return n.self }

// GetDataDirectory returns the directory that holds this process's replicas.
func (n *Node) GetDataDirectory() string { return n.config.DataDirectory }

// Now returns the cluster time, or 0 while the clock is not synchronized.
func (n *Node) Now() protocol.Time { return n.time.now() }

// GetCatalog returns the local control replica's state. It may be stale or empty.
func (n *Node) GetCatalog() *catalog.Catalog { return n.router.Catalog.Get() }

// IsCatalogFresh reports whether the local catalog is current, as it is while a
// control leader with a majority reaches this process.
func (n *Node) IsCatalogFresh() bool {
	return routing.IsCatalogFresh(n.Now(), n.GetCatalog().Time)
}

// GetLeader returns the last known leader of any group, or 0.
func (n *Node) GetLeader(group uint32) protocol.MemberID { return n.router.GetLeader(group) }

// GetGroup returns the local replica of a group, or nil.
func (n *Node) GetGroup(group uint32) *replication.Group {
	if group == protocol.ControlGroup {
		return n.control.group.Load()
	}
	if host := n.getShard(protocol.ShardID(group - 1)); host != nil {
		return host.group.Load()
	}
	return nil
}

// ExecuteControl commits a command, for the admin token actor, if this process
// leads the control group. It returns the catalogs just before and after it.
func (n *Node) ExecuteControl(
	ctx context.Context,
	actor protocol.KeyID,
	command control.Command,
) (before, after *catalog.Catalog, err error) {
	return n.control.execute(ctx, actor, command)
}

// GetShardStats returns the local replica's counts, or nil if the shard is not hosted here.
func (n *Node) GetShardStats(shard protocol.ShardID) (summary *stats.Summary) {
	current, now := n.GetCatalog(), n.Now().Window()
	n.ReadShardStats(shard, func(counts *stats.Collector, state *ledger.Ledger) {
		summary = counts.Summarize(state, current, now)
	})
	if summary != nil && n.HasLostAllLearners(shard) { // The log has the switch only after a request.
		summary.LearnerFallback = true
	}
	return summary
}

// HasLostAllLearners reports whether this process leads the shard, and is connected to none of its learners.
func (n *Node) HasLostAllLearners(shard protocol.ShardID) bool {
	links := n.ListLearners(shard)
	return n.IsLeading(shard) && len(links) > 0 &&
		!slices.ContainsFunc(links, func(link learnerclient.LinkState) bool { return link.IsConnected })
}

// ReadShardStats calls read as shardhost.State.ReadStats does, if the shard is hosted here.
func (n *Node) ReadShardStats(shard protocol.ShardID, read func(*stats.Collector, *ledger.Ledger)) {
	if host := n.getShard(shard); host != nil {
		host.state.ReadStats(read)
	}
}

// IsLeading reports whether this process leads the shard and has applied all entries of earlier leaders.
func (n *Node) IsLeading(shard protocol.ShardID) bool {
	host := n.getShard(shard)
	return host != nil && host.leadership.Load() != nil
}

// GetWorkerStates returns the workers that have tickets or are avoided. isKnown is false unless this process led
// the shard throughout the call.
func (n *Node) GetWorkerStates(
	ctx context.Context,
	shard protocol.ShardID,
) (states []dispatch.WorkerState, isKnown bool) {
	host := n.getShard(shard)
	if host == nil {
		return nil, false
	}
	leadership := host.leadership.Load()
	if leadership == nil {
		return nil, false
	}
	// The scheduler also counts uncommitted assignments, but a new leader has none, and the fallback reports nothing.
	states = leadership.getWorkerStates(ctx)
	committed := map[protocol.WorkerID]uint32{}
	host.state.ReadStats(func(_ *stats.Collector, state *ledger.Ledger) {
		for _, ticket := range state.GetTickets() {
			if ticket.ID != 0 && ticket.Assignment != 0 {
				committed[ticket.Worker]++
			}
		}
	})
	return mergeAssignedCounts(states, committed), ctx.Err() == nil && leadership.ctx.Err() == nil
}

// mergeAssignedCounts raises each worker's count to that in committed, which it empties, and omits idle workers.
func mergeAssignedCounts(states []dispatch.WorkerState, committed map[protocol.WorkerID]uint32) []dispatch.WorkerState {
	for index := range states {
		states[index].Assigned = max(states[index].Assigned, committed[states[index].Worker])
		delete(committed, states[index].Worker)
	}
	for worker, count := range committed {
		states = append(states, dispatch.WorkerState{Worker: worker, Assigned: count})
	}
	return slices.DeleteFunc(
		states,
		func(state dispatch.WorkerState) bool { return state.Assigned == 0 && state.Reason == "" },
	)
}

// GetFallbackReason returns why a shard that this process leads ignores the learner now, or "".
func (n *Node) GetFallbackReason(shard protocol.ShardID) string {
	if n.HasLostAllLearners(shard) {
		return "no learner is connected"
	}
	if host := n.getShard(shard); host != nil {
		if leadership := host.leadership.Load(); leadership != nil {
			return leadership.GetLeader().GetFallbackReason()
		}
	}
	return ""
}

// ListWorkerProblems returns the workers' problems, or nil unless this process leads the control group.
func (n *Node) ListWorkerProblems() map[protocol.WorkerID]control.WorkerProblems {
	leadership := n.control.leadership.Load()
	if leadership == nil {
		return nil
	}
	leadership.mutex.Lock()
	defer leadership.mutex.Unlock()
	return leadership.sequencer.ListWorkerProblems()
}

// ListGateways returns the gateways that are connected to this process, or were within GatewayRetention.
func (n *Node) ListGateways() []GatewayContact { return n.router.gateways.listContacts(time.Now()) }

// ListLearners returns the local replica's connections to the learners, or nil if the shard is not hosted here.
func (n *Node) ListLearners(shard protocol.ShardID) []learnerclient.LinkState {
	if host := n.getShard(shard); host != nil {
		return host.learner.ListLinkStates()
	}
	return nil
}

// IsDiskLow reports whether a local replica's disk is below MinDiskFreeBytes. One that cannot be measured is.
func (n *Node) IsDiskLow(status replication.Status) bool {
	return status.DiskFreeBytes < n.config.MinDiskFreeBytes
}

// CheckReadiness returns nil if every local replica is complete and has a leader.
func (n *Node) CheckReadiness() error {
	if !n.IsCatalogFresh() {
		return errors.New("no contact with a control leader")
	}
	for _, number := range n.listGroups() {
		group := n.GetGroup(number)
		if group == nil {
			return fmt.Errorf("the replica of %s is not open", protocol.GetGroupName(number))
		}
		status := group.GetStatus()
		if status.Leader == 0 || status.Recovering {
			return fmt.Errorf("the replica of %s has no leader or is recovering", protocol.GetGroupName(number))
		}
		if err := n.checkReplica(status); err != nil {
			return fmt.Errorf("the replica of %s %w", protocol.GetGroupName(number), err)
		}
	}
	return nil
}

// checkReplica returns an error, worded as a predicate, unless the local replica with this status is complete.
func (n *Node) checkReplica(status replication.Status) error {
	index := slices.IndexFunc(status.Replicas, func(replica replication.Replica) bool { return replica.ID == n.self })
	if index < 0 {
		return errors.New("is not a member of its group")
	}
	if replica := status.Replicas[index]; !replica.IsComplete() {
		return errors.New(replica.DescribeDeficit())
	}
	return nil
}
