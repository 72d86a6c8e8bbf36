package dispatch

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// initialOverhead is pool.overhead before the first measurement, in seconds.
	initialOverhead = 0.01
	// maxOverlap bounds a worker's queue, in multiples of its slots.
	maxOverlap = 16
	// minOverlap is the idle fraction of a slot below which workers get no queue.
	minOverlap = 0.01
	// longJobFactor times the nominal execution time, and at least minLongJobSeconds, makes a job long.
	longJobFactor     = 8
	minLongJobSeconds = 0.5
	// slowDecayDivisor takes this part of a measurement away at each refreshInterval: a time constant of 5 s.
	slowDecayDivisor = 50
	// freeHeadroomDivisor gives the part of the slots that stays free for assured jobs.
	freeHeadroomDivisor = 100
	// saturationDivisor gives the part of the slots below which the free ones leave no choice.
	saturationDivisor = 8
	// minDivisor and minDivisorSeconds keep a quotient finite.
	minDivisor        = 1e-9
	minDivisorSeconds = 1e-6
	// poolSampleCount is about the count of completions in a pool's means.
	poolSampleCount = 128
)

// worker is this shard's view of one registration. A leader's cost is mostly cache misses on workers, so the
// fields are ordered by use, and the size is a multiple of a cache line, which makes the allocator align them.
type worker struct {
	workerLoad
	health

	// sibling is a neighbour in pool.workers with the same address, or else the worker itself.
	sibling *worker
	// prefillTokenTime and unaryTokenTime are the registration's.
	prefillTokenTime, unaryTokenTime tokenTime
	addressHash                      uint64
	// isListed is set while the catalog has it, and isOwned while it is in this shard's cell.
	// isInInventory is set while inventory.workers or newWorkers has it.
	isListed, isOwned, isFollowed, isInInventory bool
	// isCountedNonPreemptive is nonPreemptive under pool.countedDeadline, and is also kept for an unfollowed worker.
	isCountedNonPreemptive bool
	_                      [3]byte
	// preference is the decayed count of the learner's proposals of this worker for large jobs.
	preference                  float32
	capacityRPS, capacityTokens uint32
	// recentGateways are the last two distinct gateways whose jobs completed here.
	recentGateways [2]protocol.Incarnation
	// promptsEndAt is when it should have read the large prompts that it has got.
	promptsEndAt protocol.Time
	_            [8]byte
}

// workerLoad has the fields that the choice of a worker and each assignment read.
type workerLoad struct {
	pool  *pool
	sets  setMask
	state workerState
	// nonPreemptive is set if a cancelled job does not release its slot in time for the pool's shortest deadline.
	// pinsOnlyUnary is set if that is true only of unary generations.
	nonPreemptive, pinsOnlyUnary bool
	countsAsCapacity             bool
	position                     int32 // in pool.workers, or -1
	slots                        int32 // this shard's allotment
	assigned                     int32
	// counts splits assigned by rank. The jobs with isFirm count as rankProtected.
	counts [rankCount]int32
	// pinned is the slots of the jobs with isPinned, and unreserved the limit of such jobs over all shards.
	pinned, unreserved int32
	// longCount and deferredCount are the slots of the jobs with isLong and with isDeferred.
	longCount, deferredCount int32
	// unboundedCount is the slots of the assured jobs that may outlast their deadline.
	unboundedCount int32
	// promptExcess is the slots that get no large best-effort prompt, because it would wait too long.
	promptExcess float32
	// addressRange has the workers with the same address.
	addressRange  positionRange
	declaredSlots uint32
	id            protocol.WorkerID
	totals        poolTotals // its contribution to pool.totals
	cancelDelay   float64    // seconds; negative if jobs cannot be cancelled
}

// poolTotals are sums over a pool's workers.
type poolTotals struct {
	// Over the workers in stateNormal. declaredSlots includes the slots of other shards.
	slots, assigned, free, declaredSlots int32
	// slowSlots is over the workers in stateSlow.
	slowSlots int32
	// unavailableAssured is the slots of rankProtected and rankBorrowed outside stateNormal.
	unavailableAssured int32
}

