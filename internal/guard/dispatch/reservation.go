package dispatch

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A conforming job may be wider than the reserve of every non-preemptive worker. If each slot were lent again as it
// becomes free, the job would never start. This file limits the shard's own lending; a worker that rejects such
// a job limits that of all shards.

const (
	// poolReservationDuration outlasts the time between two searches for a queued job's worker.
	poolReservationDuration = 100 * time.Millisecond
	// workerReservationDuration keeps the slots of one worker for the contract's next requests.
	workerReservationDuration = 5 * time.Second
)

// slotReservation keeps best-effort jobs from pinning slotCount slots of a worker until expiresAt.
type slotReservation struct {
	slotCount int32
	expiresAt protocol.Time
}

func (r *slotReservation) getSlotCount(now protocol.Time) int32 {
	if now >= r.expiresAt {
		return 0
	}
	return r.slotCount
}

// extend reserves slotCount slots for duration, and reports false if a larger reservation is in effect.
func (r *slotReservation) extend(now protocol.Time, slotCount int32, duration time.Duration) bool {
	if slotCount < r.getSlotCount(now) {
		return false
	}
	*r = slotReservation{slotCount, now.Add(duration)}
	return true
}

// reservations are a pool's slots for jobs that are wider than every reserve.
type reservations struct {
	// poolReservation applies to every worker while such a job is queued, because any of them may have room first.
	poolReservation slotReservation
	// borrowedReservation is poolReservation for a job that has become borrowed, and must fit within worker.pinLimit.
	borrowedReservation slotReservation
	// workerReservation applies to reservationWorker, which got the last such job.
	workerReservation slotReservation
	reservationWorker *worker
}

func (j *Job) needsReservation() bool {
	p := j.flow.pool
	return j.Conforming && j.Class == protocol.Assured && j.slotCount > 1 && p.hasNonPreemptive &&
		(j.slotCount > p.maxReservedSlots || j.needsLendableSlots() && j.flow.hasUnusedShare()) &&
		!j.flow.exceedsDeadline(j)
}

// hasUnusedShare reports whether the contract runs no borrowed job, and holds less than its share. One that always
// exceeds its share would otherwise keep best-effort jobs from all lendable slots.
func (f *flow) hasUnusedShare() bool {
	return f.counts[protocol.PriorityBorrowed] == 0 && float64(f.counts[protocol.PriorityConforming]) < f.share
}

// needsLendableSlots reports whether a borrowed job may not use the reserve.
func (j *Job) needsLendableSlots() bool {
	return j.priority == protocol.PriorityBorrowed && j.mayPinSlots() && !j.isBorrowedWithinShare()
}

// reserveSlotsForQueuedJob follows a search that found no worker for job.
func (p *pool) reserveSlotsForQueuedJob(now protocol.Time, job *Job) {
	if !job.needsReservation() {
		return
	}
	p.poolReservation.extend(now, job.slotCount, poolReservationDuration)
	if job.needsLendableSlots() {
		p.borrowedReservation.extend(now, job.slotCount, poolReservationDuration)
	}
}

// reserveSlotsForAssignedJob moves the workerReservation to w if job had to wait, or renews it there.
func (p *pool) reserveSlotsForAssignedJob(now protocol.Time, job *Job, w *worker) {
	isRenewal := w == p.reservationWorker && now < p.workerReservation.expiresAt
	if (isRenewal || now < p.poolReservation.expiresAt) && job.needsReservation() &&
		p.workerReservation.extend(now, job.slotCount, workerReservationDuration) {
		p.reservationWorker = w
	}
}

// getPinLimitFor returns w.pinLimit, lowered by the reservations if job is best-effort.
func (w *worker) getPinLimitFor(now protocol.Time, job *Job) int32 {
	p := w.pool
	if job.priority != protocol.PriorityBestEffort {
		return w.pinLimit
	}
	var slotCount int32
	limit := w.pinLimit
	if !p.isBestEffortStarved() {
		if count := p.borrowedReservation.getSlotCount(now); count <= w.pinLimit && (!p.isSplit || count <= w.lendable) {
			limit -= count
		}
		slotCount = p.poolReservation.getSlotCount(now)
	}
	if w == p.reservationWorker {
		slotCount = max(slotCount, p.workerReservation.getSlotCount(now))
	}
	if slotCount > int32(w.declaredSlots) {
		return limit
	}
	return min(limit, int32(w.declaredSlots)-slotCount)
}

// findFirstRejectingWorker returns, for every second retry in backoff, the worker that rejected the job first and
// has reserved its slots since. In a large pool, the job would otherwise not return there. It returns nil otherwise.
func (j *Job) findFirstRejectingWorker(now protocol.Time) *worker {
	w := j.firstRejectingWorker
	if w == nil || j.rejectionCount <= maxEarlyRejections || j.rejectionCount%2 != 0 || !j.needsReservation() {
		return nil
	}
	if w.pool != j.flow.pool || w.position < 0 || w.state != stateNormal || getTiers(j) == (tiers{}) ||
		j.isExclusive || j.isPinLimitedOn(w) || !w.isEligibleFor(now, j) {
		return nil
	}
	return w
}

// findWorkerBeyondAllotment returns a worker for a borrowed job that is wider than this shard's lendable slots on
// every worker, or nil. The worker enforces worker.pinLimit, and reserves the slots if other shards' jobs pin them, so
// each retry goes to the same one.
func (j *Job) findWorkerBeyondAllotment(now protocol.Time) *worker {
	p := j.flow.pool
	if !p.isSplit || j.slotCount <= p.maxLendable || !j.needsReservation() || j.isExclusive ||
		!j.flow.hasUnusedShare() || getTiers(j) == (tiers{}) {
		return nil
	}
	for _, w := range p.workers {
		if w.state == stateNormal && j.isPinLimitedOn(w) && w.isEligibleFor(now, j) {
			return w
		}
	}
	return nil
}
