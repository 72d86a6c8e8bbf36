package dispatch

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// shareTolerance lets a contract's mean concurrency exceed its slot share without adding to excessSlotSeconds.
	shareTolerance = 1.1
	// maxMissingCompletions is how many expected completions in a row may fail to come. A step
	// from idle misses up to 16, because all its jobs are young.
	maxMissingCompletions = 24
)

// flow is one tenant's traffic for one model.
type flow struct {
	pool                 *pool
	queues               *flowQueues          // nil until a lent job is queued
	counts, queuedCounts [priorityCount]int32 // slots of assigned jobs, and queued jobs
	// provisionalCount counts the jobs of unknown length that became conforming beyond the
	// slot share, and demotedCount those of them that have since lost that priority.
	provisionalCount, demotedCount int32
	// restoredCount is the slots of jobs that an earlier leader assigned. They may have ended long ago.
	restoredCount int32
	// trackedJobs has the assigned jobs that may exceed the deadline and are not provisional, by when they
	// count as long-running. longRunningSlots is the slots of those that did so at the last refresh.
	trackedJobs      minHeap[Job]
	longRunningSlots [priorityCount]int32
	// promotableJobs has the jobs that demoteRunningJob has demoted, by Arrival.
	promotableJobs minHeap[Job]
	// otherShardSlots is the slots of the contract's long-running conforming jobs on its former shards.
	otherShardSlots int32
	tenant          protocol.TenantID
	// busySince is when a job last arrived while conforming jobs held less than half of the share.
	busySince protocol.Time
	weight    float64
	// usage is the recent mean count of best-effort slots held, up to chargedAt.
	usage     float64
	chargedAt protocol.Time
	// progressAt is the last completion or, if later, when the flow last had no assigned job.
	progressAt protocol.Time
	// hasCompletion is set if progressAt is a completion.
	hasCompletion bool
	// meanExecution is in seconds; outputFraction is the mean of completion tokens / MaxTokens.
	meanExecution, outputFraction float64
	// usualSlotSeconds is the slot time of one job, in a mean that a stall barely moves.
	usualSlotSeconds float64
	noise            noise
	// The mean size of the jobs in meanExecution.
	meanPromptTokens, meanOutputTokens float32

	// The contract, or zeros. share and burst are in slots.
	share, burst, deadline float64
	maxRequestTokens       uint32
	// excessSlotSeconds is the slot-seconds that conforming jobs have used beyond the slot share.
	excessSlotSeconds float64
	// assignedExcess counts the conforming jobs that were assigned beyond the floor's rate, as of assignedAt.
	assignedExcess float64
	assignedAt     protocol.Time
	// latestArrival is the latest Job.Arrival of the conforming jobs, and reorderedAt is when one with
	// an earlier Arrival last followed it.
	latestArrival, reorderedAt protocol.Time
	// meanWait is the time of conforming jobs in a worker's queue, in seconds.
	meanWait float64
	// attemptCount is the attempts of attemptWindow that the learner has counted toward the floor.
	attemptWindow protocol.Window
	attemptCount  uint32
	// refusedAt is the last refusal of a best-effort job.
	refusedAt protocol.Time
	// shortStartAt is the last assignment of a short best-effort job that did not wait.
	shortStartAt protocol.Time
}

func (v *inventory) getFlow(features *protocol.Features) *flow {
	p, tenant := v.getPool(features.Model), features.Tenant
	f := p.flowsByTenant.get(tenant)
	if f == nil {
		f = &flow{pool: p, tenant: tenant, weight: v.getWeight(tenant), outputFraction: 1, noise: newNoise()}
		p.flowsByTenant.put(tenant, f)
		p.flows = append(p.flows, f)
	}
	return f
}

func (v *inventory) getWeight(id protocol.TenantID) float64 {
	if tenant := v.catalog.GetTenant(id); tenant != nil {
		return float64(max(tenant.Weight, 1))
	}
	return 1
}

// chargeUsage adds the slot time since the previous call; it precedes each change of the best-effort count.
func (f *flow) chargeUsage(now protocol.Time) {
	f.usage += float64(f.counts[protocol.PriorityBestEffort]) * getSecondsBetween(f.chargedAt, now) / recentSeconds
	f.chargedAt = now
}

