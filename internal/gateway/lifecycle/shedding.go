package lifecycle

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// maxQuota is the limit on unanswered best-effort attempts without congestion, and on GET and DELETE lookups.
	maxQuota = 8192
	// minQueriesPerTenant lookups of a tenant may be open even if other tenants have filled maxQuota.
	minQueriesPerTenant = 16
	// backloggedQuota is the limit for a request that has waited in its socket, so that
	// a short stall of a lightly loaded gateway refuses nothing.
	backloggedQuota = 16
	// Once an attempt has waited for credit for DecisionTimeout over creditWaitDivisor, the limit is quotaPerCredit
	// times the credit, until nothing has been shed for as long. One that has waited twice as long is shed. A burst or
	// an election so sheds nothing, and an overload keeps no long queue.
	creditWaitDivisor = 5
	quotaPerCredit    = 6

	// The target delay is the shortest deadline over deadlineDivisor: P7 leaves a third of
	// a deadline for two commits and the wait for a slot.
	deadlineDivisor = 8
	minTargetDelay  = 25 * time.Millisecond
	maxTargetDelay  = 200 * time.Millisecond
)

// getTargetDelay returns the wait before admission that the contracts tolerate.
func getTargetDelay(plan *catalog.Plan) time.Duration {
	target := maxTargetDelay
	for index := range plan.Contracts {
		target = min(target, plan.Contracts[index].Deadline/deadlineDivisor)
	}
	return max(target, minTargetDelay)
}

// quota counts unanswered requests that cannot be in-floor. A tenant may have no more
// of them than remain free under the limit, so a flood leaves room for the others.
type quota struct {
	count         int
	countByTenant map[protocol.TenantID]int
}

func newQuota() quota { return quota{countByTenant: map[protocol.TenantID]int{}} }

// addRequest counts the request, and reports false instead if it does not fit under limit.
func (q *quota) addRequest(request *Request, limit int) bool {
	tenant := request.Attempt.Tenant
	if q.count >= limit || q.countByTenant[tenant] >= limit-q.count {
		return false
	}
	q.countByTenant[tenant]++
	q.count++
	request.quota = q
	return true
}

// addQuery is addRequest for a lookup.
func (q *quota) addQuery(request *Request) bool {
	if q.countByTenant[request.Attempt.Tenant] < minQueriesPerTenant {
		return q.addRequest(request, math.MaxInt)
	}
	return q.addRequest(request, maxQuota)
}

func (r *Request) releaseQuota() {
	if r.quota != nil {
		r.quota.countByTenant[r.Attempt.Tenant]--
		r.quota.count--
		r.quota = nil
	}
}

type poolKey struct {
	tenant protocol.TenantID
	model  protocol.ModelID
}

// shedHint is a leader's permission to refuse requests that cannot be in-floor.
type shedHint struct {
	until        time.Duration
	floorFull    bool
	window       protocol.Window
	plansVersion uint64
}

// isFloorFull reports whether the leader has stated that the contract's floor is used up in window.
func (m *Machine) isFloorFull(key poolKey, window protocol.Window) bool {
	hint := m.shedHints[key]
	return hint.floorFull && hint.window == window && hint.plansVersion == m.catalog.PlansVersion
}

// classifyAttempt reports whether the gateway sheds the request.
// Unless it may be in-floor, it otherwise enters a quota.
func (m *Machine) classifyAttempt(request *Request) (isShed bool) {
	attempt := &request.Attempt
	window := attempt.Arrival.Window()
	if contract := m.catalog.Plans.FindPlan(window).FindContract(attempt.Tenant, attempt.Model); contract != nil {
		request.Contract, request.contractDeadline = contract, contract.Deadline
		request.isRepeated = m.gates.isRepeated(request)
		if contract.Covers(attempt.Size) &&
			(request.isRepeated || !m.isFloorFull(poolKey{attempt.Tenant, attempt.Model}, window)) {
			m.gates.addRequest(request, contract, m.getGateClock(request.session))
			return false
		}
	}
	return m.classifyBestEffort(request)
}

