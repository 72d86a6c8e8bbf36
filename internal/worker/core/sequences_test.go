package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func withSequences(count uint32) option {
	return func(d *protocol.Dispatch) { d.Size.Sequences = count }
}

func TestJobTakesOneSlotForEachSequence(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1, withSequences(3))
	f.sendDispatch(2, withSequences(100))
	f.sendDispatch(3)
	require.Equal(t, []uint64{1}, f.started, "the free slot is kept for job 2")
	f.completeJob(1)
	require.Equal(t, []uint64{1, 2}, f.started)
	require.Equal(t, 4, f.worker.GetUsedSlots(), "job 2 has the whole worker")
	f.sendDispatch(4, withSequences(4))
	f.sendDispatch(5)
	f.completeJob(2)
	f.sendStop(4, protocol.StopCancel)
	require.Equal(t, []uint64{1, 2, 3, 5}, f.started)
}

func TestJobPreemptsOnlyForItsMissingSlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 6, 0)
	for index, count := range []uint32{1, 1, 2, 1} {
		f.sendDispatch(uint64(index+1), withPriority(protocol.PriorityBestEffort), withSequences(count))
	}
	f.sendDispatch(5, withSequences(4), withPreemption(0))
	require.Equal(t, []uint64{4, 3}, f.cancelled)
	f.completeJob(4)
	require.NotContains(t, f.started, uint64(5))
	f.completeJob(3)
	require.Contains(t, f.started, uint64(5))
}
