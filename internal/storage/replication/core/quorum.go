package core

import (
	"slices"
	"time"
)

// maxExcusedLateTimers bounds the late timers that postpone a resignation. By the next one, the process has run
// between its heartbeats and that timer, and has had the chance to read the responses.
const maxExcusedLateTimers = 2

// quorumMonitor makes a leader resign when no quorum responds.
type quorumMonitor struct {
	*replica
	sender *sender
	quorumState
}

// quorumState is zero on a replica that is not the leader.
type quorumState struct {
	quorumReceivedAt time.Duration
	graceUntil       time.Duration // no resignation before this time
	// lateTimerCount counts the late timers since a quorum last responded.
	lateTimerCount int
	// isResigning is set while no quorum responds. The leader then sends resignations instead of
	// heartbeats and appends, but keeps its tenure.
	isResigning bool
}

func getQuorum(voterCount int) int { return voterCount/2 + 1 }

func (q *quorumMonitor) beginGracePeriod() {
	q.quorumReceivedAt = q.now
	q.graceUntil = q.now + q.config.MaxSilence/2
}

// extendGracePeriod must precede the update of the deadline.
func (q *quorumMonitor) extendGracePeriod() {
	if delay := q.now - q.deadline; delay > q.config.HeartbeatInterval && q.lateTimerCount < maxExcusedLateTimers {
		q.lateTimerCount++
		// The timer is late, so the followers had no heartbeat to respond to. Only the delay is excused, and the two
		// intervals by which quorumReceivedAt is normally old: a busy machine would renew a whole timeout forever.
		timeout := q.getFailureTimeout()
		expiry := max(q.graceUntil, q.quorumReceivedAt+timeout+2*q.config.HeartbeatInterval)
		q.graceUntil = max(q.graceUntil, min(expiry+delay, q.now+timeout))
	}
}

// checkQuorum reports whether a quorum has responded lately.
func (q *quorumMonitor) checkQuorum() bool {
	times := make([]time.Duration, 0, 8)
	for _, id := range q.log.membership.Voters {
		if id == q.config.Self {
			times = append(times, q.now)
		} else {
			times = append(times, q.getPeer(id).respondedAt)
		}
	}
	slices.Sort(times)
	if receivedAt := times[len(times)-getQuorum(len(times))]; receivedAt > q.quorumReceivedAt {
		if len(times) > 1 {
			q.detector.observeGap(q.now, receivedAt-q.quorumReceivedAt, &q.config.Tuning)
		}
		q.quorumReceivedAt, q.lateTimerCount = receivedAt, 0
	}
	return q.now < q.graceUntil || q.now-q.quorumReceivedAt < q.getFailureTimeout()
}

// resign asks the followers for an election, since they do not suspect a leader that can send but
// not receive. It steps down only MaxSilence later: if the others cannot elect a successor, as when
// one of three is down and one is paused, an end of the tenure would only add to the stall.
func (q *quorumMonitor) resign() {
	silence := q.now - q.quorumReceivedAt
	if silence > q.getFailureTimeout()+q.config.MaxSilence {
		q.config.Logger.Warn("leader steps down without responses from a quorum", "term", q.term, "silence", silence)
		q.driver.restartRaft()
		return
	}
	if !q.isResigning {
		q.config.Logger.Warn("leader offers to resign without responses from a quorum", "term", q.term, "silence", silence)
	}
	q.isResigning = true
	q.sendResignations()
}

func (q *quorumMonitor) sendResignations() {
	for _, id := range q.log.membership.ListMembers() {
		if id != q.config.Self {
			q.sender.send(id, message{kind: kindResign, term: q.term, reject: q.isResigning})
		}
	}
}
