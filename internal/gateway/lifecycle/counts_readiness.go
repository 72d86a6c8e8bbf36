package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// minUnreadyTime is how long a gateway must fail its readiness check before a balancer is assumed to have left it.
// It is longer than an election or a start.
const minUnreadyTime = time.Second

// readinessState finds the windows whose counts of zero may only mean that a balancer sent the gateway nothing.
type readinessState struct {
	isDraining bool
	// readyAt is the last tick at which the gateway was ready, or the first that had cluster time; 0 before that.
	readyAt time.Duration
	// recordedAt is the last tick that has extended the counters' unready spans.
	recordedAt time.Duration
}

// recordReadiness must precede closeWindows in each tick. The time since the last tick counts as unready, because a
// paused process answers no check.
func (r *countReporter) recordReadiness() {
	now, state := r.getClusterTime(), &r.readiness
	if now == 0 {
		return
	}
	if state.readyAt != 0 && r.now-state.readyAt >= minUnreadyTime && r.catalog.ClusterVersion >= 1 {
		span := protocol.WindowSpan{First: now.Add(max(state.readyAt, state.recordedAt) - r.now).Window(), Last: now.Window()}
		for _, s := range r.shards {
			s.counter.unready.Extend(span)
		}
		state.recordedAt = r.now
	}
	if state.readyAt == 0 || r.isFresh() && r.guards.CanServe() && !state.isDraining {
		state.readyAt = r.now
	}
}

func (r *countReporter) recordDrain() { r.readiness.isDraining = true }
