package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// minWorkerWait is the usual Placement.MaxWait. A rejection costs a commit, so it must be rare.
	minWorkerWait = 250 * time.Millisecond
	// provisionalFactor times the nominal execution time is the least Placement.DemoteAfter.
	provisionalFactor = 3
	// maxEarlyRejections bounds the commits that a job costs when every worker is slow or full.
	maxEarlyRejections = 3
)

// assignedJobs gives slots to jobs and takes them back.
type assignedJobs struct {
	inventory   *inventory
	provisional minHeap[Job] // the jobs with a Placement.DemoteAfter, by that time
	returning   minHeap[Job] // the jobs that pin a slot, by when they are about to end
	// outputLimits has the jobs with a Placement.OutputLimit, by when they should have exceeded it.
	outputLimits minHeap[Job]
	feed         feedBuffer
	demotedJobs  []*Job // until TakeDemotedJobs
	promotedJobs []*Job // until TakePromotedJobs
}

// assignJob gives job its slots on w.
func (a *assignedJobs) assignJob(now protocol.Time, job *Job, w *worker) Placement {
	p := w.pool
	job.slotCount = job.getSlotCountOn(w)
	job.isPreemptible = w.pinsOnlyUnary && !job.ignoresCancel()
	placement := a.getPlacement(now, job, w)
	p.reserveSlotsForAssignedJob(now, job, w)
	job.isSpeculative = job.isSpeculativeOn(now, w)
	placement.RejectEarly = placement.RejectEarly || job.isSpeculative
	startsAtOnce := w.assigned+job.slotCount <= w.slots
	var queueWait time.Duration
	if !startsAtOnce {
		queueWait = placement.MaxWait
		if placement.Preempt && w.sets&setClaimable != 0 {
			queueWait = placement.PreemptAfter + toDuration(w.cancelDelay)
		}
	}
	job.startsBy = now.Add(placement.MaxWait)
	job.isSlowIfRejected = placement.RejectEarly && startsAtOnce
	job.isPromisedSlot = job.priority == protocol.PriorityConforming && w.sets&setClaimable != 0 &&
		w.getMissingSlots(job, setClaimable) == 0
	if f := job.flow; job.priority == protocol.PriorityConforming && w.canPreempt(job) && f.isProvisional(job) {
		// With its two commits, a unary job that has been on its worker for this long is already late.
		placement.DemoteAfter = toDuration(max(f.deadline-2*p.overhead, provisionalFactor*p.nominal))
		job.isProvisional = true
		f.provisionalCount += job.slotCount
		// The worker's timer starts one commit later.
		a.provisional.push(&job.expiryNode, job, float64(now.Add(placement.DemoteAfter+toDuration(2*p.overhead))))
	}
	if job.priority == protocol.PriorityConforming && !job.isProvisional && job.mayExceedDeadline() {
		runSeconds := job.getLongRunningSeconds()
		if job.bound > 0 && job.flow.exceedsDeadline(job) {
			runSeconds = 0 // Beyond the share, it would not have been given this priority.
		}
		job.flow.trackJob(job, now, runSeconds)
	}
	placement.OutputLimit = a.scheduleOutputLimit(now.Add(queueWait), job, w)
	placement.IsExclusive = job.isExclusive
	if job.hasMaxSlots {
		placement.MaxSlots = uint32(job.slotCount)
	}
	if job.priority == protocol.PriorityConforming {
		job.flow.recordAssignment(now)
	}
	if job.hasPinLimit = job.isPinLimitedOn(w); job.hasPinLimit {
		placement.PinLimit = protocol.PinLimit{Slots: uint32(w.pinLimit), Duration: w.getPinDuration(job)}
	}
	// Even if it is preempted afterwards, its slot returns within the longest allowed cancel delay.
	if seconds := p.getMaxCancelDelay() - w.cancelDelay; job.priority == protocol.PriorityBorrowed &&
		w.canPreempt(job) && job.slotCount == 1 && job.length != lengthLong && job.expected < seconds {
		placement.MinRunTime = toDuration(seconds)
	}
	w.scheduleLinkTrial(now, job.Gateway)
	if job.priority == protocol.PriorityConforming && p.maxSharedPromptTokens != 0 {
		placement.MaxPromptDelay = toDuration(job.flow.deadline / cancelDeadlineDivisor)
	} else if job.priority == protocol.PriorityBestEffort &&
		(job.MaxInputTokens != 0 && p.maxSharedPromptTokens != 0 || job.borrowsReserveUntilItsEnd(w)) {
		placement.MaxPromptDelay = toDuration(p.getMaxCancelDelay())
	}
	if w.trialSets != 0 {
		w.scheduleTrial(now, max(2*w.trialInterval, minTrialInterval))
	}
	w.startTimer(now, job, queueWait)
	if w.hasIdleOtherShardSlot() {
		queueWait = 0
	}
	job.worker, job.assignedAt = w, now
	if job.subset != nil {
		job.subset.last, job.subset.lastAt = w, now
	}
	job.isLight = job.priority == protocol.PriorityBestEffort && p.isLight(job.flow)
	job.isLongRunning = job.priority == protocol.PriorityConforming && job.isExpectedLongRunning()
	p.countJob(now, job, 1)
	job.assignedAtStart = uint32(w.assigned)
	a.scheduleReturn(now, job, queueWait)
	if job.priority == protocol.PriorityConforming {
		p.conformingPeak = max(
			p.conformingPeak,
			float64(p.counts[protocol.PriorityConforming]-p.totals.unavailableConforming),
		)
	} else if job.Class != protocol.Assured {
		p.bestEffortAssignedAt = now
	}
	a.feed.addStart(w)
	return placement
}

