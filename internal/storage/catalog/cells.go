package catalog

import "github.com/floorguard/floorguard/internal/net/protocol"

// A cell is a shard with its guards, gateways and workers, and has the shard's ID. A tenant's cell is Tenant.Shard.

// IsCell reports whether the shard exists and serves requests, so that nodes can be assigned to it.
func (c *Catalog) IsCell(id protocol.ShardID) bool {
	return int(id) < len(c.Shards) && len(c.Shards[id].Pending) == 0 && !c.Shards[id].Removed
}

// ListCells returns the shards for which IsCell is true, in ascending order.
func (c *Catalog) ListCells() (cells []protocol.ShardID) {
	for index := range c.Shards {
		if id := protocol.ShardID(index); c.IsCell(id) {
			cells = append(cells, id)
		}
	}
	return cells
}

// FindGatewayCell returns the cell of a gateway. With several shards, it has none until it is registered.
func (c *Catalog) FindGatewayCell(incarnation protocol.Incarnation) (cell protocol.ShardID, found bool) {
	if registration := c.Gateways.Find(incarnation); registration != nil && int(registration.Cell) < len(c.Shards) {
		return registration.Cell, true
	}
	return 0, len(c.Shards) == 1
}
