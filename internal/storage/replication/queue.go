package replication

import (
	"context"
	"sync"
)

// queue passes items to one consumer, in batches, without ever blocking a producer. The protocol's
// flow control bounds its length.
type queue[T any] struct {
	mutex  sync.Mutex
	items  []T
	signal chan struct{}
}

func newQueue[T any]() queue[T] { return queue[T]{signal: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

func (q *queue[T]) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}

// drain appends all queued items to batch.
func (q *queue[T]) drain(batch *[]T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	*batch = append(*batch, q.items...)
	clear(q.items)
	q.items = q.items[:0]
}

// receive replaces the contents of batch with at least one item. It reports false, with batch
// empty, once ctx is cancelled.
func (q *queue[T]) receive(ctx context.Context, batch *[]T) bool {
	clear(*batch)
	*batch = (*batch)[:0]
	for len(*batch) == 0 && ctx.Err() == nil {
		select {
		case <-q.signal:
			q.drain(batch)
		case <-ctx.Done():
		}
	}
	return len(*batch) > 0
}
