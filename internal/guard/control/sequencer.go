package control

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// UrgentStepInterval batches registrations and other urgent changes.
	UrgentStepInterval = 10 * time.Millisecond
	// catchUpStepInterval applies while cluster time is corrected faster than by slewing. Other nodes
	// follow with each change, so shorter steps keep their arrival stamps closer to it.
	catchUpStepInterval = 40 * time.Millisecond
	// commitValidity is how long after its start a committed step shows that the leader is not deposed. A worker
	// looks for another leader only once its answers stop, so this leaves the next step just 50 ms to commit.
	commitValidity = 3 * StepInterval / 2
	// maxDeferredAnswers bounds the answers that wait for a commit.
	maxDeferredAnswers = 65536
)

// Answer is the answer to a summary of the guard Via.
type Answer struct {
	Via protocol.MemberID
	*protocol.SummaryAnswer
}

// Sequencer paces a Leader's steps, and delays answers until a commit confirms them.
// Each time.Duration that it takes or returns is a reading of the monotonic clock.
type Sequencer struct {
	*Leader
	lastStep, confirmedUntil time.Duration
	isCatchingUp             bool
	// deferred waits for the next step, and committing for the commit of the current one.
	deferred, committing []Answer
}

// NewSequencer starts a leadership on the committed catalog, which was applied at appliedAt.
func NewSequencer(current *catalog.Catalog, appliedAt time.Duration) *Sequencer {
	return &Sequencer{Leader: NewLeader(current), lastStep: appliedAt}
}

// GetNextStepTime returns when the next step is due, unless a command comes first.
func (s *Sequencer) GetNextStepTime() time.Duration {
	if s.IsStepUrgent() {
		return s.lastStep + UrgentStepInterval
	} else if s.isCatchingUp {
		return s.lastStep + catchUpStepInterval
	}
	return s.lastStep + StepInterval
}

// BeginStep returns the change to propose, as Leader.Step does. FinishStep must precede the next call.
func (s *Sequencer) BeginStep(
	monotonic time.Duration,
	now protocol.Time,
	actor protocol.KeyID,
	command Command,
) (*catalog.Change, error) {
	sinceLastChange := monotonic - s.lastStep
	s.isCatchingUp = now.Sub(s.catalog.Time) > sinceLastChange+sinceLastChange/16 // Slewing adds at most 1/20.
	s.lastStep = monotonic
	s.committing = s.deferred
	s.deferred = nil
	return s.Step(now, sinceLastChange, actor, command)
}

// FinishStep takes the catalog that the committed change produced, and returns the answers to send.
func (s *Sequencer) FinishStep(current *catalog.Catalog) []Answer {
	s.SetCatalog(current)
	s.confirmedUntil = s.lastStep + commitValidity
	for _, answer := range s.committing {
		answer.Common.Elapsed = current.Elapsed
	}
	return s.committing
}

// AnswerSummary returns the answer to plain renewals while commits succeed.
// Otherwise it returns nil, and a later FinishStep returns the answer.
func (s *Sequencer) AnswerSummary(
	monotonic time.Duration,
	via protocol.MemberID,
	summary *protocol.HeartbeatSummary,
) *protocol.SummaryAnswer {
	answer := s.HandleSummary(summary)
	isUndecided := func(exception protocol.LeaseException) bool { return exception.State != protocol.LeaseGranted }
	if monotonic < s.confirmedUntil && !slices.ContainsFunc(answer.Exceptions, isUndecided) {
		return answer
	}
	if len(s.deferred) < maxDeferredAnswers {
		s.deferred = append(s.deferred, Answer{via, answer})
	}
	return nil
}

// CountVoters returns the count of the control group's voters.
func CountVoters(current *catalog.Catalog) (count int) {
	for _, member := range current.Members {
		if member.ControlVoter && !member.Removed {
			count++
		}
	}
	return count
}
