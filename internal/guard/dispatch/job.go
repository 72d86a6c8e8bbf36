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

	flow     *flow
	subset   *subset // nil if the job may use any worker
	priority protocol.Priority
	length   lengthClass
	// slotCount is the slots that the job occupies: one for each sequence, and at most all of one worker.
	slotCount int32
	// isLight is set for an assigned best-effort job whose tenant is below its fair share.
	isLight bool
	// rejectionCount counts the assignments that workers have rejected, up to 255.
	rejectionCount uint8
	// wasRejectedAsSlow is set once a worker has rejected the job because of overdue tokens. Another tenant's
	// request may be the cause, and each rejection resends the body, so the job is not rejected early again.
	wasRejectedAsSlow bool
	// isPromisedSlot is set for an assigned conforming job whose worker should free a slot by startsBy.
	isPromisedSlot bool
	// isSlowIfRejected is set if it has Placement.RejectEarly and should find a free slot.
	isSlowIfRejected bool
	timerIndex       uint8
	// isProvisional is set while the job counts in flow.provisionalCount. It is in
	// assignedJobs.provisional, by its expiryNode, until it is demoted.
	isProvisional bool
	// isTracked is set while the job is in flow.trackedJobs, by its expiryNode.
	isTracked bool
	// isPromotable is set while the job is in flow.promotableJobs, by its expiryNode.
	isPromotable bool
	// isReturning is set while the job is in assignedJobs.returning, by its queueNode.
	isReturning bool
	// hasOutputLimit is set while the job is in assignedJobs.outputLimits, by its queueNode.
	hasOutputLimit bool
	// hasPinLimit is set for an assigned job that counts toward worker.pinLimit.
	hasPinLimit bool
	// isSpeculative is set for an assigned job that pinned slots or long-running jobs may keep from starting.
	isSpeculative bool
	// isDeferred is set while the job is in jobQueue.deferred, by its queueNode.
	isDeferred bool
	// skipsRejectingWorkers is set only during the first search of findWorkerForQueuedJob.
	skipsRejectingWorkers bool
	// skipsReservedWorker is set only during the second search of findWorker.
	skipsReservedWorker bool
	// isLongRunning is set for an assigned job that has outlasted its deadline, or is expected to.
	isLongRunning bool
	// isPreemptible is set for an assigned job whose worker had pinsOnlyUnary, if the job lacks ignoresCancel.
	isPreemptible bool
	// isPreemptibleEverywhere is set if its pool has pinsOnlyUnary, and the job lacks ignoresCancel.
	isPreemptibleEverywhere bool
	// isExclusive is protocol.Assignment.IsExclusive.
	isExclusive bool
	// hasMaxSlots is set if findWorkerWithinShare has reduced slotCount.
	hasMaxSlots bool
	// expected and bound are the guard's own estimate and upper estimate of the
	// execution time in seconds, or 0 if unknown.
	expected, bound float64

	// While assigned:
	worker          *worker
	assignedAt      protocol.Time // 0 if restored
	assignedAtStart uint32
	// dueAt is that of the job's jobTimer, at timerIndex, or 0. Another job may have replaced that timer.
	dueAt protocol.Time
	// startsBy is when the worker rejects the job if it still waits, or 0 if it was restored.
	startsBy protocol.Time

	losses     []loss // oldest first
	hasHadLoss bool
	// rejectingWorkers have rejected a speculative assignment, and retryAt ends the backoff after the last one.
	rejectingWorkers []protocol.WorkerID
	retryAt          protocol.Time
	// firstRejectingWorker rejected the first speculative assignment, or is nil.
	firstRejectingWorker *worker

	// While queued:
	queued                bool
	queueNode, expiryNode heapNode[Job]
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

// lengthClass says how soon a lent slot returns without preemption.
type lengthClass uint8

const (
	// lengthShort jobs end soon enough for a conforming job to wait for them.
	lengthShort lengthClass = iota
	lengthMedium
	// lengthLong jobs hold a slot for many times the model's nominal execution time.
	lengthLong
	lengthCount
)

const priorityCount = protocol.PriorityBestEffort + 1

// Placement is where and how a job runs; see protocol.Assignment.
type Placement struct {
	Worker                protocol.WorkerID
	Priority              protocol.Priority
	Preempt               bool
	PreemptAfter, MaxWait time.Duration
	DemoteAfter           time.Duration
	RejectEarly           bool
	IsExclusive           bool
	MaxSlots              uint32
	MaxPromptDelay        time.Duration
	OutputLimit           protocol.OutputLimit
	PinLimit              protocol.PinLimit
	MinRunTime            time.Duration
}

// NewRestoredPlacement returns the placement of an earlier leader's assignment, whose timers are not in the log.
// A gateway may still dispatch it, and without MaxWait it would wait on the worker until request_timeout.
// cancelDelay is the worker's. A job that left before it had passed would preempt again on its next worker.
func NewRestoredPlacement(worker protocol.WorkerID, priority protocol.Priority, cancelDelay time.Duration) Placement {
	placement := Placement{Worker: worker, Priority: priority, MaxWait: minWorkerWait}
	if priority == protocol.PriorityConforming {
		placement.Preempt = true
		placement.MaxWait += max(cancelDelay, 0)
	}
	return placement
}

// ToAssignment returns the placement as a worker receives it.
func (p *Placement) ToAssignment(id, watermark protocol.AssignmentID, timeout time.Duration) protocol.Assignment {
	return protocol.Assignment{
		ID:             id,
		Watermark:      watermark,
		Priority:       p.Priority,
		Preempt:        p.Preempt,
		PreemptAfter:   p.PreemptAfter,
		MaxWait:        p.MaxWait,
		DemoteAfter:    p.DemoteAfter,
		RejectEarly:    p.RejectEarly,
		IsExclusive:    p.IsExclusive,
		MaxSlots:       p.MaxSlots,
		MaxPromptDelay: p.MaxPromptDelay,
		OutputLimit:    p.OutputLimit,
		PinLimit:       p.PinLimit,
		MinRunTime:     p.MinRunTime,
		Timeout:        timeout,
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
