package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A request of a tenant that has moved passes its owners in order (trusted/ledger/ownership.go). The shards
// enforce that order, so the gateway's catalog only saves round trips, and may be stale.

// redirector moves undecided requests from one owner of their tenant to the next.
type redirector struct {
	*environment
	requests *requestTable
	guards   *GuardClient
	tickets  requestFinisher
}

// redirectState is a request's progress through the owners.
type redirectState struct {
	query *redirectedQuery
	// nextReplicaQueryAt is the earliest time of the next protocol.RedirectQuery.
	nextReplicaQueryAt time.Duration
}

func newRedirector(env *environment, requests *requestTable, guards *GuardClient, tickets requestFinisher) redirector {
	return redirector{env, requests, guards, tickets}
}

// redirectedQuery is what a lookup or a usage query has collected from earlier owners.
type redirectedQuery struct {
	// freed is the latest ticket that left the request ID free, on freedShard.
	freed      protocol.Update
	freedShard protocol.ShardID
	// usageShards are the tenant's shards in the order of the query. The first usageIndex of them have answered.
	usageShards []protocol.ShardID
	usageIndex  int
}

// findFirstOwner returns the first shard that the request must pass. current is its tenant's shard.
func (e *environment) findFirstOwner(request *Request, current *shardState) *shardState {
	owners := e.catalog.Ownerships.GetOwners(request.Attempt.Tenant)
	if owners == nil {
		return current
	}
	window, embedded := catalog.NoWindow, requestid.GetAttemptWindow(&request.Attempt)
	if request.Kind == KindExecute {
		window = request.Attempt.Arrival.Window()
	}
	for index := range owners {
		if owner := &owners[index]; owner.IsRequiredFor(window, embedded) {
			return e.shards[owner.Shard]
		}
	}
	return current
}

// followRedirect sends an undecided request to the shard that update names.
func (d *redirector) followRedirect(request *Request, update *protocol.Update) {
	if update.State == protocol.StateClosed && !hasLaterFreedTicket(request, update) {
		request.redirect.query = &redirectedQuery{freed: *update, freedShard: request.Shard}
	}
	request.Attempt.Redirect = update.Redirect
	d.transferRequest(request, update.NextShard)
}

// transferRequest makes an undecided request one of another shard, and sends it there.
func (d *redirector) transferRequest(request *Request, shard protocol.ShardID) {
	if int(shard) >= len(d.shards) { // The shard is newer than the catalog.
		d.tickets.finishRequest(request, EndUnavailable)
		return
	}
	source, target := request.owner, d.shards[shard]
	source.requests.remove(request)
	target.addRequest(request)
	if request.Kind != KindExecute {
		request.Status = protocol.Update{} // An earlier poll's ticket is not of this shard.
	}
	source.attempts.transferQuota(request, &target.attempts)
	restateRequest(request)
}

// hasLaterFreedTicket reports whether an earlier answer to a lookup has a later ticket than update. After a move
// back, the order of the owners is not that of their tickets.
func hasLaterFreedTicket(request *Request, update *protocol.Update) bool {
	isFreed := update.State == protocol.StateClosed && update.Outcome.FreesRequestID()
	return request.redirect.query != nil &&
		(update.State == protocol.StateNotFound || isFreed && update.Window < request.redirect.query.freed.Window)
}

// selectQueryAnswer takes the last owner's answer to a lookup, and returns that with the latest ticket.
func selectQueryAnswer(request *Request, update *protocol.Update) *protocol.Update {
	if !hasLaterFreedTicket(request, update) {
		return update
	}
	request.Shard = request.redirect.query.freedShard
	return &request.redirect.query.freed
}

// handleUsage adds one shard's bills to a usage query, and asks the next shard that has owned the tenant.
func (d *redirector) handleUsage(s *shardState, reply *protocol.UsageReply) {
	request := d.requests.find(reply.Handle)
	if request == nil || request.Kind != KindUsage || request.owner != s {
		return
	}
	request.Usage = mergeUsageRows(request.Usage, reply.Rows)
	if request.redirect.query == nil {
		request.redirect.query = &redirectedQuery{usageShards: []protocol.ShardID{s.id}}
	}
	query := request.redirect.query
	for _, shard := range reply.Shards {
		if !slices.Contains(query.usageShards, shard) {
			query.usageShards = append(query.usageShards, shard)
		}
	}
	query.usageIndex++
	if query.usageIndex == len(query.usageShards) {
		d.tickets.finishRequest(request, EndAnswered)
		return
	}
	request.timeout.startDecision(d.environment, 0)
	d.transferRequest(request, query.usageShards[query.usageIndex])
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
