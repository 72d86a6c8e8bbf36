package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestRemovedShardGetsNoTenantGatewayOrSlot(t *testing.T) {
	c := newFullCluster(t, 0)
	for incarnation := range protocol.Incarnation(2) {
		c.leader.HandleGatewayRegistration(protocol.GatewayRegistration{Incarnation: incarnation + 1,
			Name: string(rune('a' + incarnation)), Windows: protocol.WindowSpan{First: 1}, HasRequestedCell: incarnation == 0})
	}
	acknowledgePlans := func() {
		for range 3 {
			c.acknowledgePlans(0)
			c.acknowledgePlans(1)
		}
	}
	acknowledgePlans()
	require.Zero(t, c.catalog.Gateways[0].Cell)
	require.Positive(t, c.catalog.Allotments[0].Weights[0])
	require.ErrorIs(t, c.step(control.RemoveShard(0)), control.ErrShardHasTenants)
	require.NoError(t, c.step(control.MoveTenant("t0", 1)))
	require.ErrorIs(t, c.step(control.RemoveShard(0)), control.ErrShardHasTenants, "the move can still be cancelled")
	acknowledgePlans()
	require.NoError(t, c.step(control.MoveTenant("t1", 0)))
	require.ErrorIs(t, c.step(control.RemoveShard(0)), control.ErrShardHasTenants, "a tenant is on its way")
	c.run(control.PrepareTimeout + time.Second)

	for range 2 {
		require.NoError(t, c.step(control.RemoveShard(0)))
	}
	acknowledgePlans()
	require.Equal(t, []protocol.ShardID{1}, c.catalog.ListCells())
	for _, gateway := range c.catalog.Gateways {
		require.EqualValues(t, 1, gateway.Cell)
	}
	require.Zero(t, c.catalog.Allotments[0].Weights[0])
	c.leader.HandleShardReport(protocol.ShardReport{PlansVersion: c.catalog.PlansVersion,
		Demand: []protocol.Demand{{Model: 1, Required: 4}}})
	c.run(c.interval)
	require.Positive(t, c.catalog.Allotments[0].Weights[0], "its last tickets need slots")

	require.NoError(t, c.setFloors(100, 100, 100))
	require.EqualValues(t, 1, c.catalog.FindTenant("t2").Shard)
	require.ErrorContains(t, c.step(control.MoveTenant("t0", 0)), "is removed")
	require.ErrorContains(t, c.step(control.RemoveShard(1)), "last shard")
	require.ErrorContains(t, c.step(control.RemoveShard(2)), "does not exist")
}
