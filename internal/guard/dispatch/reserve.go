package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A job *pins* its slots if it is neither within a concurrency nor short, and its worker cannot cancel it in time.
// Such jobs use only worker.unreserved slots. That count follows from the catalog, so all shards agree.
// The worker enforces it.

const (
	// cancelDeadlineDivisor gives the part of the shortest deadline that a preemption may take.
	// The rest of the slack, which is a third of the deadline, is for the commits.
	cancelDeadlineDivisor = 4
	// maxUnreservedFraction is the largest part of the non-preemptive capacity that one worker without a reserve may have.
	maxUnreservedFraction = 0.125
	// wideJobSlotDivisor gives the largest part of a pool's slots that is reserved for one burst of many sequences.
	wideJobSlotDivisor = 4
)

// cancellation describes what a pool's workers can cancel.
type cancellation struct {
	hasNonPreemptive, isAllNonPreemptive bool
	// pinsOnlyUnary is set with hasNonPreemptive if each such worker has it.
	pinsOnlyUnary bool
	// isTimed is set with hasNonPreemptive if each such worker has a unaryTokenTime.
	isTimed bool
	// limitsStreamPrompts is set if maxSharedPromptTokens also applies to streams.
	limitsStreamPrompts bool
	// maxSharedPromptTokens, unless 0, is the longest best-effort prompt that may share a worker. Some workers read
	// a cancelled prompt to its end, and delay all their slots meanwhile, so a longer one takes a whole worker.
	maxSharedPromptTokens uint32
	// unaryTokenTime and prefillTokenTime are those of the slowest workers, in seconds.
	unaryTokenTime, prefillTokenTime float64
}

// tokenTime is a time.Duration of at most 4 s in 32 bits, so that a worker fits its cache lines.
type tokenTime uint32

func newTokenTime(duration time.Duration) tokenTime {
	return tokenTime(min(max(duration, 0), math.MaxUint32))
}

func (t tokenTime) getSeconds() float64 { return time.Duration(t).Seconds() }

// getMaxCancelDelay returns the longest cancel delay of a preemptive worker, in seconds.
func (p *pool) getMaxCancelDelay() float64 { return p.minDeadline / cancelDeadlineDivisor }

// isCancelTooSlow reports whether a preemption on w would make a timely job late.
func (w *worker) isCancelTooSlow() bool {
	return w.pool.minDeadline > 0 && (w.cancelDelay < 0 || w.cancelDelay > w.pool.getMaxCancelDelay())
}

// isSharedWithoutPreemption reports whether other shards' jobs, which this one does not know, may pin slots of w.
func (w *worker) isSharedWithoutPreemption() bool {
	return w.nonPreemptive && w.slots < int32(w.declaredSlots)
}

// isUnaryGeneration is also true of the embeddings of a former leader, which only errs on the side of the floors.
func (j *Job) isUnaryGeneration() bool { return !j.Features.Stream && j.MaxInputTokens == 0 }

// ignoresCancel reports whether a worker with pinsOnlyUnary cannot stop the job. An exclusive one may be in its prompt.
func (j *Job) ignoresCancel() bool { return j.isUnaryGeneration() || j.isExclusive }

// canPreempt reports whether a preemption of job on w frees its slots in time for any contract.
func (w *worker) canPreempt(job *Job) bool {
	return !w.nonPreemptive || w.pinsOnlyUnary && !job.ignoresCancel()
}

func (j *Job) pinsSlotsOn(w *worker) bool {
	return !j.isWithinConcurrency() && !j.isShort && !w.canPreempt(j)
}

// mayPinSlots reports whether pinsSlotsOn is true of any worker of the job's pool.
func (j *Job) mayPinSlots() bool {
	p := j.flow.pool
	return p.hasNonPreemptive && !j.isWithinConcurrency() && !j.isShort && (!p.pinsOnlyUnary || j.ignoresCancel())
}

// getExclusiveLimit returns the slots that the jobs with isExclusive may hold.
func (p *pool) getExclusiveLimit() int32 { return int32(p.slotCount) - p.getReservedSlots() }

// getReservedSlots returns the slots that no job may pin. They also cover the loss of a worker of a small pool.
func (p *pool) getReservedSlots() int32 {
	if p.workerCount < 2 {
		return p.reserve
	}
	return max(p.reserve, min(p.minNormalSlots, p.reserve+p.reserve/int32(p.workerCount-1)))
}

