package worker

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// extendRetentionLocked excludes the time since its last call from the retention, if no client can fetch a result.
func (a *agent) extendRetentionLocked(now protocol.Time) {
	if a.retentionCheckedAt != 0 && a.isRetentionSuspendedLocked(time.Now()) {
		a.host.ExtendRetention(now.Sub(a.retentionCheckedAt))
	}
	a.retentionCheckedAt = now
}

// isRetentionSuspendedLocked reports whether the guards or all gateways are away. A shutdown does not wait for
// gateways, which a full stop ends first, and waits for the guards only until its deadline.
func (a *agent) isRetentionSuspendedLocked(now time.Time) bool {
	hasGuards := now.Sub(a.lastLeases) <= maxLeasesGap
	hasGateway := len(a.gateways) > 0 || now.Sub(a.lastGatewayAt) <= maxLeasesGap
	if a.shutdownDeadline.IsZero() {
		return !hasGuards || !hasGateway
	}
	return !hasGuards && hasGateway && now.Before(a.shutdownDeadline)
}

// excludeDowntime gives each result the retention that it had left at savedAt. That is a file's modification time,
// which a copy may have changed, so no result gains more than maxRemaining from now.
func excludeDowntime(results []core.UnfetchedResult, savedAt time.Time, maxRemaining time.Duration) {
	now := protocol.Time(time.Now().UnixMicro())
	downtime := now - protocol.Time(savedAt.UnixMicro())
	for index := range results {
		expiry := &results[index].Result.Expiry
		*expiry = max(*expiry, min(*expiry+downtime, now.Add(maxRemaining)))
	}
}
