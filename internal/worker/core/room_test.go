package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestUnfetchedResultsOfAllTenantsStayWithinTheBound(t *testing.T) {
	const tenantCount, resultBytes = 4000, 16 << 10
	limits := core.NewDefaultLimits()
	limits.MaxUnfetchedBytes = 16 << 20
	f, id, body := newFixture(limits, 1, 0), uint64(0), make([]byte, resultBytes)
	for _, priority := range []protocol.Priority{protocol.PriorityBestEffort, protocol.PriorityConforming} {
		for _, isAwaited := range []bool{false, true} {
			for index := range 2 * tenantCount {
				id++
				result := f.runJob(id, body, withPriority(priority), func(d *protocol.Dispatch) {
					d.Tenant, d.IsAwaited = protocol.TenantID(id-uint64(index%2)), isAwaited
				})
				if index == 0 {
					require.True(t, result.Outcome.Billed, "the less important jobs have left no room")
				}
			}
			require.LessOrEqual(t, f.host.GetUnfetchedBytes(), limits.MaxUnfetchedBytes+2*resultBytes)
		}
	}
}

func TestContractsUnfetchedResultsLeaveRoomForBestEffortTenants(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MaxUnfetchedBytes = 16 << 20
	f, id, body := newFixture(limits, 1, 0), uint64(0), make([]byte, 16<<10)
	runJob := func(tenant protocol.TenantID, priority protocol.Priority, isAwaited bool) protocol.Outcome {
		id++
		return f.runJob(id, body, withPriority(priority), func(d *protocol.Dispatch) {
			d.Tenant, d.IsAwaited = tenant, isAwaited
		}).Outcome
	}
	for index := range 2000 {
		runJob(protocol.TenantID(1+index%40), protocol.PriorityConforming, index > 1500)
	}
	require.True(t, runJob(100, protocol.PriorityBestEffort, false).Billed)
	require.True(t, runJob(101, protocol.PriorityBestEffort, true).Billed)
}

func TestLargeAwaitedResultLeavesRoomForOtherTenants(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MaxUnfetchedBytes = 1 << 20
	f := newFixture(limits, 1, 0)
	for id, resultBytes := range []int{limits.MaxUnfetchedBytes, 1} {
		result := f.runJob(uint64(id+1), make([]byte, resultBytes), withPriority(protocol.PriorityConforming),
			func(d *protocol.Dispatch) { d.Tenant, d.IsAwaited = protocol.TenantID(id+1), true })
		require.True(t, result.Outcome.Billed)
	}
}
