package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	resetRetryDelay = 20 * time.Millisecond
	// resetsPerRoute is the count of consecutive Resets after which another guard is tried.
	resetsPerRoute = 10
)

type sessionState uint8

const (
	sessionDormant sessionState = iota // see session_dormancy.go
	sessionClosed                      // waits for reopenAt
	sessionOpen
)

// session is the gateway's side of the exchange with one shard's leader. Each opening starts a generation, in which
// the batches and the replies are numbered from 0.
type session struct {
	*environment
	set   *sessionSet
	shard *shardState

	state sessionState
	// isWaking holds in the first generation after sessionDormant.
	isWaking bool
	// isEchoRequested keeps a woken session open until a reply names the barrier to echo. lastBarrier is the
	// ShardReply.Barrier of the generation's latest reply.
	isEchoRequested bool
	lastBarrier     uint64
	// neededAt is the last time at which the shard had work.
	neededAt, reopenAt time.Duration

	generation uint64
	// sentCount and replyCount are the next sequence numbers in each direction.
	sentCount, replyCount uint64
	synchronized          bool
	resetCount            int
	repliedAt             time.Duration // in uptime

	pending pendingItems
	// timedReports has the sampled requests whose reports wait for the next batch.
	timedReports []*Timing
	// needsBatch makes the next flush send a batch, even an empty one.
	needsBatch bool
	lastSentAt time.Duration
	// isRelayed says that the last batch did not go straight to the leader.
	isRelayed bool

	fanIn protocol.FanIn
	// inheritsUntil ends the time in which the previous leader's fanIn applies.
	inheritsUntil time.Duration
	// weight is the last ShardReply.Weight.
	weight int
}

func (s *session) isOpen() bool { return s.state == sessionOpen }

func (s *session) getGeneration() uint64 { return s.generation }

// hasReply reports whether the leader has answered in this generation.
func (s *session) hasReply() bool { return s.replyCount > 0 }

// getSilence returns the uptime since the last reply.
func (s *session) getSilence() time.Duration { return s.uptime - s.repliedAt }

func (s *session) isLive() bool { return s.repliedAt != 0 && s.getSilence() < protocol.SessionTimeout }

// isStalled reports whether the leader has yet to answer in this generation, or has become silent. Best-effort attempts
// then stay in the gateway, so that the in-floor backlog of every gateway reaches the leader before them.
// A session that has just woken has no sign of a fault.
func (s *session) isStalled() bool {
	return !s.hasReply() && !s.isWaking || s.shard.route.isSearching()
}

// isRecovering reports whether the session is closed, or its route may soon count as silent.
func (s *session) isRecovering() bool {
	return s.state == sessionClosed || s.shard.batches.getOldestAge(s.uptime) >= busyTickInterval
}

// endGeneration discards what belongs to the present generation. next, unless nil, is the route of the next one.
func (s *session) endGeneration(next *Guard) {
	s.pending, s.isWaking = pendingItems{}, false
	s.shard.attempts.endGeneration()
	s.shard.settlements.endGeneration()
	s.shard.batches.discard()
	s.shard.congestion.discardBatches()
	s.shard.route.restart(s.uptime, next)
}

// open starts a generation on route and restates what the gateway holds. A nil route closes the session.
func (s *session) open(route *Guard) {
	s.endGeneration(route)
	if route == nil {
		s.state, s.reopenAt = sessionClosed, s.now+resetRetryDelay
		s.scheduleTick(s.reopenAt)
		return
	}
	s.state, s.sentCount, s.replyCount, s.synchronized = sessionOpen, 0, 0, false
	s.generation, s.lastBarrier = s.generation+1, 0
	s.statistics.Sessions++
	s.shard.restatement.start(&s.shard.requests)
	s.pending.counts = append(s.pending.counts, s.shard.counter.listUnacknowledged()...)
	s.scheduleBatch()
}

// acceptReply reports whether reply is the next one of the open session, and then takes its acknowledgement.
func (s *session) acceptReply(reply *protocol.ShardReply) bool {
	switch {
	case !s.isOpen() || reply.Generation != s.generation:
		return false
	case reply.Reset:
		s.handleReset(reply.Sequence)
		return false
	case reply.Sequence != s.replyCount || reply.Received > s.sentCount:
		s.open(s.shard.route.getGuard())
		return false
	}
	s.replyCount++
	s.repliedAt, s.resetCount, s.weight = s.uptime, 0, int(reply.Weight)
	s.applyFanIn(reply.FanIn)
	s.shard.route.recordReply(s.uptime)
	s.shard.batches.acknowledge(s.environment, s.shard, int(s.sentCount-reply.Received))
	return true
}

// finishReply follows the updates of an accepted reply, as the echo of its barrier must.
func (s *session) finishReply(reply *protocol.ShardReply) {
	s.isEchoRequested, s.lastBarrier = false, reply.Barrier
	s.shard.settlements.recordBarrier(reply.Barrier)
	if s.shard.settlements.isEchoDue() {
		s.needsBatch = true
		s.scheduleFlush()
	}
	s.scheduleSendableItems()
}

// handleReset ends a generation whose batch with that sequence was not accepted.
func (s *session) handleReset(sequence uint64) {
	s.resetCount++
	if s.resetCount == 1 && !s.hasReply() && sequence > 0 { // The leader did not refuse the first batch, but missed it.
		s.open(s.shard.route.getGuard())
		return
	}
	s.open(nil)
	if s.resetCount > 1 { // A leader that cannot decide must not get every gateway's open requests at each retry.
		s.reopenAt = max(s.reopenAt, s.now+s.getRetryDelay())
	}
}

// continueRestatement enqueues the holds that are due. The leader must have answered in this generation.
func (s *session) continueRestatement() {
	if r := &s.shard.restatement; !r.isComplete() {
		if r.restateBestEffort(s.set.requests) {
			s.set.advanceFlush()
		}
		r.restateRunning(s.set.requests, s.now, s.fanIn.RetryInterval)
	}
}

// tick requires a session that is not dormant.
func (s *session) tick() {
	guards, shard := s.set.guards, s.shard
	if !s.isOpen() {
		if s.now >= s.reopenAt {
			guards.reopenSession(shard, s.resetCount)
		}
		return
	}
	if !shard.batches.isEmpty() {
		guards.checkSilentRoute(shard, min(shard.batches.getOldestAge(s.uptime), s.getSilence()))
	}
	guards.testBetterRoute(shard)
	if !s.isStalled() {
		s.continueRestatement()
	}
	s.needsBatch = s.needsBatch || shard.settlements.isBatchDue() || shard.settlements.isEchoDue()
	if s.needsBatch || s.needsHeartbeat(0) {
		s.scheduleFlush()
	}
}
