package dispatch

import (
	"cmp"
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	anyFree      = setFree | setFreeNonPreemptive
	anyQueueable = setQueueable | setQueueableNonPreemptive
	anyYielding  = setYielding | setYieldingNonPreemptive

	// minWorkerWait is the usual Placement.MaxWait. A rejection costs a commit, so it must be rare.
	minWorkerWait = 250 * time.Millisecond
	// maxHeadroomOverlap is the most idle time, as a fraction of a slot, that is spent on starting conforming jobs at once.
	maxHeadroomOverlap = 0.13
	// maxLeaderWaitSeconds bounds a conforming job's wait for a free slot in the leader's queue.
	maxLeaderWaitSeconds = 0.02
	// maxSampleCount workers are compared when two may not include a good one.
	maxSampleCount = 8
	// provisionalFactor times the nominal execution time, and at least the deadline, is Placement.DemoteAfter.
	provisionalFactor = 3
	// maxEarlyRejections bounds the commits that a job costs when every worker is slow or full.
	maxEarlyRejections = 3
	// The penalties exceed every other score of a worker.
	outsidePenalty = 1 << 7
	overduePenalty = 1 << 9
	tooSlowPenalty = 1 << 10
)

// tiers lists the worker sets that a job may use, best first; unused elements are 0.
type tiers [8]setMask

// getTiers returns where a job may run now.
func getTiers(job *Job) tiers {
	p, f := job.flow.pool, job.flow
	trial := setTrial
	if job.Class == protocol.Assured {
		trial = setAssuredTrial
	}
	var foreign setMask
	if job.priority == protocol.PriorityConforming {
		foreign = setForeign
	} else if job.length == lengthShort {
		foreign = setForeignIdle
	}
	if p.totals.slots == 0 {
		if p.totals.slowSlots == 0 {
			return tiers{trial, foreign, setUnavailable}
		}
		return tiers{trial, foreign, setSlow}
	}
	if job.priority == protocol.PriorityConforming {
		return tiers{trial, anyFree, anyYielding, setClaimable, setLendable, setBacklog, foreign, setSlow}
	}

	borrowed := job.priority == protocol.PriorityBorrowed
	// An in-floor job may always use its own contract's share.
	heldSlots := f.counts[protocol.PriorityConforming] + f.counts[protocol.PriorityBorrowed]
	ownShare := borrowed && float64(heldSlots+job.slotCount-1) < f.share
	if job.length == lengthLong && !ownShare {
		longCount := p.getLongCount()
		if borrowed {
			longCount = p.longCounts[protocol.PriorityBorrowed]
		}
		if longCount > 0 && longCount+job.slotCount > p.getLongLimit() {
			return tiers{}
		}
	}
	allowed := ^setMask(0)
	if job.length != lengthShort && !ownShare {
		if p.totals.pinned+job.slotCount > p.getPinnedLimit() {
			allowed &^= nonPreemptiveSets | setLendable
		} else if p.isSplit {
			allowed &^= nonPreemptiveSets
		}
	}
	lendable := setLendable & allowed
	free, queueable := anyFree&allowed, anyQueueable&allowed
	if !ownShare && p.totals.free <= p.getFreeHeadroom() {
		// Refilling the workers' queues would keep slots from becoming free. That is worth its cost only for a long commit delay.
		free = 0
		if p.overlap < maxHeadroomOverlap && p.totals.free < p.getFreeHeadroom() {
			queueable = 0
		}
	}
	// The workers' queues need only cover the commit delay, which is negligible for a long job.
	waiting := p.totals.assigned + p.totals.free - p.totals.slots
	// A conforming job in the leader's queue needs a slot to become free.
	isAwaited := p.queuedCounts[protocol.PriorityConforming] > 0 && p.overlap < maxHeadroomOverlap
	if job.length == lengthLong || isAwaited || float64(waiting) >= float64(p.totals.slots)*1.5*p.overlap {
		queueable = 0
	}
	if borrowed && (ownShare || !p.isBestEffortStarved()) {
		return tiers{trial, free, lendable, anyYielding & allowed, queueable, foreign, setSlow}
	}
	return tiers{trial, free, lendable, setSlow, queueable, foreign}
}

