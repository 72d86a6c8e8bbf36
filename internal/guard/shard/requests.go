package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/admission"
)

// handleBatch handles the requests of a prepared batch, in order.
func (l *Leader) handleBatch(batch *Batch) {
	isUsable := l.hasLease && l.ledger.IsLookupComplete()
	for index, request := range batch.Requests {
		l.prefetchRequests(batch.Requests[index:])
		from := l.sessions.acceptRequest(request, isUsable, l.elapsed)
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
	l.prefetchAdmissions(batch, offset.proposal, batch.offsets[index+1].proposal)
	for index := range request.Watches {
		l.prefetchWatches(request.Watches[index:])
		l.handleWatch(from, &request.Watches[index], &archived[index])
	}
	for index := range request.Reports {
		prefetchOutcomes(l, batch.reports[offset.report+index:], getReportTicket)
		l.handleReport(from, &request.Reports[index])
	}
	for _, release := range request.Releases {
		l.handleRelease(from, release)
	}
	l.assignQueuedTickets()
	for index := range request.Attempts {
		l.prefetchAttempts(batch.attempts[offset.attempt+index:])
		l.handleAttempt(from, batch, offset.attempt+index)
	}
	for index, query := range request.Queries {
		l.handleQuery(from, query, l.admitter.FindPrior(query.Key, &archived[len(request.Watches)+index]))
	}
	for _, counts := range request.Counts {
		l.log.selectGateway(from)
		_ = l.log.tryAppend(&record.Counts{Counts: counts}) // The ledger refuses counts that it already has.
	}
	from.synchronized = request.Synchronized
}

func (l *Leader) handleQuery(from *session, query protocol.Query, prior admission.Prior) {
	if query.Kind == protocol.QueryUsage {
		l.replyUsage(from, query)
		return
	}
	if query.Kind == protocol.QueryCancel && prior.Open != nil {
		open := l.tickets.get(prior.Index)
		l.cancelTicket(open, protocol.StopCancel)
		l.reviewTicket(open)
		prior = l.admitter.FindPrior(query.Key, &noEntry)
	}
	update := l.sessions.addUpdate(from, query.Handle)
	switch {
	case prior.Open != nil:
		l.describeOpen(update, l.tickets.get(prior.Index))
	case prior.Closed != nil:
		describeClosed(update, prior.Closed)
	default:
		update.State = protocol.StateNotFound
	}
	l.redirectQuery(update, &query, prior)
}

func (l *Leader) replyUsage(to *session, query protocol.Query) {
	owners := l.ledger.Ownerships.GetOwners(query.Key.Tenant())
	reply := protocol.UsageReply{Handle: query.Handle, Shards: catalog.ListShards(owners)}
	for _, model := range l.catalog.Models {
		if account, found := l.ledger.FindAccount(query.Key.Tenant(), model.ID); found {
			for class, usage := range l.ledger.GetAccounts()[account].Usage {
				if usage.Requests > 0 {
					reply.Rows = append(reply.Rows, protocol.UsageRow{Model: model.ID, Class: protocol.Class(class), Usage: usage})
				}
			}
		}
	}
	to.reply.Usage, l.log.needsCommit = append(to.reply.Usage, reply), true
}
