package lifecycle

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// countingDelay is the uptime for which an ended window stays open, for its requests that are still in sockets.
	countingDelay = 250 * time.Millisecond
	// minBlockedBodyBytes is half of Linux's initial receive window. A sender of more may wait for the gateway to read.
	minBlockedBodyBytes = 32 << 10
	// maxUnacknowledgedCounts limits the Counts that wait for a leader. Older ones
	// are dropped, which reports show as incomplete windows.
	maxUnacknowledgedCounts = 3600
	// maxLateStreams keeps one Counts to a few kilobytes. The other late streams are in the next.
	maxLateStreams = 1024
	// maxLateResponses does the same for the elements of LateResponses. The windows of further ones are uncounted.
	maxLateResponses = 1024
)

// countReporter tells each shard's leader of the refusals and the late responses that no ticket records.
type countReporter struct {
	*environment
	guards   *GuardClient
	requests *requestTable

	// uncounted holds the times of recordUncounted that no shard has yet, or is nil.
	uncounted *timeSpan
	// uncountedAfterCatalog keeps their windows until the catalog has passed them, for the shards that it may lack.
	uncountedAfterCatalog protocol.WindowSpan
	// firstWindow starts the Counts of every shard, also of one that is added later. It is 0 until then.
	firstWindow protocol.Window
	readiness   readinessState
}

// countingState is what the Counts need of a request.
type countingState struct {
	// counter is that of the tenant's shard, and counts the request if the gateway answers it alone.
	counter *shedCounter
	// contractDeadline is that of Request.Contract, or 0.
	contractDeadline time.Duration
	// headArrival is the monotonic time at which the head reached its socket, or 0 without Machine.ScreenHead.
	headArrival time.Duration
	// isReportedLate says that a protocol.Counts has listed the stream as late.
	isReportedLate bool
	write          writeTiming
}

func (r *Request) setContract(contract *catalog.Contract) {
	r.Contract, r.counting.contractDeadline = contract, contract.Deadline
}

func (r *Request) setHeadArrival(at time.Duration) { r.counting.headArrival = at }

func newCountReporter(env *environment, guards *GuardClient, requests *requestTable) countReporter {
	return countReporter{environment: env, guards: guards, requests: requests,
		uncountedAfterCatalog: env.config.Unreported.AllShards}
}

// newCounter returns the counter of a shard that the catalog has added.
func (r *countReporter) newCounter(shard protocol.ShardID) shedCounter {
	counter := shedCounter{indexes: map[protocol.Shed]int{}, uncounted: r.uncountedAfterCatalog}
	counter.uncounted.Extend(r.config.Unreported.ByShard[shard])
	return counter
}

// startCounting makes current the first window of the Counts, and returns the first that may have had a refusal.
func (r *countReporter) startCounting(current protocol.Window) protocol.Window {
	r.distributeUncounted()
	r.firstWindow = current
	return min(current, cmp.Or(r.uncountedAfterCatalog.First, current))
}

// getFirstWindow returns the argument of startCounting, or 0.
func (r *countReporter) getFirstWindow() protocol.Window { return r.firstWindow }

// recordArrival takes a submitted request of the shard's tenant, and moves its Arrival back by its InputAge.
func (r *countReporter) recordArrival(s *shardState, request *Request) {
	request.counting.counter = &s.counter
	if request.InputAge > 0 {
		s.counter.adoptRequest(request, request.Attempt.Arrival, request.InputAge)
	}
	if request.SharesConnection || request.Attempt.Size.BodyBytes >= minBlockedBodyBytes {
		r.markUncertainArrival(s, request)
	}
}

