package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// queryHandler answers the queries for a request's status, its cancellation and a tenant's usage.
type queryHandler struct {
	step       *stepState
	ledger     *ledger.Ledger
	admitter   *admission.Admitter
	log        *logWriter
	sessions   *sessionTable
	tickets    *ticketTable
	notifier   *notifier
	reviewer   *reviewer
	redirector *redirector
	settler    *settler
}

func (h *queryHandler) handleQuery(from *session, query protocol.Query, prior admission.Prior) {
	if query.Kind == protocol.QueryUsage {
		h.replyUsage(from, query)
		return
	}
	if query.Kind == protocol.QueryCancel && prior.Open != nil {
		open := h.tickets.get(prior.Index)
		open.requestCancellation(protocol.StopCancel)
		if !prior.Open.IsCancelRequested {
			h.log.append(&record.Cancel{Ticket: prior.Open.ID})
		}
		h.reviewer.reviewTicket(open)
		prior = h.admitter.FindPrior(query.Key, &noEntry)
	}
	update := h.sessions.addUpdate(from, query.Handle)
	switch {
	case prior.Open != nil:
		h.notifier.describeOpen(update, h.tickets.get(prior.Index))
	case prior.Closed != nil:
		isRead := !query.IsStatusOnly && !prior.Closed.Stream // A lookup returns no stream.
		h.settler.describeClosed(update, prior.Closed, isRead)
	default:
		update.State = protocol.StateNotFound
	}
	h.redirector.redirectQuery(update, &query, prior)
	if !update.IsRedirected && h.mayUnmergedShardHaveLatestTicket(&query, prior) {
		*update = protocol.Update{Handle: query.Handle, State: protocol.StateUndecided}
	}
}

func (h *queryHandler) mayUnmergedShardHaveLatestTicket(query *protocol.Query, prior admission.Prior) bool {
	current := h.step.catalog
	// An unmerged shard has issued no ticket in the current epoch.
	isOfCurrentEpoch := prior.Closed != nil && uint64(prior.Closed.Ticket) > current.Restore.Epoch.GetBase()
	return !isRequestIDTaken(prior) && !isOfCurrentEpoch &&
		current.MayUnmergedShardHaveRequestID(query.Key.Tenant(), query.EmbeddedWindow, h.step.now)
}

func (h *queryHandler) replyUsage(to *session, query protocol.Query) {
	if h.step.catalog.MayUnmergedShardHaveTenant(query.Key.Tenant()) {
		h.sessions.addUpdate(to, query.Handle).State = protocol.StateUndecided
		return
	}
	owners := h.ledger.Ownerships.GetOwners(query.Key.Tenant())
	reply := protocol.UsageReply{Handle: query.Handle, Shards: catalog.ListShards(owners)}
	for _, account := range h.ledger.ListTenantAccounts(query.Key.Tenant()) {
		for class, usage := range account.Usage {
			if usage != (protocol.Usage{}) {
				reply.Rows = append(reply.Rows, protocol.UsageRow{Model: account.Model, Class: protocol.Class(class), Usage: usage})
			}
		}
	}
	to.reply.Usage, h.log.needsCommit = append(to.reply.Usage, reply), true
}
