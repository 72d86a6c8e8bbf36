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

// withAdapter gives each priority its own tenant, so it must follow withPriority.
func withAdapter(name string) option {
	return func(d *protocol.Dispatch) {
		d.Model.Adapter, d.Tenant = name, protocol.TenantID(d.Assignment.Priority)+1
	}
}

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

func TestJobPreemptsNoAdapterOfItsOwnTenant(t *testing.T) {
	f, bestEffort := newAdapterFixture(2), withPriority(protocol.PriorityBestEffort)
	f.sendDispatch(1, bestEffort, withAdapter("other"), withTenant(8))
	f.advanceTime(time.Second)
	f.sendDispatch(2, bestEffort, withAdapter("own"), withTenant(7))
	f.sendDispatch(3, withPreemption(0), withAdapter("second"), withTenant(7))
	f.sendDispatch(4, withPreemption(0), withAdapter("third"), withTenant(7))
	require.Equal(t, []uint64{1, 2, 3, 4}, f.started)
	require.Equal(t, []uint64{1}, f.cancelled)
}

func TestJobWithADeadlinePreemptsAnAdapterDespiteASlowCancellation(t *testing.T) {
	f := newAdapterFixture(1)
	f.host.SetCancelDelay(f.worker, 300*time.Millisecond)
	f.sendDispatch(1, withPriority(protocol.PriorityBestEffort), withAdapter("other"))
	f.sendDispatch(2, withAdapter("contract"))
	require.Empty(t, f.cancelled)
	f.sendDispatch(3, withDeadline(time.Second), withAdapter("contract"))
	require.Equal(t, []uint64{1}, f.cancelled)
}

func TestAdapterThatIsNotPreemptedInTimeDelaysNoContract(t *testing.T) {
	const reason, deadline = "the best-effort adapter is still in the server", time.Second
	for name, test := range map[string]struct {
		cancelDelay time.Duration
		tenant      protocol.TenantID
	}{"own tenant": {0, 7}, "slow cancellation": {deadline, 8}, "no cancellation": {-time.Second, 8}} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, reason, func(t *testing.T) {
				f := newAdapterFixture(1)
				f.host.SetCancelDelay(f.worker, test.cancelDelay)
				f.sendDispatch(1, withPriority(protocol.PriorityBestEffort), withAdapter("other"), withTenant(test.tenant))
				f.sendDispatch(2, withDeadline(deadline), withPreemption(0), withAdapter("contract"), withTenant(7))
				isStoppedInTime := len(f.cancelled) == 1 && test.cancelDelay <= deadline/3
				require.True(t, f.jobs[1] == nil || f.jobs[2] == nil || isStoppedInTime, reason)
			})
		})
	}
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
