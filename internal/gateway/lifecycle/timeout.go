package lifecycle

import "time"

// answerMarginDivisor sets the fraction of DecisionTimeout that is left for the tick and the write of the answer.
const answerMarginDivisor = 20

// requestTimeout ends phaseParked, phaseUndecided, phasePolling and phaseVerifying.
type requestTimeout struct {
	deadline time.Duration
	// minExpiryUptime must also have passed to end any of them but phasePolling.
	minExpiryUptime time.Duration
}

// startDecision sets when a request gets guard_unavailable, so that the answer leaves within
// DecisionTimeout of its arrival. One that waited long in its socket still gets half of that time, and each
// gets a quarter of it in uptime: a gateway that was not running may not even have sent the attempt.
func (t *requestTimeout) startDecision(e *environment, inputAge time.Duration) {
	timeout := e.config.DecisionTimeout
	t.deadline = e.now + max(timeout-timeout/answerMarginDivisor-inputAge, timeout/2)
	t.minExpiryUptime = e.uptime + timeout/4
}

func (t *requestTimeout) setDeadline(deadline time.Duration) { t.deadline = deadline }

func (t *requestTimeout) getTimeLeft(now time.Duration) time.Duration { return t.deadline - now }

func (t *requestTimeout) hasExpired(e *environment) bool {
	return e.now >= t.deadline && e.uptime >= t.minExpiryUptime
}
