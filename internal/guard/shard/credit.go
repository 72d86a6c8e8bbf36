package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The leader issues the credit for all attempts and lookups that no floor gate passes. Its signal is the round trip
// that the gateways measure, since in-floor requests wait in the same sockets, run queues, steps and commits.
// One controller sets the total from the median over the gateways, and the total is divided max-min fairly. Each
// session has a controller too, for a link or a gateway that is slower than the others.
// journal/overload-at-the-leader.md has the measurements.

const (
	// The target round trip is the shortest deadline over deadlineDivisor. P7 leaves a third of a deadline for the
	// slowest of a thousand requests, each of which takes two round trips and visits a worker.
	deadlineDivisor = 16
	minTargetDelay  = 12 * time.Millisecond
	maxTargetDelay  = 100 * time.Millisecond
	// sessionTargetMultiple sets a session's own target, as a multiple of the shard's.
	sessionTargetMultiple = 2
	// A slow disk or a distant gateway lengthens even the shortest round trip, and less credit does not help. A lack
	// of processor time spares a few. So the target is at least pathDelayMultiple times the shortest one.
	pathDelayMultiple = 3
	// That estimate rises only after pathSampleTime with the least credit, and at most to maxPathDelay.
	pathSampleTime, maxPathDelay = 300 * time.Millisecond, 150 * time.Millisecond
	// Nor does it rise while the leader's steps take over maxIdleBusyShare of its time, averaged over busyShareTime.
	maxIdleBusyShare, busyShareTime = 0.75, 100 * time.Millisecond
	// If the credit makes every round trip standingQueueMultiple times as long, the estimate may itself have been a
	// queue, and loses one pathDecayDivisor-th.
	standingQueueMultiple, pathDecayDivisor = 2, 5

	// maxCreditGrowth doubles a limit in the two round trips before the samples show a change.
	maxCreditGrowth = math.Sqrt2
	// An admitted request also costs time when it ends, so a lack of processors shows later than that. Beyond its
	// usual use, which is a mean over usualUseTime, a limit so takes doublingTime to double, and cautiousDoublingTime
	// within cautionTime of a decrease. From bottleneckBusyShare, the queue is the leader's own, and shows at once.
	bottleneckBusyShare               = 0.5
	usualUseTime, doublingTime        = time.Second, 50 * time.Millisecond
	cautionTime, cautiousDoublingTime = 500 * time.Millisecond, 300 * time.Millisecond
	// A shard is overloaded once requests have waited for credit for overloadTime, with no gap of overloadGap.
	overloadTime, overloadGap = time.Second, 300 * time.Millisecond
	// The total credit is at least minTotalCredit, and one for each session.
	minTotalCredit = 16
	// A new leader starts with idleCredit for each session, and at least minIdleTotalCredit, and keeps that without
	// demand. More would be a long queue at a slow leader when a flood begins.
	idleCredit, minIdleTotalCredit = 8, 48
	// idleSessionLimit is the limit of a session's own controller without demand.
	idleSessionLimit = 64

	// The credit is divided once in minCreditInterval, or in creditIntervalPerSession for each session.
	minCreditInterval        = 5 * time.Millisecond
	creditIntervalPerSession = 20 * time.Microsecond
)

// delaySamples summarizes round trips.
type delaySamples struct {
	weightedSum, shortest time.Duration
	weight                int
}

func (s *delaySamples) add(mean, shortest time.Duration, weight int) {
	if s.weight == 0 || shortest < s.shortest {
		s.shortest = shortest
	}
	s.weightedSum += mean * time.Duration(weight)
	s.weight += weight
}

func (s *delaySamples) getMean() time.Duration {
	return s.weightedSum / time.Duration(max(s.weight, 1))
}

// creditController keeps a limit on unacknowledged requests at which their round trip meets a target.
type creditController struct {
	limit, usualUse float64
	cautiousUntil   time.Duration
	// samples are those since updatedAt.
	samples   delaySamples
	updatedAt time.Duration
	// pathDelay is the shortest round trip. unloaded has the samples since unloadedAt, all with the least credit.
	pathDelay  time.Duration
	unloaded   delaySamples
	unloadedAt time.Duration
}

// creditGoal is what a controller aims at.
type creditGoal struct {
	target time.Duration
	// minimum is the least limit, and idle the limit that is kept without demand.
	minimum, idle int
	// busyShare is the share of time in which the leader decides.
	busyShare float64
}

// addSamples changes the limit at most once in a round trip. demand is the count of requests that are unacknowledged
// or wait for credit.
func (c *creditController) addSamples(now time.Duration, added delaySamples, demand int, goal creditGoal) {
	c.samples.add(added.getMean(), added.shortest, 1)
	delay := c.samples.getMean()
	if now-c.updatedAt < delay {
		return
	}
	usedCount := min(c.limit, float64(demand))
	isUnloaded := usedCount <= float64(goal.minimum) && goal.busyShare <= maxIdleBusyShare
	c.updatePathDelay(now, isUnloaded, float64(demand) > c.limit)
	// The square root halves the gain, because a change shows in the samples only after two round trips.
	factor := math.Sqrt(float64(goal.target) / float64(delay))
	if ratio := pathDelayMultiple * float64(c.pathDelay) / float64(delay); ratio > 1 {
		factor = max(factor, ratio)
	} else {
		factor = max(factor, math.Sqrt(ratio))
	}
	elapsed := now - c.updatedAt
	if factor < 1 {
		c.limit, c.cautiousUntil = usedCount*factor, now+cautionTime
	} else {
		bound := min(c.getGrowthBound(now, goal), float64(max(2*demand, goal.idle)))
		c.limit = min(c.limit*min(factor, maxCreditGrowth), bound)
	}
	c.usualUse += (usedCount - c.usualUse) * float64(elapsed) / float64(elapsed+usualUseTime)
	c.limit = max(c.limit, float64(goal.minimum))
	c.samples, c.updatedAt = delaySamples{}, now
}

