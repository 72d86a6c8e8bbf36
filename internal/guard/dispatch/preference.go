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
	// preferenceSampleCount workers are compared for such a job.
	preferenceSampleCount = 12
	// A worker without preference scores maxPreferenceScore, and one with the mean preference about 1 less.
	maxPreferenceScore = outsidePenalty / 2
	// preferenceLifetime is how long after the last proposal for a large job the preferences apply.
	preferenceLifetime = 300 * time.Millisecond
)

// preferences is the sum of worker.preference over a pool, and the time of its last increase.
type preferences struct {
	preferenceSum float32
	preferredAt   protocol.Time
}

func (j *Job) isLarge() bool { return j.expected > largeJobFactor*j.flow.pool.meanExecution }

// recordPreference counts the first worker of a new job's proposal.
func (s *workerSelector) recordPreference(now protocol.Time, job *Job) {
	if !job.Proposal.Present || !job.isLarge() || s.monitor.fallback {
		return
	}
	p := job.flow.pool
	if w := s.inventory.lookUpWorker(job.Proposal.Workers[0]); w != nil && w.pool == p {
		w.preference++
		p.preferenceSum++
		p.preferredAt = now
	}
}

// getPreferenceWeight returns the weight of one unit of worker.preference for job, or 0 if the
// preferences do not apply.
func (s *workerSelector) getPreferenceWeight(job *Job, tier setMask) float32 {
	p := job.flow.pool
	if tier&(setFree|setPromptRoom) == 0 || s.monitor.fallback || p.preferenceSum == 0 ||
		p.lastCompletion.Sub(p.preferredAt) > preferenceLifetime ||
		!job.isLarge() {
		return 0
	}
	return float32(len(p.allotted)) / p.preferenceSum
}

func (p *pool) decayPreferences() {
	if p.preferenceSum == 0 {
		return
	}
	p.preferenceSum = 0
	for _, w := range p.workers {
		w.preference *= recentDecay
		if w.preference < minDecayedValue {
			w.preference = 0
		}
		p.preferenceSum += w.preference
	}
}
