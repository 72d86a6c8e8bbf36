package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// barrierRetryInterval is the least time between two barriers of a ticket whose result a gateway is delivering.
	barrierRetryInterval = 100 * time.Millisecond
	// predecessorOverlap is how long after an election the deposed leader may still renew a protocol.SessionLease.
	predecessorOverlap = time.Second
)

// A result that one gateway cannot read may be on its way to a client through another. The log does not name the
// gateways that may have it, so its credit waits for each to echo a protocol.ShardReply.Barrier.
type barrier struct {
	sequence  uint64
	startedAt time.Duration
	// isBlocked says that a gateway has listed the ticket in protocol.ShardRequest.Delivering since startedAt.
	isBlocked bool
}

func (s *settler) startBarrier(ticket protocol.DecisionID) {
	s.sessions.barrier++
	s.barriers[ticket] = barrier{sequence: s.sessions.barrier, startedAt: s.step.elapsed}
	for _, to := range s.sessions.ordered {
		if !to.broken {
			s.sessions.markDirty(to)
		}
	}
}

func (s *settler) hasBarrier(ticket protocol.DecisionID) bool {
	_, found := s.barriers[ticket]
	return found
}

// renewBarrier must accompany each answer after which a gateway may deliver the ticket's result.
func (s *settler) renewBarrier(ticket protocol.DecisionID) {
	s.keyless.cancelCheck(ticket)
	if s.hasBarrier(ticket) {
		s.startBarrier(ticket)
	}
}

func (s *settler) blockBarrier(ticket protocol.DecisionID) {
	if pending, found := s.barriers[ticket]; found {
		pending.isBlocked = true
		s.barriers[ticket] = pending
	}
}

// advanceBarrier starts or repeats the ticket's barrier if necessary, and reports whether its credit is safe.
func (s *settler) advanceBarrier(ticket protocol.DecisionID) bool {
	if pending, found := s.barriers[ticket]; !found ||
		pending.isBlocked && s.step.elapsed-pending.startedAt >= barrierRetryInterval {
		s.startBarrier(ticket)
	}
	pending := s.barriers[ticket]
	return !pending.isBlocked && s.hasPassedBarrier(pending)
}

// hasPassedBarrier reports whether each gateway has echoed pending after restating its holds, or has lost its
// protocol.SessionLease. One that only sends delays a credit for protocol.DeliveryTimeout, which outlasts every
// protocol.DeliveryLease from before the barrier.
func (s *settler) hasPassedBarrier(pending barrier) bool {
	sessions, elapsed := s.sessions, s.step.elapsed
	isBehind := func(current *session) bool { return current.echoedBarrier < pending.sequence || !current.synchronized }
	mayReturn := func(gateway protocol.GatewayRegistration) bool {
		return gateway.IsOpen() && s.isAwaitedWithoutSession(gateway.Incarnation, pending.sequence)
	}
	return elapsed-pending.startedAt > protocol.DeliveryTimeout ||
		!slices.ContainsFunc(sessions.ordered, isBehind) && !slices.ContainsFunc(s.step.catalog.Gateways, mayReturn)
}

// isAwaitedWithoutSession reports whether a gateway that has no session has not echoed sequence, and may still have its
// protocol.SessionLease.
func (s *settler) isAwaitedWithoutSession(gateway protocol.Incarnation, sequence uint64) bool {
	return s.sessions.byGateway[gateway] == nil && s.echoes[gateway] < sequence &&
		s.step.elapsed-max(s.sessions.lastContacts[gateway].receivedAt, predecessorOverlap) <= protocol.BarrierTimeout
}

// wakeGateway asks a gateway of another cell for the echo that a credit waits for. Its idle session has expired, or was
// with an earlier leader, so the credit would otherwise wait for protocol.BarrierTimeout.
func (s *settler) wakeGateway(header protocol.SessionHeader, via protocol.MemberID) {
	if len(s.barriers) > 0 && s.isAwaitedWithoutSession(header.Gateway, s.sessions.barrier) {
		s.log.addReply(via, &protocol.ShardReply{SessionHeader: header, Barrier: s.sessions.barrier})
	}
}

// wakeGateways announces a new barrier on the routes of the expired sessions. Other gateways, and those that miss it,
// get it as the answer to their next idle Counts.
func (s *settler) wakeGateways() {
	if s.announcedBarrier == s.sessions.barrier {
		return
	}
	s.announcedBarrier = s.sessions.barrier
	for _, gateway := range s.step.catalog.Gateways {
		if contact, found := s.sessions.lastContacts[gateway.Incarnation]; found {
			s.wakeGateway(contact.header, contact.via)
		}
	}
}

// IsAwaitingGateways reports whether a credit may be waiting for the gateways of an earlier leader. Every new leader
// must wait for them again.
func (l *Leader) IsAwaitingGateways() bool {
	return len(l.settler.barriers) > 0 && l.step.elapsed <= predecessorOverlap+protocol.BarrierTimeout+time.Second
}

func (s *settler) removeSettledBarriers() {
	maps.DeleteFunc(s.barriers, func(ticket protocol.DecisionID, _ barrier) bool {
		return s.ledger.FindUnsettled(ticket) == nil
	})
	if len(s.barriers) == 0 {
		clear(s.echoes)
	}
}
