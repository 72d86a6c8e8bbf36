package dispatch

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// flowSampleCount is about the count of completions in a flow's means.
const flowSampleCount = 16

// flow is one tenant's traffic for one model.
type flow struct {
	pool *pool
	// counts is the slots of the assigned jobs. burstSlots is that of those with isBurst, and recentBurstSlots with
	// isRecentBurst.
	counts                       [rankCount]int32
	burstSlots, recentBurstSlots int32
	terms
	// debt is the slot-seconds that the contract has used beyond its concurrency, up to indebtedAt.
	debt       float64
	indebtedAt protocol.Time
	// recentEnds is getRecentEnds at endedAt.
	recentEnds float64
	endedAt    protocol.Time
	// formerShardSlots is the protected slots of the contract's jobs on its former shards.
	formerShardSlots int32
	// restoredSlots is the slots of jobs that an earlier leader assigned. They may have ended long ago.
	restoredSlots    int32
	queuedBestEffort int32
	tenant           protocol.TenantID
	assured          flowQueue
	bestEffort       *[laneCount]flowQueue // nil until such a job is queued

	weight float64
	// usage is the recent mean count of best-effort slots held, up to chargedAt.
	usage     float64
	chargedAt protocol.Time
	// progressAt is the last completion or, if later, when the flow last had no assigned job.
	progressAt protocol.Time
	// meanExecution is in seconds; outputFraction is the mean of completion tokens / MaxTokens.
	meanExecution, outputFraction float64
	// usualSlotSeconds is the slot time of one job, in a mean that a stall barely moves.
	usualSlotSeconds float64
	noise            noise

	// attemptCount is the attempts of attemptWindow that the learner has counted toward the floor.
	attemptCount  uint32
	attemptWindow protocol.Window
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

func (f *flow) countAssuredSlots() int32 {
	return f.counts[rankProtected] + f.counts[rankBorrowed] + f.counts[rankOverdue]
}

// chargeUsage adds the slot time since the previous call; it precedes each change of the best-effort count.
func (f *flow) chargeUsage(now protocol.Time) {
	f.usage += float64(f.counts[rankBestEffort]) * getSecondsBetween(f.chargedAt, now) / recentSeconds
	f.chargedAt = now
}

// getLoad returns the flow's best-effort slots for each unit of weight; the flow with the lowest load is served first.
// Counting the slots held, and not an estimate of work, leaves nothing to gain from a misleading request size.
func (f *flow) getLoad() float64 { return (float64(f.counts[rankBestEffort]) + f.usage) / 2 / f.weight }

// recordCompletion updates the flow's means.
func (f *flow) recordCompletion(now protocol.Time, job *Job, outcome *protocol.Outcome) {
	execution := outcome.Execution.Seconds()
	f.progressAt = now
	if f.meanExecution == 0 {
		f.meanExecution = execution
	}
	f.meanExecution += (execution - f.meanExecution) / flowSampleCount
	if limit := job.Features.Size.MaxTokens; limit != 0 {
		f.outputFraction += (min(float64(outcome.CompletionTokens)/float64(limit), 1) - f.outputFraction) / flowSampleCount
	}
	if job.assignedAt == 0 || job.Class != protocol.Assured {
		return
	}
	seconds := float64(job.slotCount) * execution
	if f.usualSlotSeconds == 0 {
		f.usualSlotSeconds = seconds
	}
	f.usualSlotSeconds += (min(seconds, outlierFactor*f.usualSlotSeconds) - f.usualSlotSeconds) / stableSampleCount
}
