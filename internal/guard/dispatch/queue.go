package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// targetQueueSeconds is the wait for which best-effort queues are sized.
	targetQueueSeconds = 0.1
	// maxQueueAge stops admissions behind a tenant's job that has waited this long.
	maxQueueAge = time.Second
	// minQueueLength is the smallest limit of one tenant's queue, and minFairQueueLength that below its fair share.
	minQueueLength     = 2
	minFairQueueLength = 16
	// The learner cannot keep the queue below the jobs that end during one commit, over minQueueDivisor.
	minQueueDivisor = 4
	// maxSkippedFlows bounds the cost of one search of the assured queues.
	maxSkippedFlows = 64
	// maxQueuedBestEffort bounds the best-effort queue of a pool.
	maxQueuedBestEffort = 1 << 16
	// minShedFor and maxShedFor bound SubmitResult.ShedFor.
	minShedFor = 5 * time.Millisecond
	maxShedFor = 100 * time.Millisecond
	// keyClassStep exceeds every protocol.Time, so a multiple of it orders the keys of a heap by class first.
	keyClassStep = 1 << 52
	// laneCount is for the best-effort jobs with and without isLong, and with and without mayPinSlots or
	// waitsForPrompts.
	laneCount = 4
)

// jobQueue holds the jobs that have no worker, in their pools' queues, and decides which goes next.
type jobQueue struct {
	inventory *inventory
	selector  *workerSelector
	expiry    minHeap[Job] // every queued job, by when it fails
	skipped   []*flow      // scratch space of findNextAssuredJob
}

// flowQueue holds queued jobs of one flow by arrival, the timely ones first.
type flowQueue struct {
	jobs minHeap[Job]
	node heapNode[flowQueue]
}

// queues are a pool's jobs that wait for a worker.
type queues struct {
	// assured orders the non-empty flow.assured by getAssuredKey.
	assured minHeap[flowQueue]
	// lanes order the non-empty flow.bestEffort by flow.getLoad. A limit on one kind of job must not block the others.
	lanes                           [laneCount]minHeap[flowQueue]
	queuedAssured, queuedBestEffort int32
	// backlogWeight sums the weights of the flows with queued best-effort jobs.
	backlogWeight float64
	// isSlotAwaited is set while a timely job that has a budget waits for a worker.
	isSlotAwaited bool
	// drained is set while no queued job can be placed.
	drained bool
}

// findQueue returns the queue for a job, and the heap that has that queue while it is not empty.
func (j *Job) findQueue() (*flowQueue, *minHeap[flowQueue]) {
	f := j.flow
	if j.Class == protocol.Assured {
		return &f.assured, &f.pool.assured
	}
	if f.bestEffort == nil {
		f.bestEffort = new([laneCount]flowQueue)
	}
	if !j.queued {
		j.laneIndex = 0
		if j.isLong {
			j.laneIndex++
		}
		if j.mayPinSlots() || j.waitsForPrompts() {
			j.laneIndex += 2
		}
	}
	return &f.bestEffort[j.laneIndex], &f.pool.lanes[j.laneIndex]
}

// getAssuredKey orders the flows by their first jobs. Those within their concurrency go first, by deadline if they are
// timely. The others go by the part of their concurrency that they hold, the timely ones first.
func (f *flow) getAssuredKey() float64 {
	job := f.assured.jobs.getMin()
	class := 0.0
	if job.slotCount > f.getUnusedConcurrency() {
		class = 2
	}
	if !job.isTimely {
		class++
	}
	if class == 0 {
		return float64(job.Arrival.Add(toDuration(f.deadline)))
	}
	const resolution = 1 << 20
	return class*keyClassStep + resolution*float64(f.countAssuredSlots())/float64(max(f.concurrency, 1))
}

// reorderFlow updates the flow's position in the queues after a change of its slots of that rank.
func (p *pool) reorderFlow(f *flow, changed rank) {
	if changed != rankBestEffort && len(f.assured.jobs) > 0 {
		p.assured.setKey(&f.assured.node, f.getAssuredKey())
	} else if changed == rankBestEffort && f.queuedBestEffort > 0 {
		for index := range f.bestEffort {
			if queue := &f.bestEffort[index]; len(queue.jobs) > 0 {
				p.lanes[index].setKey(&queue.node, f.getLoad())
			}
		}
	}
}

