package dispatch

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Job is an open ticket. The caller sets the exported fields, does not copy the
// Job after Submit, Restore or Enqueue, and zeroes it for reuse after Finish.
type Job struct {
	Index      int32 // the caller's own
	Gateway    protocol.Incarnation
	Features   protocol.Features
	Class      protocol.Class
	Conforming bool
	Arrival    protocol.Time
	Proposal   protocol.Proposal
	// MaxInputTokens is that of the protocol.Attempt, or 0 for a job of a former leader.
	MaxInputTokens uint32
	// IsBatch is that of the protocol.Attempt.
	IsBatch bool
	// Prefixes is that of the protocol.Attempt, or zero for a job of a former leader.
	Prefixes protocol.PrefixHashes

	flow   *flow
	subset *subset // nil if the job may use any worker
	// slotCount is the slots that the job occupies: one for each sequence, and at most all of one worker.
	slotCount int32
	// isWidthUnknown says that slotCount is 1 only because the pool had no live worker.
	isWidthUnknown bool
	// rank is set for an assured job by flow.grantBudget, before each search for its worker.
	rank rank
	// isTimely is set for a conforming job that can still meet its deadline.
	isTimely bool
	// mayPreemptBorrowed is protocol.Assignment.PreemptsBorrowed, and the others have its names.
	mayPreemptBorrowed, isExclusive bool
	// isBurst is set for a job of rankProtected beyond its contract's concurrency. usesBurstSlots says that it counts
	// toward pool.getBurstSlots.
	isBurst, usesBurstSlots bool
	// isShort says that the job's stated size lets an assured job wait for its end.
	isShort bool
	// isLong says that the job should hold its slots for many times the model's nominal execution time.
	isLong bool
	// rejectionCount counts the assignments that workers have rejected, up to 255.
	rejectionCount uint8
	// wasRejectedAsSlow is set once a worker has rejected the job because of overdue tokens. Another tenant's
	// request may be the cause, and each rejection resends the body, so the job is not rejected early again.
	wasRejectedAsSlow bool
	// expected and bound are the guard's own estimate and upper estimate of the
	// execution time in seconds, or 0 if unknown.
	expected, bound float64

	// While assigned:
	worker *worker
	// isFirm says that the job's rank does not return its slots, because the worker cannot preempt it.
	// isPinned says that it also counts toward worker.unreserved.
	isFirm, isPinned bool
	// isDeferred is set for an assured job of several sequences that waits on its worker, where timely jobs overtake it.
	isDeferred bool
	// isRecentBurst is set for a job with isBurst and without usesBurstSlots, until maxOutcomeDelay has passed.
	isRecentBurst bool
	// isReclaiming is set if it has Placement.ExcessTenant.
	isReclaiming bool
	// isPromisedSlot is set for a timely job whose worker should free a slot by startsBy.
	isPromisedSlot bool
	// isSlowIfRejected is set if it has Placement.RejectEarly and should find a free slot.
	isSlowIfRejected bool
	timerIndex       uint8
	assignedAtStart  uint32
	// promptTime is the usual time for the uncached part of a large prompt.
	promptTime time.Duration
	// replacedPrompts are those that the prefixIndex had for Prefixes.
	replacedPrompts [protocol.MaxPrefixHashes]lastPrompt
	assignedAt      protocol.Time // 0 if restored
	// dueAt is that of the job's jobTimer, at timerIndex, or 0. Another job may have replaced that timer.
	dueAt protocol.Time
	// startsBy is when the worker rejects the job if it still waits, or 0 if it was restored.
	startsBy protocol.Time

	losses []loss // oldest first
	// unreachedWorker is the last one to which the gateway could not deliver the job, at unreachedAt.
	unreachedWorker *worker
	unreachedAt     protocol.Time
	// rejectingWorker has rejected the job last.
	rejectingWorker *worker
	fullWorkers     *fullWorkers // nil if there is none

	queued    bool
	laneIndex uint8 // of a queued best-effort job
	// An assigned job of rankBorrowed or with isRecentBurst is in assignedJobs.expiry, by its queueNode.
	queueNode, expiryNode heapNode[Job]
}

