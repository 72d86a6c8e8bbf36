package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// A fault starts faultOffset into the measurement, and lasts faultDuration.
const (
	faultOffset   = 4 * time.Second
	faultDuration = 4 * time.Second
)

var faultNames = []string{"kill-leader", "kill-follower", "wipe-follower"}

// injectFault kills a replica of the first shard, and starts it again.
func (r *run) injectFault(ctx context.Context, local *devcluster.Cluster) error {
	if !wait.Sleep(ctx, r.measureTime.Add(faultOffset).Sub(r.cluster.getTime())) {
		return ctx.Err()
	}
	current := r.cluster.catalog.Load()
	leader := r.cluster.getLeader(protocol.ShardID(0).Group()).Member
	index := slices.IndexFunc(current.Members, func(member catalog.Member) bool {
		return slices.Contains(current.Shards[0].Replicas, member.ID) &&
			(member.ID == leader) == (r.options.fault == "kill-leader")
	})
	if index < 0 {
		return errors.New("the first shard has no replica that --fault can select")
	}
	node := local.GetFile().FindNode(current.Members[index].Name)
	err := local.KillNode(node.Name)
	if err == nil && r.options.fault == "wipe-follower" {
		err = errors.Join(os.RemoveAll(node.DataDirectory), os.Mkdir(node.DataDirectory, 0o700))
	}
	time.Sleep(faultDuration)
	return errors.Join(err, local.RestartNode(node.Name))
}
