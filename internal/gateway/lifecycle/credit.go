package lifecycle

import (
	"slices"
	"time"
)

// A session may have ShardReply.Credit unacknowledged attempts besides those that the floor gates pass. The excess
// waits in the gateway, where it delays no in-floor request and no outcome, and expires at no cost. The gateway
// reports its round trip and its demand, and the leader sets the credit (guard/shard/credit.go).

const (
	// lookupsPerCredit lookups, which need no record, learner call or scheduling, cost as much as one attempt.
	lookupsPerCredit = 4
	// Lookups alone have one for each reservedLookupDivisor of the credit, and at least minLookupLimit.
	reservedLookupDivisor, minLookupLimit = 4, 4
	// In one of bestEffortTurnInterval batches, best-effort attempts precede those that gates hold, which may be an
	// endless flood of duplicates.
	bestEffortTurnInterval = 4
)

// sendCredit has a session's unacknowledged batches, and limits the requests in them.
type sendCredit struct {
	batches []unacknowledgedBatch
	used    creditUse // the sum over batches
	// granted is the part of the last ShardReply.Credit that this gateway's packet loss leaves.
	granted int
	// delay is the round trip of the oldest batch that the last reply acknowledged, or 0 if that needed no commit.
	delay time.Duration
}

// creditUse counts the requests that need credit.
type creditUse struct{ attemptCount, lookupCount int }

type unacknowledgedBatch struct {
	monotonicSentAt time.Duration
	settlementCount int
	sentAt          time.Duration // in uptime
	used            creditUse
	hasRequests     bool
}

// reset starts an epoch, which has no credit before its first reply.
func (c *sendCredit) reset() { *c = sendCredit{batches: c.batches[:0], granted: c.granted} }

func (c *sendCredit) addBatch(batch unacknowledgedBatch) {
	c.batches = append(c.batches, batch)
	c.used.attemptCount += batch.used.attemptCount
	c.used.lookupCount += batch.used.lookupCount
}

// acknowledgeBatches removes the oldest count batches, at least one.
func (c *sendCredit) acknowledgeBatches(count int, uptime time.Duration) {
	c.delay = 0
	for _, batch := range c.batches[:count] {
		if batch.hasRequests {
			c.delay = max(c.delay, uptime-batch.sentAt)
		}
		c.used.attemptCount -= batch.used.attemptCount
		c.used.lookupCount -= batch.used.lookupCount
	}
	c.batches = slices.Delete(c.batches, 0, count)
}

// getAttemptRoom returns how many more attempts the credit allows.
func (c *sendCredit) getAttemptRoom() int { return max(c.granted-c.used.attemptCount, 0) }

// getLookupRoom returns how many more lookups may follow attemptCount attempts in the next batch.
func (c *sendCredit) getLookupRoom(attemptCount int) int {
	return max(c.getLookupLimit(attemptCount)-c.used.lookupCount, 0)
}

// getLookupLimit returns the credit that the attempts leave, plus a part for lookups alone: a keyed request is shed
// only after its lookup, so lookups must not wait for the credit whose lack sheds them.
func (c *sendCredit) getLookupLimit(attemptCount int) int {
	return max(c.granted/reservedLookupDivisor, minLookupLimit) + lookupsPerCredit*max(c.getAttemptRoom()-attemptCount, 0)
}

// getQueueDelay returns ShardRequest.QueueDelay.
func (s *session) getQueueDelay(uptime time.Duration) time.Duration {
	if delay := s.credit.getDelay(uptime); delay > 0 {
		return max(delay-s.route.networkDelay, time.Microsecond)
	}
	return 0
}

// getDelay returns the latest round trip, or the age of the oldest unacknowledged batch if that is longer.
func (c *sendCredit) getDelay(uptime time.Duration) time.Duration {
	if c.delay == 0 || len(c.batches) == 0 {
		return c.delay
	}
	return max(c.delay, uptime-c.batches[0].sentAt)
}

// getDemand returns ShardRequest.Demand for a batch that uses added. What waits counts for at most the present
// credit, so a gateway that withholds a part of its credit does not get that back.
func (s *session) getDemand(added creditUse) uint32 {
	used, pending := &s.credit.used, &s.pending
	usedCount := used.attemptCount + added.attemptCount + (used.lookupCount+added.lookupCount)/lookupsPerCredit
	waitingCount := len(pending.bestEffort) + s.holdingGates.countRequests() +
		(len(pending.lookups)+len(pending.queries))/lookupsPerCredit
	return uint32(usedCount + min(waitingCount, s.credit.granted+1))
}

