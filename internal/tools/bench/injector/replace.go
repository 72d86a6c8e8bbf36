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

// successorDelay is the time for which workers that drain themselves have no successors.
const successorDelay = 2 * time.Second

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
	switch {
	case len(nodes) == 0:
		err = errors.New("the target has no worker of a cluster that bench started")
	case fault.Value == scenario.ReplaceDrain:
		if err = i.startSuccessors(ctx, nodes); err == nil {
			err = i.DrainWorkers(ctx, names)
		}
		if err == nil {
			err = i.removeWorkers(nodes)
		}
	default:
		var removal errgroup.Group
		removal.Go(func() error { return i.removeWorkers(nodes) })
		wait.Sleep(ctx, successorDelay)
		err = errors.Join(i.startSuccessors(ctx, nodes), removal.Wait())
	}
	if err == nil && time.Now().After(end) {
		err = errors.New("it outlasted the load")
	}
	if err != nil {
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
			err := i.Processes.StopNode(node.Name, stopTimeout)
			if time.Since(start) >= stopTimeout {
				return fmt.Errorf("%s did not exit within %s of SIGTERM", node.Name, stopTimeout)
			}
			return errors.Join(err, os.RemoveAll(node.Argv[slices.Index(node.Argv, "--data-dir")+1]))
		})
	}
	return group.Wait()
}
