package dispatch

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A job of several sequences needs all its slots on one worker, and nothing preempts a conforming job. So long-running
// conforming jobs leave room on layout.reservedWorker, and a job of several sequences does not queue behind them.

// wideJobSlotDivisor gives the largest part of a pool's slots that is reserved in case a job of many sequences comes.
const wideJobSlotDivisor = 4

// isExpectedLongRunning reports whether the job should hold its slots for longer than its contract's deadline.
func (j *Job) isExpectedLongRunning() bool {
	return j.flow.exceedsDeadline(j) ||
		j.bound == 0 && j.getTokensPerSlot(j.Features.Size.MaxTokens) > untrainedLongTokens
}

// isBlockedByLongRunningJobs reports whether a conforming job of several sequences cannot fit on w.
// In the queue of w, which starts jobs in order, it would keep the free slots from other contracts.
func (w *worker) isBlockedByLongRunningJobs(job *Job) bool {
	return job.slotCount > 1 && job.priority == protocol.PriorityConforming &&
		w.longRunningSlots+job.getSlotCountOn(w) > int32(w.declaredSlots)
}

// wouldTakeReservedSlots reports whether job may leave too few slots on w for another contract's whole slot share.
func (w *worker) wouldTakeReservedSlots(job *Job) bool {
	p := w.pool
	if w != p.reservedWorker || job.priority != protocol.PriorityConforming {
		return false
	}
	// In a smaller pool, the other workers would get far more than their part of the ordinary load.
	mayBeLongRunning := (job.Features.Size.MaxTokens == 0 || job.bound > job.flow.deadline) &&
		int64(w.declaredSlots) <= p.slotCount/wideJobSlotDivisor
	if !mayBeLongRunning && !job.isExpectedLongRunning() {
		return false
	}
	share := p.maxShare
	if job.Features.Tenant == p.maxShareTenant {
		share = p.secondShare
	}
	// longRunningSlots would omit the jobs of unknown length until their deadline has passed.
	usedSlots := w.counts[protocol.PriorityConforming] + w.totals.pinned
	remainingSlots := int32(w.declaredSlots) - usedSlots - job.getSlotCountOn(w)
	return share > 1 && float64(remainingSlots) < min(math.Ceil(share), float64(w.declaredSlots))
}

// recordShare updates maxShare, maxShareTenant and secondShare. Each plan may have a share for tenant.
func (p *pool) recordShare(tenant protocol.TenantID, share float64) {
	switch {
	case tenant == p.maxShareTenant:
		p.maxShare = max(p.maxShare, share)
	case share > p.maxShare:
		p.maxShare, p.maxShareTenant, p.secondShare = share, tenant, p.maxShare
	default:
		p.secondShare = max(p.secondShare, share)
	}
}

// findWorker is searchTiers, except that a long-running job takes the reserved slots of layout.reservedWorker
// only if the best other worker cannot start it in time.
// A job that only may be long-running preempts nothing to avoid them, and takes no slower worker:
// the slot shares assume the declared speed of the whole pool.
func (s *workerSelector) findWorker(now protocol.Time, job *Job) (*worker, protocol.Override) {
	w, override := s.searchTiers(now, job)
	if w == nil || w.state != stateNormal || !w.wouldTakeReservedSlots(job) {
		return w, override
	}
	job.skipsReservedWorker = true
	other, otherOverride := s.searchTiers(now, job)
	job.skipsReservedWorker = false
	if other == nil || other.sets&setClaimable == 0 || other.getMissingSlots(job, setClaimable) > 0 ||
		other.isTooSlowFor(job) {
		return w, override
	}
	if !job.isExpectedLongRunning() && (compareSpeeds(w, other) < 0 ||
		other.sets&anyFree == 0 || other.getMissingSlots(job, anyFree) > 0 || other.hasOverdueJob()) {
		return w, override
	}
	return other, otherOverride
}
