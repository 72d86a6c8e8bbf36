package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// MaxCatalogAge is the age up to which a catalog is fresh. An older one admits
	// and refuses nothing, which bounds how long a revoked key still works.
	MaxCatalogAge = time.Second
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
	// copy is the source's catalog, which after a snapshot may be older than Machine.catalog.
	copy     *catalog.Catalog
	deadline time.Duration // in uptime
	// moveCount counts the subscriptions since the last timely change.
	moveCount int
}

// IsCatalogFresh reports whether state may be used at a cluster time, which is 0 when unknown.
func IsCatalogFresh(state *catalog.Catalog, now protocol.Time) bool {
	return now != 0 && now.Sub(state.Time) < MaxCatalogAge
}

func (m *Machine) isFresh() bool { return IsCatalogFresh(m.catalog, m.clock.Now(m.now)) }

// subscribe moves the subscription to the next guard.
func (m *Machine) subscribe() {
	previous := m.follower.source
	if previous != nil && previous.connected {
		m.output.SendToGuard(previous, protocol.FrameUnsubscribe, emptyPayload{})
	}
	m.follower = follower{
		source:    m.routes.findNextGuard(previous, m.uptime),
		copy:      m.catalog,
		deadline:  m.uptime + snapshotTimeout,
		moveCount: m.follower.moveCount + 1,
	}
	if m.isFresh() {
		m.follower.deadline = m.uptime + catalogSilenceTimeout
	}
	if m.follower.source != nil {
		m.statistics.Subscriptions++
		m.output.SendToGuard(m.follower.source, protocol.FrameSubscribe, &protocol.Subscribe{Version: m.catalog.Version})
	}
}

func (m *Machine) tickFollower() {
	if m.uptime > m.follower.deadline {
		m.subscribe()
	}
}

// HandleCatalog takes a snapshot or a change, whose lists it may retain.
func (m *Machine) HandleCatalog(now time.Duration, guard *Guard, change *catalog.Change, isSnapshot bool) {
	m.setTime(now)
	f := &m.follower
	if guard != f.source || (!isSnapshot && change.Version != f.copy.Version+1) {
		return
	}
	if isSnapshot {
		f.copy, f.deadline = &catalog.Catalog{}, m.uptime+catalogSilenceTimeout
		if f.moveCount > len(m.routes.guards) {
			f.deadline = m.uptime + outageSilenceTimeout
		}
	}
	f.copy = f.copy.Apply(change)
	if f.copy.Version <= m.catalog.Version {
		return
	}
	if f.copy.PlansVersion != m.catalog.PlansVersion {
		m.targetDelay = getTargetDelay(f.copy.Plans.GetLatest())
	}
	m.catalog = f.copy
	m.clock.AdvanceTo(now, m.catalog.Time)
	// A guard that delivers changes, but late, is left before the catalog stops being fresh.
	if clusterTime := m.clock.Now(now); clusterTime.Sub(m.catalog.Time) < catalogSilenceTimeout {
		f.deadline, f.moveCount = m.uptime+catalogSilenceTimeout, 0
	}
	if len(m.sessions) < len(m.catalog.Shards) {
		for shard := len(m.sessions); shard < len(m.catalog.Shards); shard++ {
			m.sessions = append(m.sessions, newSession(protocol.ShardID(shard)))
			m.routes.leaders = append(m.routes.leaders, protocol.Leader{})
		}
		m.pingAllGuards() // for the new shards' leaders
	}
	m.reconcileMembers()
	m.nextTick = min(m.nextTick, now) // requests may be waiting for this catalog
}
