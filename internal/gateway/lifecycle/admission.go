package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// admission decides which requests the gateway sheds by itself, and in which queue or gate each other one waits.
type admission struct {
	*environment
	tickets requestFinisher

	headroom   headroomController
	loss       lossMeter
	gates      contractGates
	shedHints  shedHints
	limitHints limitHints
	unheldKeys unheldKeys
	queryQuota quota
}

// requestFinisher is the part of ticketTracker that sheds a request.
type requestFinisher interface {
	finishRequest(request *Request, reason EndReason)
}

// admissionState is what an undecided request uses of the gateway's limits.
type admissionState struct {
	gate  gateEntry
	queue queueEntry
	// hasHeadroom says that screenHead has counted the request as best-effort work.
	hasHeadroom bool
}

func newAdmission(env *environment, tickets requestFinisher) admission {
	return admission{
		environment: env,
		tickets:     tickets,
		headroom:    newHeadroomController(env),
		gates:       newContractGates(),
		shedHints:   shedHints{},
		limitHints:  limitHints{},
		unheldKeys:  unheldKeys{},
		queryQuota:  newQuota(),
	}
}

// Head is what is known of an inference request before its body is read.
type Head struct {
	// Age is how long the head has waited in its socket.
	Age time.Duration
	// BodyBytes is the least size of the body that its declared length allows.
	BodyBytes int
}

// screenHead is Machine.ScreenHead under a fresh catalog.
func (a *admission) screenHead(request *Request, head Head) (isShed bool) {
	tenant := request.Attempt.Tenant
	mayBeInFloor := a.mayBeInFloor(tenant, a.getClusterTime().Add(-head.Age).Window(), head.BodyBytes)
	a.headroom.recordWait(head.Age, mayBeInFloor)
	if mayBeInFloor || a.unheldKeys.contains(request) {
		return false
	}
	request.admission.hasHeadroom = a.headroom.take(tenant, head.BodyBytes)
	return !request.admission.hasHeadroom
}

// IsBestEffortByHead reports whether Machine.ScreenHead has found that no floor has room for the request.
func (r *Request) IsBestEffortByHead() bool { return r.admission.hasHeadroom }

// mayBeInFloor reports whether any contract of the tenant could cover a request in that window, whatever its model.
func (a *admission) mayBeInFloor(tenant protocol.TenantID, window protocol.Window, bodyBytes int) bool {
	contracts := a.catalog.Plans.FindPlan(window).FindContracts(tenant)
	for index := range contracts {
		contract := &contracts[index]
		if bodyBytes <= int(contract.MaxRequestBytes) && !a.isFloorFull(poolKey{tenant, contract.Model}, window) {
			return true
		}
	}
	return false
}

// isFloorFull reports whether the leader has stated that the contract's floor is used up in window.
func (a *admission) isFloorFull(key poolKey, window protocol.Window) bool {
	return a.shedHints.isFloorFull(key, window, a.catalog.PlansVersion)
}

// classify reports whether the gateway sheds the request. Unless it may be in-floor, it otherwise enters a quota.
func (a *admission) classify(request *Request) (isShed bool) {
	if request.Kind != KindExecute {
		return !a.queryQuota.addQuery(request)
	}
	attempt := &request.Attempt
	if request.Refusal != EndAnswered { // Without a model, the leader can only replay it.
		attempt.Model, attempt.Adapter = 0, 0
		return !request.owner.attempts.startKeyLookup(request)
	}
	window := attempt.Arrival.Window()
	if contract := a.catalog.Plans.FindPlan(window).FindContract(attempt.Tenant, attempt.Model); contract != nil {
		request.setContract(contract)
		isRepeated := a.gates.isRepeated(request)
		if contract.Covers(attempt.Size) && (isRepeated || !a.isFloorFull(request.getPoolKey(), window)) {
			a.gates.addRequest(request, isRepeated, a.getGateClock(request.owner))
			return false
		}
	}
	return a.classifyBestEffort(request)
}

