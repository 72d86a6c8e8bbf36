package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

const (
	// outputOverheadBytes is charged for each finished output, beside its data.
	outputOverheadBytes = 512
	// readTimeout is the least time for which a Read keeps an output, and the interval at which
	// an expired output is checked for active readers.
	readTimeout = time.Minute
	// resumeTimeout is the time after its last Read in which a gateway whose connection has closed may
	// continue on another.
	resumeTimeout = 3 * time.Second
	// minExtensionInterval is the least time between two checks of an output whose retention is being extended.
	minExtensionInterval = time.Second
	// A tenant below these fractions of Limits.MaxUnfetchedBytes has room, whatever the other tenants use.
	assuredMinimumDivisor    = 32
	bestEffortMinimumDivisor = 1024
	// awaitedMinimumDivisor sets the fraction that each tenant has in addition for the jobs of isAwaitedAssured.
	awaitedMinimumDivisor = 64
	// bestEffortLimitDivisor sets the fraction of Limits.MaxUnfetchedBytes that best-effort jobs may fill.
	bestEffortLimitDivisor = 2
	maxPrefetchedOutputs   = 16
	maxFreeOutputs         = 4096
)

// outputStore keeps each completion's output until it is fetched or expires, and then moves it to the cache.
// Only the cache evicts: the store bounds its memory by refusing the jobs of tenants that use too much of it.
type outputStore struct {
	maxBytes int
	// restartedRetention is how long an output is kept after a reader was interrupted.
	restartedRetention time.Duration
	outputs            map[resultcache.Key]*output
	expiries           timerheap.Heap[output]
	cache              *resultcache.Cache
	// usedBytes is the sum of tenantBytes, which count the outputs whose jobs have ended.
	usedBytes   int
	tenantBytes map[protocol.TenantID]int
	// awaitedBytes is the part of tenantBytes that the jobs of isAwaitedAssured produced.
	awaitedBytes map[protocol.TenantID]int
	free         []*output
	// extension is the sum of the durations of Host.ExtendRetention, and exemptions has each shard's excluded part.
	extension  time.Duration
	exemptions map[protocol.ShardID]time.Duration
	// exclusions has the part of a shard's exemption that does not apply to a tenant.
	exclusions map[protocol.TenantShard]time.Duration
	// legacyBytes counts the outputs with isLegacy, which are not in usedBytes.
	legacyBytes       int
	fetchedLegacyKeys []resultcache.Key
	// cached holds the last result of find that came from the cache.
	cached output
}

func newOutputStore(limits Limits) outputStore {
	return outputStore{
		maxBytes:           limits.MaxUnfetchedBytes,
		restartedRetention: max(limits.ResultRetention, readTimeout),
		outputs:            map[resultcache.Key]*output{},
		cache:              resultcache.New(limits.ResultCacheBytes),
		tenantBytes:        map[protocol.TenantID]int{},
		exemptions:         map[protocol.ShardID]time.Duration{},
		exclusions:         map[protocol.TenantShard]time.Duration{},
		awaitedBytes:       map[protocol.TenantID]int{},
	}
}

// hasRoom reports whether the tenant may start another job. Above its minimum, a tenant may use no more than
// remains free, so it never takes the room of the others.
func (s *outputStore) hasRoom(tenant protocol.TenantID, priority protocol.Priority) bool {
	limit, minimum := s.maxBytes, s.maxBytes/assuredMinimumDivisor
	if priority == protocol.PriorityBestEffort {
		limit, minimum = s.maxBytes/bestEffortLimitDivisor, s.maxBytes/bestEffortMinimumDivisor
	}
	allowedBytes := max(minimum, limit-s.usedBytes)
	return s.usedBytes <= allowedBytes || s.tenantBytes[tenant] <= allowedBytes
}

// isAwaitedAssured reports whether the job is in its tenant's floor, and its client will fetch the output at once.
func isAwaitedAssured(dispatch *protocol.Dispatch) bool {
	return dispatch.IsAwaited && dispatch.Assignment.Priority != protocol.PriorityBestEffort
}

// hasRoomForJob is hasRoom, except that a job of isAwaitedAssured is refused only if the results of such jobs
// accumulate too.
func (s *outputStore) hasRoomForJob(dispatch *protocol.Dispatch) bool {
	return s.hasRoom(dispatch.Tenant, dispatch.Assignment.Priority) ||
		isAwaitedAssured(dispatch) && s.awaitedBytes[dispatch.Tenant] <= s.maxBytes/awaitedMinimumDivisor
}

