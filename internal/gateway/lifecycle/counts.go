package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// countingDelay is the uptime for which an ended window stays open, for its requests that are still in sockets.
	countingDelay = 250 * time.Millisecond
	// maxUnacknowledgedCounts limits the Counts that wait for a leader. Older ones
	// are dropped, which reports show as incomplete windows.
	maxUnacknowledgedCounts = 3600
	// maxLateStreams keeps one Counts to a few kilobytes. The other late streams are in the next.
	maxLateStreams = 1024
	// maxLateResponses does the same for the elements of LateResponses. The windows of further ones are uncounted.
	maxLateResponses = 1024
)

// shedCounter counts the requests of one shard that the gateway answered alone.
type shedCounter struct {
	// next is the first window that no Counts covers; 0 until the clock is synchronized.
	next protocol.Window
	// idleFrom, unless 0, is the first window of sendIdleCounts, whose messages may all have been lost.
	idleFrom protocol.Window
	// closable is the last window that may be counted. ended becomes that one countingDelay after the uptime endedAt.
	ended, closable protocol.Window
	endedAt         time.Duration
	open            []protocol.Shed
	// indexes maps an element of open, with a Count of 0, to its index.
	indexes        map[protocol.Shed]int
	unacknowledged []protocol.Counts
	// uncounted and lateResponses are for the next Counts.
	uncounted     protocol.WindowSpan
	lateResponses []protocol.LateResponses
	final         bool
}

// timeSpan is an inclusive range of monotonic times.
type timeSpan struct{ first, last time.Duration }

// CountShed records one request that the caller refused without submitting it.
// shed needs no Window or Count, and its Model is 0 if unknown.
func (m *Machine) CountShed(now time.Duration, shed protocol.Shed) {
	m.setTime(now)
	if s := m.findSession(shed.Tenant); s != nil {
		shed.Window = m.clock.Now(now).Window()
		s.counter.add(shed)
	} else {
		m.RecordUncounted(now)
	}
}

// RecordUncounted records a refusal whose tenant, model or window is unknown for lack of a fresh catalog.
// Its window becomes incomplete on every shard.
func (m *Machine) RecordUncounted(now time.Duration) {
	if m.uncounted == nil {
		m.uncounted = &timeSpan{first: now}
	}
	m.uncounted.last = now
}

// distributeUncounted passes m.uncounted to the sessions, once the shards and cluster time are known.
func (m *Machine) distributeUncounted() {
	now := m.clock.Now(m.now)
	if m.uncounted == nil || now == 0 {
		return
	}
	span := protocol.WindowSpan{
		First: now.Add(m.uncounted.first - m.now).Window(),
		Last:  now.Add(m.uncounted.last - m.now).Window(),
	}
	for _, s := range m.sessions {
		s.counter.uncounted.Extend(span)
	}
	m.uncountedAfterCatalog.Extend(span)
	m.uncounted = nil
}

// countUndecided counts a request that ends for reason without a decision.
func (m *Machine) countUndecided(request *Request, reason EndReason) {
	attempt := &request.Attempt
	contract := m.catalog.Plans.FindPlan(attempt.Arrival.Window()).FindContract(attempt.Tenant, attempt.Model)
	isKeyFree := request.lookup == lookupPending && reason == EndShed
	shed := protocol.Shed{
		Window:         attempt.Arrival.Window(),
		Tenant:         attempt.Tenant,
		Model:          attempt.Model,
		Cause:          protocol.CodeOverloaded,
		IsOversized:    contract != nil && !contract.Covers(attempt.Size),
		MayBeDuplicate: !isKeyFree && (attempt.Resent || !attempt.GeneratedID),
	}
	if reason == EndUnavailable {
		shed.Cause = protocol.CodeGuardUnavailable
	} else if request.Status.Limit.Kind != protocol.LimitNone {
		shed.Cause = protocol.CodeRateLimited
	}
	request.countingSession.counter.add(shed)
}

