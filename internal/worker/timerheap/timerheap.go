// Package timerheap is a deterministic priority queue of deadlines, which lets
// one runtime timer serve any number of jobs.
package timerheap

import (
	"container/heap"
	"math"

	"github.com/floorguard/floorguard/internal/protocol"
)

// Never is later than every deadline.
const Never protocol.Time = math.MaxInt64

// Timer is embedded in its Owner and must not be copied while it is scheduled.
type Timer[T any] struct {
	Owner    *T
	position int // heap index plus 1; 0 when not scheduled
}

type entry[T any] struct {
	deadline protocol.Time
	timer    *Timer[T]
}

// Heap orders timers by deadline. The zero value is empty.
type Heap[T any] struct{ entries entries[T] }

// Schedule sets or moves the deadline of timer.
func (h *Heap[T]) Schedule(timer *Timer[T], deadline protocol.Time) {
	if timer.position == 0 {
		// Appending here avoids the allocation of heap.Push's interface argument.
		h.entries = append(h.entries, entry[T]{timer: timer})
		timer.position = len(h.entries)
	}
	h.entries[timer.position-1].deadline = deadline
	heap.Fix(&h.entries, timer.position-1)
}

// Cancel removes timer if it is scheduled.
func (h *Heap[T]) Cancel(timer *Timer[T]) {
	if timer.position != 0 {
		heap.Remove(&h.entries, timer.position-1)
	}
}

// GetNextDeadline returns the earliest deadline, or Never.
func (h *Heap[T]) GetNextDeadline() protocol.Time {
	if len(h.entries) == 0 {
		return Never
	}
	return h.entries[0].deadline
}

// PopExpired removes the earliest timer with a deadline at or before now and returns its owner, or nil.
func (h *Heap[T]) PopExpired(now protocol.Time) *T {
	if h.GetNextDeadline() > now {
		return nil
	}
	return heap.Pop(&h.entries).(*T)
}

// entries implements heap.Interface.
type entries[T any] []entry[T]

func (e *entries[T]) Len() int           { return len(*e) }
func (e *entries[T]) Less(i, j int) bool { return (*e)[i].deadline < (*e)[j].deadline }
func (e *entries[T]) Push(any)           { panic("timerheap: Schedule appends entries directly") }

func (e *entries[T]) Swap(i, j int) {
	list := *e
	list[i], list[j] = list[j], list[i]
	list[i].timer.position, list[j].timer.position = i+1, j+1
}

func (e *entries[T]) Pop() any {
	last := len(*e) - 1
	timer := (*e)[last].timer
	(*e)[last], timer.position = entry[T]{}, 0
	*e = (*e)[:last]
	return timer.Owner
}