// getQueueTimeoutAt returns when the job's wait for a slot ends, in the leader's queue or a worker's.
// An assured job may wait for its whole deadline, even beyond queue_timeout.
func (v *inventory) getQueueTimeoutAt(job *Job) protocol.Time {
	timeout := v.catalog.Settings.QueueTimeout
	if job.Class == protocol.Assured {
		timeout = max(timeout, toDuration(job.flow.deadline))
	}
	return job.Arrival.Add(timeout)
}

// getExpiryKey returns the job's key in expiry.
func (q *jobQueue) getExpiryKey(job *Job) float64 {
	timeoutAt := q.inventory.getQueueTimeoutAt(job)
	if len(job.losses) > 0 {
		timeoutAt = min(timeoutAt, job.losses[0].failsAt)
	}
	return float64(timeoutAt)
}

// updateTimeouts follows a change of queue_timeout.
func (q *jobQueue) updateTimeouts() {
	for _, entry := range slices.Clone(q.expiry) {
		q.expiry.setKey(entry.node, q.getExpiryKey(entry.node.owner))
	}
}

func (q *jobQueue) pushJob(job *Job) {
	queue, flows := job.findQueue()
	job.queued = true
	q.expiry.push(&job.expiryNode, job, q.getExpiryKey(job))
	key := float64(job.Arrival)
	if !job.isTimely {
		key += keyClassStep
	}
	queue.jobs.push(&job.queueNode, job, key)
	if len(queue.jobs) == 1 {
		flows.push(&queue.node, queue, job.flow.getLoad())
	}
	job.flow.countQueuedJob(job, 1)
}

func (q *jobQueue) removeJob(job *Job) {
	queue, flows := job.findQueue()
	job.queued = false
	q.expiry.remove(&job.expiryNode)
	queue.jobs.remove(&job.queueNode)
	if len(queue.jobs) == 0 {
		flows.remove(&queue.node)
	}
	job.flow.countQueuedJob(job, -1)
}

func (f *flow) countQueuedJob(job *Job, delta int32) {
	p := f.pool
	if job.Class == protocol.Assured {
		p.queuedAssured += delta
		p.isSlotAwaited = p.isSlotAwaited && p.queuedAssured > 0
		p.reorderFlow(f, rankProtected)
		return
	}
	if f.queuedBestEffort == 0 || f.queuedBestEffort+delta == 0 {
		p.backlogWeight += float64(delta) * f.weight
	}
	f.queuedBestEffort += delta
	p.queuedBestEffort += delta
}

// canSkipQueue reports whether a new job may take a slot without overtaking a queued job that could use it.
func (p *pool) canSkipQueue(job *Job) bool {
	ahead := p.queuedAssured
	if job.Class != protocol.Assured {
		ahead += p.queuedBestEffort
	} else if first := job.flow.assured.jobs.getMin(); first != nil &&
		(!job.isTimely || first.isTimely && first.slotCount > 1) {
		return false
	}
	return ahead == 0 || p.drained || ahead < p.totals.free || job.isTimely && !p.isSlotAwaited
}

// isQueueTooShort reports whether so few best-effort jobs wait that a slot may find none when it becomes free.
func (p *pool) isQueueTooShort() bool {
	return float64(p.queuedBestEffort+1) <= float64(p.totals.slots)*min(p.overlap, 1)/minQueueDivisor
}

// findNextJob returns the queued job of p that goes next, and its worker, or nil.
func (q *jobQueue) findNextJob(now protocol.Time, p *pool) (*Job, *worker) {
	if job, w := q.findNextAssuredJob(now, p); w != nil {
		return job, w
	}
	// The first job of each lane is tried, in order of load and then arrival.
	for tried := [laneCount]bool{}; ; {
		var best *Job
		var bestLoad float64
		for index, lane := range &p.lanes {
			if len(lane) == 0 || tried[index] {
				continue
			}
			job, load := lane.getMin().jobs.getMin(), lane[0].key
			if best == nil || load < bestLoad || load == bestLoad && job.Arrival < best.Arrival {
				best, bestLoad = job, load
			}
		}
		if best == nil {
			return nil, nil
		}
		if w, _ := q.selector.findWorker(now, best); w != nil {
			return best, w
		}
		tried[best.laneIndex] = true
	}
}

