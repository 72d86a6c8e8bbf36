package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Machine is one gateway incarnation's state. Guards and Workers take the input from the connections to those nodes.
type Machine struct {
	*environment
	Guards  GuardClient
	Workers WorkerClient

	requests  requestTable
	sessions  sessionSet
	admission admission
	tickets   ticketTracker
	counts    countReporter
	registrar registrar
	delay     delayMeter

	nextExpiry time.Duration
}

// New returns a Machine, which at once asks output to connect to some of config.Guards.
func New(config Config, output Output) *Machine {
	env := &environment{config: config, output: output, catalog: &catalog.Catalog{}}
	m := &Machine{environment: env, requests: newRequestTable()}
	m.admission = newAdmission(env, &m.tickets)
	m.counts = newCountReporter(env, &m.Guards, &m.requests)
	m.registrar = newRegistrar(env, &m.Guards, &m.counts)
	m.Workers.initialize(env, &m.requests, &m.tickets, &m.admission)
	m.sessions = newSessionSet(env, &m.Guards, &m.requests, m)
	m.tickets.initialize(env, &m.requests, &m.admission, &m.counts, &m.Guards, &m.Workers)
	m.Guards.initialize(env, m)
	return m
}

// GetCatalog returns the newest catalog, which is empty at first. Its Workers are valid until the next input.
func (m *Machine) GetCatalog() *catalog.Catalog { return m.catalog }

// GetClusterTime returns the estimate of cluster time, or 0. It is safe for concurrent use.
func (m *Machine) GetClusterTime(now time.Duration) protocol.Time { return m.clock.Now(now) }

// GetTime returns the time of the latest input, which costs less than a reading of the clock.
func (m *Machine) GetTime() time.Duration { return m.now }

// FindRequest returns the unfinished request with that Attempt.Handle, or nil.
func (m *Machine) FindRequest(handle uint64) *Request { return m.requests.find(handle) }

// GetStatistics returns the counters and gauges.
func (m *Machine) GetStatistics() Statistics {
	statistics := m.statistics
	statistics.OpenRequests, statistics.WorkerLinks = m.requests.getCount(), m.Workers.countLinks()
	statistics.Delay, statistics.BestEffortLimit = m.delay.getPeak(), maxQuota
	for _, s := range m.shards {
		statistics.BestEffortLimit = min(statistics.BestEffortLimit, s.attempts.getBestEffortLimit())
	}
	return statistics
}

// Submit starts a request. It belongs to the window in which it reached its socket, so that the
// backlog of a paused gateway uses neither the present floor nor the present token bucket.
func (m *Machine) Submit(now time.Duration, request *Request) {
	m.setTime(now)
	request.ReceivedAt, request.Attempt.Arrival, request.Attempt.IsStatusOnly = now, m.getClusterTime(), request.Async
	s := m.findShard(request.Attempt.Tenant)
	if s == nil || request.Attempt.Arrival == 0 || m.refusesRequests {
		if request.Kind == KindExecute {
			m.counts.recordUncounted(now)
		}
		request.EndReason, request.phase = EndUnavailable, phaseFinished
		m.output.Finish(request)
		return
	}
	m.counts.recordArrival(s, request)
	m.delay.addRequest(request.InputAge)
	m.tickets.addRequest(request, m.findFirstOwner(request, s))
}

// Abandon reports that the client has left. A request without an Idempotency-Key
// is cancelled, and so is a stream that has delivered generated content.
func (m *Machine) Abandon(now time.Duration, request *Request) {
	m.setTime(now)
	m.tickets.detachClient(request, false)
}

// Evict reports that the gateway has told the client to retry. A request with an Idempotency-Key
// keeps running for that retry, and one without fails with gateway_lost, unbilled.
func (m *Machine) Evict(now time.Duration, request *Request) {
	m.setTime(now)
	m.tickets.detachClient(request, true)
}

// ResumeDispatch ends Request.DeferDispatch.
func (m *Machine) ResumeDispatch(now time.Duration, request *Request) {
	m.setTime(now)
	request.client.endDeferral()
	if request.phase == phaseHolding {
		m.Workers.setAssignment(request, request.call.getAssignment())
	}
}

// RepeatConfirmation continues a request for which Output.ConfirmClient has returned false, before the next tick does.
func (m *Machine) RepeatConfirmation(now time.Duration, request *Request) {
	m.setTime(now)
	if request.phase == phaseConfirmingClient {
		m.tickets.finishRequest(request, EndAnswered)
	}
}

