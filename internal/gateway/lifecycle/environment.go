package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// environment is the state that a Machine shares with its GuardClient and WorkerClient.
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
	// lastPause is the latest time for which this process did not run for at least minRecordedPause.
	lastPause timeSpan
	// outputDelay is Machine.GetOutputDelay.
	outputDelay time.Duration

	catalog *catalog.Catalog
	// workersVersion is the version of the last change of catalog.Workers.
	workersVersion uint64
	// guardFrameAt is the uptime of the last reply, pong or catalog from any guard.
	guardFrameAt time.Duration
	sessions     []*session // by shard
	// cellSession is the element of sessions for the gateway's cell, or nil. The first was set at the uptime cellFoundAt.
	cellSession *session
	cellFoundAt time.Duration
	// uncountedAfterCatalog keeps the windows of RecordUncounted until the catalog has passed them,
	// for the shards that it may lack.
	uncountedAfterCatalog protocol.WindowSpan
}

func (e *environment) setTime(now time.Duration) {
	elapsed := now - e.now
	runningTime := min(elapsed, max(e.nextTick-e.now, lightTickInterval)+maxTickLateness)
	e.uptime += runningTime
	if elapsed-runningTime >= minRecordedPause {
		e.lastPause = timeSpan{e.now, now}
	}
	e.now = now
}

func (e *environment) isFresh() bool { return IsCatalogFresh(e.catalog, e.clock.Now(e.now)) }
