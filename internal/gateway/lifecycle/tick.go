package lifecycle

import (
	"slices"
	"time"
)

// A wake-up costs more than a request, so ticks are only as frequent as the timeouts that can expire need.
const (
	busyTickInterval = 10 * time.Millisecond
	// lightTickInterval applies while the gateway is degraded, and to fewer than minBusyRequests that only wait for
	// their leaders or workers.
	lightTickInterval = 25 * time.Millisecond
	minBusyRequests   = 8
	// idleTickInterval applies without requests. Each catalog also causes a tick, and they are
	// 100 ms apart, so this timer expires only if one is late.
	idleTickInterval = 120 * time.Millisecond
	// maxTickLateness is how long after a tick was due the process still counts as running.
	maxTickLateness = 5 * time.Millisecond
	// linkTickInterval is the time between scans of the links, which may number thousands.
	linkTickInterval = 25 * time.Millisecond
	// expiryInterval is the time between scans for holds past request_timeout.
	expiryInterval = time.Second
)

// Advance runs the timers and sends the batches that are due. It returns the time of the next call.
func (m *Machine) Advance(now time.Duration) time.Duration {
	m.setTime(now)
	if now >= m.nextTick {
		m.runTick()
	}
	if m.requests.count > 0 {
		m.nextTick = min(m.nextTick, now+lightTickInterval)
	}
	if m.hasPendingItems && now >= m.nextFlush {
		m.flushSessions()
	}
	return m.GetNextAdvance()
}

// GetNextAdvance returns the time of the next Advance, which WorkerClient.QueueDeferredAck can bring forward.
func (m *Machine) GetNextAdvance() time.Duration {
	if m.hasPendingItems {
		return min(m.nextTick, m.nextFlush)
	}
	return m.nextTick
}

func (m *Machine) runTick() {
	m.measureDelay()
	m.Guards.tickGuardSet()
	m.Guards.tickGuards()
	m.Guards.tickFollower()
	m.tickRequests()
	if m.now >= m.nextLinkTick {
		m.nextLinkTick = m.now + linkTickInterval
		m.Workers.tickLinks()
	}
	m.tickRegistration()
	for _, s := range m.sessions {
		m.sendReplicaQueries(s)
		m.tickSession(s)
	}
	m.nextTick = m.now + m.getTickInterval()
}

func (m *Machine) getTickInterval() time.Duration {
	switch {
	case m.requests.count >= minBusyRequests || len(m.waiting) > 0 || slices.ContainsFunc(m.sessions, m.needsBusyTicks):
		return busyTickInterval
	// Frequent ticks measure the stalls of a starved gateway, which may get no traffic.
	case m.requests.count > 0 || !m.isFresh() || m.now-m.delay.stalledAt < delayPeakTime:
		return lightTickInterval
	default:
		return idleTickInterval
	}
}

// needsBusyTicks reports whether the session is recovering, holds requests back, or has a settlement that is due.
func (m *Machine) needsBusyTicks(s *session) bool {
	return m.isRecovering(s) || len(s.holdingGates)+len(s.pending.bestEffort)+len(s.pending.lookups) > 0 ||
		!s.restatement.isComplete() || s.settlements.isDue
}

// isRecovering reports whether the session is closed, or its route may soon count as silent.
func (m *Machine) isRecovering(s *session) bool {
	return !s.open && !s.isDormant || len(s.credit.batches) > 0 && m.uptime-s.credit.batches[0].sentAt >= busyTickInterval
}
