package dispatch

import (
	"math"
	"math/bits"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The conforming jobs that start on a worker between its slowdown and the first overdue job are late, because a
// started job never moves. A large contract loses a constant, small part of its jobs that way. A small one may lose
// only a few jobs in all, so it compares more workers, and spreads its jobs over their addresses. The same rule
// applies in a pool of any size. The constants are measured in journal/one-scheduler.md.
const (
	// maxSpreadShare is the largest slot share of a small contract.
	maxSpreadShare = 64
	// spreadSlowdown is the slowdown against which jobs are protected.
	spreadSlowdown = 7
	// spreadSampleCount workers are compared for one job.
	spreadSampleCount = 16
	// proposalTolerance is by how much a proposed worker's getSpreadScore may exceed the best one.
	proposalTolerance = 0.25
	// latenessOffset makes a job count against its worker before it reaches its median time.
	latenessOffset = 0.5
	// maxUnverifiedTime bounds the score for the time since a worker was last seen healthy, in mean execution times.
	maxUnverifiedTime = 2
	// ownJobWeight is the score of an address that has its even part of the contract's unverified jobs.
	ownJobWeight = 3
)

// needsSpreading reports whether a slowdown would make this job of a small contract late.
// A stream needs only its first token in time.
func (j *Job) needsSpreading() bool {
	return j.isTimely && j.flow.share <= maxSpreadShare && !j.Features.Stream &&
		spreadSlowdown*j.expected > j.flow.deadline && j.expected < j.flow.deadline
}

// getSpreadScore rates the risk that job, together with others of its contract, is late on w. Lower is better.
// It may return any value from limit on for a score that reaches limit.
func (w *worker) getSpreadScore(now protocol.Time, job *Job, limit float32) float32 {
	// The workers of one address tend to turn slow together.
	healthyAt := max(w.healthyAt, w.sibling.healthyAt)
	unverifiedTime := float32(getSecondsBetween(healthyAt, now) / w.pool.meanExecution)
	score := min(unverifiedTime, maxUnverifiedTime) + float32(w.assigned)/float32(2*w.slots)
	if w.sibling.reportedSlowUntil != 0 {
		score += overduePenalty
	}
	if score >= limit {
		return score
	}
	score += w.scoreUnverifiedJobs(job, healthyAt)
	if w.sibling != w && score < limit {
		score += w.sibling.scoreUnverifiedJobs(job, healthyAt)
	}
	return score
}

// scoreUnverifiedJobs rates the timed jobs that w got after healthyAt. Each counts by its lateness,
// and one of job's own contract also by the chance that a slowdown which makes job late makes it late too.
func (w *worker) scoreUnverifiedJobs(job *Job, healthyAt protocol.Time) (score float32) {
	p := w.pool
	var ownJobCount float32
	for mask := w.usedMask; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros8(mask)
		timer := &w.timers[index]
		if timer.beganBefore(healthyAt) {
			continue
		}
		score += max(timer.getLateness(p.lastCompletion)+latenessOffset, 0)
		if w.spreadMask>>index&1 != 0 && w.spreadTenants[index] == job.Features.Tenant {
			// A shorter job is late only in a larger slowdown, and those are much rarer.
			ratio := min(timer.median/float32(job.bound+p.overhead), 1)
			ownJobCount += ratio * ratio * ratio
		}
	}
	return score + ownJobWeight*ownJobCount/float32(max(job.flow.share/float64(p.addressCount), 1))
}

// spreadJob returns the best of spreadSampleCount evenly spaced workers of tier, whose workers have
// free slots, or proposed if that is nearly as good. Both proposed and the result may be nil.
func (s *workerSelector) spreadJob(now protocol.Time, job *Job, tier setMask, proposed *worker) *worker {
	p := job.flow.pool
	var samples [spreadSampleCount]*worker
	random := s.random.Uint64()
	for index := range samples {
		samples[index] = p.workers[p.sets.findNext(tier, p.drawPosition(job.subset, index, random))]
		prefetch.Value(samples[index])
		random += math.MaxUint64 / spreadSampleCount
	}
	best, bestScore := proposed, float32(math.MaxFloat32)
	if proposed != nil {
		bestScore = proposed.getSpreadScore(now, job, bestScore) - proposalTolerance
	}
	for _, w := range &samples {
		score := w.getSpreadScore(now, job, bestScore)
		if score < bestScore && !w.isTooSlowFor(job) && w.getMissingSlots(job, tier) == 0 && job.subset.getDistance(w) == 0 {
			best, bestScore = w, score
		}
	}
	return best
}
