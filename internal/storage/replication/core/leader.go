package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// leaderState is zero on a replica that is not the leader.
type leaderState struct {
	// epoch is the index of the empty entry after which proposals are accepted, or zero. Epochs
	// therefore increase across all replicas and terms.
	epoch uint64
	// barrierIndex is the least index at which an empty entry may begin the next epoch.
	barrierIndex uint64
	sealIndex    uint64 // of the last proposed seal entry
	changeIndex  uint64 // of the last proposed membership change

	quorumReceivedAt time.Duration
	graceUntil       time.Duration // no resignation before this time
	// isResigning is set while no quorum responds. The leader then sends resignations instead of
	// heartbeats and appends, but keeps its epoch.
	isResigning bool

	// The local disk has lacked the committed entry at lagIndex since lagSince.
	lagIndex uint64
	lagSince time.Duration

	transferTarget    uint64
	transferDeadline  time.Duration
	transferRequested bool
}

func (n *Node) beginLeadership() {
	n.leaderState = leaderState{quorumReceivedAt: n.now, graceUntil: n.now + n.config.MaxSilence/2}
	n.deadline = n.now + n.config.HeartbeatInterval
	n.config.Logger.Info("became leader", "term", n.term)
}

func (n *Node) endLeadership(newTerm bool) {
	n.endEpoch()
	n.leaderState = leaderState{}
	for _, p := range n.peers {
		p.pacer, p.matchLag = appendPacer{}, lagMeter{}
	}
	if !newTerm {
		n.sendResignations()
	}
}

func (n *Node) sendResignations() {
	for _, id := range n.membership.ListMembers() {
		if id != n.config.Self {
			n.send(id, message{kind: kindResign, term: n.term, reject: n.isResigning})
		}
	}
}

func (n *Node) beginEpochAfter(barrier wal.Entry) {
	if n.isLeader() && n.epoch == 0 && n.transferTarget == 0 && barrier.Term == n.term && barrier.Index >= n.barrierIndex {
		n.epoch = barrier.Index
		n.config.Host.Deliver(Event{Kind: EventLead, Epoch: n.epoch})
	}
}

func (n *Node) endEpoch() {
	if n.epoch != 0 {
		n.epoch = 0
		n.config.Host.Deliver(Event{Kind: EventStepDown})
	}
	n.barrierIndex = n.last.index + 1
}

// proposeEntry returns the index of the new entry, or zero if the library dropped it. The library
// copies data, and as leader never drops an entry without data.
func (n *Node) proposeEntry(kind wal.Kind, data []byte) uint64 {
	entries := []*pb.Entry{{Type: pb.EntryType(kind).Enum(), Data: data}}
	if n.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &n.config.Self, Entries: entries}) != nil {
		return 0
	}
	n.creditProposal(len(data))
	n.processReady()
	return n.last.index
}

// Propose appends a copy of data if epoch is current. A proposal that exceeds MaxEntryBytes or the
// limit of uncommitted bytes ends the epoch; the next begins once all earlier entries are committed.
func (n *Node) Propose(now time.Duration, epoch uint64, data []byte) {
	n.now = now
	if epoch == 0 || epoch != n.epoch {
		return
	}
	if len(data) > MaxEntryBytes || n.proposeEntry(wal.KindApplication, data) == 0 {
		n.config.Logger.Error(
			"proposal dropped",
			"bytes",
			len(data),
			"max_entry_bytes",
			MaxEntryBytes,
			"uncommitted_entries",
			n.last.index-n.commit,
		)
		n.endEpoch()
		n.proposeEntry(wal.KindEmpty, nil)
	} else if n.storage.unsealedBytes >= n.config.SegmentBytes {
		n.proposeSeal()
	}
}

func (n *Node) proposeSeal() {
	if n.epoch != 0 && n.sealIndex <= n.delivered {
		n.sealIndex = n.proposeEntry(wal.KindSeal, nil)
	}
}

// ProposeSeal ends the current segment, and returns the index of its last entry.
func (n *Node) ProposeSeal(now time.Duration) (uint64, error) {
	n.now = now
	if err := n.checkEpoch(); err != nil {
		return 0, err
	}
	n.sealIndex = n.proposeEntry(wal.KindSeal, nil)
	return n.sealIndex, nil
}

// ProposeBarrier appends an empty entry and returns its index. Its commit in the current term
// proves that this replica was still the leader after the call.
func (n *Node) ProposeBarrier(now time.Duration) (uint64, error) {
	n.now = now
	if err := n.checkEpoch(); err != nil {
		return 0, err
	}
	return n.proposeEntry(wal.KindEmpty, nil), nil
}

func (n *Node) checkEpoch() error {
	if !n.isLeader() {
		return fmt.Errorf("%w: the leader is member %d", ErrNotLeader, n.leader)
	}
	if n.epoch == 0 {
		return fmt.Errorf("%w: leadership is being established or transferred", ErrRetryable)
	}
	return nil
}

