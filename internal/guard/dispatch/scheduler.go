// Package dispatch is the shard leader's scheduler: it queues tickets, places
// them on workers, and decides which best-effort requests to refuse.
//
// Rights follow from the contracts (budget.go): a contract's jobs within its concurrency are never preempted, and its
// other jobs wait or borrow. Best-effort jobs get the rest by weighted max-min fairness. Idle slots are lent, and
// taken back by preemption or, where workers cannot cancel in time, by lending only unreserved ones (reserve.go).
//
// The learner's proposals are checked one by one (placement.go) and scored as a
// whole (monitor.go). The baseline policy keeps the latency floor without them,
// from the guard's own measurements (costmodel.go, health.go, overdue.go).
//
// The Scheduler is a deterministic state machine. An error here costs latency,
// never a count: floors belong to admission, and workers enforce their own slots.
// See docs/scheduling.md.
package dispatch

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// refreshInterval is the period of the decay of measurements and of the monitor.
	refreshInterval = 100 * time.Millisecond
	// Each measurement of recent load has the time constant recentSeconds, and so decays by recentDecay at
	// each refreshInterval. Below minDecayedValue it becomes 0.
	recentSeconds   = 1.0
	recentDecay     = 0.9
	minDecayedValue = 1e-3
	// timerGranularity dominates the measurement of any shorter time.
	timerGranularity = 2 * time.Millisecond
	// workerCheckInterval is the time between two checks of any worker's timers, which bounds their cost.
	workerCheckInterval = 10 * time.Microsecond
	// minLateAge is the least age at which a submitted job counts as late. While cluster time catches up
	// by 25%, a gateway's estimate, and thus Job.Arrival, is behind by up to a quarter of its 250 ms ping interval.
	minLateAge = 100 * time.Millisecond
)

// Config configures a Scheduler.
type Config struct {
	Shard protocol.ShardID
	Seed  uint64
}

// Scheduler is the state of one shard leadership. It is not safe for concurrent
// use. Its methods are the leader's calls, and its first five fields do the work.
// Each now is a monotonic time on the same scale as Job.Arrival.
type Scheduler struct {
	inventory inventory
	selector  workerSelector
	queue     jobQueue
	assigned  assignedJobs
	monitor   monitor

	tickedAt, refreshedAt protocol.Time
}

// New returns a Scheduler, which needs SetCatalog before any other call.
func New(config Config) *Scheduler {
	s := &Scheduler{inventory: inventory{shard: config.Shard, catalog: &catalog.Catalog{}}}
	s.selector = workerSelector{
		inventory: &s.inventory,
		monitor:   &s.monitor,
		random:    *rand.NewPCG(config.Seed, uint64(config.Shard)),
	}
	s.queue = jobQueue{inventory: &s.inventory, selector: &s.selector}
	s.assigned = assignedJobs{inventory: &s.inventory}
	return s
}

// SetCatalog updates the workers, contracts, weights, allotments and settings.
// The first call precedes all other methods.
func (s *Scheduler) SetCatalog(now protocol.Time, next *catalog.Catalog) {
	previousTimeout := s.inventory.catalog.Settings.QueueTimeout
	s.inventory.applyCatalog(now, next)
	if next.Settings.QueueTimeout != previousTimeout {
		s.queue.updateTimeouts()
	}
}

// prepareJob initializes the private fields of a job that has no worker.
func (s *Scheduler) prepareJob(now protocol.Time, job *Job) *pool {
	job.flow = s.inventory.getFlow(&job.Features)
	p := job.flow.pool
	if job.subset = p.countGatewayJob(job.Gateway); job.unreachedWorker != nil {
		job.subset = nil // Its workers are adjacent, so they tend to fail together.
	}
	job.rank = rankBestEffort
	job.isTimely = job.Class == protocol.Assured && job.Conforming && !job.isLate(now) &&
		(job.Features.Size.Sequences <= 1 || job.rejectionCount < maxEarlyRejections)
	p.estimateJob(now, job, p.maxWorkerSlots)
	return p
}

