package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The leader's budgets over all gateways: packets load its network interface, and batches its processors. The gateways
// of other cells share the packets of their relays. journal/cells-gateways.md has the measurements.
const (
	maxPacketsPerSecond = 40_000
	maxBatchesPerSecond = 160_000
)

// A commit costs the three replicas as much as many requests. Few gateways bound the commits by their own flush
// intervals. From minPacedGateways for each shard, a step with under fullStepItems items delays the next one instead,
// by up to maxIntervalMultiple times.
const minPacedGateways, fullStepItems, maxIntervalMultiple = 32, 64, 6

// ExtendStepInterval returns the least time after a step with those requests while cores are scarce. interval is that
// of a large step.
func ExtendStepInterval(interval time.Duration, requests []*Request, current *catalog.Catalog) time.Duration {
	if len(current.Gateways) < minPacedGateways*len(current.Shards) {
		return interval
	}
	itemCount := 0
	for _, request := range requests[:min(len(requests), fullStepItems)] {
		itemCount += 1 + len(request.Attempts) + len(request.Reports) + len(request.Queries)
	}
	return max(interval, maxIntervalMultiple*interval*time.Duration(fullStepItems-itemCount)/fullStepItems)
}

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
