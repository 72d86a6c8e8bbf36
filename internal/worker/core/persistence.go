package core

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
	"github.com/floorguard/floorguard/internal/worker/timerheap"
)

// A result that no client is waiting for is copied to the result store, and stays in memory too. The Host queues the
// operations, and its driver carries them out. A location is the driver's name of a store, or "" for none.
//
// Two shared locations can be names of one store, and a worker may lack the permission to find out. So a result keeps
// its copies in former shared stores until it is fetched or expires.

// LocalLocation is the worker's own store. No other location has its keys.
const LocalLocation = "--data-dir"

const (
	// storeDelay is the silence after a completion without its Ack at which the gateway counts as gone.
	storeDelay = 3 * time.Second
	// maxStoreDelay applies to a gateway that is not silent. Overload delays all its Acks, and must add no writes.
	maxStoreDelay = protocol.DeliveryTimeout
	// objectOverheadBytes is charged for a stored result, so that small ones exhaust no disk's blocks or inodes.
	objectOverheadBytes = 8 << 10
)

// StoredResult is a result and the location that has it, or is to get it.
type StoredResult struct {
	Location string
	Name     resultstore.Name
	Output   resultstore.Output
	// priority selects the writeQueue of a result of TakeWrite.
	priority protocol.Priority
}

type persistence struct {
	location string
	// writes has the outputs with hasPendingWrite that the driver has not taken, and the keys of some that are gone.
	writes   [priorityCount]writeQueue
	removals []StoredResult
	// unstoredCount counts the outputs with hasPendingWrite.
	unstoredCount int
}

func getKey(name resultstore.Name) resultcache.Key {
	return resultcache.Key{Shard: name.Shard, Ticket: name.Ticket}
}

func getName(key resultcache.Key, result *resultcache.Result) resultstore.Name {
	return resultstore.Name{Window: result.Window, Tenant: result.Tenant, Shard: key.Shard, Ticket: key.Ticket}
}

// copyResult returns a value that stays valid.
func copyResult(location string, key resultcache.Key, result *resultcache.Result) StoredResult {
	output := resultstore.Output{Blocks: result.CopyBlocks(), IsStream: result.Stream}
	return StoredResult{Location: location, Name: getName(key, result), Output: output}
}

func (r *StoredResult) toCachedResult(expiry protocol.Time) resultcache.Result {
	last := len(r.Output.Blocks) - 1
	return resultcache.Result{Stream: r.Output.IsStream, Blocks: r.Output.Blocks[:last:last],
		Output: r.Output.Blocks[last], Expiry: expiry, Tenant: r.Name.Tenant, Window: r.Name.Window}
}

// SetResultStore selects the location of new writes, and moves the stored results there.
func (h *Host) SetResultStore(now protocol.Time, location string) {
	if location == h.store.location {
		return
	}
	h.store.location = location
	for _, stored := range h.store.outputs {
		if stored.needsStore {
			h.store.queueWrite(stored)
		}
		if stored.storingJob != nil && (location == "" || location == stored.location) {
			h.reportStoredCompletion(now, stored.storingJob)
		}
	}
}

// GetResultStore returns the location of SetResultStore.
func (h *Host) GetResultStore() string { return h.store.location }

// CountUnstoredResults returns the count of results whose writes are queued or in progress.
func (h *Host) CountUnstoredResults() int { return h.store.unstoredCount }

// queueWrite notes that no client is waiting for an output.
func (s *outputStore) queueWrite(stored *output) {
	if !stored.isUnfetched() {
		return
	}
	stored.needsStore = true
	if s.location != "" && stored.objectBytes == 0 {
		stored.objectBytes = objectOverheadBytes
		s.charge(stored, objectOverheadBytes)
	}
	if s.location != "" && stored.location != s.location && !stored.hasPendingWrite {
		stored.hasPendingWrite = true
		s.unstoredCount++
		s.enqueueWrite(stored)
	}
}

// queueUnacknowledgedWrite stores an output whose Ack is late, or postpones that while its gateway sends other frames.
func (s *outputStore) queueUnacknowledgedWrite(now protocol.Time, stored *output) {
	if session := stored.session; session != nil && !session.isClosed() && stored.uncommittedSince != 0 {
		stored.storeAt = min(session.receivedAt.Add(storeDelay), stored.uncommittedSince.Add(maxStoreDelay))
	}
	if min(stored.storeAt, stored.keepUntil) <= now {
		s.queueWrite(stored)
	}
}

// releaseStoredCopy must precede the removal of an output, and follow its delivery.
func (s *outputStore) releaseStoredCopy(stored *output) {
	if stored.hasPendingWrite {
		s.unstoredCount--
	}
	name := getName(stored.key, &stored.Result)
	for _, location := range stored.formerLocations {
		s.queueRemoval(location, name)
	}
	s.queueRemoval(stored.location, name)
	stored.location, stored.formerLocations, stored.hasPendingWrite = "", nil, false
}

// recordCopy notes that the pending write of an output is durable at location.
func (s *outputStore) recordCopy(stored *output, location string) {
	switch former := stored.location; former {
	case "":
	case LocalLocation:
		s.queueRemoval(former, getName(stored.key, &stored.Result))
	default:
		stored.formerLocations = append(stored.formerLocations, former)
	}
	stored.formerLocations = slices.DeleteFunc(
		stored.formerLocations,
		func(other string) bool { return other == location },
	)
	stored.location, stored.hasPendingWrite = location, false
	s.unstoredCount--
}

