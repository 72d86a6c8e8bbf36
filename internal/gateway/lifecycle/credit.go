package lifecycle

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A session may have as many unacknowledged attempts and queries as the leader's ShardReply.Credit, plus those that
// were acknowledged in the last horizon. By Little's law, that lets the rate grow while a round trip is shorter than
// the horizon, and makes it fall while it is longer, whether the queue is in the gateway, the network, the leader or
// the log.
// The excess waits in the gateway, where it delays no in-floor request and no outcome, and expires at no cost.
// The horizon is the target delay, or more if even a round trip without a queue needs it.
// journal/credit-and-weights.md has the measurements.

const (
	// horizonPerBaseline lets the rate double in each round trip with distant guards or a slow disk.
	horizonPerBaseline = 2
	// baselineRiseDivisor limits the rise of sendCredit.baseline to 5 ms a second, so that it cannot follow a queue.
	baselineRiseDivisor = 200
	// lookupsPerCredit key lookups, which need no record, learner call or scheduling, count as one attempt.
	lookupsPerCredit = 8
	// Every trialWindowCount windows, a session whose credit falls tries a horizon of trialGain round trips.
	trialWindowCount = 4
	trialGain        = 1.25
)

// sendCredit has a session's unacknowledged batches, and limits the requests in them.
type sendCredit struct {
	batches []unacknowledgedBatch
	// The counts are the sums over batches.
	requestCount, bestEffortCount, lookupCount int
	// offered is the last ShardReply.Credit, and granted the part of it that this gateway's own congestion leaves.
	offered, granted int
	// earned is the count of acknowledged requests, decayed over the horizon until the uptime earnedAt.
	earned   float64
	earnedAt time.Duration
	// baseline is the shortest round trip of a batch with requests. It rises only while nothing waits for credit.
	baseline time.Duration
	// trialHorizon is 0, or the horizon of a trial that no round trip has exceeded. trialPeriod numbers the last trial.
	trialHorizon time.Duration
	trialPeriod  protocol.Window
	// limitsInFloor holds from a reply without credit until no in-floor attempt waits.
	limitsInFloor bool
}

type unacknowledgedBatch struct {
	monotonicSentAt time.Duration
	settlementCount int
	sentAt          time.Duration // in uptime
	// requestCount includes bestEffortCount, and not lookupCount.
	requestCount, bestEffortCount, lookupCount int
}

// clearBatches keeps the credit, so that a new leader starts at the previous rate.
func (c *sendCredit) clearBatches() {
	c.batches = c.batches[:0]
	c.requestCount = 0
	c.bestEffortCount = 0
	c.lookupCount = 0
}

func (c *sendCredit) addBatch(batch unacknowledgedBatch) {
	c.batches = append(c.batches, batch)
	c.requestCount += batch.requestCount
	c.bestEffortCount += batch.bestEffortCount
	c.lookupCount += batch.lookupCount
}

func (c *sendCredit) getLimit() int { return max(c.granted, protocol.MinCredit) + int(c.earned) }

// getInFloorRoom returns how many more in-floor attempts and queries may be sent.
func (c *sendCredit) getInFloorRoom() int {
	if !c.limitsInFloor {
		return math.MaxInt
	}
	return max(c.getLimit()-c.requestCount, 0)
}

// getBestEffortRoom returns how many best-effort requests may follow inFloorCount others in the next batch.
// The granted part is theirs alone, so a slow commit does not stop them all.
func (c *sendCredit) getBestEffortRoom(inFloorCount int) int {
	return max(c.getLimit()-c.requestCount-inFloorCount, c.granted-c.bestEffortCount, 0)
}

// getLookupRoom returns how many more key lookups may be sent. A keyed request is shed only after its lookup, so
// lookups must not wait for the credit whose lack sheds them.
func (c *sendCredit) getLookupRoom() int { return max(c.getLookupLimit()-c.lookupCount, 0) }

func (c *sendCredit) getLookupLimit() int {
	return lookupsPerCredit * max(c.offered, protocol.MinCredit)
}

// acknowledgeBatches removes the oldest count batches, at least one, and adds their requests to the credit.
func (c *sendCredit) acknowledgeBatches(count int, uptime, horizon time.Duration) {
	elapsed := uptime - max(c.earnedAt, c.batches[0].sentAt)
	for _, batch := range c.batches[:count] {
		c.earned += float64(batch.requestCount)
		c.requestCount -= batch.requestCount
		c.bestEffortCount -= batch.bestEffortCount
		c.lookupCount -= batch.lookupCount
	}
	c.earned *= float64(horizon) / float64(horizon+elapsed)
	c.earnedAt = uptime
	c.batches = slices.Delete(c.batches, 0, count)
}

