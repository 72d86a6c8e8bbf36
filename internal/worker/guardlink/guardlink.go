// Package guardlink chooses the guards that carry a worker process's heartbeats. It is a
// deterministic state machine: the caller dials, sends and reads the monotonic clock.
package guardlink

import (
	"cmp"
	"slices"
	"time"
)

const (
	// answerTimeout is how long heartbeats may be unanswered before other guards are dialed.
	answerTimeout = 250 * time.Millisecond
	// electionTimeout replaces answerTimeout while the guard returns pongs. It covers an election of
	// the control leader, so that one does not make every worker dial.
	electionTimeout = 300 * time.Millisecond
	// resendDelay repeats unanswered heartbeats during electionTimeout, because a guard without a leader drops them.
	resendDelay = 110 * time.Millisecond
	// redialDelay is the time from the loss of the answering connection to the next dial.
	redialDelay = 20 * time.Millisecond
	// dialInterval is the time between two dials while no guard answers.
	dialInterval = 80 * time.Millisecond
	// dialTimeout is the time after which an unfinished dial no longer prevents another to the same guard.
	dialTimeout = time.Second
	// silenceTimeout closes a connection that returns neither answers nor pongs. Its guard
	// may have restarted, or its retransmissions may have backed off.
	silenceTimeout = 700 * time.Millisecond
)

// Selector keeps one connection while that is answered. Otherwise it connects to every guard, or to a bounded
// set of them, so that a control leader receives the heartbeats if any of them can reach it. It then keeps the
// connection that is answered first. C identifies a connection, and its zero value is none.
type Selector[C comparable] struct {
	closeConn func(C)
	guards    []guardState[C]
	// Each dialInterval has one dial from each rotation. Configured guards may have been replaced, and discovered ones
	// may be unreachable from this machine, so neither kind waits for the other.
	configured, discovered rotation
	isDiscoveredNext       bool
	preference
	isAwaitingAnswer bool
	// The fields below are valid while isAwaitingAnswer. resendAt is 0 unless a resend is scheduled.
	awaitingSince, nextDialAt, resendAt time.Duration
	hasDialed                           bool
}

// rotation lists indexes of Selector.guards that are dialed in turn, starting at position next.
type rotation struct {
	indexes []int
	next    int
}

type guardState[C comparable] struct {
	conn         C
	isConnected  bool
	silentSince  time.Duration // valid while isAwaitingAnswer
	dialingUntil time.Duration
}

func (g *guardState[C]) isSilent(now time.Duration) bool { return now-g.silentSince > silenceTimeout }

// NewSelector returns a Selector whose first dial is due, and goes to the guard at firstIndex.
func NewSelector[C comparable](now time.Duration, guardCount, firstIndex int, closeConn func(C)) *Selector[C] {
	configured := rotation{next: firstIndex}
	for index := range guardCount {
		configured.indexes = append(configured.indexes, index)
	}
	return &Selector[C]{closeConn: closeConn, guards: make([]guardState[C], guardCount), configured: configured,
		isAwaitingAnswer: true, nextDialAt: now, preference: preference{answeredIndex: -1, moveIndex: -1}}
}

// SetDiscoveredGuards replaces the guards to dial besides the configured ones, and retains indexes. Each index is at
// least the guardCount of NewSelector. An open connection stays open.
func (s *Selector[C]) SetDiscoveredGuards(indexes []int) {
	s.discovered = rotation{indexes: indexes}
	for len(indexes) > 0 && len(s.guards) <= slices.Max(indexes) {
		s.guards = append(s.guards, guardState[C]{})
	}
}

// BeginHeartbeats returns the connections on which to send the next heartbeats, and whether a ping
// goes with them. A pong shows that a connection works while there is no control leader to answer.
func (s *Selector[C]) BeginHeartbeats(now time.Duration) (conns []C, shouldPing bool) {
	shouldPing = s.isAwaitingAnswer
	if !s.isAwaitingAnswer {
		s.awaitAnswer(now, answerTimeout)
	}
	s.resendAt = now + resendDelay
	if s.resendAt > s.awaitingSince+electionTimeout {
		s.resendAt = 0
	}
	for _, guard := range s.guards {
		if guard.isConnected {
			conns = append(conns, guard.conn)
		}
	}
	return conns, shouldPing
}

func (s *Selector[C]) awaitAnswer(now, dialDelay time.Duration) {
	s.isAwaitingAnswer = true
	s.awaitingSince = now
	s.nextDialAt = now + dialDelay
	s.resendAt = 0
	s.hasDialed = false
	s.slowdown -= s.slowdown / slowdownDecayDivisor
	s.searchFrom = s.nextDialAt + searchDelay
	for index := range s.guards {
		s.guards[index].silentSince = now
	}
}

// GetNextDeadline returns when to call IsResendDue and BeginDial, if at all.
func (s *Selector[C]) GetNextDeadline() (at time.Duration, isScheduled bool) {
	if !s.isAwaitingAnswer {
		return s.nextMoveAt, s.isAway()
	}
	return min(s.nextDialAt, cmp.Or(s.resendAt, s.nextDialAt)), true
}

// IsResendDue reports whether the caller must send heartbeats before the next regular ones.
func (s *Selector[C]) IsResendDue(now time.Duration) bool {
	return s.isAwaitingAnswer && s.resendAt != 0 && now >= s.resendAt
}

