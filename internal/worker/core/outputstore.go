package core

import (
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
	// overdueLimitDivisor sets the fraction of Limits.MaxUnfetchedBytes above which results past their retention go.
	overdueLimitDivisor  = 16
	maxPrefetchedOutputs = 16
	maxFreeOutputs       = 4096
)

// outputStore keeps each completion's output until it is fetched, and then moves it to the cache. It bounds its memory
// by refusing the jobs of tenants that use too much of it, and evicts no result within its retention.
type outputStore struct {
	persistence
	loadTable
	maxBytes int
	// maxOverdueBytes is the usedBytes up to which results stay past their retention.
	maxOverdueBytes int
	// overdue has those results, by the start of their windows.
	overdue timerheap.Heap[output]
	// restartedRetention is how long an output is kept after a reader was interrupted.
	restartedRetention time.Duration
	outputs            map[resultcache.Key]*output
	expiries           timerheap.Heap[output]
	cache              *resultcache.Cache
	// bestEffortBytes divides usedBytes by the kinds of the jobs.
	bestEffortBytes [bestEffortKindCount]int
	// usedBytes is the sum of tenantBytes, which count the outputs whose jobs have ended.
	usedBytes   int
	tenantBytes map[protocol.TenantID]int
	// awaitedBytes is the part of tenantBytes that the jobs of isAwaitedAssured produced. awaitedTotalBytes sums each
	// tenant's up to its minimum, so that one large result does not take the room of the others.
	awaitedBytes      map[protocol.TenantID]int
	awaitedTotalBytes int
	free              []*output
	// extension is the sum of the durations of Host.ExtendRetention.
	extension time.Duration
	// cached holds the last result of find that came from the cache.
	cached output
	// readBuffer is for resultcache.Result.ReadRange.
	readBuffer []byte
}

func newOutputStore(limits Limits) outputStore {
	maxOverdueBytes := limits.MaxUnfetchedBytes / overdueLimitDivisor
	if limits.ResultRetention == 0 {
		maxOverdueBytes = 0
	}
	return outputStore{
		loadTable:          newLoadTable(),
		maxOverdueBytes:    maxOverdueBytes,
		maxBytes:           limits.MaxUnfetchedBytes,
		restartedRetention: max(limits.ResultRetention, readTimeout),
		outputs:            map[resultcache.Key]*output{},
		cache:              resultcache.New(limits.ResultCacheBytes),
		tenantBytes:        map[protocol.TenantID]int{},
		awaitedBytes:       map[protocol.TenantID]int{},
	}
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
	added.timer.Owner, added.overdueTimer.Owner = added, added
	s.outputs[key] = added
	return added
}

// retain charges a finished output to its tenant.
func (s *outputStore) retain(finished *output) {
	finished.job = nil
	s.charge(finished, finished.GetLength()+outputOverheadBytes)
}

// startRetention keeps a retained output for duration, or until it is fetched.
func (s *outputStore) startRetention(now protocol.Time, finished *output, duration time.Duration) {
	finished.Expiry, finished.appliedExtension = now.Add(duration), s.extension
	finished.storeAt = now.Add(storeDelay)
	deadline := finished.Expiry
	if finished.Stream ||
		finished.GetLength() > maxPushBytes { // A gateway may have to read it, even with a short retention.
		deadline = max(deadline, now.Add(readTimeout))
	}
	s.scheduleCheck(finished, deadline)
}

// scheduleCheck keeps an output at least until deadline.
func (s *outputStore) scheduleCheck(stored *output, deadline protocol.Time) {
	stored.keepUntil = deadline
	if !stored.needsStore && !stored.isFetched {
		deadline = min(deadline, stored.storeAt)
	}
	s.overdue.Cancel(&stored.overdueTimer)
	s.expiries.Schedule(&stored.timer, deadline)
}

func (s *outputStore) charge(finished *output, byteCount int) {
	s.bestEffortBytes[finished.bestEffortKind] += byteCount
	s.usedBytes += byteCount
	s.tenantBytes[finished.Tenant] += byteCount
	if finished.isAwaited {
		previous, minimum := s.awaitedBytes[finished.Tenant], s.maxBytes/awaitedMinimumDivisor
		s.awaitedBytes[finished.Tenant] += byteCount
		s.awaitedTotalBytes += min(previous+byteCount, minimum) - min(previous, minimum)
	}
}

