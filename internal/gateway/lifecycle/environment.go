package lifecycle

import (
	"iter"
	"time"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// environment is the state that all parts of a Machine read: the time, the catalog and the shards.
type environment struct {
	config     Config
	output     Output
	clock      clock.Clock
	statistics Statistics

	now time.Duration
	// uptime is the time during which this process ran. Failure detection uses it,
	// so that a pause or a busy processor here is not blamed on a peer.
	uptime   time.Duration
	nextTick time.Duration
	pauses   pauseHistory
	// outputDelay and handshakeDelay are the last arguments of Machine.SetOutputDelay and Machine.SetHandshakeDelay.
	outputDelay, handshakeDelay time.Duration
	// isStopping is set by Machine.Stop, and refusesRequests also by Machine.RefuseRequests.
	isStopping, refusesRequests bool

	catalog *catalog.Catalog
	// workersVersion is the version of the last change of catalog.Workers.
	workersVersion uint64
	shards         []*shardState // by ID
	// cell is the element of shards for the gateway's cell, or nil.
	cell *shardState
}

// timeSpan is an inclusive range of monotonic times.
type timeSpan struct{ first, last time.Duration }

func (e *environment) setTime(now time.Duration) {
	elapsed := now - e.now
	runningTime := min(elapsed, max(e.nextTick-e.now, lightTickInterval)+maxTickLateness)
	e.uptime += runningTime
	if elapsed-runningTime >= minRecordedPause && e.now != 0 { // The time before the first call is no pause.
		e.pauses.addPause(timeSpan{e.now, now})
	}
	e.now = now
}

// scheduleTick makes the next tick run no later than at.
func (e *environment) scheduleTick(at time.Duration) { e.nextTick = min(e.nextTick, at) }

// getClusterTime returns 0 until the clock is synchronized.
func (e *environment) getClusterTime() protocol.Time { return e.clock.Now(e.now) }

func (e *environment) isFresh() bool { return IsCatalogFresh(e.catalog, e.getClusterTime()) }

// findShard returns the shard that owns the tenant, or nil.
func (e *environment) findShard(id protocol.TenantID) *shardState {
	if tenant := e.catalog.GetTenant(id); tenant != nil && int(tenant.Shard) < len(e.shards) {
		return e.shards[tenant.Shard]
	}
	return nil
}

// ListStreams yields the admitted streams whose clients are connected, and which arrived at least minAge ago.
// Its cost does not depend on the count of younger requests.
func (e *environment) ListStreams(minAge time.Duration) iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		for _, s := range e.shards {
			for request := range s.requests.all {
				if e.now-request.ReceivedAt < minAge {
					break
				}
				isOpenStream := request.Kind == KindExecute && request.Attempt.Stream && request.phase >= phaseHolding
				if isOpenStream && !request.client.isAbandoned() && !yield(request) {
					return
				}
			}
		}
	}
}
