package routing

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Leaders has the leader of each group's highest known term, in group order. It is immutable.
type Leaders []protocol.Leader

func (l Leaders) findIndex(group uint32) (int, bool) {
	return slices.BinarySearchFunc(
		l,
		group,
		func(leader protocol.Leader, group uint32) int { return int(leader.Group) - int(group) },
	)
}

// GetLeader returns the leader of a group, or 0.
func (l Leaders) GetLeader(group uint32) protocol.MemberID {
	if index, found := l.findIndex(group); found {
		return l[index].Member
	}
	return 0
}

// Merge returns the table with the reported leaders of higher terms, and the groups of those leaders.
// A shard's queued requests belong to sessions of its previous term, and the caller discards them:
// a later leadership would admit attempts that no gateway waits for.
func (l Leaders) Merge(reported ...protocol.Leader) (merged Leaders, changedGroups []uint32) {
	merged = l
	for _, leader := range reported {
		index, found := merged.findIndex(leader.Group)
		if leader.Member == 0 || found && merged[index].Term >= leader.Term {
			continue
		}
		merged, changedGroups = slices.Clone(merged), append(changedGroups, leader.Group)
		if found {
			merged[index] = leader
		} else {
			merged = slices.Insert(merged, index, leader)
		}
	}
	return merged, changedGroups
}