// updateBaseline takes the round trip of the newest batch that a reply acknowledges.
func (c *sendCredit) updateBaseline(batch unacknowledgedBatch, uptime time.Duration, isLimiting bool) {
	roundTrip := uptime - batch.sentAt
	switch {
	case batch.requestCount == 0: // It may have needed no commit.
	case c.baseline == 0 || roundTrip < c.baseline:
		c.baseline = roundTrip
	case !isLimiting:
		c.baseline = min(c.baseline+(uptime-c.earnedAt)/baselineRiseDivisor, roundTrip)
	}
}

// updateCredit takes a reply that acknowledges batchCount more batches.
func (m *Machine) updateCredit(s *session, granted, batchCount int) {
	credit := &s.credit
	credit.offered = granted
	credit.granted = m.scaleByCongestion(s, granted)
	credit.limitsInFloor = granted == 0 || credit.limitsInFloor && len(s.pending.inFloor) > 0
	if batchCount == 0 {
		return
	}
	credit.updateBaseline(credit.batches[batchCount-1], m.uptime, s.isWaitingForCredit())
	m.updateTrial(s)
	horizon := m.getHorizon(s)
	if credit.limitsInFloor && granted > 0 { // The leader has room again, so the rate must grow at any round trip.
		horizon += s.lastRoundTrip
	}
	credit.acknowledgeBatches(batchCount, m.uptime, horizon)
}

// updateTrial tells a commit that has become slower from a queue. Under a longer horizon, a queue grows past that and
// ends the trial. All gateways try at the same cluster time, or each would start from the queue of the previous one.
func (m *Machine) updateTrial(s *session) {
	credit := &s.credit
	credit.trialHorizon = min(credit.trialHorizon, horizonPerBaseline*s.roundTrip)
	if s.roundTrip > credit.trialHorizon {
		credit.trialHorizon = 0
	}
	period := m.clock.Now(m.now).Window() / trialWindowCount
	if period != credit.trialPeriod && s.roundTrip > m.getHorizon(s) && !credit.limitsInFloor {
		credit.trialHorizon = time.Duration(trialGain * float64(s.roundTrip))
	}
	credit.trialPeriod = period
}

func (m *Machine) getHorizon(s *session) time.Duration {
	horizon := max(scaleByWeight(s, m.targetDelay), horizonPerBaseline*s.credit.baseline) + s.retryInterval
	return scaleByLoss(&m.loss, max(horizon, s.credit.trialHorizon))
}

// scaleByWeight returns the part of a grant or a target delay that a gateway gets while it is slower than the others.
// Its best-effort requests compete with its in-floor ones for the machine, at rates that the whole grant would allow.
func scaleByWeight[T int | time.Duration](s *session, value T) T {
	if !s.isGatewaySlow() {
		return value
	}
	return value * T(s.weight) / protocol.MaxWeight
}

// scaleByCongestion applies both signs that this gateway, and not the leader, is the bottleneck.
func (m *Machine) scaleByCongestion(s *session, count int) int {
	return scaleByLoss(&m.loss, scaleByWeight(s, count))
}

// isCreditFalling reports whether the last round trip, or one that has not ended, exceeds the horizon.
func (m *Machine) isCreditFalling(s *session) bool {
	horizon := m.getHorizon(s)
	return s.lastRoundTrip > horizon || len(s.credit.batches) > 0 && m.uptime-s.credit.batches[0].sentAt > horizon
}

func (s *session) isWaitingForCredit() bool {
	return s.credit.limitsInFloor || s.credit.getBestEffortRoom(0) < len(s.pending.bestEffort)
}

// dropUnsendableAttempts removes the attempts at the front of list that have ended and, while the list
// waits for credit, those that would time out before their answers.
func (m *Machine) dropUnsendableAttempts(s *session, list *[]*Request) {
	margin := min(2*s.roundTrip, m.config.DecisionTimeout/4)
	isLimited := s.credit.limitsInFloor || list == &s.pending.bestEffort && s.isWaitingForCredit()
	for len(*list) > 0 {
		request := (*list)[0]
		if request.phase == phaseUndecided && (!isLimited || request.deadline-m.now > margin) {
			return
		}
		(*list)[0] = nil
		*list = (*list)[1:]
	}
}
