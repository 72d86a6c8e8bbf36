// Package eventqueue orders values by time, and those with equal times by insertion.
package eventqueue

type event[T any] struct {
	at       int64
	sequence uint64
	value    T
}

func (e *event[T]) isBefore(other *event[T]) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// Queue is a binary heap; container/heap would allocate for each value. The zero value is empty.
type Queue[Time ~int64, T any] struct {
	events   []event[T]
	sequence uint64
}

// Push adds a value that is due at the given time.
func (q *Queue[Time, T]) Push(at Time, value T) {
	q.sequence++
	added := event[T]{int64(at), q.sequence, value}
	events := append(q.events, added)
	index := len(events) - 1
	for ; index > 0 && added.isBefore(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index], q.events = added, events
}

// IsDue reports whether the first value's time is at most now.
func (q *Queue[Time, T]) IsDue(now Time) bool {
	return len(q.events) > 0 && q.events[0].at <= int64(now)
}

// Pop removes the first value. The queue must not be empty.
func (q *Queue[Time, T]) Pop() (Time, T) {
	events, last := q.events, len(q.events)-1
	first := events[0]
	moved := events[last]
	index := 0
	for child := 1; child < last; child = 2*index + 1 {
		if child+1 < last && events[child+1].isBefore(&events[child]) {
			child++
		}
		if !events[child].isBefore(&moved) {
			break
		}
		events[index], index = events[child], child
	}
	events[index] = moved
	events[last] = event[T]{}
	q.events = events[:last]
	return Time(first.at), first.value
}
