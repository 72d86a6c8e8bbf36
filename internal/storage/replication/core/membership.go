package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// maxPromotionLag is how many committed entries a non-voter may lack when it becomes a voter.
const maxPromotionLag = 256

// ErrRetryable marks a refusal that ends by itself, such as a membership change in progress.
var ErrRetryable = errors.New("not possible yet")

// Change is a membership change of one member.
type Change = pb.ConfChangeType

// The membership changes.
const (
	ChangeAddNonVoter = pb.ConfChangeAddLearnerNode
	ChangePromote     = pb.ConfChangeAddNode
	ChangeRemove      = pb.ConfChangeRemoveNode
)

func convertToConfState(membership wal.Membership) *pb.ConfState {
	return &pb.ConfState{
		Voters:    slices.Clone(membership.Voters),
		Learners:  slices.Clone(membership.NonVoters),
		AutoLeave: new(false),
	}
}

func convertFromConfState(state *pb.ConfState) wal.Membership {
	return wal.Membership{
		Voters:    slices.Sorted(slices.Values(state.GetVoters())),
		NonVoters: slices.Sorted(slices.Values(state.GetLearners())),
	}
}

func buildChange(change Change, id uint64) *pb.ConfChangeV2 {
	return &pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: &change, NodeId: &id}}}
}

func checkMemberID(id uint64) error {
	if id == 0 || id >= placeholderID {
		return fmt.Errorf("member ID %d is reserved", id)
	}
	return nil
}

// BuildBootstrapBatch returns the first batch of every replica of a new group: the membership and,
// unless it is nil, firstEntry, both committed.
func BuildBootstrapBatch(voters, nonVoters []uint64, firstEntry []byte) (wal.Batch, error) {
	membership := convertFromConfState(&pb.ConfState{Voters: voters, Learners: nonVoters})
	members := membership.ListMembers()
	if len(voters) == 0 || len(slices.Compact(slices.Clone(members))) != len(members) {
		return wal.Batch{}, fmt.Errorf("voters %v and non-voters %v must be distinct and include a voter", voters, nonVoters)
	}
	if len(firstEntry) > MaxEntryBytes {
		return wal.Batch{}, fmt.Errorf("first entry has %d bytes, over the limit of %d", len(firstEntry), MaxEntryBytes)
	}
	data, err := proto.Marshal(convertToConfState(membership))
	if err = errors.Join(err, checkMemberID(members[0]), checkMemberID(members[len(members)-1])); err != nil {
		return wal.Batch{}, err
	}
	entries := []wal.Entry{{Index: 1, Term: 1, Kind: wal.KindBootstrap, Data: data}}
	if firstEntry != nil {
		entries = append(entries, wal.Entry{Index: 2, Term: 1, Kind: wal.KindApplication, Data: firstEntry})
	}
	return wal.Batch{Entries: entries, State: wal.State{Term: 1, Commit: uint64(len(entries)), Sequence: 1}}, nil
}

func (n *Node) applyMembershipEntry(entry wal.Entry) {
	var changes []*pb.ConfChangeV2
	if entry.Kind == wal.KindBootstrap {
		state := &pb.ConfState{}
		assertNoError(proto.Unmarshal(entry.Data, state))
		for _, id := range state.GetVoters() {
			changes = append(changes, buildChange(ChangePromote, id))
		}
		for _, id := range state.GetLearners() {
			changes = append(changes, buildChange(ChangeAddNonVoter, id))
		}
	} else {
		changes = append(changes, &pb.ConfChangeV2{})
		assertNoError(proto.Unmarshal(entry.Data, changes[0]))
	}
	for _, change := range changes {
		n.membership = convertFromConfState(n.raft.ApplyConfChange(change))
	}
	n.membershipEntry = entryID{term: entry.Term, index: entry.Index}
}

// learnCommittedMembership commits an entry that a peer knows to be committed. Without this, a
// group could stay leaderless: the replica with the longest log does not campaign, because it knows
// that it was removed or not that it was promoted, while the others need its vote.
func (n *Node) learnCommittedMembership(entry entryID) {
	if n.leader != 0 || entry.index <= n.commit {
		return
	}
	if term, err := n.storage.Term(entry.index); err == nil && term == entry.term {
		n.commit = entry.index
		n.restartRaft()
		n.processReady()
		n.writeBatch(wal.Batch{})
	}
}

// ChangeMembership proposes a change, unless Status.Membership already reflects it. It refuses a
// change after which fewer than a quorum of the voters would be live and caught up.
func (n *Node) ChangeMembership(now time.Duration, change Change, id uint64) error {
	n.now = now
	if err := errors.Join(checkMemberID(id), n.checkEpoch()); err != nil {
		return err
	}
	if n.changeIndex > n.delivered {
		return fmt.Errorf("%w: the membership change at index %d is not committed", ErrRetryable, n.changeIndex)
	}
	replicas := n.ListReplicas(now)
	position := slices.IndexFunc(replicas, func(replica Replica) bool { return replica.ID == id })
	switch {
	case change == ChangeAddNonVoter && position < 0:
	case change == ChangeAddNonVoter, change == ChangeRemove && position < 0:
		return nil
	case position < 0:
		return fmt.Errorf("member %d is not in the group", id)
	case change == ChangeRemove:
		replicas = slices.Delete(replicas, position, position+1)
	case replicas[position].Voter:
		return nil
	case replicas[position].State != StateNonVoter || replicas[position].Match+maxPromotionLag < n.commit:
		return fmt.Errorf(
			"%w: member %d is %s, at index %d of %d",
			ErrRetryable,
			id,
			replicas[position].State,
			replicas[position].Match,
			n.commit,
		)
	default:
		replicas[position].Voter, replicas[position].State = true, StateVoter
	}
	voters := slices.DeleteFunc(replicas, func(replica Replica) bool { return !replica.Voter })
	voterCount := len(voters)
	if liveCount := len(
		slices.DeleteFunc(voters, func(replica Replica) bool { return replica.State != StateVoter }),
	); liveCount < getQuorum(
		voterCount,
	) {
		return fmt.Errorf(
			"the change of member %d would leave %d live voters of %d, fewer than a quorum",
			id,
			liveCount,
			voterCount,
		)
	}
	data, err := proto.Marshal(buildChange(change, id))
	assertNoError(err)
	n.changeIndex = n.proposeEntry(wal.KindMembershipChange, data)
	if n.changeIndex == 0 {
		return fmt.Errorf("%w: too many entries are uncommitted", ErrRetryable)
	}
	return nil
}

func (n *Node) isLive(p *peer) bool { return n.now-p.receivedAt <= n.config.MaxSilence }

// ListReplicas returns the members as the leader sees them. Without a leader it returns this
// replica's own view.
func (n *Node) ListReplicas(now time.Duration) []Replica {
	n.now = now
	if !n.isLeader() && len(n.leaderView) > 0 {
		return slices.Clone(n.leaderView)
	}
	var replicas []Replica
	for _, id := range n.membership.ListMembers() {
		replica := Replica{ID: id, State: StateNonVoter, Voter: slices.Contains(n.membership.Voters, id)}
		recovery, live := n.recovery, true
		if id != n.config.Self {
			p := n.getPeer(id)
			recovery, live = p.recovery, n.isLive(p) || id == n.leader
		}
		switch {
		case !live:
			replica.State = StateDown
		case recovery != wal.CauseNone:
			replica.State = StateRecovering
		case replica.Voter:
			replica.State = StateVoter
		}
		if n.isLeader() {
			replica.Match = n.getMatch(id)
		}
		replicas = append(replicas, replica)
	}
	return replicas
}