// BeginDial returns the index of a guard to dial, if a dial is due. HandleConnect or HandleDialFailure must follow.
func (s *Selector[C]) BeginDial(now time.Duration) (index int, isDue bool) {
	if !s.isAwaitingAnswer {
		return s.beginMove(now)
	} else if now < s.nextDialAt {
		return 0, false
	}
	s.nextDialAt, s.hasDialed = now+dialInterval, true
	for index, guard := range s.guards {
		// With preferred guards, a silent connection stays open until it is replaced, since its guard may only be busy.
		if len(s.preferred.indexes) == 0 && guard.isSilent(now) {
			s.disconnect(index)
		}
	}
	if s.answeredIndex < 0 && now < s.startDialAt {
		return 0, false
	}
	if len(s.preferred.indexes) > 0 {
		return s.beginBoundedDial(now)
	}
	candidates := &s.configured
	if s.isDiscoveredNext {
		candidates, s.isDiscoveredNext = &s.discovered, false
	} else if len(s.discovered.indexes) > 0 {
		s.nextDialAt, s.isDiscoveredNext = now, true
	}
	return s.beginNextDial(now, candidates, nil)
}

// beginNextDial returns the next of candidates that is not in excluded, and has no working connection or dial.
func (s *Selector[C]) beginNextDial(now time.Duration, candidates *rotation, excluded []int) (index int, found bool) {
	for range candidates.indexes {
		index = candidates.indexes[candidates.next%len(candidates.indexes)]
		candidates.next++
		guard := &s.guards[index]
		if (!guard.isConnected || guard.isSilent(now)) && now >= guard.dialingUntil && !slices.Contains(excluded, index) {
			guard.dialingUntil = now + dialTimeout
			s.slowStart(now)
			return index, true
		}
	}
	return 0, false
}

// HandleDialFailure takes the failure of a dial to the guard at index.
// isHandshakeTimeout says that TCP had connected.
func (s *Selector[C]) HandleDialFailure(now time.Duration, index int, isHandshakeTimeout bool) {
	dialedAt := s.guards[index].dialingUntil - dialTimeout
	s.guards[index].dialingUntil = 0
	if isHandshakeTimeout {
		s.recordFailedHandshake(now, index)
	}
	if now-dialedAt > dialInterval { // The guard has not refused it, and may be too busy.
		return
	}
	s.startDialAt, s.startInterval = 0, s.startInterval/2
	if s.isPreferred(index) {
		s.preferredBudget.refund()
	} else {
		s.searchBudget.refund()
	}
}

// HandleConnect takes a dialed connection, and reports whether it is kept. If so, the caller sends heartbeats on it.
func (s *Selector[C]) HandleConnect(now time.Duration, index int, conn C) bool {
	s.recordHandshake(now - (s.guards[index].dialingUntil - dialTimeout))
	s.guards[index].dialingUntil = 0
	if !s.isAwaitingAnswer && (index != s.moveIndex || !s.isAway()) {
		s.closeConn(conn)
		return false
	}
	if !s.isPreferred(index) {
		s.limitSearchConns()
	}
	s.disconnect(index)
	s.guards[index] = guardState[C]{conn: conn, isConnected: true, silentSince: now}
	return true
}

func (s *Selector[C]) disconnect(index int) {
	if guard := &s.guards[index]; guard.isConnected {
		s.closeConn(guard.conn)
		*guard = guardState[C]{dialingUntil: guard.dialingUntil}
	}
}

// HandlePong takes a pong on a connection to the guard at index, with its IsControlStalled.
func (s *Selector[C]) HandlePong(now time.Duration, index int, conn C, isControlStalled bool) {
	if s.guards[index].conn != conn {
		return
	}
	s.guards[index].silentSince = now
	if isControlStalled {
		s.stalledUntil = now + stallValidity
	}
	if !s.hasDialed {
		s.nextDialAt = s.awaitingSince + electionTimeout
	}
}

// HandleAnswer takes an answer on a connection to the guard at index, and reports whether that connection is kept.
func (s *Selector[C]) HandleAnswer(index int, conn C) bool {
	if s.guards[index].conn != conn {
		return false
	}
	for other := range s.guards {
		if other != index && (other != s.moveIndex || s.isPreferred(index)) {
			s.disconnect(other)
		}
	}
	if s.isAwaitingAnswer && !s.hasDialed {
		s.busyUntil = 0
	}
	s.restoreBursts()
	s.isAwaitingAnswer, s.answeredIndex = false, index
	if s.isPreferred(index) {
		s.moveIndex, s.moveInterval = -1, minMoveInterval
	}
	return true
}

// HandleClose takes the end of a connection to the guard at index.
func (s *Selector[C]) HandleClose(now time.Duration, index int, conn C) {
	if s.guards[index].conn != conn {
		return
	}
	s.disconnect(index)
	s.stalledUntil, s.busyUntil = 0, 0 // The guards may have restarted, so the backoff is out of date.
	s.restoreBursts()
	if !s.isAwaitingAnswer && index != s.answeredIndex { // A move has failed.
		return
	} else if !s.isAwaitingAnswer {
		s.awaitAnswer(now, redialDelay)
	}
	s.nextDialAt = min(s.nextDialAt, now+redialDelay)
}
