package dispatch

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// This file has every rule about an assured job's right to a slot. A job keeps the rank of its assignment, which the
// log records as its priority. A conforming job waits until it can be protected; an estimate only ends that wait.
//
//  1. Within its contract's concurrency, a job is protected.
//  2. Beyond that, a conforming job is protected in the burst slots, which the floors do not need. There are more of
//     them for a job that is wider than the concurrency, and for a contract whose jobs usually end in time.
//  3. If its MaxTokens ends it in time, it is also protected in other contracts' idle slots, up to its contract's
//     burst. Beyond half of the pool, a long job must end in time for the shortest deadline. That ends, and the burst
//     slots are halved, once the contract has used the slot time of one burst beyond its concurrency. Unused
//     concurrency repays that debt.
//  4. Any other job may borrow the spare slots, which are in no contract's concurrency. After maxIdleWait it takes a
//     slot that nobody else needs, rather than time out beside it.
//  5. If contracts hold more than their concurrencies and the burst slots, as after a change of the floors, another
//     contract's protected jobs may preempt the excess. A job of rule 3 counts toward it only after maxOutcomeDelay.
//  6. A contract that holds more than its slot share because its jobs are too long does not take the last slots of
//     waiting best-effort jobs, unless it states a MaxConcurrency.

const (
	// bestEffortDivisor keeps this part of the slots from rules 2, 4 and 6, so that no contract stops all other traffic.
	bestEffortDivisor = 16
	// minRunFraction of the deadline is a borrowed job's Placement.MinRunTime: the longest execution that P7 covers.
	minRunFraction = 2.0 / 3
	// tokenIntervalFraction of a contract's time between tokens is the worker's. The rest is for the network.
	tokenIntervalFraction = 0.9
	maxIdleWait           = 2 * time.Second
	// maxOutcomeDelay is how long a job of rule 3 may be open only because the log or the leader is stalled.
	maxOutcomeDelay = 2 * time.Second
	// floorDeviations standard deviations of the floors' Poisson arrivals stay free of bursts of unknown length.
	floorDeviations = 2
	// shareTolerance is the factor by which a contract's mean job may exceed the nominal one within its slot share.
	shareTolerance = 1.1
)

// terms are those of a flow's contract, or zero.
type terms struct {
	// share and reserve, which is concurrency before rounding, are in slots. deadline is in seconds.
	share, reserve, deadline float64
	concurrency, burst       int32
	// limit is concurrency before it shrinks to fit the pool.
	limit int32
	// tokenInterval is Placement.TokenInterval.
	tokenInterval time.Duration
	// hasMaxConcurrency says that the contract states its concurrency.
	hasMaxConcurrency bool
}

// budgets are what the contracts of all shards claim of a pool, in slots and seconds.
type budgets struct {
	// reserve is the sum of the concurrencies, and shardReserve this shard's part.
	reserve, shardReserve int32
	// otherShardShare is the slot shares of the other shards' contracts, which this shard assumes to be in use.
	otherShardShare int32
	// minNormalSlots is the declared slots that the floors need, and that stay out of stateSlow.
	minNormalSlots int32
	// minFloorSlots is the sum of the shares plus floorDeviations.
	minFloorSlots int32
	// concurrencySum is that of all shards' contracts, after rounding.
	concurrencySum int32
	// minDeadline is 0 without contracts.
	minDeadline, maxDeadline float64
	// maxShare is the largest slot share, and maxBurstSlots the largest sum of a share and a burst.
	maxShare, maxBurstSlots float64
}

// getAssuredLimit returns the slots less those that bestEffortDivisor keeps.
func (p *pool) getAssuredLimit() int32 { return int32(p.slotCount - p.slotCount/bestEffortDivisor) }

// getSpareSlots counts the reserve as assigned jobs, some of which are in transit.
func (p *pool) getSpareSlots() int32 {
	return max(p.getAssuredLimit()-p.addTransit(p.reserve), 0)
}

// getUnusedConcurrency is negative after the concurrency has been lowered.
func (f *flow) getUnusedConcurrency() int32 {
	return f.concurrency - (f.counts[rankProtected] - f.burstSlots) - f.formerShardSlots
}

