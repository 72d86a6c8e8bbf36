package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// workerState is the guard's own verdict on a worker. Every state from stateHung
// on is a quarantine: the worker gets only probes, unless no other worker is left.
type workerState uint8

const (
	stateNormal workerState = iota
	// stateSlow workers get a job only when no normal worker has a free slot.
	stateSlow
	stateHung
	stateUnreachable
	stateFailing
	// stateSilent follows the catalog: the worker has missed heartbeats.
	stateSilent
)

var workerStateNames = [...]string{"", "slow", "hung", "unreachable", "failing", "silent"}

const (
	// Thresholds on health.logRatio above pool.reference.
	slowLogRatio      = 0.92 // 2.5 times
	recoveredLogRatio = 0.59 // 1.8 times
	laggingLogRatio   = 0.26 // 1.3 times

	// maxConsecutiveFailures quarantines a worker that fails jobs quickly, which makes it look idle.
	maxConsecutiveFailures = 5

	// The time between probes doubles from minProbeInterval to maxProbeInterval.
	minProbeInterval = 500 * time.Millisecond
	maxProbeInterval = 16 * time.Second
	// assuredProbeFactor is how many intervals pass without a best-effort probe before an assured job is used.
	assuredProbeFactor = 4

	referenceSampleCount = 64
)

// health is what the guard has measured of a worker.
type health struct {
	// logRatio is the smoothed log(actual / predicted execution time).
	logRatio float64
	// reportedSlowUntil is not 0 for one deadline after the worker has rejected a job because its tokens are overdue.
	reportedSlowUntil protocol.Time
	// dueJob is the job that should end first, at dueAt, among those assigned since the last completion.
	dueJob *Job
	dueAt  protocol.Time
	// Each of watchedCount assigned jobs should end by lastDueAt.
	watchedCount int32
	lastDueAt    protocol.Time

	lastCompletion protocol.Time
	// congested is set from a rejection until the next completion; no job then queues behind the running ones.
	congested  bool
	rejectedAt protocol.Time

	// sharedState is the worker's state in catalog.Suspects.
	sharedState   workerState
	measured      bool
	failureCount  uint8
	probeSets     setMask
	probeAt       protocol.Time
	probeInterval time.Duration

	lateness
	// Set by pool.updateOdds: the relative odds that the worker has turned slow, and exp(logRatio).
	odds, timeFactor float64
}

func (w *worker) setState(now protocol.Time, state workerState) {
	if w.state == state {
		return
	}
	if w.state == stateNormal {
		w.scheduleProbe(now, minProbeInterval)
	}
	w.state, w.probeSets = state, 0
	w.pool.refreshWorker(w)
	w.pool.drained = false
}

// quarantine sets a state that the guard inferred, unless the catalog's takes precedence.
func (w *worker) quarantine(now protocol.Time, state workerState) {
	if w.state != stateSilent {
		w.setState(now, state)
	}
}

func (w *worker) scheduleProbe(now protocol.Time, interval time.Duration) {
	w.probeSets, w.probeInterval = 0, min(interval, maxProbeInterval)
	w.probeAt = now.Add(w.probeInterval)
}

// getSlowdown returns the factor by which the worker exceeds predictions, or 1 if that is negligible.
func (w *worker) getSlowdown() float64 {
	if w.logRatio < laggingLogRatio/2 {
		return 1
	}
	return math.Exp(w.logRatio)
}

// watchJob notes by when a newly assigned job should have ended, if it first waits up to maxWait.
func (w *worker) watchJob(now protocol.Time, job *Job, maxWait time.Duration) {
	p := w.pool
	if w.probeSets != 0 {
		w.scheduleProbe(now, max(2*w.probeInterval, minProbeInterval))
	}
	var seconds float64
	switch {
	case job.bound > 0:
		seconds = job.bound * p.cost.getOverdueFactor()
		if maxWait == 0 && job.bound < p.minDeadline {
			median := job.bound * w.getSlowdown()
			w.startTimer(job, jobTimer{now, float32(median + p.overhead), float32(median*p.cost.tailFactor + 1.5*p.overhead)})
		}
	case job.expected > 0:
		seconds = 8*job.expected + 1
	default:
		return
	}
	if w.nonPreemptive && p.allottedSlots < p.slotCount {
		maxWait += toDuration(max(p.shortSeconds, 0)) // behind the short jobs of other shards
	}
	dueAt := now.Add(toDuration(seconds*w.getSlowdown()+3*p.overhead+0.01) + maxWait)
	job.isWatched, w.lastDueAt = true, max(w.lastDueAt, dueAt)
	w.watchedCount++
	if w.dueJob == nil || dueAt < w.dueAt {
		w.dueJob, w.dueAt = job, dueAt
	}
}

func (w *worker) unwatchJob(job *Job) {
	w.stopTimer(job)
	if job.isWatched {
		job.isWatched = false
		w.watchedCount--
	}
	if w.dueJob == job {
		w.dueJob = nil
	}
}

