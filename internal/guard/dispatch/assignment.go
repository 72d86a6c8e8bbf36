package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// minWorkerWait is the usual Placement.MaxWait. A rejection costs a commit, so it must be rare.
	minWorkerWait = 250 * time.Millisecond
	// maxEarlyRejections bounds the commits that a job costs when every worker is slow or full.
	maxEarlyRejections = 3
)

// assignedJobs gives slots to jobs and takes them back.
type assignedJobs struct {
	inventory *inventory
	// expiry has the jobs of rankBorrowed and those with isRecentBurst, by when markOverdueJobs changes that.
	expiry minHeap[Job]
	feed   feedBuffer
}

// assignJob gives job its slots on w.
func (a *assignedJobs) assignJob(now protocol.Time, job *Job, w *worker) Placement {
	p := w.pool
	placement := a.getPlacement(now, job, w)
	startsAtOnce := w.assigned+job.slotCount <= w.slots
	var queueWait time.Duration
	if !startsAtOnce {
		queueWait = placement.MaxWait
		if placement.Preempt && w.sets&setOverdue != 0 {
			queueWait = placement.PreemptAfter + toDuration(w.cancelDelay)
		}
	}
	job.startsBy = now.Add(placement.MaxWait)
	job.isSlowIfRejected = placement.RejectEarly && startsAtOnce
	job.isPromisedSlot = job.isTimely && w.sets&setYielding != 0 && !w.isSharedWithoutPreemption()
	job.isDeferred = !job.isTimely && job.slotCount > 1 && job.rank != rankBestEffort &&
		w.getMissingSlots(job, setClaimable) > 0
	placement.IsLight = job.rank == rankBestEffort && p.isLight(job.flow)
	if job.isReclaiming = p.mayReclaim(job) && w.sets&setOverdue == 0; job.isReclaiming {
		placement.ExcessTenant = p.excessFlow.tenant
	}
	job.assignedAt = now
	w.scheduleLinkTrial(now, job.Gateway)
	placement.CachedTokens = w.recordPrefixes(job)
	if job.hasLargePrompt() {
		w.recordLargePrompt(now, job, placement.CachedTokens)
	}
	if w.trialSets != 0 {
		w.scheduleTrial(now, max(2*w.trialInterval, minTrialInterval))
	}
	w.startTimer(now, job, queueWait)
	if job.subset != nil {
		job.subset.last, job.subset.lastAt = w, now
	}
	a.addJob(now, job, w, now.Add(min(queueWait, placement.MinRunTime)+placement.MinRunTime))
	if job.rank == rankBestEffort {
		p.bestEffortAssignedAt = now
	} else {
		p.assuredPeak = max(p.assuredPeak, float64(min(p.countAssuredSlots(), p.shardReserve)))
	}
	a.feed.addStart(w)
	return placement
}

// restoreJob counts a job that an earlier leader has assigned to w. It may have ended during the outage,
// so it gets its whole Placement.MinRunTime again.
func (a *assignedJobs) restoreJob(now protocol.Time, job *Job, w *worker) Placement {
	placement := a.getPlacement(now, job, w)
	placement.RejectEarly = false
	a.addJob(now, job, w, now.Add(placement.MinRunTime))
	return placement
}

func (a *assignedJobs) addJob(now protocol.Time, job *Job, w *worker, minRunEnd protocol.Time) {
	job.worker, job.isPinned = w, job.pinsSlotsOn(w)
	job.isFirm = job.isPinned || job.isExclusive || job.rank == rankBorrowed && !w.canPreempt(job)
	job.isRecentBurst = job.isBurst && !job.usesBurstSlots
	w.pool.countJob(now, job, 1)
	job.assignedAtStart = uint32(w.assigned)
	if job.rank == rankBorrowed {
		a.expiry.push(&job.queueNode, job, float64(minRunEnd.Add(toDuration(w.pool.overhead))))
	} else if job.isRecentBurst {
		a.expiry.push(&job.queueNode, job, float64(now.Add(maxOutcomeDelay)))
	}
}

