package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A leader's packet rate must not grow with the gateways. So at most maxDirectSessions send straight to it, and the
// others share the packets of relays. A direct route is worth its packets only for a session that is much busier than
// those that can have none. journal/relays.md has the measurements.

const (
	maxDirectSessions = 128
	// The leader's budgets over all gateways: packets load its network interface, and batches its processors.
	maxPacketsPerSecond = 40_000
	maxBatchesPerSecond = 160_000
	// A session becomes direct at directLoadRatio times the load of the busiest one that cannot, and stays so down to
	// half of that, because each move restates its requests.
	directLoadRatio = 4
	// minReferenceLoad is the least load that a session is compared with. Smaller counts are mostly noise.
	minReferenceLoad = 100
	// loadHalfLife is the time between two reviews of the routes. It makes sessionLoad.itemCount about a second's items.
	loadHalfLife = 500 * time.Millisecond
)

// sessionLoad outlives a session's epochs, since a move starts a new one.
type sessionLoad struct {
	// itemCount has the attempts and reports. It is halved every loadHalfLife.
	itemCount  int
	needsRelay bool
}

// reviewRoutes chooses the sessions that need a relay.
func (t *sessionTable) reviewRoutes(elapsed time.Duration) {
	if elapsed < t.nextRouteReview {
		return
	}
	t.nextRouteReview = elapsed + loadHalfLife
	minDirectLoad := directLoadRatio * t.getReferenceLoad()
	for _, current := range t.ordered {
		load := &current.load
		load.needsRelay = load.itemCount < minDirectLoad/2 || load.needsRelay && load.itemCount < minDirectLoad
		load.itemCount /= 2
	}
}

// getReferenceLoad returns the load of the busiest session that cannot be direct, or 0 if all can.
func (t *sessionTable) getReferenceLoad() int {
	if len(t.ordered) <= maxDirectSessions {
		return 0
	}
	loads := make([]int, len(t.ordered))
	for index, current := range t.ordered {
		loads[index] = current.load.itemCount
	}
	slices.Sort(loads)
	return max(loads[len(loads)-1-maxDirectSessions], minReferenceLoad)
}

// getFanIn divides the leader's budgets among the sessions.
func (t *sessionTable) getFanIn(to *session) protocol.FanIn {
	getInterval := func(sessionCount, budget int) time.Duration {
		return min(time.Duration(sessionCount)*time.Second/time.Duration(budget), protocol.SessionHeartbeatInterval/2)
	}
	count := len(t.ordered)
	return protocol.FanIn{
		NeedsRelay: to.load.needsRelay,
		FlushInterval: max(
			getInterval(min(count, maxDirectSessions), maxPacketsPerSecond),
			getInterval(count, maxBatchesPerSecond),
		),
		RetryInterval: getInterval(count, maxPacketsPerSecond),
	}
}
