package lifecycle

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A request with an Idempotency-Key may be the retry of an admitted one, and only the leader knows. So where the gateway
// would shed it, it first sends a Query under the request's Handle. That costs the leader a lookup, but no log record,
// learner call or scheduling. The request is shed if its ID is free, and otherwise follows as an Attempt.

// minLookupLimit is the least limit of a shard's lookup lane. Above it, the lane has the limit of the best-effort
// attempts, so that a flood of lookups cannot build a queue. It lets a tenant look up 2,500 keys a second through one
// gateway at a round trip of 50 ms.
const minLookupLimit = 256

type lookupState uint8

const (
	lookupNone    lookupState = iota
	lookupPending             // the request is sent as a Query
	lookupFound               // the request ID is taken, and the request is sent as an Attempt
)

// startKeyLookup moves a request that would be shed to the lookup lane, and reports whether it did.
func (s *session) startKeyLookup(request *Request) bool {
	request.leaveLane()
	s.lookupLane.limit = max(s.lane.limit, minLookupLimit)
	if request.Attempt.GeneratedID || !s.lookupLane.enter(request) {
		return false
	}
	request.lookup = lookupPending
	return true
}

func (r *Request) newKeyQuery() protocol.Query {
	return protocol.Query{
		Handle:         r.Attempt.Handle,
		Kind:           protocol.QueryLookup,
		Key:            r.getKey(),
		EmbeddedWindow: requestid.ParseEmbeddedWindow(r.Attempt.RequestID),
	}
}

// handleKeyLookup takes the answer to newKeyQuery. The request stays in the lookup lane until its decision, so that the
// lane also bounds a flood of duplicates.
func (m *Machine) handleKeyLookup(request *Request, update *protocol.Update) {
	m.sampleDelay(request)
	if isOpen(update.State) || update.State == protocol.StateClosed && !update.Outcome.FreesRequestID() {
		request.lookup = lookupFound
		m.restateRequest(request)
		return
	}
	m.finishRequest(request, VerdictShed)
}

// sampleDelay tells the delay control of a request that the leader has answered.
func (m *Machine) sampleDelay(request *Request) {
	// isBacklogged handles longer waits. They may be one flooding client's, and must not lower every tenant's limit.
	request.session.delayControl.addSample(min(request.InputAge, m.targetDelay), m.now-request.ReceivedAt)
}
