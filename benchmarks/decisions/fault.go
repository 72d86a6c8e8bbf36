package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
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
	// A slow leader runs for a fifth of the time, and its pauses are shorter than the failure timeout.
	slowPauseTime = 20 * time.Millisecond
	slowRunTime   = 5 * time.Millisecond
)

var faultNames = []string{"kill-leader", "pause-leader", "slow-leader", "kill-follower", "wipe-follower"}

// injectFault makes a replica of the first shard fail for faultDuration.
func (r *run) injectFault(ctx context.Context, local *devcluster.Cluster) error {
	if !wait.Sleep(ctx, r.measureTime.Add(faultOffset).Sub(r.cluster.getTime())) {
		return ctx.Err()
	}
	current := r.cluster.catalog.Load()
	leader := r.cluster.getLeader(protocol.ShardID(0).Group()).Member
	index := slices.IndexFunc(current.Members, func(member catalog.Member) bool {
		return slices.Contains(current.Shards[0].Replicas, member.ID) &&
			(member.ID == leader) == strings.HasSuffix(r.options.fault, "-leader")
	})
	if index < 0 {
		return errors.New("the first shard has no replica that --fault can select")
	}
	node := local.GetFile().FindNode(current.Members[index].Name)
	switch r.options.fault {
	case "pause-leader":
		return pauseNode(local, node.Name, faultDuration)
	case "slow-leader":
		var err error
		for end := time.Now().Add(faultDuration); err == nil && time.Now().Before(end); time.Sleep(slowRunTime) {
			err = pauseNode(local, node.Name, slowPauseTime)
		}
		return err
	}
	err := local.KillNode(node.Name)
	if err == nil && r.options.fault == "wipe-follower" {
		err = errors.Join(os.RemoveAll(node.DataDirectory), os.Mkdir(node.DataDirectory, 0o700))
	}
	time.Sleep(faultDuration)
	return errors.Join(err, local.RestartNode(node.Name))
}

func pauseNode(local *devcluster.Cluster, name string, duration time.Duration) error {
	if err := local.SignalNode(name, syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(duration)
	return local.SignalNode(name, syscall.SIGCONT)
}