// markUncertainArrival makes the windows incomplete in which a contract's request may have arrived. The kernel merges
// a connection's unread packets under the time of the last, so one that is read after a pause may be as old as that.
// The end of a body that exceeds the receive window arrives only after the pause, by any delay, so the head decides.
func (r *countReporter) markUncertainArrival(s *shardState, request *Request) {
	attempt := &request.Attempt
	pauseStart, isFound := r.pauses.findFirstStart(cmp.Or(request.counting.headArrival, r.now-request.InputAge))
	if !isFound || request.Kind != KindExecute {
		return
	}
	span := protocol.WindowSpan{First: r.clock.Now(pauseStart).Window(), Last: attempt.Arrival.Window()}
	if span.First < span.Last && r.catalog.Plans.FindPlan(span.Last).FindContract(attempt.Tenant, attempt.Model) != nil {
		s.counter.uncounted.Extend(span)
	}
}

func (r *countReporter) countShed(shed protocol.Shed) {
	if s := r.findShard(shed.Tenant); s != nil {
		shed.Window = r.getClusterTime().Window()
		s.counter.add(shed)
	} else {
		r.recordUncounted(r.now)
	}
}

func (r *countReporter) countShedHead(request *Request, head Head) {
	attempt := &request.Attempt
	shed := protocol.Shed{
		Window:         attempt.Arrival.Window(),
		Tenant:         attempt.Tenant,
		Model:          attempt.Model,
		Cause:          protocol.CodeOverloaded,
		MayBeDuplicate: !attempt.GeneratedID,
	}
	if contract := r.catalog.Plans.FindPlan(shed.Window).FindContract(shed.Tenant, shed.Model); contract != nil {
		request.Contract = contract
		shed.IsOversized = head.BodyBytes > int(contract.MaxRequestBytes)
	}
	request.counting.counter.add(shed)
}

func (r *countReporter) recordUncounted(now time.Duration) {
	if r.uncounted == nil {
		r.uncounted = &timeSpan{first: now}
	}
	r.uncounted.last = now
}

// distributeUncounted passes r.uncounted to the counters, once the shards and cluster time are known.
func (r *countReporter) distributeUncounted() {
	now := r.getClusterTime()
	if r.uncounted == nil || now == 0 {
		return
	}
	span := protocol.WindowSpan{
		First: now.Add(r.uncounted.first - r.now).Window(),
		Last:  now.Add(r.uncounted.last - r.now).Window(),
	}
	for _, s := range r.shards {
		s.counter.uncounted.Extend(span)
	}
	r.uncountedAfterCatalog.Extend(span)
	r.uncounted = nil
}

// expireUncounted follows a new catalog, whose shards all have their counters.
func (r *countReporter) expireUncounted() {
	if r.catalog.Time.Window() > r.uncountedAfterCatalog.Last {
		r.uncountedAfterCatalog = protocol.WindowSpan{}
	}
}

// countRequest counts a request that ends for reason, unless the log tells all about it.
func (r *countReporter) countRequest(request *Request, reason EndReason) {
	if request.Kind == KindExecute && request.phase <= phaseUndecided && (reason == EndShed || reason == EndUnavailable) &&
		request.Refusal == EndAnswered {
		r.countUndecided(request, reason)
	} else if request.Delivery.HasOutput || request.phase >= phaseHolding {
		r.countLateResponse(request)
	}
}

// countUndecided counts a request that ends for reason without a decision.
func (r *countReporter) countUndecided(request *Request, reason EndReason) {
	attempt := &request.Attempt
	contract := r.catalog.Plans.FindPlan(attempt.Arrival.Window()).FindContract(attempt.Tenant, attempt.Model)
	isKeyFree := request.isKeyLookup() && reason == EndShed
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
	request.counting.counter.add(shed)
}

// countLateResponse counts the request that created a ticket, if its client was still without output after the
// deadline, and the log may show the ticket as on time.
func (r *countReporter) countLateResponse(request *Request) {
	status, deadline := &request.Status, request.counting.contractDeadline
	if !request.HasDeadline() || status.LoggedLatency > deadline || status.Replayed ||
		status.Outcome.Cause != protocol.CodeNone {
		return
	}
	responseTime := request.Delivery.getFirstContentTime()
	if responseTime == 0 && (!request.Attempt.Stream || !request.Delivery.HasOutput || request.client.isAbandoned()) {
		responseTime = cmp.Or(request.client.getAbandonedAt(), r.getClusterTime())
	}
	if responseTime == 0 {
		return
	}
	write := &request.counting.write
	write.timeLeft = deadline - r.getTimeSinceArrival(request, responseTime)
	if write.isOnTime = write.timeLeft >= 0; !write.isOnTime {
		addLateResponse(request)
	} else if !request.Attempt.Stream && !request.client.isAbandoned() {
		request.recordBufferedOutput(r.now)
	}
}

