package simulation

import (
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// faultyScheduler is a shard.Scheduler that panics in one of its next calls after a fault is injected.
type faultyScheduler struct {
	shard.Scheduler
	host *shardHost
}

// injectPanic panics with the given probability, if a fault is due.
func (f faultyScheduler) injectPanic(percent int) {
	h := f.host
	if h.leadership != nil && h.now < h.schedulerFaultUntil && h.drawPercent(percent) {
		h.schedulerFaultUntil = 0
		h.hasSchedulerPanicked = true
		panic("injected fault")
	}
}

// Next is called in every step, and so is far more frequent than the other two.
func (f faultyScheduler) Next(now protocol.Time) (*dispatch.Job, dispatch.Placement) {
	f.injectPanic(2)
	return f.Scheduler.Next(now)
}

func (f faultyScheduler) Submit(now protocol.Time, job *dispatch.Job) dispatch.SubmitResult {
	f.injectPanic(30)
	return f.Scheduler.Submit(now, job)
}

func (f faultyScheduler) Finish(now protocol.Time, job *dispatch.Job, outcome *protocol.Outcome) {
	f.injectPanic(30)
	f.Scheduler.Finish(now, job, outcome)
}