func (a *assignedJobs) releaseSlot(now protocol.Time, job *Job, outcome *protocol.Outcome) {
	w := job.worker
	w.stopTimer(job)
	if outcome.NeverStarted {
		w.undoPrefixes(job)
	}
	if job.waitsForPrompts() && job.assignedAt != 0 {
		wait := outcome.WorkerQueue
		if outcome.NeverStarted {
			wait = now.Sub(job.assignedAt)
		}
		w.adjustPromptLimit(job, wait, a.inventory.catalog.Settings.QueueTimeout/promptWaitDivisor)
	}
	if job.rank == rankBorrowed || job.isRecentBurst {
		a.expiry.remove(&job.queueNode)
	}
	w.pool.countJob(now, job, -1)
	if job.rank != rankBestEffort {
		job.flow.recordEnd(now, job, outcome.Execution)
	}
	w.pool.drained = false
	a.feed.addEnd(job, outcome)
	job.worker = nil
}

// markOverdueJobs gives rankOverdue to the borrowed jobs that have outlasted their Placement.MinRunTime,
// and clears isRecentBurst after maxOutcomeDelay.
func (a *assignedJobs) markOverdueJobs(now protocol.Time) {
	for len(a.expiry) > 0 && a.expiry[0].key <= float64(now) {
		job := a.expiry.getMin()
		a.expiry.remove(&job.queueNode)
		job.worker.pool.countJob(now, job, -1)
		if job.isRecentBurst = false; job.rank == rankBorrowed {
			job.rank = rankOverdue
		}
		job.worker.pool.countJob(now, job, 1)
	}
}

// getPlacement limits job.slotCount to the slots of w, and returns the job's budgets and timers there.
func (a *assignedJobs) getPlacement(now protocol.Time, job *Job, w *worker) Placement {
	p := w.pool
	job.slotCount = job.getSlotCountOn(w)
	placement := Placement{
		Worker:      w.id,
		Priority:    prioritiesByRank[job.rank],
		IsExclusive: job.isExclusive,
		MaxWait:     max(minWorkerWait, toDuration(4*p.overhead)),
	}
	if job.isNarrowed(w) {
		placement.MaxSlots = uint32(job.slotCount)
	}
	if job.pinsSlotsOn(w) {
		placement.UnreservedSlots = uint32(max(w.unreserved, 1))
	}
	if job.waitsForPrompts() {
		// On a batching server, it waits beside its free slot until the other prompts have been read.
		placement.MaxPromptDelay = toDuration(p.getMaxCancelDelay())
		timeLeft := a.inventory.getQueueTimeoutAt(job).Sub(now)
		placement.MaxWait = max(placement.MaxWait, min(a.inventory.catalog.Settings.QueueTimeout/3, timeLeft))
	}
	if job.Class == protocol.Assured {
		w.addAssuredBudgets(now, job, &placement, a.inventory.getQueueTimeoutAt(job).Sub(now))
		return placement
	}
	if job.slotCount > 1 {
		// Its slots become free one by one, and a rejection would give them to other jobs.
		timeLeft := a.inventory.getQueueTimeoutAt(job).Sub(now)
		placement.MaxWait = max(placement.MaxWait, min(toDuration(float64(job.slotCount)*p.meanExecution), timeLeft))
	}
	if job.MaxInputTokens != 0 && p.maxSharedPromptTokens != 0 ||
		job.isShort && w.unaryTokenTime != 0 && w.nonPreemptive && job.isUnaryGeneration() {
		placement.MaxPromptDelay = toDuration(p.getMaxCancelDelay())
	}
	return placement
}

