package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// redirector answers for the tenants that have moved, with their next owner.
type redirector struct {
	ledger   *ledger.Ledger
	sessions *sessionTable
}

// redirectAttempt answers an attempt that another owner of its tenant must see. It logs nothing and needs no
// commit of its own: like every reply it waits for the earlier entries, the seal included, and what it states of a
// sealed owner stays true under any later leader.
func (r *redirector) redirectAttempt(to *session, attempt *protocol.Attempt, next *catalog.Owner) {
	if next == nil {
		r.sessions.addUpdate(to, attempt.Handle).State = protocol.StateUndecided
		return
	}
	update := appendZero(&to.reply.Updates) // Its request has marked the session for a reply.
	update.Handle = attempt.Handle
	update.State = protocol.StateNotFound
	update.IsRedirected = true
	update.NextShard = next.Shard
	update.Redirect = r.ledger.NewRedirect(attempt, next)
	update.Redirect.Window = attempt.Arrival.Window()
	r.ledger.AddMeterLoad(&update.Redirect, attempt.Tenant, update.Redirect.Window)
}

// redirectQuery adds a redirect to the answer to a query, if another owner may have a later ticket for its request ID.
func (r *redirector) redirectQuery(update *protocol.Update, query *protocol.Query, prior admission.Prior) {
	if isRequestIDTaken(prior) {
		return
	}
	switch route := r.ledger.FindRoute(query.Key.Tenant(), query.OwnerSequence, catalog.NoWindow, query.EmbeddedWindow); {
	case route.IsLocal:
	case route.Next == nil:
		update.State = protocol.StateUndecided
	default:
		update.IsRedirected = true
		update.NextShard = route.Next.Shard
		update.Redirect.Sequence = route.Next.Sequence
	}
}