func addLateResponse(request *Request) {
	request.owner.counter.addLateResponse(protocol.LateResponses{
		Window:        request.Status.Window,
		Tenant:        request.Attempt.Tenant,
		Model:         request.Attempt.Model,
		Conforming:    request.Status.Conforming,
		IsUnconfirmed: request.Status.LoggedLatency == 0,
	})
}

// getTimeSinceArrival returns the real time from the arrival of request until end. It includes its HandshakeWait.
func (r *countReporter) getTimeSinceArrival(request *Request, end protocol.Time) time.Duration {
	clocks, arrival := &r.catalog.Clocks, request.Attempt.Arrival
	corrections := clocks.SumCorrections(arrival.Add(request.InputAge), end) // InputAge is real time already.
	return end.Sub(clocks.ShiftTime(arrival, end)) - corrections + request.HandshakeWait
}

// holdWindowOpen keeps the next closeWindows from counting the window of an undecided attempt.
func holdWindowOpen(request *Request) {
	c, arrival := request.counting.counter, request.Attempt.Arrival
	c.oldestUndecided = min(cmp.Or(c.oldestUndecided, arrival), arrival)
}

// closeWindows sends the Counts of the windows in which no attempt is still undecided.
func (r *countReporter) closeWindows(s *shardState) {
	r.distributeUncounted()
	c := &s.counter
	c.next = cmp.Or(c.next, r.firstWindow)
	through := c.findClosableWindow(r.environment)
	if c.next == 0 || through < c.next || c.final {
		return
	}
	lateStreams := r.takeLateStreams(s)
	if s != r.cell && !r.isStopping && !c.hasWork() && len(lateStreams) == 0 {
		r.sendIdleCounts(s, through)
	} else {
		c.closeWindows(through, lateStreams, r.isStopping, &s.session)
	}
}

// sendIdleCounts tells a shard outside the cell that the gateway has nothing to count through that window. Each
// message covers all windows since the last Counts, so none needs an acknowledgement, or a session.
func (r *countReporter) sendIdleCounts(s *shardState, through protocol.Window) {
	c := &s.counter
	c.idleFrom, c.next = cmp.Or(c.idleFrom, c.next), through+1
	if route := r.guards.chooseIdleCountsRoute(s, through); route != nil {
		r.output.SendToGuard(route, protocol.FrameShardRequest, &protocol.ShardRequest{
			SessionHeader: protocol.NewIdleCountsHeader(s.id, r.config.Incarnation),
			DecidedBelow:  r.requests.findLowestUndecided(),
			Counts:        []protocol.Counts{{From: c.idleFrom, Through: through}},
		})
	}
}

// takeLateStreams returns the shard's open assured streams that have missed their deadline since the last call.
func (r *countReporter) takeLateStreams(s *shardState) (tickets []protocol.DecisionID) {
	now := r.getClusterTime()
	plan := r.catalog.Plans.FindPlan(now.Window())
	for request := range s.requests.all {
		if len(tickets) == maxLateStreams {
			break
		}
		// The gateway of an absent client receives no token, whenever the worker produces it.
		if !request.Attempt.Stream || request.phase != phaseHolding || request.Status.Class != protocol.Assured ||
			request.counting.isReportedLate || request.client.isAbandoned() || request.Async {
			continue
		}
		contract := plan.FindContract(request.Attempt.Tenant, request.Attempt.Model)
		end := cmp.Or(request.Delivery.getFirstContentTime(), now)
		if contract != nil && r.getTimeSinceArrival(request, end) > contract.Deadline {
			request.counting.isReportedLate = true
			tickets = append(tickets, request.Status.Decision)
		}
	}
	return tickets
}
