package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// catalogSilenceTimeout is the time without progress after which another guard is followed.
	catalogSilenceTimeout = 300 * time.Millisecond
	// outageSilenceTimeout replaces it once every guard was tried, because a move may cost a snapshot.
	outageSilenceTimeout = time.Second
	// snapshotTimeout replaces catalogSilenceTimeout while the catalog is stale, since a snapshot may be on its way.
	snapshotTimeout = 600 * time.Millisecond
)

// follower is the subscription to one guard's catalog.
type follower struct {
	source *Guard
	// copy is the source's catalog, which after a snapshot may be older than environment.catalog.
	// The two share their Workers only while they are the same catalog.
	copy           *catalog.Catalog
	workersVersion uint64        // of copy
	deadline       time.Duration // in uptime
	// moveCount counts the subscriptions since the last timely change.
	moveCount int
}

// IsCatalogFresh reports whether state may be used at a cluster time, which is 0 when unknown.
func IsCatalogFresh(state *catalog.Catalog, now protocol.Time) bool {
	return now != 0 && now.Sub(state.Time) < protocol.MaxCatalogAge
}

// subscribe moves the subscription to the next guard.
func (g *GuardClient) subscribe() { g.subscribeTo(g.routes.findNextGuard(g.follower.source, g.uptime)) }

func (g *GuardClient) subscribeTo(next *Guard) {
	previous := g.follower.source
	if previous != nil && previous.connected {
		g.output.SendToGuard(previous, protocol.FrameUnsubscribe, emptyPayload{})
	}
	g.follower = follower{
		source:         next,
		copy:           g.catalog,
		workersVersion: g.workersVersion,
		deadline:       g.uptime + snapshotTimeout,
		moveCount:      g.follower.moveCount + 1,
	}
	if g.isFresh() {
		g.follower.deadline = g.uptime + catalogSilenceTimeout
	}
	// A guard that may still be sending a snapshot would queue another one behind it. Its next pong ends the wait.
	if source := g.follower.source; source != nil && !g.isFresh() && !source.isResponsive(g.uptime) &&
		source.answeredPing <= source.subscribedAt {
		g.follower.source = nil
	}
	if g.follower.source != nil {
		g.follower.source.subscribedAt = g.now
		g.statistics.Subscriptions++
		g.output.SendToGuard(g.follower.source, protocol.FrameSubscribe, &protocol.Subscribe{Version: g.catalog.Version})
	}
}

func (g *GuardClient) tickFollower() {
	if g.uptime > g.follower.deadline {
		g.subscribe()
	} else if source := g.follower.source; source != nil && !source.isInCell && g.cell != nil {
		g.returnToCell()
	}
}

// returnToCell moves the subscription to a settled guard of the cell, if there is one.
func (g *GuardClient) returnToCell() {
	var best *Guard
	for _, guard := range g.routes.guards {
		if guard.isInCell && g.isSettled(guard) && (guard.subscribedAt == 0 || g.now-guard.subscribedAt >= settleTime) &&
			(best == nil || g.routes.compareHashes(guard, best) < 0) {
			best = guard
		}
	}
	if best != nil && g.isFresh() {
		g.subscribeTo(best)
	}
}

// HandleCatalog takes a snapshot or a change, whose lists it may retain.
func (g *GuardClient) HandleCatalog(now time.Duration, guard *Guard, change *catalog.Change, isSnapshot bool) {
	g.setTime(now)
	g.lastFrameAt, guard.deliveredAt = g.uptime, g.uptime
	f := &g.follower
	// Without a snapshot that outlasted snapshotTimeout, each later subscription would ask for another one.
	isNeededSnapshot := isSnapshot && change.Version > g.catalog.Version && !g.isFresh()
	if (guard != f.source && !isNeededSnapshot) || (!isSnapshot && change.Version != f.copy.Version+1) {
		return
	}
	if isSnapshot {
		f.copy, f.deadline = &catalog.Catalog{}, g.uptime+catalogSilenceTimeout
		if f.moveCount > len(g.routes.guards) {
			f.deadline = g.uptime + outageSilenceTimeout
		}
	}
	f.copy = f.copy.ApplyReusingWorkers(change)
	if change.AffectsWorkers() {
		f.workersVersion = change.Version
	}
	if f.copy.Version <= g.catalog.Version {
		return
	}
	g.workersVersion = f.workersVersion
	g.owner.adoptCatalog(f.copy)
	g.clock.AdvanceTo(now, g.catalog.Time)
	// A guard that delivers changes, but late, is left before the catalog stops being fresh.
	if clusterTime := g.clock.Now(now); clusterTime.Sub(g.catalog.Time) < catalogSilenceTimeout {
		f.deadline, f.moveCount = g.uptime+catalogSilenceTimeout, 0
	}
	if addedCount := len(g.shards) - len(g.routes.leaders); addedCount > 0 {
		g.routes.leaders = append(g.routes.leaders, make([]protocol.Leader, addedCount)...)
		g.pingAllGuards() // for the new shards' leaders
	}
	g.updateCell()
}
