package dispatch

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The largest few percent of the jobs form the latency tail, so losing the learner's advice on a seventh of them loses
// a quarter of its gain. When a large job's own proposal is late or outside its gateway's subset, it goes to a worker
// that the learner has recently proposed for other large jobs. The measurements are in journal/learner-models.md.
const (
	// largeJobFactor times the mean execution time makes a job large.
	largeJobFactor = 1.5
	// preferenceSampleCount workers are compared for such a job. One without preference scores maxPreferenceScore,
	// which is below outsidePenalty, and one with the mean preference scores about preferenceWeight less.
	preferenceSampleCount = 12
	preferenceWeight      = 4
	maxPreferenceScore    = 64
	// preferenceDecay is applied at each refreshInterval: a time constant of 1 s.
	preferenceDecay = 0.9
	// preferenceLifetime is how long after the last proposal for a large job the preferences apply.
	preferenceLifetime = 300 * time.Millisecond
)

// preferences is the sum of worker.preference over a pool, and the time of its last increase.
type preferences struct {
	preferenceSum float32
	preferredAt   protocol.Time
}

func (j *Job) isLarge() bool { return j.expected > largeJobFactor*j.flow.pool.meanExecution }

// recordPreference counts the workers of a new job's proposal, the first one most.
func (s *Scheduler) recordPreference(now protocol.Time, job *Job) {
	if !job.Proposal.Present || !job.isLarge() || s.monitor.fallback {
		return
	}
	p, weight := job.flow.pool, float32(1)
	for _, id := range &job.Proposal.Workers {
		if w := s.lookUpWorker(id); w != nil && w.pool == p {
			w.preference = w.preference + weight
			p.preferenceSum = p.preferenceSum + weight
			p.preferredAt = now
		}
		weight /= 4
	}
}

// getPreferenceWeight returns the weight of one unit of worker.preference for job, or 0 if the
// preferences do not apply.
func (s *Scheduler) getPreferenceWeight(job *Job, tier setMask) float32 {
	p := job.flow.pool
	if tier&anyFree == 0 || s.monitor.fallback || p.preferenceSum == 0 ||
		s.tickedAt.Sub(p.preferredAt) > preferenceLifetime ||
		!job.isLarge() {
		return 0
	}
	return preferenceWeight * float32(len(p.allotted)) / p.preferenceSum
}

func (p *pool) decayPreferences() {
	if p.preferenceSum == 0 {
		return
	}
	const minPreference = 1e-3
	p.preferenceSum = 0
	for _, w := range p.workers {
		w.preference *= preferenceDecay
		if w.preference < minPreference {
			w.preference = 0
		}
		p.preferenceSum += w.preference
	}
}