// findWorker returns the worker for a job, or nil, and the verdict on the
// proposed workers. A proposal is followed only within the best tier that has a
// worker, so it can never do worse than an unlucky choice of the baseline policy.
func (s *Scheduler) findWorker(now protocol.Time, job *Job) (*worker, protocol.Override) {
	p := job.flow.pool
	candidates := getTiers(job)
	var lagging *worker // the best choice so far, if it is too slow for the job
	for index, tier := range &candidates {
		tier &= p.sets.nonEmpty
		if tier == 0 {
			continue
		}
		if tier == setTrial && job.subset != nil {
			if w := p.findTrialWorker(job.subset); w != nil {
				_, override := s.checkProposedWorkers(job, 0)
				return w, override
			}
			continue
		}
		if tier&(anyYielding|setClaimable|setBacklog) != 0 && p.shouldWaitForFreeSlot(now, job) {
			lagging = nil
			break
		}
		proposed, override := s.checkProposedWorkers(job, tier)
		if s.monitor.fallback {
			proposed = nil
		}
		if tier&anyFree != 0 && job.needsSpreading() {
			if w := s.spreadJob(now, job, tier, proposed); w != nil {
				if proposed != nil && w != proposed {
					override = protocol.OverrideWorkerRisk
				}
				return w, override
			}
		}
		if proposed != nil {
			return proposed, override
		}
		w := s.chooseWorker(now, job, tier)
		if tier == setAssuredTrial && w.shouldWaitForSmallerTrial(now, job) {
			continue
		}
		if job.priority == protocol.PriorityConforming && tier != setAssuredTrial && w.isTooSlowFor(job) {
			// A slow worker is used only once no normal worker can have a slot in time.
			if lagging == nil &&
				(tier != setSlow || p.totals.slots == 0 || getSecondsBetween(job.Arrival, now) >= job.flow.deadline/3) {
				lagging = w
			}
			continue
		}
		if p.isConnectionAvoidable(job, w, tier) {
			w = cmp.Or(s.sampleSubset(job, candidates[index+1:]), w)
		}
		return w, override
	}
	_, override := s.checkProposedWorkers(job, 0)
	return lagging, override
}

// shouldWaitForFreeSlot reports whether a conforming job stays in the leader's queue, although a full
// worker could take it. There it gets the next slot of any worker, which comes far sooner than
// the next slot of one. It waits only briefly, only while jobs end that often, and not while
// long jobs exceed their limit, which only preemption corrects.
func (p *pool) shouldWaitForFreeSlot(now protocol.Time, job *Job) bool {
	limit := min(p.getSlack(job.flow.deadline)/4, maxLeaderWaitSeconds)
	return job.priority == protocol.PriorityConforming && p.overlap < maxHeadroomOverlap &&
		p.getLongCount() <= p.getLongLimit() &&
		math.Abs(getSecondsBetween(job.Arrival, now)) < limit &&
		getSecondsBetween(p.lastCompletion, now) < limit
}

// checkProposedWorkers returns the first proposed worker that is in tier, or the reason why
// there is none. The proposal of a queued job is out of date and ignored.
func (s *Scheduler) checkProposedWorkers(job *Job, tier setMask) (*worker, protocol.Override) {
	override := protocol.OverrideNone
	if !job.Proposal.Present || job.queued {
		return nil, override
	}
	if job.Class == protocol.Assured {
		// The choice among full workers decides the wait and the preemptions, so it is never the learner's.
		tier &= anyFree
	}
	for _, id := range job.Proposal.Workers {
		if id == 0 {
			continue
		}
		// The reasons ascend from unknown over full and slow to outside the subset; the highest is reported.
		switch w := s.lookUpWorker(id); {
		case w == nil || w.pool != job.flow.pool || w.position < 0:
			override = max(override, protocol.OverrideUnknownWorker)
		case w.state != stateNormal || job.priority == protocol.PriorityConforming && (w.hasOverdueJob() || w.isTooSlowFor(job)):
			override = max(override, protocol.OverrideWorkerSlow)
		case job.subset.getDistance(w) > 0 && !job.subset.sharesAddress(w):
			override = protocol.OverrideOutsideSubset
		case w.sets&tier == 0 || w.getMissingSlots(job, tier) > 0:
			override = max(override, protocol.OverrideWorkerFull)
			if tier == 0 {
				return nil, override
			}
		default:
			return w, protocol.OverrideNone
		}
	}
	return nil, override
}

