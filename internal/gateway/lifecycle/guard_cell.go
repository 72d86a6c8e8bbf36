package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// cellReadinessTimeout is how long a starting gateway waits for its own cell, if it can serve others.
const cellReadinessTimeout = 3 * time.Second

// updateCell takes the gateway's cell from the catalog.
func (g *GuardClient) updateCell() {
	if cell, found := g.catalog.FindGatewayCell(g.config.Incarnation); found && g.cell != g.shards[cell] {
		g.cellFoundAt = cmp.Or(g.cellFoundAt, g.uptime)
		g.cell, g.routes.cell, g.set.nextSelectionAt = g.shards[cell], cell, 0
	}
}

// GetCell returns the gateway's cell, if it has one.
func (g *GuardClient) GetCell() (cell protocol.ShardID, found bool) {
	if g.cell == nil {
		return 0, false
	}
	return g.cell.id, true
}

// CanServe reports whether the gateway may reach some shard. The outage of its own cell does not take it from the
// tenants of the others.
func (g *GuardClient) CanServe() bool {
	return g.cell != nil && (len(g.shards) > 1 || g.cell.session.isLive())
}

// HasStarted reports whether the leader of the gateway's cell answers, and the guards know one of every other shard.
// After cellReadinessTimeout it is CanServe.
func (g *GuardClient) HasStarted() bool {
	hasNoLeader := func(leader protocol.Leader) bool { return leader.Member == 0 }
	return g.CanServe() && (g.uptime-g.cellFoundAt >= cellReadinessTimeout ||
		g.cell.session.isLive() && !slices.ContainsFunc(g.routes.leaders, hasNoLeader))
}

// GetWeight returns ShardReply.Weight of the cell's leader if it answers, or else protocol.MaxWeight.
func (g *GuardClient) GetWeight() int {
	if g.cell == nil {
		return protocol.MaxWeight
	}
	return g.cell.session.getWeight()
}

// chooseIdleCountsRoute returns the guard for the idle Counts through that window, or nil. A cell's gateways use the
// same guard for a window, which merges their packets, and another for the next one, since a guard may be unable to
// reach the leader.
func (g *GuardClient) chooseIdleCountsRoute(s *shardState, through protocol.Window) *Guard {
	var routes []*Guard
	for _, guard := range g.routes.listRoutes(s, g.uptime) {
		if guard.isResponsive(g.uptime) && (len(routes) == 0 || guard.isInCell == routes[0].isInCell) {
			routes = append(routes, guard)
		}
	}
	if len(routes) == 0 {
		return nil
	}
	slices.SortFunc(routes, func(a, b *Guard) int { return cmp.Compare(a.member, b.member) })
	return routes[int(through)%len(routes)]
}
