package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// The answers to a delayed heartbeat and to an unknown worker do not state the drain.
func TestOnlyAGrantedLeaseEndsADrain(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	worker := f.host.GetWorkers()[0]
	applyLease := func(state protocol.LeaseState, isDrained bool) {
		f.host.HandleLeases(f.now, []protocol.Lease{{Incarnation: worker.Incarnation, State: state, IsDrained: isDrained}})
	}
	applyLease(protocol.LeaseGranted, true)
	for _, state := range []protocol.LeaseState{protocol.LeasePending, protocol.LeaseUnknown} {
		applyLease(state, false)
		require.True(t, worker.Lease.IsDrained, "lease state %d", state)
	}
	applyLease(protocol.LeaseGranted, false)
	require.False(t, worker.Lease.IsDrained)
}
