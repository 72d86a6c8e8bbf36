package shard

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/admission"
)

// redirectAttempt answers an attempt that another owner of its tenant must see. It logs nothing and needs no
// commit of its own: like every reply it waits for the earlier entries, the seal included, and what it states of a
// sealed owner stays true under any later leader.
func (l *Leader) redirectAttempt(to *session, attempt *protocol.Attempt, next *catalog.Owner) {
	if next == nil {
		l.sessions.addUpdate(to, attempt.Handle).State = protocol.StateUndecided
		return
	}
	update := appendZero(&to.reply.Updates) // Its request has marked the session for a reply.
	update.Handle = attempt.Handle
	update.State = protocol.StateNotFound
	update.IsRedirected = true
	update.NextShard = next.Shard
	update.Redirect = l.ledger.NewRedirect(attempt, next)
}

// redirectQuery adds a redirect to the answer to a query, if another owner may have a later ticket for its request ID.
func (l *Leader) redirectQuery(update *protocol.Update, query *protocol.Query, prior admission.Prior) {
	if prior.Open != nil || prior.Closed != nil && prior.Closed.IsTaken() {
		return
	}
	switch route := l.ledger.FindRoute(query.Key.Tenant(), query.OwnerSequence, catalog.NoWindow, query.EmbeddedWindow); {
	case route.IsLocal:
	case route.Next == nil:
		update.State = protocol.StateUndecided
	default:
		update.IsRedirected = true
		update.NextShard = route.Next.Shard
		update.Redirect.Sequence = route.Next.Sequence
	}
}

// GetSeal returns the seal for the control leader, once the shard has committed it as the source of a move.
func (l *Leader) GetSeal(committedPlansVersion uint64) protocol.Seal {
	moving := l.ledger.Ownerships.FindMoving()
	if moving == nil || committedPlansVersion < moving.PlansVersion {
		return protocol.Seal{}
	}
	if source, _ := moving.GetMove(); source.Shard != l.config.Shard || source.State != catalog.OwnerSealing {
		return protocol.Seal{}
	}
	return l.ledger.GetSeal(moving)
}

// pruneExpiredOwners prunes the request IDs of a tenant for which this shard's ownership has expired. Another shard
// may now admit those IDs again, and after later moves this one would answer for them first.
func (l *Leader) pruneExpiredOwners() {
	watermark := l.admitter.GetPruneWatermark()
	isUnpruned := func(owner catalog.Owner) bool {
		return owner.Shard == l.config.Shard && owner.State == catalog.OwnerExpired &&
			l.ledger.PruneThrough < owner.LastWindow && owner.LastWindow <= watermark
	}
	for _, ownership := range l.ledger.Ownerships {
		if slices.ContainsFunc(ownership.Owners, isUnpruned) {
			l.evictRequestIDs()
			return
		}
	}
}
