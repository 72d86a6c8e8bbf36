package dispatch

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// initialOverhead is pool.overhead before the first measurement, in seconds.
	initialOverhead = 0.01
	// maxOverlap bounds a worker's queue, in multiples of its slots.
	maxOverlap = 16
	// minOverlap is the idle fraction of a slot below which workers get no queue.
	minOverlap = 0.01
	// longJobFactor times the nominal execution time, and at least minLongJobSeconds, is lengthLong.
	longJobFactor     = 8
	minLongJobSeconds = 0.5
	// untrainedLongTokens is the MaxTokens above which a job is lengthLong until the cost model is trained.
	untrainedLongTokens = 512
	// slowDecayDivisor takes this part of a measurement away at each refreshInterval: a time constant of 5 s.
	slowDecayDivisor = 50
	// freeHeadroomDivisor gives the part of the slots that stays free for conforming jobs.
	freeHeadroomDivisor = 100
	// saturationDivisor gives the part of the slots below which the free ones leave no choice.
	saturationDivisor = 8
	// minDivisor and minDivisorSeconds keep a quotient finite.
	minDivisor        = 1e-9
	minDivisorSeconds = 1e-6
	// The means of a pool and of a flow cover about this many completions.
	poolSampleCount = 128
	flowSampleCount = 16
	// The reserve exceeds the mean concurrency by reserveDeviations standard deviations, and at least by minReserveMargin.
	reserveDeviations = 3
	minReserveMargin  = 0.25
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
	catalogVersion                   uint64 // inventory.workersVersion when it was last listed
	// preference is the decayed count of the learner's proposals of this worker for large jobs.
	preference  float32
	capacityRPS uint32
	// pinLimit is the slots that lent jobs of all shards may pin.
	pinLimit int32
	// longRunningSlots is the slots of the conforming jobs with isLongRunning.
	longRunningSlots int32
	// recentGateways are the last two distinct gateways whose jobs completed here.
	recentGateways [2]protocol.Incarnation
	// pinLimitedBorrowed is the part of lasting[PriorityBorrowed] that counts toward pinLimit.
	pinLimitedBorrowed int32
	// retainedSlots is the part of slots that is allotted to other shards, but still pinned by this shard's jobs.
	retainedSlots int32
}

// workerLoad has the fields that the choice of a worker and each assignment read.
type workerLoad struct {
	pool  *pool
	sets  setMask
	state workerState
	// nonPreemptive is set if a cancelled job does not release its slot in time for the pool's shortest deadline.
	nonPreemptive bool
	position      int32 // in pool.workers, or -1
	slots         int32 // this shard's allotment
	assigned      int32
	// counts splits assigned by priority; lasting counts the jobs that are neither lengthShort nor isPreemptible.
	counts, lasting [priorityCount]int32
	// longCount and lightCount are the jobs of lengthLong, and those of light tenants.
	longCount, lightCount int32
	// unboundedCount is the conforming jobs without MaxTokens, which may hold their slots for any time.
	unboundedCount int32
	// otherShardLimit is how many jobs beyond slots, less 1, may use other shards' idle slots.
	otherShardLimit float32
	// lendable is the part of slots, on a non-preemptive worker of a split pool, that jobs may pin.
	// An earlier owner's jobs may still do so.
	lendable int32
	// hasUsableOtherShardSlots is set if another shard has slots here that return in time for a conforming job.
	hasUsableOtherShardSlots bool
	countsAsCapacity         bool
	// pinsOnlyUnary is set if it cancels all jobs in time, except unary generations.
	pinsOnlyUnary bool
	// exclusiveSlots is the slots of the jobs with isExclusive.
	exclusiveSlots int32
	// addressRange has the workers with the same address.
	addressRange  positionRange
	declaredSlots uint32
	id            protocol.WorkerID
	totals        poolTotals // its contribution to pool.totals
	cancelDelay   float64    // seconds; negative if jobs cannot be cancelled
}

// poolTotals are sums over a pool's workers.
type poolTotals struct {
	// Over the workers in stateNormal. A pinned job holds a lent slot that neither
	// returns nor can be preempted in time.
	slots, assigned, free, pinned int32
	// declaredSlots includes the slots of other shards.
	declaredSlots int32
	// slowSlots is over the workers in stateSlow.
	slowSlots int32
	// unavailableConforming counts the conforming jobs on all other workers.
	unavailableConforming int32
}

