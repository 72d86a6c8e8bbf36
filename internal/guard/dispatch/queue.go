package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	lentPriorityCount = priorityCount - protocol.PriorityBorrowed

	// targetQueueSeconds is the wait for which best-effort queues are sized.
	targetQueueSeconds = 0.1
	// maxQueueAge stops admissions behind a tenant's job that has waited this long.
	maxQueueAge = time.Second
	// minQueueLength and minLightQueueLength are the smallest limits of one tenant's queue.
	minQueueLength      = 2
	minLightQueueLength = 16
	// The learner cannot keep the queue below the jobs that end during one commit, over minQueueDivisor.
	minQueueDivisor = 4
	// maxSkippedJobs bounds the cost of one search of the conforming queue.
	maxSkippedJobs = 256
	// maxQueuedBestEffort bounds the best-effort queue of a pool.
	maxQueuedBestEffort = 1 << 16
	// minShedFor and maxShedFor bound SubmitResult.ShedFor.
	minShedFor = 5 * time.Millisecond
	maxShedFor = 100 * time.Millisecond
	// bestEffortDivisor gives best-effort jobs 1/16 of the slots ahead of borrowed
	// jobs, so that one contract's long requests cannot stop all other traffic.
	bestEffortDivisor = 16
)

// jobQueue holds the jobs that have no worker, in their pools' queues, and decides which goes next.
type jobQueue struct {
	inventory *inventory
	selector  *workerSelector
	expiry    minHeap[Job] // every queued job, by when its queue_timeout began
	deferred  minHeap[Job] // the queued jobs in backoff, by retryAt
}

// flowQueue holds one flow's queued jobs of one priority and length class, by arrival.
type flowQueue struct {
	jobs minHeap[Job]
	node heapNode[flowQueue]
}

// laneCount is one lane for each length class, and a second for those jobs that have isPreemptibleEverywhere.
const laneCount = 2*lengthCount - 1

func (j *Job) getLaneIndex() lengthClass {
	if j.isPreemptibleEverywhere && j.length != lengthShort {
		return j.length + lengthCount - 1
	}
	return j.length
}

type flowQueues [lentPriorityCount][laneCount]flowQueue

// queues are a pool's jobs that wait for a worker.
type queues struct {
	conforming minHeap[Job] // by deadline
	// lanes order the non-empty flowQueues by flow.getLoad. Length classes have
	// separate lanes because a limit on one class must not block the others.
	lanes        [lentPriorityCount][laneCount]minHeap[flowQueue]
	queuedCounts [priorityCount]int32
	// backlogWeight sums the weights of the flows with queued best-effort jobs.
	backlogWeight float64
	// drained is set while no queued job can be placed.
	drained bool
}

func (f *flow) getQueue(job *Job) *flowQueue {
	if f.queues == nil {
		f.queues = new(flowQueues)
	}
	return &f.queues[job.priority-protocol.PriorityBorrowed][job.getLaneIndex()]
}

func (p *pool) getLane(job *Job) *minHeap[flowQueue] {
	return &p.lanes[job.priority-protocol.PriorityBorrowed][job.getLaneIndex()]
}

// getExpiryKey returns the job's key in expiry.
func (q *jobQueue) getExpiryKey(job *Job) float64 {
	f := job.flow
	timeoutStart := job.Arrival
	if job.Class == protocol.Assured { // It may wait for its whole deadline, even beyond queue_timeout.
		timeoutStart = timeoutStart.Add(max(toDuration(f.deadline)-q.inventory.catalog.Settings.QueueTimeout, 0))
	}
	if len(job.losses) > 0 {
		timeoutStart = min(timeoutStart, job.losses[0].failsAt.Add(-q.inventory.catalog.Settings.QueueTimeout))
	}
	return float64(timeoutStart)
}

// getQueueTimeoutAt returns when the job's wait for a slot ends, in the leader's queue or a worker's.
func (v *inventory) getQueueTimeoutAt(job *Job) protocol.Time {
	timeout := v.catalog.Settings.QueueTimeout
	if job.Class == protocol.Assured {
		timeout = max(timeout, toDuration(job.flow.deadline))
	}
	return job.Arrival.Add(timeout)
}

// updateTimeouts follows a change of queue_timeout.
func (q *jobQueue) updateTimeouts() {
	for _, entry := range slices.Clone(q.expiry) {
		q.expiry.setKey(entry.node, q.getExpiryKey(entry.node.owner))
	}
}