func (s *outputStore) remove(removed *output) {
	if removed.job == nil {
		s.charge(removed, -removed.GetLength()-outputOverheadBytes-removed.objectBytes)
		s.expiries.Cancel(&removed.timer)
		s.overdue.Cancel(&removed.overdueTimer)
		s.releaseStoredCopy(removed)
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
	found := s.find(now, read.Tenant, read.Window, resultcache.Key{Shard: read.Shard, Ticket: read.Ticket})
	if found == &s.cached && (found.GetLength() > protocol.OutputBlockBytes || found.Stream && read.MaxBytes != 0) {
		found = s.addCopy(found.key, &found.Result)
		found.isFetched = true
		s.retain(found)
	}
	if found == nil || found == &s.cached {
		return found
	}
	found.recordReader(reader{recipient: read.Recipient, session: session}, read.IsFirst)
	found.lastReadAt = now
	if found.job == nil && found.storingJob == nil {
		s.scheduleCheck(found, found.getReadDeadline())
	}
	return found
}

func (o *output) getReadDeadline() protocol.Time {
	if o.isFetched {
		return o.lastReadAt.Add(readTimeout)
	}
	return max(o.Expiry, o.lastReadAt.Add(readTimeout))
}

func (s *outputStore) addCopy(key resultcache.Key, result *resultcache.Result) *output {
	added := s.add(key, result.Tenant, result.Window)
	buffer := added.Output
	added.Result = *result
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
	if stored.job != nil || stored.storingJob != nil {
		return
	}
	if ack.IsCommitted {
		stored.uncommittedSince = 0
	}
	if ack.IsFetched && !stored.isFetched {
		s.applyExtension(stored)
		stored.isFetched = true
		s.cache.Put(now, stored.key, &stored.Result)
		s.releaseStoredCopy(stored)
	}
	switch {
	case !stored.isFetched && (ack.HasDeliveredContent || ack.IsContentLost): // It is not the request's last Ack.
	case !stored.isFetched:
		s.queueWrite(stored)
		if ack.HasRead {
			s.startRetention(now, stored, s.restartedRetention)
		}
	case len(stored.readers) == 0:
		s.remove(stored)
	default:
		s.scheduleCheck(stored, stored.getReadDeadline())
	}
}

// ExtendRetention keeps unfetched results for longer by duration, a time in which clients could not fetch them.
func (h *Host) ExtendRetention(duration time.Duration) { h.store.extension += duration }

// IsShortOfRoom reports whether results are removed at the end of their retention.
func (h *Host) IsShortOfRoom() bool { return h.store.usedBytes > h.store.maxOverdueBytes }

func (s *outputStore) applyExtension(stored *output) {
	if stored.isUnfetched() {
		stored.Expiry = stored.Expiry.Add(s.extension - stored.appliedExtension)
		stored.appliedExtension = s.extension
	}
}

// removeExpired also removes the overdue results whose windows precede oldest.
func (s *outputStore) removeExpired(now protocol.Time, oldest protocol.Window) {
	for expired := s.expiries.PopExpired(now); expired != nil; expired = s.expiries.PopExpired(now) {
		s.applyExtension(expired)
		s.queueUnacknowledgedWrite(now, expired)
		switch {
		case expired.keepUntil > now:
			s.scheduleCheck(expired, expired.keepUntil)
		case expired.hasActiveReader(now):
			s.scheduleCheck(expired, now.Add(readTimeout))
		case expired.isFetched:
			s.remove(expired)
		case expired.markInterruptedReaders():
			s.startRetention(now, expired, s.restartedRetention)
		case expired.Expiry > now:
			s.scheduleCheck(expired, max(expired.Expiry, now.Add(minExtensionInterval)))
		default:
			s.overdue.Schedule(&expired.overdueTimer, expired.Window.Start())
		}
	}
	s.removeOverdue(oldest)
	s.cached = output{}
	s.cache.Evict(now)
}

func (s *outputStore) removeOverdue(oldest protocol.Window) {
	for next := s.overdue.GetNextDeadline(); next < oldest.Start() ||
		next != timerheap.Never && s.usedBytes > s.maxOverdueBytes; next = s.overdue.GetNextDeadline() {
		s.remove(s.overdue.PopExpired(next))
	}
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

func (s *outputStore) containsOutput(matches func(*output) bool) bool {
	for _, stored := range s.outputs {
		if matches(stored) {
			return true
		}
	}
	return false
}

// HasActiveReader reports whether a gateway is in the middle of an output.
func (h *Host) HasActiveReader(now protocol.Time) bool {
	return h.store.containsOutput(func(stored *output) bool { return stored.hasActiveReader(now) })
}

// HasActiveReaderOfUnstoredOutput is HasActiveReader for the outputs that are in no store.
func (h *Host) HasActiveReaderOfUnstoredOutput(now protocol.Time) bool {
	return h.store.containsOutput(
		func(stored *output) bool { return stored.location == "" && stored.hasActiveReader(now) },
	)
}

func (o *output) hasActiveReader(now protocol.Time) bool {
	return slices.ContainsFunc(o.readers, func(current reader) bool {
		if current.session.isClosed() { // Its Ack may be lost, or its gateway dead.
			return now < o.lastReadAt.Add(resumeTimeout)
		}
		return now < o.lastReadAt.Add(protocol.MaxReadInterval+readTimeout)
	})
}

// HasResultWithinRetention reports whether any unfetched result is not overdue.
func (h *Host) HasResultWithinRetention() bool {
	return h.store.containsOutput(func(stored *output) bool { return stored.isUnfetched() && stored.timer.IsScheduled() })
}

// HasUnconfirmedCompletion reports whether a job completed after getStart of its shard, and no gateway has confirmed
// its commit.
func (h *Host) HasUnconfirmedCompletion(getStart func(protocol.ShardID) protocol.Time) bool {
	return h.store.containsOutput(func(stored *output) bool {
		return stored.isUnfetched() && stored.uncommittedSince > getStart(stored.key.Shard)
	})
}

func (o *output) isUnfetched() bool { return o.job == nil && !o.isFetched }

// GetUnfetchedBytes returns the size of the results that wait for a client.
func (h *Host) GetUnfetchedBytes() int { return h.store.usedBytes }

// GetCacheBytes returns the size of the result cache.
func (h *Host) GetCacheBytes() int { return h.store.cache.GetUsedBytes() }
