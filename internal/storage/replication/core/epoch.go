package core

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A resumed group may have lost committed entries, which Raft assumes to be impossible. It therefore
// continues in a term of a new cluster epoch, so no term of the lost history repeats. A replica that took
// no part in the resumption, such as a non-voter, recovers when it meets the epoch. If its log is not known
// to be a prefix of the leader's, it is superseded: it stays silent until its host has emptied its disk.

// getResumeTerm returns the term in which a group resumes whose highest term was term.
func (n *Node) getResumeTerm(term uint64, isDeclared bool) uint64 {
	if n.config.GetWallTime == nil {
		return term + 1
	}
	return protocol.GetTermEpoch(term).Next(n.config.GetWallTime(), isDeclared).GetBase()
}

func isEarlierEpoch(term, otherTerm uint64) bool {
	return protocol.GetTermEpoch(term) < protocol.GetTermEpoch(otherTerm)
}

// compareClusterEpochs compares the epochs of this replica and of the sender of m.
func (n *Node) compareClusterEpochs(p *peer, m *message) {
	switch {
	case isEarlierEpoch(m.term, n.term):
		m.seenSequence = 0 // The sender's record is of the lost history.
	case isEarlierEpoch(n.term, m.term) && !m.waiting:
		p.Sequence = min(p.Sequence, m.sequence) // So is this replica's.
		if !n.isWaiting() {
			n.beginRecovery(wal.CauseRolledBack, 0)
		}
	}
}

// isSupersededPeer reports whether a waiting peer of an earlier epoch may have entries that this log lacks.
func (n *Node) isSupersededPeer(p *peer) bool {
	if !isEarlierEpoch(p.term, n.term) || p.last.index == 0 {
		return false
	}
	term, err := n.storage.Term(p.last.index)
	return err != nil || term != p.last.term
}

// isSupersededBy reports whether an admission or a resumption shows that this log may be of a lost history.
func (n *Node) isSupersededBy(m *message) bool {
	if m.kind == kindAdmit {
		return m.reject
	}
	return n.last.index > 0 && isEarlierEpoch(n.last.term, m.logTerm)
}

// hasMissedResume reports whether a waiting voter restarted before it learned of the resumption. Nothing has
// been appended since, so it can still take part.
func (n *Node) hasMissedResume(p *peer) bool {
	return n.recovery == wal.CauseNone && n.last == n.minimumLog && n.last.index > 0 && IsResumable(p.recovery) &&
		isEarlierEpoch(p.term, n.term) && !n.last.isBefore(p.last) && slices.Contains(n.membership.Voters, p.ID)
}