// pool schedules one model.
type pool struct {
	model   protocol.ModelID
	workers []*worker // those that count as capacity, by address
	sets    workerSets
	totals  poolTotals
	layout
	subsets            map[protocol.Incarnation]*subset
	failedLinks        map[protocol.Incarnation]map[*worker]*failedLink // by gateway
	shortfall          bool
	isAllNonPreemptive bool
	hasNonPreemptive   bool
	// pinsOnlyUnary is set with hasNonPreemptive if each such worker has it.
	pinsOnlyUnary bool
	// limitsStreamPrompts is set if maxSharedPromptTokens also applies to streams.
	limitsStreamPrompts bool
	// unaryTokenTime and prefillTokenTime are those of the slowest workers, in seconds.
	unaryTokenTime, prefillTokenTime float64
	// hasTrials follows catalog.Suspects.
	hasTrials bool
	// bestEffortAssignedAt is the last assignment of a best-effort job.
	bestEffortAssignedAt protocol.Time

	// restoredAt is the last Restore, and latestRestoredArrival the latest Job.Arrival of the restored jobs.
	restoredAt, latestRestoredArrival protocol.Time
	// hasUncountedRestoredJobs is set from a Restore until the next update of flow.longRunningSlots.
	hasUncountedRestoredJobs bool

	flowsByTenant idTable[protocol.TenantID, flow]
	flows         []*flow
	contracts     []*flow
	// counts and longCounts are the assigned jobs, and those of lengthLong, by priority.
	counts, longCounts [priorityCount]int32
	queues
	reservations
	preferences

	// From the catalog, in seconds and slots:
	nominal       float64 // declared slots / declared capacity
	minDeadline   float64 // 0 without contracts
	maxDeadline   float64
	maxShare      float64 // of one contract, on any shard
	shareSum      float64 // of this shard's contracts
	sharesByShard []float64
	// maxConformingSlots is the largest sum of one contract's share and burst.
	maxConformingSlots float64
	// maxShareTenant has maxShare, and secondShare is the largest share of the other tenants.
	maxShareTenant protocol.TenantID
	secondShare    float64
	// maxSharedPromptTokens, unless 0, is the longest best-effort prompt that may share a worker.
	maxSharedPromptTokens uint32

	// Measured, in seconds:
	cost costModel
	// overhead is the time for which a job is assigned but not on its worker: about one commit.
	overhead, meanExecution float64
	completionCount         int64
	lastCompletion          protocol.Time
	// reference is the health.logRatio of a healthy worker.
	reference      float64
	conformingPeak float64
	// fairUsage is flow.usage per unit of weight, averaged over the used slots. Under
	// overload most slots go to tenants at the max-min fair level, so it is near that level.
	fairUsage float64
	// conformingMean is the recent mean count of conforming jobs.
	conformingMean float64

	// Derived by updateLimits:
	overlap float64 // overhead / meanExecution
	// reserve is the count of slots that a step from idle to the full floors needs.
	reserve int32
	// minNormalSlots is the declared slots that the floors of all shards need, and that stay out of stateSlow.
	minNormalSlots            int32
	shortSeconds, longSeconds float64
}

// refreshWorker brings the pool's sets and totals up to date after any change to w.
func (p *pool) refreshWorker(w *worker) {
	var sets setMask
	var totals poolTotals
	w.updateRetainedSlots()
	switch {
	case w.position < 0:
		totals.unavailableConforming = w.counts[protocol.PriorityConforming]
	case w.state == stateNormal:
		if w.slots > 0 {
			sets, totals = p.classifyNormalWorker(w)
		}
		if w.slots < int32(w.declaredSlots) {
			sets |= w.classifyOtherShardSlots()
		}
		totals.declaredSlots = int32(w.declaredSlots)
	default:
		totals.unavailableConforming = w.counts[protocol.PriorityConforming]
		if w.state == stateSlow {
			totals.slowSlots = w.slots
		}
		if w.assigned < w.slots {
			sets = w.trialSets | setUnavailable
			if w.state == stateSlow {
				sets = w.trialSets | setSlow
			}
		} else if w.assigned == 0 && w.isSuspect {
			sets = w.trialSets & setTrial // its owner may have no best-effort job
		}
	}
	p.totals.slots += totals.slots - w.totals.slots
	p.totals.declaredSlots += totals.declaredSlots - w.totals.declaredSlots
	p.totals.assigned += totals.assigned - w.totals.assigned
	p.totals.free += totals.free - w.totals.free
	p.totals.pinned += totals.pinned - w.totals.pinned
	p.totals.slowSlots += totals.slowSlots - w.totals.slowSlots
	p.totals.unavailableConforming += totals.unavailableConforming - w.totals.unavailableConforming
	p.sets.update(w.position, w.sets, sets)
	w.sets, w.totals = sets, totals
}

