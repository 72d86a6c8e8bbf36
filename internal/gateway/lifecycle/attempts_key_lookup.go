package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A request with an Idempotency-Key may be the retry of an admitted one, and only the leader knows. So where the
// gateway would shed it, it first sends a Query under the request's Handle. That costs the leader a lookup, but no log
// record, learner call or scheduling. The request is shed if its ID is free, and otherwise follows as an Attempt.

// minLookupQuota lookups may wait at any credit: the least one answers them in 16 round trips.
const minLookupQuota = 16 * (minLookupLimit + lookupsPerCredit)

type lookupState uint8

const (
	lookupNone    lookupState = iota
	lookupPending             // the request is sent as a Query
	lookupFound               // the request ID is taken, and the request is sent as an Attempt
)

// IsKeyUnchecked reports whether the request ends without the leader's word on its client's request ID,
// which may so have a ticket.
func (r *Request) IsKeyUnchecked() bool {
	isKeyFree := r.isKeyLookup() && r.EndReason == EndShed
	return len(r.Attempt.RequestID) > 0 && !r.Attempt.GeneratedID && r.Status.Decision == 0 && !isKeyFree
}

// startKeyLookup makes a request that would be shed a lookup, and reports whether it did.
func (q *attemptQueue) startKeyLookup(request *Request) bool {
	if request.Attempt.GeneratedID || !q.lookupQuota.addRequest(request, q.getLookupQuotaLimit(request)) {
		return false
	}
	request.admission.queue.lookup = lookupPending
	return true
}

// hasLookupBacklog reports whether key lookups wait for the credit of a leader that answers.
func (q *attemptQueue) hasLookupBacklog() bool {
	return len(q.lookups) > q.credit.getLookupRoom(len(q.bestEffort)) && !q.shard.session.isStalled()
}

// hasStandingLookupBacklog reports whether lookups have waited for credit for getCreditWait, without as long a gap.
// A shorter backlog is that of a burst or of a new leader, whose credit is still growing.
func (q *attemptQueue) hasStandingLookupBacklog() bool {
	wait := q.getCreditWait()
	return q.lookupBacklog.last-q.lookupBacklog.first >= wait && q.uptime-q.lookupBacklog.last <= wait
}

// shedStaleLookups sheds the requests whose lookups would time out behind a backlog.
func (q *attemptQueue) shedStaleLookups() {
	if !q.hasLookupBacklog() {
		return
	}
	wait, wasStanding := q.getCreditWait(), q.hasStandingLookupBacklog()
	if q.uptime-q.lookupBacklog.last > wait {
		q.lookupBacklog.first = q.uptime
	}
	q.lookupBacklog.last = q.uptime
	waiting := slices.DeleteFunc(q.lookups, func(request *Request) bool {
		return !request.isUndecidedIn(q.shard)
	})
	if !wasStanding && q.hasStandingLookupBacklog() { // The limit now applies, also to those that began without it.
		for _, request := range waiting {
			if request.isKeyLookup() {
				request.releaseQuota()
			}
		}
	}
	// Without a standing backlog, an old lookup has waited for an outage, and its answer is guard_unavailable.
	isBacklogAtFault := q.hasStandingLookupBacklog()
	q.lookups = slices.DeleteFunc(waiting, func(request *Request) bool {
		isStale := isBacklogAtFault && request.timeout.getTimeLeft(q.now) <= wait
		entry := &request.admission.queue
		if entry.lookup == lookupFound || !isStale && (entry.isInQuota() || q.startKeyLookup(request)) {
			return false
		}
		entry.lookup = lookupNone // Its key stays unchecked.
		q.tickets.finishRequest(request, EndShed)
		return true
	})
}

// getLookupQuotaLimit returns, under a standing backlog, the count of lookups that the credit lets the leader answer in
// half of DecisionTimeout, or in half of the time that a late request has left. They are sent in order, so behind a
// longer queue every tenant's would time out.
func (q *attemptQueue) getLookupQuotaLimit(request *Request) int {
	if !q.hasStandingLookupBacklog() {
		return maxQuota
	}
	timeout := q.config.DecisionTimeout
	if timeLeft := request.timeout.getTimeLeft(q.now); timeLeft < timeout/2 && q.hasLookupBacklog() {
		timeout = timeLeft
	}
	roundTrip := q.shard.batches.getLowerRoundTrip()
	roundTripCount := timeout / 2 / max(roundTrip+q.shard.session.getFlushInterval(), time.Microsecond)
	limit := q.credit.getLookupLimit(len(q.bestEffort)) * max(int(roundTripCount), 1)
	// The credit can double, if the round trip is no queue.
	return min(max(limit, 2*q.credit.granted, minLookupQuota), maxQuota)
}

// handleKeyLookup takes the answer to a key lookup. The request stays in the lookup quota until its decision, so that
// the quota also bounds a flood of duplicates.
func (q *attemptQueue) handleKeyLookup(request *Request, update *protocol.Update, version codec.ClusterVersion) {
	// An open ticket may free its key before the Attempt arrives. For one without a model, a leader of cluster version 0
	// then logs a refusal that the client never gets.
	mayAttach := request.Refusal == EndAnswered || version >= 1
	if isOpen(update.State) && mayAttach || update.State == protocol.StateClosed && !update.Outcome.FreesRequestID() {
		request.admission.queue.lookup = lookupFound
		request.Attempt.Redirect = protocol.Redirect{} // That of a query has no window counts.
		restateRequest(request)
		return
	}
	q.tickets.finishRequest(request, cmp.Or(request.Refusal, EndShed))
}

var queryKinds = [...]protocol.QueryKind{
	KindExecute: protocol.QueryLookup,
	KindLookup:  protocol.QueryLookup,
	KindCancel:  protocol.QueryCancel,
	KindUsage:   protocol.QueryUsage,
}

// newQuery returns the Query of a request, which for KindExecute is the lookup of its key.
func newQuery(request *Request) protocol.Query {
	return protocol.Query{
		Handle:         request.Attempt.Handle,
		Kind:           queryKinds[request.Kind],
		Key:            request.getKey(),
		EmbeddedWindow: requestid.GetAttemptWindow(&request.Attempt),
		OwnerSequence:  request.Attempt.Redirect.Sequence,
		IsStatusOnly:   request.Async || request.Kind == KindExecute,
	}
}
