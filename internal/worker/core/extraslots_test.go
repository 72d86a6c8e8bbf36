package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// runPart is runPartWithSlotTime for a job that requires all slots.
func (f *fixture) runPart(id uint64) int { return f.runPartWithSlotTime(id, time.Hour) }

// runPartWithSlotTime returns the extra slots of the job's next part, or -1 while they are pending.
// slotTime is the time of its 100 remaining inputs in one slot.
func (f *fixture) runPartWithSlotTime(id uint64, slotTime time.Duration) int {
	f.host.ReleaseExtraSlots(f.now, f.jobs[id])
	count, isPending := f.host.ReserveExtraSlots(f.now, f.jobs[id],
		core.BatchRemainder{MaxExtraSlots: 99, InputCount: 100, InputTime: slotTime / 100})
	if isPending {
		return -1
	}
	return count
}

func TestConformingBatchTakesFreedSlotsAndThenPreempts(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	f.sendDispatch(1, withPreemption(200*time.Millisecond), withDeadline(time.Second))
	for id := range uint64(12) {
		f.sendDispatch(id+2, withPriority(protocol.PriorityBestEffort))
	}
	require.Zero(t, f.runPart(1))
	f.completeJob(2)
	require.Equal(t, 1, f.runPart(1))
	require.Empty(t, f.cancelled)
	f.advanceTime(100 * time.Millisecond)
	require.Equal(t, -1, f.runPart(1))
	require.Equal(t, -1, f.runPart(1))
	require.Len(t, f.cancelled, 4)
	for _, id := range f.cancelled {
		f.completeJob(id)
	}
	require.Equal(t, 5, f.runPart(1))
	require.Len(t, f.started, 8, "no best-effort job starts in a claimed slot")

	f.sendDispatch(20, withDeadline(time.Second))
	require.Equal(t, 4, f.runPart(1), "an assured job goes first")
	f.advanceTime(900 * time.Millisecond)
	require.Zero(t, f.runPart(1), "the claim ends at the deadline")
	require.Len(t, f.jobs, 8)
}

func TestConformingBatchesShareTheExtraSlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 16, 0)
	f.sendDispatch(1, withDeadline(time.Second))
	require.Equal(t, 11, f.runPart(1))
	f.sendDispatch(2, withDeadline(time.Second))
	require.Equal(t, []int{0, 5, 5}, []int{f.runPart(2), f.runPart(1), f.runPart(2)})
	f.completeJob(1)
	f.completeJob(2)
	for id := range uint64(16) {
		f.sendDispatch(id+3, withPriority(protocol.PriorityBestEffort))
	}
	require.Len(t, f.jobs, 16)
}

func TestConformingBatchPreemptsOnlyForTheWidthThatItsDeadlineRequires(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 16, 0)
	f.sendDispatch(1, withPreemption(0), withDeadline(4*time.Second))
	for id := range uint64(15) {
		f.sendDispatch(id+2, withPriority(protocol.PriorityBestEffort))
	}
	require.Zero(t, f.runPartWithSlotTime(1, 1900*time.Millisecond))
	require.Empty(t, f.cancelled)
	f.advanceTime(2 * time.Second)
	require.Equal(t, -1, f.runPartWithSlotTime(1, 2500*time.Millisecond))
	require.Len(t, f.cancelled, 2)
	for _, id := range f.cancelled {
		f.completeJob(id)
	}
	require.Equal(t, 2, f.runPartWithSlotTime(1, 2500*time.Millisecond))
	require.Len(t, f.cancelled, 2)
}

func TestConformingBatchPreemptsOnceAndContinuesDuringASlowCancellation(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 16, time.Second)
	f.sendDispatch(1, withPreemption(0), withDeadline(4*time.Second))
	for id := range uint64(15) {
		f.sendDispatch(id+2, withPriority(protocol.PriorityBestEffort))
	}
	for range 10 {
		require.Zero(t, f.runPartWithSlotTime(1, 10*time.Second))
		require.Len(t, f.cancelled, 6)
		f.advanceTime(100 * time.Millisecond)
	}
}

func TestConformingBatchPreemptsNoStreamOfItsOwnTenant(t *testing.T) {
	f, bestEffort := newFixture(core.NewDefaultLimits(), 4, 0), withPriority(protocol.PriorityBestEffort)
	f.sendDispatch(1, withTenant(7), withPreemption(0), withDeadline(time.Second))
	f.sendDispatch(2, withTenant(7), bestEffort)
	f.sendDispatch(3, withTenant(8), bestEffort, withPrompt(0))
	f.sendDispatch(4, withTenant(7), bestEffort, withPrompt(0))
	require.Equal(t, -1, f.runPart(1))
	require.ElementsMatch(t, []uint64{2, 3}, f.cancelled)
}

func TestConformingBatchWithoutPreemptionPreemptsOnlyJobsThatStopInTime(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 8, time.Second)
	f.sendDispatch(1, withDeadline(400*time.Millisecond))
	for index, stopTime := range []time.Duration{0, 101, 100, 40, 40, 0, 0} {
		id := uint64(index + 2)
		f.sendDispatch(id, withPriority(protocol.PriorityBestEffort))
		f.jobs[id].StopsWithin = stopTime * time.Millisecond
	}
	require.Zero(t, f.runPartWithSlotTime(1, 100*time.Millisecond))
	require.Empty(t, f.cancelled)
	require.Zero(t, f.runPartWithSlotTime(1, 250*time.Millisecond))
	require.Len(t, f.cancelled, 1, "2 slots suffice, which are free long before the CancelDelay")
	require.Zero(t, f.runPartWithSlotTime(1, 10*time.Second))
	require.ElementsMatch(t, []uint64{4, 5, 6}, f.cancelled)
}

// A request that P7 covers may need two thirds of its deadline.
func TestConformingBatchGetsItsWidthWithinAThirdOfItsDeadline(t *testing.T) {
	const reason, cancelDelay, deadline = "the batch lacks its extra slots", time.Second, 4 * time.Second
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newFixture(core.NewDefaultLimits(), 8, cancelDelay)
		for id := range uint64(8) {
			f.sendDispatch(id+2, withPriority(protocol.PriorityBestEffort))
		}
		f.sendDispatch(1, withPreemption(0), withDeadline(deadline))
		f.advanceTime(cancelDelay)
		for _, id := range f.cancelled {
			f.completeJob(id)
		}
		f.runPart(1)
		f.advanceTime(deadline/3 - cancelDelay)
		require.Equal(t, 5, f.runPart(1), reason)
	})
}
