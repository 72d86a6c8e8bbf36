package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// With several shards, a gateway dials the guards of its cell and a few fallbacks, whatever the size of the
// cluster. A fallback is connected in advance, so that the loss of all the cell's guards delays no tenant of another
// cell. Another shard's replicas are dialed only while its leader does not answer.

const (
	// discoveryDelay lets the configured guards name their member IDs before the
	// catalog's addresses, which may be aliases of them, are dialed.
	discoveryDelay    = 500 * time.Millisecond
	selectionInterval = 250 * time.Millisecond
	// A gateway has one fallback, two while it has fewer than minUsableGuards, and initialFallbackCount without a cell.
	minUsableGuards, initialFallbackCount = 2, 5
	// An unusable fallback is replaced after a timeout, which doubles within these limits until one is usable.
	minFallbackTimeout, maxFallbackTimeout = time.Second, 8 * time.Second
	// replicaRetention is how long the replicas of a shard stay dialed after dialReplicas.
	replicaRetention = 10 * time.Second
)

// guardSet has the guards that the gateway could dial. Those that it dials are in routeTable.guards too.
type guardSet struct {
	known []*Guard
	// members and shards are the catalog's at the last selection.
	members []catalog.Member
	shards  []catalog.Shard

	nextSelectionAt, fallbackTimeout time.Duration
}

func (g *GuardClient) dialGuard(guard *Guard) {
	guard.isDialed, guard.usableAt = true, g.uptime
	g.routes.guards = append(g.routes.guards, guard)
	g.output.MaintainGuard(guard)
}

// releaseGuard ends the connection to a dialed guard. Its Output may still report on it, so it is never dialed again.
func (g *GuardClient) releaseGuard(guard *Guard) {
	g.routes.guards = slices.DeleteFunc(g.routes.guards, func(other *Guard) bool { return other == guard })
	g.output.ForgetGuard(guard)
	guard.isDialed = false
	g.markDisconnected(guard)
}

// reconcileMembers adds the catalog's members to the known guards, and removes discovered guards that left it.
func (g *GuardClient) reconcileMembers() {
	members := slices.DeleteFunc(
		slices.Clone(g.catalog.Members),
		func(member catalog.Member) bool { return member.Removed },
	)
	for _, guard := range slices.Clone(g.set.known) {
		index := slices.IndexFunc(members, func(member catalog.Member) bool { return member.Address == guard.Address })
		switch {
		case index >= 0 && !guard.connected:
			guard.member = members[index].ID
		case index < 0 && !guard.configured && g.uptime >= discoveryDelay:
			g.set.known = slices.DeleteFunc(g.set.known, func(other *Guard) bool { return other == guard })
			if guard.isDialed {
				g.releaseGuard(guard)
			}
		}
	}
	for _, member := range members {
		isMember := func(guard *Guard) bool {
			return guard.Address == member.Address || guard.member == member.ID && (guard.connected || !guard.isDialed)
		}
		if g.uptime >= discoveryDelay && !slices.ContainsFunc(g.set.known, isMember) {
			g.set.known = append(g.set.known, &Guard{Address: member.Address, member: member.ID})
		}
	}
}

// ListDiscoveredAddresses returns the addresses of the known guards besides Config.Guards.
func (g *GuardClient) ListDiscoveredAddresses() (addresses []string) {
	for _, guard := range g.set.known {
		if !guard.configured {
			addresses = append(addresses, guard.Address)
		}
	}
	return addresses
}

// tickGuardSet dials the guards that the gateway needs, and releases the others.
func (g *GuardClient) tickGuardSet() {
	set := &g.set
	hasChanged := !catalog.IsSameList(set.members, g.catalog.Members) || !catalog.IsSameList(set.shards, g.catalog.Shards)
	if g.uptime < set.nextSelectionAt && !hasChanged {
		return
	}
	set.members, set.shards, set.nextSelectionAt = g.catalog.Members, g.catalog.Shards, g.uptime+selectionInterval
	isDisconnected := func(guard *Guard) bool { return !guard.connected }
	if g.catalog.Version != 0 &&
		(hasChanged || g.uptime < 2*discoveryDelay || slices.ContainsFunc(g.routes.guards, isDisconnected)) {
		g.reconcileMembers()
	}
	g.selectGuards()
}

