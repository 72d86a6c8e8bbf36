package core

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// proposer appends a leader's entries, and begins and ends the tenures in which it accepts proposals.
type proposer struct {
	*replica
	pacer *pacer
	proposerState
}

// proposerState is zero on a replica that is not the leader.
type proposerState struct {
	// tenure is the index of the empty entry after which proposals are accepted, or zero. Tenures
	// therefore increase across all replicas and terms.
	tenure uint64
	// barrierIndex is the least index at which an empty entry may begin the next tenure.
	barrierIndex uint64
	sealIndex    uint64 // of the last proposed seal entry
	changeIndex  uint64 // of the last proposed membership change
}

func (pr *proposer) beginTenureAfter(barrier wal.Entry) {
	if pr.isLeader() && pr.tenure == 0 && barrier.Term == pr.term && barrier.Index >= pr.barrierIndex {
		pr.tenure = barrier.Index
		pr.config.Host.Deliver(Event{Kind: EventLead, Tenure: pr.tenure})
	}
}

func (pr *proposer) endTenure() {
	if pr.tenure != 0 {
		pr.tenure = 0
		pr.config.Host.Deliver(Event{Kind: EventStepDown})
	}
	pr.barrierIndex = pr.log.last.index + 1
}

func (pr *proposer) checkTenure() error {
	if !pr.isLeader() {
		return fmt.Errorf("%w: the leader is member %d", ErrNotLeader, pr.leader)
	}
	if pr.tenure == 0 {
		return fmt.Errorf("%w: leadership is being established or transferred", ErrRetryable)
	}
	return nil
}

// proposeEntry returns the index of the new entry, or zero if the library dropped it. The library
// copies data, and as leader never drops an entry without data.
func (pr *proposer) proposeEntry(kind wal.Kind, data []byte) uint64 {
	entries := []*pb.Entry{{Type: pb.EntryType(kind).Enum(), Data: data}}
	if pr.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &pr.config.Self, Entries: entries}) != nil {
		return 0
	}
	pr.pacer.creditProposal(len(data))
	pr.driver.processReady()
	return pr.log.last.index
}

func (pr *proposer) proposeData(data []byte) {
	if len(data) > MaxEntryBytes || pr.proposeEntry(wal.KindApplication, data) == 0 {
		pr.config.Logger.Error(
			"proposal dropped",
			"bytes",
			len(data),
			"max_entry_bytes",
			MaxEntryBytes,
			"uncommitted_entries",
			pr.log.last.index-pr.commit,
		)
		pr.endTenure()
		pr.proposeEntry(wal.KindEmpty, nil)
	} else if pr.log.unsealedBytes >= pr.config.SegmentBytes {
		pr.proposeSeal()
	}
}

func (pr *proposer) proposeSeal() {
	if pr.tenure != 0 && pr.sealIndex <= pr.log.delivered {
		pr.sealIndex = pr.proposeEntry(wal.KindSeal, nil)
	}
}

// proposeChange implements Node.ChangeMembership.
func (pr *proposer) proposeChange(change Change, id uint64) error {
	if err := errors.Join(checkMemberID(id), pr.checkTenure()); err != nil {
		return err
	}
	if pr.changeIndex > pr.log.delivered {
		return fmt.Errorf("%w: the membership change at index %d is not committed", ErrRetryable, pr.changeIndex)
	}
	replicas := pr.listReplicas()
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
	case !replicas[position].IsComplete():
		return fmt.Errorf(
			"%w: member %d %s, and is at index %d of %d",
			ErrRetryable,
			id,
			replicas[position].DescribeDeficit(),
			replicas[position].Match,
			pr.commit,
		)
	default:
		replicas[position].Voter, replicas[position].State = true, StateVoter
	}
	if err := checkVoters(change, id, replicas); err != nil {
		return err
	}
	data, err := proto.Marshal(buildChange(change, id))
	assertNoError(err)
	pr.changeIndex = pr.proposeEntry(wal.KindMembershipChange, data)
	if pr.changeIndex == 0 {
		return fmt.Errorf("%w: too many entries are uncommitted", ErrRetryable)
	}
	return nil
}

// checkVoters refuses a change of member id unless a quorum of the voters in replicas, the resulting members, is live.
// A removal also waits until a quorum is complete, so it neither stops the commits nor removes a last copy.
func checkVoters(change Change, id uint64, replicas []Replica) error {
	var voterCount, liveCount, completeCount int
	var incomplete Replica
	for _, replica := range replicas {
		if !replica.Voter {
			continue
		}
		voterCount++
		if replica.State != StateVoter {
			continue
		}
		liveCount++
		if replica.IsComplete() {
			completeCount++
		} else {
			incomplete = replica
		}
	}
	switch quorum := getQuorum(voterCount); {
	case liveCount < quorum:
		return fmt.Errorf(
			"the change of member %d would leave %d live voters of %d, fewer than a quorum",
			id,
			liveCount,
			voterCount,
		)
	case change == ChangeRemove && completeCount < quorum:
		return fmt.Errorf(
			"%w: the removal of member %d would leave %d complete voters of %d, fewer than a quorum; member %d %s",
			ErrRetryable,
			id,
			completeCount,
			voterCount,
			incomplete.ID,
			incomplete.DescribeDeficit(),
		)
	default:
		return nil
	}
}
