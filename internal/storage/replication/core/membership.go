package core

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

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

// HasOtherVoter reports whether the snapshot of contents has a voter other than self, or a later entry adds one.
func HasOtherVoter(contents wal.Contents, self uint64) bool {
	voters := slices.Clone(contents.Snapshot.Membership.Voters)
	for _, entry := range contents.Entries {
		if entry.Kind != wal.KindMembershipChange {
			continue
		}
		changes := &pb.ConfChangeV2{}
		assertNoError(proto.Unmarshal(entry.Data, changes))
		for _, change := range changes.GetChanges() {
			if change.GetType() == ChangePromote {
				voters = append(voters, change.GetNodeId())
			}
		}
	}
	return slices.ContainsFunc(voters, func(id uint64) bool { return id != self })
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
