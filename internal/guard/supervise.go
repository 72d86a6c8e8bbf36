package guard

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/replication"
)

const (
	// SuperviseInterval is the time between two checks of the local replicas against the catalog.
	SuperviseInterval = 50 * time.Millisecond
	// rebalanceInterval is the least time between two returns of a shard to its preferred leader.
	rebalanceInterval = 30 * time.Second
)

func (n *Node) shouldHost(shard *catalog.Shard) bool {
	return len(shard.Pending) == 0 && slices.Contains(shard.Replicas, n.self)
}

// superviseReplicas keeps the local replicas and leaderships as the catalog says.
func (n *Node) superviseReplicas() {
	ticker := time.NewTicker(SuperviseInterval)
	defer ticker.Stop()
	for {
		if err := n.superviseOnce(); err != nil {
			n.stop(err)
		}
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		case <-n.superviseNow:
		}
	}
}

func (n *Node) superviseOnce() error {
	isFresh, current := n.IsCatalogFresh(), n.Catalog()
	for _, shard := range current.Shards {
		var err error
		switch host := n.getShard(shard.ID); {
		case isFresh && slices.Contains(shard.Pending, n.self):
			err = n.createShard(shard)
		case host == nil && n.shouldHost(&shard):
			err = n.openShard(shard.ID)
		case host != nil && isFresh && !n.shouldHost(&shard):
			n.setShard(shard.ID, nil)
			host.close()
		case host != nil && host.isArchiveDamaged():
			err = n.repairShard(host)
		case host != nil:
			n.reviewLeadership(host, &shard, isFresh, len(current.Shards) > 1)
		}
		if err != nil {
			return err
		}
	}
	for _, number := range n.listGroups() {
		if group := n.GetGroup(number); group != nil && group.Status().Err != nil {
			return fmt.Errorf("the replica of %s stopped: %w", protocol.GetGroupName(number), group.Status().Err)
		}
	}
	n.workers.closeIdle()
	return nil
}

func (n *Node) createShard(shard catalog.Shard) error {
	_, err := os.Stat(filepath.Join(n.config.DataDirectory, protocol.GetGroupName(shard.ID.Group())))
	if errors.Is(err, fs.ErrNotExist) {
		err = bootstrapShard(n.config.DataDirectory, n.self, shard)
	}
	if err == nil {
		n.router.sendShardReport(&protocol.ShardReport{Shard: shard.ID, CreatedBy: n.self})
	}
	return err
}

func (n *Node) openShard(id protocol.ShardID) error {
	host, err := newShardHost(n, id)
	if err != nil {
		return err
	}
	n.setShard(id, host)
	return n.openGroup(id.Group(), host, &host.replica)
}

func (n *Node) setShard(id protocol.ShardID, host *shardHost) {
	shards := maps.Clone(*n.shards.Load())
	if shards[id] = host; host == nil {
		delete(shards, id)
	}
	n.shards.Store(&shards)
}

// reviewLeadership hands a shard over when another replica would lead it better.
func (n *Node) reviewLeadership(host *shardHost, shard *catalog.Shard, isFresh, shouldSpread bool) {
	leadership, group := host.leadership.Load(), host.group.Load()
	if leadership == nil || group == nil {
		return
	}
	status := group.Status()
	leadership.isDiskLow.Store(n.IsDiskLow(status))
	isVoter := func(member protocol.MemberID) bool {
		return slices.ContainsFunc(status.Replicas, func(replica replication.Replica) bool {
			return replica.ID == member && replica.State == replication.StateVoter
		})
	}
	isPreferredReady := leadership.preferred.observe(time.Now(), status, shard.Replicas[0])
	var to protocol.MemberID
	var reason string
	switch {
	case !isFresh && time.Since(host.lastHandover) > time.Second:
		// Its reservation lease would end, although a peer can still renew one.
		to, reason = n.peers.findFresherPeer(isVoter), "no contact with the control leader"
	case isFresh && shouldSpread && time.Since(host.lastHandover) > rebalanceInterval && isPreferredReady:
		to, reason = shard.Replicas[0], "preferred leader"
	}
	if to != 0 && to != n.self {
		host.lastHandover = time.Now()
		n.goroutines.Go(func() { n.handOver(shard.ID.Group(), to, reason) })
	}
}