// classifyBestEffort is classify for an attempt that cannot be in-floor.
func (a *admission) classifyBestEffort(request *Request) (isShed bool) {
	shedFor := a.shedHints.getShedTime(request.getPoolKey(), a.now)
	if contract := request.Contract; contract != nil && contract.RejectsOverflow && contract.Covers(request.Attempt.Size) {
		shedFor = max(shedFor, time.Millisecond) // The leader would refuse it too.
	}
	if a.unheldKeys.take(request) {
		return false
	}
	attempts := &request.owner.attempts
	request.HasFloorRemaining = request.Contract != nil && !request.Contract.IsTokenFloor() &&
		a.isFloorFull(request.getPoolKey(), request.Attempt.Arrival.Window())
	if !a.limitHints.isRateLimited(request, a.now) {
		request.Status.ShedFor = shedFor
		if shedFor == 0 && !request.OverBudget &&
			(request.admission.hasHeadroom || a.headroom.take(request.Attempt.Tenant, len(request.Body))) &&
			attempts.admitBestEffort(request) {
			return false
		}
	}
	return !attempts.startKeyLookup(request)
}

// openGates sends the held requests that now fit their gates, and some that cannot be in-floor as best-effort.
func (a *admission) openGates(s *shardState) {
	s.holdingGates.open(a, a.getGateClock(s), s.batches.getLowerRoundTrip(), &s.fullGates)
	if s.fullGates.demoteInTurn(a); len(s.fullGates) > 0 {
		a.scheduleTick(a.now)
	}
}

// demoteRequest implements gateOwner.
func (a *admission) demoteRequest(request *Request) {
	if a.classifyBestEffort(request) {
		a.tickets.finishRequest(request, EndShed)
	} else {
		restateRequest(request)
	}
}

// recordDecision takes the leader's decision on an attempt.
func (a *admission) recordDecision(request *Request, update *protocol.Update) {
	request.admission.gate.recordDecision(update, a.getGateClock(request.owner))
	request.releaseQuota()
	a.shedHints.recordDecision(request.getPoolKey(), update, a.now, a.catalog.PlansVersion)
	if request.Attempt.IsMetered {
		a.limitHints.recordDecision(request.Attempt.Tenant, update, a.now)
	}
}

// release returns what a finished request uses.
func (a *admission) release(request *Request) {
	request.admission.gate.leave()
	request.releaseQuota()
	if request.Attempt.IsMetered && request.Status.State == protocol.StateClosed {
		a.limitHints.returnProbe(request.Attempt.Tenant)
	}
}

// expireRequest ends a request that has timed out without a decision.
func (a *admission) expireRequest(request *Request) {
	if request.Attempt.Resent && request.admission.gate.isLikelyInFloor() {
		request.owner.congestion.recordTimeout(a.uptime)
	}
	a.tickets.finishRequest(request, a.getExpiryReason(request))
}

// getExpiryReason returns the answer to a request without a decision. One that only waited for the credit of a leader
// that answers is shed, because guard_unavailable would report an outage. With a key it may be a retry, and is not.
func (a *admission) getExpiryReason(request *Request) EndReason {
	s, attempt := request.owner, &request.Attempt
	isAboveFloor := request.Contract != nil && !request.admission.queue.isInQuota() &&
		a.isFloorFull(request.getPoolKey(), attempt.Arrival.Window()) // A gate has held it.
	if (isAboveFloor || s.attempts.isBestEffort(request)) && attempt.GeneratedID && !attempt.Resent &&
		s.session.getSilence() < a.config.DecisionTimeout/2 {
		return EndShed
	}
	return EndUnavailable
}

// recordReply takes the credit, the host's pressure and the unheld keys of a leader's reply.
func (a *admission) recordReply(s *shardState, reply *protocol.ShardReply) {
	s.attempts.setCredit(a.loss.scaleCredit(int(reply.Credit)))
	a.headroom.recordHostPressure(reply.HostPressure)
	a.unheldKeys.add(reply.UnheldKeys, a.now)
}

func (a *admission) recordSegments(now time.Duration, sentCount, retransmittedCount int) {
	a.loss.recordSegments(now, sentCount, retransmittedCount)
}

// shedUntil sheds the pool's best-effort requests at least until the given time.
func (a *admission) shedUntil(key poolKey, until time.Duration) { a.shedHints.extend(key, until) }

func (a *admission) adoptPlan(plan *catalog.Plan) { a.headroom.adoptPlan(plan) }

func (a *admission) getSharedPressure() protocol.Pressure { return a.headroom.getSharedPressure() }

func (a *admission) expire() {
	a.unheldKeys.expire(a.now)
	a.gates.expire(a.getClusterTime().Window())
	a.limitHints.expire(a.now)
}
