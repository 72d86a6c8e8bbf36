package shardhost

import (
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// InboxLimits are counts of items: batches, and their attempts, reports, watches, releases and queries.
type InboxLimits struct {
	// StepItems bounds the work of one step, and so its delay for other requests.
	StepItems int
	// MaxItems is the backlog past which a batch is dropped and its session reset.
	MaxItems int
}

// DefaultInboxLimits are the limits of a guard process.
var DefaultInboxLimits = InboxLimits{StepItems: 2048, MaxItems: 1 << 20}

// requestPool holds handled requests, whose buffers the next ones reuse.
var requestPool = sync.Pool{New: func() any { return new(shard.Request) }}

// Inbox collects a shard leader's input between steps. It is safe for concurrent use.
type Inbox struct {
	// Ready is signalled when there is input for a step.
	Ready  chan struct{}
	limits InboxLimits

	mutex       sync.Mutex // protects the fields below
	requests    []*shard.Request
	stopReplies []*protocol.StopReply
	itemCount   int
}

// NewInbox returns an empty Inbox.
func NewInbox(limits InboxLimits) *Inbox {
	return &Inbox{Ready: make(chan struct{}, 1), limits: limits}
}

func countItems(r *shard.Request) int {
	return 1 + len(r.Attempts) + len(r.Reports) + len(r.Watches) + len(r.Releases) + len(r.Queries)
}

// AddRequest decodes a copy of payload, and reports whether there was room for it. SignalInput must follow.
func (i *Inbox) AddRequest(now time.Time, via protocol.MemberID, payload []byte) (bool, error) {
	request := requestPool.Get().(*shard.Request)
	if err := request.Decode(via, payload); err != nil {
		return false, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.itemCount > i.limits.MaxItems {
		i.discardSessionLocked(request.Gateway)
		return false, nil
	}
	request.ReceivedAt = now
	i.requests, i.itemCount = append(i.requests, request), i.itemCount+countItems(request)
	return true, nil
}

// discardSessionLocked drops the batches of a gateway whose session is about to be reset. It will state them
// again, and without room for that every gateway's new session would overflow too.
func (i *Inbox) discardSessionLocked(gateway protocol.Incarnation) {
	i.requests = slices.DeleteFunc(i.requests, func(queued *shard.Request) bool {
		if queued.Gateway == gateway {
			i.itemCount -= countItems(queued)
		}
		return queued.Gateway == gateway
	})
}

// DiscardRequests drops all queued requests.
func (i *Inbox) DiscardRequests() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.requests, i.itemCount = nil, 0
}

// SignalInput starts a step, if there is input.
func (i *Inbox) SignalInput() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.requests)+len(i.stopReplies) > 0 {
		notifyChannel(i.Ready)
	}
}

// AddStopReply queues a reply. SignalInput must follow.
func (i *Inbox) AddStopReply(reply *protocol.StopReply) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.stopReplies) < i.limits.MaxItems {
		i.stopReplies = append(i.stopReplies, reply)
	}
}

// TakeStopReplies adds to next the replies that have arrived since TakeInput. They need no preparation, and so
// need not wait for the next step.
func (i *Inbox) TakeStopReplies(next *Step) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	next.stopReplies = append(next.stopReplies, i.stopReplies...)
	clear(i.stopReplies)
	i.stopReplies = i.stopReplies[:0]
}

// TakeInput moves one step's input to next, whose previous requests must no longer be in use.
func (i *Inbox) TakeInput(next *Step) {
	for _, handled := range next.Batch.Requests {
		requestPool.Put(handled)
	}
	next.stopReplies = next.stopReplies[:0]
	i.TakeStopReplies(next)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	count := 0
	for limit := i.itemCount - i.limits.StepItems; count < len(i.requests) && i.itemCount > limit; count++ {
		i.itemCount -= countItems(i.requests[count])
	}
	next.Batch.Requests = append(next.Batch.Requests[:0], i.requests[:count]...)
	next.isPartial = count < len(i.requests)
	if count > 0 {
		next.OldestAt = i.requests[0].ReceivedAt
	}
	remaining := copy(i.requests, i.requests[count:])
	clear(i.requests[remaining:])
	i.requests = i.requests[:remaining]
	if remaining > 0 {
		notifyChannel(i.Ready)
	}
}
