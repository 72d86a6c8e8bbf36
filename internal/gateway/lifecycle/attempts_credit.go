package lifecycle

// A session may have ShardReply.Credit unacknowledged attempts besides those that the floor gates pass. The excess
// waits in the gateway, where it delays no in-floor request and no outcome, and expires at no cost. The gateway
// reports its round trip and its demand, and the leader sets the credit (guard/shard/credit.go).

const (
	// lookupsPerCredit lookups, which need no record, learner call or scheduling, cost as much as one attempt.
	lookupsPerCredit = 4
	// Lookups alone have one for each lookupShareDivisor of the credit, and at least minLookupLimit.
	lookupShareDivisor, minLookupLimit = 4, 4
	// In one of bestEffortTurnInterval batches, best-effort attempts precede those that gates hold, which may be an
	// endless flood of duplicates.
	bestEffortTurnInterval = 4
)

// sendCredit limits the requests in a session's unacknowledged batches.
type sendCredit struct {
	// granted is the part of the last ShardReply.Credit that this gateway's packet loss leaves.
	granted int
	used    creditUse
}

// creditUse counts the requests that need credit.
type creditUse struct{ attemptCount, lookupCount int }

// getAttemptRoom returns how many more attempts the credit allows.
func (c *sendCredit) getAttemptRoom() int { return max(c.granted-c.used.attemptCount, 0) }

// getLookupRoom returns how many more lookups may follow attemptCount attempts in the next batch.
func (c *sendCredit) getLookupRoom(attemptCount int) int {
	return max(c.getLookupLimit(attemptCount)-c.used.lookupCount, 0)
}

// getLookupLimit returns the credit that the attempts leave, plus a part for lookups alone: a keyed request is shed
// only after its lookup, so lookups must not wait for the credit whose lack sheds them.
func (c *sendCredit) getLookupLimit(attemptCount int) int {
	return max(c.granted/lookupShareDivisor, minLookupLimit) + lookupsPerCredit*max(c.getAttemptRoom()-attemptCount, 0)
}

func (q *attemptQueue) setCredit(granted int) { q.credit.granted = granted }

// useCredit takes the result of addToBatch, once that batch is sent.
func (q *attemptQueue) useCredit(used creditUse) {
	q.credit.used.attemptCount += used.attemptCount
	q.credit.used.lookupCount += used.lookupCount
}

// returnCredit undoes useCredit, once the leader has acknowledged the batch.
func (q *attemptQueue) returnCredit(used creditUse) {
	q.credit.used.attemptCount -= used.attemptCount
	q.credit.used.lookupCount -= used.lookupCount
}

// getDemand returns ShardRequest.Demand for a batch that uses added. What waits counts for at most the present
// credit, so a gateway that withholds a part of its credit does not get that back.
func (q *attemptQueue) getDemand(added creditUse) uint32 {
	used := &q.credit.used
	usedCount := used.attemptCount + added.attemptCount + (used.lookupCount+added.lookupCount)/lookupsPerCredit
	waitingCount := len(q.bestEffort) + q.shard.holdingGates.countRequests() +
		(len(q.lookups)+len(q.queries))/lookupsPerCredit
	return uint32(usedCount + min(waitingCount, q.credit.granted+1))
}

// hasCreditedItems reports whether the credit lets the session send a waiting request.
func (q *attemptQueue) hasCreditedItems() bool {
	if len(q.queries) > 0 && q.credit.getLookupRoom(0) > 0 {
		return true
	}
	return !q.shard.session.isStalled() && (len(q.lookups) > 0 && q.credit.getLookupRoom(0) > 0 ||
		len(q.bestEffort) > 0 && q.credit.getAttemptRoom() > 0 || len(q.shard.holdingGates) > 0 && q.hasRoomForHeld())
}

// hasRoomForHeld reports whether the next batch may take a request that a gate holds.
func (q *attemptQueue) hasRoomForHeld() bool {
	if q.shard.congestion.isLimited() {
		return q.getCongestionRoom() > 0
	}
	return q.credit.getAttemptRoom() > 0
}

// getCongestionRoom counts the released attempts too, which wait while the route is silent.
func (q *attemptQueue) getCongestionRoom() int { return q.shard.congestion.getRoom() - len(q.inFloor) }

func (q *attemptQueue) isWaitingForCredit() bool {
	return q.credit.getAttemptRoom() < len(q.bestEffort)
}

// getBestEffortLimit returns the credit if best-effort attempts wait for it, or else maxQuota.
func (q *attemptQueue) getBestEffortLimit() int {
	if q.isWaitingForCredit() {
		return q.credit.granted
	}
	return maxQuota
}
