package devcluster

import (
	"context"
	"runtime"
	"syscall"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/affinity"
)

// A machine is oversubscribed with more than oversubscriptionThreshold processes, and more than cores. Gateways and
// workers then batch longer, and each is pinned to a core. Every request waits for the few threads of the
// guards and the learner, so those get a higher priority, cores without pinned processes and, with
// minShortStepCores, shorter steps. journal/core-assignment.md has the measurements.
const (
	oversubscriptionThreshold = 48
	oversubscribedNiceValue   = 10
	guardCoreFraction         = 0.19
	minShortStepCores         = 24
)

// The usual ratios between the loads of pinned processes.
const (
	gatewayWeight = 1
	workerWeight  = 2
	clientWeight  = 4
)

func (s settings) isOversubscribed() bool {
	return s.countProcesses() > max(oversubscriptionThreshold, runtime.GOMAXPROCS(0))
}

func (c *Cluster) startBalancer() {
	if c.state.Settings.isOversubscribed() {
		ctx, stop := context.WithCancel(context.Background())
		c.balancer, c.stopBalancer = affinity.Start(ctx, guardCoreFraction), stop
	}
}

// chooseCoalesceInterval returns a node's --coalesce-interval, or an empty string for the default.
func chooseCoalesceInterval(role pki.Role, settings settings) string {
	switch {
	case !settings.isOversubscribed():
	case role == pki.RoleGateway || role == pki.RoleWorker:
		return "2ms"
	case role == pki.RoleGuard && runtime.GOMAXPROCS(0) >= minShortStepCores:
		return "1ms"
	}
	return ""
}

// configureScheduling sets the priority and the core of a node that has just started.
func (c *Cluster) configureScheduling(node *clusterfile.Node) {
	weight := map[pki.Role]int{pki.RoleGateway: gatewayWeight, pki.RoleWorker: workerWeight}[node.Role]
	if weight == 0 || !c.state.Settings.isOversubscribed() {
		return
	}
	// The process group covers every thread; on Linux a process ID names only one.
	if err := syscall.Setpriority(syscall.PRIO_PGRP, node.PID, oversubscribedNiceValue); err != nil {
		c.printWarning("cannot set the nice value of %s to %d: %v", node.Name, oversubscribedNiceValue, err)
	}
	if chooseMaxProcs(node.Role, c.state.Settings, runtime.GOMAXPROCS(0)) == 1 {
		c.balancer.Pin(node.PID, weight)
	}
}

// PinClient includes a single-threaded process that offers load in the assignment of cores, if the machine is oversubscribed.
func (c *Cluster) PinClient(pid int) { c.balancer.Pin(pid, clientWeight) }
