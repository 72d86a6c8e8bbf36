package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The leader's budgets over all gateways: packets load its network interface, and batches its processors. The gateways
// of other cells share the packets of their relays. journal/cells-gateways.md has the measurements.
const (
	maxPacketsPerSecond = 40_000
	maxBatchesPerSecond = 160_000
)

// getFanIn divides the leader's budgets among the sessions.
func (t *sessionTable) getFanIn() protocol.FanIn {
	getInterval := func(sessionCount, budget int) time.Duration {
		return min(time.Duration(sessionCount)*time.Second/time.Duration(budget), protocol.SessionHeartbeatInterval/2)
	}
	count := len(t.ordered)
	return protocol.FanIn{
		FlushInterval: max(getInterval(count-t.relayedCount, maxPacketsPerSecond), getInterval(count, maxBatchesPerSecond)),
		RetryInterval: getInterval(count, maxPacketsPerSecond),
	}
}

// setRelayed records whether the session's batches come through another guard.
func (t *sessionTable) setRelayed(current *session, isRelayed bool) {
	if isRelayed && !current.isRelayed {
		t.relayedCount++
	} else if current.isRelayed && !isRelayed {
		t.relayedCount--
	}
	current.isRelayed = isRelayed
}