// Submit decides a new request: it is placed, queued or, if it is best-effort,
// refused and forgotten. SubmitResult.Override covers the proposal's workers and its
// admission of a best-effort job; the caller checks the class and the floor.
func (s *Scheduler) Submit(now protocol.Time, job *Job) SubmitResult {
	p := s.prepareJob(now, job)
	s.monitor.scoreProposal(job)
	s.selector.recordPreference(now, job)
	result := SubmitResult{Admitted: true, OutsideShare: job.isTimely && job.flow.isOutsideShare(now, job)}
	var w *worker
	if p.canSkipQueue(job) {
		w, result.Override = s.selector.findWorker(now, job)
	} else {
		result.Override = s.selector.getOverride(job)
	}
	// With few free slots, even a good proposal is often out of date.
	hasIdleSlots := w != nil && p.totals.free > p.totals.slots/4
	if job.Proposal.Present && result.Override != protocol.OverrideOutsideSubset &&
		(hasIdleSlots || result.Override == protocol.OverrideUnknownWorker) {
		s.monitor.record(
			signalPlacement,
			result.Override != protocol.OverrideNone && result.Override != protocol.OverrideWorkerRisk &&
				result.Override != protocol.OverridePrefixCache,
		)
	}
	if job.Class != protocol.Assured {
		if job.Proposal.Present {
			s.monitor.record(signalIdleRefusal, !job.Proposal.Admit && hasIdleSlots)
		}
		s.decideBestEffort(now, job, w, &result)
	}
	if job.Proposal.Present && s.monitor.fallback {
		result.Override = protocol.OverrideFallback
	}

	switch {
	case !result.Admitted:
		job.flow.refusedAt, job.flow = now, nil
	case w != nil:
		result.Placement = s.assigned.assignJob(now, job, w)
		if job.rank == rankBestEffort && !job.mayPinSlots() {
			job.flow.shortStartAt = now
		}
	default:
		s.queue.pushJob(job)
	}
	return result
}

// decideBestEffort admits or refuses a best-effort job, for which w is the
// available worker or nil. The learner may refuse a job that would have to wait,
// unless slots would then idle, or its tenant is below its fair share.
func (s *Scheduler) decideBestEffort(now protocol.Time, job *Job, w *worker, result *SubmitResult) {
	p := job.flow.pool
	hasRoom, shedFor := true, time.Duration(0)
	if w == nil {
		hasRoom, shedFor = p.checkQueueRoom(now, job)
	}
	switch {
	case !hasRoom:
		if job.mayPinSlots() {
			p.discardStaleMeasurements(now)
		}
		*result = (SubmitResult{ShedFor: shedFor})
		if job.Proposal.Present && job.Proposal.Admit {
			result.Override = protocol.OverrideNoCapacity
		}
	case !job.Proposal.Present || s.monitor.fallback || job.Proposal.Admit:
	case w != nil || p.isQueueTooShort():
		result.Override = protocol.OverrideIdleSlots
	case p.isBelowFairShare(job.flow):
		result.Override = protocol.OverrideFairShare
	default:
		*result = SubmitResult{ShedFor: max(shedFor, minShedFor)}
	}
}

// Restore records an open, assigned ticket found after an election, and returns its budgets.
// The worker may be unknown or lost.
func (s *Scheduler) Restore(now protocol.Time, job *Job, id protocol.WorkerID, priority protocol.Priority) Placement {
	p := s.prepareJob(now, job)
	w := s.inventory.getWorker(id, job.Features.Model)
	if w.declaredSlots > p.maxWorkerSlots { // w is not live.
		p.estimateJob(now, job, w.declaredSlots)
	}
	job.rank = ranksByPriority[min(priority, protocol.PriorityBestEffort)]
	job.mayPreemptBorrowed = job.rank == rankProtected
	job.isBurst = job.rank == rankProtected && job.slotCount > job.flow.getUnusedConcurrency()
	job.usesBurstSlots = job.isBurst
	return s.assigned.restoreJob(now, job, w)
}

// Enqueue queues an admitted job that the scheduler does not hold: after an
// election, Withdraw or Unassign. The job keeps its rank by Arrival.
func (s *Scheduler) Enqueue(now protocol.Time, job *Job) {
	if job.queued || job.worker != nil {
		return
	}
	s.prepareJob(now, job).drained = false
	s.queue.pushJob(job)
}

// Withdraw removes a job from the queue, if it is queued.
func (s *Scheduler) Withdraw(now protocol.Time, job *Job) {
	if job.queued {
		job.recordLoss(now)
		s.queue.removeJob(job)
		job.flow.pool.drained = false
	}
}

