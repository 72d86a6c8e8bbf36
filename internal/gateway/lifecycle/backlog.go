package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// On connections that tenants share, a best-effort request is often read at once while in-floor ones wait in another
// queue. Its own InputAge therefore does not show that the gateway is saturated, but theirs does.

// saturationHoldFactor target delays pass before a gateway stops counting as saturated, which can start a new backlog.
const saturationHoldFactor = 16

// inputBacklog follows the in-floor requests that waited in their sockets for over the target delay.
type inputBacklog struct {
	// From firstReadAt to lastReadAt, they were read at most the target delay apart. A stall that delays a
	// request that long also ends such a series.
	firstReadAt, lastReadAt time.Duration
	saturatedUntil          time.Duration
}

// recordInputAge takes a request that has just been admitted.
// One that is older than DecisionTimeout does not count: after a pause, those are read slowly on purpose.
func (m *Machine) recordInputAge(request *Request) {
	if request.InputAge <= m.targetDelay || request.InputAge >= m.config.DecisionTimeout ||
		request.WasThrottled || request.Status.Class != protocol.Assured || request.Status.Replayed {
		return
	}
	backlog := &m.backlog
	if request.ReceivedAt-backlog.lastReadAt > m.targetDelay {
		backlog.firstReadAt = request.ReceivedAt
	}
	backlog.lastReadAt = max(backlog.lastReadAt, request.ReceivedAt)
	if backlog.lastReadAt-backlog.firstReadAt > m.targetDelay || m.isSaturated() {
		backlog.saturatedUntil = backlog.lastReadAt + min(saturationHoldFactor*m.targetDelay, m.config.DecisionTimeout)
	}
}

func (m *Machine) isSaturated() bool { return m.now < m.backlog.saturatedUntil }
