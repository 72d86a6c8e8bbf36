package guardlink

import (
	"slices"
	"time"
)

// A search has rounds. Each tries the next near guard: a preferred one, or a voter of the control group. A worker that
// reaches a majority of the voters reaches one of the leader's quorum, so those few keep its lease in a cluster of any
// size. The rounds also try the far guards, which are all others: few if those accept connections, and all if not.
const (
	roundInterval = 80 * time.Millisecond
	// nearPreferredCount preferred guards precede the voters, which so get no dial when a single guard fails.
	nearPreferredCount = 2
	// While busyGuardCount guards are slow to finish a dial, every other round is skipped, so that the voters still fit
	// in a lease, and a far guard is tried only after busyFarInterval.
	busyGuardCount, busyFarInterval = 2, 2 * time.Second
	// startInterval is the wait for each such guard of a worker that has had no answer, and so has no lease.
	startInterval = 3 * roundInterval
	// A greeting is late if it takes maxGreetingDelay longer than TCP's handshake. Its guard is then taken only if there
	// is no other connection, or after lateGreetingDelay without an answer.
	maxGreetingDelay, lateGreetingDelay = 50 * time.Millisecond, 3 * time.Second
	// maxFarCount bounds the far guards that have accepted a dial, besides the answering one.
	maxFarCount = 5
	// While far guards are unreachable, a round dials up to a farSweepRounds-th of them, until round lastSweepRound.
	farSweepRounds, lastSweepRound = 4, 20

	// A pong with ShouldWorkerStay stops the search for stayValidity, which covers the next heartbeats
	// and their answer. After longStay the next leader extends the leases, so its first answers may take twice as long.
	stayValidity = 450 * time.Millisecond
	longStay     = 1200 * time.Millisecond

	// A worker that another guard answers tries a preferred one after minMoveInterval, which each attempt doubles.
	minMoveInterval = 2 * time.Second
	maxMoveInterval = time.Minute
)

// Guards lists the guards by the caller's indexes, each list in the order in which to try them.
type Guards struct {
	// Configured guards may have been replaced, and Discovered ones may be unreachable from this machine.
	Configured, Discovered []int
	// Preferred and Voters are those of protocol.GuardList.
	Preferred, Voters []int
}

// rotation lists indexes of Selector.guards that are tried in turn, starting at position next.
type rotation struct {
	indexes []int
	next    int
}

func (r *rotation) takeNext() int {
	r.next++
	return r.indexes[(r.next-1)%len(r.indexes)]
}

type search struct {
	preferred, near, far rotation
	roundCount           int
	nextRoundAt          time.Duration
	// triedAt is the last time that a guard was dialed, or a standby connection was used.
	triedAt time.Duration
	// The guard at stayIndex has advised to stay since staySince, which is valid before stayUntil.
	stayIndex            int
	staySince, stayUntil time.Duration
	// moveIndex is the guard of the last beginMove, or -1.
	moveIndex                int
	nextMoveAt, moveInterval time.Duration
}

// restart makes every search try the same guards, and so find the standby connections of the previous one.
func (s *search) restart(firstRoundAt time.Duration) {
	s.near.next, s.far.next, s.roundCount, s.nextRoundAt, s.stayUntil = 0, 0, 0, firstRoundAt, 0
}

func (s *search) recordAdvice(now time.Duration, index int, shouldStay bool) {
	if now >= s.stayUntil {
		s.staySince = now
	}
	isLong := now-s.staySince >= longStay
	switch {
	case shouldStay && isLong:
		s.stayIndex, s.stayUntil = index, now+2*stayValidity
	case shouldStay:
		s.stayIndex, s.stayUntil = index, now+stayValidity
	case index == s.stayIndex && now < s.stayUntil && !isLong:
		s.stayUntil, s.nextRoundAt = 0, min(s.nextRoundAt, now)
	}
}

// appendNew appends the elements of added that neither list nor excluded has.
func appendNew(list, added, excluded []int) []int {
	for _, index := range added {
		if !slices.Contains(list, index) && !slices.Contains(excluded, index) {
			list = append(list, index)
		}
	}
	return list
}

