// Package guardlink chooses the guards that carry a worker process's heartbeats. It is a
// deterministic state machine: the caller dials, sends and reads the monotonic clock.
package guardlink

import "time"

const (
	// answerTimeout is how long heartbeats may be unanswered before other guards are dialed.
	answerTimeout = 250 * time.Millisecond
	// redialDelay is the time from the loss of the answering connection to the next dial.
	redialDelay = 20 * time.Millisecond
	// dialInterval is the time between two dials while no guard answers.
	dialInterval = 80 * time.Millisecond
	// replaceInterval is the time between two dials that replace an unanswered connection, whose
	// peer may be gone or whose retransmissions may have backed off. The first comes after half of it.
	replaceInterval = time.Second
)

// Selector keeps one connection while that is answered. Otherwise it connects to every guard, so
// that a control leader receives the heartbeats if any guard can relay them, and then keeps the
// connection that is answered first. C identifies a connection, and its zero value is none.
type Selector[C comparable] struct {
	closeConn  func(C)
	guards     []guardState[C]
	lastDialed int
	// nextDialAt and nextReplaceAt are valid while isAwaitingAnswer.
	isAwaitingAnswer          bool
	nextDialAt, nextReplaceAt time.Duration
}

type guardState[C comparable] struct {
	conn        C
	isConnected bool
	connectedAt time.Duration
	isDialing   bool
}

// NewSelector returns a Selector whose first dial is due, and goes to the guard at firstIndex.
func NewSelector[C comparable](now time.Duration, guardCount, firstIndex int, closeConn func(C)) *Selector[C] {
	return &Selector[C]{closeConn: closeConn, guards: make([]guardState[C], guardCount), lastDialed: firstIndex - 1,
		isAwaitingAnswer: true, nextDialAt: now, nextReplaceAt: now + replaceInterval}
}

// BeginHeartbeats returns the connections on which to send the next heartbeats.
func (s *Selector[C]) BeginHeartbeats(now time.Duration) (conns []C) {
	if !s.isAwaitingAnswer {
		s.awaitAnswer(now, answerTimeout)
	}
	for _, guard := range s.guards {
		if guard.isConnected {
			conns = append(conns, guard.conn)
		}
	}
	return conns
}

func (s *Selector[C]) awaitAnswer(now, dialDelay time.Duration) {
	s.isAwaitingAnswer, s.nextDialAt, s.nextReplaceAt = true, now+dialDelay, now+replaceInterval/2
}

// GetNextDialTime returns when to call BeginDial, if at all.
func (s *Selector[C]) GetNextDialTime() (at time.Duration, isScheduled bool) {
	return s.nextDialAt, s.isAwaitingAnswer
}

// BeginDial returns the index of a guard to dial, if a dial is due. HandleConnect or HandleDialFailure must follow.
func (s *Selector[C]) BeginDial(now time.Duration) (index int, isDue bool) {
	if !s.isAwaitingAnswer || now < s.nextDialAt {
		return 0, false
	}
	s.nextDialAt = now + dialInterval
	if index = s.findOldestConn(); index >= 0 && now >= s.nextReplaceAt {
		s.nextReplaceAt = now + replaceInterval
	} else if index = s.findUnconnected(); index >= 0 {
		s.lastDialed = index
	} else {
		return 0, false
	}
	s.guards[index].isDialing = true
	return index, true
}

// findUnconnected returns the next guard after lastDialed without a connection or a dial, or -1.
func (s *Selector[C]) findUnconnected() int {
	for offset := range s.guards {
		if index := (s.lastDialed + 1 + offset) % len(s.guards); !s.guards[index].isConnected && !s.guards[index].isDialing {
			return index
		}
	}
	return -1
}

// findOldestConn returns the guard with the oldest connection that no dial is replacing, or -1.
func (s *Selector[C]) findOldestConn() int {
	oldest := -1
	for index, guard := range s.guards {
		if guard.isConnected && !guard.isDialing && (oldest < 0 || guard.connectedAt < s.guards[oldest].connectedAt) {
			oldest = index
		}
	}
	return oldest
}

// HandleDialFailure takes the failure of a dial to the guard at index.
func (s *Selector[C]) HandleDialFailure(index int) { s.guards[index].isDialing = false }

// HandleConnect takes a dialed connection, and reports whether it is kept. If so, the caller sends heartbeats on it.
func (s *Selector[C]) HandleConnect(now time.Duration, index int, conn C) bool {
	if s.guards[index].isDialing = false; !s.isAwaitingAnswer {
		s.closeConn(conn)
		return false
	}
	s.disconnect(index)
	s.guards[index] = guardState[C]{conn: conn, isConnected: true, connectedAt: now}
	return true
}

func (s *Selector[C]) disconnect(index int) {
	if guard := &s.guards[index]; guard.isConnected {
		s.closeConn(guard.conn)
		*guard = guardState[C]{isDialing: guard.isDialing}
	}
}

// HandleAnswer takes an answer on a connection to the guard at index, and reports whether that connection is kept.
func (s *Selector[C]) HandleAnswer(index int, conn C) bool {
	if s.guards[index].conn != conn {
		return false
	}
	for other := range s.guards {
		if other != index {
			s.disconnect(other)
		}
	}
	s.isAwaitingAnswer = false
	return true
}

// HandleClose takes the end of a connection to the guard at index.
func (s *Selector[C]) HandleClose(now time.Duration, index int, conn C) {
	if s.guards[index].conn != conn {
		return
	}
	if s.disconnect(index); !s.isAwaitingAnswer {
		s.awaitAnswer(now, redialDelay)
	}
	s.nextDialAt = min(s.nextDialAt, now+redialDelay)
}
