package dispatch

import (
	"math"

	"github.com/floorguard/floorguard/internal/protocol"
)

const (
	// usageSeconds is the time constant of flow.usage, and usageDecay its factor at each refreshInterval.
	usageSeconds = 1.0
	usageDecay   = 0.9
	// shareTolerance lets a contract's mean concurrency exceed its slot share without accruing debt.
	shareTolerance = 1.1
)

// flow is one tenant's traffic for one model.
type flow struct {
	pool   *pool
	tenant protocol.TenantID
	weight float64
	counts [priorityCount]int32 // assigned jobs
	// usage is the recent mean count of slots used by best-effort jobs that have ended.
	usage float64
	// meanExecution is in seconds; outputFraction is the mean of completion tokens / MaxTokens.
	meanExecution, outputFraction float64

	// The contract, or zeros. share and burst are in slots.
	share, burst, deadline float64
	// debt is the slot-seconds that conforming jobs have used beyond the slot share.
	debt float64

	queuedCounts [priorityCount]int32
	queues       [lentPriorityCount][lengthCount]flowQueue
}

func (s *Scheduler) getFlow(features *protocol.Features) *flow {
	p, tenant := s.getPool(features.Model), features.Tenant
	if int(tenant) >= len(p.flowsByTenant) {
		p.flowsByTenant = append(p.flowsByTenant, make([]*flow, int(tenant)+1-len(p.flowsByTenant))...)
	}
	f := p.flowsByTenant[tenant]
	if f == nil {
		f = &flow{pool: p, tenant: tenant, weight: s.getWeight(tenant), outputFraction: 1}
		p.flowsByTenant[tenant] = f
		p.flows = append(p.flows, f)
	}
	return f
}

func (s *Scheduler) getWeight(id protocol.TenantID) float64 {
	if tenant := s.catalog.GetTenant(id); tenant != nil {
		return float64(max(tenant.Weight, 1))
	}
	return 1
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

// getSustainedSlots returns the slot share as a count of assigned jobs. Jobs stuck
// on failed workers are not the tenant's doing and extend it.
func (f *flow) getSustainedSlots() float64 {
	p := f.pool
	return f.share * (shareTolerance*p.getTransitFactor() + float64(p.totals.stranded)/max(p.shareSum, 1e-9))
}

// getDebtLimit returns the slot-seconds of one full burst.
func (f *flow) getDebtLimit() float64 { return f.burst * max(f.pool.nominal, f.deadline/3) }

func (f *flow) accrueDebt(seconds float64) {
	excess := float64(f.counts[protocol.PriorityConforming]) - f.getSustainedSlots()
	f.debt = min(max(f.debt+excess*seconds, 0), 1.25*f.getDebtLimit())
}

// isWithinShare reports whether a conforming job may run at PriorityConforming,
// which nothing preempts. Slots beyond the share are only for a burst: for a
// limited time, and for jobs that are expected to release them by the deadline.
func (f *flow) isWithinShare(job *Job) bool {
	excess := float64(f.counts[protocol.PriorityConforming]) - f.getSustainedSlots()
	switch {
	case excess < 0:
		return true
	case f.debt >= f.getDebtLimit() || job.expected > f.deadline:
		return false
	case job.bound == 0:
		// Unknown lengths get the fluctuation of Poisson arrivals and at most half of the unreserved slots.
		p := f.pool
		unreserved := (float64(p.totals.slots) - p.shareSum) * f.share / max(p.shareSum, 1e-9)
		return excess < min(f.burst, 3*math.Sqrt(f.share)+1, unreserved/2)
	default:
		return excess < f.burst
	}
}