func (s *outputStore) queueRemoval(location string, name resultstore.Name) {
	if location != "" {
		s.removals = append(s.removals, StoredResult{Location: location, Name: name})
	}
}

func (s *outputStore) findByName(name resultstore.Name) *output {
	if found := s.outputs[getKey(name)]; found != nil && found.MatchesTicket(name.Tenant, name.Window) {
		return found
	}
	return nil
}

func takeFirst[T any](queue *[]T) (first T, found bool) {
	if len(*queue) == 0 {
		return first, false
	}
	first, *queue = (*queue)[0], (*queue)[1:]
	return first, true
}

// TakeWrite returns the next result to write, unless its priority has too many writes. FinishWrite must follow.
func (h *Host) TakeWrite() (StoredResult, bool) {
	s := &h.store
	for index := range s.writes {
		for queue, priority := &s.writes[index], protocol.Priority(index); queue.canStartWrite(priority); {
			switch stored := s.outputs[queue.popKey()]; {
			case stored == nil || !stored.hasPendingWrite:
			case s.location == "" || s.location == stored.location:
				stored.hasPendingWrite = false
				s.unstoredCount--
			default:
				write := copyResult(s.location, stored.key, &stored.Result)
				write.priority = priority
				queue.activeCost += write.getWriteCost()
				return write, true
			}
		}
	}
	return StoredResult{}, false
}

// FinishWrite reports the end of a write. One that is not durable is queued again.
func (h *Host) FinishWrite(now protocol.Time, written StoredResult, isDurable bool) {
	s, stored := &h.store, h.store.findByName(written.Name)
	s.writes[written.priority].activeCost -= written.getWriteCost()
	switch {
	case stored == nil || !stored.hasPendingWrite:
		s.queueRemoval(written.Location, written.Name)
	case !isDurable:
		s.enqueueWrite(stored)
	default:
		s.recordCopy(stored, written.Location)
		s.queueWrite(stored) // The location may have changed meanwhile.
		if stored.storingJob != nil && !stored.hasPendingWrite {
			h.reportStoredCompletion(now, stored.storingJob)
		}
	}
}

// TakeRemoval returns the Location and Name of the next object to remove.
func (h *Host) TakeRemoval() (StoredResult, bool) {
	s := &h.store
	for removal, found := takeFirst(&s.removals); found; removal, found = takeFirst(&s.removals) {
		stored := s.findByName(removal.Name)
		if stored == nil || !stored.isUnfetched() ||
			removal.Location == LocalLocation && stored.location != LocalLocation && s.location != LocalLocation {
			return removal, true
		}
	}
	return StoredResult{}, false
}

// HasQueuedRemoval reports whether TakeRemoval may return an object.
func (h *Host) HasQueuedRemoval() bool { return len(h.store.removals) > 0 }

// RestoreResult adds an unfetched result of an earlier process, whose retention restarts. A result with the same key
// is replaced only if its Window is earlier: a restore has then lost its ticket.
func (h *Host) RestoreResult(now protocol.Time, saved StoredResult) {
	s, key := &h.store, getKey(saved.Name)
	if existing := s.outputs[key]; existing != nil {
		if existing.Window >= saved.Name.Window || existing.job != nil || existing.storingJob != nil {
			return
		}
		s.remove(existing)
	}
	result := saved.toCachedResult(0)
	restored := s.addCopy(key, &result)
	restored.isRestored, restored.location = true, saved.Location
	if restored.Stream { // The store does not record where its generated content begins.
		restored.contentEnd = 1
	}
	s.retain(restored)
	s.queueWrite(restored)
	s.startRetention(now, restored, h.limits.ResultRetention)
}

// RestoreFetchedResult adds a result of an earlier process to the cache.
func (h *Host) RestoreFetchedResult(now protocol.Time, saved StoredResult) {
	result := saved.toCachedResult(now.Add(h.limits.ResultRetention))
	h.store.cache.Put(now, getKey(saved.Name), &result)
}

// ListUnfetchedResults returns the completions that no client has received, in no order.
func (h *Host) ListUnfetchedResults() (results []StoredResult) {
	for key, stored := range h.store.outputs {
		if stored.isUnfetched() && stored.storingJob == nil {
			results = append(results, copyResult(stored.location, key, &stored.Result))
		}
	}
	return results
}

// ListFetchedResults returns the responses in the cache, in the order for RestoreFetchedResult. A gateway has written
// each, but its client may not have received it.
func (h *Host) ListFetchedResults(now protocol.Time) (results []StoredResult) {
	h.store.cache.VisitResults(now, func(key resultcache.Key, result resultcache.Result) {
		if result.Outcome.Cause == protocol.CodeNone || result.Outcome.BackendStatus != 0 {
			results = append(results, copyResult("", key, &result))
		}
	})
	return results
}

// CloseSession is Session.Close, and stores the results that wait for the session's Acks.
func (h *Host) CloseSession(session *Session) {
	session.Close()
	for _, timer := range h.store.expiries.AppendExpired(nil, timerheap.Never) {
		if timer.Owner.session == session {
			h.store.queueWrite(timer.Owner)
		}
	}
}
