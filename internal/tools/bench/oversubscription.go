package bench

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/affinity"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// A machine is oversubscribed with more than oversubscriptionThreshold processes, and more than cores. Each gateway and
// worker process is then pinned to a core. Every request waits for the few threads of the
// guards and the learner, so those get a higher priority, and cores without pinned processes.
// journal/core-assignment.md has the measurements.
const (
	oversubscriptionThreshold = 48
	oversubscribedNiceValue   = 10
	guardCoreFraction         = 0.125
)

// The usual ratios between the loads of pinned processes.
const (
	gatewayWeight = 1
	workerWeight  = 2
	clientWeight  = 4
)

// generatorRequestTime is the CPU time that is reserved for each planned request of a generator. A generator has the
// higher priority, so a rise of its load would starve the gateways on its core until they are moved.
const generatorRequestTime = 30 * time.Microsecond

// tuneOversubscribedCluster changes options if the cluster oversubscribes this machine, and records each change
// for the report, since a deployed cluster has none of them. Processes are balanced over the cores until ctx ends.
func (b *Bench) tuneOversubscribedCluster(ctx context.Context, options *devcluster.Options) error {
	processCount, err := devcluster.CountProcesses(*options)
	coreCount := runtime.GOMAXPROCS(0)
	if err != nil || processCount <= max(oversubscriptionThreshold, coreCount) {
		return err
	}
	options.HandleNodeStart = b.configureScheduling
	b.tuning = append(b.tuning, fmt.Sprintf("gateways and workers at nice %d", oversubscribedNiceValue))
	b.balancer = affinity.Start(ctx, guardCoreFraction)
	if b.balancer != nil {
		b.tuning = append(b.tuning, "generators and one-thread gateways and workers pinned to cores")
	}
	return nil
}

// configureScheduling sets the priority and the core of a node that has just started.
func (b *Bench) configureScheduling(node clusterfile.Node) {
	weight := map[pki.Role]int{pki.RoleGateway: gatewayWeight, pki.RoleWorker: workerWeight}[node.Role]
	if weight == 0 {
		return
	}
	// The process group covers every thread; on Linux a process ID names only one.
	if err := syscall.Setpriority(syscall.PRIO_PGRP, node.PID, oversubscribedNiceValue); err != nil {
		b.printProgress("warning: cannot set the nice value of %s to %d: %v", node.Name, oversubscribedNiceValue, err)
	}
	if index := slices.Index(node.Argv[:len(node.Argv)-1], "--gomaxprocs"); index >= 0 && node.Argv[index+1] == "1" {
		b.balancer.Pin(node.PID, weight)
	}
}

// recordArguments adds the nodes' extra arguments to what the report states.
func (b *Bench) recordArguments(arguments map[string][]string) {
	for _, name := range slices.Sorted(maps.Keys(arguments)) {
		b.tuning = append(b.tuning, name+" "+strings.Join(arguments[name], " "))
	}
}