// countLateResponse counts the request that created a ticket, if its client was still without output after the
// deadline, and the log may show the ticket as on time.
func (m *Machine) countLateResponse(request *Request) {
	status, deadline := &request.Status, request.contractDeadline
	if deadline == 0 || status.Class != protocol.Assured || status.LoggedLatency > deadline || status.Replayed ||
		status.Outcome.Cause != protocol.CodeNone || request.Async {
		return
	}
	responseTime := request.firstContentTime
	if responseTime == 0 && (!request.Attempt.Stream || !request.HasOutput || request.abandoned) {
		responseTime = cmp.Or(request.abandonedAt, m.clock.Now(m.now))
	}
	if responseTime != 0 && m.getTimeSinceArrival(request, responseTime) > deadline {
		request.session.counter.addLateResponse(protocol.LateResponses{
			Window:        status.Window,
			Tenant:        request.Attempt.Tenant,
			Model:         request.Attempt.Model,
			Conforming:    status.Conforming,
			IsUnconfirmed: status.LoggedLatency == 0,
		})
	}
}

// getTimeSinceArrival returns the time from the arrival of request until end, without the online steps of cluster time.
func (m *Machine) getTimeSinceArrival(request *Request, end protocol.Time) time.Duration {
	return end.Sub(m.catalog.Clocks.ShiftTime(request.Attempt.Arrival, end))
}

// addLateResponse counts one response. key needs no Count.
func (c *shedCounter) addLateResponse(key protocol.LateResponses) {
	for index, other := range slices.Backward(c.lateResponses) {
		if other.Count = 0; other == key {
			c.lateResponses[index].Count++
			return
		}
	}
	if len(c.lateResponses) == maxLateResponses {
		c.uncounted.Extend(protocol.WindowSpan{First: key.Window, Last: key.Window})
		return
	}
	key.Count = 1
	c.lateResponses = append(c.lateResponses, key)
}

func (c *shedCounter) add(key protocol.Shed) {
	key.Window = max(key.Window, c.next)
	index, found := c.indexes[key]
	if !found {
		index = len(c.open)
		c.indexes[key] = index
		c.open = append(c.open, key)
	}
	c.open[index].Count++
}

// backdateArrival returns the stamp of a request that reached its socket age before now. A window that
// was already counted takes no further request, and the others stay open while such requests come.
func (c *shedCounter) backdateArrival(now protocol.Time, age time.Duration) protocol.Time {
	arrival := now.Add(-age)
	c.ended = min(c.ended, arrival.Window()-1)
	c.closable = min(c.closable, c.ended)
	return max(arrival, min(c.next.Start(), now))
}

func (c *shedCounter) acknowledge(through protocol.Window) {
	for len(c.unacknowledged) > 0 && c.unacknowledged[0].Through <= through {
		c.unacknowledged, c.idleFrom = c.unacknowledged[1:], 0
	}
}

// hasContent reports whether a later Counts will have more than its windows.
func (c *shedCounter) hasContent() bool {
	return len(c.open)+len(c.lateResponses) > 0 || c.uncounted != (protocol.WindowSpan{})
}

// dropOldestCounts drops all parts of the oldest unacknowledged Counts, and reports its windows as uncounted.
func (c *shedCounter) dropOldestCounts() {
	oldest := c.unacknowledged[0]
	c.acknowledge(oldest.Through)
	successor := &c.uncounted
	if len(c.unacknowledged) > 0 {
		successor = &c.unacknowledged[0].Uncounted
	}
	successor.Extend(oldest.Uncounted)
	successor.Extend(protocol.WindowSpan{First: oldest.From, Last: oldest.Through})
}

