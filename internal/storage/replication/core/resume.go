package core

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A resumed group may have lost committed entries, which Raft assumes to be impossible. It therefore
// continues in a term of a new cluster epoch, so no term of the lost history repeats. A replica that took
// no part in the resumption, such as a non-voter, recovers when it meets the epoch. If its log is not known
// to be a prefix of the leader's, it is superseded: it stays silent until its host has emptied its disk.

// resumer ends the waiting of a group in which every voter waits, and which therefore has no leader to admit them.
type resumer struct {
	*replica
	sender    *sender
	recoverer *recoverer
	// resumeSequence is the batch that records this replica's resumption, or zero once the others are told.
	resumeSequence uint64
	// firstWallSecond is the Unix time at which this replica first could have resumed, or zero.
	firstWallSecond int64
}

// IsResumable reports whether a group resumes by itself when all its voters have such a cause.
func IsResumable(cause wal.RecoveryCause) bool {
	return cause == wal.CauseMoved || cause == wal.CauseRestored
}

// DescribeRemedy tells the operator how to resume a group that has too few voters left to admit one with cause.
func DescribeRemedy(cause wal.RecoveryCause) string {
	const restore = "start every voter once with --restored, which accepts the loss of later writes"
	if cause == wal.CauseCopied {
		return "if the copies were made after the guards' last run, start every voter once with --moved; otherwise " + restore
	}
	return restore
}

// resumeRestoredGroup restarts a group whose voters were all moved with all their writes, or
// declared restored. No replica can then know more than the one with the best log, which tells
// the others to vote again, but for no shorter log.
func (r *resumer) resumeRestoredGroup() {
	if !IsResumable(r.recovery.cause) || r.disk.isWritePending() {
		return
	}
	others, isKnown := r.listOtherVoters()
	if r.mayRepeatEpoch() || !isKnown {
		return
	}
	term, isDeclared := r.term, r.recovery.cause == wal.CauseRestored
	for _, id := range others {
		p := r.getPeer(id)
		reported := p.waiting && IsResumable(p.recovery) && r.now-p.reportedAt <= r.config.MaxSilence
		isPreferred := r.log.last == p.last && id < r.config.Self && slices.Contains(r.log.membership.Voters, id)
		if !reported || r.log.last.isBefore(p.last) || isPreferred {
			return
		}
		term = max(term, p.term)
		isDeclared = isDeclared || p.recovery == wal.CauseRestored
	}
	r.config.Logger.Warn(
		"all voters are moved or restored; the group resumes from this replica's log",
		"index",
		r.log.last.index,
	)
	r.recovery.cause, r.recovery.minimumLog = wal.CauseNone, r.log.last
	r.recoverer.adoptTerm(r.getResumeTerm(term, isDeclared), r.config.Self)
	r.deadline = r.now
	r.resumeSequence = r.disk.sequence
	for _, p := range r.listVoterPeers() {
		p.resumedAttempt = p.attempt
	}
}

// mayRepeatEpoch reports whether the lost history may have been resumed in the current second, which names the epoch.
func (r *resumer) mayRepeatEpoch() bool {
	if r.config.GetWallTime == nil {
		return false
	}
	second := r.config.GetWallTime().Unix()
	r.firstWallSecond = cmp.Or(r.firstWallSecond, second)
	return second == r.firstWallSecond
}

// listOtherVoters returns the voters that must take part in a resumption from this log. isKnown is false if this
// replica is no voter, or cannot tell yet.
func (r *resumer) listOtherVoters() (ids []uint64, isKnown bool) {
	ids, isKnown = r.log.membership.Voters, slices.Contains(r.log.membership.Voters, r.config.Self)
	if isKnown && len(ids) == 1 && r.config.ListRecordedVoters != nil {
		ids, isKnown = r.config.ListRecordedVoters()
	} else if hosts := r.listHostsIfVoterIsAbsent(); hosts != nil {
		ids = hosts
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return id == r.config.Self }), isKnown
}

// listHostsIfVoterIsAbsent returns the group's hosts if they include this restored replica and a quorum of its voters,
// but not all of those. Otherwise it returns nil. If every host waits, no replica of the group can have a leader.
func (r *resumer) listHostsIfVoterIsAbsent() []uint64 {
	if r.recovery.cause != wal.CauseRestored || r.config.ListHosts == nil {
		return nil
	}
	hosts, isKnown := r.config.ListHosts()
	voters := r.log.membership.Voters
	present := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !slices.Contains(hosts, id) })
	if !isKnown || !slices.Contains(present, r.config.Self) ||
		len(present) == len(voters) || len(present) < getQuorum(len(voters)) {
		return nil
	}
	return hosts
}

func (r *resumer) listVoterPeers() []*peer {
	return slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool {
		return !slices.Contains(r.log.membership.Voters, p.ID)
	})
}

// announceResume tells the other voters of the resumption once it is durable. If one resumed earlier and this
// replica crashed back into waiting, the group could neither resume again nor elect a leader.
func (r *resumer) announceResume() {
	if r.resumeSequence == 0 || r.disk.durableSequence < r.resumeSequence {
		return
	}
	r.resumeSequence = 0
	for _, p := range r.listVoterPeers() {
		r.sendResume(p)
	}
}

// getResumeTerm returns the term in which a group resumes whose highest term was term.
func (r *resumer) getResumeTerm(term uint64, isDeclared bool) uint64 {
	if r.config.GetWallTime == nil {
		return term + 1
	}
	return protocol.GetTermEpoch(term).Next(r.config.GetWallTime(), isDeclared).GetBase()
}

func isEarlierEpoch(term, otherTerm uint64) bool {
	return protocol.GetTermEpoch(term) < protocol.GetTermEpoch(otherTerm)
}

// hasMissedResume reports whether a waiting voter restarted before it learned of the resumption. Nothing has
// been appended since, so it can still take part.
func (r *resumer) hasMissedResume(p *peer) bool {
	last := r.log.last
	hasJustResumed := r.recovery.cause == wal.CauseNone && last == r.recovery.minimumLog && last.index > 0
	return hasJustResumed && IsResumable(p.recovery) && isEarlierEpoch(p.term, r.term) && !last.isBefore(p.last) &&
		slices.Contains(r.log.membership.Voters, p.ID)
}

func (r *resumer) sendResume(p *peer) {
	if r.resumeSequence != 0 || r.recovery.minimumLog.index == 0 {
		return
	}
	r.sender.send(p.ID, message{
		kind:    kindResume,
		attempt: p.attempt.baseSequence,
		term:    r.term,
		logTerm: r.recovery.minimumLog.term,
		index:   r.recovery.minimumLog.index,
	})
}
