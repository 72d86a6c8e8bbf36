package lifecycle

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/protocol"
)

const (
	// laneCapacity is the largest lane.limit.
	laneCapacity = 8192
	// minLaneLimit keeps some best-effort traffic flowing under any overload.
	minLaneLimit = 8

	// controlInterval is the time between two adjustments of a lane's limit.
	controlInterval = 50 * time.Millisecond
	// congestedIntervals is the count of consecutive intervals over the target that lower the limit.
	// A leader election is shorter.
	congestedIntervals = 3
	// cautiousDuration is how long a congestion is expected to return.
	cautiousDuration = 5 * time.Second
	// baselinePeriod is the time for which the shortest admission delay is remembered, at least.
	baselinePeriod = 10 * time.Second
	// The target is the shortest deadline over deadlineDivisor: P7 leaves a third of
	// a deadline for two commits and the wait for a slot.
	deadlineDivisor = 10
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
}

func newLane() lane { return lane{limit: laneCapacity, countByTenant: map[protocol.TenantID]int{}} }

// enter reports whether there was room for the request.
func (l *lane) enter(request *Request) bool {
	tenant := request.Attempt.Tenant
	if l.count >= l.limit || l.countByTenant[tenant] >= l.limit-l.count {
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

// delayControl sets the limit of a shard's best-effort lane from the admission delay: the time from a
// request's arrival in the socket to its decision. That delay grows whichever of the gateway's processor,
// the network, the leader or the log is the bottleneck. journal/overload.md has the measurements.
type delayControl struct {
	// delaySum and sampleCount cover the decisions of this controlInterval.
	delaySum    time.Duration
	sampleCount int
	// shortest and previousShortest are the least delays in two baselinePeriods, or 0: the delay without queueing.
	shortest, previousShortest time.Duration
	intervalEnd, periodEnd     time.Duration
	congestedCount             int
	// Before cautiousUntil, the limit rises quickly only to safeLimit, half of the one that was too high.
	cautiousUntil time.Duration
	safeLimit     int
}

func (c *delayControl) addSample(delay time.Duration) {
	c.delaySum += delay
	c.sampleCount++
	c.shortest = min(cmp.Or(c.shortest, delay), delay)
}

// adjustLimit ends a controlInterval if it is due. longestWait is the age of the oldest
// undecided attempt, which is the only evidence while there are no decisions.
func (c *delayControl) adjustLimit(now, target, longestWait time.Duration, l *lane) {
	if now < c.intervalEnd {
		return
	}
	delay := longestWait
	if c.sampleCount > 0 {
		delay = c.delaySum / time.Duration(c.sampleCount)
	}
	excess := delay - min(cmp.Or(c.previousShortest, c.shortest), cmp.Or(c.shortest, c.previousShortest))
	switch {
	case excess > target:
		// Soon after a congestion, one interval is enough evidence.
		if c.congestedCount++; c.congestedCount >= congestedIntervals || now < c.cautiousUntil {
			c.lowerLimit(now, float64(target)/float64(excess), l)
		}
	case now >= c.cautiousUntil || l.limit < c.safeLimit:
		c.congestedCount, l.limit = 0, min(l.limit+l.limit/4, laneCapacity)
	case excess <= target/2:
		c.congestedCount, l.limit = 0, min(l.limit+l.limit/64+1, laneCapacity)
	default:
		c.congestedCount = 0
	}
	c.delaySum, c.sampleCount, c.intervalEnd, l.peakCount = 0, 0, now+controlInterval, l.count
	if now >= c.periodEnd && c.shortest != 0 {
		c.previousShortest, c.shortest, c.periodEnd = c.shortest, 0, now+baselinePeriod
	}
}

func (c *delayControl) lowerLimit(now time.Duration, factor float64, l *lane) {
	used := min(l.limit, 2*l.peakCount) // One tenant gets only half of the limit.
	if c.congestedCount == 1 || now >= c.cautiousUntil {
		c.safeLimit = used / 2
	}
	l.limit, c.cautiousUntil = max(int(min(max(factor, 0.5), 0.9)*float64(used)), minLaneLimit), now+cautiousDuration
}

// getTargetDelay returns the queueing delay that the contracts tolerate in admission.
func getTargetDelay(plan *catalog.Plan) time.Duration {
	target := maxTargetDelay
	for index := range plan.Contracts {
		target = min(target, plan.Contracts[index].Deadline/deadlineDivisor)
	}
	return max(target, minTargetDelay)
}
