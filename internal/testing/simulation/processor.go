package simulation

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
)

// stealPeriod is the mean time between two slices that the host withholds from a processor.
const stealPeriod = 10 * time.Millisecond

// busyShareTime is the time constant of a processor's utilization.
const busyShareTime = 200 * time.Millisecond

// Sharing says which machines share a processor.
type Sharing uint8

// The kinds of sharing.
const (
	// NoProcessors makes all work take no time.
	NoProcessors Sharing = iota
	// GuardProcessors gives each guard a processor. The work of other machines takes no time.
	GuardProcessors
	// SharedGuardProcessor is GuardProcessors with one processor for all guards.
	SharedGuardProcessor
	// SingleProcessor runs all machines on one processor.
	SingleProcessor
)

// Costs are the processor times of a scenario's work.
type Costs struct {
	Sharing Sharing
	// Frame and Kilobyte are for receiving any message.
	Frame, Kilobyte time.Duration
	// Attempt, Report and Query are for each of them in a leader's step.
	Attempt, Report, Query time.Duration
	// Submit is for each request of a client.
	Submit time.Duration
	// StealPercent is the part of each processor's time that its host withholds.
	StealPercent int
}

// processor runs one event at a time. The events and frames of its machines wait until it is free.
type processor struct {
	busyUntil time.Duration
	// busyTime, which includes what the host withholds, and elapsed decay with busyShareTime.
	busyTime, elapsed float64
}

// startProcessors makes work take time from now on.
func (s *simulation) startProcessors() {
	machines := s.machines[roleGuard]
	switch s.Costs.Sharing {
	case NoProcessors:
		return
	case SingleProcessor:
		machines = slices.Concat(s.machines[:]...)
	case GuardProcessors, SharedGuardProcessor:
	}
	for index, started := range machines {
		started.processor = machines[0].processor
		if index == 0 || s.Costs.Sharing == GuardProcessors {
			started.processor = new(processor)
			started.stealSlices()
		}
	}
}

func (m *machine) stealSlices() {
	period := m.drawDuration(0, 2*stealPeriod)
	stolen, decay := period*time.Duration(m.Costs.StealPercent)/100, 1-float64(period)/float64(busyShareTime)
	m.processor.busyTime *= decay
	m.processor.elapsed = m.processor.elapsed*decay + float64(period)
	m.spend(stolen)
	m.scheduleExternal(period, m.stealSlices)
}

// getBusyShare returns routing.Speed.BusyShare.
func (m *machine) getBusyShare() float64 {
	if m.processor == nil {
		return 0
	}
	return min(m.processor.busyTime/max(m.processor.elapsed, 1), 1)
}

// getResumeTime returns the earliest time at which the process can handle an event.
func (p *process) getResumeTime() time.Duration {
	if p.processor == nil {
		return p.pausedUntil
	}
	return max(p.pausedUntil, p.processor.busyUntil)
}

func (m *machine) spend(cost time.Duration) {
	if m.processor != nil {
		m.processor.busyUntil = max(m.processor.busyUntil, m.now) + cost
		m.processor.busyTime += float64(cost)
	}
}

func (m *machine) spendOnFrame(payload []byte) {
	m.spend(m.Costs.Frame + m.Costs.Kilobyte*time.Duration(len(payload))/1024)
}

// spendOnStep returns the cost.
func (m *machine) spendOnStep(batch *shard.Batch) (cost time.Duration) {
	if m.processor == nil {
		return 0
	}
	for _, request := range batch.Requests {
		cost += m.Costs.Attempt*time.Duration(len(request.Attempts)) + m.Costs.Report*time.Duration(len(request.Reports)) +
			m.Costs.Query*time.Duration(len(request.Queries))
	}
	m.spend(cost)
	return cost
}
