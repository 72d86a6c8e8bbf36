package lifecycle

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// routeTable orders the dialed guards as routes to each shard's leader.
type routeTable struct {
	incarnation protocol.Incarnation
	routing     Routing
	cell        protocol.ShardID
	guards      []*Guard
	// leaders has the leader of each shard's highest known term.
	leaders []protocol.Leader
}

// getHash is a rendezvous hash: it spreads the gateways over the guards, and is the same for all shards.
func (t *routeTable) getHash(guard *Guard) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	id := guard.member
	if id == 0 {
		id = xxh3.HashString(guard.Address)
	}
	hash := (uint64(t.incarnation) ^ id*multiplier) * multiplier
	return (hash ^ hash>>32) * multiplier >> 3
}

// compareHashes orders the guard with the higher hash first.
func (t *routeTable) compareHashes(a, b *Guard) int { return cmp.Compare(t.getHash(b), t.getHash(a)) }

// isDirect reports whether the guard is one of the cell's that leads the session's shard, and may be sent to.
func (t *routeTable) isDirect(s *shardState, guard *Guard) bool {
	return t.routing != RouteRelay && guard.isInCell && guard.member == t.leaders[s.id].Member
}

// getRank is highest for a direct route. The cell's followers come next, then its leader, then the fallbacks.
func (t *routeTable) getRank(s *shardState, guard *Guard) uint64 {
	var tier uint64
	switch {
	case t.isDirect(s, guard):
		return math.MaxUint64
	case guard.isInCell && guard.member != t.leaders[t.cell].Member:
		tier = 3
	case guard.isInCell:
		tier = 2
	case guard.isFallback:
		tier = 1
	}
	return tier<<61 | t.getHash(guard)
}

// countBetterGuards counts the connected guards of a higher rank.
func (t *routeTable) countBetterGuards(s *shardState, guard *Guard) (count int) {
	rank := t.getRank(s, guard)
	for _, other := range t.guards {
		if other.connected && t.getRank(s, other) > rank {
			count++
		}
	}
	return count
}

// listRoutes returns the guards that have answered on their connections, best first. Unresponsive ones come last.
func (t *routeTable) listRoutes(s *shardState, uptime time.Duration) []*Guard {
	routes := slices.DeleteFunc(slices.Clone(t.guards), func(guard *Guard) bool { return guard.answeredPing == 0 })
	slices.SortStableFunc(routes, func(a, b *Guard) int {
		switch isResponsive := a.isResponsive(uptime); {
		case isResponsive == b.isResponsive(uptime):
			return cmp.Compare(t.getRank(s, b), t.getRank(s, a))
		case isResponsive:
			return -1
		default:
			return 1
		}
	})
	return routes
}

// chooseRoute returns the best route, which is the member excluded only if there is no other. It may be nil.
func (t *routeTable) chooseRoute(s *shardState, uptime time.Duration, excluded protocol.MemberID) *Guard {
	routes := t.listRoutes(s, uptime)
	if len(routes) == 0 {
		return nil
	}
	index := slices.IndexFunc(routes, func(guard *Guard) bool { return guard.member != excluded })
	return routes[max(index, 0)]
}

// findNextGuard returns the first responsive guard after previous, in a cycle that ends with previous, or else the
// first that has answered, or nil. Without previous, it starts from an index that differs between gateways.
func (t *routeTable) findNextGuard(previous *Guard, uptime time.Duration) (next *Guard) {
	start := slices.Index(t.guards, previous) + 1
	if start == 0 {
		start = int(t.incarnation >> 33)
	}
	for offset := range t.guards {
		guard := t.guards[(start+offset)%len(t.guards)]
		if guard.isResponsive(uptime) {
			return guard
		}
		if next == nil && guard.answeredPing != 0 {
			next = guard
		}
	}
	return next
}
