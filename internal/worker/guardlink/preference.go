package guardlink

import (
	"slices"
	"time"
)

// In a cluster of several cells, a worker prefers a few guards. During an outage it also searches the others, in case
// it can reach only those: with one connection at a time, and ever more slowly.
const (
	// Each dial of a preferred guard doubles the time to the next, unless it fails. Otherwise guards that are too busy
	// to finish their handshakes would get ever more of them.
	maxPreferredInterval = 16 * dialInterval
	// After a pong that reports a stalled control group, no preferred guard is dialed for stallValidity, which covers
	// the next heartbeats and their answer. No other one is dialed in the first stalledSearchDelay of the outage.
	stallValidity      = 450 * time.Millisecond
	stalledSearchDelay = 2500 * time.Millisecond
	// minSearchInterval leaves the time to dial the preferred guards first. Each search doubles the interval.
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
	nextPreferredAt, preferredInterval       time.Duration
	lastPreferredIndex                       int
	stalledUntil                             time.Duration
	nextMoveAt, moveInterval                 time.Duration
}

// SetPreferredGuards limits the usual dials to indexes, which it retains, starting at position first. Each index is
// that of a configured or discovered guard. An empty list removes the limit.
func (s *Selector[C]) SetPreferredGuards(now time.Duration, indexes []int, first int) {
	if !slices.Equal(indexes, s.preferred.indexes) { // Each connection repeats the list.
		s.preferred = rotation{indexes: indexes, next: first}
		s.nextMoveAt, s.moveInterval = now+minMoveInterval, minMoveInterval
		s.reduceBackoff(s.nextDialAt)
	}
}

// reduceBackoff follows an answer. One late answer does not show that the guards have recovered.
func (p *preference) reduceBackoff(firstDialAt time.Duration) {
	p.preferredInterval = max(p.preferredInterval-dialInterval, 0)
	p.searchInterval = max(p.searchInterval-p.searchInterval/4, minSearchInterval)
	p.nextSearchAt = firstDialAt + p.searchInterval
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
	isStalled := now < s.stalledUntil
	if now >= s.nextSearchAt && (!isStalled || now >= s.awaitingSince+stalledSearchDelay) {
		return s.beginSearch(now)
	} else if isStalled || now < s.nextPreferredAt {
		return 0, false
	}
	if index, isDue = s.beginNextDial(now, &s.preferred, nil); isDue {
		s.preferredInterval = min(max(2*s.preferredInterval, dialInterval), maxPreferredInterval)
		s.nextPreferredAt, s.lastPreferredIndex = now+s.preferredInterval, index
	}
	return index, isDue
}

func (s *Selector[C]) beginSearch(now time.Duration) (index int, isDue bool) {
	s.searchInterval = min(2*s.searchInterval, maxSearchInterval)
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
func (s *Selector[C]) replaceSearchConn() {
	for other := range s.guards {
		if !s.isPreferred(other) {
			s.disconnect(other)
		}
	}
}