// sampleWorker is the baseline policy: the less loaded of two random workers of
// tier, which is not empty. Each search starts in the gateway's subset and
// continues past its end, so a busy gateway extends its subset contiguously.
// A large job follows the learner's preferences.
func (s *Scheduler) sampleWorker(job *Job, tier setMask) (best *worker) {
	p := job.flow.pool
	sampleCount := 2
	weight := s.getPreferenceWeight(job, tier)
	if weight > 0 {
		sampleCount = preferenceSampleCount
	} else if job.slotCount > 1 || job.priority == protocol.PriorityConforming && tier&(setClaimable|setBacklog) != 0 {
		sampleCount = maxSampleCount
	}
	var bestScore float32
	// More samples are drawn only while every one so far has a penalty.
	for count := 0; count < sampleCount || count < maxSampleCount && bestScore >= outsidePenalty; count++ {
		w := p.workers[p.sets.findNext(tier, p.drawPosition(job.subset, count, s.random.Uint64()))]
		score := w.getLoad(job, tier) + w.getPenalty(job, tier)
		if weight > 0 {
			score += maxPreferenceScore / (1 + weight*w.preference/maxPreferenceScore)
		}
		if best == nil || score < bestScore {
			best, bestScore = w, score
		}
	}
	s.prefetchSamples(job, tier)
	return best
}

// getLoad returns the fraction of w's slots in tier that are taken by jobs which do not yield to this one.
func (w *worker) getLoad(job *Job, tier setMask) float32 {
	load := w.assigned
	switch {
	case tier == setForeign:
		return float32(w.counts[protocol.PriorityConforming]) / float32(w.declaredSlots)
	case tier == setForeignIdle:
		return float32(w.assigned-w.slots) / (w.foreignLimit + 1)
	case job.priority != protocol.PriorityBestEffort && tier&anyFree == 0:
		// Best-effort jobs yield, but those of light tenants should not have to.
		const lightWeight = 4
		load += w.totals.pinned - w.counts[protocol.PriorityBestEffort] + lightWeight*w.lightCount
	}
	if job.priority == protocol.PriorityConforming && (tier&anyFree == 0 || job.Features.Size.MaxTokens == 0) {
		load += w.unboundedCount
	}
	return float32(load) / float32(max(w.slots, 1))
}

// getPenalty returns 0 if nothing but its load speaks against w.
func (w *worker) getPenalty(job *Job, tier setMask) (penalty float32) {
	if missingSlots := w.getMissingSlots(job, tier); missingSlots > 0 {
		penalty += outsidePenalty * (1 + float32(missingSlots)/float32(job.slotCount))
	}
	if distance := job.subset.getDistance(w); distance > 0 {
		penalty += outsidePenalty + float32(min(distance/minRangeLength, outsidePenalty))
	}
	switch {
	case job.priority != protocol.PriorityConforming:
	case w.isTooSlowFor(job):
		penalty += tooSlowPenalty
	case w.hasOverdueJob():
		penalty += overduePenalty
	}
	return penalty
}

// getMissingSlots returns how many slots a job of several sequences lacks on w, which has one for it in tier.
func (w *worker) getMissingSlots(job *Job, tier setMask) int32 {
	if job.slotCount == 1 {
		return 0
	}
	heldSlots := w.assigned
	if tier&anyFree == 0 && job.priority != protocol.PriorityBestEffort {
		heldSlots = w.counts[protocol.PriorityConforming] + w.totals.pinned
	}
	return max(heldSlots+job.getSlotCountOn(w)-w.slots, 0)
}