// rank orders the jobs by their right to a slot.
type rank uint8

const (
	// rankProtected jobs are never preempted within their contract's limits.
	rankProtected rank = iota
	// rankBorrowed jobs are the other assured ones, and have rankOverdue after their Placement.MinRunTime.
	rankBorrowed
	rankOverdue
	rankBestEffort
	rankCount
)

var (
	ranksByPriority  = [...]rank{rankProtected, rankBorrowed, rankBestEffort}
	prioritiesByRank = [rankCount]protocol.Priority{
		protocol.PriorityConforming, protocol.PriorityBorrowed, protocol.PriorityBorrowed, protocol.PriorityBestEffort,
	}
)

// isLate reports whether the job's deadline has passed. It would go first, and make others late too.
func (j *Job) isLate(now protocol.Time) bool {
	return getSecondsBetween(j.Arrival, now) > max(j.flow.deadline, minLateAge.Seconds())
}

// getTokensPerSlot divides a count of output tokens among the job's slots, which generate in parallel.
func (j *Job) getTokensPerSlot(tokenCount uint32) uint32 {
	if j.slotCount <= 1 || tokenCount == 0 {
		return tokenCount
	}
	return max(tokenCount/min(uint32(j.slotCount), j.Features.Size.GetSequences()), 1)
}

// getSlotCountOn returns the slots that the job would occupy on w.
func (j *Job) getSlotCountOn(w *worker) int32 {
	return min(j.slotCount, int32(max(w.declaredSlots, 1)))
}

// Placement is where and how a job runs; see protocol.Assignment.
type Placement struct {
	Worker                                  protocol.WorkerID
	Priority                                protocol.Priority
	Preempt, PreemptsBorrowed, RejectEarly  bool
	IsExclusive, IsLight                    bool
	ExcessTenant                            protocol.TenantID
	MaxSlots, UnreservedSlots, CachedTokens uint32
	PreemptAfter, MaxWait                   time.Duration
	Deadline, MinRunTime                    time.Duration
	TokenInterval, MaxPromptDelay           time.Duration
}

// ToAssignment returns the placement as a worker receives it.
func (p *Placement) ToAssignment(id, watermark protocol.AssignmentID, timeout time.Duration) protocol.Assignment {
	return protocol.Assignment{
		ID:               id,
		Watermark:        watermark,
		Priority:         p.Priority,
		Preempt:          p.Preempt,
		PreemptsBorrowed: p.PreemptsBorrowed,
		RejectEarly:      p.RejectEarly,
		IsExclusive:      p.IsExclusive,
		IsLight:          p.IsLight,
		ExcessTenant:     p.ExcessTenant,
		MaxSlots:         p.MaxSlots,
		UnreservedSlots:  p.UnreservedSlots,
		CachedTokens:     p.CachedTokens,
		PreemptAfter:     p.PreemptAfter,
		MaxWait:          p.MaxWait,
		Deadline:         p.Deadline,
		MinRunTime:       p.MinRunTime,
		TokenInterval:    p.TokenInterval,
		MaxPromptDelay:   p.MaxPromptDelay,
		Timeout:          timeout,
	}
}

// SubmitResult answers Submit.
type SubmitResult struct {
	Admitted  bool      // always true for an assured job
	Placement Placement // Worker is 0 while the job is queued
	Override  protocol.Override
	ShedFor   time.Duration // with a refusal; see protocol.Update
	// OutsideShare is set for a conforming job that its tenant's own use puts beyond the slot share. P7 does not cover it.
	OutsideShare bool
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func getSecondsBetween(earlier, later protocol.Time) float64 { return float64(later-earlier) * 1e-6 }
