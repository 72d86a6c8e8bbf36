package core

import (
	"math"
	"slices"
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
	// placeholderID stands in for a voter in resetProgress. The library reserves the two IDs above it.
	placeholderID uint64 = math.MaxUint64 - 2
)

type recoveryState struct {
	recovery wal.RecoveryCause
	// baseSequence is the sequence at startup or at the last admission. While waiting, it identifies the recovery.
	baseSequence uint64
	// fenceIndex is the index to catch up to, or zero while waiting.
	fenceIndex uint64
	// recoveredSequence is the batch that ends the recovery on disk, or zero until it is written.
	recoveredSequence uint64
	// minimumLog is the best log of a restored group. No shorter log may win an election.
	minimumLog entryID
	// isSuperseded keeps the replica waiting until it restarts on an empty disk.
	isSuperseded bool
	// nextAnnouncementAt is when announceSequence is due.
	nextAnnouncementAt time.Duration
}

// attemptID identifies one recovery of a peer.
type attemptID struct{ incarnation, baseSequence uint64 }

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

func (n *Node) isWaiting() bool { return n.recovery != wal.CauseNone && n.fenceIndex == 0 }

func (n *Node) canVoteFor(candidate entryID) bool {
	return n.recovery == wal.CauseNone && !candidate.isBefore(n.minimumLog)
}

func (n *Node) beginRecovery(cause wal.RecoveryCause, seenSequence uint64) {
	n.recovery = n.recovery.Combine(cause)
	n.fenceIndex = 0
	n.recoveredSequence = 0
	n.baseSequence = max(n.writes.sequence, seenSequence) + recoverySequenceGap
	n.writes.sequence = n.baseSequence
	n.writes.deferred = nil
	n.writes.acknowledgement = deferredMessage{}
	n.config.Logger.Warn("replica neither votes nor answers until it has caught up", "cause", n.recovery.String())
	n.restartRaft()
	n.writeBatch(wal.Batch{})
}

// checkSequences compares both sides' records of each other's disk, and reports whether to process m.
func (n *Node) checkSequences(p *peer, m *message) bool {
	if m.seenIncarnation != n.config.Incarnation && m.seenSequence > n.baseSequence {
		n.beginRecovery(wal.CauseRolledBack, m.seenSequence)
	}
	if m.sequence >= p.Sequence {
		p.Incarnation, p.Sequence = m.incarnation, m.sequence
	} else if m.incarnation != p.Incarnation {
		// Either the message is from before a restart, or the peer's disk is old and it must be told.
		if p.correctedAt == 0 || n.now-p.correctedAt >= n.config.HeartbeatInterval {
			p.correctedAt = n.now
			n.sendStatus(p.ID)
		}
		return false
	}
	return true
}

// checkHeartbeat protects the library, which trusts a heartbeat's commit index because the leader
// limits it to what this replica has acknowledged.
func (n *Node) checkHeartbeat(m *message) bool {
	if m.seenIncarnation != n.config.Incarnation || m.seenSequence < n.baseSequence {
		m.commit = 0 // The acknowledgement may predate a loss of data.
	}
	if m.term >= n.term && m.commit > n.last.index {
		n.beginRecovery(wal.CauseRolledBack, 0)
		return false
	}
	return true
}

func (n *Node) sendStatus(to uint64) {
	// Peers must record the raised sequence before they act on the recovery.
	if !n.isWaiting() || n.writes.durableSequence > n.baseSequence {
		n.send(
			to,
			message{kind: kindStatus, attempt: n.baseSequence, term: n.term, logTerm: n.last.term, index: n.last.index},
		)
	}
}

// announceSequence sends the status to the other followers, so that their records reveal an old disk
// while the leader is down.
func (n *Node) announceSequence(leader uint64, replicas []Replica) {
	if n.now < n.nextAnnouncementAt {
		return
	}
	n.nextAnnouncementAt = n.now + n.config.MaxSilence
	for _, replica := range replicas {
		if replica.ID != leader && replica.ID != n.config.Self {
			n.sendStatus(replica.ID)
		}
	}
}

func (n *Node) tickWaiting() {
	n.deadline = n.now + n.config.MinSilence
	for _, id := range n.membership.ListMembers() {
		if id != n.config.Self {
			n.getPeer(id)
		}
	}
	for _, p := range n.peers {
		n.sendStatus(p.ID)
	}
	n.resumeRestoredGroup()
}

func (n *Node) handleStatus(p *peer, m *message) {
	if !m.waiting {
		return
	}
	p.attempt = attemptID{m.incarnation, m.attempt}
	p.term = m.term
	p.last = m.getLastEntry()
	p.reportedAt = n.now
	switch {
	case n.isLeader() && n.membership.Contains(p.ID):
		if p.fencedAttempt != p.attempt || p.fence.term != n.term {
			n.resetProgress(p.ID)
			p.fencedAttempt, p.fence = p.attempt, entryID{term: n.term, index: n.proposeEntry(wal.KindEmpty, nil)}
		}
		n.admitIfFenced(p)
	case n.leader == 0 && (p.resumedAttempt == p.attempt || n.hasMissedResume(p)):
		n.sendResume(p)
	case p.ID == n.leader:
		n.suspectLeader()
	}
}

