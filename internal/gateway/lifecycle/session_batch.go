package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// pendingItems wait for the next batch, as do the requests of the shard's attemptQueue.
type pendingItems struct {
	watches  []protocol.Watch
	reports  []protocol.Report
	releases []protocol.Release
	counts   []protocol.Counts
}

// enqueue adds an item to a list that waits for the next batch. A closed session drops it, because open restates it.
func enqueue[T any](s *session, list *[]T, item T) {
	if s.isOpen() {
		*list = append(*list, item)
		s.scheduleFlush()
	}
}

func (s *session) queueWatch(watch protocol.Watch) { enqueue(s, &s.pending.watches, watch) }

func (s *session) queueReport(report *protocol.Report) { enqueue(s, &s.pending.reports, *report) }

func (s *session) queueRelease(release protocol.Release) { enqueue(s, &s.pending.releases, release) }

// withdrawRelease removes the unsent Releases of an attempt.
func (s *session) withdrawRelease(handle uint64) {
	s.pending.releases = slices.DeleteFunc(s.pending.releases,
		func(release protocol.Release) bool { return release.Handle == handle })
}

func (s *session) queueCounts(counts protocol.Counts) { enqueue(s, &s.pending.counts, counts) }

func (s *session) addTimedReport(timing *Timing) {
	s.timedReports = append(s.timedReports, timing)
	if guard := s.shard.route.getGuard(); guard != nil {
		timing.GuardAddress = guard.Address
	}
}

func (s *session) hasSendableItems() bool {
	p := &s.pending
	return len(p.watches)+len(p.reports)+len(p.releases)+len(p.counts) > 0 || s.shard.attempts.hasSendableItems()
}

func (s *session) scheduleFlush() { s.set.hasPendingItems = true }

// scheduleSendableItems schedules a flush if the session has items that it may send now.
func (s *session) scheduleSendableItems() {
	s.set.hasPendingItems = s.set.hasPendingItems || s.hasSendableItems()
}

// scheduleBatch makes the next Advance send a batch, even an empty one.
func (s *session) scheduleBatch() {
	s.needsBatch = true
	s.scheduleFlush()
	s.set.advanceFlush()
}

// needsHeartbeat reports whether the session's heartbeat is due within lead.
func (s *session) needsHeartbeat(lead time.Duration) bool {
	interval := protocol.SessionHeartbeatInterval - lightTickInterval
	if s.shard.requests.isEmpty() && (!s.shard.settlements.hasUncommitted() || !s.refusesRequests) && s.synchronized &&
		!s.isStalled() {
		interval = idleHeartbeatInterval - lightTickInterval
	}
	return s.isOpen() && s.now+lead-s.lastSentAt >= interval && s.isNeeded()
}

// takeItems removes up to *room items from the front of list. They are valid until the next append.
func takeItems[T any](list *[]T, room *int) []T {
	count := min(len(*list), *room)
	taken := (*list)[:count]
	*room -= count
	if count == len(*list) {
		*list = (*list)[:0]
	} else {
		*list = (*list)[count:]
	}
	return taken
}

func (s *session) sendBatch() {
	batch, shard := &s.set.batch, s.shard
	batch.SessionHeader = protocol.SessionHeader{
		Shard:      shard.id,
		Gateway:    s.config.Incarnation,
		Generation: s.generation,
		Sequence:   s.sentCount,
	}
	batch.DecidedBelow = s.set.requests.findLowestUndecided()
	used := s.addItemsToBatch(batch)
	s.synchronized = s.synchronized ||
		!s.hasSendableItems() && shard.restatement.isComplete() && shard.attempts.isRestated()
	s.needsBatch, s.isRelayed = false, s.set.guards.isRelayed(shard)
	batch.Synchronized, batch.IsRelayed = s.synchronized, s.isRelayed
	batch.Host = s.config.Host
	batch.Delay, batch.Pressure = s.set.load.getLoad()
	batch.RoundTrip, batch.QueueDelay = shard.batches.getRoundTrip(), s.getQueueDelay()
	s.output.SendToGuard(shard.route.getGuard(), protocol.FrameShardRequest, batch)
	s.sentCount, s.lastSentAt = s.sentCount+1, s.now
	shard.attempts.useCredit(used)
	shard.batches.add(s.environment, batch, shard.settlements.getLastBatchCount(), used,
		shard.congestion.addBatch(len(batch.Attempts)))
	s.statistics.Batches++
}

// addItemsToBatch moves up to protocol.MaxBatchItems waiting items to batch, and returns the credit that they use.
func (s *session) addItemsToBatch(batch *protocol.ShardRequest) creditUse {
	pending, room := &s.pending, protocol.MaxBatchItems
	batch.Watches = takeItems(&pending.watches, &room)
	batch.Reports = takeItems(&pending.reports, &room)
	for _, timing := range s.timedReports {
		timing.recordReportSent(s.now)
	}
	clear(s.timedReports)
	s.timedReports = s.timedReports[:0]
	batch.Releases = takeItems(&pending.releases, &room)
	s.shard.settlements.addToBatch(batch, &room)
	s.shard.settlements.echoBarrier(batch, &room, &s.shard.requests)
	used := s.shard.attempts.addToBatch(batch, &room)
	count := 0
	for ; count < len(pending.counts) && len(pending.counts[count].Shed) < room; count++ {
		room -= 1 + len(pending.counts[count].Shed)
	}
	batch.Counts = takeItems(&pending.counts, &count)
	s.shard.counter.coverIdleWindows(batch.Counts)
	return used
}

// getQueueDelay returns ShardRequest.QueueDelay.
func (s *session) getQueueDelay() time.Duration {
	if delay := s.shard.batches.getDelay(s.uptime); delay > 0 {
		return max(delay-s.shard.route.getNetworkDelay(), time.Microsecond)
	}
	return 0
}
