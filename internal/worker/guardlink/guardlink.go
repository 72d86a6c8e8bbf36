// Package guardlink chooses the guards that carry a worker process's heartbeats. It is a
// deterministic state machine: the caller dials, sends and reads the monotonic clock.
//
// A worker must try other guards when its answers are late, and that must not keep busy guards busy. So a dial begins
// with a greeting, which costs about as much as a heartbeat, and only a guard that returns it promptly gets a
// handshake. The connection then stays open as a standby, and a silent guard gets no further dial or heartbeat.
package guardlink

import (
	"cmp"
	"time"
)

const (
	// AcknowledgementTimeout is how long the peer's kernel may leave output unacknowledged before the caller's kernel
	// closes the connection. A busy guard acknowledges, and retransmissions to an unreachable one would back off.
	AcknowledgementTimeout = time.Second

	// answerTimeout is how long heartbeats may be unanswered before other guards are tried.
	answerTimeout = 250 * time.Millisecond
	// electionTimeout replaces answerTimeout while the guard returns pongs. It covers an election of
	// the control leader, so that one does not make every worker dial.
	electionTimeout = 300 * time.Millisecond
	// pongTimeout is how long a guard counts as responding after a ping, and gets no heartbeats but the regular ones.
	pongTimeout = 110 * time.Millisecond
	// redialDelay is the time from the loss of the answering connection to the next dial.
	redialDelay = 20 * time.Millisecond
	// maxUnansweredPings on a connection stop its heartbeats until its next frame.
	maxUnansweredPings = 2
	// silenceTimeout closes a silent connection whose output is acknowledged, as by a proxy.
	silenceTimeout = 8 * time.Second
	// standbyRetention is how long the standby connections stay open after the last search.
	standbyRetention = time.Minute
)

// Selector sends heartbeats on one connection while that is answered. Otherwise it searches (search.go), and then uses
// the connection that is answered first. C identifies a connection, and its zero value is none.
type Selector[C comparable] struct {
	closeConn func(C)
	guards    []guardState[C]
	// answeredIndex is the guard of the last answer, or -1.
	answeredIndex int
	lastPongAt    time.Duration
	search
	isAwaitingAnswer bool
	// The fields below are valid while isAwaitingAnswer. resendAt is 0 unless a resend is scheduled.
	awaitingSince, resendAt time.Duration
}

type phase uint8

const (
	phaseIdle phase = iota
	// phaseConnecting ends with TCP's handshake, which a busy or paused guard's kernel completes.
	phaseConnecting
	phaseGreeting
	phaseHandshaking
	phaseConnected
)

type guardState[C comparable] struct {
	phase phase
	conn  C
	// dialedAt and acceptedAt began phaseConnecting and phaseGreeting.
	dialedAt, acceptedAt time.Duration
	// isBusy says that the greeting of its last dial was late.
	isBusy bool
	// isActive says that the guard gets heartbeats, whenever it is connected.
	isActive            bool
	unansweredPingCount int
	// silentSince is the time of the oldest unanswered ping, and pingedAt that of the last ping.
	silentSince, pingedAt time.Duration
}

func (g *guardState[C]) isWritable() bool {
	return g.phase == phaseConnected && g.unansweredPingCount < maxUnansweredPings
}

func (g *guardState[C]) isResponding(now time.Duration) bool {
	return g.phase == phaseConnected && (g.unansweredPingCount == 0 || now-g.silentSince < pongTimeout)
}

func (g *guardState[C]) recordPing(now time.Duration) {
	g.pingedAt = now
	if g.unansweredPingCount++; g.unansweredPingCount == 1 {
		g.silentSince = now
	}
}

// NewSelector returns a Selector whose first dial is due. SetGuards must follow.
func NewSelector[C comparable](now time.Duration, closeConn func(C)) *Selector[C] {
	s := &Selector[C]{closeConn: closeConn, answeredIndex: -1, search: search{moveIndex: -1}}
	s.awaitAnswer(now, 0)
	return s
}

// BeginHeartbeats returns the connections on which to send the next heartbeats, and whether a ping
// goes with them. A pong shows that a connection works while there is no control leader to answer.
func (s *Selector[C]) BeginHeartbeats(now time.Duration) (conns []C, shouldPing bool) {
	isResend := s.IsResendDue(now)
	shouldPing = s.isAwaitingAnswer
	if !s.isAwaitingAnswer {
		s.closeExpiredStandbys(now)
		s.awaitAnswer(now, answerTimeout)
	}
	s.resendAt = 0
	for index := range s.guards {
		if guard := &s.guards[index]; guard.isActive && guard.isWritable() &&
			(!isResend || now-guard.pingedAt >= pongTimeout) {
			conns = append(conns, guard.conn)
			if shouldPing {
				guard.recordPing(now)
			}
		}
	}
	return conns, shouldPing
}

