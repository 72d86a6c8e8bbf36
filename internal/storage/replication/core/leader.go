package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

func (n *Node) beginLeadership() {
	n.resetLeadership()
	n.quorum.beginGracePeriod()
	n.deadline = n.now + n.config.HeartbeatInterval
	n.config.Logger.Info("became leader", "term", n.term)
}

func (n *Node) endLeadership(newTerm bool) {
	n.proposer.endTenure()
	n.resetLeadership()
	for _, p := range n.peers {
		p.window = appendWindow{}
		p.matchLag = lagMeter{}
	}
	if !newTerm {
		n.quorum.sendResignations()
	}
}

func (n *Node) resetLeadership() {
	n.proposer.proposerState = proposerState{}
	n.quorum.quorumState = quorumState{}
	n.idleUntil = 0
	n.transfer.transferState = transferState{}
}

func (n *Node) tickLeader() {
	n.quorum.extendGracePeriod()
	n.deadline = n.now + n.config.HeartbeatInterval
	if len(n.log.membership.Voters)+len(n.log.membership.NonVoters) == 1 {
		n.deadline = n.now + n.config.MaxSilence
	}
	if !n.quorum.checkQuorum() {
		n.quorum.resign()
		return
	}
	n.quorum.isResigning = false
	n.leaderView = n.listReplicas()
	for _, replica := range n.leaderView {
		if replica.ID != n.config.Self {
			n.getPeer(replica.ID).matchLag.observe(n.now, replica.Match, n.commit)
		}
	}
	n.omitHeartbeatsIfIdle()
	n.raft.Tick()
	n.processReady()
	for _, p := range n.peers {
		n.pacer.sendAppends(p)
		n.fencer.admitIfFenced(p)
	}
	n.transfer.tick()
	if n.log.isSealDue(n.now, &n.config.Tuning) {
		n.proposer.proposeSeal()
	}
}

// Propose appends a copy of data if tenure is current. A proposal that exceeds MaxEntryBytes or the
// limit of uncommitted bytes ends the tenure; the next begins once all earlier entries are committed.
func (n *Node) Propose(now time.Duration, tenure uint64, data []byte) {
	n.now = now
	if tenure == 0 || tenure != n.proposer.tenure {
		return
	}
	n.proposer.proposeData(data)
}

// ProposeSeal ends the current segment, and returns the index of its last entry.
func (n *Node) ProposeSeal(now time.Duration) (uint64, error) {
	n.now = now
	if err := n.proposer.checkTenure(); err != nil {
		return 0, err
	}
	n.proposer.sealIndex = n.proposer.proposeEntry(wal.KindSeal, nil)
	return n.proposer.sealIndex, nil
}

// ProposeBarrier appends an empty entry and returns its index. Its commit in the current term
// proves that this replica was still the leader after the call.
func (n *Node) ProposeBarrier(now time.Duration) (uint64, error) {
	n.now = now
	if err := n.proposer.checkTenure(); err != nil {
		return 0, err
	}
	return n.proposer.proposeEntry(wal.KindEmpty, nil), nil
}

// ChangeMembership proposes a change, unless Status.Membership already reflects it. It refuses a
// change after which fewer than a quorum of the voters would be live and caught up.
func (n *Node) ChangeMembership(now time.Duration, change Change, id uint64) error {
	n.now = now
	return n.proposer.proposeChange(change, id)
}

// TransferLeadership ends the tenure and asks a voter to campaign as soon as it has the whole log.
// Zero selects the voter with the longest log. Proposals pause meanwhile, so a voter that could not
// lead at once is refused with ErrRetryable. If the voter is silent for the failure timeout, or has
// not taken over after MaxSilence, a new tenure begins here.
func (n *Node) TransferLeadership(now time.Duration, to uint64) error {
	n.now = now
	return n.transfer.beginTransfer(to)
}
