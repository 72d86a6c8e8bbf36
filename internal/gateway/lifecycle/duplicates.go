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

// addDuplicate registers a duplicate of an open ticket.
func (m *Machine) addDuplicate(request *Request) {
	key := ticketKey{request.Shard, request.Status.Decision}
	if m.duplicates[key] == nil {
		m.duplicates[key] = &duplicateHolds{key: key}
	}
	request.duplicates = m.duplicates[key]
	request.duplicates.count++
}

func (m *Machine) removeDuplicate(request *Request) {
	holds := request.duplicates
	if holds == nil {
		return
	}
	request.duplicates = nil
	if holds.detached == request {
		holds.detached = nil
	}
	if holds.count--; holds.count == 0 {
		delete(m.duplicates, holds.key)
	}
}

// releaseExcessDuplicate ends a duplicate that exceeds maxDuplicateHolds, or that equals duplicateHolds.detached.
func (m *Machine) releaseExcessDuplicate(request *Request) (isReleased bool) {
	holds := request.duplicates
	if holds == nil || request.stop != protocol.StopNone || request.HasDeliveredContent || holds.detached == request {
		return false
	}
	isDetached := request.Async || request.abandoned
	if isDetached && holds.detached == nil {
		holds.detached = request
		return false
	}
	isReleased = isDetached || holds.count > maxDuplicateHolds
	if isReleased {
		m.releaseAndFail(request)
	}
	return isReleased
}