// SetGuards replaces the guards to try. An open connection stays open.
func (s *Selector[C]) SetGuards(now time.Duration, guards Guards) {
	if !slices.Equal(guards.Preferred, s.preferred.indexes) { // Each connection repeats the list.
		s.preferred = rotation{indexes: guards.Preferred}
		s.nextMoveAt, s.moveInterval = now+minMoveInterval, minMoveInterval
	}
	firstPreferred := guards.Preferred[:min(len(guards.Preferred), nearPreferredCount+1)] // One of them may answer now.
	s.near.indexes = appendNew(nil, slices.Concat(firstPreferred, guards.Voters, guards.Preferred), nil)
	s.far.indexes = nil
	for position := range max(len(guards.Configured), len(guards.Discovered)) {
		for _, list := range [...][]int{guards.Configured, guards.Discovered} {
			if position < len(list) {
				s.far.indexes = appendNew(s.far.indexes, list[position:position+1], s.near.indexes)
			}
		}
	}
	for _, index := range slices.Concat(s.near.indexes, s.far.indexes) {
		s.guards = append(s.guards, make([]guardState[C], max(index+1-len(s.guards), 0))...)
	}
}

// BeginDials returns the indexes of the guards to dial now. HandleAccept or HandleDialFailure must follow for each.
func (s *Selector[C]) BeginDials(now time.Duration) (indexes []int) {
	if !s.isAwaitingAnswer {
		return s.beginMove(now)
	} else if now < s.nextRoundAt {
		return nil
	}
	s.nextRoundAt = now + roundInterval
	for index, guard := range s.guards {
		if guard.unansweredPingCount > 0 && now-guard.silentSince >= silenceTimeout {
			s.disconnect(index)
		}
	}
	busyCount := s.countBusyGuards(now)
	if now < s.stayUntil || now-s.triedAt < s.getBusyDelay(busyCount) {
		return nil
	}
	s.roundCount++
	indexes, hasTriedNear := s.tryNext(now, &s.near, true, nil)
	if hasTriedNear && (s.roundCount <= nearPreferredCount || busyCount > 0) ||
		len(s.near.indexes) > 0 && busyCount >= busyGuardCount && now-max(s.triedAt, s.awaitingSince) < busyFarInterval {
		return indexes
	}
	isUnreachable := func(guard *guardState[C]) bool { return guard.isActive && guard.phase <= phaseConnecting }
	farCount := 1
	if s.roundCount <= lastSweepRound {
		farCount += min(s.countGuards(s.far.indexes, isUnreachable), len(s.far.indexes)/farSweepRounds)
	}
	for range farCount {
		indexes, _ = s.tryNext(now, &s.far, s.hasFarRoom(), indexes)
	}
	if s.roundCount%lastSweepRound == 0 && !s.hasFarRoom() && busyCount == 0 {
		s.closeFarConn()
	}
	return indexes
}

// countBusyGuards counts the guards that are slow to finish a dial. Guards that only lack the time for handshakes still
// return pongs. So while all open connections are silent, a stalled handshake shows a failed route instead.
func (s *Selector[C]) countBusyGuards(now time.Duration) int {
	areConnsSilent := s.answeredIndex >= 0 && s.guards[s.answeredIndex].phase == phaseConnected &&
		now-max(s.lastPongAt, s.awaitingSince) >= answerTimeout
	return s.countAllGuards(func(guard *guardState[C]) bool {
		return guard.phase == phaseGreeting || guard.phase == phaseHandshaking && !areConnsSilent ||
			guard.isBusy && guard.isActive
	})
}

func (s *Selector[C]) countAllGuards(isCounted func(*guardState[C]) bool) int {
	return s.countGuards(s.near.indexes, isCounted) + s.countGuards(s.far.indexes, isCounted)
}

func (s *Selector[C]) countGuards(indexes []int, isCounted func(*guardState[C]) bool) (count int) {
	for _, index := range indexes {
		if isCounted(&s.guards[index]) {
			count++
		}
	}
	return count
}

