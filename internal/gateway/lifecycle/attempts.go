package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// attemptQueue has a shard's undecided requests until a batch takes them. They are held by pointer, so that one that
// ends meanwhile is not sent.
type attemptQueue struct {
	*environment
	shard   *shardState
	guards  *GuardClient
	tickets requestFinisher

	// inFloor has the attempts that may be in-floor, bestEffort the other attempts, and lookups the key lookups.
	inFloor, bestEffort, lookups []*Request
	queries                      []protocol.Query
	credit                       sendCredit
	// attemptQuota has the undecided best-effort attempts, and lookupQuota the
	// requests that are shed unless their request IDs are taken.
	attemptQuota, lookupQuota quota
	// backloggedUntil ends the time in which few best-effort attempts may wait for credit.
	backloggedUntil time.Duration
	// lookupBacklog has the uptimes of the latest backlog of key lookups.
	lookupBacklog timeSpan
}

// queueEntry says how an undecided request waits.
type queueEntry struct {
	share  *quotaShare // nil unless the request counts in a quota
	lookup lookupState
	// sentTo is the shard that last got the attempt, and isRepeated says that it had got it before.
	sentTo     *shardState
	isRepeated bool
}

func (r *Request) isAttemptRepeated() bool { return r.admission.queue.isRepeated }

func (e *queueEntry) isInQuota() bool { return e.share != nil }

// isKeyLookup reports whether the request is sent as a Query, to learn whether its request ID is free.
func (r *Request) isKeyLookup() bool { return r.admission.queue.lookup == lookupPending }

func newAttemptQueue(env *environment, shard *shardState, guards *GuardClient, tickets requestFinisher) attemptQueue {
	return attemptQueue{environment: env, shard: shard, guards: guards, tickets: tickets,
		attemptQuota: newQuota(), lookupQuota: newQuota()}
}

// queueRequest adds an undecided request to the list of its kind.
func (q *attemptQueue) queueRequest(request *Request) {
	s, entry := &q.shard.session, &request.admission.queue
	switch {
	case !s.isOpen():
	case request.isHeldByGate():
		if q.hasCreditedItems() {
			s.scheduleFlush()
		}
	case request.Kind != KindExecute:
		enqueue(s, &q.queries, newQuery(request))
	case entry.lookup == lookupPending:
		enqueue(s, &q.lookups, request)
	case entry.lookup == lookupFound: // It has waited already, and a duplicate costs no more.
		q.lookups = slices.Insert(q.lookups, 0, request)
		s.scheduleFlush()
	case entry.isInQuota():
		enqueue(s, &q.bestEffort, request)
	default:
		enqueue(s, &q.inFloor, request)
	}
}

// endGeneration empties the lists, which the next generation of the session fills again.
func (q *attemptQueue) endGeneration() {
	q.inFloor, q.bestEffort, q.lookups, q.queries, q.credit.used = nil, nil, nil, nil, creditUse{}
}

func (q *attemptQueue) hasSendableItems() bool {
	return len(q.inFloor) > 0 && !q.guards.isRouteSilent(q.shard) || q.hasCreditedItems()
}

// isHoldingBack reports whether requests wait in a gate, or may wait for credit.
func (q *attemptQueue) isHoldingBack() bool {
	return len(q.shard.holdingGates)+len(q.bestEffort)+len(q.lookups) > 0
}

// isRestated reports whether no attempt waits for a sign of the leader, and none that may hold a ticket from an earlier
// generation waits for credit.
func (q *attemptQueue) isRestated() bool {
	if len(q.inFloor) > 0 && q.guards.isRouteSilent(q.shard) ||
		len(q.bestEffort)+len(q.lookups) > 0 && q.shard.session.isStalled() {
		return false
	}
	isResent := func(request *Request) bool { return request.phase == phaseUndecided && request.Attempt.Resent }
	return !slices.ContainsFunc(q.inFloor, isResent) && !slices.ContainsFunc(q.bestEffort, isResent) &&
		!slices.ContainsFunc(q.lookups, isResent)
}

