package dispatch

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A worker with a protocol.Registration.UnaryTokenTime cancels every job except a unary generation. It counts as
// non-preemptive, so it keeps a reserve from those. The other jobs pin nothing, and may borrow the reserve.

// isUnaryGeneration is also true of the embeddings of a former leader, which only errs on the side of the floors.
func (j *Job) isUnaryGeneration() bool { return !j.Features.Stream && j.MaxInputTokens == 0 }

// ignoresCancel reports whether such a worker cannot stop the job in time. An exclusive one may be in its prompt.
func (j *Job) ignoresCancel() bool { return j.isUnaryGeneration() || j.isExclusive }

// canPreempt reports whether a preemption of job on w frees its slots in time for any contract.
func (w *worker) canPreempt(job *Job) bool {
	return !w.nonPreemptive || w.pinsOnlyUnary && !job.ignoresCancel()
}

// pinsSlotsOn reports whether neither preemption nor the job's end returns its slots on w in time.
func (j *Job) pinsSlotsOn(w *worker) bool { return j.length != lengthShort && !w.canPreempt(j) }

// borrowsReserveUntilItsEnd reports whether only the estimate of its length lets a unary job use the reserve of w.
func (j *Job) borrowsReserveUntilItsEnd(w *worker) bool {
	return w.unaryTokenTime != 0 && w.nonPreemptive && j.isUnaryGeneration() && j.length == lengthShort
}

// mayPinSlots reports whether pinsSlotsOn is true of any non-preemptive worker of the job's pool.
func (j *Job) mayPinSlots() bool { return j.length != lengthShort && !j.isPreemptibleEverywhere }

// updatePreemption classifies the workers by what they can cancel.
func (p *pool) updatePreemption() {
	p.isAllNonPreemptive, p.hasNonPreemptive, p.pinsOnlyUnary = len(p.workers) > 0, false, true
	p.unaryTokenTime = 0
	for _, w := range p.workers {
		w.pinsOnlyUnary = w.unaryTokenTime != 0 && !w.isCancelTooSlow()
		w.nonPreemptive = w.pinsOnlyUnary && p.minDeadline > 0 || w.isCancelTooSlow()
		p.hasNonPreemptive = p.hasNonPreemptive || w.nonPreemptive
		p.isAllNonPreemptive = p.isAllNonPreemptive && w.nonPreemptive
		p.pinsOnlyUnary = p.pinsOnlyUnary && (w.pinsOnlyUnary || !w.nonPreemptive)
		p.unaryTokenTime = max(p.unaryTokenTime, w.unaryTokenTime.getSeconds())
	}
	p.pinsOnlyUnary = p.pinsOnlyUnary && p.hasNonPreemptive
}

// isShortByDeclaredTimes stands in for a cost model that is not trained yet. Otherwise a pool whose reserve has every
// slot would refuse all best-effort unary requests until other requests had trained it.
func (p *pool) isShortByDeclaredTimes(job *Job, maxTokensPerSlot uint32) bool {
	seconds := p.prefillTokenTime*p.countPrefillTokens(job) + p.unaryTokenTime*(float64(maxTokensPerSlot)+1)
	return p.pinsOnlyUnary && job.isUnaryGeneration() && maxTokensPerSlot != 0 && seconds <= p.shortSeconds
}

// findWorkerWithinShare returns a worker or nil for a borrowed job that is wider than both its contract's unused slot
// share and the slots beyond the reserve. With a worker, it reduces job.slotCount to that share. Only a worker with a
// unaryTokenTime obeys Placement.MaxSlots: other servers would start all sequences at once.
func (q *jobQueue) findWorkerWithinShare(now protocol.Time, job *Job) *worker {
	f := job.flow
	if job.priority != protocol.PriorityBorrowed || f.pool.unaryTokenTime == 0 || f.pool.canEverRun(job) {
		return nil
	}
	slotCount := job.slotCount
	unusedSlots := int32(math.Ceil(f.share)) - f.counts[protocol.PriorityConforming] - f.counts[protocol.PriorityBorrowed]
	if unusedSlots < 1 || unusedSlots >= slotCount {
		return nil
	}
	job.slotCount = unusedSlots
	w, _ := q.selector.findWorker(now, job)
	if w == nil || w.unaryTokenTime == 0 {
		job.slotCount = slotCount
		return nil
	}
	job.hasMaxSlots = true
	// The last round of sequences may leave slots idle, so the count of rounds is rounded up.
	sequenceCount := float64(job.Features.Size.GetSequences())
	timeFactor := math.Ceil(sequenceCount/float64(unusedSlots)) * float64(slotCount) / sequenceCount
	job.expected, job.bound = job.expected*timeFactor, job.bound*timeFactor
	return w
}
