package dispatch

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A worker that turns slow shows it only when a token or a job is overdue, and a started job
// never moves. The conforming jobs that start there meanwhile are late. This file shortens that interval and
// spreads each contract over the machines, so that none loses much more than its part. The constants are
// fitted in journal/slot-shares-and-worker-health.md.
const (
	// maxRiskPoolSize is the most workers of a pool that is placed by risk. In a larger pool the counts
	// vary little around their means, and lateness.isLate costs less.
	maxRiskPoolSize = 128
	// riskSampleCount workers, evenly spaced, are compared for one job.
	riskSampleCount = 16
	// assumedSlowdown is the slowdown against which jobs are protected.
	assumedSlowdown = 5
	// evidenceWeight scales jobTimer.getEvidence, and machineWeight is the prior of a whole machine's slowdown over one worker's.
	evidenceWeight = 4
	machineWeight  = 3
	// Each job of a contract's mean count on one machine multiplies that machine's risk by up to e^exposureWeight.
	exposureWeight = 10
	// exposureFactor times the mean execution time is how long a job counts as exposure.
	exposureFactor = 1.5
	// proposalTolerance is the multiple of the least risk up to which a proposed worker is accepted.
	proposalTolerance = 1.5
	// oddsInterval is the least time between two calls of updateOdds.
	oddsInterval = time.Millisecond
)

// exposure holds a contract's latest jobs that a slowdown would make late.
type exposure struct {
	next    int
	entries [16]exposureEntry
}

type exposureEntry struct {
	addressHash   uint64
	assignedAt    protocol.Time
	vulnerability float64
}

// getVulnerability returns about the probability that a job misses its deadline on w, if w has turned slow.
func (w *worker) getVulnerability(job *Job) float64 {
	const spread = 0.4 // of execution times around their prediction
	latency := assumedSlowdown*job.expected*w.timeFactor + 2*w.pool.overhead
	return min(max(0.5+(latency/job.flow.deadline-1)/spread, 0), 1)
}

// isPlacedByRisk reports whether a slowdown can matter to the job. A stream needs only its first token in time.
func (p *pool) isPlacedByRisk(job *Job) bool {
	return job.priority == protocol.PriorityConforming && len(p.workers) <= maxRiskPoolSize && !job.Features.Stream &&
		2*assumedSlowdown*job.expected > job.flow.deadline
}

// updateOdds sets each worker's odds of having turned slow, alone or with the other workers of its address.
func (p *pool) updateOdds(now protocol.Time) {
	// The odds grow with the time since the last proof of health; the cap keeps idle workers in use.
	getOdds := func(healthyAt protocol.Time, workers []*worker) float64 {
		var evidence float64
		for _, w := range workers {
			evidence += w.sumEvidence(p.lastCompletion, healthyAt)
		}
		return min(max(getSecondsBetween(healthyAt, now), 1e-6), 2*p.meanExecution) * (1 + evidenceWeight*evidence)
	}
	for rest := p.workers; len(rest) > 0; {
		var count int
		var healthyAt protocol.Time
		for ; count < len(rest) && rest[count].addressHash == rest[0].addressHash; count++ {
			healthyAt = max(healthyAt, rest[count].healthyAt)
		}
		machineOdds := machineWeight * getOdds(healthyAt, rest[:count])
		for index, w := range rest[:count] {
			w.odds = machineOdds + getOdds(w.healthyAt, rest[index:index+1])
			w.timeFactor = math.Exp(w.logRatio)
		}
		rest = rest[count:]
	}
	p.oddsAt = now
}

// getRisk scores w for a job that is placed by risk; lower is better.
func (w *worker) getRisk(now protocol.Time, job *Job) float64 {
	p, f := w.pool, job.flow
	var exposed float64
	if f.exposure != nil {
		for _, entry := range &f.exposure.entries {
			if entry.addressHash == w.addressHash {
				exposed += entry.vulnerability * max(1-getSecondsBetween(entry.assignedAt, now)/(exposureFactor*p.meanExecution), 0)
			}
		}
	}
	// The cap lets strong evidence outweigh any exposure.
	const maxExponent = 6
	exponent := min(exposureWeight*exposed/max(f.share/float64(p.addressCount), 1), maxExponent)
	// Among workers on which the job is safe, the less loaded one wins.
	const loadTieBreak = 1e-9
	return (w.getVulnerability(job)*w.odds*math.Exp(exponent) + loadTieBreak) * (1 + float64(w.assigned)/float64(w.slots))
}

// findSafestWorker returns the worker of least risk in tier, whose workers have free slots, or proposed if its risk is
// nearly as low. proposed may be nil. The result is nil if every worker is too slow.
func (s *Scheduler) findSafestWorker(now protocol.Time, job *Job, tier setMask, proposed *worker) *worker {
	p := job.flow.pool
	if now.Sub(p.oddsAt) >= oddsInterval {
		p.updateOdds(now)
	}
	best, bestRisk := proposed, math.Inf(1)
	if proposed != nil {
		if proposed.getVulnerability(job) == 0 {
			return proposed
		}
		bestRisk = proposed.getRisk(now, job) / proposalTolerance
	}
	start, count := scaleHash(s.random.Uint64(), len(p.workers)), min(riskSampleCount, len(p.workers))
	for index := range count {
		w := p.workers[p.sets.findNext(tier, (start+index*len(p.workers)/count)%len(p.workers))]
		if risk := w.getRisk(now, job); risk < bestRisk && !w.isTooSlowFor(job) {
			best, bestRisk = w, risk
		}
	}
	return best
}

// recordExposure notes the assignment of a job that is placed by risk.
func (f *flow) recordExposure(now protocol.Time, job *Job, w *worker) {
	vulnerability := w.getVulnerability(job)
	if vulnerability == 0 {
		return
	}
	if f.exposure == nil {
		f.exposure = new(exposure)
	}
	f.exposure.entries[f.exposure.next] = exposureEntry{w.addressHash, now, vulnerability}
	f.exposure.next = (f.exposure.next + 1) % len(f.exposure.entries)
}
