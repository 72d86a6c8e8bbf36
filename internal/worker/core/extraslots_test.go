package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// runPart returns the extra slots of the job's next part, or -1 while they are pending.
func (f *fixture) runPart(id uint64) int {
	f.host.ReleaseExtraSlots(f.now, f.jobs[id])
	count, isPending := f.host.ReserveExtraSlots(f.now, f.jobs[id], 100)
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
