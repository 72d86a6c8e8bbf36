package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// shardState has each part's state for one shard.
type shardState struct {
	id       protocol.ShardID
	requests requestList

	session session
	batches sentBatches
	route   shardRoute

	attempts   attemptQueue
	congestion congestionWindow
	// holdingGates outlive a generation of the session, since their requests were never sent.
	// fullGates have those whose floor is full, until their requests are demoted.
	holdingGates, fullGates gateQueue

	restatement restatement
	settlements settlementQueue
	counter     shedCounter
	// replicaQueries are sent at the end of this tick.
	replicaQueries []protocol.RedirectQuery
}

// addRequest makes the shard the request's owner.
func (s *shardState) addRequest(request *Request) {
	s.session.wake()
	request.owner, request.Shard = s, s.id
	s.requests.add(request)
}

// hasWork reports whether the shard has a request, or anything that its leader must still acknowledge.
func (s *shardState) hasWork() bool {
	return !s.requests.isEmpty() || s.counter.hasWork() || s.settlements.hasWork()
}

// needsBusyTicks reports whether the session is recovering, holds requests back, or has a settlement that is due.
func (s *shardState) needsBusyTicks() bool {
	return s.session.isRecovering() || s.attempts.isHoldingBack() || !s.restatement.isComplete() ||
		s.settlements.isBatchDue()
}