// assignJob gives job its slots on w.
func (s *Scheduler) assignJob(now protocol.Time, job *Job, w *worker) Placement {
	p := w.pool
	job.slotCount = job.getSlotCountOn(w)
	placement := getPlacement(now, job, w)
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
	if f := job.flow; job.priority == protocol.PriorityConforming && !w.nonPreemptive && f.isProvisional(job) {
		placement.DemoteAfter = toDuration(max(f.deadline, provisionalFactor*p.nominal))
		job.isProvisional = true
		f.provisionalCount += job.slotCount
		// The worker's timer starts one commit later.
		s.provisional.push(&job.expiryNode, job, float64(now.Add(placement.DemoteAfter+toDuration(2*p.overhead))))
	}
	if w.trialSets != 0 {
		w.scheduleTrial(now, max(2*w.trialInterval, minTrialInterval))
	}
	w.startTimer(now, job, queueWait)
	if job.needsSpreading() {
		job.flow.recordRecentJob(now, w)
	}
	if w.hasIdleForeignSlot() {
		queueWait = 0
	}
	job.worker, job.assignedAt = w, now
	if job.subset != nil {
		job.subset.last, job.subset.lastAt = w, now
	}
	job.isLight = job.priority == protocol.PriorityBestEffort && p.isLight(job.flow)
	p.countJob(now, job, 1)
	job.assignedAtStart = uint32(w.assigned)
	s.scheduleReturn(now, job, queueWait)
	if job.priority == protocol.PriorityConforming {
		p.conformingPeak = max(
			p.conformingPeak,
			float64(p.counts[protocol.PriorityConforming]-p.totals.unavailableConforming),
		)
	} else if job.Class != protocol.Assured {
		p.bestEffortAssignedAt = now
	}
	s.feed.addStart(w)
	return placement
}

// getPlacement sets the job's timers in the worker's queue. Preemption is always
// allowed, even with a free slot, because another shard may hold that slot. It
// comes as late as the deadline permits: usually some job ends first.
func getPlacement(now protocol.Time, job *Job, w *worker) Placement {
	p := w.pool
	deadline := job.flow.deadline
	age := max(getSecondsBetween(job.Arrival, now), 0)
	placement := Placement{Worker: w.id, Priority: job.priority, MaxWait: max(minWorkerWait, toDuration(4*p.overhead))}
	if job.slotCount > 1 {
		// Its slots become free one by one, and a rejection would give them to other jobs.
		placement.MaxWait += toDuration(float64(job.slotCount) * p.meanExecution)
	}
	if job.Class != protocol.Assured {
		return placement
	}
	if job.priority == protocol.PriorityConforming && w.state != stateSlow {
		// A slot should be free long before, so an early rejection may save the deadline.
		placement.MaxWait = toDuration(max(deadline/3, 4*p.overhead))
		placement.RejectEarly = job.rejectionCount < maxEarlyRejections && len(p.workers) > 1 && age+2*p.overhead < deadline/3
	}
	isUnbounded := w.isWaitUnbounded(job)
	if isUnbounded {
		placement.MaxWait = toDuration(max(deadline/8, p.overhead))
	}
	if w.nonPreemptive || w.cancelDelay < 0 {
		return placement
	}
	const marginFraction = 0.05
	after := deadline
	if job.Conforming && (job.Features.Stream || !job.flow.exceedsDeadline(job)) {
		after = p.getSlack(deadline) - marginFraction*deadline - w.cancelDelay - age
		if job.bound > 0 {
			after += max(deadline*2/3-job.bound*w.getSlowdown()*1.25*p.cost.tailFactor, 0)
		}
	}
	if w.sets&(setForeign|setClaimable) == setForeign {
		// This shard does not know the jobs there.
		after = max(after, 0)
	} else if w.longCount == w.slots || w.sets&setYielding != 0 && getSecondsBetween(w.lastCompletion, now) > p.longSeconds {
		after = 0 // no job here is about to end
	}
	if isUnbounded {
		after = min(after, deadline/16)
	}
	placement.Preempt, placement.PreemptAfter = true, toDuration(max(after, 0))
	placement.MaxWait += placement.PreemptAfter + toDuration(w.cancelDelay)
	return placement
}

// isWaitUnbounded reports whether a conforming job may find no job to preempt on w, and so should leave it
// in time for another worker. It waits behind conforming jobs, which may be far longer than expected, or
// for a slot that other shards' jobs may hold. Once it has lost an assignment, the latter is its best chance.
func (w *worker) isWaitUnbounded(job *Job) bool {
	if job.priority != protocol.PriorityConforming || w.sets&setClaimable != 0 {
		return false
	}
	// With a long commit delay, an early preemption of another shard's job wastes more than the second assignment saves.
	isForeign := w.sets&setForeign != 0 && !w.nonPreemptive && w.pool.overlap < maxHeadroomOverlap
	return w.sets&setBacklog != 0 || job.failsAt == 0 && (w.sets&setLendable != 0 || isForeign)
}
