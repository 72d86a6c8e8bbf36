package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// A gateway keeps a standing session only with the shard of its cell. Its session with any other shard is dormant,
// and sends nothing, until there is work for it. The first batch then carries the attempts, so a request that wakes a
// session takes no additional round trip. To the leader a dormant session is a silent one, which expires.

const (
	// sessionIdleTimeout is the time without work after which a session becomes dormant. It sends no heartbeat
	// meanwhile, so this is below protocol.SessionTimeout.
	sessionIdleTimeout = protocol.SessionTimeout / 2
	// wakeCredit is the credit of a woken session until its first reply.
	wakeCredit = 4
)

func (s *session) isDormant() bool { return s.state == sessionDormant }

// isNeeded reports whether the session must stay open.
func (s *session) isNeeded() bool { return s.shard == s.cell || s.isEchoRequested || s.shard.hasWork() }

// handleIdleReply takes a reply that belongs to no open session. If a credit waits for this gateway's echo of a
// barrier, it wakes the session, whose first reply repeats that barrier.
func (s *session) handleIdleReply(reply *protocol.ShardReply) {
	isNewBarrier := reply.IsIdleCounts() || reply.Generation == s.generation && reply.Barrier > s.lastBarrier
	if isNewBarrier && !reply.Reset {
		s.isEchoRequested = true
		s.wake()
	}
}

// wake opens the session if it is dormant. It must precede the addition of a request to the shard.
func (s *session) wake() {
	s.neededAt = s.now
	if !s.isDormant() {
		return
	}
	s.set.guards.reopenSession(s.shard, s.resetCount)
	if s.shard != s.cell {
		s.isWaking = true
		s.shard.attempts.setCredit(wakeCredit)
		if s.cell != nil {
			s.shard.batches.copyRoundTrips(&s.cell.batches)
		}
	}
}

// updateDormancy wakes the session if it is needed, and makes it dormant if it has been idle.
func (s *session) updateDormancy() {
	switch {
	case s.isNeeded():
		s.wake()
	case s.isDormant():
	case !s.isOpen() || s.now-min(s.neededAt, s.lastSentAt) >= sessionIdleTimeout && !s.hasSendableItems():
		s.endGeneration(nil)
		s.state, s.shard.batches = sessionDormant, sentBatches{}
	}
}