func (n *Node) tickLeader() {
	if delay := n.now - n.deadline; delay > n.config.HeartbeatInterval {
		// The timer is late, so the followers had no heartbeat to respond to. Only the delay is excused, and the two
		// intervals by which quorumReceivedAt is normally old: a busy machine would renew a whole timeout forever.
		timeout := n.getFailureTimeout()
		expiry := max(n.graceUntil, n.quorumReceivedAt+timeout+2*n.config.HeartbeatInterval)
		n.graceUntil = max(n.graceUntil, min(expiry+delay, n.now+timeout))
	}
	n.deadline = n.now + n.config.HeartbeatInterval
	if len(n.membership.Voters)+len(n.membership.NonVoters) == 1 {
		n.deadline = n.now + n.config.MaxSilence
	}
	if !n.checkQuorum() {
		n.resign()
		return
	}
	n.isResigning = false
	n.leaderView = n.ListReplicas(n.now)
	for _, replica := range n.leaderView {
		if replica.ID != n.config.Self {
			n.getPeer(replica.ID).matchLag.observe(n.now, replica.Match, n.commit)
		}
	}
	n.raft.Tick()
	n.processReady()
	for _, p := range n.peers {
		n.sendAppends(p)
		n.admitIfFenced(p)
	}
	if n.transferTarget != 0 {
		n.continueTransfer()
	} else if n.isDiskLagging() && n.TransferLeadership(n.now, 0) == nil {
		n.config.Logger.Warn(
			"leader transfers leadership because its disk lags",
			"target",
			n.transferTarget,
			"lag",
			n.now-n.lagSince,
		)
		n.lagSince = n.now
	}
	if s := &n.storage; s.unsealedBytes >= n.config.SegmentBytes ||
		(s.hasUnsealed && n.now-s.unsealedSince >= n.config.SegmentAge) {
		n.proposeSeal()
	}
}

func getQuorum(voterCount int) int { return voterCount/2 + 1 }

// resign asks the followers for an election, since they do not suspect a leader that can send but
// not receive. It steps down only MaxSilence later: if the others cannot elect a successor, as when
// one of three is down and one is paused, an end of the epoch would only add to the stall.
func (n *Node) resign() {
	silence := n.now - n.quorumReceivedAt
	if silence > n.getFailureTimeout()+n.config.MaxSilence {
		n.config.Logger.Warn("leader steps down without responses from a quorum", "term", n.term, "silence", silence)
		n.restartRaft()
		return
	}
	if !n.isResigning {
		n.config.Logger.Warn("leader offers to resign without responses from a quorum", "term", n.term, "silence", silence)
	}
	n.isResigning = true
	n.sendResignations()
}

// checkQuorum reports whether a quorum has responded lately.
func (n *Node) checkQuorum() bool {
	times := make([]time.Duration, 0, 8)
	for _, id := range n.membership.Voters {
		if id == n.config.Self {
			times = append(times, n.now)
		} else {
			times = append(times, n.getPeer(id).respondedAt)
		}
	}
	slices.Sort(times)
	if receivedAt := times[len(times)-getQuorum(len(times))]; receivedAt > n.quorumReceivedAt {
		if len(times) > 1 {
			n.detector.observeGap(n.now, receivedAt-n.quorumReceivedAt, &n.config.Tuning)
		}
		n.quorumReceivedAt = receivedAt
	}
	return n.now < n.graceUntil || n.now-n.quorumReceivedAt < n.getFailureTimeout()
}

func (n *Node) getMatch(id uint64) (match uint64) {
	n.raft.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		if member == id {
			match = progress.Match
		}
	})
	return match
}

func (n *Node) isDiskLagging() bool {
	if !n.isLeader() {
		return false
	}
	if durableIndex := n.getMatch(n.config.Self); durableIndex >= n.lagIndex {
		n.lagIndex, n.lagSince = n.commit, n.now
	}
	return n.now-n.lagSince > n.config.DiskStallTimeout+2*n.writes.latency
}

// TransferLeadership ends the epoch and asks a voter to campaign as soon as it has the whole log.
// Zero selects the voter with the longest log. Proposals pause meanwhile, so a voter that could not
// lead at once is refused with ErrRetryable. If the voter is silent for the failure timeout, or has
// not taken over after MaxSilence, a new epoch begins here.
func (n *Node) TransferLeadership(now time.Duration, to uint64) error {
	n.now = now
	if err := n.checkEpoch(); err != nil || to == n.config.Self {
		return err
	}
	candidates := slices.DeleteFunc(n.ListReplicas(now), func(replica Replica) bool {
		return replica.State != StateVoter || replica.ID == n.config.Self || (to != 0 && replica.ID != to)
	})
	if len(candidates) == 0 {
		return fmt.Errorf("no live, caught-up voter matches transfer target %d (0 means any)", to)
	}
	candidates = slices.DeleteFunc(candidates, n.isLagging)
	if len(candidates) == 0 {
		return fmt.Errorf("%w: every voter that matches transfer target %d (0 means any) lags", ErrRetryable, to)
	}
	target := slices.MaxFunc(candidates, func(a, b Replica) int { return cmp.Compare(a.Match, b.Match) })
	n.endEpoch()
	n.transferTarget = target.ID
	n.transferDeadline = now + n.config.MaxSilence + 4*n.writes.latency
	n.transferRequested = false
	n.continueTransfer()
	return nil
}

// isLagging reports whether a follower is silent, or behind in its log or its state machine.
func (n *Node) isLagging(replica Replica) bool {
	p := n.getPeer(replica.ID)
	return p.isApplyLagging || max(n.now-p.respondedAt, p.matchLag.getLag(n.now)) > n.getFailureTimeout()
}

// continueTransfer does not use the library's transfer, which only an election timeout can abort.
func (n *Node) continueTransfer() {
	if n.now >= n.transferDeadline || n.now-n.getPeer(n.transferTarget).respondedAt > n.getFailureTimeout() {
		n.transferTarget = 0
		n.endEpoch()
		n.proposeEntry(wal.KindEmpty, nil)
	} else if n.getMatch(n.transferTarget) == n.last.index {
		n.transferRequested = true
		n.send(n.transferTarget, message{raftType: uint8(pb.MsgTimeoutNow), term: n.term})
	}
}
