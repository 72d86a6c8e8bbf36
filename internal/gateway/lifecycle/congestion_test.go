package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// retryingLoad offers in-floor requests to a bottleneck. Its clients retry guard_unavailable twice.
type retryingLoad struct {
	*bottleneck
	retryCounts map[*Request]int
}

func newRetryingLoad(t *testing.T) *retryingLoad {
	b := newBottleneck(t)
	b.setContract(20_000, 2000)
	b.maxCredit = 1 // as from a saturated leader
	return &retryingLoad{b, map[*Request]int{}}
}

// run offers 4 new requests each millisecond, and decides decidedCount attempts after latency. It returns the count of
// the answers, and their longest delay.
func (l *retryingLoad) run(duration, latency time.Duration, decidedCount int) (answerCount int, delay time.Duration) {
	for end := l.time + duration; l.time < end; l.runFor(time.Millisecond) {
		for range 4 {
			l.submitAged(assuredTenant, 0)
		}
		l.enqueueBatches()
		l.budget += decidedCount
		for len(l.queue) > 0 && l.time-l.sentAt[0] >= latency && len(l.queue[0].Attempts) <= l.budget {
			l.decideOldestBatch()
		}
		if len(l.queue) == 0 || l.time-l.sentAt[0] < latency {
			l.budget = min(l.budget, decidedCount)
		}
		finished := l.finished
		l.finished = nil
		for _, request := range finished {
			if request.EndReason == EndAnswered {
				answerCount, delay = answerCount+1, max(delay, request.DecidedAt-request.ReceivedAt)
			} else if count := l.retryCounts[request]; count < 2 {
				l.retryCounts[l.submitAged(assuredTenant, 0)] = count + 1
			}
		}
	}
	return answerCount, delay
}

func TestRetriesDoNotSustainTheLeadersBacklog(t *testing.T) {
	l := newRetryingLoad(t)
	const latency = 5 * time.Millisecond
	l.run(2*time.Second, latency, 5)
	l.run(3*time.Second, latency, 2)
	answerCount, _ := l.run(3*time.Second, latency, 2)
	assert.Greater(t, answerCount, 6000*9/10, "answers of a leader with half of the needed capacity")
	l.run(5*time.Second, latency, 5)
	answerCount, maxDelay := l.run(time.Second, latency, 5)
	assert.InDelta(t, 4000, answerCount, 40)
	assert.Less(t, maxDelay, 20*time.Millisecond)
}

func TestSlowRouteIsNoCongestion(t *testing.T) {
	l := newRetryingLoad(t)
	const latency = 300 * time.Millisecond
	l.run(3*time.Second, latency, 1000)
	l.run(400*time.Millisecond, 2*latency, 1000)
	l.run(3*time.Second, latency, 1000)
	assert.Empty(t, l.retryCounts)
}