// closeWindows sends the Counts of the windows in which no attempt is still undecided.
func (m *Machine) closeWindows(s *session) {
	m.distributeUncounted()
	c, current := &s.counter, m.clock.Now(m.now).Window()
	if c.next == 0 {
		c.next = m.firstCountedWindow
	}
	if m.uptime-c.endedAt >= countingDelay {
		c.closable = c.ended
		if c.ended != current-1 {
			c.ended, c.endedAt = current-1, m.uptime
		}
	}
	through := min(c.closable, current-1)
	if m.stopping {
		through = max(current, c.next)
	} else if s.oldestUndecided != nil {
		through = min(through, s.oldestUndecided.Attempt.Arrival.Window()-1)
	}
	if c.next == 0 || through < c.next || c.final {
		return
	}
	lateStreams := m.takeLateStreams(s)
	if s != m.cellSession && !m.stopping && !c.hasContent() && len(c.unacknowledged)+len(lateStreams) == 0 {
		m.sendIdleCounts(s, through)
		return
	}
	var closed []protocol.Shed
	open := c.open
	c.open = nil
	clear(c.indexes)
	for _, shed := range open {
		if shed.Window <= through {
			shed.Window = max(shed.Window, c.next) // for one counted before the clock was synchronized
			closed = append(closed, shed)
			continue
		}
		c.open = append(c.open, shed)
		shed.Count = 0
		c.indexes[shed] = len(c.open) - 1
	}
	for part := uint32(0); part == 0 || len(closed) > 0; part++ {
		room := protocol.MaxBatchItems - 1
		counts := protocol.Counts{From: c.next, Through: through, Part: part, Shed: slices.Clip(takeItems(&closed, &room))}
		counts.Partial = len(closed) > 0
		counts.Final = m.stopping && !counts.Partial
		if part == 0 {
			counts.LateStreams = lateStreams
			counts.Uncounted, c.uncounted = c.uncounted, protocol.WindowSpan{}
			counts.LateResponses, c.lateResponses = c.lateResponses, nil
		}
		c.unacknowledged = append(c.unacknowledged, counts)
		enqueue(m, s, &s.pending.counts, counts)
	}
	if len(c.unacknowledged) > maxUnacknowledgedCounts {
		c.dropOldestCounts()
	}
	c.next, c.final = through+1, m.stopping
}

// takeLateStreams returns the session's open assured streams that have missed their deadline since the last call.
func (m *Machine) takeLateStreams(s *session) (tickets []protocol.DecisionID) {
	now := m.clock.Now(m.now)
	plan := m.catalog.Plans.FindPlan(now.Window())
	for request := s.first; request != nil && len(tickets) < maxLateStreams; request = request.next {
		// The gateway of an absent client receives no token, whenever the worker produces it.
		if !request.Attempt.Stream || request.phase != phaseHolding || request.Status.Class != protocol.Assured ||
			request.isReportedLate || request.abandoned || request.Async {
			continue
		}
		contract := plan.FindContract(request.Attempt.Tenant, request.Attempt.Model)
		if contract != nil && m.getTimeSinceArrival(request, cmp.Or(request.firstContentTime, now)) > contract.Deadline {
			request.isReportedLate = true
			tickets = append(tickets, request.Status.Decision)
		}
	}
	return tickets
}

// Stop is FailRequests, and sends the final Counts. No later refusal is in any report.
func (m *Machine) Stop(now time.Duration) {
	m.FailRequests(now)
	m.stopping, m.nextTick = true, now
}

// FailRequests ends every open request, and every later one, with EndUnavailable.
func (m *Machine) FailRequests(now time.Duration) { m.interruptRequests(now, m.releaseAndFail) }

// RefuseRequests is FailRequests, but a request that has a ticket and no Idempotency-Key
// first waits for its outcome, and is answered as usual if its job has already ended.
func (m *Machine) RefuseRequests(now time.Duration) { m.interruptRequests(now, m.failUnlessBilled) }

func (m *Machine) interruptRequests(now time.Duration, interruptRequest func(*Request)) {
	m.setTime(now)
	m.refusesRequests = true
	for _, s := range m.sessions {
		for next := s.first; next != nil; {
			request := next
			next = request.next
			interruptRequest(request)
		}
	}
	m.flushAcks()
}

// IsStopped reports whether every shard has acknowledged the settlements and the final Counts.
func (m *Machine) IsStopped() bool {
	return m.isSettled() && !slices.ContainsFunc(
		m.sessions,
		func(s *session) bool { return !s.counter.final || len(s.counter.unacknowledged) > 0 },
	)
}
