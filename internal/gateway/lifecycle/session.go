package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	resetRetryDelay = 20 * time.Millisecond
	// resetsPerRoute is the count of consecutive Resets after which another guard is tried.
	resetsPerRoute = 10
)

// session is the gateway's side of the exchange with one shard's leader.
type session struct {
	shard protocol.ShardID
	// inheritsUntil ends the time in which the previous leader's protocol.FanIn applies.
	inheritsUntil time.Duration

	// isDormant implies that the session is not open. isWaking holds in the first epoch after that.
	isDormant, isWaking bool
	// neededAt is the last time at which it had work.
	neededAt time.Duration

	open     bool
	reopenAt time.Duration
	route    *Guard
	epoch    uint64
	// sentCount and replyCount are the next sequence numbers in each direction.
	sentCount, replyCount uint64
	synchronized          bool
	restatement           restatement
	// needsBatch makes the next flush send a batch, even an empty one.
	needsBatch bool
	lastSentAt time.Duration
	// These are from the leader's protocol.FanIn.
	flushInterval, retryInterval time.Duration
	// isRelayed says that the last batch did not go straight to the leader.
	isRelayed bool

	credit sendCredit
	// holdingGates outlive an epoch, since their requests were never sent.
	holdingGates gateQueue
	// The times below are in uptime.
	repliedAt                time.Duration
	roundTrip, lastRoundTrip time.Duration // smoothed, and the latest sample
	search                   routeSearch
	failureCount, resetCount int

	// first and last delimit the shard's requests, in the order in which they came to it.
	first, last *Request
	pending     pendingItems
	counter     shedCounter
	settlements settlementQueue
	// leaseStart is when the latest acknowledged batch was sent; see protocol.SessionLease. unbrokenLeaseStart is
	// the first leaseStart since that lease last expired.
	leaseStart, unbrokenLeaseStart time.Duration
	// attemptQuota has the undecided best-effort attempts, and lookupQuota the
	// requests that are shed unless their request IDs are taken.
	attemptQuota, lookupQuota quota
	// backloggedUntil ends the time in which few best-effort attempts may wait for credit.
	backloggedUntil time.Duration
	// lookupBacklog has the uptimes of the latest backlog of key lookups.
	lookupBacklog timeSpan
	// weight is the last ShardReply.Weight.
	weight int
	// oldestUndecided is the undecided attempt with the earliest arrival at this tick, or nil.
	oldestUndecided *Request
	// timedReports has the sampled requests whose reports wait for the next batch.
	timedReports []*Timing
	// replicaQueries are sent at the end of this tick.
	replicaQueries []protocol.RedirectQuery
}

// pendingItems wait for the next batch. Requests are held by pointer, so that
// one that ends meanwhile is not sent.
type pendingItems struct {
	watches  []protocol.Watch
	reports  []protocol.Report
	releases []protocol.Release
	// inFloor has the attempts that may be in-floor, bestEffort the other attempts, and lookups the key lookups.
	inFloor, bestEffort, lookups []*Request
	queries                      []protocol.Query
	counts                       []protocol.Counts
}

func newSession(shard protocol.ShardID) *session {
	return &session{shard: shard, isDormant: true, attemptQuota: newQuota(), lookupQuota: newQuota(),
		counter: shedCounter{indexes: map[protocol.Shed]int{}}}
}

func (s *session) isLive(uptime time.Duration) bool {
	return s.repliedAt != 0 && uptime-s.repliedAt < protocol.SessionTimeout
}

// isStalled reports whether the leader has yet to answer in this epoch, or has become silent. Best-effort attempts
// then stay in the gateway, so that the in-floor backlog of every gateway reaches the leader before them.
// A session that has just woken has no sign of a fault.
func (s *session) isStalled() bool { return s.replyCount == 0 && !s.isWaking || s.search.isSilent() }

// isRouteSilent reports whether the route answers neither batches nor pings. The gateway may then be able to send but
// not to receive, and each in-floor attempt would use the floor for a ticket that no client sees. So these attempts
// wait for a pong, or for a new session on a responsive guard, as after an election, which sends them in its first
// batch.
func (m *Machine) isRouteSilent(s *session) bool {
	if s.replyCount == 0 && !s.route.isResponsive(m.uptime) {
		return true
	}
	if s.route.silentSince == 0 {
		return false
	}
	if m.uptime-m.guardFrameAt >= isolationTimeout {
		return true
	}
	// An idle session would notice the silence only after its next heartbeat. A route that works answers the ping
	// soon, so another shard's silent leader delays nothing.
	isSilentOnRoute := func(other *session) bool { return other.route == s.route && other.search.isSilent() }
	return s.search.isSilent() ||
		m.uptime-s.route.silentSince >= minAcknowledgementTimeout/2 && slices.ContainsFunc(m.sessions, isSilentOnRoute)
}