// getBusyDelay returns the least time since triedAt while that many guards are busy.
func (s *Selector[C]) getBusyDelay(busyCount int) time.Duration {
	switch {
	case s.answeredIndex < 0:
		return time.Duration(busyCount) * startInterval
	case busyCount >= busyGuardCount:
		return 2 * roundInterval
	}
	return 0
}

func (s *Selector[C]) hasFarRoom() bool {
	return s.countGuards(s.far.indexes, func(guard *guardState[C]) bool {
		return guard.phase >= phaseGreeting && (s.answeredIndex < 0 || guard != &s.guards[s.answeredIndex])
	}) < maxFarCount
}

// closeFarConn makes room for another far guard. It closes the connection to one that returns pongs but no answer,
// and so is not busy.
func (s *Selector[C]) closeFarConn() {
	for offset := range s.far.indexes { // The oldest is the first after the next to try.
		index := s.far.indexes[(s.far.next+offset)%len(s.far.indexes)]
		if index != s.answeredIndex && s.guards[index].isWritable() {
			s.disconnect(index)
			return
		}
	}
}

// tryNext activates the next of candidates that can take heartbeats, or appends it to dials if canDial and it is idle.
// It also activates the silent ones before that.
func (s *Selector[C]) tryNext(
	now time.Duration,
	candidates *rotation,
	canDial bool,
	dials []int,
) (_ []int, found bool) {
	for range candidates.indexes {
		index := candidates.takeNext()
		guard := &s.guards[index]
		switch {
		case guard.phase == phaseIdle && canDial:
			*guard, dials = guardState[C]{phase: phaseConnecting, dialedAt: now}, append(dials, index)
		case guard.isWritable() && !guard.isActive:
			s.resendAt = now
		default:
			guard.isActive = guard.isActive || guard.phase != phaseIdle
			continue
		}
		guard.isActive, s.triedAt = true, now
		return dials, true
	}
	return dials, false
}

// HandleAccept takes the TCP connection of a dial to the guard at index, and reports whether the greeting is sent.
// HandleGreeting or HandleDialFailure must follow.
func (s *Selector[C]) HandleAccept(now time.Duration, index int) (shouldGreet bool) {
	if slices.Contains(s.far.indexes, index) && !s.hasFarRoom() {
		return false
	}
	s.guards[index].phase, s.guards[index].acceptedAt = phaseGreeting, now
	return true
}

// HandleGreeting takes the greeting of the guard at index, and reports whether the handshake begins.
// HandleConnect or HandleDialFailure must follow.
func (s *Selector[C]) HandleGreeting(now time.Duration, index int) (shouldHandshake bool) {
	guard := &s.guards[index]
	if !guard.isActive || now < s.stayUntil {
		return false
	}
	isRival := func(other *guardState[C]) bool {
		return other.phase == phaseHandshaking ||
			other.phase == phaseConnected && (!s.isAwaitingAnswer || now-s.awaitingSince < lateGreetingDelay)
	}
	isLate := now-guard.acceptedAt > guard.acceptedAt-guard.dialedAt+maxGreetingDelay
	if guard.isBusy = isLate && s.countAllGuards(isRival) > 0; !guard.isBusy {
		guard.phase = phaseHandshaking
	}
	return !guard.isBusy
}

func (s *Selector[C]) isPreferred(index int) bool {
	return len(s.preferred.indexes) == 0 || slices.Contains(s.preferred.indexes, index)
}

func (s *Selector[C]) isAway() bool { return !s.isPreferred(s.answeredIndex) }

// beginMove tries a preferred guard. The answering connection stays in use until that one is answered.
func (s *Selector[C]) beginMove(now time.Duration) (dials []int) {
	if !s.isAway() || now < s.nextMoveAt {
		return nil
	}
	s.moveInterval = min(2*s.moveInterval, maxMoveInterval)
	s.nextMoveAt = now + s.moveInterval
	dials, _ = s.tryNext(now, &s.preferred, true, nil)
	s.moveIndex = s.preferred.indexes[(s.preferred.next-1)%len(s.preferred.indexes)]
	return dials
}
