package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The guard judges only a worker's speed, from the times of its jobs (this file and overdue.go). Tenants choose
// those jobs, so the result may change the order in which workers are used, but never the capacity:
//
//   - A failed job says nothing. The worker's own probe decides whether its server is broken.
//   - A job counts in proportion to how predictable its tenant's other jobs were.
//   - A slow worker still takes the jobs for which the others have no slot.
//   - Invariant: a worker is in stateSlow only while the workers in stateNormal cover the reserve of the floors.

// workerState says which jobs a worker gets.
type workerState uint8

const (
	stateNormal workerState = iota
	// stateSlow workers get a job only when no normal worker has a free slot.
	stateSlow
	// stateUnreachable workers get only trial jobs, unless no other worker is left. A gateway could not connect.
	stateUnreachable
	// stateSilent workers get no job, unless no other worker is left. It follows the catalog's missed heartbeats.
	stateSilent
)

var workerStateNames = [...]string{"", "slow", "unreachable", "silent"}

const (
	// Thresholds on health.logRatio above pool.reference.
	slowLogRatio      = 0.92 // 2.5 times
	laggingLogRatio   = 0.26 // 1.3 times
	recoveredLogRatio = slowLogRatio - laggingLogRatio

	// A trial is a job that measures a worker outside stateNormal again. The time
	// between trials doubles from minTrialInterval to maxTrialInterval.
	minTrialInterval = 500 * time.Millisecond
	maxTrialInterval = 16 * time.Second
	// assuredTrialFactor is how many intervals pass without a best-effort trial before an assured job is used.
	assuredTrialFactor = 4

	referenceSampleCount = 64
	congestionTimeout    = time.Second
)

// health is what the guard has measured of a worker.
type health struct {
	// logRatio is the smoothed log(actual / predicted execution time).
	logRatio float64
	// reportedSlowUntil is not 0 while the worker should be reading a prompt, and for one deadline after it has
	// rejected a job because its tokens are overdue.
	reportedSlowUntil protocol.Time
	// isStalled is set from a far overdue job or slot until a job completes at the usual speed.
	isStalled bool
	// congested is set from a rejection until the next completion, or for congestionTimeout. No job then waits there.
	congested bool
	measured  bool
	// isSuspect is set while catalog.Suspects lists the worker.
	isSuspect bool
	trialSets setMask

	lastCompletion protocol.Time
	jobTimers

	rejectedAt, trialAt protocol.Time
	trialInterval       time.Duration
}

func (w *worker) setState(now protocol.Time, state workerState) {
	if w.state == state {
		return
	}
	if w.state == stateNormal {
		w.scheduleTrial(now, minTrialInterval)
	}
	w.state, w.trialSets = state, 0
	w.pool.refreshWorker(w)
	w.pool.drained = false
}

func (w *worker) markUnreachable(now protocol.Time) {
	if w.state != stateSilent {
		w.setState(now, stateUnreachable)
	}
}

// getStateBySpeed returns stateSlow or stateNormal.
func (w *worker) getStateBySpeed() workerState {
	p, threshold := w.pool, slowLogRatio
	if w.state != stateNormal {
		threshold = recoveredLogRatio
	}
	// The followed workers stand for the whole pool.
	otherSlots := int64(p.totals.declaredSlots - w.totals.declaredSlots)
	if (w.isStalled || w.logRatio-p.reference > threshold) &&
		otherSlots*max(p.slotCount, 1) >= int64(p.minNormalSlots)*max(p.followedSlots, 1) {
		return stateSlow
	}
	return stateNormal
}

func (w *worker) scheduleTrial(now protocol.Time, interval time.Duration) {
	w.trialSets, w.trialInterval = 0, min(interval, maxTrialInterval)
	w.trialAt = now.Add(w.trialInterval)
}

// getSlowdown returns the factor by which the worker exceeds predictions, or 1 if that is negligible.
func (w *worker) getSlowdown() float64 {
	if w.logRatio < laggingLogRatio {
		return 1
	}
	return math.Exp(w.logRatio)
}

// checkWorkers checks the timers of the next workerCount workers.
func (v *inventory) checkWorkers(now protocol.Time, workerCount int) {
	for range min(len(v.workers), workerCount) {
		v.checkedIndex++
		if v.checkedIndex >= len(v.workers) {
			v.checkedIndex = 0
		}
		v.workers[v.checkedIndex].checkTimers(now)
	}
}

// checkTimers updates the worker's state, and makes trials due.
func (w *worker) checkTimers(now protocol.Time) {
	p := w.pool
	if now >= w.reportedSlowUntil {
		w.reportedSlowUntil = 0
	}
	if w.congested && now.Sub(w.rejectedAt) >= congestionTimeout {
		w.congested = false // it may have no job of this shard to complete
	}
	w.isStalled = w.isStalled || w.hasFarOverdueJob()
	if w.state <= stateSlow {
		w.setState(now, w.getStateBySpeed())
	}
	if w.state == stateNormal && w.assigned == 0 {
		w.isStalled = false // The floors need it, so it gets no trial that could clear this.
	}
	if w.state != stateNormal && w.state != stateSilent && now >= w.trialAt {
		w.trialSets = setTrial
		if now >= w.trialAt.Add(assuredTrialFactor*w.trialInterval) && (!p.hasTrials || !w.isSuspect) {
			w.trialSets |= setAssuredTrial
		}
	}
	if w.state == stateUnreachable && now >= getEarliestTrialTime(w.trialAt, w.trialInterval) &&
		p.areReachableSlotsFull(0) {
		w.trialSets |= setAssuredTrial
	}
	p.refreshWorker(w)
}