func (a *assignedJobs) releaseSlot(now protocol.Time, job *Job, outcome *protocol.Outcome) {
	w := job.worker
	w.stopTimer(job)
	job.flow.untrackJob(job)
	job.flow.removePromotableJob(job)
	if job.isReturning {
		job.isReturning = false
		a.returning.remove(&job.queueNode)
	}
	if job.hasOutputLimit {
		job.hasOutputLimit = false
		a.outputLimits.remove(&job.queueNode)
	}
	if job.isProvisional {
		job.isProvisional = false
		job.flow.provisionalCount -= job.slotCount
		if job.priority == protocol.PriorityConforming {
			a.provisional.remove(&job.expiryNode)
		} else {
			job.flow.demotedCount -= job.slotCount
		}
	}
	w.pool.countJob(now, job, -1)
	w.pool.drained = false
	a.feed.addEnd(job, outcome)
	job.worker = nil
}

// reclassifyJobs changes the priority or the length of the jobs whose time for that has come.
func (a *assignedJobs) reclassifyJobs(now protocol.Time) {
	a.demoteJobs(now)
	a.demoteJobsOverOutputLimit(now)
	a.unpinJobs(now)
}

// demoteJobs counts the jobs that have outlasted their Placement.DemoteAfter as long, borrowed jobs.
func (a *assignedJobs) demoteJobs(now protocol.Time) {
	for len(a.provisional) > 0 && a.provisional[0].key <= float64(now) {
		job := a.provisional.getMin()
		a.provisional.remove(&job.expiryNode)
		job.demote(now)
	}
}

// demote counts a provisional job as a long, borrowed job.
func (j *Job) demote(now protocol.Time) {
	j.worker.pool.countJob(now, j, -1)
	j.priority, j.length = protocol.PriorityBorrowed, lengthLong
	j.worker.pool.countJob(now, j, 1)
	j.flow.demotedCount += j.slotCount
}