// pool schedules one model.
type pool struct {
	// These are set from a change of its workers or contracts until updateContracts, at termsUpdatedAt.
	hasNewCapacity, hasNewContracts bool
	termsUpdatedAt                  protocol.Time

	model   protocol.ModelID
	workers []*worker // the followed ones that count as capacity, by address
	sets    workerSets
	totals  poolTotals
	poolCapacity
	scope scope
	// isLayoutStale is set until layOutWorkers.
	isLayoutStale bool
	// countedDeadline is the minDeadline of nonPreemptiveCount.
	countedDeadline float64
	layout
	budgets
	cancellation
	queues
	preferences
	subsets     map[protocol.Incarnation]*subset
	failedLinks map[protocol.Incarnation]map[*worker]*failedLink // by gateway
	shortfall   bool
	// hasTrials follows catalog.Suspects.
	hasTrials bool
	// bestEffortAssignedAt is the last assignment of a best-effort job.
	bestEffortAssignedAt protocol.Time
	// largePromptAt is the last assignment of a job with hasLargePrompt.
	largePromptAt protocol.Time
	prefixes      prefixIndex

	flowsByTenant idTable[protocol.TenantID, flow]
	flows         []*flow
	contracts     []*flow
	// counts is the slots of the assigned jobs. longSlots is that of the best-effort ones with isLong, and
	// exclusiveSlots with isExclusive. usedBurstSlots is that of the jobs with usesBurstSlots.
	counts                                    [rankCount]int32
	longSlots, exclusiveSlots, usedBurstSlots int32

	// excessFlow is that of findExcessFlow. reclaimingCount counts the jobs with isReclaiming.
	excessFlow      *flow
	reclaimingCount int32

	// nominal is the declared slots over the declared capacity, in seconds.
	nominal float64

	// Measured, in seconds:
	cost costModel
	// overhead is the time for which a job is assigned but not on its worker: about one commit.
	overhead, meanExecution float64
	completionCount         int64
	lastCompletion          protocol.Time
	// reference is the health.logRatio of a healthy worker.
	reference float64
	// fairUsage is flow.usage per unit of weight, averaged over the used slots. Under
	// overload most slots go to tenants at the max-min fair level, so it is near that level.
	fairUsage float64
	// slotExecution is flow.meanExecution, averaged over those slots.
	slotExecution float64
	// assuredMean and assuredPeak are recent values of countAssuredSlots.
	assuredMean, assuredPeak float64

	// Derived by updateLimits:
	overlap                   float64 // overhead / meanExecution
	shortSeconds, longSeconds float64
	// transitRatio is the floors' jobs in transit for each running one. Unlike overlap, it exceeds 1 only by the
	// nominal time, so a flood of short jobs cannot inflate it, nor one of long jobs hide a slow commit.
	transitRatio float64
}

// refreshWorker brings the pool's sets and totals up to date after any change to w.
func (p *pool) refreshWorker(w *worker) {
	var sets setMask
	var totals poolTotals
	switch {
	case w.position >= 0 && w.state == stateNormal:
		sets = setNormal | p.classifyNormalWorker(w)
		totals.declaredSlots = int32(w.declaredSlots)
		if w.slots > 0 {
			totals.slots, totals.assigned, totals.free = w.slots, w.assigned, max(w.slots-w.assigned, 0)
		}
	case w.countsAsCapacity && w.state == stateNormal: // Its jobs run normally, although the shard does not follow it.
	case w.position >= 0:
		sets = w.classifyAvoidedWorker()
		if w.state == stateSlow {
			totals.slowSlots = w.slots
		}
		fallthrough
	default:
		totals.unavailableAssured = w.counts[rankProtected] + w.counts[rankBorrowed]
	}
	p.totals.slots += totals.slots - w.totals.slots
	p.totals.declaredSlots += totals.declaredSlots - w.totals.declaredSlots
	p.totals.assigned += totals.assigned - w.totals.assigned
	p.totals.free += totals.free - w.totals.free
	p.totals.slowSlots += totals.slowSlots - w.totals.slowSlots
	p.totals.unavailableAssured += totals.unavailableAssured - w.totals.unavailableAssured
	p.sets.update(w.position, w.sets, sets)
	w.sets, w.totals = sets, totals
}

