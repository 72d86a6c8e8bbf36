package guardlink

import (
	"slices"
	"time"
)

// In a cluster of several cells, a worker prefers a few guards. During an outage it also searches the others, in case
// it can reach only those: with one connection at a time, and ever more slowly.
const (
	// minSearchInterval leaves the time to dial the preferred guards first. Each handshake doubles the interval.
	minSearchInterval = 4 * dialInterval
	maxSearchInterval = 30 * time.Second
	// A worker that another guard answers dials a preferred one after minMoveInterval, which each attempt doubles.
	minMoveInterval = 2 * time.Second
	maxMoveInterval = time.Minute
)

type preference struct {
	// preferred is empty if all guards are equal.
	preferred rotation
	// answeredIndex is the guard of the last answer, and moveIndex that of the last beginMove. Each may be -1.
	answeredIndex, moveIndex                 int
	searchedAt, nextSearchAt, searchInterval time.Duration
	nextMoveAt, moveInterval                 time.Duration
}

// SetPreferredGuards limits the usual dials to indexes, which it retains, starting at position first. Each index is
// that of a configured or discovered guard. An empty list removes the limit.
func (s *Selector[C]) SetPreferredGuards(now time.Duration, indexes []int, first int) {
	if !slices.Equal(indexes, s.preferred.indexes) { // Each connection repeats the list.
		s.preferred = rotation{indexes: indexes, next: first}
		s.nextMoveAt, s.moveInterval = now+minMoveInterval, minMoveInterval
		s.nextSearchAt, s.searchInterval = s.nextDialAt+minSearchInterval, minSearchInterval
	}
}

func (p *preference) isPreferred(index int) bool {
	return len(p.preferred.indexes) == 0 || slices.Contains(p.preferred.indexes, index)
}

func (p *preference) isAway() bool { return !p.isPreferred(p.answeredIndex) }

// beginMove dials a preferred guard. The current connection stays open until the new one is answered.
func (s *Selector[C]) beginMove(now time.Duration) (index int, isDue bool) {
	if !s.isAway() || now < s.nextMoveAt {
		return 0, false
	}
	s.moveInterval = min(2*s.moveInterval, maxMoveInterval)
	s.nextMoveAt = now + s.moveInterval
	if s.moveIndex >= 0 && s.moveIndex != s.answeredIndex {
		s.disconnect(s.moveIndex)
	}
	if index, isDue = s.beginNextDial(now, &s.preferred, nil); isDue {
		s.moveIndex = index
	}
	return index, isDue
}

// beginBoundedDial returns a preferred guard, or another one if a search is due.
func (s *Selector[C]) beginBoundedDial(now time.Duration) (index int, isDue bool) {
	if now < s.nextSearchAt {
		return s.beginNextDial(now, &s.preferred, nil)
	}
	s.searchedAt, s.nextSearchAt, s.nextDialAt = now, now+s.searchInterval, now
	for range 2 {
		candidates := &s.configured
		if s.isDiscoveredNext {
			candidates = &s.discovered
		}
		s.isDiscoveredNext = !s.isDiscoveredNext
		if index, isDue = s.beginNextDial(now, candidates, s.preferred.indexes); isDue {
			break
		}
	}
	return index, isDue
}

// replaceSearchConn precedes a new connection to a guard that is not preferred.
func (s *Selector[C]) replaceSearchConn(now time.Duration) {
	for other := range s.guards {
		if !s.isPreferred(other) {
			s.disconnect(other)
		}
	}
	s.searchInterval = min(2*s.searchInterval, maxSearchInterval)
	s.nextSearchAt = now + s.searchInterval
}
