package dispatch

import (
	"math/bits"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A job prefers the worker that last got the longest of its prefixes, whose server probably has it cached. That is only
// a choice within the tier that the job's rights give it. The constants are measured in journal/prefix-placement.md.
const (
	// The index has about prefixEntriesPerWorker entries for each worker, and at most maxPrefixEntries.
	prefixEntriesPerWorker = 1024
	maxPrefixEntries       = 1 << 20
	// A job waits behind other prompts for up to prefixWaitFactor times the time of its cached tokens.
	prefixWaitFactor = 8
	// A worker's load may exceed the mean by prefixLoadExcess of its slots for a wholly cached prompt, and by one job.
	prefixLoadExcess = 0.5
	// maxPrefixSpreadScore admits a worker without another unverified job of the same contract.
	maxPrefixSpreadScore = maxUnverifiedTime + 1
	// In each outsideInterval, prefixes lead a gateway to at most maxOutsideAddresses addresses outside its subset.
	// The interval is the idle timeout of the gateway's links.
	maxOutsideAddresses = 1024
	outsideInterval     = 5 * time.Minute
)

// prefixIndex is a direct-mapped table from a tenant's prefix to a worker. Its length is 0 or a power of two.
// It is in no log, so a new leader starts with an empty one.
type prefixIndex []prefixEntry

type prefixEntry struct {
	hash   uint32
	tenant protocol.TenantID
	worker protocol.WorkerID
}

func (x prefixIndex) getEntry(tenant protocol.TenantID, hash uint32) *prefixEntry {
	return &x[(int(hash)+int(tenant))&(len(x)-1)]
}

// findWorker returns the worker of the job's prefix at index, or 0.
func (x prefixIndex) findWorker(job *Job, index int) protocol.WorkerID {
	if hash := job.Prefixes.Hashes[index]; len(x) > 0 {
		if entry := x.getEntry(job.Features.Tenant, hash); entry.hash == hash && entry.tenant == job.Features.Tenant {
			return entry.worker
		}
	}
	return 0
}

// grow makes room for workerCount workers.
func (x *prefixIndex) grow(workerCount int) {
	length := min(prefixEntriesPerWorker<<bits.Len(uint(max(workerCount, 1)-1)), maxPrefixEntries)
	if length <= len(*x) {
		return
	}
	grown := make(prefixIndex, length)
	for _, entry := range *x {
		if entry.worker != 0 {
			*grown.getEntry(entry.tenant, entry.hash) = entry
		}
	}
	*x = grown
}

// getPrefixFraction returns about the part of the job's prompt that its prefix at index has.
func (j *Job) getPrefixFraction(index int) float64 {
	return min(float64(j.Prefixes.GetPrefixBytes(index))/float64(max(j.Features.Size.BodyBytes, 1)), 1)
}

// getPromptTime returns the usual time for that fraction of the job's prompt.
func (j *Job) getPromptTime(fraction float64) time.Duration {
	return time.Duration(fraction * float64(typicalPromptTokenTime) * float64(j.Features.Size.GetPrefillTokens()))
}

// recordPrefixes notes that w gets the job's prompt, and returns the fraction of it that w has had before.
func (w *worker) recordPrefixes(job *Job) (cachedFraction float64) {
	if job.Prefixes.Level == 0 {
		return 0
	}
	prefixes := &w.pool.prefixes
	prefixes.grow(len(w.pool.workers))
	for index, hash := range job.Prefixes.Hashes[:job.Prefixes.GetCount()] {
		job.previousWorkers[index] = prefixes.findWorker(job, index)
		if job.previousWorkers[index] == w.id {
			cachedFraction = max(cachedFraction, job.getPrefixFraction(index))
		}
		*prefixes.getEntry(job.Features.Tenant, hash) = prefixEntry{hash: hash, tenant: job.Features.Tenant, worker: w.id}
	}
	return cachedFraction
}

// undoPrefixes reverses recordPrefixes for a job that w has not started.
func (w *worker) undoPrefixes(job *Job) {
	prefixes := w.pool.prefixes
	for index, hash := range job.Prefixes.Hashes[:job.Prefixes.GetCount()] {
		if prefixes.findWorker(job, index) == w.id {
			prefixes.getEntry(job.Features.Tenant, hash).worker = job.previousWorkers[index]
		}
	}
}

// findPrefixWorker returns the worker of tier that has the longest prefix of the job and can take it, or nil.
func (s *workerSelector) findPrefixWorker(now protocol.Time, job *Job, tier setMask) *worker {
	if tier&(setFree|setPromptRoom|setPinnable) == 0 {
		return nil
	}
	p := job.flow.pool
	for index := range job.Prefixes.GetCount() {
		w := s.inventory.lookUpWorker(p.prefixes.findWorker(job, index))
		if w != nil && w.pool == p && w.sets&tier != 0 && w.getMissingSlots(job, tier) == 0 &&
			w.isWorthAffinity(now, job, job.getPrefixFraction(index)) && w.isEligibleFor(now, job) &&
			job.subset.tryConnect(now, w) {
			return w
		}
	}
	return nil
}

// isWorthAffinity reports whether cachedFraction of the job's prompt outweighs w's load, and w is as safe as another.
func (w *worker) isWorthAffinity(now protocol.Time, job *Job, cachedFraction float64) bool {
	p := w.pool
	meanLoad := float64(p.totals.assigned) / float64(max(p.totals.slots, 1))
	if float64(w.assigned) > (meanLoad+prefixLoadExcess*cachedFraction)*float64(w.slots)+1 || w == job.rejectingWorker {
		return false
	}
	maxWait := prefixWaitFactor * job.getPromptTime(cachedFraction)
	if !job.isTimely {
		return w.promptsEndAt.Sub(now) <= maxWait
	}
	return w.reportedSlowUntil.Sub(now) <= min(maxWait, toDuration(job.flow.deadline/cancelDeadlineDivisor)) &&
		!w.isStalled && (job.Features.Stream || !w.isLaggingFor(job)) && !w.hasOverdueJob() &&
		(!job.needsSpreading() || w.getSpreadScore(now, job, maxPrefixSpreadScore) < maxPrefixSpreadScore)
}

// tryConnect reports whether the gateway may use w for the sake of a prefix, and counts that use. s may be nil.
func (s *subset) tryConnect(now protocol.Time, w *worker) bool {
	if s.getDistance(w) == 0 || s.sharesAddress(w) {
		return true
	}
	if s.outsideAddresses == nil || now.Sub(s.outsideSince) >= outsideInterval {
		s.outsideAddresses, s.outsideSince = map[uint64]bool{}, now
	}
	if len(s.outsideAddresses) < maxOutsideAddresses {
		s.outsideAddresses[w.addressHash] = true
	}
	return s.outsideAddresses[w.addressHash]
}