// getLoad returns the flow's use of lent slots relative to its entitlement; the
// flow with the lowest load is served first. Counting the slots held now, and not
// an estimate of work, leaves nothing to gain from a misleading request size.
func (f *flow) getLoad(priority protocol.Priority) float64 {
	if priority == protocol.PriorityBorrowed {
		return float64(f.counts[priority]) / max(f.share, 1)
	}
	return (float64(f.counts[priority]) + f.usage) / 2 / f.weight
}

// getSustainedSlots returns the slot share as a count of assigned jobs. It is
// extended by the jobs that hold no useful slot through no fault of the tenant:
// those in transit, in a worker's queue, or stuck on a failed worker.
func (f *flow) getSustainedSlots() float64 {
	p := f.pool
	factor := shareTolerance + float64(p.totals.unavailableConforming)/max(p.shareSum, minDivisor)
	if f.meanExecution > 0 {
		factor += (p.overhead + f.meanWait) / max(p.nominal, f.meanExecution)
	}
	return f.share * factor
}

// getExcessLimit returns the slot-seconds of one full burst.
func (f *flow) getExcessLimit() float64 { return f.burst * max(f.pool.nominal, f.deadline*2/3) }

func (f *flow) accumulateExcess(seconds float64) {
	excess := float64(f.counts[protocol.PriorityConforming]+f.otherShardSlots) - f.getSustainedSlots()
	f.excessSlotSeconds = min(max(f.excessSlotSeconds+excess*seconds, 0), f.getExcessLimit())
}

// getAssignedExcess returns assignedExcess at now. Unlike counts, it does not rise when outcomes are delayed.
func (f *flow) getAssignedExcess(now protocol.Time) float64 {
	toleratedRPS := shareTolerance * f.share / max(f.pool.nominal, minDivisorSeconds)
	excess := f.assignedExcess - toleratedRPS*max(getSecondsBetween(f.assignedAt, now), 0)
	return min(max(excess, 0), float64(f.counts[protocol.PriorityConforming])) // Jobs that have ended hold no slot.
}

// recordAssignment adds a conforming job to assignedExcess.
func (f *flow) recordAssignment(now protocol.Time) {
	f.assignedExcess, f.assignedAt = f.getAssignedExcess(now)+1, now
}

// countNonProvisionalSlots returns the contract's slots that no preemption will take back.
func (f *flow) countNonProvisionalSlots() int32 {
	return f.counts[protocol.PriorityConforming] + f.demotedCount - f.provisionalCount + f.otherShardSlots
}

// isProvisional reports whether a conforming job would take a slot beyond the share for a time that
// may exceed the deadline. The flow's outputFraction does not limit that time: the next job may reach its MaxTokens.
func (f *flow) isProvisional(job *Job) bool {
	nonProvisionalCount := f.countNonProvisionalSlots() + job.slotCount - 1
	if job.Features.Size.MaxTokens == 0 {
		return float64(nonProvisionalCount) >= shareTolerance*f.share
	}
	return job.mayExceedDeadline() && float64(nonProvisionalCount) >= f.getSustainedSlots()
}

// hasStoppedCompleting reports whether the flow's conforming jobs have become much longer than they were.
// Its clock is the pool's last completion, so a stall of the log does not count.
func (f *flow) hasStoppedCompleting() bool {
	p := f.pool
	completionRate := float64(f.counts[protocol.PriorityConforming]) / (max(p.nominal, f.meanExecution) + p.overhead)
	return f.hasCompletion && completionRate*getSecondsBetween(f.progressAt, p.lastCompletion) > maxMissingCompletions
}

// isExpectedToHoldItsSlot reports whether a provisional job gets no slot beyond the share. With MaxTokens, missing
// completions count only once the flow has been busy for a job's usual time, because a burst has none before that.
func (f *flow) isExpectedToHoldItsSlot(now protocol.Time, job *Job) bool {
	if job.Features.Size.MaxTokens == 0 {
		return job.length == lengthLong || f.hasStoppedCompleting()
	}
	usualSeconds := max(f.pool.nominal, f.meanExecution) + f.pool.overhead
	return job.length == lengthLong && (job.bound == 0 || job.expected > f.deadline) ||
		f.hasStoppedCompleting() && getSecondsBetween(f.busySince, now) > usualSeconds
}

