package guard

import (
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// maxStepItems bounds the work of one step, and so its delay for other requests.
	maxStepItems = 8192
	// backlogItems is the backlog past which the leader is congested.
	backlogItems = 4 * maxStepItems
	// maxInboxItems is the backlog past which a batch is dropped and its session reset.
	maxInboxItems = 1 << 20
)

// requestPool holds handled requests, whose buffers the next ones reuse.
var requestPool = sync.Pool{New: func() any { return new(shard.Request) }}

// inbox collects a shard leader's input between steps.
type inbox struct {
	ready chan struct{}

	mutex       sync.Mutex // protects the fields below
	requests    []*shard.Request
	stopReplies []*protocol.StopReply
	itemCount   int
}

func countItems(request *shard.Request) int {
	return 1 + len(
		request.Attempts,
	) + len(
		request.Reports,
	) + len(
		request.Watches,
	) + len(
		request.Releases,
	) + len(
		request.Queries,
	)
}

// addRequest decodes a copy of payload, and reports whether there was room for it. signalInput must follow.
func (i *inbox) addRequest(via protocol.MemberID, payload []byte) (bool, error) {
	request := requestPool.Get().(*shard.Request)
	if err := request.Decode(via, payload); err != nil {
		return false, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.itemCount > maxInboxItems {
		i.discardSessionLocked(request.Gateway)
		return false, nil
	}
	request.ReceivedAt = time.Now()
	i.requests, i.itemCount = append(i.requests, request), i.itemCount+countItems(request)
	return true, nil
}

// discardSessionLocked drops the batches of a gateway whose session is about to be reset. It will state them
// again, and without room for that every gateway's new session would overflow too.
func (i *inbox) discardSessionLocked(gateway protocol.Incarnation) {
	i.requests = slices.DeleteFunc(i.requests, func(queued *shard.Request) bool {
		if queued.Gateway == gateway {
			i.itemCount -= countItems(queued)
		}
		return queued.Gateway == gateway
	})
}

func (i *inbox) discardRequests() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.requests, i.itemCount = nil, 0
}

// signalInput starts a step, if there are requests.
func (i *inbox) signalInput() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.requests) > 0 {
		signal(i.ready)
	}
}

func (i *inbox) addStopReply(reply *protocol.StopReply) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.stopReplies) < maxInboxItems {
		i.stopReplies = append(i.stopReplies, reply)
	}
	signal(i.ready)
}

// take moves one step's input to next, whose previous requests must no longer be in use.
func (i *inbox) take(next *step) {
	for _, handled := range next.batch.Requests {
		requestPool.Put(handled)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	count := 0
	for limit := i.itemCount - maxStepItems; count < len(i.requests) && i.itemCount > limit; count++ {
		i.itemCount -= countItems(i.requests[count])
	}
	next.batch.Requests = append(next.batch.Requests[:0], i.requests[:count]...)
	next.stopReplies, next.backlog = i.stopReplies, i.itemCount
	if count > 0 {
		next.oldestAt = i.requests[0].ReceivedAt
	}
	remaining := copy(i.requests, i.requests[count:])
	clear(i.requests[remaining:])
	i.requests = i.requests[:remaining]
	if remaining > 0 {
		signal(i.ready)
	}
	i.stopReplies = nil
}