// add returns a new, empty output.
func (s *outputStore) add(key resultcache.Key, tenant protocol.TenantID, window protocol.Window) *output {
	var added *output
	if last := len(s.free) - 1; last >= 0 {
		added, s.free = s.free[last], s.free[:last]
	} else {
		added = new(output)
	}
	added.key = key
	added.Tenant, added.Window = tenant, window
	added.timer.Owner = added
	s.outputs[key] = added
	return added
}

// retain charges a finished output to its tenant, and keeps it until deadline or until it is fetched.
func (s *outputStore) retain(finished *output, deadline protocol.Time) {
	finished.job = nil
	finished.appliedExtension = s.getExtension(finished)
	s.charge(finished, finished.getLength()+outputOverheadBytes)
	s.expiries.Schedule(&finished.timer, deadline)
}

func (s *outputStore) charge(finished *output, byteCount int) {
	if finished.isLegacy {
		s.legacyBytes += byteCount
		return
	}
	s.usedBytes += byteCount
	s.tenantBytes[finished.Tenant] += byteCount
	if finished.isAwaited {
		s.awaitedBytes[finished.Tenant] += byteCount
	}
}

func (s *outputStore) remove(removed *output) {
	if removed.job == nil {
		s.charge(removed, -removed.getLength()-outputOverheadBytes)
		s.expiries.Cancel(&removed.timer)
	}
	if s.outputs[removed.key] == removed {
		delete(s.outputs, removed.key)
	}
	buffer := removed.Output[:0]
	*removed = output{}
	if cap(buffer) <= retainedBufferBytes && len(s.free) < maxFreeOutputs {
		removed.Output = buffer
		s.free = append(s.free, removed)
	}
}

// find returns the ticket's output from the store or the cache, or nil. It is valid until the next call.
func (s *outputStore) find(
	now protocol.Time,
	tenant protocol.TenantID,
	window protocol.Window,
	key resultcache.Key,
) *output {
	if stored := s.outputs[key]; stored != nil && stored.MatchesTicket(tenant, window) {
		return stored
	}
	result, found := s.cache.Get(now, tenant, window, key)
	if !found {
		return nil
	}
	s.cached = output{key: key, Result: result}
	return &s.cached
}

// findForRead is find, and keeps the output for the reader's later Reads.
func (s *outputStore) findForRead(now protocol.Time, session *Session, read *protocol.Read) *output {
	s.removeForeignResult(now, read)
	found := s.find(now, read.Tenant, read.Window, resultcache.Key{Shard: read.Shard, Ticket: read.Ticket})
	if found == &s.cached && (len(found.Blocks) > 0 || found.Stream && read.MaxBytes != 0) {
		found = s.addCopy(found.key, read.Tenant, &found.Result)
		found.isFetched = true
		s.retain(found, now)
	}
	if found == nil || found == &s.cached {
		return found
	}
	found.recordReader(reader{recipient: read.Recipient, session: session}, read.IsFirst)
	found.lastReadAt = now
	if found.job == nil {
		s.expiries.Schedule(&found.timer, found.getReadDeadline())
	}
	return found
}

func (o *output) getReadDeadline() protocol.Time {
	if o.isFetched {
		return o.lastReadAt.Add(readTimeout)
	}
	return max(o.Expiry, o.lastReadAt.Add(readTimeout))
}

func (s *outputStore) addCopy(key resultcache.Key, tenant protocol.TenantID, result *resultcache.Result) *output {
	added := s.add(key, tenant, result.Window)
	buffer := added.Output
	added.Result = *result
	added.Tenant = tenant
	added.Output = append(buffer, result.Output...)
	return added
}

// prefetchOutputs overlaps the cache misses of the outputs that acks name, which were written milliseconds ago.
func (s *outputStore) prefetchOutputs(acks []protocol.Ack) {
	outputs := make([]*output, 0, maxPrefetchedOutputs)
	for _, ack := range acks[:min(len(acks), maxPrefetchedOutputs)] {
		if stored := s.outputs[resultcache.Key{Shard: ack.Shard, Ticket: ack.Ticket}]; stored != nil {
			prefetch.Value(stored)
			outputs = append(outputs, stored)
		}
	}
	for _, stored := range outputs {
		prefetch.Slice(stored.Output)
		s.cache.PrefetchPut(&stored.Result)
	}
}

