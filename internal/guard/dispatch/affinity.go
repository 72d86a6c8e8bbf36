package dispatch

import (
	"math"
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
	// A timely one also waits at most prefixWaitFraction of its deadline, or else for as long as it saves.
	prefixWaitFactor, prefixWaitFraction = 32, 0.75
	// A worker's load may exceed the mean by prefixLoadExcess of its slots for a wholly cached prompt, and by one job.
	prefixLoadExcess = 0.5
	// These bounds shrink beyond hotBranchCount: a prefix that many prompts share is soon on every worker.
	hotBranchCount = 16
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
	lastPrompt
}

// lastPrompt is the latest prompt with a prefix. The zero value means none.
type lastPrompt struct {
	worker     protocol.WorkerID
	tokenCount uint32
	// branchCount counts the prompts with the prefix that did not continue their predecessor.
	branchCount uint16
}

func (x prefixIndex) getEntry(tenant protocol.TenantID, hash uint32) *prefixEntry {
	return &x[(int(hash)+int(tenant))&(len(x)-1)]
}

// findPrompt looks up the job's prefix at index.
func (x prefixIndex) findPrompt(job *Job, index int) lastPrompt {
	if tenant, hash := job.Features.Tenant, job.Prefixes.Hashes[index]; len(x) > 0 {
		if entry := x.getEntry(tenant, hash); entry.hash == hash && entry.tenant == tenant {
			return entry.lastPrompt
		}
	}
	return lastPrompt{}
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

// estimateCachedTokens returns the tokens that the job shares with last, which has its prefix at index.
// If last ends before the next boundary, the job probably continues it.
func (j *Job) estimateCachedTokens(index int, last lastPrompt) uint32 {
	size := &j.Features.Size
	tokenCount := uint64(size.GetPrefillTokens())
	prefixTokens := tokenCount * uint64(j.Prefixes.GetPrefixBytes(index)) / uint64(max(size.BodyBytes, 1))
	if lastCount := uint64(last.tokenCount); lastCount < min(2*prefixTokens, tokenCount) {
		return last.tokenCount
	}
	return uint32(min(prefixTokens, tokenCount))
}

// recordPrefixes notes that w gets the job's prompt, and returns how many of its tokens w should have cached.
func (w *worker) recordPrefixes(job *Job) (cachedTokens uint32) {
	if job.Prefixes.Level == 0 {
		return 0
	}
	prefixes, tenant := &w.pool.prefixes, job.Features.Tenant
	prefixes.grow(len(w.pool.workers))
	for index, hash := range job.Prefixes.Hashes[:job.Prefixes.GetCount()] {
		last := prefixes.findPrompt(job, index)
		sharedTokens := job.estimateCachedTokens(index, last)
		if last.worker == w.id {
			cachedTokens = max(cachedTokens, sharedTokens)
		}
		next := lastPrompt{w.id, job.Features.Size.GetPrefillTokens(), last.branchCount}
		if sharedTokens != last.tokenCount && next.branchCount < math.MaxUint16 {
			next.branchCount++
		}
		job.replacedPrompts[index] = last
		*prefixes.getEntry(tenant, hash) = prefixEntry{hash, tenant, next}
	}
	return cachedTokens
}

// undoPrefixes reverses recordPrefixes for a job that w has not started.
func (w *worker) undoPrefixes(job *Job) {
	prefixes := w.pool.prefixes
	for index, hash := range job.Prefixes.Hashes[:job.Prefixes.GetCount()] {
		if prefixes.findPrompt(job, index).worker == w.id {
			prefixes.getEntry(job.Features.Tenant, hash).lastPrompt = job.replacedPrompts[index]
		}
	}
}

// findPrefixWorker returns the worker of tier that has the longest prefix of the job and can take it, or nil.
func (s *workerSelector) findPrefixWorker(now protocol.Time, job *Job, tier setMask) *worker {
	if job.Prefixes.Level == 0 || tier&(setFree|setPromptRoom|setPinnable) == 0 {
		return nil
	}
	p := job.flow.pool
	for index := range job.Prefixes.GetCount() {
		last := p.prefixes.findPrompt(job, index)
		w := s.inventory.lookUpWorker(last.worker)
		if w != nil && w.pool == p && w.sets&tier != 0 && w.getMissingSlots(job, tier) == 0 &&
			w.isWorthAffinity(now, job, job.estimateCachedTokens(index, last), last.branchCount) &&
			w.isEligibleFor(now, job) && job.subset.tryConnect(now, w) {
			return w
		}
	}
	return nil
}

// isWorthAffinity reports whether the job's cachedTokens outweigh w's load, and w is as safe as another worker.
func (w *worker) isWorthAffinity(now protocol.Time, job *Job, cachedTokens uint32, branchCount uint16) bool {
	p := w.pool
	rarity := hotBranchCount / float64(max(branchCount, hotBranchCount))
	cachedTokens = uint32(float64(cachedTokens) * rarity * rarity)
	meanLoad := float64(p.totals.assigned) / float64(max(p.totals.slots, 1))
	cachedFraction := float64(cachedTokens) / float64(max(job.Features.Size.GetPrefillTokens(), 1))
	maxAssigned := (meanLoad*rarity+prefixLoadExcess*cachedFraction)*float64(w.slots) + 1
	if float64(w.assigned) > maxAssigned || w == job.rejectingWorker {
		return false
	}
	savedTime := getTypicalPromptTime(cachedTokens)
	maxWait := prefixWaitFactor * savedTime
	if !job.isTimely {
		return w.promptsEndAt.Sub(now) <= maxWait
	}
	maxWait = min(maxWait, max(savedTime, toDuration(prefixWaitFraction*job.flow.deadline)))
	if w.reportedSlowUntil.Sub(now) > maxWait || w.isStalled {
		return false
	}
	// A stream's whole time says little about its first token, and a worker with late tokens rejects it.
	return job.Features.Stream || !w.isLaggingFor(job) && !w.hasOverdueJob() &&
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
