package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// ListStoredVoters returns, in ascending order, the voters on which a resumption from contents can depend: those at
// the commit index, and those that a later entry promotes.
func ListStoredVoters(contents wal.Contents) ([]uint64, error) {
	voters := slices.Clone(contents.Snapshot.Membership.Voters)
	for _, entry := range contents.Entries {
		var err error
		state, change := &pb.ConfState{}, &pb.ConfChangeV2{}
		switch entry.Kind {
		case wal.KindBootstrap:
			err = proto.Unmarshal(entry.Data, state)
		case wal.KindMembershipChange:
			err = proto.Unmarshal(entry.Data, change)
		default:
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", entry.Index, err)
		}
		voters = append(voters, state.GetVoters()...)
		for _, single := range change.GetChanges() {
			if single.GetType() == ChangePromote {
				voters = append(voters, single.GetNodeId())
			} else if entry.Index <= contents.State.Commit {
				voters = slices.DeleteFunc(voters, func(id uint64) bool { return id == single.GetNodeId() })
			}
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters), nil
}
