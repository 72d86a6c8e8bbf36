package dispatch

import (
	"math"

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
)

// recentJobs is a ring of a contract's latest jobs that needed spreading.
type recentJobs struct {
	next    int
	entries [16]recentJob
}

type recentJob struct {
	addressHash uint64
	assignedAt  protocol.Time
}

func (f *flow) recordRecentJob(now protocol.Time, w *worker) {
	if f.recentJobs == nil {
		f.recentJobs = new(recentJobs)
	}
	recent := f.recentJobs
	recent.entries[recent.next] = recentJob{w.addressHash, now}
	recent.next = (recent.next + 1) % len(recent.entries)
}

// countRecentJobs returns how many of the ring's jobs went to an address after since.
func (f *flow) countRecentJobs(addressHash uint64, since protocol.Time) (count int) {
	if f.recentJobs == nil {
		return 0
	}
	for index := range f.recentJobs.entries {
		if entry := &f.recentJobs.entries[index]; entry.addressHash == addressHash && entry.assignedAt > since {
			count++
		}
	}
	return count
}

// needsSpreading reports whether a slowdown would make this job of a small contract late.
// A stream needs only its first token in time.
func (j *Job) needsSpreading() bool {
	return j.priority == protocol.PriorityConforming && j.flow.share <= maxSpreadShare && !j.Features.Stream &&
		spreadSlowdown*j.expected > j.flow.deadline
}

// getSpreadScore adds four terms, each of which is usually between 0 and 2. Lower is better.
// It may return any value from limit on for a score that reaches limit.
func (w *worker) getSpreadScore(now protocol.Time, f *flow, limit float64) float64 {
	p := w.pool
	// The workers of one address tend to turn slow together.
	healthyAt := max(w.healthyAt, w.sibling.healthyAt)
	lateness := max(float64(max(w.getLateness(), w.sibling.getLateness()))+latenessOffset, 0)
	unverifiedTime := min(getSecondsBetween(healthyAt, now)/p.meanExecution, maxUnverifiedTime)
	score := lateness + unverifiedTime + float64(w.assigned)/float64(2*w.slots)
	if score >= limit {
		return score
	}
	unverifiedJobs := float64(f.countRecentJobs(w.addressHash, healthyAt)) / max(f.share/float64(p.addressCount), 1)
	return score + unverifiedJobs
}

// spreadJob returns the best of spreadSampleCount evenly spaced workers of tier, whose workers have
// free slots, or proposed if that is nearly as good. Both proposed and the result may be nil.
func (s *Scheduler) spreadJob(now protocol.Time, job *Job, tier setMask, proposed *worker) *worker {
	p := job.flow.pool
	var samples [spreadSampleCount]*worker
	random := s.random.Uint64()
	for index := range samples {
		samples[index] = p.workers[p.sets.findNext(tier, p.drawPosition(job.subset, index, random))]
		prefetch.Value(&samples[index].first)
		random += math.MaxUint64 / spreadSampleCount
	}
	best, bestScore := proposed, math.Inf(1)
	if proposed != nil {
		bestScore = proposed.getSpreadScore(now, job.flow, bestScore) - proposalTolerance
	}
	for _, w := range &samples {
		score := w.getSpreadScore(now, job.flow, bestScore)
		if score < bestScore && !w.isTooSlowFor(job) && w.getMissingSlots(job, tier) == 0 && job.subset.getDistance(w) == 0 {
			best, bestScore = w, score
		}
	}
	return best
}