// acknowledge applies an Ack to a stored output.
func (s *outputStore) acknowledge(now protocol.Time, session *Session, stored *output, ack *protocol.Ack) {
	if ack.HasRead {
		stored.removeReader(reader{recipient: ack.Recipient, session: session})
	}
	if stored.job != nil {
		return
	}
	if ack.IsCommitted {
		stored.uncommittedSince = 0
	}
	if ack.IsFetched && !stored.isFetched {
		s.applyExtension(stored)
		stored.isFetched = true
		stored.Window = ack.Window // A result with IsLegacy has none, and would match any window in the cache.
		s.cache.Put(now, stored.key, &stored.Result)
		if stored.isLegacy {
			s.fetchedLegacyKeys = append(s.fetchedLegacyKeys, stored.key)
		}
	}
	switch {
	case !stored.isFetched && ack.HasRead:
		s.restartRetention(now, stored)
	case !stored.isFetched:
	case len(stored.readers) == 0:
		s.remove(stored)
	default:
		s.expiries.Schedule(&stored.timer, stored.getReadDeadline())
	}
}

// restartRetention keeps an unfetched output whose transfer was interrupted.
func (s *outputStore) restartRetention(now protocol.Time, stored *output) {
	stored.Expiry, stored.appliedExtension = now.Add(s.restartedRetention), s.getExtension(stored)
	s.expiries.Schedule(&stored.timer, stored.Expiry)
}

// ExtendRetention keeps unfetched results for longer by duration, a time in which clients could fetch only those
// that availability covers.
func (h *Host) ExtendRetention(duration time.Duration, availability protocol.Availability) {
	h.store.extension += duration
	for _, shard := range availability.Shards {
		h.store.exemptions[shard] += duration
	}
	for _, exclusion := range availability.Exclusions {
		h.store.exclusions[exclusion] += duration
	}
}

func (s *outputStore) getExtension(stored *output) time.Duration {
	return s.extension - s.exemptions[stored.key.Shard] +
		s.exclusions[protocol.TenantShard{Tenant: stored.Tenant, Shard: stored.key.Shard}]
}

func (s *outputStore) applyExtension(stored *output) {
	if stored.isUnfetched() {
		extension := s.getExtension(stored)
		stored.Expiry = stored.Expiry.Add(extension - stored.appliedExtension)
		stored.appliedExtension = extension
	}
}

func (s *outputStore) removeExpired(now protocol.Time) {
	for expired := s.expiries.PopExpired(now); expired != nil; expired = s.expiries.PopExpired(now) {
		s.applyExtension(expired)
		switch {
		case expired.hasActiveReader(now):
			s.expiries.Schedule(&expired.timer, now.Add(readTimeout))
		case expired.isUnfetched() && expired.markInterruptedReaders():
			s.restartRetention(now, expired)
		case expired.isUnfetched() && expired.Expiry > now:
			s.expiries.Schedule(&expired.timer, max(expired.Expiry, now.Add(minExtensionInterval)))
		default:
			s.remove(expired)
		}
	}
	s.cached = output{}
	s.cache.Evict(now)
}

// markInterruptedReaders reports whether a reader has newly lost its session. Its client may still be connected.
func (o *output) markInterruptedReaders() (hasMarked bool) {
	for index := range o.readers {
		if current := &o.readers[index]; current.session.isClosed() && !current.hasRestartedRetention {
			current.hasRestartedRetention, hasMarked = true, true
		}
	}
	return hasMarked
}

// UnfetchedResult is a completion that no client has received yet.
type UnfetchedResult struct {
	Key    resultcache.Key
	Tenant protocol.TenantID
	Result resultcache.Result
	// IsLegacy says that release 0.3.0 saved the result, so that it may be another worker's.
	IsLegacy bool
	// LegacySavedAt is the modification time of that release's file, if IsLegacy.
	LegacySavedAt protocol.Time
}

// ListUnfetchedResults returns copies that stay valid, in the order of their keys.
// The retention of a result that is being read restarts.
func (h *Host) ListUnfetchedResults(now protocol.Time) []UnfetchedResult {
	var results []UnfetchedResult
	for key, stored := range h.store.outputs {
		if stored.isUnfetched() {
			h.store.applyExtension(stored)
			result := stored.Result
			result.Output = slices.Clone(result.Output)
			if len(stored.readers) > 0 {
				result.Expiry = max(result.Expiry, now.Add(h.store.restartedRetention))
			}
			results = append(results, UnfetchedResult{Key: key, Tenant: stored.Tenant, Result: result,
				IsLegacy: stored.isLegacy, LegacySavedAt: stored.legacySavedAt})
		}
	}
	slices.SortFunc(results, func(a, b UnfetchedResult) int {
		return cmp.Or(cmp.Compare(a.Key.Shard, b.Key.Shard), cmp.Compare(a.Key.Ticket, b.Key.Ticket))
	})
	return results
}

