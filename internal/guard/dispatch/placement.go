package dispatch

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	anyFree      = setFree | setFreeNonPreemptive
	anyQueueable = setQueueable | setQueueableNonPreemptive
	anyYielding  = setYielding | setYieldingNonPreemptive

	// maxHeadroomOverlap is the most idle time, as a fraction of a slot, that is spent on starting
	// conforming jobs at once.
	maxHeadroomOverlap = 0.13
	// leaderWaitDivisor gives the part of its slack for which a conforming job waits for any free slot.
	leaderWaitDivisor = 4
	// maxSampleCount workers are compared when two may not include a good one.
	maxSampleCount = 8
	// The penalties exceed every other score of a worker.
	outsidePenalty = 1 << 7
	overduePenalty = 1 << 9
	tooSlowPenalty = 1 << 10
	// queueDepthFactor is the depth of the workers' queues for lent jobs, relative to what covers the mean commit delay.
	queueDepthFactor = 1.5
)

// workerSelector chooses a job's worker, from the learner's proposal or by the baseline policy.
type workerSelector struct {
	inventory *inventory
	monitor   *monitor
	random    rand.PCG
}

// tiers lists the worker sets that a job may use, best first; unused elements are 0.
type tiers [8]setMask

// getTiers returns where a job may run now.
func getTiers(job *Job) tiers {
	p, f := job.flow.pool, job.flow
	if job.isExclusive && p.totals.pinned+job.slotCount > p.getPinnedLimit() {
		return tiers{}
	}
	trial := setTrial
	if job.Class == protocol.Assured {
		trial = setAssuredTrial
	}
	var otherShard setMask
	if job.priority == protocol.PriorityConforming {
		otherShard = setOtherShard
	} else if job.length == lengthShort {
		otherShard = setOtherShardIdle
	}
	if p.totals.slots == 0 {
		if p.totals.slowSlots == 0 {
			return tiers{trial, otherShard, setUnavailable}
		}
		return tiers{trial, otherShard, setSlow}
	}
	if job.priority == protocol.PriorityConforming {
		return tiers{trial, anyFree, anyYielding, setClaimable, setLendable, setBacklog, otherShard, setSlow}
	}

	borrowed := job.priority == protocol.PriorityBorrowed
	// An in-floor job may always use its own contract's share.
	usedSlots := f.counts[protocol.PriorityConforming] + f.counts[protocol.PriorityBorrowed]
	ownShare := borrowed && float64(usedSlots+job.slotCount-1) < f.share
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
	if job.mayPinSlots() && !ownShare {
		if p.totals.pinned+job.slotCount > p.getPinnedLimit() {
			allowed &^= nonPreemptiveSets | setLendable
		} else if p.isSplit {
			allowed &^= nonPreemptiveSets
		}
	}
	lendable := setLendable & allowed
	free, queueable := anyFree&allowed, anyQueueable&allowed
	if !ownShare && p.totals.free <= p.getFreeHeadroom() {
		// Refilling the workers' queues would keep slots from becoming free.
		// That is worth its cost only for a long commit delay.
		free = 0
		if p.overlap < maxHeadroomOverlap && p.totals.free < p.getFreeHeadroom() {
			queueable = 0
		}
	}
	// The workers' queues need only cover the commit delay, which is negligible for a long job.
	waiting := p.totals.assigned + p.totals.free - p.totals.slots
	// A conforming job in the leader's queue needs a slot to become free.
	isAwaited := p.queuedCounts[protocol.PriorityConforming] > 0
	if job.length == lengthLong || isAwaited || float64(waiting) >= float64(p.totals.slots)*queueDepthFactor*p.overlap {
		queueable = 0
	}
	if borrowed && (ownShare || !p.isBestEffortStarved()) {
		return tiers{trial, free, lendable, anyYielding & allowed, queueable, otherShard, setSlow}
	}
	return tiers{trial, free, lendable, setSlow, queueable, otherShard}
}

