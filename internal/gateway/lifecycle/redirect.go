package lifecycle

import (
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A request of a tenant that has moved passes its owners in order (trusted/ledger/ownership.go). The shards
// enforce that order, so the gateway's catalog only saves round trips, and may be stale.

// redirectedQuery is what a lookup or a usage query has collected from earlier owners.
type redirectedQuery struct {
	// freed is the latest ticket that left the request ID free, on freedShard.
	freed      protocol.Update
	freedShard protocol.ShardID
	// usageShards are the tenant's shards in the order of the query. The first usageIndex of them have answered.
	usageShards []protocol.ShardID
	usageIndex  int
}

// findFirstSession returns the session of the first owner that the request must pass.
func (m *Machine) findFirstSession(request *Request) *session {
	owners := m.catalog.Ownerships.GetOwners(request.Attempt.Tenant)
	if owners == nil {
		return request.countingSession
	}
	window, embedded := catalog.NoWindow, requestid.GetAttemptWindow(&request.Attempt)
	if request.Kind == KindExecute {
		window = request.Attempt.Arrival.Window()
	}
	for index := range owners {
		if owner := &owners[index]; owner.IsRequiredFor(window, embedded) {
			return m.sessions[owner.Shard]
		}
	}
	return request.countingSession
}

// followRedirect sends an undecided request to the shard that update names.
func (m *Machine) followRedirect(request *Request, update *protocol.Update) {
	if update.State == protocol.StateClosed && !request.hasLaterFreedTicket(update) {
		request.redirected = &redirectedQuery{freed: *update, freedShard: request.Shard}
	}
	request.Attempt.Redirect = update.Redirect
	m.transferRequest(request, update.NextShard)
}

// transferRequest makes an undecided request one of another shard's session, and sends it there.
func (m *Machine) transferRequest(request *Request, shard protocol.ShardID) {
	if int(shard) >= len(m.sessions) { // The shard is newer than the catalog.
		m.finishRequest(request, EndUnavailable)
		return
	}
	source, target := request.session, m.sessions[shard]
	source.removeRequest(request)
	m.wakeSession(target)
	target.appendRequest(request)
	request.Shard = shard
	if request.Kind != KindExecute {
		request.Status = protocol.Update{} // An earlier poll's ticket is not of this shard.
	}
	switch request.quota {
	case &source.attemptQuota:
		request.releaseQuota()
		target.attemptQuota.addRequest(request, math.MaxInt)
	case &source.lookupQuota:
		request.releaseQuota()
		target.lookupQuota.addRequest(request, math.MaxInt)
	}
	m.restateRequest(request)
}

// hasLaterFreedTicket reports whether an earlier answer to a lookup has a later ticket than update. After a move
// back, the order of the owners is not that of their tickets.
func (r *Request) hasLaterFreedTicket(update *protocol.Update) bool {
	isFreed := update.State == protocol.StateClosed && update.Outcome.FreesRequestID()
	return r.redirected != nil &&
		(update.State == protocol.StateNotFound || isFreed && update.Window < r.redirected.freed.Window)
}

// selectQueryAnswer takes the last owner's answer to a lookup, and returns that with the latest ticket.
func (r *Request) selectQueryAnswer(update *protocol.Update) *protocol.Update {
	if !r.hasLaterFreedTicket(update) {
		return update
	}
	r.Shard = r.redirected.freedShard
	return &r.redirected.freed
}

// handleUsage adds one shard's bills to a usage query, and asks the next shard that has owned the tenant.
func (m *Machine) handleUsage(s *session, reply *protocol.UsageReply) {
	request := m.FindRequest(reply.Handle)
	if request == nil || request.Kind != KindUsage || request.session != s {
		return
	}
	request.Usage = mergeUsageRows(request.Usage, reply.Rows)
	if request.redirected == nil {
		request.redirected = &redirectedQuery{usageShards: []protocol.ShardID{s.shard}}
	}
	query := request.redirected
	for _, shard := range reply.Shards {
		if !slices.Contains(query.usageShards, shard) {
			query.usageShards = append(query.usageShards, shard)
		}
	}
	query.usageIndex++
	if query.usageIndex == len(query.usageShards) {
		m.finishRequest(request, EndAnswered)
		return
	}
	m.setDecisionDeadline(request, 0)
	m.transferRequest(request, query.usageShards[query.usageIndex])
}

// mergeUsageRows adds rows to sums, which is in order of model and class.
func mergeUsageRows(sums, rows []protocol.UsageRow) []protocol.UsageRow {
	for _, row := range rows {
		index, found := slices.BinarySearchFunc(sums, row, protocol.CompareUsageRows)
		if found {
			sums[index].Usage.Merge(row.Usage)
		} else {
			sums = slices.Insert(sums, index, row)
		}
	}
	return sums
}
