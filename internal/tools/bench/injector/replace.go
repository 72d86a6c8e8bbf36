package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

const (
	// successorDelay is the time for which workers that drain themselves have no successors.
	successorDelay = 2 * time.Second
	// exitTimeout exceeds the minute for which a worker keeps a result whose transfer was interrupted.
	exitTimeout = 90 * time.Second
)

// replaceWorkers carries out a scenario.ActionReplace. It records no fault, because a replacement excuses nothing.
func (i *injector) replaceWorkers(ctx context.Context, fault scenario.Fault, nodes []clusterfile.Node, end time.Time) {
	nodes = slices.DeleteFunc(nodes, func(node clusterfile.Node) bool { return i.Cluster.FindSuccessor(node.Name) == nil })
	var names []string
	for _, node := range nodes {
		names = append(names, node.Workers...)
	}
	label := fmt.Sprintf("replacement of %d workers (%s)", len(names), fault.Target)
	i.Announce(label)
	var err error
	var removal errgroup.Group
	remove := func() error { return i.removeWorkers(nodes) }
	switch {
	case len(nodes) == 0:
		err = errors.New("the target has no worker of a cluster that bench started")
	case fault.Value == scenario.ReplaceDrain:
		if err = i.startSuccessors(ctx, nodes); err == nil {
			err = i.DrainWorkers(ctx, names)
		}
		if err == nil {
			removal.Go(remove)
		}
	default:
		removal.Go(remove)
		wait.Sleep(ctx, successorDelay)
		err = i.startSuccessors(ctx, nodes)
	}
	if err == nil && time.Now().After(end) {
		err = errors.New("it outlasted the load")
	}
	if err = errors.Join(err, removal.Wait()); err != nil {
		i.recordError(label, err)
		return
	}
	i.Announce("end of " + label)
}

func (i *injector) startSuccessors(ctx context.Context, nodes []clusterfile.Node) error {
	var group errgroup.Group
	for _, node := range nodes {
		successor := *i.Cluster.FindSuccessor(node.Name)
		group.Go(func() error {
			if err := i.StartSuccessor(successor); err != nil {
				return err
			}
			return waitUntilReady(ctx, operation{node: successor})
		})
	}
	return group.Wait()
}

// removeWorkers stops the processes, and deletes their stored results.
func (i *injector) removeWorkers(nodes []clusterfile.Node) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			start := time.Now()
			err := i.Processes.StopNode(node.Name, exitTimeout)
			if time.Since(start) >= exitTimeout {
				return fmt.Errorf("%s did not exit within %s of SIGTERM", node.Name, exitTimeout)
			}
			return errors.Join(err, os.RemoveAll(node.Argv[slices.Index(node.Argv, "--data-dir")+1]))
		})
	}
	return group.Wait()
}