func (p *pool) classifyNormalWorker(w *worker) (sets setMask, totals poolTotals) {
	conforming, borrowed := w.counts[protocol.PriorityConforming], w.counts[protocol.PriorityBorrowed]
	pinned, pinnedBestEffort := w.exclusiveSlots, w.exclusiveSlots
	if w.nonPreemptive {
		pinnedBestEffort = w.lasting[protocol.PriorityBestEffort] - w.getReclaimableSlots()
		pinned = pinnedBestEffort + w.lasting[protocol.PriorityBorrowed]
	}
	totals = poolTotals{slots: w.slots, assigned: w.assigned, free: max(w.slots-w.assigned, 0), pinned: pinned}
	isLendable := pinned < w.lendable && !w.congested &&
		(w.assigned < w.slots || w.hasIdleOtherShardSlot() ||
			pinned == 0 && float64(w.assigned) < float64(w.slots)*(1+p.overlap))
	pinned, pinnedBestEffort = max(pinned, w.lendable), max(pinnedBestEffort, w.lendable)
	claimable := conforming+pinned < w.slots
	if w.assigned < w.slots {
		if w.lendable == 0 || claimable {
			sets |= setFree
		}
	} else if p.overlap > 0 && !w.congested && float64(w.assigned) < float64(w.slots)*(1+2*p.overlap)+1 &&
		(claimable || !w.nonPreemptive && pinned == 0) {
		// On a non-preemptive worker, a queued job may overtake a conforming job in transit,
		// which must then find another slot there.
		sets |= setQueueable
	}
	if conforming+borrowed+pinnedBestEffort < w.slots {
		sets |= setYielding
	}
	if w.nonPreemptive {
		sets <<= 1
	}
	if isLendable {
		sets |= setLendable
	}
	if claimable {
		sets |= setClaimable
	}
	if !w.congested && float64(conforming)+0.5 < float64(w.slots-pinned)*(1+p.overlap) {
		sets |= setBacklog
	}
	return sets, totals
}

// countJob adds (sign 1) or removes (sign -1) an assigned job in every count. Each count is in slots.
func (p *pool) countJob(now protocol.Time, job *Job, sign int32) {
	w, priority := job.worker, job.priority
	delta := sign * job.slotCount
	w.assigned += delta
	w.counts[priority] += delta
	if job.length != lengthShort && !job.isPreemptible {
		w.lasting[priority] += delta
		if job.hasPinLimit && priority == protocol.PriorityBorrowed {
			w.pinLimitedBorrowed += delta
		}
	}
	p.counts[priority] += delta
	if job.length == lengthLong {
		p.longCounts[priority] += delta
		w.longCount += delta
	}
	if job.isExclusive {
		w.exclusiveSlots += delta
	}
	if job.isLongRunning && priority == protocol.PriorityConforming {
		w.longRunningSlots += delta
	}
	if job.isLight {
		w.lightCount += delta
	}
	if priority == protocol.PriorityConforming && job.Features.Size.MaxTokens == 0 {
		w.unboundedCount += delta
	}
	if job.assignedAt == 0 {
		job.flow.restoredCount += delta
	}
	job.flow.chargeUsage(now)
	job.flow.counts[priority] += delta
	p.refreshWorker(w)
	p.reorderFlow(job.flow, priority)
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
	p.reserve = int32(math.Ceil(p.getTotalReserve() * p.shareSum / max(sumFloats(p.sharesByShard), minDivisor)))
	p.minNormalSlots = int32(math.Ceil(sumFloats(p.sharesByShard) * getReserveFactor(sumFloats(p.sharesByShard))))
	p.shortSeconds = p.getSlack(p.minDeadline)
	p.longSeconds = max(longJobFactor*p.nominal, minLongJobSeconds)
}

// getReserveFactor returns the slots to reserve for each slot of mean concurrency. mean is over all shards, because a
// conforming job may use the reserve of any. Concurrency under Poisson arrivals has a variance equal to its mean.
func getReserveFactor(mean float64) float64 {
	return 1 + max(minReserveMargin, reserveDeviations/math.Sqrt(max(mean, minDivisor)))
}

// getSlack returns how long a job may wait for a slot if it needs two thirds of
// deadline to run. Its admission and its outcome each take one commit.
func (p *pool) getSlack(deadline float64) float64 { return deadline/3 - 2*p.overhead }

// getPinnedLimit returns how many slots may be lent with no timely way to take them back.
func (p *pool) getPinnedLimit() int32 { return p.totals.slots - p.reserve }

// isSaturated reports whether too few slots are free for a choice among them.
func (p *pool) isSaturated() bool { return p.totals.free < p.totals.slots/saturationDivisor }

func (p *pool) getLongCount() int32 {
	return p.longCounts[protocol.PriorityBorrowed] + p.longCounts[protocol.PriorityBestEffort]
}

// getLongLimit returns how many slots long jobs may borrow. The rest is headroom
// for the recent conforming load, which would otherwise preempt long jobs
// continually, and for light tenants, who would otherwise wait for one to end.
func (p *pool) getLongLimit() int32 {
	slots := p.totals.slots + p.totals.slowSlots
	return max(slots-int32(p.conformingPeak)-(slots+bestEffortDivisor)/(2*bestEffortDivisor), 1)
}