// getBurstSlots returns this shard's part of the slots of rule 2. The contracts' peaks rarely coincide, so these can
// include some of their margins.
func (p *pool) getBurstSlots() int32 {
	return p.getShardPart(p.getAssuredLimit() - min(p.reserve, p.minNormalSlots))
}

// getMaxBurstSlots replaces getBurstSlots for a contract whose jobs usually end in time.
func (p *pool) getMaxBurstSlots() int32 { return int32(p.slotCount) - p.minFloorSlots }

// isWithinConcurrency reports whether the job has its slots by rule 1.
func (j *Job) isWithinConcurrency() bool { return j.rank == rankProtected && !j.isBurst }

// grantBudget sets the rank of an assured job, and reports whether it may start.
func (f *flow) grantBudget(now protocol.Time, job *Job) bool {
	p, unused := f.pool, f.getUnusedConcurrency()
	job.rank, job.isBurst, job.usesBurstSlots, job.mayPreemptBorrowed = rankBorrowed, false, false, false
	if f.yieldsToBestEffort(job) {
		return false
	}
	// A contract without a whole slot could otherwise never run a job that cannot be preempted.
	if job.slotCount <= unused || f.concurrency == 0 && f.countAssuredSlots()+job.slotCount == 1 && job.mayPinSlots() {
		job.rank, job.mayPreemptBorrowed = rankProtected, true
		return true
	}
	f.chargeDebt(now)
	if job.Conforming && f.grantBurst(now, job) {
		job.rank, job.isBurst, job.mayPreemptBorrowed = rankProtected, true, job.isTimely
		return true
	}
	limit := p.getSpareSlots() - p.usedBurstSlots + max(unused, 0)
	borrowedSlots := p.counts[rankBorrowed] + p.counts[rankOverdue]
	if f.countAssuredSlots() == 0 { // The job is wider than the concurrency, and a wait could make it late.
		job.mayPreemptBorrowed = job.isTimely
		// Its MinRunTime follows its own deadline, so it would keep the slots of a contract with a shorter one.
		outlastsOthers := f.deadline > p.minDeadline && job.expected > minRunFraction*p.minDeadline
		return !outlastsOthers || p.leavesHalfOfTheSlots(job) || borrowedSlots == 0 || borrowedSlots+job.slotCount <= limit
	}
	if f.debt < f.getDebtLimit() {
		limit += f.getTransitSlots()
	}
	return !job.Conforming && (borrowedSlots+job.slotCount <= limit ||
		now.Sub(job.Arrival) >= maxIdleWait && p.queuedBestEffort == 0 &&
			p.totals.free-job.slotCount >= p.totals.slots/saturationDivisor)
}

// yieldsToBestEffort applies rule 6. With a slow commit, the slots that it leaves would mostly be idle.
func (f *flow) yieldsToBestEffort(job *Job) bool {
	p := f.pool
	return f.hasOversizedJobs() && !f.hasMaxConcurrency && float64(f.countAssuredSlots()) > f.share &&
		p.queuedBestEffort+p.counts[rankBestEffort] > 0 && p.overlap < maxHeadroomOverlap &&
		p.countAssuredSlots()+p.otherShardShare+job.slotCount > p.getAssuredLimit()
}

// hasOversizedJobs reports whether the contract's floor of its usual jobs would exceed its slot share.
func (f *flow) hasOversizedJobs() bool { return f.usualSlotSeconds > shareTolerance*f.pool.nominal }

// grantBurst applies rules 2 and 3, and sets usesBurstSlots.
func (f *flow) grantBurst(now protocol.Time, job *Job) bool {
	p, heldSlots := f.pool, f.countAssuredSlots()
	limit := p.getBurstSlots()
	if f.debt >= f.getDebtLimit() {
		limit /= 2
	} else if job.isTimely {
		isWithinBurst := heldSlots < max(f.concurrency, 1)+f.getTransitSlots()+max(f.burst, 1)
		if f.concurrency > 0 && !job.isLong && heldSlots+job.slotCount <= f.concurrency+f.countEndedSlots(now) ||
			isWithinBurst && f.mayTakeIdleSlots(job) {
			return true
		}
		if !job.isLong && f.meanExecution != 0 && job.expected <= minRunFraction*f.deadline {
			limit = max(limit, p.getMaxBurstSlots()-f.getTransitSlots())
			// A small contract's concurrency is rounded down, even below its share, so it needs the slots in no concurrency.
			if heldSlots+job.slotCount <= f.limit && getSecondsBetween(f.progressAt, now) < job.expected {
				limit = max(limit, p.getShardPart(p.addTransit(int32(p.slotCount)-p.concurrencySum)))
			}
		}
	}
	if heldSlots == 0 && f.concurrency > 0 {
		limit = max(limit, p.getShardPart(p.getMaxBurstSlots()))
	}
	job.usesBurstSlots = p.usedBurstSlots+job.slotCount <= limit
	return job.usesBurstSlots
}

