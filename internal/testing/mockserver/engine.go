package mockserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const hangPollInterval = 10 * time.Millisecond

// engine grants slots in arrival order and spends the time of forward passes.
type engine struct {
	slots     *semaphore.Weighted
	slotCount int
	isHung    func() bool

	tokenInterval, loadTime                       atomic.Int64 // durations
	runningCount                                  atomic.Int64
	promptTokens, generatedTokens, finishedTokens atomic.Int64

	mutex           sync.Mutex
	maxRunningCount int64
}

func newEngine(config Config, isHung func() bool) *engine {
	e := &engine{slots: semaphore.NewWeighted(int64(config.Slots)), slotCount: config.Slots, isHung: isHung}
	e.tokenInterval.Store(int64(config.TokenInterval))
	return e
}

// runSequences calls generate while it holds one slot for each sequence, unless ctx ends first.
func (e *engine) runSequences(ctx context.Context, sequenceCount int, generate func()) {
	if !sleep(ctx, time.Duration(e.loadTime.Load())) {
		return
	}
	e.loadTime.Store(0)
	weight := int64(min(sequenceCount, e.slotCount))
	if e.slots.Acquire(ctx, weight) != nil {
		return
	}
	defer e.slots.Release(weight)
	runningCount := e.runningCount.Add(weight)
	e.mutex.Lock()
	e.maxRunningCount = max(e.maxRunningCount, runningCount)
	e.mutex.Unlock()
	defer e.runningCount.Add(-weight)
	generate()
}

// runPasses waits for passCount forward passes. It returns false if ctx ends first.
func (e *engine) runPasses(ctx context.Context, passCount int) bool {
	isActive := sleep(ctx, time.Duration(passCount)*time.Duration(e.tokenInterval.Load()))
	for isActive && e.isHung() {
		isActive = sleep(ctx, hangPollInterval)
	}
	return isActive
}

// sleep returns false if ctx ends within duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err() == nil
}
