package guard

import (
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/protocol"
)

const (
	// maxStepItems bounds the work of one step, and so its delay for other requests.
	maxStepItems = 4096
	// backlogItems is the backlog past which the leader sheds best-effort requests.
	backlogItems = 8 * maxStepItems
	// maxInboxItems is the backlog past which a batch is dropped and its session reset.
	maxInboxItems = 1 << 20
)

// inbox collects a shard leader's input between steps.
type inbox struct {
	ready chan struct{}

	mutex       sync.Mutex // protects the fields below
	requests    []*shard.Request
	stopReplies []*protocol.StopReply
	itemCount   int
	oldestAt    time.Time // when the first of requests arrived, or earlier
}

func countItems(request *shard.Request) int {
	return 1 + len(request.Attempts) + len(request.Reports) + len(request.Watches) + len(request.Releases) + len(request.Queries)
}

func (i *inbox) addRequest(request *shard.Request) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.itemCount > maxInboxItems {
		return false
	}
	if len(i.requests) == 0 {
		i.oldestAt = time.Now()
	}
	i.requests, i.itemCount = append(i.requests, request), i.itemCount+countItems(request)
	signal(i.ready)
	return true
}

func (i *inbox) addStopReply(reply *protocol.StopReply) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.stopReplies) < maxInboxItems {
		i.stopReplies = append(i.stopReplies, reply)
	}
	signal(i.ready)
}

// stepInput is the input of one step.
type stepInput struct {
	requests    []*shard.Request
	stopReplies []*protocol.StopReply
	oldestAt    time.Time
	backlog     int // the items left in the inbox
}

// take removes one step's input, and reuses buffer for its requests.
func (i *inbox) take(buffer []*shard.Request) stepInput {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	count := 0
	for limit := i.itemCount - maxStepItems; count < len(i.requests) && i.itemCount > limit; count++ {
		i.itemCount -= countItems(i.requests[count])
	}
	input := stepInput{append(buffer[:0], i.requests[:count]...), i.stopReplies, i.oldestAt, i.itemCount}
	remaining := copy(i.requests, i.requests[count:])
	clear(i.requests[remaining:])
	if i.requests = i.requests[:remaining]; remaining > 0 {
		signal(i.ready)
	}
	i.stopReplies = nil
	return input
}