// searchTiers returns the worker for a job, or nil, and the override of the
// proposed workers. A proposal is followed only within the best tier that has a
// worker, so it can never do worse than an unlucky choice of the baseline policy.
func (s *workerSelector) searchTiers(now protocol.Time, job *Job) (*worker, protocol.Override) {
	p := job.flow.pool
	candidates := getTiers(job)
	var lagging *worker // the best choice so far, if it is too slow for the job
	for index, tier := range &candidates {
		tier &= p.sets.nonEmpty
		if tier == 0 {
			continue
		}
		if tier == setTrial && job.subset != nil {
			if w := p.findTrialWorker(job.subset); w != nil && w.isEligibleFor(now, job) {
				_, override := s.checkProposedWorkers(job, 0)
				return w, override
			}
			continue
		}
		if tier&(anyYielding|setClaimable|setBacklog) != 0 && !job.skipsReservedWorker && p.shouldWaitForFreeSlot(now, job) {
			lagging = nil
			break
		}
		proposed, override := s.checkProposedWorkers(job, tier)
		if proposed != nil && !proposed.isEligibleFor(now, job) {
			proposed, override = nil, protocol.OverrideWorkerRisk
		}
		if s.monitor.fallback {
			proposed = nil
		}
		// In a saturated pool, few samples lie in a subset, so spreading would only cost CPU.
		if tier&anyFree != 0 && job.needsSpreading() && (job.subset == nil || !p.isSaturated()) {
			if w := s.spreadJob(now, job, tier, proposed); w != nil && w.isEligibleFor(now, job) {
				// After a slowdown, the slow workers soon have a shard's only free slots.
				if (w.hasOverdueJob() || w.sibling.hasOverdueJob()) && p.sets.nonEmpty&anyYielding != 0 {
					lagging = w
					continue
				}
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
		if !w.isEligibleFor(now, job) {
			w = findEligibleWorker(now, job, tier, int(w.position))
		}
		if w == nil || tier == setLendable && w.wouldPinOtherShardSlots(job) {
			continue
		}
		if tier == setAssuredTrial && w.shouldWaitForSmallerTrial(now, job) {
			continue
		}
		if job.priority == protocol.PriorityConforming && tier != setAssuredTrial && w.isTooSlowFor(job) {
			lagging = cmp.Or(lagging, w)
			continue
		}
		if p.isConnectionAvoidable(job, w, tier) {
			if inside := s.sampleSubset(job, candidates[index+1:]); inside != nil && inside.isEligibleFor(now, job) {
				w = inside
			}
		}
		return w, override
	}
	_, override := s.checkProposedWorkers(job, 0)
	return lagging, override
}

// isEligibleFor applies the conditions that depend on the job, and so are in no worker set.
func (w *worker) isEligibleFor(now protocol.Time, job *Job) bool {
	return w.hasUnpinnedSlotsFor(now, job) && !job.isSkippingWorker(w) && !w.isLinkAvoided(now, job) &&
		!w.isBlockedByLongRunningJobs(job)
}

// findEligibleWorker returns the best of the next maxSampleCount eligible workers of tier, or nil.
// It begins after the worker at position start, which is in tier.
func findEligibleWorker(now protocol.Time, job *Job, tier setMask, start int) (best *worker) {
	p := job.flow.pool
	var bestScore float32
	for position, count := start, 0; count < maxSampleCount; {
		position = p.sets.findNext(tier, wrapPosition(position+1, len(p.workers)))
		if position == start {
			break
		}
		if w := p.workers[position]; w.isEligibleFor(now, job) {
			count++
			if score := w.getLoad(job, tier) + w.getPenalty(job, tier); best == nil || score < bestScore {
				best, bestScore = w, score
			}
		}
	}
	return best
}

// shouldWaitForFreeSlot reports whether a conforming job stays in the leader's queue, although a full
// worker could take it. There it gets the next slot of any worker, which comes far sooner than
// the next slot of one. It waits only briefly, only while jobs end that often, and not while
// long jobs exceed their limit, which only preemption corrects.
func (p *pool) shouldWaitForFreeSlot(now protocol.Time, job *Job) bool {
	limit := p.getSlack(job.flow.deadline) / leaderWaitDivisor
	return job.priority == protocol.PriorityConforming && p.overlap < maxHeadroomOverlap &&
		p.getLongCount() <= p.getLongLimit() &&
		math.Abs(getSecondsBetween(job.Arrival, now)) < limit &&
		getSecondsBetween(p.lastCompletion, now) < limit
}

// checkProposedWorkers returns the first proposed worker that is in tier, or the reason why
// there is none. The proposal of a queued job is out of date and ignored.
func (s *workerSelector) checkProposedWorkers(job *Job, tier setMask) (*worker, protocol.Override) {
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
		switch w := s.inventory.lookUpWorker(id); {
		case w == nil || w.pool != job.flow.pool || w.position < 0:
			override = max(override, protocol.OverrideUnknownWorker)
		case w.state != stateNormal ||
			job.priority == protocol.PriorityConforming && (w.hasOverdueJob() || w.isTooSlowFor(job)):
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
func (s *workerSelector) sampleWorker(job *Job, tier setMask) (best *worker) {
	p := job.flow.pool
	sampleCount := 2
	weight := s.getPreferenceWeight(job, tier)
	if weight > 0 {
		sampleCount = preferenceSampleCount
	} else if job.slotCount > 1 ||
		job.priority == protocol.PriorityConforming && tier&(setClaimable|setBacklog) != 0 {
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
	case tier == setOtherShard:
		return float32(w.counts[protocol.PriorityConforming]) / float32(w.declaredSlots)
	case tier == setOtherShardIdle:
		return float32(w.assigned-w.slots) / (w.otherShardLimit + 1)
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
	if job.subset.getDistance(w) > 0 {
		penalty += outsidePenalty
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
	if tier == setLendable && job.priority != protocol.PriorityConforming && job.mayPinSlots() {
		return max(w.totals.pinned+job.getSlotCountOn(w)-w.lendable, 0)
	}
	usedSlots := w.assigned
	if tier&anyFree == 0 && job.priority != protocol.PriorityBestEffort {
		usedSlots = w.counts[protocol.PriorityConforming] + w.totals.pinned
	}
	return max(usedSlots+job.getSlotCountOn(w)-w.slots, 0)
}