func (m *Machine) hasSendableItems(s *session) bool {
	p := &s.pending
	if len(p.watches)+len(p.reports)+len(p.releases)+len(p.counts) > 0 {
		return true
	}
	return len(p.inFloor) > 0 && !m.isRouteSilent(s) || s.hasCreditedItems()
}

// enqueue adds an item to a list of s.pending. A closed session drops it, because openSession restates it.
func enqueue[T any](m *Machine, s *session, list *[]T, item T) {
	if s.open {
		*list, m.hasPendingItems = append(*list, item), true
	}
}

// resetSession discards the state of the session's epoch.
func (m *Machine) resetSession(s *session) {
	s.pending, s.isWaking = pendingItems{}, false
	s.settlements.startEpoch()
	s.credit.reset()
	s.search.restart(m.uptime)
}

// openSession starts a new epoch on route and restates what the gateway holds. A nil route closes the session.
func (m *Machine) openSession(s *session, route *Guard) {
	m.resetSession(s)
	s.open = route != nil
	if !s.open {
		s.reopenAt = m.now + resetRetryDelay
		m.nextTick = min(m.nextTick, s.reopenAt)
		return
	}
	s.route = route
	s.sentCount = 0
	s.replyCount = 0
	s.synchronized = false
	s.needsBatch = true
	s.epoch++
	m.statistics.Sessions++
	m.startRestatement(s)
	m.hasPendingItems, m.nextFlush = true, min(m.nextFlush, m.now)
}

// HandleReply takes a shard leader's batch, from any guard.
func (m *Machine) HandleReply(now time.Duration, reply *protocol.ShardReply) {
	m.setTime(now)
	m.guardFrameAt = m.uptime
	if int(reply.Shard) >= len(m.sessions) || reply.Gateway != m.config.Incarnation {
		return
	}
	s := m.sessions[reply.Shard]
	switch {
	case reply.Epoch == protocol.EchoEpoch:
		m.Guards.handleEchoReply(s, reply)
		return
	case !s.open || reply.Epoch != s.epoch:
		return
	case reply.Reset:
		m.handleReset(s, reply.Sequence)
		return
	case reply.Sequence != s.replyCount || reply.Received > s.sentCount:
		m.openSession(s, s.route)
		return
	}
	s.replyCount++
	m.applyFanIn(s, reply.FanIn)
	s.repliedAt, s.route.deliveredAt = m.uptime, m.uptime
	s.failureCount = 0
	s.resetCount = 0
	s.search.endSilence()
	acknowledged := len(s.credit.batches) - int(s.sentCount-reply.Received)
	if acknowledged > 0 {
		s.lastRoundTrip = m.uptime - s.credit.batches[acknowledged-1].sentAt
		s.roundTrip += (s.lastRoundTrip - s.roundTrip) / 8
		m.commitSettlements(s, s.credit.batches[:acknowledged])
		s.credit.acknowledgeBatches(acknowledged, m.uptime)
	}
	s.credit.granted = m.loss.scaleCredit(int(reply.Credit))
	s.weight = int(reply.Weight)
	m.headroom.hostPressure.Record(m.now, reply.HostPressure)
	m.recordUnheldKeys(reply.UnheldKeys)
	s.counter.acknowledge(reply.CountedThrough)
	if !s.restatement.isComplete() {
		m.continueRestatement(s)
	}
	for index := range reply.Updates {
		m.handleUpdate(s, &reply.Updates[index])
	}
	m.openGates(s)
	s.settlements.barrier = max(s.settlements.barrier, reply.Barrier) // Its echo follows the updates of this reply.
	if s.settlements.isEchoDue() {
		s.needsBatch, m.hasPendingItems = true, true
	}
	m.hasPendingItems = m.hasPendingItems || m.hasSendableItems(s)
	for index := range reply.Usage {
		m.handleUsage(s, &reply.Usage[index])
	}
}

// handleReset ends a session whose batch with that sequence was not accepted.
func (m *Machine) handleReset(s *session, sequence uint64) {
	s.resetCount++
	if s.resetCount == 1 && s.replyCount == 0 &&
		sequence > 0 { // The leader did not refuse the first batch, but missed it.
		m.openSession(s, s.route)
		return
	}
	m.openSession(s, nil)
	if s.resetCount > 1 { // A leader that cannot decide must not get every gateway's open requests at each retry.
		s.reopenAt = max(s.reopenAt, m.now+retryMultiple*s.retryInterval)
	}
}

