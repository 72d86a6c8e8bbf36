package lifecycle

import "time"

// A network interface with a short queue drops packets before a round trip exceeds the leader's target, so delay
// alone cannot show that it is saturated. Each drop costs a request a retransmission timeout, during which its client
// opens more connections. The gateway therefore also scales the credit by the loss on its links to other nodes.
// Tenants' connections do not count, because a tenant controls their loss. Nor does the worst link, or one worker's
// faulty interface would make every gateway shed. See journal/packet-loss.md.

const (
	// LossInterval is the time between two samples of a link, and between two changes of lossMeter.reduction.
	LossInterval = 50 * time.Millisecond
	// An interval shows congestion if over one in lossDivisor segments, plus lossAllowance, were retransmissions.
	lossDivisor, lossAllowance = 100, 2
	// lossRecoveryTime is the time in which the credit returns from none to all.
	lossRecoveryTime = 10 * time.Second
)

// lossMeter halves the credit after each interval with congestion, and restores it linearly.
type lossMeter struct {
	// reduction is the part of the credit that is withheld, from 0 to 1.
	reduction float64
	// The counts begin at intervalStart.
	intervalStart    time.Duration
	total, worstLink segmentCounts
}

type segmentCounts struct{ sentCount, retransmittedCount int }

// recordSegments takes the TCP segments that one link to a guard or worker has sent since its last sample.
func (l *lossMeter) recordSegments(now time.Duration, sentCount, retransmittedCount int) {
	l.total.sentCount += sentCount
	l.total.retransmittedCount += retransmittedCount
	if retransmittedCount > l.worstLink.retransmittedCount {
		l.worstLink = segmentCounts{sentCount, retransmittedCount}
	}
	elapsed := now - l.intervalStart
	if elapsed < LossInterval {
		return
	}
	reduction := max(l.reduction-float64(elapsed)/float64(lossRecoveryTime), 0)
	if l.isCongested() {
		reduction = (1 + reduction) / 2
	}
	*l = lossMeter{reduction: reduction, intervalStart: now}
}

func (l *lossMeter) isCongested() bool {
	sentCount := l.total.sentCount - l.worstLink.sentCount
	return l.total.retransmittedCount-l.worstLink.retransmittedCount > sentCount/lossDivisor+lossAllowance
}

// scaleCredit returns the part of a credit that the loss leaves.
func (l *lossMeter) scaleCredit(credit int) int { return credit - int(float64(credit)*l.reduction) }
