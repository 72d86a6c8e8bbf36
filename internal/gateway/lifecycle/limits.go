package lifecycle

import (
	"maps"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Only the leader admits, so a tenant never exceeds a limit. After a refusal, the gateway refuses by itself for as long
// as the leader certainly would. Where the end of any ticket may free the limit, it instead rations the attempts: each
// takes a probe, and admissions and ended tickets return them. So a tenant within its limit has enough, and one far
// above it gets a bounded count of logged refusals.

const (
	// limitHintTimeout bounds how long a refusal outlasts a change of the limit.
	limitHintTimeout = time.Second
	// probeInterval is the time for which a tenant earns a probe, up to probeBurst of them.
	probeInterval = 10 * time.Millisecond
	probeBurst    = 16
)

// limitHint is what a tenant's latest rate_limited refusal implies for requests that cannot be in-floor.
type limitHint struct {
	protocol.ReachedLimit
	window     protocol.Window // of the refused request
	expiry     time.Duration
	probeCount int
	refilledAt time.Duration
}

type limitHints map[protocol.TenantID]*limitHint

// recordDecision takes the decision on a metered request.
func (l limitHints) recordDecision(tenant protocol.TenantID, update *protocol.Update, now time.Duration) {
	if update.State != protocol.StateRefused {
		l.returnProbe(tenant)
	} else if update.Limit.Kind != protocol.LimitNone {
		hint := l[tenant]
		if hint == nil {
			hint = &limitHint{probeCount: probeBurst, refilledAt: now}
			l[tenant] = hint
		}
		if update.Window >= hint.window {
			hint.ReachedLimit, hint.window, hint.expiry = update.Limit, update.Window, now+limitHintTimeout
		}
	}
}

func (l limitHints) returnProbe(tenant protocol.TenantID) {
	if hint := l[tenant]; hint != nil && hint.Until == 0 {
		hint.probeCount++
	}
}

// isRateLimited reports whether the gateway refuses a request that cannot be in-floor, and then sets its Status.Limit.
func (l limitHints) isRateLimited(request *Request, now time.Duration) bool {
	if !request.Attempt.IsMetered {
		return false
	}
	hint, window := l[request.Attempt.Tenant], request.Attempt.Arrival.Window()
	if hint == nil || now >= hint.expiry || hint.Until != 0 && (window < hint.window || window >= hint.Until) ||
		hint.Until == 0 && hint.takeProbe(now) {
		return false
	}
	request.Status.Limit = hint.ReachedLimit
	return true
}

func (h *limitHint) takeProbe(now time.Duration) bool {
	earnedCount := (now - h.refilledAt) / probeInterval
	h.refilledAt += earnedCount * probeInterval
	h.probeCount = max(h.probeCount, min(h.probeCount+int(earnedCount), probeBurst))
	if h.probeCount == 0 {
		return false
	}
	h.probeCount--
	return true
}

func (l limitHints) expire(now time.Duration) {
	maps.DeleteFunc(l, func(_ protocol.TenantID, hint *limitHint) bool { return hint.expiry <= now })
}