// getPlacement sets the job's timers in the worker's queue. Preemption is always
// allowed, even with a free slot, because another shard may hold that slot.
func (a *assignedJobs) getPlacement(now protocol.Time, job *Job, w *worker) Placement {
	p := w.pool
	deadline := job.flow.deadline
	age := max(getSecondsBetween(job.Arrival, now), 0)
	usualWait := max(minWorkerWait, toDuration(4*p.overhead))
	placement := Placement{Worker: w.id, Priority: job.priority, MaxWait: usualWait}
	if job.slotCount > 1 {
		// Its slots become free one by one, and a rejection would give them to other jobs.
		queueTimeLeft := a.inventory.catalog.Settings.QueueTimeout - toDuration(age)
		placement.MaxWait = max(placement.MaxWait, min(toDuration(float64(job.slotCount)*p.meanExecution), queueTimeLeft))
	}
	if job.Class != protocol.Assured {
		return placement
	}
	if job.priority == protocol.PriorityConforming && w.state != stateSlow {
		// A slot should be free long before, so an early rejection may save the deadline.
		placement.MaxWait = toDuration(max(deadline/3, 4*p.overhead))
		placement.RejectEarly = job.rejectionCount < maxEarlyRejections && !job.wasRejectedAsSlow &&
			p.getSlack(deadline) > age && w.mayHaveBetterPeer()
	}
	isUnbounded := w.isWaitUnbounded(job)
	if isUnbounded {
		placement.MaxWait = toDuration(max(deadline/8, p.overhead))
	}
	// The wait on the worker counts toward queue_timeout.
	timeLeft := a.inventory.getQueueTimeoutAt(job).Sub(now)
	placement.MaxWait = min(placement.MaxWait, max(timeLeft, usualWait))
	if !w.canPreemptFor(deadline) && w.getReclaimableSlots() == 0 {
		return placement
	}
	delay := w.getPreemptionDelay(now, job, age)
	if isUnbounded {
		delay = min(delay, deadline/16)
	}
	placement.Preempt = true
	placement.PreemptAfter = min(toDuration(delay), max(timeLeft, 0))
	placement.MaxWait = min(placement.MaxWait, max(timeLeft-placement.PreemptAfter, usualWait))
	placement.MaxWait += placement.PreemptAfter + toDuration(w.cancelDelay)
	return placement
}

// mayHaveBetterPeer reports false if w is alone, or every worker has said that it is slow. In a split pool,
// their rejections may instead have meant that another shard's jobs held the slots.
func (w *worker) mayHaveBetterPeer() bool {
	p := w.pool
	isUnreported := func(other *worker) bool { return other.reportedSlowUntil == 0 }
	return len(p.workers) > 1 && (isUnreported(w) || p.isSplit || slices.ContainsFunc(p.workers, isUnreported))
}

// getPreemptionDelay returns the seconds for which an assured job of that age waits on w before
// it preempts. That is as long as its deadline permits, because some job usually ends first.
func (w *worker) getPreemptionDelay(now protocol.Time, job *Job, age float64) float64 {
	const (
		marginFraction  = 0.05 // of the deadline, for timers and the network
		predictionError = 1.25
	)
	p, deadline := w.pool, job.flow.deadline
	// This shard does not know the jobs in other shards' slots.
	usesOtherShardSlot := w.sets&(setOtherShard|setClaimable) == setOtherShard
	completesNothing := w.sets&setYielding != 0 && getSecondsBetween(w.lastCompletion, now) > p.longSeconds
	if !usesOtherShardSlot && (w.longCount >= w.slots || completesNothing) {
		return 0 // No job here is about to end.
	}
	if !job.Conforming || !job.Features.Stream && job.flow.exceedsDeadline(job) {
		return deadline
	}
	delay := p.getSlack(deadline) - marginFraction*deadline - w.cancelDelay - age
	if job.bound > 0 {
		// The slack assumes that the job needs two thirds of the deadline.
		delay += max(deadline*2/3-job.bound*w.getSlowdown()*predictionError*p.cost.tailFactor, 0)
	}
	// The prediction may be wrong, so the slot must be free by a third of the deadline.
	return max(min(delay, deadline/3-w.cancelDelay-age), 0)
}

// isWaitUnbounded reports whether a conforming job may find no job to preempt on w, and so should leave it
// in time for another worker. It waits behind conforming jobs, which may be far longer than expected, or
// for a slot that other shards' jobs may hold. Once it has lost an assignment, the latter is its best chance.
func (w *worker) isWaitUnbounded(job *Job) bool {
	if job.priority != protocol.PriorityConforming || w.sets&setClaimable != 0 {
		return false
	}
	// With a long commit delay, an early preemption of another shard's job wastes more than the second assignment saves.
	usesOtherShardSlot := w.sets&setOtherShard != 0 && !w.nonPreemptive && w.pool.overlap < maxHeadroomOverlap
	return w.sets&setBacklog != 0 || !job.hasHadLoss && (w.sets&setLendable != 0 || usesOtherShardSlot)
}
