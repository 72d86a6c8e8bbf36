package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A replica whose disk is empty, damaged or old may have forgotten entries that it acknowledged and
// votes that it cast. It recovers in three steps:
//
//  1. Waiting. It ignores Raft messages and broadcasts its status.
//  2. The leader discards its record of the replica's log and appends a fence entry. When so many
//     other voters hold the fence that one of them is in every quorum, it admits the replica. A
//     forgotten vote can then elect nobody: each of those voters either had not voted in a later
//     term, and now refuses a candidate without the fence, or would not have accepted the fence.
//  3. Catching up. It adopts the leader's term, replicates, and votes again once it has applied the fence.
//
// Without a leader it waits forever. The one exception is resumeRestoredGroup.

const (
	// recoverySequenceGap lifts a waiting replica's sequence above those in its delayed messages. One that
	// is higher still only makes the replica start its recovery again.
	recoverySequenceGap = 1 << 16
	// An admission lifts the sequence to sequencesPerIndex times the fence's index. Fences are ordered by the
	// log, so that exceeds every peer's record from before the recovery, even one that the leader never saw.
	sequencesPerIndex = 1 << 24
)

// recoveryState is the progress of this replica through those steps.
type recoveryState struct {
	cause wal.RecoveryCause
	// baseSequence is the sequence at startup or at the last admission. While waiting, it identifies the recovery.
	baseSequence uint64
	// fenceIndex is the index to catch up to, or zero while waiting.
	fenceIndex uint64
	// recoveredSequence is the batch that ends the recovery on disk, or zero until it is written.
	recoveredSequence uint64
	// minimumLog is the best log of a restored group. No shorter log may win an election. It is written
	// with the end of the recovery, and is zero once this log has a later entry.
	minimumLog entryID
	// isSuperseded keeps the replica waiting until it restarts on an empty disk.
	isSuperseded bool
}

func (s *recoveryState) isWaiting() bool { return s.cause != wal.CauseNone && s.fenceIndex == 0 }

func (s *recoveryState) canVoteFor(candidate entryID) bool {
	return s.cause == wal.CauseNone && !candidate.isBefore(s.minimumLog)
}

// attemptID identifies one recovery of a peer.
type attemptID struct{ incarnation, baseSequence uint64 }

// peerRecovery is what a replica knows of the recovery of a peer.
type peerRecovery struct {
	waiting bool
	// The peer's last status.
	attempt    attemptID
	term       uint64
	last       entryID
	reportedAt time.Duration

	fencedAttempt  attemptID
	fence          entryID
	resumedAttempt attemptID
	correctedAt    time.Duration // when it was last told that its sequence is stale
}

// recoverer detects an old local disk, and performs steps 1 and 3.
type recoverer struct {
	*replica
	sender *sender
	writer *writer
	// nextAnnouncementAt is when announceSequence is due.
	nextAnnouncementAt time.Duration
}

func (r *recoverer) beginRecovery(cause wal.RecoveryCause, seenSequence uint64) {
	r.recovery.cause = r.recovery.cause.Combine(cause)
	r.recovery.fenceIndex = 0
	r.recovery.recoveredSequence = 0
	r.recovery.baseSequence = max(r.disk.sequence, seenSequence) + recoverySequenceGap
	r.disk.sequence = r.recovery.baseSequence
	r.writer.discardDeferred()
	r.config.Logger.Warn("replica neither votes nor answers until it has caught up", "cause", r.recovery.cause.String(),
		"if_a_majority_waits", DescribeRemedy(r.recovery.cause))
	r.driver.restartRaft()
	r.writer.writeBatch(wal.Batch{})
}

// compareClusterEpochs compares the epochs of this replica and of the sender of m.
func (r *recoverer) compareClusterEpochs(p *peer, m *message) {
	switch {
	case isEarlierEpoch(m.term, r.term):
		m.seenSequence = 0 // The sender's record is of the lost history.
	case isEarlierEpoch(r.term, m.term) && !m.waiting:
		p.Sequence = min(p.Sequence, m.sequence) // So is this replica's.
		if !r.recovery.isWaiting() {
			r.beginRecovery(wal.CauseRolledBack, 0)
		}
	}
}