// tick sheds or drops the requests that have waited too long. It requires an open session.
func (q *attemptQueue) tick(requests *requestTable) {
	q.shedStaleLookups()
	q.shedStaleAttempts()
	// The bodies of attempts that time out while they wait must not be retained.
	q.dropUnsendableAttempts(&q.inFloor)
	q.dropUnsendableAttempts(&q.bestEffort)
	q.dropUnsendableAttempts(&q.lookups)
	for len(q.queries) > 0 && requests.find(q.queries[0].Handle) == nil {
		q.queries = q.queries[1:]
	}
}

// addToBatch moves up to *room waiting requests to batch, in order of priority, and sets its Demand.
func (q *attemptQueue) addToBatch(batch *protocol.ShardRequest, room *int) (used creditUse) {
	batch.Attempts, batch.Queries = batch.Attempts[:0], batch.Queries[:0]
	isStalled, isRouteSilent := q.shard.session.isStalled(), q.guards.isRouteSilent(q.shard)
	attemptRoom := 0
	if !isStalled {
		attemptRoom = min(q.credit.getAttemptRoom(), *room)
	}
	if !isRouteSilent {
		used.attemptCount = q.countBurstAttempts()
	}
	heldRoom := attemptRoom - used.attemptCount
	if batch.Sequence%bestEffortTurnInterval == 0 {
		heldRoom -= len(q.bestEffort)
	}
	isCongested := q.shard.congestion.isLimited()
	if isCongested {
		heldRoom = min(q.getCongestionRoom(), *room)
	}
	used.attemptCount += q.shard.holdingGates.releaseInTurn(heldRoom, isCongested, restateRequest)
	if !isRouteSilent {
		q.addListToBatch(batch, &q.inFloor, *room, room)
	}
	used.attemptCount += q.addListToBatch(batch, &q.bestEffort, max(attemptRoom-used.attemptCount, 0), room)

	// Each kind of lookup leaves the other half of the room, if that has any waiting.
	lookupRoom := min(q.credit.getLookupRoom(used.attemptCount), *room)
	if !isStalled {
		keyLookupRoom := max(lookupRoom-len(q.queries), (lookupRoom+int(batch.Sequence%2))/2)
		used.lookupCount = q.addListToBatch(batch, &q.lookups, keyLookupRoom, room)
	}
	lookupRoom -= used.lookupCount
	queries := takeItems(&q.queries, &lookupRoom)
	batch.Queries = append(batch.Queries, queries...)
	used.lookupCount += len(queries)
	*room -= len(queries)
	batch.Demand = q.getDemand(used)
	return used
}

// countBurstAttempts returns how many waiting in-floor attempts belong to gates that hold more. They need no credit,
// but use it, so that best-effort attempts yield to a burst before it shows in the round trip.
func (q *attemptQueue) countBurstAttempts() (count int) {
	if len(q.shard.holdingGates) == 0 {
		return 0
	}
	for _, request := range q.inFloor {
		if request.isInBurst() {
			count++
		}
	}
	return count
}

// addListToBatch moves up to maxCount requests from list to batch, subtracts their count from *room, and returns it.
func (q *attemptQueue) addListToBatch(batch *protocol.ShardRequest, list *[]*Request, maxCount int, room *int) int {
	q.dropUnsendableAttempts(list)
	maxCount = min(maxCount, *room)
	requests := takeItems(list, &maxCount)
	for _, request := range requests {
		switch {
		case !request.isUndecidedIn(q.shard):
		case request.isKeyLookup():
			batch.Queries = append(batch.Queries, newQuery(request))
		default:
			batch.Attempts = append(batch.Attempts, request.Attempt)
			entry := &request.admission.queue
			entry.sentTo, entry.isRepeated, request.Attempt.Resent = q.shard, entry.sentTo == q.shard, true
			request.Timing.recordAttemptSent(q.now)
		}
	}
	clear(requests)
	*room -= len(requests)
	return len(requests)
}

// dropUnsendableAttempts removes the attempts at the front of list that have ended and, while the list
// waits for credit, those that would time out before their answers.
func (q *attemptQueue) dropUnsendableAttempts(list *[]*Request) {
	margin := min(2*q.shard.batches.getRoundTrip(), q.config.DecisionTimeout/4)
	isLimited := list == &q.bestEffort && q.isWaitingForCredit()
	for len(*list) > 0 {
		request := (*list)[0]
		if request.phase == phaseUndecided && (!isLimited || request.timeout.getTimeLeft(q.now) > margin) {
			return
		}
		(*list)[0] = nil
		*list = (*list)[1:]
	}
}