// checkTimers quarantines a hung worker and makes probes due.
func (w *worker) checkTimers(now protocol.Time) {
	p := w.pool
	w.updateLateness(p.lastCompletion)
	if now >= w.reportedSlowUntil {
		w.reportedSlowUntil = 0
	}
	if w.congested && p.isSplit && now.Sub(w.rejectedAt) >= foreignRetryInterval {
		w.congested = false // it may have no job of this shard to complete
	}
	// A later completion elsewhere shows that the delay is not in the log or the network.
	// A full or late worker may have no dueJob, because it gets no new job or rejects it.
	isOverdue := w.dueJob != nil && p.lastCompletion > w.dueAt ||
		(w.assigned >= w.slots || w.isLate) && w.watchedCount > 0 && p.lastCompletion > w.lastDueAt
	if w.state <= stateSlow && isOverdue {
		w.setState(now, stateHung)
	}
	if w.state != stateNormal && w.state != stateSilent && now >= w.probeAt {
		w.probeSets = setProbe
		if now >= w.probeAt.Add(assuredProbeFactor*w.probeInterval) && (!p.isProbed || w.sharedState == stateNormal) {
			w.probeSets |= setAssuredProbe
		}
	}
	p.refreshWorker(w)
}

// shouldWaitForSmallerProbe reports whether a conforming job would be late if w is still slow. A job that
// fits the deadline is awaited for as long again as a best-effort job was.
func (w *worker) shouldWaitForSmallerProbe(now protocol.Time, job *Job) bool {
	return job.priority == protocol.PriorityConforming && now < w.probeAt.Add(2*assuredProbeFactor*w.probeInterval) &&
		job.expected*w.getSlowdown()*w.pool.cost.tailFactor+2*w.pool.overhead > job.flow.deadline
}

// recordRejection handles an assignment that was undone. If it did not wait, the worker has found itself slow.
// If it waited in vain for a slot that should have been released, the worker makes no progress.
func (w *worker) recordRejection(now protocol.Time, job *Job) {
	job.rejectionCount = min(job.rejectionCount, math.MaxUint8-1) + 1
	if job.isSlowIfRejected && now < job.startsBy {
		w.reportedSlowUntil = now.Add(toDuration(job.flow.deadline))
		return
	}
	w.rejectedAt, w.foreignLimit = now, 0
	if w.lastCompletion >= job.assignedAt {
		return
	}
	w.congested = true
	if job.isPromisedSlot && now >= job.startsBy {
		w.quarantine(now, stateHung)
	}
}

// hasJustRejected reports whether w has rejected any job within this job's deadline, and so is fuller than it seems.
func (w *worker) hasJustRejected(now protocol.Time, job *Job) bool {
	return getSecondsBetween(w.rejectedAt, now) < job.flow.deadline
}

// recordOutcome updates the worker's health with the end of a job that it started.
func (w *worker) recordOutcome(now protocol.Time, job *Job, outcome *protocol.Outcome) {
	if outcome.Cause == protocol.CodeWorkerError && outcome.BackendStatus == 0 {
		w.failureCount = min(w.failureCount+1, maxConsecutiveFailures)
		if w.failureCount == maxConsecutiveFailures {
			w.quarantine(now, stateFailing)
		}
	}
	if outcome.Cause != protocol.CodeNone {
		return
	}
	w.failureCount = 0
	w.dueJob = nil
	w.congested = false
	w.lastCompletion = now
	if w.nonPreemptive && job.priority != protocol.PriorityConforming {
		w.adjustForeignLimit(outcome.WorkerQueue)
	}
	p, prompt := w.pool, job.Features.Size.PromptTokens
	// Timer granularity dominates shorter executions.
	const minSeconds = 0.002
	output := job.getTokensPerSlot(outcome.CompletionTokens)
	ratio := max(outcome.Execution.Seconds(), minSeconds) / p.cost.predict(prompt, output)
	threshold := slowLogRatio
	if w.state != stateNormal {
		threshold = recoveredLogRatio
	}
	if p.cost.isTrained() {
		sample := math.Log(ratio)
		residual := sample - w.logRatio
		if residual < laggingLogRatio {
			w.healthyAt = max(w.healthyAt, job.assignedAt)
		}
		w.logRatio += residual * p.cost.gain
		w.measured = true
		if w.state == stateNormal {
			p.cost.deviation += (min(math.Abs(residual), 3*p.cost.deviation+0.01) - p.cost.deviation) / 256
		} else if sample-p.reference < recoveredLogRatio {
			w.scheduleProbe(now, 0)
		}
	}
	if w.logRatio-p.reference > threshold {
		w.quarantine(now, stateSlow)
		return
	}
	w.quarantine(now, stateNormal)
	p.cost.train(prompt, output, ratio)
}

// isTooSlowFor reports whether w says that it is slow, or lags its peers enough to endanger the deadline of a conforming job.
func (w *worker) isTooSlowFor(job *Job) bool {
	return w.reportedSlowUntil != 0 || w.logRatio-w.pool.reference > laggingLogRatio &&
		(job.expected == 0 || job.expected*w.getSlowdown()*w.pool.cost.tailFactor > job.flow.deadline/2)
}

// updateReference takes the lower tercile of a sample of workers, which stays
// healthy until two thirds of the pool are slow. Until then it leaves out the suspects, which may be most of one shard's workers.
func (p *pool) updateReference() {
	includesSuspects := 3*p.suspectCount > 2*len(p.workers)
	var buffer [referenceSampleCount]float64
	sample := buffer[:0]
	for index := 0; index < len(p.allotted); index += len(p.allotted)/referenceSampleCount + 1 {
		if w := p.allotted[index]; w.measured && w.state <= stateSlow && (includesSuspects || w.sharedState == stateNormal) {
			sample = append(sample, w.logRatio)
		}
	}
	slices.Sort(sample)
	if len(sample) > 0 {
		p.reference = sample[(len(sample)-1)/3]
	}
}