// RestoreResult adds a result that an earlier process listed. It keeps its expiry, and replaces one with its key,
// unless that has a later Window: a restore has then lost the ticket of saved.
func (h *Host) RestoreResult(saved *UnfetchedResult) {
	if replaced := h.store.outputs[saved.Key]; replaced != nil {
		if replaced.Window > saved.Result.Window {
			return
		}
		h.store.remove(replaced)
	}
	restored := h.store.addCopy(saved.Key, saved.Tenant, &saved.Result)
	restored.isRestored, restored.isLegacy, restored.legacySavedAt = true, saved.IsLegacy, saved.LegacySavedAt
	h.store.retain(restored, saved.Result.Expiry)
}

// RemoveResults removes the finished outputs and empties the cache.
func (h *Host) RemoveResults() {
	for _, stored := range h.store.outputs {
		if stored.job == nil {
			h.store.remove(stored)
		}
	}
	h.store.cache = resultcache.New(h.limits.ResultCacheBytes)
}

// FetchedResult is an entry of the cache. A gateway has written it, but its client may not have received it.
type FetchedResult = UnfetchedResult

// ListFetchedResults returns copies that stay valid, in the order for RestoreFetchedResults.
func (h *Host) ListFetchedResults(now protocol.Time) (results []FetchedResult) {
	h.store.cache.VisitResults(now, func(key resultcache.Key, result resultcache.Result) {
		result.Output = slices.Clone(result.Output)
		results = append(results, FetchedResult{Key: key, Tenant: result.Tenant, Result: result})
	})
	return results
}

// RestoreFetchedResults adds the results that an earlier process listed to the cache. They keep their expiries.
func (h *Host) RestoreFetchedResults(now protocol.Time, results []FetchedResult) {
	for index := range results {
		h.store.cache.Put(now, results[index].Key, &results[index].Result)
	}
}

// ListFullTenants returns the tenants that have no room for a best-effort job, in ascending order.
func (h *Host) ListFullTenants() (tenants []protocol.TenantID) {
	for tenant := range h.store.tenantBytes {
		if !h.store.hasRoom(tenant, protocol.PriorityBestEffort) {
			tenants = append(tenants, tenant)
		}
	}
	slices.Sort(tenants)
	return tenants
}

// HasActiveReader reports whether a gateway is in the middle of an output.
func (h *Host) HasActiveReader(now protocol.Time) bool {
	for _, stored := range h.store.outputs {
		if stored.hasActiveReader(now) {
			return true
		}
	}
	return false
}

func (o *output) hasActiveReader(now protocol.Time) bool {
	return slices.ContainsFunc(o.readers, func(current reader) bool {
		if current.session.isClosed() { // Its Ack may be lost, or its gateway dead.
			return now < o.lastReadAt.Add(resumeTimeout)
		}
		return now < o.lastReadAt.Add(protocol.MaxReadInterval+readTimeout)
	})
}

// HasUnfetchedResult reports whether ListUnfetchedResults would return any.
func (h *Host) HasUnfetchedResult() bool {
	for _, stored := range h.store.outputs {
		if stored.isUnfetched() {
			return true
		}
	}
	return false
}

// HasUnconfirmedCompletion reports whether a job completed after getStart of its shard, and no gateway has confirmed
// its commit.
func (h *Host) HasUnconfirmedCompletion(getStart func(protocol.ShardID) protocol.Time) bool {
	for _, stored := range h.store.outputs {
		if stored.isUnfetched() && stored.uncommittedSince > getStart(stored.key.Shard) {
			return true
		}
	}
	return false
}

func (o *output) isUnfetched() bool { return o.job == nil && !o.isFetched }

// GetUnfetchedBytes returns the size of the results that wait for a client, except those with IsLegacy.
func (h *Host) GetUnfetchedBytes() int { return h.store.usedBytes }

// HasRetainedOutput reports whether any finished output waits for a client or is being read.
func (h *Host) HasRetainedOutput() bool { return h.store.usedBytes > 0 || h.HasLegacyResult() }

// GetCacheBytes returns the size of the result cache.
func (h *Host) GetCacheBytes() int { return h.store.cache.GetUsedBytes() }
