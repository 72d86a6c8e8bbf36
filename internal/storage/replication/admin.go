package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

const pollInterval = 2 * time.Millisecond

// pollNode repeats step, under the mutex, for as long as it returns core.ErrRetryable.
func (g *Group) pollNode(ctx context.Context, step func(now time.Duration, status core.Status) error) error {
	for {
		err := ErrClosed
		g.stepNode(func(now time.Duration) { err = step(now, g.node.GetStatus()) })
		if !errors.Is(err, core.ErrRetryable) {
			return err
		}
		if !wait.Sleep(ctx, pollInterval) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

func newPendingError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", core.ErrRetryable, fmt.Sprintf(format, arguments...))
}

// Flush returns once a wal.Reader of the directory sees every entry that has been applied.
func (g *Group) Flush(ctx context.Context) error {
	var sequence uint64
	return g.pollNode(ctx, func(now time.Duration, status core.Status) error {
		if sequence == 0 {
			sequence = g.node.Flush(now)
		}
		if status.DurableSequence < sequence {
			return newPendingError("the write is not durable")
		}
		return nil
	})
}

// ReadIndex returns an index at or after every entry that was committed before the call, as
// confirmed by a majority. It costs one commit, and only the leader can perform it.
func (g *Group) ReadIndex(ctx context.Context) (uint64, error) {
	var index, term uint64
	err := g.pollNode(ctx, func(now time.Duration, status core.Status) (err error) {
		if index != 0 && status.Term == term && status.Commit >= index {
			return nil
		}
		if index == 0 || status.Term != term || status.Leader != g.config.Self {
			if index, err = g.node.ProposeBarrier(now); err != nil {
				return err
			}
			term = status.Term
		}
		return newPendingError("the entry at index %d is not committed", index)
	})
	return index, err
}

// SealSegment ends the current segment on all replicas, and returns once this one, which must be
// the leader, has sealed it.
func (g *Group) SealSegment(ctx context.Context) error {
	var index, tenure uint64
	return g.pollNode(ctx, func(now time.Duration, status core.Status) (err error) {
		if index == 0 || (status.Tenure != tenure && status.SealedIndex < index) {
			if index, err = g.node.ProposeSeal(now); err != nil {
				return err
			}
			tenure = status.Tenure
		}
		if g.sealer.sealedIndex.Load() < index {
			return newPendingError("the segment that ends at index %d is not sealed", index)
		}
		return nil
	})
}

// TransferLeadership makes a live voter the leader; zero selects the one with the longest log.
// Proposals pause meanwhile, for a few milliseconds if that voter is healthy.
func (g *Group) TransferLeadership(ctx context.Context, to MemberID) error {
	started := false
	return g.pollNode(ctx, func(now time.Duration, status core.Status) error {
		switch {
		case !started:
			if err := g.node.TransferLeadership(now, to); err != nil || to == g.config.Self {
				return err
			}
			started = true
		case status.Leader == 0 || status.TransferTarget != 0:
		case status.Leader == g.config.Self || (to != 0 && status.Leader != to):
			return fmt.Errorf(
				"leadership transfer to member %d (0 means any) ended with member %d as the leader",
				to,
				status.Leader,
			)
		default:
			return nil
		}
		return newPendingError("leadership is being transferred")
	})
}

// Precondition refuses a change of the current membership with an error. It runs immediately before the change is
// proposed, and must not call the Group.
type Precondition func(Membership) error

// AddMember adds a replica that was opened on an empty directory, first as a non-voter. If voter is
// true, it then waits until the replica is complete, and promotes it. Repeating a call is safe.
func (g *Group) AddMember(ctx context.Context, id MemberID, voter bool, preconditions ...Precondition) error {
	err := g.changeMembership(
		ctx,
		core.ChangeAddNonVoter,
		id,
		preconditions,
		func(status core.Status) bool { return status.Membership.Contains(id) },
	)
	if err != nil || !voter {
		return err
	}
	return g.changeMembership(
		ctx,
		core.ChangePromote,
		id,
		preconditions,
		func(status core.Status) bool { return slices.Contains(status.Membership.Voters, id) },
	)
}

// RemoveMember removes a replica, which may be this one, once a quorum of the remaining voters is complete.
// It fails if fewer than a quorum of them are live. Repeating a call is safe.
func (g *Group) RemoveMember(ctx context.Context, id MemberID, preconditions ...Precondition) error {
	return g.changeMembership(
		ctx,
		core.ChangeRemove,
		id,
		preconditions,
		func(status core.Status) bool { return !status.Membership.Contains(id) },
	)
}

func (g *Group) changeMembership(
	ctx context.Context,
	change core.Change,
	id MemberID,
	preconditions []Precondition,
	isComplete func(core.Status) bool,
) error {
	accepted := false
	return g.pollNode(ctx, func(now time.Duration, status core.Status) error {
		// Only the leader's membership is known to be current, so it must accept the change first.
		if accepted && isComplete(status) {
			return nil
		}
		for _, check := range preconditions {
			// Without a tenure the membership may be old, and the change is refused below.
			if err := check(status.Membership); err != nil && status.Tenure != 0 {
				return err
			}
		}
		if err := g.node.ChangeMembership(now, change, id); err != nil {
			return err
		}
		accepted = true
		return newPendingError("the change of member %d is not committed", id)
	})
}
