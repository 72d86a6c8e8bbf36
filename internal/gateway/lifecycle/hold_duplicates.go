package lifecycle

import (
	"container/list"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// maxDuplicateHolds limits one gateway's holds of an open ticket by duplicates. They use no floor, and the leader and
// the worker scan a ticket's holders for each one of them. Further duplicates are suspended: they wait in the gateway,
// unknown to both, and each resumes its hold when an earlier one ends.
const maxDuplicateHolds = 1024

type ticketKey struct {
	shard  protocol.ShardID
	ticket protocol.DecisionID
}

// duplicateHolds describes the duplicates of one ticket.
type duplicateHolds struct {
	key ticketKey
	// count of them hold the ticket, and attendedCount of those have a client that waits.
	count, attendedCount int
	// suspended has the other *Request values, oldest first. It is empty unless attendedCount is positive.
	suspended list.List
	// detached, unless nil, keeps the ticket running in place of every duplicate without a client.
	detached *Request
}

// duplicateEntry is the zero value unless the request has a ticket that another one created.
type duplicateEntry struct {
	holds      *duplicateHolds
	suspension *list.Element // in holds.suspended, or nil
	isAttended bool          // counted in holds.attendedCount
}

// isSuspended reports whether the request has given up its hold for now.
func isSuspended(request *Request) bool { return request.hold.duplicate.suspension != nil }

// duplicateTable has the tickets that have duplicates.
type duplicateTable map[ticketKey]*duplicateHolds

// add registers a duplicate of an open ticket, and suspends it if it exceeds maxDuplicateHolds.
func (t duplicateTable) add(request *Request) {
	key := ticketKey{request.Shard, request.Status.Decision}
	holds := t[key]
	if holds == nil {
		holds = &duplicateHolds{key: key}
		t[key] = holds
	}
	request.hold.duplicate.holds = holds
	if holds.count < maxDuplicateHolds || holds.attendedCount == 0 || isDetached(request) {
		holds.countHold(request)
		return
	}
	sendRelease(request, protocol.Release{})
	request.hold.duplicate.suspension = holds.suspended.PushBack(request)
}

// remove takes a request that finishes.
func (t duplicateTable) remove(request *Request) {
	entry := request.hold.duplicate
	holds := entry.holds
	request.hold.duplicate = duplicateEntry{}
	switch {
	case holds == nil:
	case entry.suspension != nil:
		holds.suspended.Remove(entry.suspension)
	default:
		if holds.detached == request {
			holds.detached = nil
		}
		holds.count--
		holds.endAttendance(&entry)
		if holds.count == 0 {
			delete(t, holds.key)
		}
	}
}

func isDetached(request *Request) bool { return request.Async || request.client.isAbandoned() }

func (h *duplicateHolds) countHold(request *Request) {
	h.count++
	if request.hold.duplicate.isAttended = !isDetached(request); request.hold.duplicate.isAttended {
		h.attendedCount++
	}
}

// endAttendance takes a holder that ends or loses its client, and resumes the duplicates that now fit. One always
// holds the ticket for the suspended ones, or the leader would cancel it.
func (h *duplicateHolds) endAttendance(entry *duplicateEntry) {
	if entry.isAttended {
		entry.isAttended = false
		h.attendedCount--
	}
	for h.suspended.Len() > 0 && (h.count < maxDuplicateHolds || h.attendedCount == 0) {
		h.resume(h.suspended.Front().Value.(*Request))
	}
}

// resume restates the hold of a suspended duplicate. The leader answers with the ticket's state, also if it has closed.
func (h *duplicateHolds) resume(request *Request) {
	h.suspended.Remove(request.hold.duplicate.suspension)
	request.hold.duplicate.suspension, request.hold.statedGeneration = nil, 0
	h.countHold(request)
	request.owner.session.withdrawRelease(request.Attempt.Handle) // A batch's Watches precede its Releases.
	ensureWatched(request)
}

// detachDuplicate takes a holding request whose client has left. It must precede the report of that.
func detachDuplicate(request *Request) {
	switch entry := &request.hold.duplicate; {
	case entry.suspension != nil:
		entry.holds.resume(request)
	case entry.holds != nil:
		entry.holds.endAttendance(entry)
	}
}

// isRedundantDuplicate reports whether the request has no client, and duplicateHolds.detached already keeps its ticket
// running. It may make the request that one.
func isRedundantDuplicate(request *Request) bool {
	holds := request.hold.duplicate.holds
	if holds == nil || !isDetached(request) || request.client.isStopped() || request.Delivery.HasDeliveredContent {
		return false
	}
	if holds.detached == nil {
		holds.detached = request
	}
	return holds.detached != request
}