// mayTakeIdleSlots applies rule 3. A long job is in transit for a smaller part of its time than a nominal one.
func (f *flow) mayTakeIdleSlots(job *Job) bool {
	p := f.pool
	deadline, limit := f.deadline, p.addTransit(int32(p.slotCount))
	if job.isLong {
		transitRatio := min(p.overhead/max(job.expected, minDivisorSeconds), p.transitRatio)
		if limit = int32(float64(p.slotCount) * (1 + transitRatio)); !p.leavesHalfOfTheSlots(job) {
			deadline = p.minDeadline
		}
	}
	return job.bound != 0 && job.bound <= minRunFraction*deadline && p.countAssuredSlots()+p.otherShardShare < limit
}

// leavesHalfOfTheSlots reports whether this shard's assured jobs, with job, need at most half of the pool. That bounds
// the idle slots in which jobs may outlast the pool's shortest deadline.
func (p *pool) leavesHalfOfTheSlots(job *Job) bool {
	return 2*(p.countAssuredSlots()+job.slotCount) <= int32(p.slotCount)
}

// addTransit returns the assigned slots that keep slotCount slots busy.
func (p *pool) addTransit(slotCount int32) int32 {
	return int32(float64(slotCount) * (1 + p.transitRatio))
}

// getShardPart returns this shard's part of slotCount.
func (p *pool) getShardPart(slotCount int32) int32 {
	return int32(int64(max(slotCount, 0)) * int64(p.shardReserve) / int64(max(p.reserve, 1)))
}

// countEndedSlots returns the part of getTransitSlots that the contract's recent outcomes confirm. If its jobs turn
// long, those that it counted as in transit would all keep running.
func (f *flow) countEndedSlots(now protocol.Time) int32 {
	return min(f.getTransitSlots(), int32(math.Ceil(f.getRecentEnds(now)+f.getStrandedSlots())))
}

// getRecentEnds returns about the slots that the contract has released within the last pool.overhead.
func (f *flow) getRecentEnds(now protocol.Time) float64 {
	age := max(getSecondsBetween(f.endedAt, now), 0)
	return f.recentEnds * math.Exp(-age/max(f.pool.overhead, minDivisorSeconds))
}

// getTransitSlots returns the contract's assigned jobs that hold no slot: they are in transit, or on a failed worker.
func (f *flow) getTransitSlots() int32 {
	return int32(float64(f.concurrency)*f.pool.transitRatio + f.getStrandedSlots())
}

// getStrandedSlots returns the contract's part of the jobs on failed workers, for which it is not charged.
func (f *flow) getStrandedSlots() float64 {
	return float64(f.concurrency) * float64(f.pool.totals.unavailableAssured) / float64(max(f.pool.reserve, 1))
}

func (f *flow) getDebtLimit() float64 { return float64(max(f.burst, 1)) * minRunFraction * f.deadline }

// chargeDebt adds the slot time since the previous call; it precedes each change of the contract's slots.
// The debt can rise above its limit, so that a contract which always exceeds its concurrency stays above it.
func (f *flow) chargeDebt(now protocol.Time) {
	excess := float64(f.countAssuredSlots()+f.formerShardSlots) - max(float64(f.concurrency), f.reserve)
	if excess > 0 || f.debt > 0 {
		added := (excess - f.getStrandedSlots()) * getSecondsBetween(f.indebtedAt, now)
		f.debt = min(max(f.debt+added, 0), 2*f.getDebtLimit())
	}
	f.indebtedAt = now
}

// recordEnd follows the release of an assured job's slots.
func (f *flow) recordEnd(now protocol.Time, job *Job, execution time.Duration) {
	f.recentEnds, f.endedAt = f.getRecentEnds(now)+float64(job.slotCount), now
	f.refundDebt(now, job, execution)
}

