// Package coalesce batches the wake-ups of a process that runs on one core.
//
// At a few thousand events a second, a Go process wakes for nearly every packet,
// and a wake-up costs several times the work that follows it. A Coalescer holds
// the only scheduler slot in a short sleep after each round of work, so that the
// next network poll returns several sockets at once. It adds at most one
// interval to each event. journal/front-end.md has the measurements.
package coalesce

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// rateInterval is the time over which the event rate is measured.
	rateInterval = 100 * time.Millisecond
	// minEventsPerRound is the average batch below which sleeping would save too little.
	minEventsPerRound = 3
)

// Coalescer paces a process while GOMAXPROCS is 1 and events are frequent.
type Coalescer struct {
	interval   time.Duration
	eventCount atomic.Int64
	// armed says that the next event starts a round.
	armed  atomic.Bool
	rounds chan struct{}
}

// New returns a Coalescer that starts a round of work at most once per interval.
func New(interval time.Duration) *Coalescer {
	return &Coalescer{interval: interval, rounds: make(chan struct{}, 1)}
}

// RecordEvent counts one input. Call it from the goroutine that handles the input.
func (c *Coalescer) RecordEvent() {
	c.eventCount.Add(1)
	if c.armed.Load() && c.armed.CompareAndSwap(true, false) {
		select {
		case c.rounds <- struct{}{}:
		default:
		}
	}
}

// Run paces the process until ctx ends. An interval of 0 disables it.
func (c *Coalescer) Run(ctx context.Context) {
	if c.interval <= 0 {
		return
	}
	ticker := time.NewTicker(rateInterval)
	defer ticker.Stop()
	var enabled bool
	for roundStart := time.Now(); ; c.armed.Store(enabled) {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			enabled = c.eventCount.Swap(0) >= minEventsPerRound*int64(rateInterval/c.interval) && runtime.GOMAXPROCS(0) == 1
		case <-c.rounds:
			// Gosched can return before the run queue is empty, so repeat until no event was handled.
			for handled := int64(-1); handled != c.eventCount.Load() && time.Since(roundStart) < c.interval; runtime.Gosched() {
				handled = c.eventCount.Load()
			}
			if remaining := c.interval - time.Since(roundStart); remaining > c.interval/4 {
				blockScheduler(remaining)
			}
			roundStart = time.Now()
		}
	}
}
