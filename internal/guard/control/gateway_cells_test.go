package control_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func (c *cluster) registerGateways(count int) (registrations []protocol.GatewayRegistration) {
	for index := range count {
		registrations = append(registrations, c.registerGateway(protocol.Incarnation(index+1), strconv.Itoa(index), "h :80"))
	}
	return registrations
}

// listGatewayCells returns the cell of each open registration, in order of their incarnations.
func (c *cluster) listGatewayCells() (cells []protocol.ShardID) {
	for _, incarnation := range c.listOpenGateways() {
		cells = append(cells, c.catalog.Gateways.Find(incarnation).Cell)
	}
	return cells
}

func (c *cluster) setShard(shard catalog.Shard) {
	require.NoError(c.t, c.step(func(_ *catalog.Catalog, change *catalog.Change) error {
		change.Shards = []catalog.Shard{shard}
		return nil
	}))
}

func TestNewCellTakesItsShareOfTheGatewaysOnceItIsCreated(t *testing.T) {
	c := newCluster(t, 2, 0)
	c.registerGateways(6)
	require.Equal(t, []protocol.ShardID{0, 1, 0, 1, 0, 1}, c.listGatewayCells())
	c.setShard(catalog.Shard{ID: 2, Replicas: []protocol.MemberID{1}, Pending: []protocol.MemberID{1}})
	require.Equal(t, []protocol.ShardID{0, 1, 0, 1, 0, 1}, c.listGatewayCells())
	c.setShard(catalog.Shard{ID: 2})
	c.run(5 * time.Second)
	require.Equal(t, []protocol.ShardID{2, 2, 0, 1, 0, 1}, c.listGatewayCells())
}

func TestRestartedGatewayKeepsItsCellAndMovesNoOther(t *testing.T) {
	c := newCluster(t, 2, 0)
	stopped := c.registerGateways(3)[1]
	stopped.Windows.Last, stopped.IsFinal = c.now.Window(), true
	c.sendRegistration(stopped)
	c.run(30 * time.Second)
	require.Equal(t, []protocol.ShardID{0, 0}, c.listGatewayCells())
	c.registerGateway(4, "1", "h :80")
	c.registerGateway(5, "0", "h :80") // after a kill
	c.run(2 * time.Minute)
	require.Equal(t, []protocol.Incarnation{3, 4, 5}, c.listOpenGateways())
	require.Equal(t, []protocol.ShardID{0, 1, 0}, c.listGatewayCells())
}

func TestStoppedGatewayIsReplacedInItsCell(t *testing.T) {
	c := newCluster(t, 2, 0)
	stopped := c.registerGateways(3)[1]
	stopped.Windows.Last, stopped.IsFinal = c.now.Window(), true
	c.sendRegistration(stopped)
	c.run(time.Minute + 2*time.Second)
	require.Equal(t, []protocol.ShardID{1, 0}, c.listGatewayCells())
}

func TestRequestedCellAppliesOnceItExists(t *testing.T) {
	c := newCluster(t, 2, 0)
	for index := range 4 {
		c.sendRegistration(protocol.GatewayRegistration{
			Incarnation: protocol.Incarnation(index + 1), Name: strconv.Itoa(index), RequestedCell: 2, HasRequestedCell: true,
			Windows: protocol.WindowSpan{First: c.now.Window()},
		})
	}
	require.Equal(t, []protocol.ShardID{0, 1, 0, 1}, c.listGatewayCells())
	c.setShard(catalog.Shard{ID: 2})
	c.run(5 * time.Second)
	require.Equal(t, []protocol.ShardID{2, 2, 2, 2}, c.listGatewayCells())
}
