// Package timerheap is a deterministic priority queue of deadlines, which lets
// one runtime timer serve any number of jobs.
package timerheap

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Never is later than every deadline.
const Never protocol.Time = math.MaxInt64

// arity is the count of a node's children. Four entries fill one cache line.
const arity = 4

// Timer is embedded in its Owner and must not be copied while it is scheduled.
type Timer[T any] struct {
	Owner    *T
	position int // heap index plus 1; 0 when not scheduled
}

// IsScheduled reports whether the timer is in a Heap.
func (t *Timer[T]) IsScheduled() bool { return t.position != 0 }

type entry[T any] struct {
	deadline protocol.Time
	timer    *Timer[T]
}

// Heap orders timers by deadline. The zero value is empty.
type Heap[T any] struct{ entries []entry[T] }

// Schedule sets or moves the deadline of timer.
func (h *Heap[T]) Schedule(timer *Timer[T], deadline protocol.Time) {
	if timer.position == 0 {
		h.entries = append(h.entries, entry[T]{})
		timer.position = len(h.entries)
	}
	h.insertEntry(timer.position-1, entry[T]{deadline, timer})
}

// Cancel removes timer if it is scheduled.
func (h *Heap[T]) Cancel(timer *Timer[T]) {
	if timer.position == 0 {
		return
	}
	index, last := timer.position-1, len(h.entries)-1
	moved := h.entries[last]
	h.entries[last] = entry[T]{}
	h.entries = h.entries[:last]
	timer.position = 0
	if index < last {
		h.insertEntry(index, moved)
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
	timer := h.entries[0].timer
	h.Cancel(timer)
	return timer.Owner
}

// AppendExpired appends the timers with a deadline at or before now, in no order. It reads none of them.
func (h *Heap[T]) AppendExpired(timers []*Timer[T], now protocol.Time) []*Timer[T] {
	return h.appendSubtree(timers, 0, now)
}

func (h *Heap[T]) appendSubtree(timers []*Timer[T], root int, now protocol.Time) []*Timer[T] {
	if root < len(h.entries) && h.entries[root].deadline <= now {
		timers = append(timers, h.entries[root].timer)
		for child := range arity {
			timers = h.appendSubtree(timers, arity*root+1+child, now)
		}
	}
	return timers
}

// insertEntry moves the vacancy at index up or down until inserted fits there.
func (h *Heap[T]) insertEntry(index int, inserted entry[T]) {
	for index > 0 && inserted.deadline < h.entries[(index-1)/arity].deadline {
		h.setEntry(index, h.entries[(index-1)/arity])
		index = (index - 1) / arity
	}
	for first := arity*index + 1; first < len(h.entries); first = arity*index + 1 {
		earliest := first
		for child := first + 1; child < min(first+arity, len(h.entries)); child++ {
			if h.entries[child].deadline < h.entries[earliest].deadline {
				earliest = child
			}
		}
		if h.entries[earliest].deadline >= inserted.deadline {
			break
		}
		h.setEntry(index, h.entries[earliest])
		index = earliest
	}
	h.setEntry(index, inserted)
}

func (h *Heap[T]) setEntry(index int, value entry[T]) {
	h.entries[index], value.timer.position = value, index+1
}
