package lifecycle

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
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
)

// quota counts unanswered requests that cannot be in-floor. A tenant may have no more
// of them than remain free under the limit, so a flood leaves room for the others.
type quota struct {
	count    int
	byTenant map[protocol.TenantID]*quotaShare
}

// quotaShare is one tenant's part of a quota. Its requests point to it, so their release needs no lookup.
type quotaShare struct {
	quota *quota
	count int
}

func newQuota() quota { return quota{byTenant: map[protocol.TenantID]*quotaShare{}} }

func (q *quota) getShare(tenant protocol.TenantID) *quotaShare {
	share := q.byTenant[tenant]
	if share == nil {
		share = &quotaShare{quota: q}
		q.byTenant[tenant] = share
	}
	return share
}

// addRequest counts the request, and reports false instead if it does not fit under limit.
func (q *quota) addRequest(request *Request, limit int) bool {
	share := q.getShare(request.Attempt.Tenant)
	if share.count >= limit-q.count {
		return false
	}
	share.count++
	q.count++
	request.admission.queue.share = share
	return true
}

// addQuery is addRequest for a lookup.
func (q *quota) addQuery(request *Request) bool {
	if q.getShare(request.Attempt.Tenant).count < minQueriesPerTenant {
		return q.addRequest(request, math.MaxInt)
	}
	return q.addRequest(request, maxQuota)
}

// getQuota returns the quota in which the request counts, or nil.
func (e *queueEntry) getQuota() *quota {
	if e.share == nil {
		return nil
	}
	return e.share.quota
}

func (r *Request) releaseQuota() {
	if entry := &r.admission.queue; entry.share != nil {
		entry.share.count--
		entry.share.quota.count--
		entry.share = nil
	}
}

// admitBestEffort counts an attempt that cannot be in-floor, or reports false if too many are undecided.
func (q *attemptQueue) admitBestEffort(request *Request) bool {
	if q.attemptQuota.addRequest(request, q.getAttemptLimit(request)) {
		return true
	}
	if q.isBacklogged() {
		q.backloggedUntil = q.now + q.getCreditWait()
	}
	return false
}

// isBestEffort reports whether the request has passed admitBestEffort.
func (q *attemptQueue) isBestEffort(request *Request) bool {
	return request.admission.queue.getQuota() == &q.attemptQuota
}

// transferQuota counts a request of q in the same quota of target, whatever its limit.
func (q *attemptQueue) transferQuota(request *Request, target *attemptQueue) {
	switch request.admission.queue.getQuota() {
	case &q.attemptQuota:
		request.releaseQuota()
		target.attemptQuota.addRequest(request, math.MaxInt)
	case &q.lookupQuota:
		request.releaseQuota()
		target.lookupQuota.addRequest(request, math.MaxInt)
	}
}

// getAttemptLimit returns the limit on the shard's undecided best-effort attempts under which request must fit.
func (q *attemptQueue) getAttemptLimit(request *Request) int {
	switch {
	case request.InputAge >= q.config.DecisionTimeout, request.Attempt.Stream && q.outputDelay > MaxOutputDelay:
		return 0
	case q.shard.session.getSilence() >= q.config.DecisionTimeout: // In an outage the answer is guard_unavailable.
		return maxQuota
	case q.isBacklogged():
		return min(max(quotaPerCredit*q.credit.granted, backloggedQuota), maxQuota)
	default:
		return maxQuota
	}
}

func (q *attemptQueue) getCreditWait() time.Duration {
	return q.config.DecisionTimeout / creditWaitDivisor
}

// isBacklogged reports whether best-effort attempts arrive faster than the credit passes them.
func (q *attemptQueue) isBacklogged() bool {
	waiting := q.bestEffort
	return q.now < q.backloggedUntil || len(waiting) > 0 && q.now-waiting[0].ReceivedAt > q.getCreditWait()
}

// shedStaleAttempts sheds the unsent attempts that have waited too long for the credit of a leader that answers.
func (q *attemptQueue) shedStaleAttempts() {
	wait := q.getCreditWait()
	if q.shard.session.isStalled() || q.shard.batches.getDelay(q.uptime) > wait {
		return
	}
	for list := &q.bestEffort; q.isWaitingForCredit(); (*list)[0], *list = nil, (*list)[1:] {
		request := (*list)[0]
		if !request.isUndecidedIn(q.shard) {
			continue
		}
		if request.Attempt.Resent || q.now-request.ReceivedAt <= 2*wait {
			return
		}
		q.backloggedUntil = q.now + wait
		if request.releaseQuota(); q.startKeyLookup(request) {
			restateRequest(request)
		} else {
			q.tickets.finishRequest(request, EndShed)
		}
	}
}
