package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The leader issues the credit for all attempts and lookups that no floor gate passes. Its signal is the queueing delay
// that the gateways measure: a round trip less that of the network. It keeps the mean of that at a target, as far as
// the leader is busy, since less credit would not shorten an idle leader's wait for its disk. The total is divided
// max-min fairly, and a session whose own link or gateway has a queue gets less.
// journal/overload-at-the-leader.md has the measurements.

const (
	// The target delay is the shortest deadline over deadlineDivisor. P7 leaves a third of a deadline
	// for the slowest of a thousand requests, each of which takes two round trips and visits a worker.
	deadlineDivisor = 17
	minTargetDelay  = 12 * time.Millisecond
	maxTargetDelay  = 100 * time.Millisecond
	// sessionTargetMultiple sets the target for a session's own queue, as a multiple of the shard's.
	sessionTargetMultiple = 2
	// At half of that target, a session may add sessionGrowth to twice its use. minDelay, in seconds, avoids 0.
	sessionGrowth, minDelay = 256, 1e-6
	// creditMeanTime is the time constant of all means. A sample counts as at most maxSampleMultiple times the delay
	// that is allowed, so that one stall does not pass for a queue.
	creditMeanTime    = 100 * time.Millisecond
	maxSampleMultiple = 2
	// While the credit suffices, the target is higher by spareAllowance of itself. The delay of a load that the leader
	// can serve varies that much, and shedding would not lower it.
	spareAllowance = 0.75
	// A request passes several stages in turn, so a leader is saturated from saturatedShare of one stage's or of the
	// process's time. Below that, the target rises in inverse proportion, at most by a factor of 1 / minSaturation.
	saturatedShare, minSaturation = 0.5, 0.02

	// A shard is overloaded once requests have waited for credit for overloadTime, with no gap of overloadGap.
	overloadTime, overloadGap = time.Second, 300 * time.Millisecond
	// The total credit is at least minTotalCredit, and one for each session.
	minTotalCredit = 16
	// An idle leader, which has yet to measure its capacity, assumes idleCredit for each session, and at least
	// minIdleTotalCredit. More would be a long queue at a slow leader when a flood begins.
	idleCredit, minIdleTotalCredit = 8, 48
	// lookupsPerCredit is the gateways' count of lookups that cost as much as one attempt.
	lookupsPerCredit = 4

	// The credit is divided once in minCreditInterval, or in creditIntervalPerSession for each session.
	minCreditInterval        = 5 * time.Millisecond
	creditIntervalPerSession = 20 * time.Microsecond
)

// movingMean is an exponential moving average with creditMeanTime.
type movingMean float64

// add takes a sample that held for elapsed.
func (m *movingMean) add(sample float64, elapsed time.Duration) {
	*m += (movingMean(sample) - *m) * movingMean(elapsed) / movingMean(elapsed+creditMeanTime)
}

// creditUse has the means of the credit in use and of the queueing delay, in seconds.
type creditUse struct {
	count, delay movingMean
	// limitedShare is the share of time in which the demand exceeds the limit.
	limitedShare movingMean
	updatedAt    time.Duration
}

func (u *creditUse) addSample(now time.Duration, demand, limit int, delay float64) {
	elapsed := min(now-u.updatedAt, creditMeanTime)
	u.count.add(float64(min(demand, limit)), elapsed)
	u.limitedShare.add(float64(min(max(demand-limit, 0), 1)), elapsed)
	u.delay.add(delay, elapsed)
	u.updatedAt = now
}

// sessionCredit outlives a session's generations.
type sessionCredit struct {
	granted int
	// limit is what the session's own queue allows.
	limit int
	use   creditUse
	// pathDelay is the part of the session's delay that has remained at the least credit, such as a relay's.
	pathDelay time.Duration
	// delaySum and weight have the batches since the last division. demand is the highest among them, or else the
	// previous one.
	delaySum       time.Duration
	weight, demand int
	hasBatch       bool
}

func newSessionCredit() sessionCredit {
	return sessionCredit{granted: idleCredit, limit: math.MaxInt32}
}

// addBatch weighs a batch's delay by the requests that waited for it.
func (c *sessionCredit) addBatch(request *protocol.ShardRequest) {
	if !c.hasBatch {
		c.demand, c.hasBatch = 0, true
	}
	c.demand = max(c.demand, int(request.Demand))
	if request.QueueDelay > 0 {
		weight := 1 + len(request.Attempts) + len(request.Reports) + len(request.Queries)
		c.delaySum, c.weight = c.delaySum+request.QueueDelay*time.Duration(weight), c.weight+weight
		c.pathDelay = min(c.pathDelay, request.QueueDelay)
	}
}

// getDelay returns the queueing delay since the last division, or 0.
func (c *sessionCredit) getDelay() time.Duration {
	return max(c.delaySum/time.Duration(max(c.weight, 1))-c.pathDelay, 0)
}

func (c *sessionCredit) getUsableDemand() int { return min(c.demand, c.limit) }

// updateLimit keeps the excess of the session's delay over shardDelay at target.
func (c *sessionCredit) updateLimit(now, shardDelay, target time.Duration) {
	target += shardDelay // A long round trip varies more.
	queueDelay := min(c.getDelay()-shardDelay, maxSampleMultiple*target)
	c.use.addSample(now, c.demand, c.granted, queueDelay.Seconds())
	ratio := target.Seconds() / max(float64(c.use.delay), minDelay)
	limit := float64(c.use.count)*ratio + sessionGrowth*max(ratio-1, 0)
	c.limit = int(min(max(limit, idleCredit), math.MaxInt32))
	if c.limit == idleCredit && queueDelay > target { // So few requests are no queue: the route is long.
		c.pathDelay += queueDelay
	}
}

