package lifecycle

import (
	"maps"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

type poolKey struct {
	tenant protocol.TenantID
	model  protocol.ModelID
}

func (r *Request) getPoolKey() poolKey { return poolKey{r.Attempt.Tenant, r.Attempt.Model} }

// shedHint is a leader's permission to refuse requests that cannot be in-floor.
type shedHint struct {
	until        time.Duration
	floorFull    bool
	window       protocol.Window
	plansVersion uint64
}

type shedHints map[poolKey]shedHint

func (h shedHints) isFloorFull(key poolKey, window protocol.Window, plansVersion uint64) bool {
	hint := h[key]
	return hint.floorFull && hint.window == window && hint.plansVersion == plansVersion
}

// getShedTime returns how much longer the pool's best-effort requests are shed, or 0.
func (h shedHints) getShedTime(key poolKey, now time.Duration) time.Duration {
	return max(h[key].until-now, 0)
}

func (h shedHints) recordDecision(key poolKey, update *protocol.Update, now time.Duration, plansVersion uint64) {
	isOverloaded := update.State == protocol.StateRefused && update.Outcome.Cause == protocol.CodeOverloaded
	if !isOverloaded && !update.FloorFull {
		return
	}
	hint := h[key]
	if isOverloaded {
		hint.until = now + update.ShedFor
	}
	if update.FloorFull && update.Window >= hint.window {
		hint.floorFull = true
		hint.window = update.Window
		hint.plansVersion = update.PlansVersion
		// An admission states FloorFull only if the window's floor can no longer change.
		if update.State != protocol.StateRefused {
			hint.plansVersion = plansVersion
		}
	}
	h[key] = hint
}

// extend sheds the pool's best-effort requests at least until the given time.
func (h shedHints) extend(key poolKey, until time.Duration) {
	hint := h[key]
	hint.until = max(hint.until, until)
	h[key] = hint
}

// unheldKeys has the expiry of each key from ShardReply.UnheldKeys: those of the tickets that fail without a retry.
type unheldKeys map[protocol.RequestKey]time.Duration

// add keeps each key for a few of its repetitions.
func (u unheldKeys) add(keys []protocol.RequestKey, now time.Duration) {
	for _, key := range keys {
		u[key] = now + protocol.SessionTimeout
	}
}

func (u unheldKeys) contains(request *Request) bool { return len(u) > 0 && u[request.getKey()] != 0 }

// take is contains, but holds for only one retry for each announcement.
func (u unheldKeys) take(request *Request) bool {
	isUnheld := u.contains(request)
	if isUnheld {
		delete(u, request.getKey())
	}
	return isUnheld
}

func (u unheldKeys) expire(now time.Duration) {
	maps.DeleteFunc(u, func(_ protocol.RequestKey, expiry time.Duration) bool { return expiry <= now })
}