func (c *creditController) getGrowthBound(now time.Duration, goal creditGoal) float64 {
	duration := doublingTime
	if now < c.cautiousUntil && goal.busyShare < bottleneckBusyShare {
		duration = cautiousDoublingTime
	}
	return max(c.usualUse, c.limit*math.Exp2(min(float64(now-c.updatedAt)/float64(duration), 1)))
}

func (c *creditController) updatePathDelay(now time.Duration, isUnloaded, isLimiting bool) {
	c.unloaded.add(0, c.samples.shortest, 1)
	switch {
	case isUnloaded && now-c.unloadedAt < pathSampleTime:
		return
	case isUnloaded:
		c.pathDelay = min(c.unloaded.shortest, maxPathDelay)
	case isLimiting && c.samples.shortest > standingQueueMultiple*c.pathDelay:
		c.pathDelay -= c.pathDelay / pathDecayDivisor
	}
	c.pathDelay = min(c.pathDelay, c.unloaded.shortest)
	c.unloaded, c.unloadedAt = delaySamples{}, now
}

// sessionCredit outlives a session's epochs.
type sessionCredit struct {
	controller creditController
	granted    int
	// delay has the batches since the last division. demand is the highest among them, or else the previous one.
	delay    delaySamples
	demand   int
	hasBatch bool
}

func newSessionCredit() sessionCredit {
	return sessionCredit{controller: creditController{limit: idleSessionLimit}, granted: idleCredit}
}

// addBatch weighs a batch's delay by the requests that waited for it.
func (c *sessionCredit) addBatch(request *protocol.ShardRequest) {
	if !c.hasBatch {
		c.demand, c.hasBatch = 0, true
	}
	c.demand = max(c.demand, int(request.Demand))
	if request.QueueDelay > 0 {
		c.delay.add(request.QueueDelay, request.QueueDelay,
			1+len(request.Attempts)+len(request.Reports)+len(request.Queries))
	}
}

// creditIssuer sets each session's credit.
type creditIssuer struct {
	controller   creditController
	target       time.Duration
	plansVersion uint64
	busyShare    float64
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
	for _, contract := range current.Plans.GetLatest().Contracts {
		i.target = min(i.target, max(contract.Deadline/deadlineDivisor, minTargetDelay))
	}
}

// addStep takes the time between the starts of two steps, and how long the first took.
func (i *creditIssuer) addStep(elapsed, workTime time.Duration) {
	i.busyShare = (i.busyShare*float64(busyShareTime) + float64(workTime)) / float64(busyShareTime+elapsed)
}

// updateCredits runs the controllers on the batches since the last division, and divides the total again.
func (i *creditIssuer) updateCredits(now time.Duration, sessions []*session) {
	count := len(sessions)
	if now < i.nextDivision || count == 0 {
		return
	}
	i.nextDivision = now + max(minCreditInterval, time.Duration(count)*creditIntervalPerSession)
	i.sorted = i.sorted[:0]
	goal := creditGoal{i.target, max(minTotalCredit, count), max(minIdleTotalCredit, idleCredit*count), i.busyShare}
	sessionGoal := creditGoal{sessionTargetMultiple * i.target, idleCredit, idleSessionLimit, i.busyShare}
	demand := 0
	for _, current := range sessions {
		credit := &current.credit
		if credit.delay.weight > 0 {
			credit.controller.addSamples(now, credit.delay, credit.demand, sessionGoal)
		}
		demand += credit.getUsableDemand()
		i.sorted = append(i.sorted, credit)
	}
	if i.controller.limit == 0 {
		i.controller.limit = float64(goal.idle)
	}
	if median := i.takeMedianSession(); median.delay.weight > 0 {
		// A queue that the sessions' own controllers keep short would never show as a standing one.
		if now < median.controller.cautiousUntil && median.controller.limit > idleCredit {
			i.controller.pathDelay = min(i.controller.pathDelay, median.controller.pathDelay/sessionTargetMultiple)
		}
		i.controller.addSamples(now, median.delay, demand, goal)
	}
	if float64(demand) > i.controller.limit {
		if now-i.limitedAt > overloadGap {
			i.limitedSince = now
		}
		i.limitedAt = now
	}
	i.divideTotal(demand)
}

// IsOverloaded reports whether the gateways have for some time offered more than the credit allows.
func (l *Leader) IsOverloaded() bool {
	issuer := &l.sessions.issuer
	return l.step.elapsed-issuer.limitedAt <= overloadGap && issuer.limitedAt-issuer.limitedSince >= overloadTime
}

func (c *sessionCredit) getUsableDemand() int { return min(c.demand, int(c.controller.limit)) }

// takeMedianSession returns a copy of the session with the weighted median delay, and clears the samples of all.
func (i *creditIssuer) takeMedianSession() (median sessionCredit) {
	slices.SortFunc(i.sorted, func(a, b *sessionCredit) int { return cmp.Compare(a.delay.getMean(), b.delay.getMean()) })
	totalWeight, weight := 0, 0
	for _, credit := range i.sorted {
		totalWeight += credit.delay.weight
	}
	for _, credit := range i.sorted {
		if 2*weight < totalWeight {
			median = *credit
		}
		weight += credit.delay.weight
		credit.delay, credit.hasBatch = delaySamples{}, false
	}
	return median
}

// divideTotal gives each session its demand and an equal part of the rest, or else a max-min fair share.
func (i *creditIssuer) divideTotal(demand int) {
	remaining := int(i.controller.limit)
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
		credit.granted = min(granted, int(credit.controller.limit))
	}
}
