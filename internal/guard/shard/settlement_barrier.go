package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// maxBarrierSilence is the silence, under one leader, after which a barrier takes a gateway for dead. It is P4's bound
// for the tickets of a dead gateway.
const maxBarrierSilence = 5 * time.Second

// A result that is absent from its worker may have reached a client through a gateway that has yet to confirm it. The
// log does not name all gateways that may have it, so its credit waits for each to echo a protocol.ShardReply.Barrier.
type barrier struct {
	sequence  uint64
	startedAt time.Duration
}

func (s *settler) startBarrier(ticket protocol.DecisionID) {
	s.sessions.barrier++
	s.absent[ticket] = barrier{s.sessions.barrier, s.step.elapsed}
	for _, to := range s.sessions.ordered {
		if !to.broken {
			s.sessions.markDirty(to)
		}
	}
}

func (s *settler) ensureBarrier(ticket protocol.DecisionID) barrier {
	if _, found := s.absent[ticket]; !found {
		s.startBarrier(ticket)
	}
	return s.absent[ticket]
}

// renewBarrier must precede the answer to a restated hold, whose gateway may have the result in its memory.
func (s *settler) renewBarrier(ticket protocol.DecisionID) {
	if _, found := s.absent[ticket]; found {
		s.startBarrier(ticket)
	}
}

// findAbsent returns the ticket if its credit waits for a barrier, or nil.
func (s *settler) findAbsent(ticket protocol.DecisionID) *ledger.Unsettled {
	if _, found := s.absent[ticket]; !found {
		return nil
	}
	return s.ledger.FindUnsettled(ticket)
}

// hasPassedBarrier reports whether each gateway has echoed pending or is dead. One that only sends delays a credit for
// at most protocol.DeliveryTimeout.
func (s *settler) hasPassedBarrier(pending barrier) bool {
	sessions, elapsed := s.sessions, s.step.elapsed
	isBehind := func(current *session) bool { return current.echoedBarrier < pending.sequence }
	mayReturn := func(gateway protocol.GatewayRegistration) bool {
		return gateway.IsOpen() && sessions.byGateway[gateway.Incarnation] == nil &&
			elapsed-sessions.expiredReceivedAt[gateway.Incarnation] <= maxBarrierSilence
	}
	return elapsed-pending.startedAt > protocol.DeliveryTimeout ||
		!slices.ContainsFunc(sessions.ordered, isBehind) && !slices.ContainsFunc(s.step.catalog.Gateways, mayReturn)
}

func (s *settler) removeSettledBarriers() {
	maps.DeleteFunc(s.absent, func(ticket protocol.DecisionID, _ barrier) bool {
		return s.ledger.FindUnsettled(ticket) == nil
	})
}