func (g *GuardClient) selectGuards() {
	var candidates []*Guard
	for _, guard := range g.set.known {
		guard.isInCell = len(g.catalog.Shards) == 1 || g.config.Routing == RouteDirect ||
			g.cell != nil && slices.Contains(g.catalog.Shards[g.cell.id].Replicas, guard.member)
		if guard.isInCell {
			guard.isFallback = false
		} else if !guard.isFallback {
			candidates = append(candidates, guard)
		}
	}
	g.selectFallbacks(candidates)
	for index, guard := range g.set.known {
		// Only its pong tells the member of a configured address that the catalog lacks.
		isNeeded := guard.isInCell || guard.isFallback || g.uptime < guard.neededUntil ||
			guard.member == 0 && g.cell != nil
		switch {
		case isNeeded && !guard.isDialed:
			g.dialGuard(guard)
		case !isNeeded && guard.isDialed && (!guard.connected || !g.isInUse(guard)):
			g.set.known[index] = &Guard{
				Address: guard.Address, configured: guard.configured, member: guard.member, replacedAt: guard.replacedAt,
			}
			g.releaseGuard(guard)
		}
	}
}

// selectFallbacks sets Guard.isFallback. candidates are the guards that are neither fallbacks nor in the cell.
func (g *GuardClient) selectFallbacks(candidates []*Guard) {
	var fallbacks []*Guard
	usableCount := 0
	for _, guard := range g.routes.guards {
		if guard.isResponsive(g.uptime) && g.isFresh() {
			guard.usableAt = g.uptime
			usableCount++
		}
		if guard.isFallback {
			fallbacks = append(fallbacks, guard)
		}
	}
	expectedCount := 1
	if g.cell == nil {
		expectedCount = initialFallbackCount
	} else if usableCount < minUsableGuards {
		expectedCount++
	}
	slices.SortFunc(fallbacks, func(a, b *Guard) int {
		return cmp.Or(cmp.Compare(b.usableAt, a.usableAt), g.routes.compareHashes(a, b))
	})
	timeout, keptCount := max(g.set.fallbackTimeout, minFallbackTimeout), 0
	for _, guard := range fallbacks {
		switch {
		case keptCount == expectedCount:
			guard.isFallback = false
		case g.uptime-guard.usableAt >= timeout && len(candidates) > 0:
			guard.isFallback, guard.replacedAt = false, g.uptime
			g.set.fallbackTimeout = min(2*timeout, maxFallbackTimeout)
		default:
			keptCount++
			if guard.usableAt == g.uptime {
				g.set.fallbackTimeout = 0
			}
		}
	}
	for ; keptCount < expectedCount && len(candidates) > 0; keptCount++ {
		next := slices.MinFunc(candidates, func(a, b *Guard) int {
			return cmp.Or(cmp.Compare(a.replacedAt, b.replacedAt), g.routes.compareHashes(a, b))
		})
		next.isFallback, next.usableAt = true, g.uptime
		candidates = slices.DeleteFunc(candidates, func(guard *Guard) bool { return guard == next })
	}
}

// dialReplicas keeps the guards that host the shard dialed for replicaRetention, and returns the responsive ones.
func (g *GuardClient) dialReplicas(shard protocol.ShardID) (replicas []*Guard) {
	for _, guard := range g.set.known {
		if !slices.Contains(g.catalog.Shards[shard].Replicas, guard.member) {
			continue
		}
		guard.neededUntil = g.uptime + replicaRetention
		if !guard.isDialed {
			g.dialGuard(guard)
		} else if guard.isResponsive(g.uptime) {
			replicas = append(replicas, guard)
		}
	}
	return replicas
}

// sendReplicaQueries sends shardState.replicaQueries to every responsive replica.
func (g *GuardClient) sendReplicaQueries(s *shardState) {
	for queries := range slices.Chunk(s.replicaQueries, protocol.MaxBatchItems) {
		request := &protocol.RedirectRequest{Shard: s.id, Gateway: g.config.Incarnation, Queries: queries}
		for _, guard := range g.dialReplicas(s.id) {
			g.output.SendToGuard(guard, protocol.FrameRedirectRequest, request)
		}
	}
	s.replicaQueries = nil
}