// checkSequences compares both sides' records of each other's disk, and reports whether to process m.
func (r *recoverer) checkSequences(p *peer, m *message) bool {
	if m.seenIncarnation != r.config.Incarnation && m.seenSequence > r.recovery.baseSequence {
		r.beginRecovery(wal.CauseRolledBack, m.seenSequence)
	}
	if m.sequence >= p.Sequence {
		p.Incarnation, p.Sequence = m.incarnation, m.sequence
	} else if m.incarnation != p.Incarnation {
		// Either the message is from before a restart, or the peer's disk is old and it must be told.
		if p.correctedAt == 0 || r.now-p.correctedAt >= r.config.HeartbeatInterval {
			p.correctedAt = r.now
			r.sender.sendStatus(p.ID)
		}
		return false
	}
	return true
}

// checkHeartbeat protects the library, which trusts a heartbeat's commit index because the leader
// limits it to what this replica has acknowledged.
func (r *recoverer) checkHeartbeat(m *message) bool {
	if m.seenIncarnation != r.config.Incarnation || m.seenSequence < r.recovery.baseSequence {
		m.commit = 0 // The acknowledgement may predate a loss of data.
	}
	if m.term >= r.term && m.commit > r.log.last.index {
		r.beginRecovery(wal.CauseRolledBack, 0)
		return false
	}
	return true
}

// announceSequence sends the status to the other followers, so that their records reveal an old disk
// while the leader is down.
func (r *recoverer) announceSequence(leader uint64, replicas []Replica) {
	if r.now < r.nextAnnouncementAt {
		return
	}
	r.nextAnnouncementAt = r.now + r.config.MaxSilence
	for _, replica := range replicas {
		if replica.ID != leader && replica.ID != r.config.Self {
			r.sender.sendStatus(replica.ID)
		}
	}
}

func (r *recoverer) tick() {
	r.deadline = r.now + r.config.MinSilence
	for _, id := range r.log.membership.ListMembers() {
		if id != r.config.Self {
			r.getPeer(id)
		}
	}
	for _, p := range r.peers {
		r.sender.sendStatus(p.ID)
	}
}

func (r *recoverer) handleAdmission(p *peer, m *message) {
	if !r.recovery.isWaiting() || m.seenIncarnation != r.config.Incarnation || m.attempt != r.recovery.baseSequence {
		return
	}
	r.recovery.isSuperseded = r.recovery.isSuperseded || r.isSupersededBy(m)
	if r.recovery.isSuperseded {
		return
	}
	if m.kind == kindAdmit {
		r.recovery.fenceIndex, r.recovery.baseSequence = m.index, max(r.disk.sequence, m.index*sequencesPerIndex)
		r.disk.sequence = r.recovery.baseSequence
	} else {
		r.recovery.cause, r.recovery.minimumLog = wal.CauseNone, m.getLastEntry()
	}
	r.adoptTerm(m.term, p.ID)
}

// isSupersededBy reports whether an admission or a resumption shows that this log may be of a lost history.
func (r *recoverer) isSupersededBy(m *message) bool {
	if m.kind == kindAdmit {
		return m.reject
	}
	return r.log.last.index > 0 && isEarlierEpoch(r.log.last.term, m.logTerm)
}

// adoptTerm ends the waiting step. The replica may have voted in term before, so it casts no new vote in it.
func (r *recoverer) adoptTerm(term, leader uint64) {
	if term >= r.term {
		r.term, r.vote = term, leader
	}
	r.driver.restartRaft()
	r.writer.writeBatch(wal.Batch{})
	r.deadline = r.now + r.getFailureTimeout()
}

// completeRecoveryIfCaughtUp ends the recovery on disk before it ends in memory. A replica that
// reported its end and then crashed back into it could leave a group without a quorum.
func (r *recoverer) completeRecoveryIfCaughtUp() {
	switch {
	case r.recovery.fenceIndex == 0 || r.log.applied < r.recovery.fenceIndex:
	case r.recovery.recoveredSequence == 0:
		r.recovery.recoveredSequence = r.disk.sequence + 1
		r.writer.writeBatch(wal.Batch{})
	case r.disk.durableSequence >= r.recovery.recoveredSequence:
		r.config.Logger.Info("replica has caught up", "cause", r.recovery.cause.String(), "index", r.log.applied)
		r.recovery.cause = wal.CauseNone
		r.recovery.fenceIndex = 0
		r.recovery.recoveredSequence = 0
	}
}