// refundDebt takes back the time for which an assured job that ends was assigned, but did not run.
func (f *flow) refundDebt(now protocol.Time, job *Job, execution time.Duration) {
	if f.debt > 0 {
		idleSeconds := max(getSecondsBetween(cmp.Or(job.assignedAt, job.Arrival), now)-execution.Seconds(), 0)
		f.debt = max(f.debt-float64(job.slotCount)*idleSeconds, 0)
	}
}

func (f *flow) countExcessSlots() int32 {
	return f.counts[rankProtected] - f.recentBurstSlots - f.limit
}

// findExcessFlow returns the flow whose jobs rule 5 preempts, or nil. Jobs that end in time cannot raise a debt to
// its maximum, and rules 2 and 3 grant no more than the contract's burst and the burst slots.
func (p *pool) findExcessFlow(now protocol.Time) (largest *flow) {
	var excessSum int32
	burstSlots := max(p.getBurstSlots(), p.getMaxBurstSlots())
	for _, f := range p.flows {
		excess := f.countExcessSlots()
		if excess <= 0 {
			continue
		}
		if f.chargeDebt(now); f.debt >= 2*f.getDebtLimit() || excess > f.burst+f.getTransitSlots()+burstSlots {
			excessSum += excess
			if largest == nil || excess > largest.countExcessSlots() {
				largest = f
			}
		}
	}
	if excessSum <= burstSlots {
		return nil
	}
	return largest
}

// mayReclaim applies rule 5. Each job with isReclaiming may preempt once, so no job within the limit is lost.
func (p *pool) mayReclaim(job *Job) bool {
	return p.excessFlow != nil && job.isWithinConcurrency() && job.isTimely &&
		p.excessFlow.countExcessSlots() > p.reclaimingCount
}

// isOutsideShare reports whether the tenant's own use puts a job beyond its slot share. Conforming jobs of nominal
// size always fit it. They seem not to only if an outage or a slow commit has delayed them or their outcomes.
// The answer is logged, so it rests only on measured times. In doubt it is false, so that P7 covers the job.
func (f *flow) isOutsideShare(now protocol.Time, job *Job) bool {
	p := f.pool
	fitsConcurrency := f.countAssuredSlots()-f.restoredSlots+f.formerShardSlots+job.slotCount <= f.concurrency
	if fitsConcurrency && !f.yieldsToBestEffort(job) || getSecondsBetween(job.Arrival, now) > f.deadline/3 {
		return false
	}
	completesNothing := getSecondsBetween(f.progressAt, p.lastCompletion) > p.longSeconds
	return completesNothing || f.hasOversizedJobs()
}

// updateContracts takes, for the pools of models, the largest terms of the current and the scheduled plans, so that
// slots are reserved before a higher floor takes effect.
func (v *inventory) updateContracts(models map[protocol.ModelID]bool) {
	for _, p := range v.pools {
		if models[p.model] {
			for _, f := range p.contracts {
				f.terms = terms{}
			}
			p.contracts, p.budgets = p.contracts[:0], budgets{}
		}
	}
	plans := v.catalog.Plans[v.planIndex:]
	for index := range plans {
		plan, models := &plans[index], models
		if index > 0 { // The same contracts again would change no term.
			changed := plan.ListChangedModels(&plans[index-1])
			maps.DeleteFunc(changed, func(model protocol.ModelID, _ bool) bool { return !models[model] })
			models = changed
		}
		contractsByPool := map[*pool][]catalog.Contract{}
		selected := plan.SelectModels(models).Contracts
		for _, contract := range selected {
			if v.catalog.GetTenant(contract.Tenant) != nil && contract.GetFloorRate() != 0 {
				p := v.getPool(contract.Model)
				if contractsByPool[p] == nil {
					contractsByPool[p] = make([]catalog.Contract, 0, len(selected)/len(models))
				}
				contractsByPool[p] = append(contractsByPool[p], contract)
			}
		}
		for _, p := range v.pools {
			if models[p.model] {
				v.addContracts(p, contractsByPool[p])
			}
		}
	}
	for _, p := range v.pools {
		p.updateLimits()
	}
}