func (w *worker) classifyAvoidedWorker() setMask {
	switch {
	case w.assigned < w.slots && w.state == stateSlow:
		return w.trialSets | setSlow
	case w.assigned < w.slots:
		return w.trialSets | setUnavailable
	case w.assigned == 0 && w.isSuspect:
		return w.trialSets & setTrial // its owner may have no best-effort job
	default:
		return 0
	}
}

func (p *pool) classifyNormalWorker(w *worker) (sets setMask) {
	firm := w.counts[rankProtected]
	held := firm + w.counts[rankBorrowed]
	if declared := int32(w.declaredSlots); w.slots < declared && held < declared &&
		(!w.nonPreemptive || w.unreserved < declared) {
		sets = setOtherShard
	}
	switch {
	case held+w.counts[rankOverdue] < w.slots:
		sets |= setYielding | setOverdue | setClaimable
	case held < w.slots:
		sets |= setOverdue | setClaimable
	case firm < w.slots:
		sets |= setClaimable
	}
	if w.assigned < w.slots {
		sets |= setFree
		if w.hasRoomForPrompt() {
			sets |= setPromptRoom
		}
	} else if p.overlap > 0 && !w.congested && w.pinned < w.slots &&
		float64(w.assigned) < float64(w.slots)+float64(w.slots-w.pinned)*2*p.overlap+1 {
		sets |= setQueueable
	}
	if sets&(setFree|setQueueable) != 0 &&
		(!w.nonPreemptive || w.pinned*int32(w.declaredSlots) < w.unreserved*w.slots && !w.congested) {
		sets |= setPinnable
	}
	if !w.congested && float64(held-w.pinned-w.deferredCount)+0.5 < float64(w.slots-w.pinned)*(1+p.overlap) {
		sets |= setBacklog
	}
	return sets
}

// countJob adds (sign 1) or removes (sign -1) an assigned job in every count. Each count is in slots.
func (p *pool) countJob(now protocol.Time, job *Job, sign int32) {
	w, f, delta := job.worker, job.flow, sign*job.slotCount
	w.assigned += delta
	if job.isFirm {
		w.counts[rankProtected] += delta
	} else {
		w.counts[job.rank] += delta
	}
	if job.isPinned {
		w.pinned += delta
	}
	if job.isReclaiming {
		p.reclaimingCount += sign
	}
	if job.isExclusive {
		p.exclusiveSlots += delta
	}
	if job.isBurst {
		f.burstSlots += delta
	}
	if job.isRecentBurst {
		f.recentBurstSlots += delta
	}
	if job.usesBurstSlots {
		p.usedBurstSlots += delta
	}
	if job.isDeferred {
		w.deferredCount += delta
	}
	if job.isLong {
		w.longCount += delta
	}
	if job.rank == rankBestEffort {
		f.chargeUsage(now)
		if job.isLong {
			p.longSlots += delta
		}
	} else {
		f.chargeDebt(now)
		if job.isLong || job.Features.Size.MaxTokens == 0 {
			w.unboundedCount += delta
		}
		if job.assignedAt == 0 {
			f.restoredSlots += delta
		}
	}
	p.counts[job.rank] += delta
	f.counts[job.rank] += delta
	p.refreshWorker(w)
	p.reorderFlow(f, job.rank)
}

// countAssuredSlots returns the slots that the floors now use on the normal workers.
func (p *pool) countAssuredSlots() int32 {
	return max(p.counts[rankProtected]+p.counts[rankBorrowed]-p.totals.unavailableAssured, 0)
}

