package lifecycle

import (
	"cmp"
	"maps"
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The headroom controller limits the processor time that best-effort requests take from a gateway. Its input is how
// long requests wait between the kernel and the gateway, which rises whether the time goes to requests, to streams, to
// other processes or to the host. The waits of streams' tokens, and those at other gateways of the host, count too.
// Its output is a limit on recent best-effort work, which tenants share max-min fairly.
// journal/gateway-headroom.md has the measurements.

const (
	// The target delay is the shortest deadline over deadlineDivisor: P7 leaves a third of
	// a deadline for two commits and the wait for a slot.
	deadlineDivisor = 8
	minTargetDelay  = 25 * time.Millisecond
	maxTargetDelay  = 200 * time.Millisecond
	// The mean wait should stay below the target delay over waitsPerTargetDelay: a request passes its gateway four times.
	waitsPerTargetDelay = 4
	// A wait counts as at most maxWaitPressure targets, so that a few old requests do not pass for a queue.
	maxWaitPressure = 3
	// waitMeanTime is the time constant of the mean waits. priorWaitCount waits of 0 are part of each.
	waitMeanTime   = 50 * time.Millisecond
	priorWaitCount = 4
	// workDecayTime is the time constant of the work, and the least time in which the limit changes by a factor of e.
	workDecayTime = 100 * time.Millisecond
	// A stall leaves a queue that drains by itself. A queue is standing once the pressure has exceeded 1 for
	// standingTime, and until it has not for standingGap. Before that, the limit is at least usualWorkMultiple times the
	// mean work of usualWorkTime, which stops a flood but not the usual load.
	standingTime, standingGap        = 100 * time.Millisecond, 2 * time.Second
	usualWorkMultiple, usualWorkTime = 2, time.Second
	// From minSharedPressure on, a gateway checks in each contentionCheckInterval whether it competes for cores.
	minSharedPressure       = 0.5
	contentionCheckInterval = 100 * time.Millisecond
	// limitStepInterval is the least time between two changes of the limit.
	limitStepInterval = 2 * time.Millisecond

	// Work is counted in requests. bytesPerWorkUnit of a body cost as much as one.
	bytesPerWorkUnit = 32 << 10
	// minWorkLimit is about 1% of a core.
	minWorkLimit = 16
	// Unless contracts or streams wait, the limit leaves a unit of work for every headsPerWorkUnit requests. A flood that
	// exceeds even the rate of refusals then leaves the other tenants that much.
	headsPerWorkUnit = 16
	// A tenant of weight 1 may have workPerFreeUnit times the work that remains free.
	workPerFreeUnit = 4
	// The limit ends when it exceeds the work by releaseFactor.
	releaseFactor = 4
)

// MaxOutputDelay is the output delay above which the gateway has no capacity for another best-effort stream.
const MaxOutputDelay = 20 * time.Millisecond

// decayingSum is a sum whose terms lose a factor of e in each time constant.
type decayingSum struct {
	value     float64
	updatedAt time.Duration
}

func (s *decayingSum) decayTo(now, timeConstant time.Duration) float64 {
	s.value *= math.Exp(-float64(now-s.updatedAt) / float64(timeConstant))
	s.updatedAt = now
	return s.value
}

// waitMeter has the recent waits, in units of the target.
type waitMeter struct{ sum, count decayingSum }

func (w *waitMeter) addWait(pressure float64) {
	w.sum.value += min(pressure, maxWaitPressure)
	w.count.value++
}

func (w *waitMeter) getPressure(now time.Duration) float64 {
	return w.sum.decayTo(now, waitMeanTime) / (w.count.decayTo(now, waitMeanTime) + priorWaitCount)
}

type headroomController struct {
	*environment
	// targetDelay is the wait before admission that the contracts tolerate.
	targetDelay time.Duration
	// contractWaits has the requests that may be in-floor, and allWaits every request.
	contractWaits, allWaits waitMeter
	work, usualWork         decayingSum
	// pressureTime is the time for which this gateway's own pressure has exceeded 1, without its stalls.
	pressureTime, standingUntil time.Duration
	// limit is 0 while there is none. workByTenant is kept only under a limit.
	limit        float64
	workByTenant map[protocol.TenantID]decayingSum
	nextExpiry   time.Duration
	// hostPressure has the gateways that compete with this one for cores. They report only standing queues.
	hostPressure      protocol.RecentPressure
	hostStandingUntil time.Duration
	// isContended is the result of Config.MeasureContention, which is called again from nextContentionCheck.
	isContended         bool
	nextContentionCheck time.Duration
}

func newHeadroomController(env *environment) headroomController {
	return headroomController{environment: env, targetDelay: maxTargetDelay}
}

func (c *headroomController) adoptPlan(plan *catalog.Plan) {
	target := maxTargetDelay
	for index := range plan.Contracts {
		target = min(target, plan.Contracts[index].Deadline/deadlineDivisor)
	}
	c.targetDelay = max(target, minTargetDelay)
}

// recordHostPressure takes ShardReply.HostPressure.
func (c *headroomController) recordHostPressure(pressure protocol.Pressure) {
	c.hostPressure.Record(c.now, pressure)
}

// recordWait takes the time for which a request's head has waited.
func (c *headroomController) recordWait(wait time.Duration, mayBeInFloor bool) {
	c.updateWorkLimit()
	pressure := c.convertToPressure(wait)
	c.allWaits.addWait(pressure)
	if mayBeInFloor {
		c.contractWaits.addWait(pressure)
	}
}

// getContractPressure includes the requests that wait for their connections' handshakes. Those yield to open
// connections, so best-effort requests would otherwise take both their time and the client's idle connections.
func (c *headroomController) getContractPressure() float64 {
	return max(c.contractWaits.getPressure(c.now), min(c.convertToPressure(c.handshakeDelay), maxWaitPressure))
}

func (c *headroomController) convertToPressure(wait time.Duration) float64 {
	return waitsPerTargetDelay * float64(wait) / float64(c.targetDelay)
}

// updateWorkLimit integrates the pressure, which is 1 at the target. From 2 on, the limit falls as fast as the work
// decays, which stops the heavy tenants.
func (c *headroomController) updateWorkLimit() {
	elapsed := c.now - c.work.updatedAt
	if elapsed < limitStepInterval {
		return
	}
	urgentPressure := max(
		c.getContractPressure(),
		min(float64(c.outputDelay)/float64(MaxOutputDelay), maxWaitPressure),
	)
	pressure := max(urgentPressure, c.allWaits.getPressure(c.now))
	c.detectStandingQueue(c.now, elapsed, pressure)
	hostPressure := float64(c.hostPressure.Get(c.now)) / protocol.PressureScale
	if hostPressure > 1 {
		c.hostStandingUntil = c.now + standingGap
	}
	urgentPressure, pressure = max(urgentPressure, hostPressure), max(pressure, hostPressure)
	work := c.work.decayTo(c.now, workDecayTime)
	usualWork := c.usualWork.decayTo(c.now, usualWorkTime) / float64(usualWorkTime/workDecayTime)
	if pressure <= 1 && c.limit == 0 {
		return
	}
	minLimit := float64(minWorkLimit)
	if urgentPressure <= 1 {
		minLimit += c.allWaits.count.value * float64(workDecayTime/waitMeanTime) / headsPerWorkUnit
	}
	if effectiveLimit := work + work/workPerFreeUnit; pressure > 1 { // A higher limit would take long to have an effect.
		c.limit = min(cmp.Or(c.limit, effectiveLimit), effectiveLimit)
	}
	c.limit = max(c.limit*math.Exp(max(1-pressure, -1)*float64(elapsed)/float64(workDecayTime)), minLimit)
	if c.now >= max(c.standingUntil, c.hostStandingUntil) {
		c.limit = max(c.limit, usualWorkMultiple*usualWork)
	}
	if pressure <= 1 && c.limit > releaseFactor*max(work, minLimit) {
		c.limit, c.workByTenant = 0, nil
	} else if c.now >= c.nextExpiry {
		c.nextExpiry = c.now + expiryInterval
		maps.DeleteFunc(c.workByTenant, func(_ protocol.TenantID, sum decayingSum) bool {
			return c.now-sum.updatedAt > expiryInterval
		})
	}
}

func (c *headroomController) detectStandingQueue(now, elapsed time.Duration, pressure float64) {
	if pressure <= 1 {
		c.pressureTime = 0
		return
	}
	c.pressureTime += min(elapsed, waitMeanTime)
	if c.pressureTime >= standingTime || now < c.standingUntil {
		c.standingUntil = now + standingGap
	}
}

// getSharedPressure returns ShardRequest.Pressure. A gateway with mostly in-floor requests has little to shed, and the
// scheduler gives it no more time than its neighbors. If it is merely busy, or stopped by a hypervisor, their shedding
// would not help it.
func (c *headroomController) getSharedPressure() protocol.Pressure {
	pressure := c.getContractPressure()
	if pressure < minSharedPressure || c.now >= c.standingUntil || c.config.MeasureContention == nil {
		return 0
	}
	if c.now >= c.nextContentionCheck {
		c.isContended, c.nextContentionCheck = c.config.MeasureContention(), c.now+contentionCheckInterval
	}
	if !c.isContended {
		return 0
	}
	return protocol.Pressure(pressure * protocol.PressureScale)
}

// take counts a best-effort request with byteCount bytes of body, or reports false if it must be shed.
func (c *headroomController) take(tenant protocol.TenantID, byteCount int) bool {
	c.updateWorkLimit()
	// The limit needs standingTime to fall, and each request that holds a connection meanwhile costs another handshake.
	if c.convertToPressure(c.handshakeDelay) > 1 {
		return false
	}
	cost := 1 + float64(byteCount)/bytesPerWorkUnit
	if c.limit != 0 {
		own := c.workByTenant[tenant]
		weight := float64(max(c.catalog.GetTenant(tenant).Weight, 1))
		if own.decayTo(c.now, workDecayTime) >= weight*workPerFreeUnit*(c.limit-c.work.value) {
			return false
		}
		if c.workByTenant == nil {
			c.workByTenant = map[protocol.TenantID]decayingSum{}
		}
		own.value += cost
		c.workByTenant[tenant] = own
	}
	c.work.value += cost
	c.usualWork.value += cost
	return true
}
