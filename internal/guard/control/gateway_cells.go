package control

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// restartWindowCount is how long a stopped gateway still counts in its cell, so that a restart moves no other one.
const restartWindowCount protocol.Window = 60

// gatewayIdentity is the same for the registrations of a gateway that restarts in place.
type gatewayIdentity struct{ name, endpoint string }

// cellBalancer divides the gateways equally among the cells, with the fewest moves.
type cellBalancer struct {
	cells  []protocol.ShardID
	counts map[protocol.ShardID]int
	// identityCells has the cell of each counted gateway.
	identityCells map[gatewayIdentity]protocol.ShardID
}

func (b *cellBalancer) findSmallestCell() protocol.ShardID {
	return slices.MinFunc(b.cells, func(x, y protocol.ShardID) int { return cmp.Compare(b.counts[x], b.counts[y]) })
}

// setCell counts the gateway in cell, instead of any other.
func (b *cellBalancer) setCell(gateway *protocol.GatewayRegistration, cell protocol.ShardID) {
	identity := gatewayIdentity{gateway.Name, gateway.Endpoint}
	if previous, found := b.identityCells[identity]; found {
		b.counts[previous]--
	}
	gateway.Cell, b.identityCells[identity] = cell, cell
	b.counts[cell]++
}

// assignGatewayCells sets the Cell of each new registration in change, and adds the registrations that must move: to
// the cell that they request, out of a shard that is no cell, or out of a cell with two gateways more than another.
func assignGatewayCells(current *catalog.Catalog, change *catalog.Change) {
	next := current.Apply(&catalog.Change{Shards: change.Shards, Gateways: change.Gateways})
	balancer := cellBalancer{next.ListCells(), map[protocol.ShardID]int{}, map[gatewayIdentity]protocol.ShardID{}}
	if len(balancer.cells) == 0 {
		return
	}
	gateways := slices.Clone(next.Gateways)
	var unassigned, movable []*protocol.GatewayRegistration
	for index := range gateways {
		gateway := &gateways[index]
		isAssigned := current.Gateways.Find(gateway.Incarnation) != nil && next.IsCell(gateway.Cell)
		switch {
		case !gateway.IsOpen():
			_, isCounted := balancer.identityCells[gatewayIdentity{gateway.Name, gateway.Endpoint}]
			if isAssigned && !isCounted && change.Time.Window()-gateway.Windows.Last <= restartWindowCount {
				balancer.setCell(gateway, gateway.Cell)
			}
		case gateway.HasRequestedCell && next.IsCell(gateway.RequestedCell):
			balancer.setCell(gateway, gateway.RequestedCell)
		case isAssigned:
			balancer.setCell(gateway, gateway.Cell)
			movable = append(movable, gateway)
		default:
			unassigned = append(unassigned, gateway)
		}
	}
	for _, gateway := range unassigned {
		cell, found := balancer.identityCells[gatewayIdentity{gateway.Name, gateway.Endpoint}]
		if !found {
			cell = balancer.findSmallestCell()
		}
		balancer.setCell(gateway, cell)
	}
	balancer.moveExcess(movable)
	for index := range gateways {
		if gateways[index] != next.Gateways[index] {
			change.Gateways = append(change.Gateways, gateways[index])
		}
	}
}

// moveExcess moves gateways of movable from the largest cells to the smallest, while they differ by two or more.
func (b *cellBalancer) moveExcess(movable []*protocol.GatewayRegistration) {
	for len(movable) > 0 {
		gateway := slices.MaxFunc(movable, func(x, y *protocol.GatewayRegistration) int {
			return cmp.Compare(b.counts[x.Cell], b.counts[y.Cell])
		})
		smallest := b.findSmallestCell()
		if b.counts[gateway.Cell]-b.counts[smallest] < 2 {
			return
		}
		b.setCell(gateway, smallest)
		movable = slices.DeleteFunc(movable, func(other *protocol.GatewayRegistration) bool { return other == gateway })
	}
}
