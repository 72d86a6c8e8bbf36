package guard

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// SuperviseInterval is the time between two checks of the local replicas against the catalog.
const SuperviseInterval = 50 * time.Millisecond

func (n *Node) shouldHost(shard *catalog.Shard) bool {
	return len(shard.Pending) == 0 && slices.Contains(shard.Replicas, n.self)
}

// superviseReplicas keeps the local replicas and leaderships as the catalog says.
func (n *Node) superviseReplicas() {
	for {
		if err := n.superviseOnce(); err != nil {
			n.stop(err)
		}
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(wait.GetAlignedDelay(SuperviseInterval)):
		case <-n.superviseNow:
		}
	}
}

func (n *Node) superviseOnce() error {
	n.speed.useMeter(func(meter *routing.SpeedMeter) {
		meter.RecordRate(n.time.getMonotonic())
		n.router.StealPercent.Store(uint32(meter.GetReportedSteal(n.time.getMonotonic())))
		n.router.WorkRate.Store(meter.GetReportedRate(n.time.getMonotonic()))
	})
	if err := n.filterIOError(protocol.ControlGroup, n.setAsideLostShards()); err != nil {
		return err
	}
	isFresh, current := n.IsCatalogFresh(), n.GetCatalog()
	successors := map[uint32]protocol.MemberID{}
	for _, shard := range current.Shards {
		var err error
		switch host := n.getShard(shard.ID); {
		case isFresh && slices.Contains(shard.Pending, n.self):
			err = n.createShard(current, shard)
		case host == nil && n.shouldHost(&shard):
			err = n.openShard(shard.ID)
		case host != nil && isFresh && !n.shouldHost(&shard):
			n.setShard(shard.ID, nil)
			host.close()
		case host != nil && (host.isArchiveDamaged() || host.shouldReplaceArchive()):
			err = n.repairShard(host)
		case host != nil && host.archive.IsBlocked():
			n.handOverBlockedShard(host)
		case host != nil:
			n.reviewLeadership(host, current, successors)
		}
		if err := n.filterIOError(shard.ID.Group(), err); err != nil {
			return err
		}
	}
	for _, number := range n.listGroups() {
		group := n.GetGroup(number)
		if group == nil {
			continue
		}
		if status := group.GetStatus(); status.Err != nil {
			return fmt.Errorf("the replica of %s stopped: %w", protocol.GetGroupName(number), status.Err)
		} else if status.IsSuperseded {
			return &supersededError{number}
		}
	}
	n.workers.closeIdle()
	n.markIdleGroups()
	return nil
}

// markIdleGroups counts the control group as idle while every local shard is.
func (n *Node) markIdleGroups() {
	areAllIdle := true
	for _, host := range *n.shards.Load() {
		if group := host.group.Load(); group != nil {
			isIdle := host.state.SampleIdleness(n.time.getMonotonic())
			group.SetIdle(isIdle)
			areAllIdle = areAllIdle && isIdle
		}
	}
	if group := n.GetGroup(protocol.ControlGroup); group != nil {
		group.SetIdle(areAllIdle)
	}
}

// filterIOError returns err unless it is an error of the operating system, which the next check retries.
func (n *Node) filterIOError(group uint32, err error) error {
	isIOError := errors.As(err, new(syscall.Errno))
	if isIOError && !n.failingGroups[group] {
		n.config.Logger.Error("a disk operation on a replica failed and will be retried",
			"group", protocol.GetGroupName(group), "error", err)
	}
	n.failingGroups[group] = isIOError
	if isIOError {
		return nil
	}
	return err
}

// createShard reports the replica as created only once its log is durable. Its directory exists earlier.
func (n *Node) createShard(current *catalog.Catalog, shard catalog.Shard) error {
	if n.getShard(shard.ID) == nil {
		if isClaimed, err := n.claimShardDirectory(current, shard.ID); !isClaimed {
			return err
		}
		if err := bootstrapShard(n.config.DataDirectory, n.self, shard); err == nil {
			n.currentGroups[shard.ID.Group()] = true
		} else if !errors.Is(err, wal.ErrLogExists) {
			return err
		}
	}
	n.router.RouteShardReport(&protocol.ShardReport{Shard: shard.ID, CreatedBy: n.self, Epoch: current.Restore.Epoch})
	return nil
}

func (n *Node) openShard(id protocol.ShardID) error {
	if isClaimed, err := n.claimShardDirectory(n.GetCatalog(), id); !isClaimed {
		return err
	}
	host, err := newShardHost(n, id)
	if err != nil {
		return err
	}
	n.setShard(id, host)
	if err := n.openGroup(id.Group(), host, &host.replica); err != nil {
		n.setShard(id, nil)
		host.close()
		return err
	}
	return nil
}

func (n *Node) setShard(id protocol.ShardID, host *shardHost) {
	shards := maps.Clone(*n.shards.Load())
	shards[id] = host
	if host == nil {
		delete(shards, id)
	}
	n.shards.Store(&shards)
}

// unknownBusyShare stands for routing.Speed.BusyShare until a guard has measured it under load. A starved guard that
// counted as idle would issue far more credit than it can decide.
const unknownBusyShare = 0.4

// reviewLeadership hands a shard over when another replica would lead it better.
// successors has, by group, the handovers that this check of the replicas has begun.
func (n *Node) reviewLeadership(host *shardHost, current *catalog.Catalog, successors map[uint32]protocol.MemberID) {
	leadership, group := host.leadership.Load(), host.group.Load()
	if leadership == nil || group == nil {
		return
	}
	status := group.GetStatus()
	leadership.IsDiskLow.Store(n.IsDiskLow(status))
	state := routing.LeadershipState{
		Self:            n.self,
		Shard:           host.id,
		Tenure:          leadership.tenure,
		Commit:          status.Commit,
		Replicas:        status.Replicas,
		OpenTicketCount: host.state.GetOpenTicketCount(),
		GetLeader:       func(group uint32) protocol.MemberID { return cmp.Or(successors[group], n.GetLeader(group)) },
		Monotonic:       n.time.getMonotonic(),
		Now:             n.Now(),
		Catalog:         current,
		GetCatalogTime:  n.peers.getCatalogTime,
		HasControlLink:  n.router.HasControlLink,
		DecideTime:      time.Duration(leadership.decideTime.Load()),
		RoundTrip:       time.Duration(leadership.MedianRoundTrip.Load()),
		IsOverloaded:    leadership.IsOverloaded.Load(),
		GetWorkRate:     n.peers.getWorkRate,
		GetStealPercent: n.peers.getStealPercent,

		IsAwaitingGateways: leadership.IsAwaitingGateways.Load(),
	}
	n.speed.useMeter(func(meter *routing.SpeedMeter) { state.Speed = meter.GetSpeed() })
	leadership.SetProcessShare(cmp.Or(state.Speed.BusyShare, unknownBusyShare))
	successor, reason := host.handover.ChooseSuccessor(&state)
	if reason == routing.ReasonSlowLeader {
		n.speed.useMeter(func(meter *routing.SpeedMeter) { meter.LimitReportedRate(state.Monotonic) })
	}
	if successor != 0 {
		successors[host.id.Group()] = successor
		n.goroutines.Go(func() { n.handOver(host.id.Group(), successor, reason) })
	}
}
