package shard

import (
	"maps"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// keylessGrace is the age from which the leader checks that the gateway of a keyless completion is still delivering it.
// Until then a client can ask for the result with the request ID of an error response.
const keylessGrace = 10 * time.Second

// keylessChecks finds the keyless tickets that their gateways have neither settled nor are delivering. The checks of
// one sweep share a barrier, which wakes no gateway, so slow clients cost each gateway at most one scan in a sweep.
type keylessChecks struct {
	// barriers has, by ticket, the protocol.ShardReply.Barrier that its gateway must echo.
	barriers map[protocol.DecisionID]uint64
	// lastBarrier is the highest of them, and nextBarrierAt the earliest time at which it is announced.
	lastBarrier   uint64
	nextBarrierAt time.Duration
}

// cancelCheck takes a ticket that its gateway is delivering, or may deliver after the next reply.
func (k *keylessChecks) cancelCheck(ticket protocol.DecisionID) { delete(k.barriers, ticket) }

// beginSweep announces the barrier of the new checks, and forgets those of settled tickets.
func (k *keylessChecks) beginSweep(current *ledger.Ledger, sessions *sessionTable, elapsed time.Duration) {
	if elapsed < k.nextBarrierAt {
		return
	}
	k.nextBarrierAt, sessions.barrier = elapsed+settlementSweepPeriod, max(sessions.barrier, k.lastBarrier)
	maps.DeleteFunc(k.barriers, func(ticket protocol.DecisionID, _ uint64) bool {
		return current.FindUnsettled(ticket) == nil
	})
}

// isAbandonedByGateway reports whether the only gateway that can deliver a result never will.
func (s *settler) isAbandonedByGateway(unsettled *ledger.Unsettled) bool {
	current, checks := s.sessions.byGateway[unsettled.Gateway], &s.keyless
	if current == nil {
		return s.step.elapsed-s.sessions.lastContacts[unsettled.Gateway].receivedAt > protocol.DeliveryTimeout
	} else if s.step.getAge(unsettled.CompletedAt) < keylessGrace {
		return false
	}
	barrier, isChecked := checks.barriers[unsettled.Ticket]
	if !isChecked {
		checks.lastBarrier = s.sessions.barrier + 1
		checks.barriers[unsettled.Ticket] = checks.lastBarrier
	}
	return isChecked && current.synchronized && current.echoedBarrier >= barrier
}
