package lifecycle

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// routeTable orders the guards as routes to each shard's leader.
type routeTable struct {
	incarnation protocol.Incarnation
	routing     Routing
	guards      []*Guard
	// leaders has the leader of each shard's highest known term.
	leaders           []protocol.Leader
	leadingGuardCount int
}

func (t *routeTable) setLeader(shard protocol.ShardID, elected protocol.Leader) {
	t.leaders[shard] = elected
	members := map[protocol.MemberID]bool{}
	for _, leader := range t.leaders {
		members[leader.Member] = true
	}
	delete(members, 0)
	t.leadingGuardCount = len(members)
}

func (t *routeTable) isDirect(s *session) bool {
	return t.routing == RouteDirect || t.routing == RouteAuto && !s.needsRelay
}

// getRank is highest for the shard's leader if the session is direct. The guards that lead no shard follow, which
// spares the leaders packets, unless they are fewer than the leaders and would get more packets than those.
// Starved guards come last among their kind. A rendezvous hash orders the rest: it spreads the gateways,
// and is the same for all shards.
func (t *routeTable) getRank(s *session, guard *Guard) uint64 {
	if t.isDirect(s) && guard.member == t.leaders[s.shard].Member {
		return math.MaxUint64
	}
	const multiplier = 0x9e3779b97f4a7c15
	hash := (uint64(t.incarnation) ^ guard.member*multiplier) * multiplier
	hash = (hash ^ hash>>32) * multiplier >> 3
	if !guard.isStarved {
		hash |= 1 << 61
	}
	isGuard := func(leader protocol.Leader) bool { return leader.Member == guard.member }
	if len(t.guards) >= 2*t.leadingGuardCount && slices.ContainsFunc(t.leaders, isGuard) {
		return hash
	}
	return hash | 1<<62
}

// countBetterGuards counts the connected guards of a higher rank.
func (t *routeTable) countBetterGuards(s *session, guard *Guard) (count int) {
	rank := t.getRank(s, guard)
	for _, other := range t.guards {
		if other.connected && t.getRank(s, other) > rank {
			count++
		}
	}
	return count
}

// listRoutes returns the guards that have answered on their connections, best first. Unresponsive ones come last.
func (t *routeTable) listRoutes(s *session, uptime time.Duration) []*Guard {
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
func (t *routeTable) chooseRoute(s *session, uptime time.Duration, excluded protocol.MemberID) *Guard {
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