// updateLimits derives the pool's limits from its measurements and contracts.
func (p *pool) updateLimits() {
	if p.completionCount == 0 {
		p.meanExecution = p.nominal
	}
	p.overlap = min(p.overhead/max(p.meanExecution, minDivisorSeconds), maxOverlap)
	if p.overlap < minOverlap {
		p.overlap = 0
	}
	p.transitRatio = max(min(p.overlap, 1), min(p.overhead/max(p.nominal, minDivisorSeconds), maxOverlap))
	p.shortSeconds = p.getSlack(p.minDeadline)
	p.longSeconds = max(longJobFactor*p.nominal, minLongJobSeconds)
}

// getSlack returns how long a job may wait for a slot if it needs two thirds of
// deadline to run. Its admission and its outcome each take one commit.
func (p *pool) getSlack(deadline float64) float64 { return deadline/3 - 2*p.overhead }

// isSaturated reports whether too few slots are free for a choice among them.
func (p *pool) isSaturated() bool { return p.totals.free < p.totals.slots/saturationDivisor }

// getLongLimit returns how many slots long best-effort jobs may hold. The rest is headroom for the recent assured load,
// which would otherwise preempt them continually, and for light tenants, who would otherwise wait for one to end.
func (p *pool) getLongLimit() int32 {
	slots := p.totals.slots + p.totals.slowSlots
	headroom := (slots + bestEffortDivisor) / (2 * bestEffortDivisor)
	return max(slots-int32(p.assuredPeak)-p.counts[rankOverdue]-headroom, 1)
}

// getFreeHeadroom returns how many free slots are left for assured jobs, so
// that under overload they rarely wait for another job to end.
func (p *pool) getFreeHeadroom() int32 {
	return min((p.totals.slots+freeHeadroomDivisor/2)/freeHeadroomDivisor, int32(p.assuredPeak))
}

// recordCompletion updates the pool's measurements.
func (p *pool) recordCompletion(now protocol.Time, job *Job, outcome *protocol.Outcome) {
	execution := outcome.Execution.Seconds()
	p.completionCount++
	p.lastCompletion = now
	gain := 1 / float64(min(p.completionCount, poolSampleCount))
	p.meanExecution += (execution - p.meanExecution) * gain
	if job.assignedAt != 0 {
		// The clamp keeps a stalled gateway or a slow reader from inflating the mean.
		overhead := getSecondsBetween(job.assignedAt, now) - execution - outcome.WorkerQueue.Seconds()
		limit := outlierFactor*p.overhead + timerGranularity.Seconds()
		p.overhead += (min(max(overhead, 0), limit) - p.overhead) * gain
	}
	job.flow.recordCompletion(now, job, outcome)
}

// refresh decays the pool's measurements by one refreshInterval.
func (p *pool) refresh(now protocol.Time) {
	p.assuredPeak -= p.assuredPeak / slowDecayDivisor
	p.assuredMean += (float64(p.countAssuredSlots()) - p.assuredMean) * (1 - recentDecay)
	p.updateLimits()
	p.updateReference()
	p.resizeSubsets()
	p.removeUnusedLinks(now)
	p.decayPreferences()
	var usageSum, weightedSum, executionSum float64
	p.excessFlow = p.findExcessFlow(now)
	for _, f := range p.flows {
		f.chargeUsage(now)
		f.noise.refresh()
		f.usage *= recentDecay
		if f.usage < minDecayedValue {
			f.usage = 0
		}
		usageSum, weightedSum = usageSum+f.usage, weightedSum+f.usage*f.usage/f.weight
		executionSum += f.usage * f.meanExecution
		p.reorderFlow(f, rankBestEffort)
		p.reorderFlow(f, rankProtected)
	}
	p.fairUsage = weightedSum / max(usageSum, minDecayedValue)
	p.slotExecution = executionSum / max(usageSum, minDecayedValue)
}
