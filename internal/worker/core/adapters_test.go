package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func newAdapterFixture(maxCount int) *fixture {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	f.worker.Adapters = core.AdapterLimit{MaxCount: maxCount, ExemptNames: []string{""}}
	return f
}

func withAdapter(name string) option { return func(d *protocol.Dispatch) { d.Model.Adapter = name } }

func TestAssuredJobPreemptsTheAdapterThatLosesLeast(t *testing.T) {
	f, bestEffort := newAdapterFixture(2), withPriority(protocol.PriorityBestEffort)
	f.sendDispatch(1, bestEffort, withAdapter("old"))
	f.advanceTime(time.Second)
	f.sendDispatch(2, bestEffort, withAdapter("new"))
	f.sendDispatch(3, bestEffort, withAdapter("new"))
	f.sendDispatch(4, withPreemption(100*time.Millisecond), withAdapter("contract"))
	f.sendDispatch(5, bestEffort, withAdapter("new"))
	f.sendDispatch(6, bestEffort)
	f.sendDispatch(7, withPreemption(0))
	f.advanceTime(99 * time.Millisecond)
	require.Equal(t, []uint64{1, 2, 3, 6, 7}, f.started, "only the base model overtakes the waiting job")
	require.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	require.ElementsMatch(t, []uint64{2, 3}, f.cancelled)
	f.sendDispatch(8, bestEffort, withAdapter("old"))
	require.Equal(t, []uint64{1, 2, 3, 6, 7, 4, 8}, f.started)
	f.completeJob(4)
	require.Contains(t, f.started, uint64(5))
}

func TestAdapterThatEndsInTimeIsNotPreempted(t *testing.T) {
	f := newAdapterFixture(1)
	f.sendDispatch(1, withPriority(protocol.PriorityBestEffort), withAdapter("other"))
	f.sendDispatch(2, withPreemption(time.Second), withAdapter("contract"))
	f.completeJob(1)
	require.Equal(t, []uint64{1, 2}, f.started)
	require.Empty(t, f.cancelled)
}

func TestConformingAdaptersBeyondTheLimitGoToTheServer(t *testing.T) {
	f := newAdapterFixture(1)
	f.sendDispatch(1, withAdapter("shared"))
	f.sendDispatch(2, withPriority(protocol.PriorityBestEffort), withAdapter("shared"))
	f.sendDispatch(3, withPreemption(0), withAdapter("contract"))
	require.Equal(t, []uint64{1, 2, 3}, f.started)
	require.Equal(t, []uint64{2}, f.cancelled)
}

func TestConformingAdapterAvoidsAServerFullOfOtherContractsAdapters(t *testing.T) {
	const reason = "the job waits in the server's queue"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newAdapterFixture(1)
		f.sendDispatch(1, withAdapter("first"), withDeadline(time.Second))
		f.sendDispatch(2, withAdapter("second"), withDeadline(time.Second), withPreemption(0), withRejectEarly)
		require.NotContains(t, f.started, uint64(2), reason)
	})
}