func (m *Machine) tickSession(s *session) {
	m.closeWindows(s)
	m.updateDormancy(s)
	if s.isDormant {
		return
	}
	m.openGates(s)
	if !s.open {
		if m.now >= s.reopenAt {
			m.Guards.reopenSession(s)
		}
		return
	}
	m.shedStaleLookups(s)
	m.shedStaleAttempts(s)
	// The bodies of attempts that time out while they wait must not be retained.
	m.dropUnsendableAttempts(s, &s.pending.inFloor)
	m.dropUnsendableAttempts(s, &s.pending.bestEffort)
	m.dropUnsendableAttempts(s, &s.pending.lookups)
	for queries := &s.pending.queries; len(*queries) > 0 && m.FindRequest((*queries)[0].Handle) == nil; {
		*queries = (*queries)[1:]
	}
	if len(s.credit.batches) > 0 {
		m.Guards.checkSilentRoute(s, s.credit.batches[0].sentAt)
	}
	m.Guards.testBetterRoute(s)
	if !s.restatement.isComplete() && !s.isStalled() {
		m.continueRestatement(s)
	}
	s.needsBatch = s.needsBatch || s.settlements.isDue || s.settlements.isEchoDue()
	if s.needsBatch || m.needsHeartbeat(s, 0) {
		m.hasPendingItems = true
	}
}

// takeItems removes up to *room items from the front of list. They are valid until the next append.
func takeItems[T any](list *[]T, room *int) []T {
	count := min(len(*list), *room)
	taken := (*list)[:count]
	*room -= count
	if count == len(*list) {
		*list = (*list)[:0]
	} else {
		*list = (*list)[count:]
	}
	return taken
}

func (m *Machine) sendBatch(s *session) {
	batch := &m.batch
	pending := &s.pending
	room := protocol.MaxBatchItems
	batch.SessionHeader = protocol.SessionHeader{
		Shard:    s.shard,
		Gateway:  m.config.Incarnation,
		Epoch:    s.epoch,
		Sequence: s.sentCount,
	}
	batch.DecidedBelow = m.findLowestUndecided()
	batch.Watches = takeItems(&pending.watches, &room)
	batch.Reports = takeItems(&pending.reports, &room)
	s.recordReportsSent(m.now)
	batch.Releases = takeItems(&pending.releases, &room)
	settlementCount := s.settlements.addToBatch(batch, &room)
	s.echoBarrier(batch, &room)
	used := m.addRequestsToBatch(s, &room)
	count := 0
	for ; count < len(pending.counts) && len(pending.counts[count].Shed) < room; count++ {
		room -= 1 + len(pending.counts[count].Shed)
	}
	batch.Counts = takeItems(&pending.counts, &count)
	for index := range batch.Counts {
		batch.Counts[index].From = cmp.Or(s.counter.idleFrom, batch.Counts[index].From)
	}
	hasWaitingAttempts := len(pending.inFloor) > 0 && m.isRouteSilent(s) ||
		len(pending.bestEffort)+len(pending.lookups) > 0 && s.isStalled()
	s.synchronized = s.synchronized ||
		!m.hasSendableItems(s) && !hasWaitingAttempts && s.restatement.isComplete() && !s.hasAttemptToResend()
	s.needsBatch = false
	batch.Delay = m.delay.peak
	batch.Host, batch.Pressure = m.config.Host, m.getSharedPressure()
	batch.RoundTrip = s.roundTrip
	batch.QueueDelay, batch.Demand = s.getQueueDelay(m.uptime), s.getDemand(used)
	s.isRelayed = s.route.member != m.Guards.routes.leaders[s.shard].Member
	batch.Synchronized, batch.IsRelayed = s.synchronized, s.isRelayed
	m.output.SendToGuard(s.route, protocol.FrameShardRequest, batch)
	s.sentCount, s.lastSentAt = s.sentCount+1, m.now
	hasRequests := len(batch.Attempts)+len(batch.Reports)+len(batch.Queries) > 0
	s.credit.addBatch(unacknowledgedBatch{m.now, settlementCount, m.uptime, used, hasRequests})
	m.statistics.Batches++
}

// hasAttemptToResend reports whether an attempt that may hold a ticket from an earlier epoch waits for credit.
func (s *session) hasAttemptToResend() bool {
	isResent := func(request *Request) bool { return request.phase == phaseUndecided && request.Attempt.Resent }
	return slices.ContainsFunc(s.pending.inFloor, isResent) || slices.ContainsFunc(s.pending.bestEffort, isResent) ||
		slices.ContainsFunc(s.pending.lookups, isResent)
}

func (m *Machine) findLowestUndecided() uint64 {
	for _, request := range m.undecided {
		if request.phase <= phaseUndecided {
			return request.Attempt.Handle
		}
	}
	return m.lastHandle + 1
}

// scheduleSendableItems schedules a flush if any session has items that it may send now.
func (m *Machine) scheduleSendableItems() {
	m.hasPendingItems = m.hasPendingItems || slices.ContainsFunc(m.sessions, m.hasSendableItems)
}

// scheduleBatch makes the next Advance send a batch in the session, even an empty one.
func (m *Machine) scheduleBatch(s *session) {
	s.needsBatch = true
	m.hasPendingItems = true
	m.nextFlush = min(m.nextFlush, m.now)
}
