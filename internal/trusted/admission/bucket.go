package admission

import (
	"slices"
	"time"
)

// maxReordering is how far, at least, an arrival may precede those already decided and still be ordered among them.
const maxReordering = int64(time.Second)

// bucket is a token bucket (the generic cell rate algorithm) that is evaluated in arrival order, although
// the gateways' batches are decided in any order. It holds the recent arrivals that took a token, in a
// gap buffer: a batch ascends, so it moves the gap once over the arrivals that it overlaps. Times are in nanoseconds.
type bucket struct {
	before []grant // ascending; the first stands for all older ones
	after  []int64 // arrivals, descending
	// unordered are granted arrivals that are not yet in the gap buffer: while tokens are plenty,
	// their order does not matter.
	unordered []int64
	// latestFullAt charges every grant in decision order, so it is at least each grant.fullAt.
	latestFullAt int64
}

// grant is an arrival that took a token, and the time at which the bucket is then full again.
type grant struct{ arrival, fullAt int64 }

// takeToken reports whether arrival fits the bucket, given only the arrivals up to it. interval is
// the time of one token. A later arrival that has already taken the same token keeps its result.
func (b *bucket) takeToken(arrival, interval, depth int64) bool {
	fullAt := max(b.latestFullAt, arrival) + interval
	if fullAt-arrival <= interval*depth {
		// Forgetting old grants can only mark more requests as conforming.
		if middle := len(b.unordered) / 2; middle > 0 && b.unordered[middle] < arrival-maxReordering {
			b.unordered = slices.Delete(b.unordered, 0, middle)
		}
		b.unordered, b.latestFullAt = append(b.unordered, arrival), fullAt
		return true
	}
	slices.Sort(b.unordered)
	for _, granted := range b.unordered {
		b.insertGrant(granted, interval, depth)
	}
	b.unordered = b.unordered[:0]
	if !b.insertGrant(arrival, interval, depth) {
		return false
	}
	b.latestFullAt = fullAt
	return true
}

// insertGrant moves the gap to arrival, and grants it a token if there is one.
func (b *bucket) insertGrant(arrival, interval, depth int64) bool {
	for last := len(b.before) - 1; last > 0 && b.before[last].arrival > arrival; last-- {
		b.before, b.after = b.before[:last], append(b.after, b.before[last].arrival)
	}
	for last := len(b.after) - 1; last >= 0 && b.after[last] <= arrival; last-- {
		b.appendGrant(b.after[last], interval, depth)
		b.after = b.after[:last]
	}
	if middle := len(b.before) / 2; middle > 0 && b.before[middle].arrival < arrival-maxReordering {
		b.before = slices.Delete(b.before, 0, middle)
	}
	return b.appendGrant(arrival, interval, depth)
}

func (b *bucket) appendGrant(arrival, interval, depth int64) bool {
	if len(b.before) == 0 {
		b.before = append(b.before, grant{})
	}
	fullAt := max(b.before[len(b.before)-1].fullAt, arrival) + interval
	if fullAt-arrival > interval*depth {
		return false
	}
	b.before = append(b.before, grant{arrival, fullAt})
	return true
}
