package core

import (
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// placeholderID stands in for a voter in resetProgress. The library reserves the two IDs above it.
const placeholderID uint64 = math.MaxUint64 - 2

// fencer performs the leader's step in the recovery of a peer (recovery.go). Its state is in peerRecovery.
type fencer struct {
	*replica
	sender   *sender
	proposer *proposer
}

// proposeFence appends one fence for each recovery of p and term.
func (f *fencer) proposeFence(p *peer) {
	if p.fencedAttempt != p.attempt || p.fence.term != f.term {
		f.resetProgress(p.ID)
		p.fencedAttempt, p.fence = p.attempt, entryID{term: f.term, index: f.proposer.proposeEntry(wal.KindEmpty, nil)}
	}
}

// resetProgress makes the leader forget what a member has acknowledged. The library has no call for
// that, so the member is removed and added again, locally. A placeholder that has acknowledged
// nothing takes its place meanwhile, so that no smaller quorum can commit.
func (f *fencer) resetProgress(id uint64) {
	if !slices.Contains(f.log.membership.Voters, id) {
		f.raft.ApplyConfChange(buildChange(ChangeRemove, id))
		f.raft.ApplyConfChange(buildChange(ChangeAddNonVoter, id))
		return
	}
	f.raft.ApplyConfChange(buildChange(ChangePromote, placeholderID))
	f.raft.ApplyConfChange(buildChange(ChangeRemove, id))
	f.raft.ApplyConfChange(buildChange(ChangePromote, id))
	f.raft.ApplyConfChange(buildChange(ChangeRemove, placeholderID))
}

func (f *fencer) admitIfFenced(p *peer) {
	if !f.isLeader() || !p.waiting || !f.isReachable(p) || p.fencedAttempt != p.attempt || p.fence.term != f.term {
		return
	}
	voters, fencedCount := f.log.membership.Voters, 0
	for _, id := range voters {
		if id != p.ID && f.getMatch(id) >= p.fence.index {
			fencedCount++
		}
	}
	if fencedCount > len(voters)-getQuorum(len(voters)) {
		f.sender.send(p.ID, message{kind: kindAdmit, attempt: p.attempt.baseSequence, term: f.term, index: p.fence.index,
			reject: f.isSupersededPeer(p)})
	}
}

// isSupersededPeer reports whether a waiting peer of an earlier epoch may have entries that this log lacks.
func (f *fencer) isSupersededPeer(p *peer) bool {
	if !isEarlierEpoch(p.term, f.term) || p.last.index == 0 {
		return false
	}
	term, err := f.log.Term(p.last.index)
	return err != nil || term != p.last.term
}
