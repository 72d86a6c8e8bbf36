package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// laneCapacity is the largest lane.limit.
	laneCapacity = 8192
	// minLaneLimit keeps some best-effort traffic flowing under any overload.
	minLaneLimit = 8

	// controlInterval is the time between two adjustments of a lane's limit.
	controlInterval = 50 * time.Millisecond
	// congestedIntervals is the count of consecutive intervals over the target that lower the limit.
	congestedIntervals = 2
	// maxIneffectiveIntervals is the count of them that shows that shedding does not lower the delay.
	maxIneffectiveIntervals = 40
	// stallMultiple times the target without any decision stops further attempts. An election is shorter.
	stallMultiple = 5
	// inputAgeWeight counts the wait in a socket again for the decision and the outcome, which wait for the same processor.
	inputAgeWeight = 3
	// slowIncreaseDuration is how long a congestion is expected to return.
	slowIncreaseDuration = 5 * time.Second
	// baselinePeriod is the time for which the fastest decision is remembered, at least.
	baselinePeriod = 10 * time.Second
	// The target is the shortest deadline over deadlineDivisor: P7 leaves a third of
	// a deadline for two commits and the wait for a slot.
	deadlineDivisor = 8
	minTargetDelay  = 25 * time.Millisecond
	maxTargetDelay  = 200 * time.Millisecond
)

// lane limits the unanswered requests that cannot be in-floor. A tenant may hold
// no more of it than remains free, so a flood leaves room for the others.
type lane struct {
	limit, count  int
	countByTenant map[protocol.TenantID]int
	// peakCount is the largest count in this controlInterval.
	peakCount int
	// hasRefused says that a request found no room in this baselinePeriod.
	hasRefused bool
}

func newLane() lane { return lane{limit: laneCapacity, countByTenant: map[protocol.TenantID]int{}} }

// enter reports whether there was room for the request.
func (l *lane) enter(request *Request) bool {
	tenant := request.Attempt.Tenant
	if l.count >= l.limit || l.countByTenant[tenant] >= l.limit-l.count {
		l.hasRefused = true
		return false
	}
	l.countByTenant[tenant]++
	l.count++
	l.peakCount, request.lane = max(l.peakCount, l.count), l
	return true
}

func (r *Request) leaveLane() {
	if r.lane != nil {
		r.lane.countByTenant[r.Attempt.Tenant]--
		r.lane.count--
		r.lane = nil
	}
}

// delayControl sets the limit of a shard's best-effort lane from the standing delay: the weighted mean wait of
// requests in their sockets, plus the time by which even the fastest decision of an interval exceeded
// the baseline. A queue in the gateway, the network, the leader or the log raises it, and jitter does not.
// journal/overload.md has the measurements.
type delayControl struct {
	// inputAgeSum, fastest and sampleCount cover the decisions of this controlInterval.
	inputAgeSum, fastest time.Duration
	sampleCount          int
	// The baseline is the lower of these, the fastest decisions of two baselinePeriods.
	periodFastest, previousFastest time.Duration
	intervalEnd, periodEnd         time.Duration
	congestedCount                 int
	// Before slowIncreaseUntil, the limit rises quickly only to safeLimit, half of the one that was too high.
	slowIncreaseUntil time.Duration
	safeLimit         int
}

func (c *delayControl) addSample(inputAge, decisionTime time.Duration) {
	if c.sampleCount == 0 || decisionTime < c.fastest {
		c.fastest = decisionTime
	}
	c.inputAgeSum += inputAge
	c.sampleCount++
}

// takeStandingDelay ends an interval that has samples.
func (c *delayControl) takeStandingDelay(now time.Duration, l *lane) time.Duration {
	if c.periodEnd == 0 {
		c.periodFastest, c.previousFastest = c.fastest, c.fastest
	}
	if now >= c.periodEnd {
		// While the limit holds a queue near the target, a new baseline would absorb that queue.
		if !l.hasRefused || c.congestedCount >= maxIneffectiveIntervals {
			c.previousFastest, c.periodFastest = c.periodFastest, c.fastest
		}
		c.periodEnd, l.hasRefused = now+baselinePeriod, false
	}
	c.periodFastest = min(c.periodFastest, c.fastest)
	delay := inputAgeWeight*c.inputAgeSum/time.Duration(
		c.sampleCount,
	) + c.fastest - min(
		c.periodFastest,
		c.previousFastest,
	)
	c.inputAgeSum, c.sampleCount = 0, 0
	return delay
}

// adjustLimit ends a controlInterval if it is due. longestWait is the age of the oldest undecided attempt, or 0.
func (c *delayControl) adjustLimit(now, target, longestWait time.Duration, l *lane) {
	if now < c.intervalEnd {
		return
	}
	var delay time.Duration
	isStalled := c.sampleCount == 0 && longestWait > 0
	if c.sampleCount > 0 {
		delay = c.takeStandingDelay(now, l)
	}
	switch {
	case isStalled: // That says nothing of the capacity, but the backlog must stop growing.
		if longestWait-c.periodFastest > stallMultiple*target {
			l.limit = min(l.limit, max(l.count, minLaneLimit))
		}
	case delay > target:
		c.congestedCount++
		if c.congestedCount >= congestedIntervals {
			c.lowerLimit(now, float64(target)/float64(delay), l)
		}
	case now >= c.slowIncreaseUntil || l.limit < c.safeLimit:
		c.congestedCount, l.limit = 0, min(l.limit+l.limit/4, laneCapacity)
	case delay <= target/2:
		c.congestedCount, l.limit = 0, min(l.limit+l.limit/32+1, laneCapacity)
	default:
		c.congestedCount = 0
	}
	c.intervalEnd, l.peakCount = now+controlInterval, l.count
}

func (c *delayControl) lowerLimit(now time.Duration, factor float64, l *lane) {
	used := min(l.limit, 2*l.peakCount) // One tenant gets only half of the limit.
	if c.congestedCount == congestedIntervals {
		c.safeLimit = used / 2
	}
	l.limit = max(int(min(max(factor, 0.5), 0.9)*float64(used)), minLaneLimit)
	c.slowIncreaseUntil = now + slowIncreaseDuration
}

// getTargetDelay returns the standing delay that the contracts tolerate in admission.
func getTargetDelay(plan *catalog.Plan) time.Duration {
	target := maxTargetDelay
	for index := range plan.Contracts {
		target = min(target, plan.Contracts[index].Deadline/deadlineDivisor)
	}
	return max(target, minTargetDelay)
}
