package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// While the leader of a tenant's former shard does not answer, any of that shard's replicas can redirect a request.

// replicaQueryInterval is the time between two protocol.RedirectQuery for one request.
const replicaQueryInterval = 100 * time.Millisecond

func newRedirectQuery(request *Request) protocol.RedirectQuery {
	query := protocol.RedirectQuery{
		Handle:         request.Attempt.Handle,
		Key:            request.getKey(),
		EmbeddedWindow: requestid.GetAttemptWindow(&request.Attempt),
		Redirect:       request.Attempt.Redirect,
	}
	if request.Kind == KindExecute && !request.isKeyLookup() {
		query.Model, query.Arrival = request.Attempt.Model, request.Attempt.Arrival
	}
	return query
}

// queueReplicaQuery adds the request to the next sendReplicaQueries, if it waits for such a leader.
func (d *redirector) queueReplicaQuery(request *Request) {
	s := request.owner
	if (!s.session.isOpen() || s.session.isStalled()) && request.phase == phaseUndecided && request.Kind != KindUsage &&
		d.now >= request.redirect.nextReplicaQueryAt && d.catalog.Ownerships.IsFormerOwner(request.Attempt.Tenant, s.id) &&
		len(d.guards.dialReplicas(s.id)) > 0 {
		request.redirect.nextReplicaQueryAt = d.now + replicaQueryInterval
		s.replicaQueries = append(s.replicaQueries, newRedirectQuery(request))
	}
}

func (d *redirector) handleReplicaReply(reply *protocol.RedirectReply) {
	for _, answer := range reply.Answers {
		request := d.requests.find(answer.Query.Handle)
		if request != nil && request.phase == phaseUndecided && request.owner.id == reply.Shard &&
			newRedirectQuery(request) == answer.Query {
			request.Attempt.Redirect, request.redirect.nextReplicaQueryAt = answer.Redirect, 0
			d.transferRequest(request, answer.NextShard)
		}
	}
}