// shouldWaitForSmallerTrial reports whether a conforming job would be late if w is still slow. A job that
// fits the deadline is awaited for as long again as a best-effort job was.
func (w *worker) shouldWaitForSmallerTrial(now protocol.Time, job *Job) bool {
	return job.isTimely && now < w.trialAt.Add(2*assuredTrialFactor*w.trialInterval) &&
		job.expected*w.getSlowdown()*w.pool.cost.tailFactor+2*w.pool.overhead > job.flow.deadline
}

// recordRejection handles an assignment that was undone. If it did not wait, the worker has found itself slow.
// If it waited in vain for a slot that should have been released, the worker makes no progress.
func (w *worker) recordRejection(now protocol.Time, job *Job) {
	job.rejectionCount = min(job.rejectionCount, math.MaxUint8-1) + 1
	job.rejectingWorker = w
	if job.slotCount > 1 {
		return // It needs all its slots at once, so its rejection says nothing about the worker.
	}
	if now < job.startsBy && job.isTimely && now.Sub(w.pool.largePromptAt) < toDuration(job.flow.deadline) {
		w.reportedSlowUntil = max(w.reportedSlowUntil, now.Add(toDuration(job.flow.deadline/cancelDeadlineDivisor)))
		return // It is probably reading a prompt.
	}
	if job.isSlowIfRejected && now < job.startsBy {
		job.wasRejectedAsSlow = true
		w.reportedSlowUntil = now.Add(toDuration(job.flow.deadline))
		return
	}
	w.rejectedAt = now
	if w.lastCompletion < job.assignedAt {
		w.congested = true
		w.isStalled = w.isStalled || job.isPromisedSlot && now >= job.startsBy
	}
}

// recordCompletion updates the worker's speed and the pool's cost model.
func (w *worker) recordCompletion(now protocol.Time, job *Job, outcome *protocol.Outcome) {
	w.congested = false
	w.lastCompletion = now
	w.recordDelivery(job.Gateway)
	p := w.pool
	prompt, output := job.Features.Size.PromptTokens, job.getTokensPerSlot(outcome.CompletionTokens)
	ratio := max(outcome.Execution, timerGranularity).Seconds() / p.cost.predict(prompt, output)
	if p.cost.isTrained() {
		w.recordSpeed(now, job, math.Log(ratio))
	} else {
		w.isStalled = false
	}
	if w.state != stateSilent {
		w.setState(now, w.getStateBySpeed())
	}
	if w.state == stateNormal && w.logRatio-p.reference <= slowLogRatio {
		p.cost.train(prompt, output, ratio)
	}
}

// recordSpeed adds one sample of logRatio.
func (w *worker) recordSpeed(now protocol.Time, job *Job, sample float64) {
	p, noise := w.pool, &job.flow.noise
	residual := sample - w.logRatio
	if residual < noise.getTail() {
		w.isStalled = false
		w.healthyAt = max(w.healthyAt, job.assignedAt)
	}
	if w.state == stateNormal {
		noise.addResidual(residual)
		p.cost.addResidual(residual)
	} else if sample-p.reference < recoveredLogRatio {
		w.scheduleTrial(now, 0)
	}
	w.logRatio += residual * noise.getGain()
	w.measured = true
}

// isTooSlowFor reports whether w makes no progress, says that it is slow, or
// lags its peers enough to endanger the deadline of a conforming job.
func (w *worker) isTooSlowFor(job *Job) bool {
	return w.reportedSlowUntil != 0 || w.isLaggingFor(job)
}

// isLaggingFor is the part of isTooSlowFor that has no known end.
func (w *worker) isLaggingFor(job *Job) bool {
	return w.isStalled || w.logRatio-w.pool.reference > laggingLogRatio &&
		(job.expected == 0 || job.expected*w.getSlowdown()*w.pool.cost.tailFactor > job.flow.deadline/2)
}

// updateReference takes the lower tercile of a sample of workers, which stays healthy until two thirds
// of the pool are slow.
func (p *pool) updateReference() {
	var buffer [referenceSampleCount]float64
	sample := buffer[:0]
	for index := 0; index < len(p.allotted); index += len(p.allotted)/referenceSampleCount + 1 {
		if w := p.allotted[index]; w.measured && w.state <= stateSlow {
			sample = append(sample, w.logRatio)
		}
	}
	slices.Sort(sample)
	if len(sample) > 0 {
		p.reference = sample[(len(sample)-1)/3]
	}
}