// getFreeHeadroom returns how many free slots are left for conforming jobs, so
// that under overload they rarely wait for another job to end.
func (p *pool) getFreeHeadroom() int32 {
	return min((p.totals.slots+freeHeadroomDivisor/2)/freeHeadroomDivisor, int32(p.conformingPeak))
}

// estimateJob sets the job's expected time, bound and length class.
func (p *pool) estimateJob(now protocol.Time, job *Job) {
	if job.flow.counts == [priorityCount]int32{} {
		job.flow.progressAt = now
		job.flow.hasCompletion = false
	}
	if float64(job.flow.counts[protocol.PriorityConforming]) < job.flow.share/2 {
		job.flow.busySince = now
	}
	job.slotCount = int32(min(job.Features.Size.GetSequences(), max(p.maxWorkerSlots, 1)))
	job.hasMaxSlots = false
	job.expected = job.flow.meanExecution
	job.bound = 0
	job.length = lengthMedium
	maxTokens := job.getTokensPerSlot(job.Features.Size.MaxTokens)
	// An embedding has no output, so its input bounds the time for which it borrows a slot.
	// A batch also takes one exchange for each input, which the cost model does not predict.
	isLentEmbedding := job.MaxInputTokens != 0 && !job.IsBatch && job.Class != protocol.Assured
	if (maxTokens != 0 || isLentEmbedding) && p.cost.isTrained() {
		job.bound = p.cost.predict(job.Features.Size.PromptTokens, maxTokens)
		job.expected = job.bound * job.flow.outputFraction
		if job.bound*p.cost.tailFactor <= p.shortSeconds {
			job.length = lengthShort
		}
	} else if p.isShortByDeclaredTimes(job, maxTokens) {
		job.length = lengthShort
	} else if maxTokens > untrainedLongTokens {
		job.length = lengthLong
	}
	// A job of several sequences frees its slots together, so a free slot is as rare as behind one job
	// of their summed time.
	slotSeconds := job.expected
	if job.length != lengthShort {
		slotSeconds *= float64(job.slotCount)
	}
	// Without a bound, the only sign of long jobs is that none ends.
	if slotSeconds > p.longSeconds || job.bound == 0 && getSecondsBetween(job.flow.progressAt, now) > p.longSeconds {
		job.length = lengthLong
	}
	p.classifyPrompt(job)
	job.isPreemptibleEverywhere = p.pinsOnlyUnary && !job.ignoresCancel()
}

// recordCompletion updates the pool's and the flow's measurements.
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
	f := job.flow
	f.progressAt = now
	f.hasCompletion = true
	if job.assignedAt != 0 {
		f.recordSlotSeconds(float64(job.slotCount) * execution)
	}
	if job.priority == protocol.PriorityConforming {
		f.meanWait += (outcome.WorkerQueue.Seconds() - f.meanWait) / flowSampleCount
	}
	gain = 1.0 / flowSampleCount
	if f.meanExecution == 0 {
		gain = 1
	}
	f.meanExecution += (execution - f.meanExecution) * gain
	f.meanPromptTokens += (float32(job.Features.Size.PromptTokens) - f.meanPromptTokens) * float32(gain)
	f.meanOutputTokens += (float32(job.getTokensPerSlot(outcome.CompletionTokens)) - f.meanOutputTokens) * float32(gain)
	if limit := job.Features.Size.MaxTokens; limit != 0 {
		f.outputFraction += (min(float64(outcome.CompletionTokens)/float64(limit), 1) - f.outputFraction) / flowSampleCount
	}
}

// refresh decays the pool's measurements by one refreshInterval.
func (p *pool) refresh(now protocol.Time) {
	p.conformingPeak -= p.conformingPeak / slowDecayDivisor
	conforming := p.counts[protocol.PriorityConforming] - p.totals.unavailableConforming
	p.conformingMean += (float64(conforming) - p.conformingMean) * (1 - recentDecay)
	p.updateLimits()
	p.updateReference()
	p.resizeSubsets()
	p.removeUnusedLinks(now)
	p.decayPreferences()
	var usageSum, weightedSum float64
	for _, f := range p.flows {
		f.chargeUsage(now)
		f.noise.refresh()
		f.usage *= recentDecay
		if f.usage < minDecayedValue {
			f.usage = 0
		}
		usageSum, weightedSum = usageSum+f.usage, weightedSum+f.usage*f.usage/f.weight
		p.reorderFlow(f, protocol.PriorityBestEffort)
	}
	p.fairUsage = weightedSum / max(usageSum, minDecayedValue)
}