func (q *jobQueue) pushJob(job *Job) {
	f, p := job.flow, job.flow.pool
	job.queued = true
	q.expiry.push(&job.expiryNode, job, q.getExpiryKey(job))
	p.countQueuedJob(job, 1)
	if job.priority == protocol.PriorityConforming {
		p.conforming.push(&job.queueNode, job, float64(job.Arrival.Add(toDuration(f.deadline))))
		return
	}
	queue := f.getQueue(job)
	rank := job.Arrival
	if job.Conforming {
		rank = rank.Add(-toDuration(f.deadline)) // ahead of the jobs that are not conforming and arrived with it
	}
	queue.jobs.push(&job.queueNode, job, float64(rank))
	if len(queue.jobs) == 1 {
		p.getLane(job).push(&queue.node, queue, f.getLoad(job.priority))
	}
}

func (q *jobQueue) removeJob(job *Job) {
	p := job.flow.pool
	job.queued = false
	q.expiry.remove(&job.expiryNode)
	if job.isDeferred {
		job.isDeferred = false
		q.deferred.remove(&job.queueNode)
		return
	}
	p.countQueuedJob(job, -1)
	if job.priority == protocol.PriorityConforming {
		p.conforming.remove(&job.queueNode)
		return
	}
	queue := job.flow.getQueue(job)
	queue.jobs.remove(&job.queueNode)
	if len(queue.jobs) == 0 {
		p.getLane(job).remove(&queue.node)
	}
}

func (p *pool) countQueuedJob(job *Job, delta int32) {
	count := &job.flow.queuedCounts[job.priority]
	if job.priority == protocol.PriorityBestEffort && (*count == 0 || *count+delta == 0) {
		p.backlogWeight += float64(delta) * job.flow.weight
	}
	*count += delta
	p.queuedCounts[job.priority] += delta
}

// reorderFlow updates the flow's rank in the lanes after a change of its load.
func (p *pool) reorderFlow(f *flow, priority protocol.Priority) {
	if priority == protocol.PriorityConforming || f.queuedCounts[priority] == 0 {
		return
	}
	index, load := priority-protocol.PriorityBorrowed, f.getLoad(priority)
	for length := range laneCount {
		if queue := &f.queues[index][length]; len(queue.jobs) > 0 {
			p.lanes[index][length].setKey(&queue.node, load)
		}
	}
}

// reclassifyQueuedJobs moves the first jobs of each medium queue that the current measurements find
// short. A new leader finds no job short, and on non-preemptive workers only short jobs may ever get a slot.
func (q *jobQueue) reclassifyQueuedJobs(now protocol.Time, p *pool) {
	for priority := range p.lanes {
		for _, entry := range slices.Clone(p.lanes[priority][lengthMedium]) {
			for queue := entry.node.owner; len(queue.jobs) > 0; {
				job := queue.jobs.getMin()
				estimated := Job{flow: job.flow, Features: job.Features} // The caller may be writing job.Index.
				p.estimateJob(now, &estimated)
				if estimated.length != lengthShort {
					break
				}
				q.removeJob(job)
				p.estimateJob(now, job)
				q.pushJob(job)
			}
		}
	}
}

// canSkipQueue reports whether a new job may take a slot without overtaking a queued job that could use it.
func (p *pool) canSkipQueue(job *Job) bool {
	var ahead int32
	for priority := range job.priority + 1 {
		ahead += p.queuedCounts[priority]
	}
	if job.priority == protocol.PriorityBorrowed && p.isBestEffortStarved() {
		ahead += p.queuedCounts[protocol.PriorityBestEffort]
	}
	return ahead == 0 || p.drained || ahead < p.totals.free
}

// isQueueTooShort reports whether so few best-effort jobs wait that a slot may find none when it becomes free.
func (p *pool) isQueueTooShort() bool {
	minLength := float64(p.totals.slots) * min(p.overlap, 1) / minQueueDivisor
	return float64(p.queuedCounts[protocol.PriorityBestEffort]+1) <= minLength
}

func (p *pool) isBestEffortStarved() bool {
	return p.counts[protocol.PriorityBestEffort] < p.totals.slots/bestEffortDivisor
}

