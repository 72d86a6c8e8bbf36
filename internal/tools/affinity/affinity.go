// Package affinity assigns the processes of an oversubscribed machine to cores.
//
// Dozens of processes that each run for a fraction of a millisecond defeat the kernel's load balancer: it
// queues several on one core while others are idle, and moves each away from its cached data hundreds
// of times a second. A Balancer pins each single-threaded process to one core, and moves it only when
// that core is overloaded. It works on Linux only. journal/core-assignment.md has the measurements.
package affinity

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// balanceInterval is the time between two measurements of the load.
	balanceInterval = 50 * time.Millisecond
	// A load follows a higher measurement by riseShare, and a lower one by fallShare. A process that another starves
	// uses less time than it needs, and would otherwise seem to fit beside that one.
	riseShare, fallShare = 3.0 / 4, 1.0 / 16
	// maxImbalance is how far a core's load may exceed the mean before a process is moved, in cores.
	maxImbalance = 0.12
	// loadPerWeight is added to the measured load for each unit of weight, in cores.
	loadPerWeight = 0.02
)

// process is a pinned process.
type process struct {
	pid, weight int
	// core indexes Balancer.sharedCores. appliedCore is the last one that was set, or -1.
	core, appliedCore int
	cpuTime           time.Duration
	// load is a moving average, in cores. It counts no measurement as less than minLoad.
	load, minLoad float64
}

// recordLoad takes the cores that the process has used since the last call.
func (p *process) recordLoad(cores float64) {
	change := max(cores, p.minLoad) + loadPerWeight*float64(p.weight) - p.load
	p.load += max(change*riseShare, change*fallShare)
}

// Balancer divides the cores that the calling process may use. It is safe for concurrent use.
// A nil Balancer leaves every process to the kernel.
type Balancer struct {
	sharedCores []int

	mutex     sync.Mutex // protects processes
	processes []*process
}

// Start returns a Balancer that runs until ctx ends, and pins nothing to reservedFraction of the cores.
// It returns nil if either part of the cores would have fewer than two.
func Start(ctx context.Context, reservedFraction float64) *Balancer {
	cores := listCores()
	reservedCount := int(math.Ceil(reservedFraction * float64(len(cores))))
	if min(reservedCount, len(cores)-reservedCount) < 2 {
		return nil
	}
	b := &Balancer{sharedCores: cores[reservedCount:]}
	go func() {
		for last := time.Now(); ctx.Err() == nil; last = time.Now() {
			time.Sleep(balanceInterval)
			b.balanceProcesses(time.Since(last))
		}
	}()
	return b
}

// Pin keeps a process on one core at a time, until it exits. weight is its expected
// load relative to the others', which spreads the heavy ones before they have any.
func (b *Balancer) Pin(pid, weight int) {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.processes = append(
			b.processes,
			&process{pid: pid, weight: weight, core: len(b.processes) % len(b.sharedCores), appliedCore: -1},
		)
	}
}

// SetMinLoad reserves cores for a pinned process, whose load is about to rise.
func (b *Balancer) SetMinLoad(pid int, cores float64) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, p := range b.processes {
		if p.pid == pid {
			p.minLoad = min(cores, 1)
		}
	}
}

func (b *Balancer) balanceProcesses(elapsed time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.processes = slices.DeleteFunc(b.processes, func(p *process) (hasExited bool) {
		cpuTime, err := readCPUTime(p.pid)
		p.recordLoad(min(float64(cpuTime-p.cpuTime)/float64(elapsed), 1)) // The first difference includes the start.
		p.cpuTime = cpuTime
		return err != nil
	})
	assignCores(b.processes, len(b.sharedCores))
	for _, p := range b.processes {
		if p.core != p.appliedCore {
			setCore(p.pid, b.sharedCores[p.core])
			p.appliedCore = p.core
		}
	}
}

// assignCores takes the processes from the heaviest down. One stays on its core if it fits beside the
// heavier ones there. Otherwise it moves to the least loaded core on which it does, and may displace lighter ones.
func assignCores(processes []*process, coreCount int) {
	slices.SortStableFunc(processes, func(a, b *process) int { return cmp.Compare(b.load, a.load) })
	total, heavier := make([]float64, coreCount), make([]float64, coreCount)
	limit := maxImbalance
	for _, p := range processes {
		total[p.core] += p.load
		limit += p.load / float64(coreCount)
	}
	for _, p := range processes {
		fits := func(core int) bool { return heavier[core] == 0 || heavier[core]+p.load <= limit }
		if !fits(p.core) {
			best := p.core
			for core := range coreCount {
				if fits(core) && (!fits(best) || total[core] < total[best]) ||
					!fits(best) && heavier[core] < heavier[best]-maxImbalance {
					best = core
				}
			}
			total[p.core] -= p.load
			total[best] += p.load
			p.core = best
		}
		heavier[p.core] += p.load
	}
}
