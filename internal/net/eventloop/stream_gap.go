package eventloop

import (
	"sync/atomic"
	"time"
)

// A system call for a token costs ten times as much as the token's bytes. So a busy loop has its owner combine each
// stream's tokens, for a time that rises and falls in steps. journal/streams.md has the measurements.

const (
	streamGapStep = 40 * time.Millisecond
	// MaxStreamGap leaves 20 ms for queues, within a gap of 100 ms at the client.
	MaxStreamGap = 2 * streamGapStep
	// A step halves the cost of a stream of 50 tokens/s, so the gap falls only at half the utilization that raises it,
	// and only after lowerGapDelay.
	raiseGapUtilization, lowerGapUtilization = 0.6, 0.3
	lowerGapDelay                            = 2 * time.Second
)

// streamGapController sets Loop.GetStreamGap.
type streamGapController struct {
	gap atomic.Int64
	// heldAt is the time of the last measurement that changed the gap or was too high for a lower one.
	heldAt time.Time
}

// adaptGap takes the argument of pacer.adaptInterval.
func (c *streamGapController) adaptGap(now time.Time, utilization float64) {
	gap := time.Duration(c.gap.Load())
	switch {
	case utilization > raiseGapUtilization:
		gap = min(gap+streamGapStep, MaxStreamGap)
	case utilization >= lowerGapUtilization:
	case now.Sub(c.heldAt) < lowerGapDelay:
		return
	default:
		gap = max(gap-streamGapStep, 0)
	}
	c.gap.Store(int64(gap))
	c.heldAt = now
}

// GetStreamGap returns the time for which the loop's owner should combine the tokens of a stream: 0 unless the loop or
// its cores are busy. Any goroutine may call it.
func (l *Loop) GetStreamGap() time.Duration { return time.Duration(l.pacer.streamGap.gap.Load()) }

// postponedSocket is a socket whose events wait until dueAt, since Loop.start.
type postponedSocket struct {
	socket *Socket
	dueAt  time.Duration
}

// PostponeInput leaves the socket's further input, except a hangup, in the kernel for Loop.GetStreamGap.
// Only a handler that has got ErrWouldBlock may call it.
func (s *Socket) PostponeInput() {
	l := s.loop
	if gap := l.GetStreamGap(); gap > 0 && s.readBudget > 0 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !s.isPostponed {
			s.isPostponed, l.postponed = true, append(l.postponed, postponedSocket{s, l.roundStart + gap})
		}
	}
}

// queuePostponedLocked queues the postponed sockets that are due and have input.
func (l *Loop) queuePostponedLocked(notBefore time.Duration) {
	for ; len(l.postponed) > 0 && l.postponed[0].dueAt <= l.roundStart; l.postponed = l.postponed[1:] {
		socket := l.postponed[0].socket
		l.postponed[0].socket, socket.isPostponed = nil, false
		if socket.mayHaveInput.Load() {
			l.waiting.add(socket, notBefore)
		}
	}
}

// getPostponedDelay returns the time until the first postponed socket is due, at most maxDelay.
func (l *Loop) getPostponedDelay(maxDelay time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.postponed) == 0 {
		return maxDelay
	}
	return min(l.postponed[0].dueAt-time.Since(l.start), maxDelay)
}
