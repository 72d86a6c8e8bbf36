package core

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

const (
	// maxLagTime is how long a committed entry may be missing from a complete replica's disk or state machine.
	maxLagTime = time.Second
	// maxLagEntries is how many committed entries such a replica's disk may lack for longer than Tuning.MaxSilence.
	maxLagEntries = 256
)

// Deficit is the first kind of data that a replica lacks, or is not known to have.
type Deficit uint8

// The values of Deficit.
const (
	DeficitNone    Deficit = iota
	DeficitLog             // committed entries are not on its disk
	DeficitState           // its state machine, and so its bulk data, are behind its log
	DeficitHistory         // it lacks sealed segments that are not pruned, and that a live member may have
	DeficitBulk            // its disk fails reads of its bulk data
)

// String returns a predicate for a sentence about the replica.
func (d Deficit) String() string {
	switch d {
	case DeficitNone:
		return "has all data"
	case DeficitLog:
		return "lacks committed entries"
	case DeficitState:
		return "has not applied its log"
	case DeficitBulk:
		return "cannot read its request IDs"
	default:
		return "lacks sealed audit history"
	}
}

// IsComplete reports whether the replica is live and holds all of the group's data, so that it can replace any other.
// Promotion, removal, the cluster's status and a guard's readiness all use this definition.
func (r Replica) IsComplete() bool {
	return (r.State == StateVoter || r.State == StateNonVoter) && r.Deficit == DeficitNone
}

// DescribeDeficit returns a predicate that says why the replica is not complete.
func (r Replica) DescribeDeficit() string {
	if r.State == StateDown || r.State == StateRecovering {
		return "is " + string(r.State)
	}
	return r.Deficit.String()
}

// progressMeter proves how recently a position had reached a rising target. Unlike a lagMeter, its zero value
// proves nothing, so a replica that is far behind is not complete in the first moments of a measurement.
type progressMeter struct {
	// sample is the target at sampledAt, or zero if the position has reached it.
	sample    uint64
	sampledAt time.Duration
	// reachedAt, valid if hasReached, is the latest time whose target the position has reached.
	reachedAt  time.Duration
	hasReached bool
}

// measureLag records position and target, and returns an upper bound on how long position is behind.
func (m *progressMeter) measureLag(now time.Duration, position, target uint64) time.Duration {
	switch {
	case position >= target:
		*m = progressMeter{reachedAt: now, hasReached: true}
	case m.sample == 0:
		m.sample, m.sampledAt = target, now
	case position >= m.sample:
		*m = progressMeter{sample: target, sampledAt: now, reachedAt: m.sampledAt, hasReached: true}
	}
	if !m.hasReached {
		return never
	}
	return now - m.reachedAt
}

// deficitState is what a replica measures to find the Deficit of each member.
type deficitState struct {
	// LacksHistory is set by the host while it has not verified that the sealed history is complete.
	LacksHistory bool
	// IsBulkUnreadable is set by the host.
	IsBulkUnreadable bool
	// UnaskedMembers were down when the host asked for missing history. It lacks history while one of them is live.
	UnaskedMembers []uint64
	applyProgress  progressMeter
	// logProgress has a meter for each member, measured as the leader of logProgressTerm.
	logProgress     map[uint64]progressMeter
	logProgressTerm uint64
}

// measureLocalDeficit returns the Deficit that only this replica can know, which each of its messages reports.
func (r *replica) measureLocalDeficit() Deficit {
	switch {
	case r.IsBulkUnreadable:
		return DeficitBulk
	case r.applyProgress.measureLag(r.now, r.log.applied, r.log.delivered) > maxLagTime,
		r.recovery.cause != wal.CauseNone:
		return DeficitState
	case r.LacksHistory, slices.ContainsFunc(r.UnaskedMembers, r.isLiveMember):
		return DeficitHistory
	default:
		return DeficitNone
	}
}

// isLiveMember reports whether id may be a live member. A follower relies on the leader's view.
func (r *replica) isLiveMember(id uint64) bool {
	if r.isLeader() {
		return slices.Contains(r.log.membership.ListMembers(), id) && r.isLive(r.getPeer(id))
	}
	return len(r.leaderView) == 0 ||
		slices.ContainsFunc(r.leaderView, func(view Replica) bool { return view.ID == id && view.State != StateDown })
}

// measureLogDeficit reports whether a member's disk lacks committed entries. Only the leader can exclude that.
func (r *replica) measureLogDeficit(member Replica) bool {
	if !r.isLeader() {
		return true
	}
	if r.logProgressTerm != r.term {
		r.logProgress, r.logProgressTerm = map[uint64]progressMeter{}, r.term
	}
	if member.State == StateDown || member.State == StateRecovering {
		delete(r.logProgress, member.ID)
		return true
	}
	meter := r.logProgress[member.ID]
	lag := meter.measureLag(r.now, member.Match, r.commit)
	r.logProgress[member.ID] = meter
	return lag > maxLagTime || lag > r.config.MaxSilence && member.Match+maxLagEntries < r.commit
}
