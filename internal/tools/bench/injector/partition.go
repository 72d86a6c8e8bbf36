package injector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const maxResetRetries = 10

// resolvePeers returns the other side of a partition. Learners are on both sides.
func (i *injector) resolvePeers(
	ctx context.Context,
	fault scenario.Fault,
	targets []clusterfile.Node,
) (peers []clusterfile.Node, err error) {
	from := fault.From
	if len(from) == 0 {
		from = []string{scenario.TargetGuards, scenario.TargetGateways, scenario.TargetWorkers}
	}
	for _, target := range from {
		nodes, err := i.resolveTarget(ctx, scenario.Fault{Target: target, Shard: fault.Shard}, 0)
		if err != nil {
			return nil, err
		}
		peers = append(peers, nodes...)
	}
	peers = slices.DeleteFunc(peers, func(peer clusterfile.Node) bool { return containsNode(targets, peer) })
	if len(peers) == 0 {
		return nil, errors.New("the other side of the partition is empty")
	}
	return peers, nil
}

func containsNode(nodes []clusterfile.Node, node clusterfile.Node) bool {
	return slices.ContainsFunc(nodes, func(other clusterfile.Node) bool { return other.Name == node.Name })
}

// getPartitionEffect excuses only a node that has no route left: any guard can relay to a leader,
// but nothing relays between a gateway and a worker.
func getPartitionEffect(o operation) history.Effect {
	reachesGuard := slices.ContainsFunc(o.cluster.ListNodes(pki.RoleGuard), func(guard clusterfile.Node) bool {
		return guard.Name != o.node.Name && !containsNode(o.peers, guard)
	})
	hasPeer := func(role pki.Role) bool {
		return slices.ContainsFunc(o.peers, func(peer clusterfile.Node) bool { return peer.Role == role })
	}
	isWorker := o.node.Role == pki.RoleWorker
	switch {
	case !reachesGuard && isWorker && o.fault.Value == scenario.DirectionInbound:
		return history.EffectStalled // Its heartbeats still arrive.
	case !reachesGuard:
		return history.EffectUnreachable
	case isWorker && hasPeer(pki.RoleGateway), o.node.Role == pki.RoleGateway && hasPeer(pki.RoleWorker):
		return history.EffectStalled
	}
	return history.EffectNone
}

func startPartition(ctx context.Context, o operation) error { return putPartition(ctx, o, true) }
func endPartition(ctx context.Context, o operation) error   { return putPartition(ctx, o, false) }

// putPartition tells each receiver whose input to hold back. A node that is not running is skipped.
func putPartition(ctx context.Context, o operation, isActive bool) error {
	var calls errgroup.Group
	put := func(receiver clusterfile.Node, senders ...clusterfile.Node) {
		query := url.Values{}
		for _, sender := range senders {
			if isActive {
				query.Add("peer", sender.Name)
			}
		}
		calls.Go(func() error {
			address := fmt.Sprintf("%s/partitions/%d-%s?%s", receiver.OpsURL, o.number, o.node.Name, query.Encode())
			err := callOps(context.WithoutCancel(ctx), http.MethodPut, address, "")
			// A node that is exiting resets its connections before it refuses new ones.
			for retry := 0; retry < maxResetRetries && (errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)); retry++ {
				time.Sleep(readinessInterval)
				err = callOps(context.WithoutCancel(ctx), http.MethodPut, address, "")
			}
			if errors.Is(err, syscall.ECONNREFUSED) {
				return nil
			}
			return err
		})
	}
	if o.fault.Value != scenario.DirectionOutbound {
		put(o.node, o.peers...)
	}
	if o.fault.Value != scenario.DirectionInbound {
		for _, peer := range o.peers {
			put(peer, o.node)
		}
	}
	return calls.Wait()
}