// findNextAssuredJob tries the first job of each flow, so one that must wait does not block another contract.
func (q *jobQueue) findNextAssuredJob(now protocol.Time, p *pool) (job *Job, w *worker) {
	p.isSlotAwaited = false
	for w == nil && len(p.assured) > 0 && len(q.skipped) < maxSkippedFlows {
		job = p.assured.getMin().jobs.getMin()
		if isNowLate := job.isTimely && job.isLate(now); isNowLate || job.isWidthUnknown && p.maxWorkerSlots != 0 {
			q.removeJob(job)
			job.isTimely = job.isTimely && !isNowLate
			p.estimateJob(now, job, p.maxWorkerSlots)
			q.pushJob(job)
		} else if w, _ = q.selector.findWorker(now, job); w == nil {
			q.skipped = append(q.skipped, job.flow)
			p.assured.remove(&job.flow.assured.node)
		}
	}
	for _, f := range q.skipped {
		p.assured.push(&f.assured.node, &f.assured, f.getAssuredKey())
	}
	q.skipped = q.skipped[:0]
	return job, w
}

// findExpiredJob returns a queued job that must fail, with the cause, or nil.
func (q *jobQueue) findExpiredJob(now protocol.Time) (*Job, protocol.Code) {
	job := q.expiry.getMin()
	for job != nil && job.removeDisprovedLosses(now, q.inventory.catalog) {
		q.expiry.setKey(&job.expiryNode, q.getExpiryKey(job))
		job = q.expiry.getMin()
	}
	if job == nil {
		return nil, protocol.CodeNone
	}
	if float64(now) >= q.expiry[0].key {
		return job, protocol.CodeTimeout
	}
	for _, p := range q.inventory.pools {
		for _, lane := range &p.lanes {
			if len(lane) == 0 {
				continue
			}
			job = lane.getMin().jobs.getMin()
			switch {
			case p.shortfall:
				return job, protocol.CodeCapacityShortfall
			case !p.canEverRun(job) && now.Sub(job.Arrival) >= maxQueueAge:
				return job, protocol.CodePreempted
			}
		}
	}
	return nil, protocol.CodeNone
}

// isLight reports whether f uses at most half of its fair share of the best-effort slots.
func (p *pool) isLight(f *flow) bool {
	return max(f.usage, float64(f.counts[rankBestEffort]-1)) <= p.fairUsage*f.weight/2
}

// isBelowFairShare reports whether f holds fewer best-effort slots than its weight gives it, or would after a pause in
// its arrivals: each slot that went to a tenant of longer requests would stay there for that much longer.
// Its queue must then not run empty.
func (p *pool) isBelowFairShare(f *flow) bool {
	const tolerance, shortFraction = 0.05, 0.75
	limit := 1 - tolerance
	if f.meanExecution < shortFraction*p.slotExecution {
		limit = 1 + 2*tolerance
	}
	return p.isLight(f) || f.usage < limit*p.fairUsage*f.weight && float64(f.counts[rankBestEffort]) <= 2*f.usage
}

// checkQueueRoom reports whether a best-effort job may wait, and for how long
// gateways should shed its tenant after a refusal: a third of the wait in the tenant's
// queue, so that the queue does not run empty meanwhile.
func (p *pool) checkQueueRoom(now protocol.Time, job *Job) (hasRoom bool, shedFor time.Duration) {
	if len(p.workers) == 0 || p.queuedBestEffort >= maxQueuedBestEffort {
		return false, maxShedFor
	}
	f := job.flow
	queue, _ := job.findQueue()
	if len(queue.jobs) == 0 || !p.canEverRun(job) {
		return p.canEverRun(job), 0
	}
	// By Little's law, best-effort jobs leave the queue at this rate.
	slotSeconds := p.meanExecution + p.overhead
	if job.isLong {
		slotSeconds = max(job.expected, p.longSeconds)
	}
	// The means describe only jobs that have ended. While none ends, the running ones take at least that long.
	wait := now.Sub(queue.jobs.getMin().Arrival)
	slotSeconds = max(slotSeconds, min(wait, now.Sub(p.lastCompletion)).Seconds())
	rate := float64(p.counts[rankBestEffort]) / slotSeconds
	limit := max(rate*targetQueueSeconds*f.weight/p.backlogWeight, minQueueLength)
	if p.isBelowFairShare(f) && !job.isLong {
		limit = max(limit, minFairQueueLength)
	}
	hasRoom = float64(len(queue.jobs)) < limit && wait < maxQueueAge
	// Shedding would also stop the tenant's short jobs, for which there are slots.
	if p.isLight(f) && !job.isLong || p.isAllNonPreemptive && job.mayPinSlots() && now.Sub(f.shortStartAt) < maxShedFor {
		return hasRoom, 0
	}
	return hasRoom, min(max(wait/3, minShedFor), maxShedFor)
}
