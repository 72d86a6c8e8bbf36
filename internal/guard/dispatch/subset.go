package dispatch

import (
	"math/bits"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// subsetOverlap is the mean count of gateways whose subsets contain one worker.
	subsetOverlap = 4
	// minRangeLength is the least count of workers in one range, and minRangeLengthPerShard the least for each shard.
	minRangeLength         = 32
	minRangeLengthPerShard = 8
	// minSubsetPoolRanges times the least range length is the largest pool without subsets.
	minSubsetPoolRanges = 4
	// packingInterval is the longest time between two assignments that probably share a packet to a worker.
	packingInterval = time.Millisecond
	// A worker takes such a job if it has at most packingExcess jobs more than the mean.
	// A short commit delay lowers that excess in proportion.
	packingExcess = 3
)

// subset is the workers that one gateway prefers, so that it has few connections and its requests share
// packets. It is two ranges of pool.workers. Their starts depend on the gateway alone, so every shard and every
// leader agrees on them; their length follows the gateway's share of the load. Sampling one worker
// from each range balances the load, although the ranges cover the pool unevenly. See journal/fan-in.md.
type subset struct {
	hashes [2]uint64
	// length is the count of workers in each range.
	length int
	// load is the decayed count of the gateway's jobs.
	load int64
	// last is the worker that got the gateway's latest job, at lastAt.
	last   *worker
	lastAt protocol.Time
	// outsideAddresses has the worker.addressHash of each worker that tryConnect has added since outsideSince.
	outsideAddresses map[uint64]bool
	outsideSince     protocol.Time
}

// countGatewayJob adds a job to its gateway's load, and returns the subset that binds the job, or nil.
func (p *pool) countGatewayJob(gateway protocol.Incarnation) *subset {
	if len(p.workers) <= minSubsetPoolRanges*p.minRangeLength {
		return nil
	}
	s := p.subsets[gateway]
	if s == nil {
		s = &subset{
			hashes: [2]uint64{mixBits(uint64(gateway)), uint64(gateway) * 0xc13fa9a902a6328f},
			length: p.minRangeLength,
		}
		p.subsets[gateway] = s
	}
	s.load++
	if len(s.hashes)*s.length >= len(p.workers) {
		return nil
	}
	return s
}

// resizeSubsets runs at each refreshInterval. A pool's first jobs say little about the shares, so
// the total counts as at least one job for each worker.
func (p *pool) resizeSubsets() {
	var total int64
	for _, s := range p.subsets {
		total += s.load
	}
	workerCount := int64(len(p.workers))
	for gateway, s := range p.subsets {
		s.length = max(int(subsetOverlap*workerCount*s.load/max(total, workerCount, 1))/len(s.hashes), p.minRangeLength)
		s.load -= (s.load + slowDecayDivisor - 1) / slowDecayDivisor
		if s.load == 0 {
			delete(p.subsets, gateway)
		}
	}
}

// drawPosition returns a random position among all of the pool's workers or, with a subset, in its
// range number index modulo 2.
func (p *pool) drawPosition(s *subset, index int, random uint64) int {
	if s == nil {
		return scaleHash(random, len(p.workers))
	}
	return wrapPosition(scaleHash(s.hashes[index&1], len(p.workers))+scaleHash(random, s.length), len(p.workers))
}

// getDistance returns how far w lies past the end of the nearer range: 0 if it is in the subset, or s is nil.
func (s *subset) getDistance(w *worker) int {
	if s == nil {
		return 0
	}
	workerCount := len(w.pool.workers)
	nearest := workerCount
	for _, hash := range s.hashes {
		offset := int(w.position) - scaleHash(hash, workerCount)
		if offset < 0 {
			offset += workerCount
		}
		nearest = min(nearest, offset)
	}
	return max(nearest+1-s.length, 0)
}

// sharesAddress reports whether w has the address of either end of a range, to which the gateway is connected anyway.
func (s *subset) sharesAddress(w *worker) bool {
	workerCount := len(w.pool.workers)
	for _, hash := range s.hashes {
		start := scaleHash(hash, workerCount)
		if w.addressRange.contains(start) || w.addressRange.contains(wrapPosition(start+s.length-1, workerCount)) {
			return true
		}
	}
	return false
}

// positionRange is the positions in pool.workers from one up to another.
type positionRange struct{ from, to int32 }

func (r positionRange) contains(position int) bool {
	return int(r.from) <= position && position < int(r.to)
}

// wrapPosition returns position modulo workerCount, usually without a division.
func wrapPosition(position, workerCount int) int {
	if position < workerCount {
		return position
	}
	return position % workerCount
}

// findPackingWorker returns the worker that has just got a job of the same gateway, if it is in tier, it has about
// the mean load at most, and it probably has a free slot, given that jobs in transit hold none.
func (p *pool) findPackingWorker(now protocol.Time, job *Job, tier setMask) *worker {
	s := job.subset
	if s == nil || s.last == nil || now.Sub(s.lastAt) >= packingInterval || job.isLong || job.slotCount > 1 {
		return nil
	}
	w := s.last
	if w.sets&tier&(setFree|setYielding|setQueueable) == 0 || w.longCount > 0 || w.hasOverdueJob() || w.isTooSlowFor(job) {
		return nil
	}
	assigned, slots := float64(w.assigned), float64(w.slots)
	isFull := assigned >= slots*(1+p.overlap)
	isAboveMean := (assigned-packingExcess*min(p.overlap, 1))*float64(p.totals.slots) > float64(p.totals.assigned)*slots
	if isFull || isAboveMean {
		return nil
	}
	return w
}

// isConnectionAvoidable reports whether w, the choice from tier, is outside the job's subset, and a
// fuller worker inside is better, because w is slow or the pool is saturated.
func (p *pool) isConnectionAvoidable(job *Job, w *worker, tier setMask) bool {
	return (tier == setSlow || tier&setFree != 0 && p.isSaturated()) && job.subset.getDistance(w) > 0
}

// findTrialWorker returns a worker of setTrial, which is not empty, or nil. A trial through a gateway
// that does not use the worker costs a connection, so it waits until the trial is overdue.
func (p *pool) findTrialWorker(s *subset) *worker {
	for _, hash := range s.hashes {
		if w := p.workers[p.sets.findNext(setTrial, scaleHash(hash, len(p.workers)))]; s.getDistance(w) == 0 ||
			w.sets&setAssuredTrial != 0 {
			return w
		}
	}
	return nil
}

// sampleSubset returns a worker of the job's subset from the first normal tier that has any worker, or nil.
func (s *workerSelector) sampleSubset(job *Job, candidates []setMask) *worker {
	for _, tier := range candidates {
		tier &= job.flow.pool.sets.nonEmpty & (setYielding | setQueueable)
		if tier != 0 {
			if w := s.sampleWorker(job, tier); job.subset.getDistance(w) == 0 {
				return w
			}
			break
		}
	}
	return nil
}

// scaleHash maps a uniform hash to [0, limit).
func scaleHash(hash uint64, limit int) int {
	high, _ := bits.Mul64(hash, uint64(limit))
	return int(high)
}

// mixBits is a multiplicative hash whose high bits spread consecutive values evenly.
func mixBits(value uint64) uint64 { return value * 0x9e3779b97f4a7c15 }