// Unassign frees the slot of a job that never started; the scheduler then does
// not hold the job. suspectWorker says that the gateway could not reach the worker.
func (s *Scheduler) Unassign(now protocol.Time, job *Job, suspectWorker bool) {
	if job.worker == nil {
		return
	}
	job.recordLoss(now)
	job.worker.undoLargePrompt(job)
	if suspectWorker {
		job.unreachedWorker, job.unreachedAt = job.worker, now
		job.worker.recordDeliveryFailure(now, job.Gateway)
	} else {
		job.worker.recordRejection(now, job)
	}
	s.assigned.releaseSlot(now, job, &protocol.Outcome{NeverStarted: true})
}

// SuspectWorker avoids a worker that gateway cannot reach, until it completes a job.
func (s *Scheduler) SuspectWorker(now protocol.Time, id protocol.WorkerID, gateway protocol.Incarnation) {
	if w := s.inventory.lookUpWorker(id); w != nil {
		w.recordDeliveryFailure(now, gateway)
	}
}

// ClearSuspicion undoes the effect of a failure that turns out to be the gateway's. It needs a recent
// completion as proof that other gateways reach the worker: otherwise the next job must try another one.
func (s *Scheduler) ClearSuspicion(now protocol.Time, id protocol.WorkerID, gateway protocol.Incarnation) {
	w := s.inventory.lookUpWorker(id)
	if w == nil || now.Sub(w.lastCompletion) > maxCompletionAge {
		return
	}
	if !w.pool.hasWorkingLink(gateway) {
		delete(w.pool.failedLinks, gateway)
	}
	if w.state == stateUnreachable {
		w.setState(now, w.getStateBySpeed())
	}
}

// Finish forgets a job, in any state, and measures its outcome.
func (s *Scheduler) Finish(now protocol.Time, job *Job, outcome *protocol.Outcome) {
	s.Withdraw(now, job)
	w := job.worker
	if w == nil {
		return
	}
	if outcome.Cause == protocol.CodeNone {
		w.pool.recordCompletion(now, job, outcome)
		if job.Proposal.Present && job.Proposal.Median > 0 && w.state == stateNormal {
			s.monitor.scorePrediction(job.Proposal.Median, outcome.Execution)
		}
		w.recordCompletion(now, job, outcome)
	}
	s.assigned.releaseSlot(now, job, outcome)
}

// Next assigns and returns the next queued job that can be placed now, or nil.
// The caller calls it until nil after freeing slots and after each Tick.
func (s *Scheduler) Next(now protocol.Time) (*Job, Placement) {
	if len(s.queue.expiry) == 0 {
		return nil, Placement{}
	}
	for _, p := range s.inventory.pools {
		if p.drained {
			continue
		}
		if job, w := s.queue.findNextJob(now, p); job != nil {
			timeoutAt := s.inventory.getQueueTimeoutAt(job)
			if now > timeoutAt && (job.rejectionCount > maxEarlyRejections || job.startsBy >= timeoutAt) {
				break // NextExpired returns it. Otherwise repeated rejections would outlast queue_timeout.
			}
			s.queue.removeJob(job)
			return job, s.assigned.assignJob(now, job, w)
		}
		p.drained = true
	}
	return nil, Placement{}
}

// NextExpired removes and returns a queued job that must fail, with the cause,
// or nil. The caller then calls Finish.
func (s *Scheduler) NextExpired(now protocol.Time) (*Job, protocol.Code) {
	job, cause := s.queue.findExpiredJob(now)
	if job != nil {
		s.Withdraw(now, job)
	}
	return job, cause
}

// Tick runs the timers. The caller calls it every few milliseconds while jobs are open.
func (s *Scheduler) Tick(now protocol.Time) {
	elapsed := min(now.Sub(cmp.Or(s.tickedAt, now)), refreshInterval)
	s.tickedAt = now
	s.assigned.markOverdueJobs(now)
	for _, p := range s.inventory.pools {
		p.drained = false
	}
	s.inventory.checkWorkers(now, int(elapsed/workerCheckInterval))
	if now.Sub(s.refreshedAt) < refreshInterval {
		return
	}
	// After an idle period, a few rounds of decay stand in for the missed ones.
	const maxRounds = 20
	for range min(now.Sub(s.refreshedAt)/refreshInterval, maxRounds) {
		for _, p := range s.inventory.pools {
			p.refresh(now)
		}
	}
	s.refreshedAt = now
	s.monitor.evaluate(now)
}