// canEverRun reports whether a best-effort job fits the slots that it may use.
func (p *pool) canEverRun(job *Job) bool {
	return (!job.isExclusive || job.slotCount <= p.getExclusiveLimit()) &&
		(!job.mayPinSlots() || job.slotCount <= p.maxUnreserved)
}

// countPrefillTokens returns the tokens that a worker reads without a break. It embeds one input at a time.
func (p *pool) countPrefillTokens(job *Job) float64 {
	size := &job.Features.Size
	if p.unaryTokenTime != 0 && job.isUnaryGeneration() {
		return float64(size.GetPrefillTokens()) * float64(size.GetSequences())
	}
	return float64(cmp.Or(job.MaxInputTokens, size.GetPrefillTokens()))
}

// classifyWorkers sets p.cancellation, and each worker's part of it.
func (p *pool) classifyWorkers() {
	c := cancellation{isAllNonPreemptive: len(p.workers) > 0, pinsOnlyUnary: true, isTimed: true}
	for _, w := range p.workers {
		w.pinsOnlyUnary = w.unaryTokenTime != 0 && !w.isCancelTooSlow()
		w.nonPreemptive = w.pinsOnlyUnary && p.minDeadline > 0 || w.isCancelTooSlow()
		c.hasNonPreemptive = c.hasNonPreemptive || w.nonPreemptive
		c.isAllNonPreemptive = c.isAllNonPreemptive && w.nonPreemptive
		c.pinsOnlyUnary = c.pinsOnlyUnary && (w.pinsOnlyUnary || !w.nonPreemptive)
		c.isTimed = c.isTimed && (w.unaryTokenTime != 0 || !w.nonPreemptive)
		c.unaryTokenTime = max(c.unaryTokenTime, w.unaryTokenTime.getSeconds())
		c.prefillTokenTime = max(c.prefillTokenTime, w.prefillTokenTime.getSeconds())
		cancelsStreamPrompts := w.prefillTokenTime == 0 || w.unaryTokenTime != 0 && w.cancelDelay >= 0
		c.limitsStreamPrompts = c.limitsStreamPrompts || !cancelsStreamPrompts
	}
	c.pinsOnlyUnary, c.isTimed = c.pinsOnlyUnary && c.hasNonPreemptive, c.isTimed && c.hasNonPreemptive
	if c.prefillTokenTime > 0 && p.minDeadline > 0 {
		c.maxSharedPromptTokens = uint32(min(max(p.getMaxCancelDelay()/c.prefillTokenTime, 1), math.MaxUint32))
	}
	p.cancellation = c
}

// compareSpeeds orders workers by their declared capacity for each slot, fastest first.
func compareSpeeds(a, b *worker) int {
	return cmp.Compare(uint64(b.capacityRPS)*uint64(a.declaredSlots), uint64(a.capacityRPS)*uint64(b.declaredSlots))
}

// reserveSlots sets each worker.unreserved. A job needs all its slots on one worker, so the widest one, which is
// preemptive if possible, keeps room for the largest slot share or burst.
func (p *pool) reserveSlots() {
	p.classifyWorkers()
	p.wideWorker, p.maxUnreserved = nil, 0
	for _, w := range p.workers {
		w.unreserved = int32(w.declaredSlots)
		if w.declaredSlots == p.maxWorkerSlots &&
			(p.wideWorker == nil || p.wideWorker.nonPreemptive && (!w.nonPreemptive || compareSpeeds(w, p.wideWorker) < 0)) {
			p.wideWorker = w
		}
	}
	if p.hasNonPreemptive {
		p.spreadReserve()
	}
	if w := p.wideWorker; w != nil && w.nonPreemptive {
		slotCount := max(math.Ceil(p.maxShare), min(math.Ceil(p.maxBurstSlots), float64(p.slotCount/wideJobSlotDivisor)))
		w.unreserved = min(w.unreserved, int32(max(float64(w.declaredSlots)-slotCount, 0)))
	}
	for _, w := range p.workers {
		p.maxUnreserved = max(p.maxUnreserved, w.unreserved)
	}
}

// spreadReserve makes the non-preemptive workers reserve the same fraction of their slots, so that the reserve has
// their mean speed, and the loss of one takes only its part. In a large pool, the slowest one is exempt, so that
// lent jobs of many sequences can run.
func (p *pool) spreadReserve() {
	const roundingError = 1e-6
	var workers []*worker
	var capacityRPS float64
	requiredRPS := float64(p.getReservedSlots()) / max(p.nominal, minDivisorSeconds)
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
		w.unreserved -= int32(reserved)
	}
}