func (s *Selector[C]) awaitAnswer(now, searchDelay time.Duration) {
	s.isAwaitingAnswer, s.awaitingSince, s.resendAt = true, now, 0
	s.restart(now + searchDelay)
}

func (s *Selector[C]) closeExpiredStandbys(now time.Duration) {
	for index, guard := range s.guards {
		if !guard.isActive && now-s.triedAt >= standbyRetention {
			s.disconnect(index)
		}
	}
}

func (s *Selector[C]) disconnect(index int) {
	if guard := &s.guards[index]; guard.phase == phaseConnected {
		s.closeConn(guard.conn)
		*guard = guardState[C]{isActive: guard.isActive}
	}
}

// GetNextDeadline returns when to call BeginDials and then IsResendDue, if at all.
func (s *Selector[C]) GetNextDeadline() (at time.Duration, isScheduled bool) {
	if !s.isAwaitingAnswer {
		return s.nextMoveAt, s.isAway()
	}
	return min(s.nextRoundAt, cmp.Or(s.resendAt, s.nextRoundAt)), true
}

// IsResendDue reports whether the caller must send heartbeats before the next regular ones.
func (s *Selector[C]) IsResendDue(now time.Duration) bool {
	return s.isAwaitingAnswer && s.resendAt != 0 && now >= s.resendAt
}

// HandleDialFailure takes the failure or the cancellation of a dial to the guard at index.
func (s *Selector[C]) HandleDialFailure(index int) { s.guards[index].phase = phaseIdle }

// HandleConnect takes a dialed connection, and reports whether the caller sends heartbeats and a ping on it.
func (s *Selector[C]) HandleConnect(now time.Duration, index int, conn C) (shouldSend bool) {
	guard := &s.guards[index]
	guard.phase, guard.conn = phaseConnected, conn
	if guard.isActive {
		guard.recordPing(now)
	}
	return guard.isActive
}

// HandlePong takes a pong on a connection to the guard at index, with its ShouldWorkerStay.
func (s *Selector[C]) HandlePong(now time.Duration, index int, conn C, shouldStay bool) {
	guard := &s.guards[index]
	if guard.conn != conn {
		return
	}
	if guard.isActive && !guard.isWritable() {
		s.resendAt = now
	}
	guard.unansweredPingCount, s.lastPongAt = 0, now
	if !guard.isActive || !s.isAwaitingAnswer {
		return
	}
	// While the last answering guard responds, only its advice counts, since it may have made this worker a probe.
	if index == s.answeredIndex || s.answeredIndex < 0 || !s.guards[s.answeredIndex].isResponding(now) {
		s.recordAdvice(now, index, shouldStay)
	}
	if s.roundCount == 0 {
		s.nextRoundAt = max(s.nextRoundAt, s.awaitingSince+electionTimeout)
	}
}

// HandleAnswer takes an answer on a connection to the guard at index, and reports whether that connection is now the
// answering one. Each of abandoned gets a ping with IsAnsweredElsewhere.
func (s *Selector[C]) HandleAnswer(index int, conn C) (isAnswering bool, abandoned []C) {
	guard := &s.guards[index]
	if guard.conn != conn {
		return false, nil
	}
	guard.unansweredPingCount = 0
	if !guard.isActive {
		return false, nil
	}
	if s.isPreferred(index) {
		s.moveIndex, s.moveInterval = -1, minMoveInterval
	}
	for otherIndex := range s.guards {
		if other := &s.guards[otherIndex]; other.isActive && otherIndex != index && otherIndex != s.moveIndex {
			if other.isActive = false; other.isWritable() && index != s.answeredIndex {
				abandoned = append(abandoned, other.conn)
			}
		}
	}
	s.isAwaitingAnswer, s.answeredIndex = false, index
	return true, abandoned
}

// HandleClose takes the end of a connection to the guard at index.
func (s *Selector[C]) HandleClose(now time.Duration, index int, conn C) {
	if s.guards[index].conn != conn {
		return
	}
	s.disconnect(index)
	if index == s.stayIndex {
		s.stayUntil = 0
	}
	switch {
	case index != s.answeredIndex:
	case s.isAwaitingAnswer:
		s.nextRoundAt = min(s.nextRoundAt, now+redialDelay)
	default:
		s.awaitAnswer(now, redialDelay)
	}
}
