package injector

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

const leaderTimeout = 5 * time.Second

// ControlGroup is the argument of Config.GetGroup for the control group.
const ControlGroup = -1

// Group is a Raft group's leader and its healthy voting followers, by node name.
type Group struct {
	Leader    string
	Followers []string
}

var roleTargets = map[string]pki.Role{
	scenario.TargetGuards: pki.RoleGuard, scenario.TargetGateways: pki.RoleGateway,
	scenario.TargetWorkers: pki.RoleWorker, scenario.TargetLearners: pki.RoleLearner,
}

var groupTargets = map[string]struct{ control, leader bool }{
	scenario.TargetShardLeader: {leader: true}, scenario.TargetShardFollower: {},
	scenario.TargetControlLeader: {control: true, leader: true}, scenario.TargetControlFollower: {control: true},
}

// ValidateTargets checks that every fault's target can exist in the cluster.
func ValidateTargets(s *scenario.Scenario, cluster *clusterfile.File) error {
	for _, phase := range s.Phases {
		for _, fault := range phase.Faults {
			if fault.Action == scenario.ActionMove { // Its target is a tenant.
				continue
			}
			for _, target := range append(strings.Split(fault.Target, ","), fault.From...) {
				if _, isGroup := groupTargets[target]; !isGroup && len(cluster.ListNodes(roleTargets[target])) == 0 &&
					cluster.FindNode(target) == nil && len(listZoneNodes(cluster, target)) == 0 {
					return fmt.Errorf(
						"phase %q: target %q matches no node: expected a node's name, guards, gateways, workers, learners, "+
							"zone-NAME, shard-leader, shard-follower, control-leader or control-follower",
						phase.Name,
						target,
					)
				}
			}
		}
	}
	return nil
}

func listZoneNodes(cluster *clusterfile.File, target string) []clusterfile.Node {
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node clusterfile.Node) bool {
		return node.Zone == "" || scenario.TargetZonePrefix+node.Zone != target
	})
}

// resolveTarget returns a fault's nodes. Every part of a run draws the same subset from the same seed.
func (i *injector) resolveTarget(ctx context.Context, fault scenario.Fault, number int) ([]clusterfile.Node, error) {
	if role, isRole := roleTargets[fault.Target]; isRole {
		nodes := i.Cluster.ListNodes(role)
		count := len(nodes)
		if fault.Count > 0 || fault.Fraction > 0 {
			count = max(fault.Count, int(math.Round(fault.Fraction*float64(len(nodes)))), 1)
		}
		if count > len(nodes) {
			return nil, fmt.Errorf("count %d exceeds the %d nodes", count, len(nodes))
		}
		rand.New(rand.NewPCG(i.Scenario.Seed, uint64(number))).
			Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		return nodes[:count], nil
	}
	if nodes := listZoneNodes(i.Cluster, fault.Target); len(nodes) > 0 {
		return nodes, nil
	}
	name := fault.Target
	if target, isGroup := groupTargets[fault.Target]; isGroup {
		shard := fault.Shard
		if target.control {
			shard = ControlGroup
		}
		group, err := i.waitForLeader(ctx, shard)
		switch {
		case err != nil:
			return nil, err
		case target.leader:
			name = group.Leader
		case len(group.Followers) == 0:
			return nil, fmt.Errorf("leader %s has no healthy follower", group.Leader)
		default:
			name = slices.Min(group.Followers)
		}
	}
	node := i.Cluster.FindNode(name)
	if node == nil {
		return nil, fmt.Errorf("the cluster file has no node named %q", name)
	}
	return []clusterfile.Node{*node}, nil
}

func (i *injector) waitForLeader(ctx context.Context, shard int) (Group, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	for {
		group, err := i.GetGroup(ctx, shard)
		if err == nil && group.Leader != "" {
			return group, nil
		}
		if !wait.Sleep(ctx, readinessInterval) {
			return group, fmt.Errorf("status named no leader within %s (last error: %v)", leaderTimeout, err)
		}
	}
}
