package dispatch

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxHeadroomOverlap is the most idle time, as a fraction of a slot, that is spent on starting
	// timely jobs at once.
	maxHeadroomOverlap = 0.13
	// leaderWaitDivisor gives the part of its slack for which a timely job waits for any free slot.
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
	p := job.flow.pool
	trial, otherShard := setAssuredTrial, setOtherShard
	if job.rank == rankBestEffort {
		trial, otherShard = setTrial, 0
	} else if !job.mayPreemptBorrowed {
		otherShard = 0
	}
	switch {
	case job.isExclusive && p.exclusiveSlots+job.slotCount > p.getExclusiveLimit():
		return tiers{}
	case p.totals.slots == 0 && p.totals.slowSlots == 0:
		return tiers{trial, otherShard, setUnavailable}
	case p.totals.slots == 0:
		return tiers{trial, otherShard, setSlow}
	case job.rank == rankBestEffort:
		return p.getBestEffortTiers(job)
	case job.mayPinSlots() && p.isAllNonPreemptive && job.slotCount == 1:
		return tiers{trial, setPinnable, setSlow}
	case p.mayReclaim(job):
		return tiers{trial, setFree, setYielding, setOverdue, setNormal}
	case job.isTimely && job.isWithinConcurrency():
		return tiers{trial, setFree, setYielding, setOverdue, setClaimable, setBacklog, otherShard, setSlow}
	case job.mayPreemptBorrowed:
		return tiers{trial, setFree, setYielding, setOverdue, setBacklog, otherShard, setSlow}
	case !job.isLong: // With a slow commit, jobs in transit leave no worker in setYielding, although slots are idle.
		return tiers{trial, setFree, setYielding, setBacklog, setSlow}
	default:
		return tiers{trial, setFree, setYielding, setSlow}
	}
}

func (p *pool) getBestEffortTiers(job *Job) tiers {
	if job.isLong && p.longSlots > 0 && p.longSlots+job.slotCount > p.getLongLimit() {
		return tiers{}
	}
	free, queueable := setFree, setQueueable
	if headroom := p.getFreeHeadroom(); p.totals.free <= headroom {
		// Refilling the workers' queues would keep slots from becoming free.
		// That is worth its cost only for a long commit delay.
		free = 0
		if p.overlap < maxHeadroomOverlap && p.totals.free < headroom {
			queueable = 0
		}
	}
	// The workers' queues need only cover the commit delay, which is negligible for a long job.
	waiting := p.totals.assigned + p.totals.free - p.totals.slots
	if job.isLong || p.isSlotAwaited || float64(waiting) >= float64(p.totals.slots)*queueDepthFactor*p.overlap {
		queueable = 0
	}
	if job.mayPinSlots() && free|queueable != 0 {
		return tiers{setTrial, setPinnable, setSlow}
	}
	if job.waitsForPrompts() && free != 0 && p.sets.nonEmpty&setFree != 0 {
		return tiers{setTrial, setPromptRoom}
	}
	return tiers{setTrial, free, setSlow, queueable}
}

// findWorker returns the worker for a job, or nil, and the override of the proposed workers.
func (s *workerSelector) findWorker(now protocol.Time, job *Job) (w *worker, override protocol.Override) {
	p := job.flow.pool
	if job.Class == protocol.Assured && !job.flow.grantBudget(now, job) {
		return nil, s.getOverride(job)
	}
	w, override = s.searchTiers(now, job)
	if w == nil && job.fullWorkers != nil {
		w, override = s.searchFullWorkers(now, job)
	}
	p.isSlotAwaited = p.isSlotAwaited || w == nil && job.isTimely && job.slotCount == 1 && !job.mayPinSlots()
	return w, override
}

