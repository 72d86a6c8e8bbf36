package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// maxDuplicateHolds limits one gateway's duplicates of an open ticket. They use no floor, and the leader and the
// worker scan a ticket's holders for each one of them.
const maxDuplicateHolds = 1024

type ticketKey struct {
	shard  protocol.ShardID
	ticket protocol.DecisionID
}

// duplicateHolds describes the duplicates that hold one ticket.
type duplicateHolds struct {
	key   ticketKey
	count int
	// detached, unless nil, keeps the ticket running in place of every duplicate without a client.
	detached *Request
}

// duplicateTable has the tickets that duplicates hold.
type duplicateTable map[ticketKey]*duplicateHolds

// add registers a duplicate of an open ticket.
func (t duplicateTable) add(request *Request) {
	key := ticketKey{request.Shard, request.Status.Decision}
	if t[key] == nil {
		t[key] = &duplicateHolds{key: key}
	}
	request.hold.duplicates = t[key]
	request.hold.duplicates.count++
}

func (t duplicateTable) remove(request *Request) {
	holds := request.hold.duplicates
	if holds == nil {
		return
	}
	request.hold.duplicates = nil
	if holds.detached == request {
		holds.detached = nil
	}
	if holds.count--; holds.count == 0 {
		delete(t, holds.key)
	}
}

// isExcessDuplicate reports whether the request exceeds maxDuplicateHolds, or equals duplicateHolds.detached.
// It may make the request that one.
func isExcessDuplicate(request *Request) bool {
	holds := request.hold.duplicates
	if holds == nil || request.client.isStopped() || request.Delivery.HasDeliveredContent || holds.detached == request {
		return false
	}
	isDetached := request.Async || request.client.isAbandoned()
	if isDetached && holds.detached == nil {
		holds.detached = request
		return false
	}
	return isDetached || holds.count > maxDuplicateHolds
}