// resetProgress makes the leader forget what a member has acknowledged. The library has no call for
// that, so the member is removed and added again, locally. A placeholder that has acknowledged
// nothing takes its place meanwhile, so that no smaller quorum can commit.
func (n *Node) resetProgress(id uint64) {
	if !slices.Contains(n.membership.Voters, id) {
		n.raft.ApplyConfChange(buildChange(ChangeRemove, id))
		n.raft.ApplyConfChange(buildChange(ChangeAddNonVoter, id))
		return
	}
	n.raft.ApplyConfChange(buildChange(ChangePromote, placeholderID))
	n.raft.ApplyConfChange(buildChange(ChangeRemove, id))
	n.raft.ApplyConfChange(buildChange(ChangePromote, id))
	n.raft.ApplyConfChange(buildChange(ChangeRemove, placeholderID))
}

func (n *Node) admitIfFenced(p *peer) {
	if !n.isLeader() || !p.waiting || !n.isLive(p) || p.fencedAttempt != p.attempt || p.fence.term != n.term {
		return
	}
	voters, fencedCount := n.membership.Voters, 0
	for _, id := range voters {
		if id != p.ID && n.getMatch(id) >= p.fence.index {
			fencedCount++
		}
	}
	if fencedCount > len(voters)-getQuorum(len(voters)) {
		n.send(p.ID, message{kind: kindAdmit, attempt: p.attempt.baseSequence, term: n.term, index: p.fence.index,
			reject: n.isSupersededPeer(p)})
	}
}

func (n *Node) handleAdmission(p *peer, m *message) {
	if !n.isWaiting() || m.seenIncarnation != n.config.Incarnation || m.attempt != n.baseSequence {
		return
	}
	n.isSuperseded = n.isSuperseded || n.isSupersededBy(m)
	if n.isSuperseded {
		return
	}
	if m.kind == kindAdmit {
		n.fenceIndex, n.baseSequence = m.index, max(n.writes.sequence, m.index*sequencesPerIndex)
		n.writes.sequence = n.baseSequence
	} else {
		n.recovery, n.minimumLog = wal.CauseNone, m.getLastEntry()
	}
	n.adoptTerm(m.term, p.ID)
}

// adoptTerm ends the waiting step. The replica may have voted in term before, so it casts no new vote in it.
func (n *Node) adoptTerm(term, leader uint64) {
	if term >= n.term {
		n.term, n.vote = term, leader
	}
	n.restartRaft()
	n.writeBatch(wal.Batch{})
	n.deadline = n.now + n.getFailureTimeout()
}

// completeRecoveryIfCaughtUp ends the recovery on disk before it ends in memory. A replica that
// reported its end and then crashed back into it could leave a group without a quorum.
func (n *Node) completeRecoveryIfCaughtUp() {
	switch {
	case n.fenceIndex == 0 || n.applied < n.fenceIndex:
	case n.recoveredSequence == 0:
		n.recoveredSequence = n.writes.sequence + 1
		n.writeBatch(wal.Batch{})
	case n.writes.durableSequence >= n.recoveredSequence:
		n.config.Logger.Info("replica has caught up", "cause", n.recovery.String(), "index", n.applied)
		n.recovery = wal.CauseNone
		n.fenceIndex = 0
		n.recoveredSequence = 0
	}
}

// IsResumable reports whether a group resumes by itself when all its voters have such a cause.
func IsResumable(cause wal.RecoveryCause) bool {
	return cause == wal.CauseMoved || cause == wal.CauseRestored
}

// resumeRestoredGroup restarts a group whose voters were all moved without evidence of loss, or
// declared restored. No replica can then know more than the one with the best log, which tells
// the others to vote again, but for no shorter log.
func (n *Node) resumeRestoredGroup() {
	if !IsResumable(n.recovery) || n.writes.isPending() || !slices.Contains(n.membership.Voters, n.config.Self) {
		return
	}
	var others []*peer
	term, isDeclared := n.term, n.recovery == wal.CauseRestored
	for _, id := range n.membership.Voters {
		if id == n.config.Self {
			continue
		}
		p := n.getPeer(id)
		reported := p.waiting && IsResumable(p.recovery) && n.now-p.reportedAt <= n.config.MaxSilence
		if !reported || n.last.isBefore(p.last) || (n.last == p.last && id < n.config.Self) {
			return
		}
		others, term = append(others, p), max(term, p.term)
		isDeclared = isDeclared || p.recovery == wal.CauseRestored
	}
	n.config.Logger.Warn(
		"all voters are moved or restored; the group resumes from this replica's log",
		"index",
		n.last.index,
	)
	n.recovery, n.minimumLog = wal.CauseNone, n.last
	n.adoptTerm(n.getResumeTerm(term, isDeclared), n.config.Self)
	n.deadline = n.now
	for _, p := range others {
		p.resumedAttempt = p.attempt
		n.sendResume(p)
	}
}

func (n *Node) sendResume(p *peer) {
	n.send(
		p.ID,
		message{
			kind:    kindResume,
			attempt: p.attempt.baseSequence,
			term:    n.term,
			logTerm: n.minimumLog.term,
			index:   n.minimumLog.index,
		},
	)
}