// hasCreditedItems reports whether the credit lets the session send a waiting request.
func (s *session) hasCreditedItems() bool {
	pending := &s.pending
	if len(pending.queries) > 0 && s.credit.getLookupRoom(0) > 0 {
		return true
	}
	return !s.isStalled() && (len(pending.lookups) > 0 && s.credit.getLookupRoom(0) > 0 ||
		len(pending.bestEffort)+len(s.holdingGates) > 0 && s.credit.getAttemptRoom() > 0)
}

func (s *session) isWaitingForCredit() bool {
	return s.credit.getAttemptRoom() < len(s.pending.bestEffort)
}

// addRequestsToBatch moves up to *room waiting requests to m.batch, in order of priority.
func (m *Machine) addRequestsToBatch(s *session, room *int) (used creditUse) {
	batch, pending := &m.batch, &s.pending
	batch.Attempts, batch.Queries = batch.Attempts[:0], batch.Queries[:0]
	attemptRoom := 0
	if !s.isStalled() {
		attemptRoom = min(s.credit.getAttemptRoom(), *room)
	}
	if !m.isRouteSilent(s) {
		used.attemptCount = s.countBurstAttempts()
	}
	heldRoom := attemptRoom - used.attemptCount
	if s.sentCount%bestEffortTurnInterval == 0 {
		heldRoom -= len(pending.bestEffort)
	}
	used.attemptCount += s.holdingGates.releaseInTurn(heldRoom, m.restateRequest)
	if !m.isRouteSilent(s) {
		m.addListToBatch(s, &pending.inFloor, *room, room)
	}
	used.attemptCount += m.addListToBatch(s, &pending.bestEffort, max(attemptRoom-used.attemptCount, 0), room)

	// Each kind of lookup leaves the other half of the room, if that has any waiting.
	lookupRoom := min(s.credit.getLookupRoom(used.attemptCount), *room)
	if !s.isStalled() {
		keyLookupRoom := max(lookupRoom-len(pending.queries), (lookupRoom+int(s.sentCount%2))/2)
		used.lookupCount = m.addListToBatch(s, &pending.lookups, keyLookupRoom, room)
	}
	lookupRoom -= used.lookupCount
	queries := takeItems(&pending.queries, &lookupRoom)
	batch.Queries = append(batch.Queries, queries...)
	used.lookupCount += len(queries)
	*room -= len(queries)
	return used
}

// countBurstAttempts returns how many waiting in-floor attempts belong to gates that hold more. They need no credit,
// but use it, so that best-effort attempts yield to a burst before it shows in the round trip.
func (s *session) countBurstAttempts() (count int) {
	if len(s.holdingGates) == 0 {
		return 0
	}
	for _, request := range s.pending.inFloor {
		if request.gate != nil && request.gate.isListed {
			count++
		}
	}
	return count
}

// addListToBatch moves up to maxCount requests from list to m.batch, subtracts their count from *room, and returns it.
func (m *Machine) addListToBatch(s *session, list *[]*Request, maxCount int, room *int) int {
	m.dropUnsendableAttempts(s, list)
	maxCount = min(maxCount, *room)
	requests := takeItems(list, &maxCount)
	for _, request := range requests {
		switch {
		case request.phase != phaseUndecided || request.session != s: // A replica may have redirected it.
		case request.lookup == lookupPending:
			m.batch.Queries = append(m.batch.Queries, request.newKeyQuery())
		default:
			m.batch.Attempts = append(m.batch.Attempts, request.Attempt)
			request.Attempt.Resent = true
			request.Timing.recordAttemptSent(m.now)
		}
	}
	clear(requests)
	*room -= len(requests)
	return len(requests)
}

// dropUnsendableAttempts removes the attempts at the front of list that have ended and, while the list
// waits for credit, those that would time out before their answers.
func (m *Machine) dropUnsendableAttempts(s *session, list *[]*Request) {
	margin := min(2*s.roundTrip, m.config.DecisionTimeout/4)
	isLimited := list == &s.pending.bestEffort && s.isWaitingForCredit()
	for len(*list) > 0 {
		request := (*list)[0]
		if request.phase == phaseUndecided && (!isLimited || request.deadline-m.now > margin) {
			return
		}
		(*list)[0] = nil
		*list = (*list)[1:]
	}
}
