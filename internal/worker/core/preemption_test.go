package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func withDeadline(deadline time.Duration) option {
	return func(d *protocol.Dispatch) { d.Assignment.Deadline = deadline }
}

func withUnreservedSlots(d *protocol.Dispatch) { d.Assignment.UnreservedSlots = 2 }

func TestProtectedJobIsNeverPreempted(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withTenant(7))
	f.advanceTime(10 * time.Second)
	f.sendDispatch(2, withPreemption(0), withDeadline(time.Second))
	f.advanceTime(time.Second)
	assert.Empty(t, f.cancelled)
}

func TestJobOfAnExcessTenantKeepsItsSlotForTwoThirdsOfTheDeadline(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withTenant(7))
	f.sendDispatch(2, withPreemption(0), withDeadline(300*time.Millisecond),
		func(d *protocol.Dispatch) { d.Assignment.ExcessTenant = 7 })
	f.advanceTime(199 * time.Millisecond)
	assert.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	assert.Equal(t, []uint64{1}, f.cancelled)
}

func TestJobOfAnExcessTenantYieldsWithinAThirdOfALongDeadline(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withTenant(7))
	f.sendDispatch(2, withPreemption(0), withDeadline(6*time.Second),
		func(d *protocol.Dispatch) { d.Assignment.ExcessTenant = 7 })
	f.advanceTime(1999 * time.Millisecond)
	assert.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	assert.Equal(t, []uint64{1}, f.cancelled)
}

func TestBorrowedJobKeepsItsSlotForItsMinRunTime(t *testing.T) {
	borrowed := withPriority(protocol.PriorityBorrowed)
	for name, test := range map[string]struct {
		waiting     []option
		preemptedAt time.Duration
	}{
		"another borrowed job":        {[]option{borrowed, withDeadline(time.Second)}, time.Second},
		"a job without a deadline":    {nil, time.Second},
		"a protected job's deadline":  {[]option{withDeadline(time.Second)}, time.Second},
		"its own contract's deadline": {[]option{withDeadline(time.Second), withTenant(7)}, time.Second},
	} {
		f := newFixture(core.NewDefaultLimits(), 1, 0)
		f.sendDispatch(1, borrowed, withTenant(7), func(d *protocol.Dispatch) {
			d.Assignment.MinRunTime = time.Second
		})
		f.sendDispatch(2, append(test.waiting, withPreemption(0))...)
		f.advanceTime(test.preemptedAt - time.Millisecond)
		assert.Empty(t, f.cancelled, name)
		f.advanceTime(time.Millisecond)
		assert.Equal(t, []uint64{1}, f.cancelled, name)
	}
}

func TestPreemptionTakesTheJobThatLosesLeast(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 7, time.Second)
	for index, change := range []option{
		func(*protocol.Dispatch) {},
		func(d *protocol.Dispatch) { d.Size.Sequences = 4 },
		func(d *protocol.Dispatch) { d.Assignment.IsLight = true },
		withPriority(protocol.PriorityBorrowed),
	} {
		f.sendDispatch(uint64(index+1), withPriority(protocol.PriorityBestEffort), change)
		f.advanceTime(time.Second)
	}
	for id := range uint64(7) {
		f.sendDispatch(10+id, withPreemption(0))
	}
	assert.Equal(t, []uint64{1, 2, 3, 4}, f.cancelled, "4 and 12 slot-seconds, then the light and the borrowed job")
}

func TestJobThatCannotGetAllItsSlotsPreemptsNothing(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 2, 0)
	f.sendDispatch(1)
	f.sendDispatch(2, withPriority(protocol.PriorityBestEffort))
	f.sendDispatch(3, withPreemption(0), func(d *protocol.Dispatch) { d.Size.Sequences = 2 })
	assert.Empty(t, f.cancelled)
	f.completeJob(1)
	assert.Equal(t, []uint64{2}, f.cancelled)
}

func TestJobWithADeadlineOvertakesOneThatWaitsForManySlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 2, -1)
	f.sendDispatch(1)
	f.sendDispatch(2, func(d *protocol.Dispatch) { d.Size.Sequences = 2 })
	f.sendDispatch(3, withPriority(protocol.PriorityBestEffort))
	f.sendDispatch(4, withPriority(protocol.PriorityBorrowed), withDeadline(time.Second))
	assert.Equal(t, []uint64{1, 4}, f.started)
}

func TestJobsOfAllShardsPinOnlyTheUnreservedSlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 5, -1)
	bestEffort := withPriority(protocol.PriorityBestEffort)
	f.sendDispatch(1, bestEffort, withUnreservedSlots, func(d *protocol.Dispatch) { d.Shard++ })
	f.sendDispatch(2, withPriority(protocol.PriorityBorrowed), withUnreservedSlots,
		func(d *protocol.Dispatch) { d.Size.Sequences = 2 })
	f.sendDispatch(3, bestEffort, withUnreservedSlots)
	f.sendDispatch(4, bestEffort)
	assert.Equal(t, []uint64{1, 4}, f.started, "job 3 must not take the slot that job 2 waits for")
	f.completeJob(1)
	assert.Equal(t, []uint64{1, 4, 2}, f.started)
	f.completeJob(2)
	assert.Equal(t, []uint64{1, 4, 2, 3}, f.started)
}

func TestExclusiveJobTakesEverySlot(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1, withPriority(protocol.PriorityBestEffort), func(d *protocol.Dispatch) {
		d.Assignment.IsExclusive = true
	})
	assert.Equal(t, 4, f.worker.GetUsedSlots())
	f.sendDispatch(
		2,
		withRejectEarly,
		withPreemption(0),
		func(d *protocol.Dispatch) { d.Assignment.MaxWait = time.Second },
	)
	assert.Equal(t, protocol.JobRejected, f.Results[2].State, "another shard's job is returned at once")
}

func TestJobTakesAtMostItsMaxSlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.Size.Sequences, d.Assignment.MaxSlots = 40, 3 })
	assert.Equal(t, 3, f.worker.GetUsedSlots())
}
