package lifecycle

import (
	"slices"
	"time"
)

// A wake-up costs more than a request, so ticks are only as frequent as the timeouts that can expire need.
const (
	busyTickInterval = 10 * time.Millisecond
	// demotionTickInterval applies while full gates hold requests, of which each tick takes maxDemotionCount.
	demotionTickInterval = time.Millisecond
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
	if m.requests.getCount() > 0 {
		m.scheduleTick(now + lightTickInterval)
	}
	m.sessions.flushIfDue()
	return m.GetNextAdvance()
}

// GetNextAdvance returns the time of the next Advance, which WorkerClient.QueueDeferredAck can bring forward.
func (m *Machine) GetNextAdvance() time.Duration { return min(m.nextTick, m.sessions.getNextFlush()) }

func (m *Machine) runTick() {
	m.delay.addSample(m.environment)
	m.Guards.tick()
	m.tickets.tick()
	if m.now >= m.nextExpiry {
		m.nextExpiry = m.now + expiryInterval
		m.admission.expire()
		m.tickets.expireHolds()
	}
	m.Workers.tick()
	m.registrar.tick()
	m.counts.recordReadiness()
	for _, s := range m.shards {
		m.tickShard(s)
	}
	m.nextTick = m.now + m.getTickInterval()
}

func (m *Machine) tickShard(s *shardState) {
	m.Guards.sendReplicaQueries(s)
	m.counts.closeWindows(s)
	s.session.updateDormancy()
	if s.session.isDormant() {
		return
	}
	m.admission.openGates(s)
	if s.session.isOpen() {
		s.attempts.tick(&m.requests)
	}
	s.session.tick()
}

func (m *Machine) getTickInterval() time.Duration {
	switch {
	case slices.ContainsFunc(m.shards, func(s *shardState) bool { return len(s.fullGates) > 0 }):
		return demotionTickInterval
	case m.requests.getCount() >= minBusyRequests || m.requests.hasWaiting() ||
		slices.ContainsFunc(m.shards, (*shardState).needsBusyTicks):
		return busyTickInterval
	// Frequent ticks measure the stalls of a starved gateway, which may get no traffic.
	case m.requests.getCount() > 0 || !m.isFresh() || m.delay.hasStalled(m.now):
		return lightTickInterval
	default:
		return idleTickInterval
	}
}
