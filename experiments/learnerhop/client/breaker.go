package client

import "time"

const (
	// A failed batch adds 1 to the score and a successful one subtracts 1, so the breaker
	// opens after openScore consecutive failures, or when most batches fail.
	openScore = 16
	// requiredProbes is the count of consecutive successful probes that closes the breaker.
	requiredProbes = 3

	minCooldown = 5 * time.Millisecond
	maxCooldown = 250 * time.Millisecond
	// stablePeriod is the time that the breaker must stay closed for the cooldown to reset.
	stablePeriod = time.Second
)

// breaker is a circuit breaker. While it is open, no request waits for the learner, and
// background probes decide when it closes. The zero value is closed.
type breaker struct {
	isOpen       bool
	score        int
	passedProbes int
	cooldown     time.Duration // from opening to the first probe; doubles when the breaker reopens soon
	changedAt    time.Time
}

// recordBatch records the result of a batch that a caller waited for.
func (b *breaker) recordBatch(now time.Time, succeeded bool) {
	switch {
	case b.isOpen:
	case succeeded:
		b.score = max(b.score-1, 0)
	default:
		b.score++
		if b.score >= openScore {
			b.open(now)
		}
	}
}

func (b *breaker) open(now time.Time) {
	if now.Sub(b.changedAt) > stablePeriod {
		b.cooldown = 0
	}
	*b = breaker{isOpen: true, changedAt: now, cooldown: min(max(2*b.cooldown, minCooldown), maxCooldown)}
}

func (b *breaker) shouldProbe(now time.Time) bool {
	return b.isOpen && now.Sub(b.changedAt) >= b.cooldown
}

func (b *breaker) recordProbe(now time.Time, succeeded bool) {
	if !succeeded {
		b.passedProbes = 0
	} else {
		b.passedProbes++
		if b.isOpen && b.passedProbes >= requiredProbes {
			b.isOpen, b.changedAt = false, now
		}
	}
}