// exceedsDeadline reports whether a job is expected to need more than the deadline. Other tenants' jobs
// shape the pool's cost model, so the flow's own mean, scaled to the job's size, must agree.
func (f *flow) exceedsDeadline(job *Job) bool {
	if job.expected <= f.deadline || job.bound == 0 || f.meanExecution == 0 {
		return job.expected > f.deadline
	}
	meanPrediction := f.pool.cost.predict(uint32(f.meanPromptTokens), uint32(f.meanOutputTokens))
	return f.meanExecution*job.expected/meanPrediction > f.deadline
}

// isWithinShare reports whether a conforming job may run at PriorityConforming,
// which nothing preempts. Slots beyond the share are only for a burst: for a
// limited time, and for jobs that are expected to release them by the deadline.
func (f *flow) isWithinShare(now protocol.Time, job *Job) bool {
	// excess is how far the job's last slot would lie beyond the share.
	usedSlots := f.counts[protocol.PriorityConforming] + f.demotedCount + f.otherShardSlots
	excess := float64(usedSlots+job.slotCount-1) - f.getSustainedSlots()
	switch {
	case f.isProvisional(job) && f.isExpectedToHoldItsSlot(now, job):
		return false
	case excess < 0:
		return true
	case f.exceedsDeadline(job) || job.bound == 0 && job.length == lengthLong:
		return false
	case !f.pool.cost.isTrained() && f.isShareHeldByLongRunningJobs():
		// A new leader has no estimate. The restored jobs show that this is no burst.
		return false
	case f.excessSlotSeconds >= f.getExcessLimit() && (job.bound == 0 || f.meanExecution > shareTolerance*f.pool.nominal):
		// With shorter jobs the floor fits the share, and the excess comes from waits that the tenant did not cause.
		return false
	case job.Features.Size.MaxTokens == 0:
		// Jobs of unknown length may never release the slots, so they get only the fluctuation of Poisson arrivals.
		return excess < min(f.burst, reserveDeviations*math.Sqrt(f.getSustainedSlots())+2)
	case job.bound > 0 && max(float64(job.slotCount)*job.bound, f.usualSlotSeconds, f.meanExecution) <= f.pool.nominal &&
		f.excessSlotSeconds < f.getExcessLimit() && !f.hasStoppedCompleting() && f.getAssignedExcess(now) < 2*f.burst:
		// Conforming jobs of at most nominal size fit the share, unless a backlog starts at once. So the excess
		// comes from delayed outcomes or reordering.
		return true
	case getSecondsBetween(f.reorderedAt, f.latestArrival) < f.deadline:
		// Later arrivals, whose gateway reached the guard first, may hold the whole allowance beside the earlier ones.
		return excess < 2*f.burst
	default:
		return excess < f.burst
	}
}

func (f *flow) isShareHeldByLongRunningJobs() bool {
	slotCount := f.longRunningSlots[protocol.PriorityConforming] + f.longRunningSlots[protocol.PriorityBorrowed]
	return float64(slotCount+f.otherShardSlots) >= max(f.share, 1)
}

// recordSlotSeconds adds a completion to usualSlotSeconds. Each one changes it by at most 1/128.
func (f *flow) recordSlotSeconds(seconds float64) {
	if f.usualSlotSeconds == 0 {
		f.usualSlotSeconds = seconds
	}
	f.usualSlotSeconds += (min(seconds, outlierFactor*f.usualSlotSeconds) - f.usualSlotSeconds) / stableSampleCount
}

// isExcessItsOwn reports whether the tenant is the reason why a job is not within the share. Conforming jobs of
// nominal size always fit it. They seem not to only if an outage or a slow commit has delayed them or their outcomes.
// The answer is logged, so it rests only on measured times, never on a prediction. In doubt it is false, so that P7
// covers the job.
func (f *flow) isExcessItsOwn(now protocol.Time, job *Job) bool {
	p := f.pool
	ownSlots := f.counts[protocol.PriorityConforming] + f.counts[protocol.PriorityBorrowed] - f.restoredCount
	if float64(ownSlots+f.otherShardSlots+job.slotCount) <= f.share || getSecondsBetween(job.Arrival, now) > f.deadline/3 {
		return false
	}
	completesNothing := getSecondsBetween(f.progressAt, p.lastCompletion) > p.longSeconds
	return completesNothing || f.usualSlotSeconds > shareTolerance*p.nominal
}
