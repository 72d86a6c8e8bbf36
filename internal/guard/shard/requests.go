package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// handleBatch handles the requests of a prepared batch, in order.
func (l *Leader) handleBatch(batch *Batch, hasLease bool) {
	isUsable := hasLease && l.ledger.IsLookupComplete()
	for index, request := range batch.Requests {
		l.prefetcher.prefetchRequests(batch.Requests[index:])
		if request.IsIdleCounts() {
			if isUsable {
				l.logCounts(&session{reply: protocol.ShardReply{SessionHeader: request.SessionHeader},
					decidedBelow: request.DecidedBelow}, request.Counts)
				l.outages.recordGateway()
				l.settler.wakeGateway(request.SessionHeader, request.Via)
			}
			continue
		}
		if request.Sequence == 0 || len(request.Watches)+len(request.Releases) > 0 {
			l.decider.drainBlocks() // These concern a session's holds.
		}
		from := l.sessions.acceptRequest(request, isUsable && l.shiftArrivals(request), l.step.elapsed)
		if from != nil {
			l.handleRequest(from, batch, index)
		}
	}
}

// handleRequest handles batch.Requests[index]. What frees slots comes first.
func (l *Leader) handleRequest(from *session, batch *Batch, index int) {
	request, offset := batch.Requests[index], batch.offsets[index]
	archived := batch.Archived[offset.lookup:]
	from.decidedBelow = request.DecidedBelow
	l.prefetcher.prefetchAdmissions(batch, offset.proposal, batch.offsets[index+1].proposal)
	l.settler.handleSettlements(from, request)
	for index := range request.Watches {
		l.prefetcher.prefetchWatches(request.Watches[index:])
		l.holds.handleWatch(from, &request.Watches[index], &archived[index])
	}
	for index := range request.Reports {
		prefetchOutcomes(&l.prefetcher, batch.reports[offset.report+index:], getReportTicket)
		l.reports.handleReport(from, &request.Reports[index])
	}
	for _, release := range request.Releases {
		l.holds.handleRelease(from, release)
	}
	if !l.scheduler.isOverlapping { // Each block does this.
		l.assigner.assignQueuedTickets()
	}
	l.decider.advanceBlocks()
	for index := range request.Attempts {
		l.prefetcher.prefetchAttempts(batch.attempts[offset.attempt+index:])
		l.decider.handleAttempt(from, batch, offset.attempt+index)
		l.decider.advanceBlocks()
	}
	for index, query := range request.Queries {
		isRepeated := batch.attemptKeys.mayContain(&query.Key)
		prior := l.decider.findPrior(query.Key, &archived[len(request.Watches)+index], isRepeated)
		l.queries.handleQuery(from, query, prior)
	}
	l.logCounts(from, request.Counts)
	from.synchronized = request.Synchronized
}

// logCounts omits the windows that are logged already, which a Counts repeats after protocol.NewIdleCountsHeader.
func (l *Leader) logCounts(from *session, list []protocol.Counts) {
	for _, counts := range list {
		if gateway := l.ledger.FindGateway(from.reply.Gateway); gateway != nil {
			counts.From = max(counts.From, gateway.CountedThrough+1)
		}
		l.log.selectGateway(from)
		_ = l.log.tryAppend(&record.Counts{Counts: counts}) // The ledger refuses counts that it already has.
	}
}
