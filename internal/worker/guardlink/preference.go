package guardlink

import (
	"slices"
	"time"
)

// In a cluster of several cells, a worker prefers a few guards. While none answers it also searches the others, because
// it may reach the control leader only through one of those. Each kind of dial has a burst that fits in a lease, and
// then slows down. Otherwise guards that are too busy to finish their handshakes would get ever more of them.
const (
	preferredBurst, maxPreferredInterval = 6, 16 * dialInterval
	searchBurst, maxSearchInterval       = 5, 30 * time.Second
	// searchDelay lets two preferred guards go first.
	searchDelay = 2 * dialInterval
	// After a pong that reports a stalled control group, no preferred guard is dialed for stallValidity, which covers
	// the next heartbeats and their answer. The search then has no burst, and starts after stalledSearchDelay.
	stallValidity      = 450 * time.Millisecond
	stalledSearchDelay = 2500 * time.Millisecond
	// Handshakes beyond fastHandshake show busy guards, whose answers are late too. slowdownFactor times the excess
	// then delays each dial, up to maxSlowdown, with which several still fit in a lease. It decays with each answer.
	fastHandshake, maxSlowdown           = 20 * time.Millisecond, 2 * dialInterval
	slowdownFactor, slowdownDecayDivisor = 4, 32
	// Handshakes that time out on busyGuardCount guards, each within busyDelay of the last, stop all dials for
	// busyDelay, provided that an open connection will show when the guards have recovered.
	busyGuardCount, busyDelay = 3, 8 * time.Second
	// A worker that another guard answers dials a preferred one after minMoveInterval, which each attempt doubles.
	minMoveInterval = 2 * time.Second
	maxMoveInterval = time.Minute
)

// dialBudget paces one kind of dial.
type dialBudget struct {
	// spentCount rises with each dial, and falls with each refused dial, which costs no handshake.
	// An answer clears it, and so does a connection that its guard closes.
	spentCount int
	dialedAt   time.Duration
}

// getBackoff returns the least time between two dials: 0 within the burst, and then four times as long for each.
func (b *dialBudget) getBackoff(burst int, limit time.Duration) time.Duration {
	if b.spentCount < burst {
		return 0
	}
	return min(dialInterval<<(2*(b.spentCount-burst+1)), limit)
}

func (b *dialBudget) isDue(now time.Duration, burst int, limit time.Duration) bool {
	return now-b.dialedAt >= max(b.getBackoff(burst, limit), dialInterval)
}

func (b *dialBudget) spend(now time.Duration, burst int) {
	const maxExcess = 4 // The backoff is then at its limit.
	b.spentCount, b.dialedAt = min(b.spentCount+1, burst+maxExcess), now
}

func (b *dialBudget) refund() { b.spentCount = max(b.spentCount-1, 0) }

type preference struct {
	// preferred is empty if all guards are equal.
	preferred rotation
	// answeredIndex is the guard of the last answer, and moveIndex that of the last beginMove. Each may be -1.
	answeredIndex, moveIndex      int
	preferredBudget, searchBudget dialBudget
	searchFrom, stalledUntil      time.Duration
	nextMoveAt, moveInterval      time.Duration
	slowdown, busyUntil           time.Duration
	// handshakes has the durations of the last busyGuardCount, since one slow guard shows no overload.
	handshakes []time.Duration
	// failedIndexes are the guards of the recent failed handshakes, of which the last was at failedAt.
	failedIndexes []int
	failedAt      time.Duration
	// startDialAt and startInterval pace the dials before the first answer.
	startDialAt, startInterval time.Duration
}

func (p *preference) restoreBursts() { p.preferredBudget.spentCount, p.searchBudget.spentCount = 0, 0 }

func (p *preference) recordHandshake(duration time.Duration) {
	p.handshakes = append(p.handshakes[max(len(p.handshakes)+1-busyGuardCount, 0):], duration)
	p.slowdown = min(max(slowdownFactor*(slices.Min(p.handshakes)-fastHandshake), 0), maxSlowdown)
}

func (p *preference) recordFailedHandshake(now time.Duration, index int) {
	if now-p.failedAt > busyDelay {
		p.failedIndexes = nil
	}
	if p.failedAt = now; !slices.Contains(p.failedIndexes, index) {
		p.failedIndexes = append(p.failedIndexes, index)
	}
	if len(p.failedIndexes) >= busyGuardCount {
		p.busyUntil = now + busyDelay
	}
}

// slowStart follows a dial. A worker that has had no answer has no lease to lose, so it need not hurry.
func (s *Selector[C]) slowStart(now time.Duration) {
	if s.answeredIndex < 0 && len(s.guards) > preferredBurst {
		s.startInterval = min(max(2*s.startInterval, answerTimeout), maxPreferredInterval)
		s.startDialAt = now + s.startInterval
	}
}

// SetPreferredGuards limits the usual dials to indexes, which it retains, starting at position first. Each index is
// that of a configured or discovered guard. An empty list removes the limit.
func (s *Selector[C]) SetPreferredGuards(now time.Duration, indexes []int, first int) {
	if !slices.Equal(indexes, s.preferred.indexes) { // Each connection repeats the list.
		s.preferred = rotation{indexes: indexes, next: first}
		s.nextMoveAt, s.moveInterval = now+minMoveInterval, minMoveInterval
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

// beginBoundedDial returns another guard if a search is due, and otherwise a preferred one.
func (s *Selector[C]) beginBoundedDial(now time.Duration) (index int, isDue bool) {
	lastEvent := max(s.preferredBudget.dialedAt, s.searchBudget.dialedAt, s.searchFrom-searchDelay)
	if now < lastEvent+s.slowdown ||
		now < s.busyUntil && slices.ContainsFunc(s.guards, func(guard guardState[C]) bool { return guard.isConnected }) {
		return 0, false
	}
	isStalled := now < s.stalledUntil
	if now >= s.searchFrom && (!isStalled || now >= s.awaitingSince+stalledSearchDelay) &&
		s.searchBudget.isDue(now, searchBurst, maxSearchInterval) {
		if index, isDue = s.beginSearch(now); isDue {
			if isStalled {
				s.searchBudget.spentCount = max(s.searchBudget.spentCount, searchBurst+1)
			}
			s.searchBudget.spend(now, searchBurst)
			s.nextDialAt = now
			return index, true
		}
	}
	if isStalled || !s.preferredBudget.isDue(now, preferredBurst, maxPreferredInterval) {
		return 0, false
	}
	if index, isDue = s.beginNextDial(now, &s.preferred, nil); isDue {
		s.preferredBudget.spend(now, preferredBurst)
	}
	return index, isDue
}

func (s *Selector[C]) beginSearch(now time.Duration) (index int, isDue bool) {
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

// limitSearchConns precedes a new connection to a guard that is not preferred. Past the burst, it replaces the others.
func (s *Selector[C]) limitSearchConns() {
	if s.searchBudget.spentCount <= searchBurst {
		return
	}
	for other := range s.guards {
		if !s.isPreferred(other) {
			s.disconnect(other)
		}
	}
}
