package devcluster

import (
	"context"
	"runtime"

	"github.com/floorguard/floorguard/internal/affinity"
	"github.com/floorguard/floorguard/internal/clusterfile"
	"github.com/floorguard/floorguard/internal/pki"
)

// A machine is crowded with more than minCrowdedProcesses processes, and more than cores. Gateways and
// workers then batch longer, and each is pinned to a core. Every request waits for the few threads of the
// guards and the learner, so those get cores of their own and shorter steps.
// journal/core-assignment.md has the measurements.
const (
	minCrowdedProcesses = 48
	guardCoreFraction   = 0.22
)

var crowdedCoalesceIntervals = map[pki.Role]string{pki.RoleGateway: "2ms", pki.RoleWorker: "2ms", pki.RoleGuard: "1ms"}

// The usual ratios between the loads of pinned processes.
const (
	gatewayWeight = 1
	workerWeight  = 2
	clientWeight  = 4
)

func (s settings) isCrowded() bool {
	return s.countProcesses() > max(minCrowdedProcesses, runtime.GOMAXPROCS(0))
}

func (c *Cluster) startBalancer() {
	if c.state.Settings.isCrowded() {
		ctx, stop := context.WithCancel(context.Background())
		c.balancer, c.stopBalancer = affinity.Start(ctx, guardCoreFraction), stop
	}
}

func (c *Cluster) assignCores(node *clusterfile.Node) {
	switch {
	case node.Role == pki.RoleGuard || node.Role == pki.RoleLearner:
		c.balancer.Reserve(node.PID)
	case chooseMaxProcs(node.Role, c.state.Settings, runtime.GOMAXPROCS(0)) != 1:
	case node.Role == pki.RoleWorker:
		c.balancer.Pin(node.PID, workerWeight)
	default:
		c.balancer.Pin(node.PID, gatewayWeight)
	}
}

// PinClient includes a single-threaded process that offers load in the assignment of cores, if the machine is crowded.
func (c *Cluster) PinClient(pid int) { c.balancer.Pin(pid, clientWeight) }