// classifyBestEffort is classifyAttempt for a request that cannot be in-floor.
func (m *Machine) classifyBestEffort(request *Request) (isShed bool) {
	hint := m.shedHints[poolKey{request.Attempt.Tenant, request.Attempt.Model}]
	if contract := request.Contract; contract != nil && contract.RejectsOverflow && contract.Covers(request.Attempt.Size) {
		hint.until = max(hint.until, m.now+time.Millisecond) // The leader would refuse it too.
	}
	if m.takeUnheldKey(request) {
		return false
	}
	if m.isRateLimited(request) {
		return !m.startKeyLookup(request)
	}
	request.Status.ShedFor = max(hint.until-m.now, 0)
	s := request.session
	if request.Status.ShedFor == 0 && !request.OverBudget &&
		(request.hasHeadroom || m.takeHeadroom(request.Attempt.Tenant, len(request.Body))) {
		if s.attemptQuota.addRequest(request, m.getAttemptLimit(request)) {
			return false
		}
		if m.isBacklogged(s) {
			s.backloggedUntil = m.now + m.getCreditWait()
		}
	}
	return !m.startKeyLookup(request)
}

// getAttemptLimit returns the limit on the shard's undecided best-effort attempts under which request must fit.
func (m *Machine) getAttemptLimit(request *Request) int {
	s := request.session
	switch {
	case request.InputAge >= m.config.DecisionTimeout, request.Attempt.Stream && m.outputDelay > MaxOutputDelay:
		return 0
	case m.uptime-s.repliedAt >= m.config.DecisionTimeout: // In an outage the answer is guard_unavailable.
		return maxQuota
	case m.isBacklogged(s):
		return min(max(quotaPerCredit*s.credit.granted, backloggedQuota), maxQuota)
	default:
		return maxQuota
	}
}

func (m *Machine) getCreditWait() time.Duration { return m.config.DecisionTimeout / creditWaitDivisor }

// isBacklogged reports whether best-effort attempts arrive faster than the credit passes them.
func (m *Machine) isBacklogged(s *session) bool {
	waiting := s.pending.bestEffort
	return m.now < s.backloggedUntil || len(waiting) > 0 && m.now-waiting[0].ReceivedAt > m.getCreditWait()
}

// shedStaleAttempts sheds the unsent attempts that have waited too long for the credit of a leader that answers.
func (m *Machine) shedStaleAttempts(s *session) {
	wait := m.getCreditWait()
	if s.isStalled() || s.credit.getDelay(m.uptime) > wait {
		return
	}
	for list := &s.pending.bestEffort; s.isWaitingForCredit(); (*list)[0], *list = nil, (*list)[1:] {
		request := (*list)[0]
		if request.phase != phaseUndecided || request.session != s {
			continue
		}
		if request.Attempt.Resent || m.now-request.ReceivedAt <= 2*wait {
			return
		}
		s.backloggedUntil = m.now + wait
		if request.releaseQuota(); m.startKeyLookup(request) {
			m.restateRequest(request)
		} else {
			m.finishRequest(request, EndShed)
		}
	}
}

// getExpiryReason returns the answer to a request without a decision. One that only waited for the credit of a leader
// that answers is shed, because guard_unavailable would report an outage. With a key it may be a retry, and is not.
func (m *Machine) getExpiryReason(request *Request) EndReason {
	s := request.session
	attempt := &request.Attempt
	isAboveFloor := request.Contract != nil && request.quota == nil &&
		m.isFloorFull(poolKey{attempt.Tenant, attempt.Model}, attempt.Arrival.Window()) // A gate has held it.
	if (isAboveFloor || request.quota == &s.attemptQuota) && attempt.GeneratedID && !attempt.Resent &&
		m.uptime-s.repliedAt < m.config.DecisionTimeout/2 {
		return EndShed
	}
	return EndUnavailable
}

func (m *Machine) recordShedHint(request *Request, update *protocol.Update) {
	isOverloaded := update.State == protocol.StateRefused && update.Outcome.Cause == protocol.CodeOverloaded
	if !isOverloaded && !update.FloorFull {
		return
	}
	key := poolKey{request.Attempt.Tenant, request.Attempt.Model}
	hint := m.shedHints[key]
	if isOverloaded {
		hint.until = m.now + update.ShedFor
	}
	if update.FloorFull && update.Window >= hint.window {
		hint.floorFull = true
		hint.window = update.Window
		hint.plansVersion = update.PlansVersion
		// An admission states FloorFull only if the window's floor can no longer change.
		if update.State != protocol.StateRefused {
			hint.plansVersion = m.catalog.PlansVersion
		}
	}
	m.shedHints[key] = hint
}

// shedUntil sheds the pool's best-effort requests at least until the given time.
func (m *Machine) shedUntil(key poolKey, until time.Duration) {
	hint := m.shedHints[key]
	hint.until = max(hint.until, until)
	m.shedHints[key] = hint
}