// addAssuredBudgets completes the placement of an assured job that has timeLeft until its queue_timeout. Preemption is
// allowed even with a free slot, because another shard may hold that slot.
func (w *worker) addAssuredBudgets(now protocol.Time, job *Job, placement *Placement, timeLeft time.Duration) {
	p, deadline, usualWait := w.pool, job.flow.deadline, placement.MaxWait
	age := max(getSecondsBetween(job.Arrival, now), 0)
	if job.rank == rankBorrowed {
		placement.MinRunTime = toDuration(minRunFraction * deadline)
	}
	if job.Features.Stream {
		placement.TokenInterval = job.flow.tokenInterval
	}
	switch {
	case job.isTimely:
		placement.Deadline = toDuration(deadline)
		// A slot should be free long before, so an early rejection may save the deadline.
		placement.MaxWait = toDuration(max(deadline/3, 4*p.overhead))
		placement.RejectEarly = job.slotCount > 1 || job.rejectionCount < maxEarlyRejections &&
			w.state != stateSlow && !job.wasRejectedAsSlow && p.getSlack(deadline) > age && w.mayHaveBetterPeer()
	case job.slotCount > 1:
		placement.MaxWait = timeLeft // While it waits, the worker lends none of the slots that become free.
	}
	delay := w.getPreemptionDelay(now, job, age)
	if w.isWaitUnbounded(job) {
		placement.MaxWait, delay = toDuration(max(deadline/8, p.overhead)), min(delay, deadline/16)
	} else if job.isTimely && job.rejectionCount == 0 && !w.nonPreemptive && w.slots < int32(w.declaredSlots) {
		placement.MaxWait = toDuration(deadline / 16) // If it has found nothing to preempt, other shards have the slots.
	}
	if w.cancelDelay >= 0 && (!w.isCancelTooSlow() || w.cancelDelay <= deadline/cancelDeadlineDivisor) {
		placement.Preempt, placement.PreemptsBorrowed = true, job.mayPreemptBorrowed
		placement.PreemptAfter = min(toDuration(delay), max(timeLeft, 0))
	}
	// The wait on the worker counts toward queue_timeout.
	placement.MaxWait = min(placement.MaxWait, max(timeLeft-placement.PreemptAfter, usualWait))
	if placement.Preempt {
		placement.MaxWait += placement.PreemptAfter + toDuration(w.cancelDelay)
	}
}

// mayHaveBetterPeer reports false if w is alone, or every worker has said that it is slow. With several shards,
// their rejections may instead have meant that another shard's jobs held the slots.
func (w *worker) mayHaveBetterPeer() bool {
	p := w.pool
	isUnreported := func(other *worker) bool { return other.reportedSlowUntil == 0 }
	return len(p.workers) > 1 &&
		(isUnreported(w) || p.allottedSlots < p.slotCount || slices.ContainsFunc(p.workers, isUnreported))
}

// getPreemptionDelay returns the seconds for which an assured job of that age waits on w before
// it preempts. That is as long as its deadline permits, because some job usually ends first.
func (w *worker) getPreemptionDelay(now protocol.Time, job *Job, age float64) float64 {
	p, deadline := w.pool, job.flow.deadline
	// This shard does not know the jobs in other shards' slots.
	usesOtherShardSlot := w.sets&(setOtherShard|setClaimable) == setOtherShard
	completesNothing := w.sets&setYielding != 0 && getSecondsBetween(w.lastCompletion, now) > p.longSeconds
	switch {
	case !usesOtherShardSlot && (w.longCount >= w.slots || completesNothing):
		return 0 // No job here is about to end.
	case !job.isTimely:
		return deadline
	}
	return max(p.getSlack(deadline)-w.cancelDelay-age, 0)
}

// isWaitUnbounded reports whether a timely job may find no job to preempt on w, and so should leave it
// in time for another worker. It waits behind assured jobs, which may be far longer than expected, or
// for a slot that other shards' jobs may hold. Once it has lost an assignment, the latter is its best chance.
func (w *worker) isWaitUnbounded(job *Job) bool {
	if job.isTimely && w.isSharedWithoutPreemption() {
		return job.rejectionCount == 0 // Other shards may have filled the reserve here.
	}
	if !job.isTimely || w.sets&setOverdue != 0 || job.isWithinConcurrency() && w.sets&setClaimable != 0 {
		return false
	}
	// With a long commit delay, an early preemption of another shard's job wastes more than the second assignment saves.
	usesOtherShardSlot := w.sets&setOtherShard != 0 && !w.nonPreemptive && w.pool.overlap < maxHeadroomOverlap
	return w.sets&setBacklog != 0 || job.rejectionCount == 0 && usesOtherShardSlot
}