// addContracts adds one plan's contracts of p. During a move, both shards serve a contract.
// A sealed owner keeps its terms for the tickets that are still open there.
func (v *inventory) addContracts(p *pool, contracts []catalog.Contract) {
	budget := catalog.NewSlotBudget(&catalog.Model{
		ID: p.model, LiveSlots: uint64(p.slotCount), LiveCapacityRPS: p.capacityRPS, LiveCapacityTokens: p.capacityTokens,
	}, contracts)
	var shareSum, shardShare, reserve, shardReserve, concurrencySum float64
	for index := range contracts {
		contract := &contracts[index]
		share, deadline := budget.GetShare(contract), max(contract.Deadline, time.Millisecond).Seconds()
		ownReserve := budget.GetReserve(contract)
		shareSum, reserve = shareSum+share, reserve+ownReserve
		concurrencySum += float64(budget.GetConcurrency(contract))
		p.minDeadline, p.maxDeadline = min(cmp.Or(p.minDeadline, deadline), deadline), max(p.maxDeadline, deadline)
		p.maxShare, p.maxBurstSlots = max(p.maxShare, share), max(p.maxBurstSlots, share+float64(contract.Burst))
		tenant := v.catalog.GetTenant(contract.Tenant)
		if !v.catalog.HasOwner(tenant, v.shard, catalog.OwnerSealed) {
			continue
		}
		if v.catalog.HasOwner(tenant, v.shard, catalog.OwnerSealing) {
			shardShare, shardReserve = shardShare+share, shardReserve+ownReserve
		}
		f := v.getFlow(&protocol.Features{Tenant: contract.Tenant, Model: contract.Model})
		if f.deadline == 0 {
			p.contracts, f.deadline = append(p.contracts, f), deadline
		}
		f.terms = terms{
			share:       max(f.share, share),
			reserve:     max(f.reserve, ownReserve),
			deadline:    min(f.deadline, deadline),
			burst:       max(f.burst, int32(min(contract.Burst, math.MaxInt32/4))),
			limit:       max(f.limit, int32(budget.GetLimit(contract))),
			concurrency: max(f.concurrency, int32(budget.GetConcurrency(contract))),

			hasMaxConcurrency: f.hasMaxConcurrency || contract.MaxConcurrency != 0,
		}
		if rate := contract.MinOutputTokensPerSecond; rate != 0 {
			f.tokenInterval = toDuration(tokenIntervalFraction / float64(rate))
		}
	}
	roundUp := func(slots float64) int32 { return int32(math.Ceil(min(slots, math.MaxInt32/2) - minDivisorSeconds)) }
	p.reserve, p.shardReserve = max(p.reserve, roundUp(reserve)), max(p.shardReserve, roundUp(shardReserve))
	p.concurrencySum = max(p.concurrencySum, roundUp(concurrencySum))
	p.otherShardShare = max(p.otherShardShare, int32(shareSum-shardShare))
	p.minFloorSlots = max(p.minFloorSlots, roundUp(shareSum+floorDeviations*math.Sqrt(shareSum)))
	p.minNormalSlots = max(p.minNormalSlots, roundUp(shareSum+max(shareSum/4, stepDeviations*math.Sqrt(shareSum))))
}

// listHeldSlots returns the protected slots of the tenants that have moved to another shard.
func (v *inventory) listHeldSlots(p *pool) (held []protocol.HeldSlots) {
	for _, f := range p.contracts {
		if slotCount := f.counts[rankProtected]; slotCount != 0 && v.catalog.GetTenant(f.tenant).Shard != v.shard {
			held = append(held, protocol.HeldSlots{Tenant: f.tenant, Shard: v.shard, SlotCount: uint32(slotCount)})
		}
	}
	slices.SortFunc(held, func(a, b protocol.HeldSlots) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return held
}

// updateFormerShardSlots follows catalog.HeldSlots, so that a move does not double a contract's concurrency.
func (v *inventory) updateFormerShardSlots() {
	for _, entry := range v.catalog.HeldSlots {
		for _, f := range v.getPool(entry.Model).flows {
			f.formerShardSlots = 0
		}
		for _, held := range entry.Tenants {
			if tenant := v.catalog.GetTenant(held.Tenant); tenant != nil && tenant.Shard == v.shard && held.Shard != v.shard {
				v.getFlow(&protocol.Features{Tenant: held.Tenant, Model: entry.Model}).formerShardSlots += int32(held.SlotCount)
			}
		}
	}
}
