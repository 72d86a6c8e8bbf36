package lifecycle

import (
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Until the leader states that a window's floor is full, any request of the contract may be in-floor. A flood of them
// would delay that statement, and every other contract, without bound. So a gate limits each contract's undecided
// attempts. It holds the others, which take the session's credit before best-effort requests. It refuses nothing.
//
// The limit is what the contract's usual rate at this gateway needs for the present round trip, plus a margin. That
// starts at the gateway's part of the burst, grows with each conforming admission, and falls with any other answer.
// The limit is higher if the floor would otherwise not fill before the held requests time out.

const (
	// A gateway's part of the burst is minGateBurst plus its share of the previous window. A larger burst takes the
	// session's credit.
	minGateBurst = 2
	// A contract that has flooded starts the next window with that part over floodingBurstDivisor.
	floodingBurstDivisor = 3
	// maxExcessCount is the lead of other answers over conforming ones at which a contract counts as flooding.
	maxExcessCount = 3
	// A gate aims to fill the floor while timeoutReserveShare of DecisionTimeout is left to its oldest request, and
	// sends fillHeadroom times what that needs.
	timeoutReserveShare, fillHeadroom = 0.15, 1.1
	// gateRetentionWindows exceeds the age of any request that can be decided.
	gateRetentionWindows = 8
	// maxDemotionCount held requests leave a shard's full gates at once. Thousands of refusals in one round would
	// keep the gateway from every in-floor request for hundreds of milliseconds.
	maxDemotionCount = 128
)

// getGateBurst returns how many attempts of a contract can be conforming at once.
func getGateBurst(contract *catalog.Contract) int {
	if contract.IsTokenFloor() {
		return max(int(contract.MaxConcurrency), minGateBurst)
	}
	return max(int(contract.Burst), minGateBurst)
}

type gateKey struct {
	poolKey
	window protocol.Window
}

// floorGate has one contract's attempts of one window, so that an earlier window's backlog delays none of them.
type floorGate struct {
	key gateKey
	// burst and rate, in requests a second, are this gateway's parts.
	burst, rate            int
	margin, undecidedCount int
	// answeredAt is the time of the last answer, or of the first attempt after the last answer.
	answeredAt time.Duration
	// excessCount is the lead of other answers over conforming ones, or 0.
	conformingCount, excessCount int
	// floor is 0 for a floor in tokens.
	floor, contractBurst int
	// progress is the present one. sample is at most a round trip old, and baseline is the sample before it.
	progress, sample, baseline floorProgress
	sampledAt                  time.Duration

	held []*Request
	// wasFlooding says that the previous window ended with held requests above the floor, and isFlooding that this did.
	wasFlooding, isFlooding bool
	// isListed says that a shard's holdingGates or fullGates has the gate.
	isListed bool
	// isFull says that an answer had Update.FloorFull.
	isFull bool
	// hasConcurrencyLimit says that the contract has a max_concurrency. The requests that were received before
	// concurrencyFullAt have waited while the leader found it reached.
	hasConcurrencyLimit bool
	concurrencyFullAt   time.Duration
}

// floorProgress has the counts of a gate's answers.
type floorProgress struct {
	answerCount, assuredCount int
	// usedCount is the part of the floor that all gateways have used, by the lowest Update.FloorRemaining.
	usedCount int
}

// gateClock has the times that a gate reads.
type gateClock struct {
	now, roundTrip, decisionTimeout time.Duration
	// isCongested says that the session's congestionWindow releases all requests, and the gates none.
	isCongested bool
}

func (e *environment) getGateClock(s *shardState) gateClock {
	return gateClock{e.now, s.batches.getLastRoundTrip(), e.config.DecisionTimeout, s.congestion.isLimited()}
}

// isLeaderOverloaded reports whether more attempts would only make them all time out.
func (c gateClock) isLeaderOverloaded() bool {
	return c.isCongested || c.roundTrip > c.decisionTimeout/2
}

// floorGates has the gates of the recent windows.
type floorGates map[gateKey]*floorGate

// getGate returns the gate of an attempt under contract. A new one continues that of the previous window.
func (gates floorGates) getGate(attempt *protocol.Attempt, contract *catalog.Contract) *floorGate {
	key := gateKey{poolKey{attempt.Tenant, attempt.Model}, attempt.Arrival.Window()}
	gate := gates[key]
	if gate != nil {
		return gate
	}
	burst, floor := getGateBurst(contract), int(contract.FloorRPS)
	gate = &floorGate{
		key:                 key,
		burst:               burst,
		contractBurst:       burst,
		margin:              burst,
		floor:               floor,
		hasConcurrencyLimit: contract.MaxConcurrency != 0,
	}
	if previous := gates[gateKey{key.poolKey, key.window - 1}]; previous != nil {
		assuredCount := previous.progress.assuredCount
		if usedCount := previous.progress.usedCount; usedCount > 0 {
			gate.burst = min(burst, minGateBurst+burst*assuredCount/usedCount)
		}
		gate.wasFlooding = previous.isFlooding
		likelyBurst := min(previous.conformingCount, gate.burst/floodingBurstDivisor)
		gate.rate, gate.margin = assuredCount, min(max(previous.margin, likelyBurst), gate.burst)
	}
	gates[key] = gate
	return gate
}

func (gates floorGates) expire(now protocol.Window) {
	maps.DeleteFunc(gates, func(key gateKey, _ *floorGate) bool { return key.window < now-gateRetentionWindows })
}

func (g *floorGate) hasRoom(clock gateClock) bool {
	if g.undecidedCount < g.margin && !clock.isCongested {
		return true
	}
	delay := min(clock.roundTrip+clock.now-g.answeredAt, clock.decisionTimeout/2)
	return !clock.isLeaderOverloaded() && g.undecidedCount-g.margin < int(float64(g.rate)*delay.Seconds())
}

// getRemainingShare returns this gateway's part of the remaining floor, at the recent pace of the gateways.
func (g *floorGate) getRemainingShare() float64 {
	now, before := &g.progress, &g.baseline
	totalCount := max(now.usedCount-before.usedCount, now.answerCount-before.answerCount, 1)
	return float64(g.floor-now.usedCount) * float64(now.assuredCount-before.assuredCount) / float64(totalCount)
}

// hasBurstShare reports whether the margin covers this gateway's part of a burst that other gateways share. If all of
// them doubled their margins, a flood would begin with two bursts in the leader's queue.
func (g *floorGate) hasBurstShare() bool {
	assuredCount := g.progress.assuredCount - g.baseline.assuredCount
	usedCount := g.progress.usedCount - g.baseline.usedCount
	return usedCount > assuredCount && g.margin*usedCount >= g.contractBurst*assuredCount
}

// isBehind reports whether more attempts must be undecided for the floor to fill in time. It requires a held request.
func (g *floorGate) isBehind(clock gateClock) bool {
	timeLeft := float64(g.held[0].timeout.getTimeLeft(clock.now)) - timeoutReserveShare*float64(clock.decisionTimeout)
	roundTripCount := max(timeLeft/float64(max(clock.roundTrip, 1))-1, 1)
	share := g.getRemainingShare()
	if g.wasFlooding && g.progress.usedCount < g.contractBurst { // The first answers do not show the other gateways.
		share = min(share, float64(g.rate))
	}
	return !clock.isLeaderOverloaded() && float64(g.undecidedCount) < fillHeadroom*share/roundTripCount
}

// addRequest counts a request that may be in-floor as undecided, or holds it and lists the gate in its shard.
func (g *floorGate) addRequest(request *Request, clock gateClock) {
	request.admission.gate.floorGate = g
	if g.undecidedCount == 0 {
		g.answeredAt = clock.now
	}
	if !g.dropEnded() && g.hasRoom(clock) {
		g.undecidedCount++
		return
	}
	request.admission.gate.isWaiting, g.held = true, append(g.held, request)
	if s := request.owner; !g.isListed {
		g.isListed, s.holdingGates = true, append(s.holdingGates, g)
	}
}

// dropEnded removes the ended requests at both ends of held, and reports whether any request remains.
func (g *floorGate) dropEnded() bool {
	for len(g.held) > 0 && g.held[0].admission.gate.floorGate == nil {
		g.takeHeld(false)
	}
	for len(g.held) > 0 && g.held[len(g.held)-1].admission.gate.floorGate == nil {
		g.takeHeld(true)
	}
	return len(g.held) > 0
}

func (g *floorGate) takeHeld(isNewest bool) (request *Request) {
	if last := len(g.held) - 1; isNewest {
		request, g.held[last], g.held = g.held[last], nil, g.held[:last]
	} else {
		request, g.held[0], g.held = g.held[0], nil, g.held[1:]
	}
	return request
}

// isOversubscribed reports whether the contract probably offers more than the remaining floor can take.
func (g *floorGate) isOversubscribed() bool {
	share := g.getRemainingShare()
	return g.wasFlooding || share > 0 && float64(len(g.held)) > share
}

// release counts a held request as undecided, and returns it. That is the oldest, unless the gate is oversubscribed or
// the session congested. Some are then refused in any order, and those that have waited longest would be late.
func (g *floorGate) release(isCongested bool) *Request {
	request := g.takeHeld(isCongested || g.isOversubscribed())
	request.admission.gate.isWaiting = false
	g.undecidedCount++
	return request
}

// recordDecision adjusts the margin.
func (g *floorGate) recordDecision(update *protocol.Update, clock gateClock) {
	isAssured := update.Class == protocol.Assured && !update.Replayed
	g.answeredAt, g.isFull = clock.now, g.isFull || update.FloorFull
	if clock.now-g.sampledAt > clock.roundTrip {
		g.baseline, g.sample, g.sampledAt = g.sample, g.progress, clock.now
	}
	g.progress.answerCount++
	if isAssured {
		g.progress.assuredCount++
		if update.FloorRemaining > 0 { // A decision that is repeated after a failover has none.
			g.progress.usedCount = max(g.progress.usedCount, g.floor-int(update.FloorRemaining))
		}
		if update.Conforming {
			g.conformingCount, g.excessCount = g.conformingCount+1, max(g.excessCount-1, 0)
		}
	}
	switch {
	case clock.isLeaderOverloaded():
		g.margin = max(g.margin-1, min(g.margin, g.burst))
	case isAssured && update.Conforming || update.Outcome.Cause == protocol.CodeCapacityShortfall:
		if (g.margin < g.burst || len(g.held) > 0 && !g.hasBurstShare()) && !g.isOversubscribed() {
			g.margin++
		}
	case isAssured && update.FloorRemaining == 0:
	default:
		isNew := !update.Replayed && (update.State != protocol.StateRefused || update.Outcome.Cause.IsForExcess())
		if g.hasConcurrencyLimit && isNew && !isAssured && update.FloorRemaining > 0 {
			g.concurrencyFullAt = clock.now - clock.roundTrip
		}
		if g.excessCount = min(g.excessCount+1, maxExcessCount); g.excessCount == maxExcessCount {
			g.margin = min(g.margin, g.undecidedCount)
		}
		g.margin = max(g.margin-1, 1)
	}
}

// gateQueue lists gates that may hold requests. The first is the next to get credit.
type gateQueue []*floorGate

func (q gateQueue) countRequests() (count int) {
	for _, gate := range q {
		count += len(gate.held)
	}
	return count
}

// releaseInTurn passes up to maxCount held requests to send, one from each gate in turn, and returns their count.
func (q *gateQueue) releaseInTurn(maxCount int, isCongested bool, send func(*Request)) (count int) {
	return q.visitInTurn(maxCount, func(gate *floorGate) { send(gate.release(isCongested)) })
}

// visitInTurn calls visit up to maxCount times, for each gate with a held request in turn, and returns that count.
func (q *gateQueue) visitInTurn(maxCount int, visit func(*floorGate)) (count int) {
	for count < maxCount && len(*q) > 0 {
		gate := (*q)[0]
		(*q)[0], *q = nil, (*q)[1:]
		if gate.dropEnded() {
			visit(gate)
			count++
		}
		if gate.isListed = gate.dropEnded(); gate.isListed {
			*q = append(*q, gate)
		}
	}
	return count
}

// gateOwner is the part of admission that a gateQueue calls.
type gateOwner interface {
	isFloorFull(key poolKey, window protocol.Window) bool
	// demoteRequest sends or sheds a request that has left its gate, because it cannot be in-floor.
	demoteRequest(request *Request)
}

// open sends the held requests that now fit their gates, and moves the gates whose floor is full to fullGates.
// A request that has less than minTimeLeft would time out before its answer, and must not use the floor.
func (q *gateQueue) open(owner gateOwner, clock gateClock, minTimeLeft time.Duration, fullGates *gateQueue) {
	*q, *fullGates = append(*q, *fullGates...), nil // A new plan may have revoked the leader's statement.
	*q = slices.DeleteFunc(*q, func(gate *floorGate) bool {
		// The next window's statement replaces that of the gate's own.
		isFull := gate.isFull &&
			(owner.isFloorFull(gate.key.poolKey, gate.key.window) || owner.isFloorFull(gate.key.poolKey, gate.key.window+1))
		if isFull && gate.dropEnded() {
			gate.isFlooding, *fullGates = gate.floor > 0, append(*fullGates, gate)
			return true
		}
		for gate.dropEnded() && gate.held[0].ReceivedAt < gate.concurrencyFullAt {
			gate.isFlooding = false
			gate.demoteOldest(owner)
		}
		for gate.dropEnded() && gate.held[0].timeout.getTimeLeft(clock.now) < minTimeLeft {
			gate.held[0].admission.gate.floorGate = nil // It keeps isWaiting, so that no new session sends it.
		}
		for gate.dropEnded() && (gate.hasRoom(clock) || gate.isBehind(clock)) {
			restateRequest(gate.release(false))
		}
		gate.isListed = len(gate.held) > 0
		return !gate.isListed
	})
}

// demoteInTurn demotes up to maxDemotionCount held requests, one from each gate in turn.
func (q *gateQueue) demoteInTurn(owner gateOwner) {
	q.visitInTurn(maxDemotionCount, func(gate *floorGate) { gate.demoteOldest(owner) })
}

// demoteOldest requires a held request.
func (g *floorGate) demoteOldest(owner gateOwner) {
	request := g.takeHeld(false)
	request.admission.gate.leave()
	owner.demoteRequest(request)
}

// gateEntry is a request's membership of a gate. It is the zero value unless the request may be in-floor and is
// undecided.
type gateEntry struct {
	floorGate *floorGate
	isWaiting bool // in floorGate.held, or dropped from it to time out
}

func (r *Request) isHeldByGate() bool { return r.admission.gate.isWaiting }

// isLikelyInFloor reports whether the request is in a gate whose floor can probably take all its requests.
func (e *gateEntry) isLikelyInFloor() bool {
	return e.floorGate != nil && !e.floorGate.isOversubscribed()
}

// isInBurst reports whether the request's gate holds other requests.
func (r *Request) isInBurst() bool {
	gate := r.admission.gate.floorGate
	return gate != nil && gate.isListed
}

// recordDecision passes the request's decision to its gate, which it then leaves.
func (e *gateEntry) recordDecision(update *protocol.Update, clock gateClock) {
	if e.floorGate != nil {
		e.floorGate.recordDecision(update, clock)
	}
	e.leave()
}

// leave takes a request that has its decision, or needs none as an in-floor request.
func (e *gateEntry) leave() {
	if e.floorGate != nil && !e.isWaiting {
		e.floorGate.undecidedCount--
	}
	*e = gateEntry{}
}