// HandleReply takes a shard leader's batch, from any guard.
func (m *Machine) HandleReply(now time.Duration, reply *protocol.ShardReply) {
	m.setTime(now)
	m.Guards.recordFrame()
	if int(reply.Shard) >= len(m.shards) || reply.Gateway != m.config.Incarnation {
		return
	}
	s := m.shards[reply.Shard]
	if reply.IsIdleCounts() || s.session.isDormant() && reply.Generation != protocol.EchoGeneration {
		s.session.handleIdleReply(reply)
		return
	} else if reply.Generation == protocol.EchoGeneration {
		m.Guards.handleEchoReply(s, reply)
		return
	}
	if !s.session.acceptReply(reply) {
		return
	}
	m.admission.recordReply(s, reply)
	s.counter.acknowledge(reply.CountedThrough)
	s.session.continueRestatement()
	for index := range reply.Updates {
		m.tickets.handleUpdate(s, &reply.Updates[index])
	}
	m.admission.openGates(s)
	s.session.finishReply(reply)
	for index := range reply.Usage {
		m.tickets.handleUsage(s, &reply.Usage[index])
	}
}

// HandleRedirectReply takes a replica's redirects. One that the leader or another replica has preceded is ignored.
func (m *Machine) HandleRedirectReply(now time.Duration, reply *protocol.RedirectReply) {
	m.setTime(now)
	m.tickets.handleRedirectReply(reply)
}

// HandleListen reports that the gateway has bound endpoint, which differs from Config.Endpoint if that has port 0.
func (m *Machine) HandleListen(now time.Duration, endpoint string) {
	m.setTime(now)
	m.registrar.setEndpoint(endpoint)
	m.nextTick = now
}

// IsRegistered reports whether the catalog has the gateway's current registration; after Stop, its final one.
func (m *Machine) IsRegistered() bool { return m.registrar.isRegistered() }

// Stop is FailRequests, and sends the final Counts. No later refusal is in any report.
func (m *Machine) Stop(now time.Duration) {
	m.FailRequests(now)
	m.isStopping, m.nextTick = true, now
}

// FailRequests ends every open request, and every later one, with EndUnavailable.
func (m *Machine) FailRequests(now time.Duration) { m.interruptRequests(now, m.tickets.releaseAndFail) }

// RefuseRequests is FailRequests, but a request that has a ticket and no Idempotency-Key
// first waits for its outcome, and is answered as usual if its job has already ended.
func (m *Machine) RefuseRequests(now time.Duration) {
	m.interruptRequests(now, m.tickets.failUnlessBilled)
}

func (m *Machine) interruptRequests(now time.Duration, interruptRequest func(*Request)) {
	m.setTime(now)
	m.refusesRequests = true
	for _, s := range m.shards {
		for request := range s.requests.all {
			interruptRequest(request)
		}
	}
	m.Workers.flushAcks()
}

// IsStopped reports whether every shard has acknowledged the settlements and the final Counts.
func (m *Machine) IsStopped() bool {
	return !slices.ContainsFunc(m.shards, func(s *shardState) bool {
		return s.settlements.hasUncommitted() || !s.counter.isFinished()
	})
}

// adoptCatalog implements guardOwner.
func (m *Machine) adoptCatalog(next *catalog.Catalog) {
	if next.PlansVersion != m.catalog.PlansVersion {
		m.admission.adoptPlan(next.Plans.GetLatest())
	}
	if next.Settings.RequestTimeout < m.catalog.Settings.RequestTimeout {
		m.tickets.deferHoldExpiry(next.Settings.RequestTimeout)
	}
	m.catalog = next
	m.scheduleTick(m.now) // requests may be waiting for this catalog
	for len(m.shards) < len(next.Shards) {
		s := &shardState{id: protocol.ShardID(len(m.shards))}
		s.session = m.sessions.newSession(s)
		s.attempts = newAttemptQueue(m.environment, s, &m.Guards, &m.tickets)
		s.counter = m.counts.newCounter(s.id)
		s.settlements = newSettlementQueue(m.environment, &m.Workers)
		m.shards = append(m.shards, s)
	}
	m.counts.expireUncounted()
}

// handleIsolation implements guardOwner. A new epoch may follow, which closes the links while the workers keep their
// results.
func (m *Machine) handleIsolation() { m.Workers.flushAcks() }

// getLoad implements loadSource.
func (m *Machine) getLoad() (time.Duration, protocol.Pressure) {
	return m.delay.getPeak(), m.admission.getSharedPressure()
}