// creditIssuer sets each session's credit.
type creditIssuer struct {
	limit        int
	target       time.Duration
	plansVersion uint64
	// decideShare is the share of time in which the leader decides, for requestRate requests a second.
	decideShare, requestRate movingMean
	// processShare is the latest Input.ProcessShare.
	processShare float64
	use          creditUse
	nextDivision time.Duration
	// Requests have waited for credit from limitedSince until limitedAt.
	limitedSince, limitedAt time.Duration
	sorted                  []*sessionCredit
}

// setCatalog derives the target from the contracts of all shards, whose nodes may share processors with this one's.
func (i *creditIssuer) setCatalog(current *catalog.Catalog) {
	if i.target != 0 && i.plansVersion == current.PlansVersion {
		return
	}
	i.target, i.plansVersion = maxTargetDelay, current.PlansVersion
	if deadline := current.Plans.GetLatest().GetSums().MinDeadline; deadline != 0 {
		i.target = min(i.target, max(deadline/deadlineDivisor, minTargetDelay))
	}
}

// addStep measures the leader's load.
func (i *creditIssuer) addStep(input *Input) {
	requestCount := float64(len(input.Batch.attempts))
	for _, request := range input.Batch.Requests {
		requestCount += float64(len(request.Queries)) / lookupsPerCredit
	}
	elapsed := max(input.SinceLastStep, time.Microsecond)
	i.decideShare.add(input.LastStepTime.Seconds()/elapsed.Seconds(), elapsed)
	i.requestRate.add(requestCount/elapsed.Seconds(), elapsed)
	i.processShare = input.ProcessShare
}

// updateCredits sets the limits from the batches since the last division, and divides the total again.
func (i *creditIssuer) updateCredits(now time.Duration, sessions []*session) {
	count := len(sessions)
	if now < i.nextDivision || count == 0 {
		return
	}
	i.nextDivision = now + max(minCreditInterval, time.Duration(count)*creditIntervalPerSession)
	i.sorted = i.sorted[:0]
	for _, current := range sessions {
		i.sorted = append(i.sorted, &current.credit)
	}
	delay, hasDelay := i.findMedianDelay()
	demand := 0
	for _, credit := range i.sorted {
		if credit.weight > 0 {
			credit.updateLimit(now, delay, sessionTargetMultiple*i.target)
		}
		credit.delaySum, credit.weight, credit.hasBatch = 0, 0, false
		demand += credit.getUsableDemand()
	}
	i.updateLimit(now, delay, hasDelay, demand)
	if demand > i.limit {
		if now-i.limitedAt > overloadGap {
			i.limitedSince = now
		}
		i.limitedAt = now
	}
	i.divideTotal(demand)
}

// updateLimit adds to the credit in use as many requests as the leader can decide in what is left of the target.
func (i *creditIssuer) updateLimit(now, delay time.Duration, hasDelay bool, demand int) {
	saturation := min(max(max(float64(i.decideShare), i.processShare)/saturatedShare, minSaturation), 1)
	target := i.target.Seconds() / saturation
	idleCapacity := float64(max(minIdleTotalCredit, idleCredit*len(i.sorted))) * (1 - saturation)
	capacity := max(float64(i.requestRate)*target, idleCapacity)
	target *= 1 + spareAllowance*float64(1-i.use.limitedShare)
	if hasDelay {
		i.use.addSample(now, demand, i.limit, min(delay.Seconds(), maxSampleMultiple*target))
	}
	limit := float64(i.use.count) + capacity*(1-float64(i.use.delay)/target)
	i.limit = max(int(min(limit, math.MaxInt32)), minTotalCredit, len(i.sorted))
}

// IsOverloaded reports whether the gateways have for some time offered more than the credit allows.
func (l *Leader) IsOverloaded() bool {
	issuer := &l.sessions.issuer
	return l.step.elapsed-issuer.limitedAt <= overloadGap && issuer.limitedAt-issuer.limitedSince >= overloadTime
}

// findMedianDelay returns the weighted median of the sessions' delays since the last division.
func (i *creditIssuer) findMedianDelay() (median time.Duration, hasDelay bool) {
	slices.SortFunc(i.sorted, func(a, b *sessionCredit) int { return cmp.Compare(a.getDelay(), b.getDelay()) })
	totalWeight, weight := 0, 0
	for _, credit := range i.sorted {
		totalWeight += credit.weight
	}
	for _, credit := range i.sorted {
		if 2*weight < totalWeight {
			median = credit.getDelay()
		}
		weight += credit.weight
	}
	return median, totalWeight > 0
}

// divideTotal gives each session its demand and an equal part of the rest, or else a max-min fair share.
func (i *creditIssuer) divideTotal(demand int) {
	remaining := i.limit
	spare := max(remaining-demand, 0) / len(i.sorted)
	slices.SortFunc(i.sorted, func(a, b *sessionCredit) int { return a.getUsableDemand() - b.getUsableDemand() })
	for index, credit := range i.sorted {
		share, usable := remaining/(len(i.sorted)-index), credit.getUsableDemand()
		remaining -= min(share, usable)
		// A session below its share may double, so that it need not wait for the next division.
		granted := max(min(share, 2*usable+idleCredit), 1)
		if spare > 0 {
			granted = usable + spare
		}
		credit.granted = min(granted, credit.limit)
	}
}