// findNextConformingJob returns the first conforming job by deadline that has a worker, or nil.
// A job that only some workers can take does not block the others.
func (q *jobQueue) findNextConformingJob(now protocol.Time, p *pool) (*Job, *worker) {
	var skipped minHeap[Job]
	defer func() {
		for _, entry := range skipped {
			p.conforming.push(entry.node, entry.node.owner, entry.key)
		}
	}()
	for job := p.conforming.getMin(); job != nil; job = p.conforming.getMin() {
		if job.flow.isWithinShare(now, job) {
			if w := q.findWorkerForQueuedJob(now, job); w != nil {
				return job, w
			}
			if job.slotCount == 1 && len(p.failedLinks[job.Gateway]) == 0 || len(skipped) == maxSkippedJobs {
				break
			}
			if p.conforming[0].key > float64(now) { // Past its deadline it becomes borrowed.
				skipped = append(skipped, p.conforming[0])
				p.conforming.remove(&job.queueNode)
				continue
			}
		}
		q.removeJob(job)
		job.priority = protocol.PriorityBorrowed
		q.pushJob(job)
	}
	return nil, nil
}

// findNextJob returns the queued job of p that goes next, and its worker, or nil.
func (q *jobQueue) findNextJob(now protocol.Time, p *pool) (*Job, *worker) {
	if job, w := q.findNextConformingJob(now, p); job != nil {
		return job, w
	}
	first, second := &p.lanes[0], &p.lanes[1]
	if p.isBestEffortStarved() {
		first, second = second, first
	}
	if job, w := q.findNextLentJob(now, first); job != nil {
		return job, w
	}
	return q.findNextLentJob(now, second)
}

// findNextLentJob tries the head of each lane, in order of load and then arrival.
func (q *jobQueue) findNextLentJob(now protocol.Time, lanes *[laneCount]minHeap[flowQueue]) (*Job, *worker) {
	var tried [laneCount]bool
	for {
		var best *Job
		var bestLoad float64
		for length, lane := range lanes {
			if len(lane) == 0 || tried[length] {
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
		if w := q.findWorkerForQueuedJob(now, best); w != nil {
			return best, w
		}
		tried[best.getLaneIndex()] = true
	}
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
	if now.Sub(protocol.Time(q.expiry[0].key)) >= q.inventory.catalog.Settings.QueueTimeout {
		return job, protocol.CodeTimeout
	}
	for _, p := range q.inventory.pools {
		for _, lane := range &p.lanes[protocol.PriorityBestEffort-protocol.PriorityBorrowed] {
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
	return max(f.usage, float64(f.counts[protocol.PriorityBestEffort]-1)) <= p.fairUsage*f.weight/2
}

// checkQueueRoom reports whether a best-effort job may wait, and for how long
// gateways should shed its tenant after a refusal: a third of the wait in the tenant's
// queue, so that the queue does not run empty meanwhile.
func (p *pool) checkQueueRoom(now protocol.Time, job *Job) (hasRoom bool, shedFor time.Duration) {
	if len(p.workers) == 0 || p.queuedCounts[protocol.PriorityBestEffort] >= maxQueuedBestEffort {
		return false, maxShedFor
	}
	f := job.flow
	jobs := f.getQueue(job).jobs
	if len(jobs) == 0 || !p.canEverRun(job) {
		return p.canEverRun(job), 0
	}
	// By Little's law, best-effort jobs leave the queue at this rate.
	slotSeconds := p.meanExecution + p.overhead
	if job.length == lengthLong {
		slotSeconds = max(job.expected, p.longSeconds)
	}
	rate := float64(p.counts[protocol.PriorityBestEffort]) / slotSeconds
	limit := max(rate*targetQueueSeconds*f.weight/p.backlogWeight, minQueueLength)
	wait := now.Sub(jobs.getMin().Arrival)
	if p.isLight(f) && job.length != lengthLong {
		return float64(len(jobs)) < max(limit, minLightQueueLength) && wait < maxQueueAge, 0
	}
	hasRoom = float64(len(jobs)) < limit && wait < maxQueueAge
	if p.isAllNonPreemptive && job.mayPinSlots() && now.Sub(f.shortStartAt) < maxShedFor {
		return hasRoom, 0 // shedding would also stop the tenant's short jobs, for which there are slots
	}
	return hasRoom, min(max(wait/3, minShedFor), maxShedFor)
}
