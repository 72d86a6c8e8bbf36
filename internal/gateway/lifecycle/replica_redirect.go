package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// While the leader of a tenant's former shard does not answer, any of that shard's replicas can redirect a request.

// replicaQueryInterval is the time between two protocol.RedirectQuery for one request.
const replicaQueryInterval = 100 * time.Millisecond

func (r *Request) newRedirectQuery() protocol.RedirectQuery {
	query := protocol.RedirectQuery{
		Handle:         r.Attempt.Handle,
		Key:            r.getKey(),
		EmbeddedWindow: requestid.GetAttemptWindow(&r.Attempt),
		Redirect:       r.Attempt.Redirect,
	}
	if r.Kind == KindExecute && r.lookup != lookupPending {
		query.Model, query.Arrival = r.Attempt.Model, r.Attempt.Arrival
	}
	return query
}

// queueReplicaQuery adds the request to the next sendReplicaQueries, if it waits for such a leader.
func (m *Machine) queueReplicaQuery(request *Request) {
	s := request.session
	if (!s.open || s.isStalled()) && request.phase == phaseUndecided && request.Kind != KindUsage &&
		m.now >= request.nextReplicaQueryAt && m.catalog.Ownerships.IsFormerOwner(request.Attempt.Tenant, s.shard) &&
		len(m.Guards.listReplicas(s.shard)) > 0 {
		request.nextReplicaQueryAt = m.now + replicaQueryInterval
		s.replicaQueries = append(s.replicaQueries, request.newRedirectQuery())
	}
}

func (m *Machine) sendReplicaQueries(s *session) {
	for queries := range slices.Chunk(s.replicaQueries, protocol.MaxBatchItems) {
		request := &protocol.RedirectRequest{Shard: s.shard, Gateway: m.config.Incarnation, Queries: queries}
		for _, guard := range m.Guards.listReplicas(s.shard) {
			m.output.SendToGuard(guard, protocol.FrameRedirectRequest, request)
		}
	}
	s.replicaQueries = nil
}

// HandleRedirectReply takes a replica's redirects. One that the leader or another replica has preceded is ignored.
func (m *Machine) HandleRedirectReply(now time.Duration, reply *protocol.RedirectReply) {
	m.setTime(now)
	for _, answer := range reply.Answers {
		request := m.FindRequest(answer.Query.Handle)
		if request != nil && request.phase == phaseUndecided && request.session.shard == reply.Shard &&
			request.newRedirectQuery() == answer.Query {
			request.Attempt.Redirect, request.nextReplicaQueryAt = answer.Redirect, 0
			m.transferRequest(request, answer.NextShard)
		}
	}
}
