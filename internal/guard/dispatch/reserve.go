package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxUnreservedFraction is the largest part of the non-preemptive capacity that one worker without a reserve may have.
const maxUnreservedFraction = 0.125

// compareSpeeds orders workers by their declared capacity for each slot, fastest first.
func compareSpeeds(a, b *worker) int {
	return cmp.Compare(uint64(b.capacityRPS)*uint64(a.declaredSlots), uint64(a.capacityRPS)*uint64(b.declaredSlots))
}

// spreadReserve deducts the reserve from each worker.pinLimit of a pool that is not split. The non-preemptive workers
// reserve the same fraction of their slots, so that the reserve has their mean speed, and the loss of one takes only
// its part. In a large pool, the slowest one is exempt, so that lent jobs of many sequences can run.
func (p *pool) spreadReserve() {
	const roundingError = 1e-6
	requiredRPS := float64(p.minNormalSlots) / max(p.nominal, minDivisorSeconds)
	var workers []*worker
	var capacityRPS float64
	for _, w := range p.workers {
		if w.nonPreemptive {
			workers = append(workers, w)
			capacityRPS += float64(w.capacityRPS)
		} else {
			requiredRPS -= float64(w.capacityRPS)
		}
	}
	slices.SortStableFunc(workers, compareSpeeds)
	slowestRPS := float64(workers[len(workers)-1].capacityRPS)
	if slowestRPS <= min(maxUnreservedFraction*capacityRPS, capacityRPS-requiredRPS) {
		workers = workers[:len(workers)-1]
		capacityRPS -= slowestRPS
	}
	fraction := min(max(requiredRPS, 0)/max(capacityRPS, minDivisor), 1)
	var remainder float64
	for _, w := range workers {
		remainder += fraction * float64(w.declaredSlots)
		reserved := math.Ceil(remainder - roundingError)
		remainder -= reserved
		w.pinLimit -= int32(reserved)
	}
}

// reserveLargestShare keeps room on one worker for a request whose sequences take a contract's whole slot share.
func (p *pool) reserveLargestShare() {
	slotCount := int32(min(math.Ceil(p.maxShare), float64(p.maxWorkerSlots)))
	var best *worker
	for _, w := range p.workers {
		switch {
		case int32(w.declaredSlots) < slotCount:
		case !w.nonPreemptive:
			p.reservedWorker = w
			return
		case best == nil || cmp.Or(compareSpeeds(w, best), cmp.Compare(w.pinLimit, best.pinLimit)) < 0:
			best = w
		}
	}
	if p.reservedWorker = best; best != nil {
		best.pinLimit = min(best.pinLimit, int32(best.declaredSlots)-slotCount)
	}
}

// reserveWidestJob extends the reserve of layout.reservedWorker to pool.maxConformingSlots. That is not part of
// layout.maxReservedSlots, so further jobs of that size still get a slotReservation.
func (p *pool) reserveWidestJob() {
	w := p.reservedWorker
	if w == nil || !w.nonPreemptive || p.isSplit {
		return
	}
	slotCount := min(int64(math.Ceil(p.maxConformingSlots)), int64(w.declaredSlots), p.slotCount/wideJobSlotDivisor)
	w.pinLimit = min(w.pinLimit, int32(int64(w.declaredSlots)-slotCount))
}

// isBorrowedWithinShare reports whether a borrowed job fits its own contract's share, which it may always use.
func (j *Job) isBorrowedWithinShare() bool {
	usedSlots := j.flow.counts[protocol.PriorityConforming] + j.flow.counts[protocol.PriorityBorrowed]
	return j.priority == protocol.PriorityBorrowed && float64(usedSlots+j.slotCount-1) < j.flow.share
}

// isPinLimitedOn reports whether an unassigned job would count toward w.pinLimit.
func (j *Job) isPinLimitedOn(w *worker) bool {
	return j.pinsSlotsOn(w) && j.priority != protocol.PriorityConforming && !j.isBorrowedWithinShare()
}

// updateRetainedSlots adds to w.slots what this shard's jobs pin beyond w.lendable. After an allotment shrinks,
// those jobs hold other shards' lendable slots, and not this shard's reserve, because the worker enforces pinLimit.
func (w *worker) updateRetainedSlots() {
	var retained int32
	if w.nonPreemptive && w.pool.isSplit && w.position >= 0 {
		pinned := w.lasting[protocol.PriorityBestEffort] + w.pinLimitedBorrowed
		retained = max(min(pinned, w.pinLimit)-w.lendable, 0)
	}
	w.slots += retained - w.retainedSlots
	w.retainedSlots = retained
}

// canPreemptFor reports whether a preemption on w is fast enough for a contract with that deadline.
func (w *worker) canPreemptFor(deadline float64) bool {
	return w.cancelDelay >= 0 && (!w.nonPreemptive || w.cancelDelay <= deadline/cancelDeadlineDivisor)
}

// getReclaimableSlots returns the reserved slots of a non-preemptive worker that best-effort jobs hold, and that
// preemption takes back. They were lent before a contract with a shorter deadline was added.
func (w *worker) getReclaimableSlots() int32 {
	if !w.nonPreemptive || w.unaryTokenTime != 0 || !w.canPreemptFor(w.pool.maxDeadline) {
		return 0
	}
	limit := w.pinLimit
	if w.pool.isSplit {
		limit = w.lendable + w.retainedSlots
	}
	return max(w.lasting[protocol.PriorityBestEffort]-limit, 0)
}

// hasUnpinnedSlotsFor reports whether the pinned slots of w leave room for job.
func (w *worker) hasUnpinnedSlotsFor(now protocol.Time, job *Job) bool {
	if !w.nonPreemptive {
		return true
	}
	pinned := w.lasting[protocol.PriorityBestEffort] + w.lasting[protocol.PriorityBorrowed]
	if job.isPinLimitedOn(w) {
		return pinned+job.getSlotCountOn(w) <= w.getPinLimitFor(now, job)
	}
	pinned -= w.getReclaimableSlots()
	// Other shards' jobs may have caused a rejection. The job then waits for a reserve that it fits, until its deadline.
	if w.pool.isSplit && job.rejectionCount > 0 && job.slotCount <= w.pool.maxReservedSlots &&
		getSecondsBetween(job.Arrival, now) < job.flow.deadline {
		pinned = max(pinned, w.pinLimit)
	}
	return job.slotCount == 1 || pinned+job.getSlotCountOn(w) <= int32(w.declaredSlots)
}