// searchTiers takes a worker from the best tier that has one. A proposal is followed only within that tier,
// so it can never do worse than an unlucky choice of the baseline policy.
func (s *workerSelector) searchTiers(now protocol.Time, job *Job) (*worker, protocol.Override) {
	p := job.flow.pool
	candidates := getTiers(job)
	// The first tier is that of the trials, which take the jobs that no prefix binds.
	if w := s.findPrefixWorker(now, job, candidates[1]); w != nil {
		if proposed, override := s.checkProposedWorkers(job, candidates[1]); proposed == nil || proposed == w {
			return w, override
		}
		return w, protocol.OverridePrefixCache
	}
	var lagging *worker // the best choice so far, if it is too slow or too full for the job
	for index, tier := range &candidates {
		switch {
		case tier&p.sets.nonEmpty == 0:
			continue
		case tier == setTrial && job.subset != nil:
			if w := p.findTrialWorker(job.subset); w != nil && w.isEligibleFor(now, job) {
				return w, s.getOverride(job)
			}
			continue
		case tier&(setYielding|setOverdue|setClaimable|setBacklog) != 0 && p.shouldWaitForFreeSlot(now, job):
			return nil, s.getOverride(job)
		case tier == setSlow && job.isTimely && p.totals.slots > 0 &&
			getSecondsBetween(job.Arrival, now) < p.getSlack(job.flow.deadline):
			continue
		}
		w, override := s.chooseWorker(now, job, tier)
		if w == nil || tier == setAssuredTrial && w.shouldWaitForSmallerTrial(now, job) {
			continue
		}
		if job.isTimely && tier != setAssuredTrial && w.isRiskyFor(job, tier) {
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
	return lagging, s.getOverride(job)
}

// chooseWorker returns an eligible worker of tier, which is not empty, or nil. The tier has already settled the job's
// rights, so neither a proposal nor a cached prefix can break a promise.
func (s *workerSelector) chooseWorker(now protocol.Time, job *Job, tier setMask) (*worker, protocol.Override) {
	p := job.flow.pool
	w, override := s.checkProposedWorkers(job, tier)
	if w != nil && !w.isEligibleFor(now, job) {
		w, override = nil, protocol.OverrideWorkerRisk
	}
	if s.monitor.fallback {
		w = nil
	}
	// In a saturated pool, few samples lie in a subset, so spreading would only cost CPU.
	if tier == setFree && job.needsSpreading() && (job.subset == nil || !p.isSaturated()) {
		if spread := s.spreadJob(now, job, tier, w); spread != nil && spread.isEligibleFor(now, job) {
			if w != nil && spread != w {
				override = protocol.OverrideWorkerRisk
			}
			return spread, override
		}
	}
	if w != nil {
		return w, override
	}
	if w = p.findPackingWorker(now, job, tier); w == nil || s.getPreferenceWeight(job, tier) != 0 {
		w = s.sampleWorker(job, tier)
	}
	if !w.isEligibleFor(now, job) {
		w = findEligibleWorker(now, job, tier, int(w.position))
	}
	return w, override
}

// isRiskyFor reports whether a later tier may be better for a timely job. After a slowdown, the slow workers soon have
// a shard's only free slots.
func (w *worker) isRiskyFor(job *Job, tier setMask) bool {
	return w.isTooSlowFor(job) || w == job.rejectingWorker || w.getMissingSlots(job, tier) > 0 ||
		tier == setFree && job.needsSpreading() && (w.hasOverdueJob() || w.sibling.hasOverdueJob())
}

// isEligibleFor applies the conditions that depend on the job, and so are in no worker set.
func (w *worker) isEligibleFor(now protocol.Time, job *Job) bool {
	if job.pinsSlotsOn(w) {
		pinned := w.pinned
		if job.slotCount > 1 && job.rank != rankBestEffort && !job.isTimely {
			pinned = 0 // It waits on the worker, which meanwhile lets no other job pin a slot.
		}
		if pinned+job.getSlotCountOn(w) > w.unreserved {
			return false
		}
	}
	return (job.Features.Size.Sequences <= 1 || !job.isNarrowed(w) || w.unaryTokenTime != 0) &&
		!w.isLinkAvoided(now, job) && !job.fullWorkers.contains(w)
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

// shouldWaitForFreeSlot reports whether a timely job stays in the leader's queue, although a full worker could take it.
// There it gets the next slot of any worker, which comes far sooner than the next slot of one. It waits only briefly,
// only while jobs end that often, and not while long jobs exceed their limit, which only preemption corrects.
func (p *pool) shouldWaitForFreeSlot(now protocol.Time, job *Job) bool {
	limit := p.getSlack(job.flow.deadline) / leaderWaitDivisor
	return job.isTimely && p.totals.free <= p.getFreeHeadroom() && p.overlap < maxHeadroomOverlap &&
		p.longSlots <= p.getLongLimit() &&
		math.Abs(getSecondsBetween(job.Arrival, now)) < limit && getSecondsBetween(p.lastCompletion, now) < limit
}

// getOverride returns why a job's proposed workers are not used, if no tier has considered them.
func (s *workerSelector) getOverride(job *Job) protocol.Override {
	_, override := s.checkProposedWorkers(job, 0)
	return override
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
		tier &= setFree | setPinnable
	}
	for _, id := range job.Proposal.Workers {
		if id == 0 {
			continue
		}
		// The reasons ascend from unknown over full and slow to outside the subset; the highest is reported.
		switch w := s.inventory.lookUpWorker(id); {
		case w == nil || w.pool != job.flow.pool || !w.countsAsCapacity:
			override = max(override, protocol.OverrideUnknownWorker)
		case w.state != stateNormal ||
			job.isTimely && (w.hasOverdueJob() || w.isTooSlowFor(job)):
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
	} else if job.slotCount > 1 || tier&(setOverdue|setClaimable|setBacklog|setOtherShard|setNormal) != 0 ||
		job.isTimely && (job.hasLargePrompt() || p.hasNonPreemptive && p.allottedSlots < p.slotCount) {
		sampleCount = maxSampleCount
	}
	var bestScore float32
	if w := p.wideWorker; job.slotCount > 1 && job.rank != rankBestEffort && w.sets&tier != 0 {
		best, bestScore = w, w.getLoad(job, tier)+w.getPenalty(job, tier)
	}
	// More samples are drawn only while every one so far has a penalty, or is the one that long jobs avoid.
	isPoor := func(w *worker, score float32) bool { return score >= outsidePenalty || w == p.wideWorker }
	for count := 0; count < sampleCount || count < maxSampleCount && isPoor(best, bestScore); count++ {
		w := p.workers[p.sets.findNext(tier, p.drawPosition(job.subset, count, s.random.Uint64()))]
		score := w.getLoad(job, tier) + w.getPenalty(job, tier) + w.getPromptScore(job)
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

// getLoad returns about the fraction of w's slots in tier that are taken by jobs which do not yield to this one.
func (w *worker) getLoad(job *Job, tier setMask) float32 {
	load := w.assigned
	switch {
	case job.rank != rankBestEffort && w.isSharedWithoutPreemption():
		return float32(w.counts[rankProtected]-w.pinned+1) / float32(int32(w.declaredSlots)-w.unreserved+1)
	case tier == setNormal:
		load -= 2 * w.longCount // The excess jobs are the long ones.
	case tier == setOtherShard:
		return float32(w.counts[rankProtected]+w.counts[rankBorrowed]) / float32(w.declaredSlots)
	case job.rank != rankBestEffort && tier&(setFree|setPinnable) == 0:
		load += w.unboundedCount - w.counts[rankBestEffort]
	}
	// A job of many sequences needs room on one worker, and nothing takes it back from a protected job.
	if w == w.pool.wideWorker && job.rank == rankProtected && (job.bound == 0 || job.bound > job.flow.deadline) &&
		len(w.pool.contracts) > 1 && job.slotCount == 1 {
		load += w.slots
	}
	return float32(load) / float32(max(w.slots, 1))
}

// getPenalty returns 0 if nothing but its load speaks against w.
func (w *worker) getPenalty(job *Job, tier setMask) (penalty float32) {
	if missingSlots := w.getMissingSlots(job, tier); missingSlots > 0 {
		penalty += outsidePenalty * (1 + float32(missingSlots)/float32(job.slotCount))
	}
	if job.subset.getDistance(w) > 0 || w == job.rejectingWorker {
		penalty += outsidePenalty
	}
	switch {
	case !job.isTimely:
		if w.reportedSlowUntil != 0 && job.hasLargePrompt() {
			penalty += outsidePenalty
		}
	case w.isTooSlowFor(job):
		penalty += tooSlowPenalty
	case w.hasOverdueJob():
		penalty += overduePenalty
	}
	return penalty
}

// getMissingSlots returns how many slots a job may lack on w, although w is in tier.
func (w *worker) getMissingSlots(job *Job, tier setMask) int32 {
	usedSlots := w.assigned - w.slots
	switch {
	case job.rank != rankBestEffort && w.isSharedWithoutPreemption(): // Other shards may pin every unreserved slot.
		usedSlots = w.counts[rankProtected] - w.pinned + w.unreserved - int32(w.declaredSlots)
	case job.slotCount == 1:
		return 0
	case tier != setFree && job.rank != rankBestEffort:
		usedSlots = w.counts[rankProtected] - w.slots
	}
	return max(usedSlots+job.getSlotCountOn(w), 0)
}
