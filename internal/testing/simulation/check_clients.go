package simulation

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// leaseLimit and resolutionLimit are the limits that P2 and P4 state.
	leaseLimit      = 2 * time.Second
	resolutionLimit = 5 * time.Second
	// rejoinTime is how long after its outage a gateway or worker counts as impaired.
	rejoinTime = 2500 * time.Millisecond
	// isolationLimit is the time after which a gateway that receives nothing must have stopped using floors.
	isolationLimit = 300 * time.Millisecond
	// cutOffTime is how long, on the lease clock, a worker must have no route to a control leader to count as cut off.
	cutOffTime = 800 * time.Millisecond
	// commitTime is how long a failover may delay an outcome that is due.
	commitTime = time.Second
	// maxClockError bounds an arrival stamp's distance from true time while most wall clocks are right.
	maxClockError = 100 * time.Millisecond
)

type ticketID struct {
	shard    protocol.ShardID
	decision protocol.DecisionID
}

// checker verifies a finished run.
type checker struct {
	*history
	workers []*machine
	// healedAt is the time from which no fault excuses anything.
	healedAt   time.Duration
	executions map[ticketID]*execution
	// holders lists, for each ticket, the attempts that were told of it or whose gateway died undecided.
	holders map[ticketID][]*attempt
	assured map[tenantWindow]uint32
}

// checkRun returns the count of attempts to which P1 applied.
func (h *history) checkRun(workers []*machine, healedAt time.Duration) (floorAttemptCount int) {
	c := &checker{history: h, workers: workers, healedAt: healedAt, executions: map[ticketID]*execution{},
		holders: map[ticketID][]*attempt{}, assured: map[tenantWindow]uint32{}}
	c.checkExecutions()
	for _, sent := range h.requests {
		for _, answered := range sent.attempts {
			c.checkAnswer(answered)
		}
	}
	c.checkTickets()
	for _, sent := range h.requests {
		for _, answered := range sent.attempts {
			if c.checkFloor(answered) {
				floorAttemptCount++
			}
		}
	}
	c.checkCapacity()
	return floorAttemptCount
}

func (c *checker) getDecision(id ticketID) *decision {
	return &c.audits[id.shard].decisions[id.decision-1]
}

func (c *checker) checkExecutions() {
	byRequest := make([]*execution, len(c.requests))
	for _, started := range c.history.executions {
		id, sent := ticketID{started.shard, started.ticket}, c.requests[started.body.request]
		if first := byRequest[started.body.request]; first != nil {
			c.fail(P5, "request ID %s of tenant %d runs on %s (ticket %d) and on %s (ticket %d)",
				sent.id, sent.tenant, first.worker.name, first.ticket, started.worker.name, started.ticket)
		}
		admitted := c.getDecision(id)
		if admitted.cause != protocol.CodeNone || admitted.tenant != sent.tenant ||
			admitted.requestID != string(sent.id) {
			c.fail(P5, "execution %d of request ID %s runs under %+v", started.number, sent.id, admitted)
		}
		c.checkServedModel(started, admitted)
		byRequest[started.body.request], c.executions[id] = started, started
	}
}

// checkAnswer compares what one client got with the log and the executor's record.
func (c *checker) checkAnswer(answered *attempt) {
	sent, status := answered.request, &answered.Status
	if answered.Kind == lifecycle.KindUsage {
		c.checkUsage(answered)
		return
	}
	c.checkNotFound(answered)
	c.checkRetry(answered)
	c.checkLimitAnswer(answered)
	if status.Decision == 0 {
		return
	}
	id := ticketID{answered.Shard, status.Decision}
	logged, ran := c.getDecision(id), c.executions[id]
	if logged.tenant != sent.tenant || logged.requestID != string(sent.id) {
		c.fail(P6, "%v gets %+v, but the log has %+v", answered, status, logged)
	}
	if status.State == protocol.StateRefused {
		if logged.cause != status.Outcome.Cause {
			c.fail(P6, "%v is refused with %q, but the log has %+v", answered, status.Outcome.Cause, logged)
		}
		return
	}
	if answered.Kind == lifecycle.KindExecute {
		c.holders[id] = append(c.holders[id], answered)
		if logged.bodyHash != answered.Attempt.BodyHash || ran != nil && ran.body.variant != answered.variant {
			c.fail(P5, "%v gets ticket %v of another body", answered, id)
		}
	}
	if logged.cause != protocol.CodeNone || status.Window != logged.window || status.Class != logged.class {
		c.fail(P6, "%v gets %+v, but the log has %+v", answered, status, logged)
	}
	if status.State == protocol.StateClosed && withoutDurations(status.Outcome) != withoutDurations(logged.outcome) {
		c.fail(P4, "%v sees the outcome %+v of ticket %v, but the log has %+v", answered, status.Outcome, id, logged.outcome)
	}
	var expected []byte
	if ran != nil {
		expected = ran.output
	}
	output := answered.streamed
	if logged.outcome.Cause == protocol.CodeNone { // A failure's Response is an error object.
		output = slices.Concat(output, answered.Delivery.Response)
	}
	isWhole := answered.isCompleted() && answered.Delivery.HasOutput && !answered.Async && !answered.isDisconnected &&
		!answered.isLost
	if !bytes.HasPrefix(expected, output) || isWhole && len(output) < len(expected) {
		c.fail(P4, "%v gets %d bytes, %.60q, expected %d, %.60q", answered, len(output), output, len(expected), expected)
	}
}

func withoutDurations(outcome protocol.Outcome) protocol.Outcome {
	outcome.WorkerQueue = 0
	outcome.FirstToken = 0
	outcome.Execution = 0
	outcome.FirstContentTime = 0
	outcome.SkippedTime = 0
	outcome.CachedTokens = 0 // A closed ticket does not keep them, and checkUsage checks their bill.
	return outcome
}

// checkNotFound checks that a lookup finds a ticket that any client had before.
func (c *checker) checkNotFound(answered *attempt) {
	if answered.Status.State != protocol.StateNotFound || c.scenario.Settings.RequestIDRetention < time.Hour {
		return
	}
	for _, earlier := range answered.request.attempts {
		if earlier.ticket.Decision != 0 && earlier.finishedAt < answered.submittedAt {
			c.fail(P6, "%v does not find the ticket of %v", answered, earlier)
		}
	}
}

// checkUsage checks a tenant's bill, which is read after the last ticket has closed.
// It must be that of some instant during the request, since a credit can commit meanwhile.
func (c *checker) checkUsage(answered *attempt) {
	actual := map[billKey]protocol.Usage{}
	for _, row := range answered.Usage {
		actual[billKey{row.Model, row.Class}] = row.Usage
	}
	for _, logged := range c.listDecisions() {
		if logged.creditedAt > answered.submittedAt && logged.creditedAt <= answered.finishedAt &&
			maps.Equal(actual, c.sumUsage(answered.request.tenant, logged.creditedAt)) {
			return
		}
	}
	if expected := c.sumUsage(answered.request.tenant, answered.submittedAt); !maps.Equal(actual, expected) {
		c.fail(P6, "%v gets the usage %+v, expected %+v", answered, actual, expected)
	}
}

// sumUsage returns a tenant's bill with the credits up to time now.
func (c *checker) sumUsage(tenant protocol.TenantID, now time.Duration) map[billKey]protocol.Usage {
	expected := map[billKey]protocol.Usage{}
	for _, logged := range c.listDecisions() {
		key := billKey{logged.billedModel, logged.class}
		usage := expected[key]
		switch {
		case logged.tenant != tenant:
		case logged.creditedAt != 0 && logged.creditedAt <= now:
			usage.CreditedRequests++
		case logged.outcome.Billed:
			usage.Requests++
			usage.PromptTokens += uint64(logged.outcome.PromptTokens)
			usage.CachedTokens += uint64(logged.outcome.PromptTokens / 3)
			usage.CompletionTokens += uint64(logged.outcome.CompletionTokens)
		}
		if usage != (protocol.Usage{}) {
			expected[key] = usage
		}
	}
	return expected
}

func (c *checker) checkTickets() {
	type requestKey struct {
		tenant protocol.TenantID
		id     string
	}
	requests, latest := map[requestKey]*request{}, map[requestKey]*decision{}
	for _, sent := range c.requests {
		requests[requestKey{sent.tenant, string(sent.id)}] = sent
	}
	for _, ticket := range c.listDecisions() {
		id := ticket.id
		if ticket.cause != protocol.CodeNone {
			continue
		}
		key := requestKey{ticket.tenant, ticket.requestID}
		if earlier := latest[key]; earlier != nil &&
			(!earlier.isClosedBefore(ticket) || !earlier.outcome.NeverStarted ||
				earlier.outcome.Cause == protocol.CodeCancelled) {
			c.fail(P5, "ticket %v reuses the request ID of %+v", id, earlier)
		}
		latest[key] = ticket
		c.checkBill(id, ticket)
		c.checkIsolation(id, ticket, requests[key])
		c.checkDelivery(id, ticket, requests[key])
		if c.scenario.Mode.keepsMajority() {
			c.checkResolutionTime(id, ticket, requests[key])
		}
		if ticket.class == protocol.Assured &&
			(len(c.holders[id]) > 0 || slices.ContainsFunc(requests[key].attempts, c.isGatewayImpaired)) {
			c.assured[tenantWindow{ticket.tenant, ticket.window}]++
		}
	}
}

func (c *checker) checkBill(id ticketID, ticket *decision) {
	outcome, ran := &ticket.outcome, c.executions[id]
	isCompleted := outcome.Cause == protocol.CodeNone
	switch {
	case ticket.closedIndex == 0:
		c.fail(P4, "ticket %v has no outcome", id)
	case ran != nil && outcome.NeverStarted,
		ran == nil && outcome.Billed,
		isCompleted && (!outcome.Billed || !ran.completed):
		c.fail(P5, "ticket %v has the outcome %+v, but its execution is %+v", id, outcome, ran)
	case outcome.Billed && !isCompleted &&
		(outcome.Cause != protocol.CodeCancelled && !outcome.Cause.MayBillDeliveredPart() || ran.eventCount == 0),
		outcome.Cause == protocol.CodeInvalidOutput && !ran.hasInvalidOutput():
		c.fail(P5, "ticket %v is billed for the failure %+v", id, outcome)
	case outcome.Billed && (outcome.PromptTokens != ran.number || outcome.CompletionTokens > ran.getTokens().Completion),
		// An executor that cannot cancel runs on after the outcome.
		isCompleted && outcome.CompletionTokens != ran.getTokens().Completion:
		c.fail(P5, "ticket %v is billed %+v, but its execution is %+v", id, outcome, ran)
	}
}

func (c *checker) checkResolutionTime(id ticketID, ticket *decision, sent *request) {
	if age := ticket.closedAt - ticket.decidedAt; age > c.scenario.Settings.RequestTimeout+commitTime {
		c.fail(P4, "ticket %v is open for %v, past request_timeout", id, age)
	}
	if ticket.worker != 0 {
		assigned := c.findWorker(ticket.worker)
		isLate := func(o *outage) bool {
			return o.isDeath && o.from > ticket.assignedAt && ticket.closedAt > o.from+resolutionLimit
		}
		if death := c.findOutage(assigned, ticket.assignedAt, ticket.closedAt, isLate); death != nil {
			c.fail(P4, "ticket %v closes %v after %s died", id, ticket.closedAt-death.from, assigned.name)
		}
		if c.findOutage(assigned, ticket.assignedAt-rejoinTime, ticket.closedAt, nil) != nil {
			return
		}
	}
	lastHeld := ticket.decidedAt // A delayed attempt can be decided after its gateway died.
	for _, holder := range sent.attempts {
		if holder.Kind == lifecycle.KindExecute && holder.submittedAt != 0 && holder.submittedAt < ticket.closedAt {
			lastHeld = max(lastHeld, holder.finishedAt)
		}
	}
	if ran := c.executions[id]; ticket.closedAt > lastHeld+resolutionLimit &&
		(ran == nil || ticket.closedAt > ran.endedAt+commitTime) {
		c.fail(P4, "ticket %v closes %v after it lost its last gateway", id, ticket.closedAt-lastHeld)
	}
}

func (c *checker) findWorker(id protocol.WorkerID) *machine {
	listed := c.catalogs[slices.IndexFunc(c.catalogs, func(committed committedCatalog) bool {
		return committed.LastWorkerID >= id
	})].GetWorker(
		id,
	)
	return c.workers[slices.IndexFunc(c.workers, func(other *machine) bool { return other.name == listed.Name })]
}

func (c *checker) isGatewayImpaired(sent *attempt) bool {
	if c.scenario.HasZoneLoss { // Only a gateway that is not ready, or dies, is excused.
		return sent.submittedAt == 0 || sent.isLost || !sent.wasGatewayReady
	}
	return sent.submittedAt == 0 ||
		c.findOutage(sent.gateway.machine, sent.submittedAt-rejoinTime, sent.submittedAt+decisionTimeout, nil) != nil
}

// checkIsolation checks that no floor is used for a gateway that has received nothing for isolationLimit,
// because no client would see the ticket.
func (c *checker) checkIsolation(id ticketID, ticket *decision, sent *request) {
	mayBeSeen := func(a *attempt) bool {
		isIsolated := func(o *outage) bool {
			return o.isInboundBlocked && o.from+isolationLimit < a.submittedAt && ticket.decidedAt < o.until
		}
		// A gateway that was paused meanwhile has not had that time.
		isOtherFault := func(o *outage) bool { return !o.isInboundBlocked }
		return a.Kind == lifecycle.KindExecute && a.submittedAt < ticket.decidedAt &&
			(c.findOutage(a.gateway.machine, a.submittedAt, a.submittedAt, isIsolated) == nil ||
				c.findOutage(a.gateway.machine, a.submittedAt-isolationLimit, a.submittedAt, isOtherFault) != nil)
	}
	if ticket.class == protocol.Assured && !slices.ContainsFunc(sent.attempts, mayBeSeen) {
		c.fail(P1, "ticket %v uses a floor at %v, for a gateway that receives nothing", id, ticket.decidedAt)
	}
}

// checkRetry checks that a retry gets the ticket that a client already had, even while its tenant is refused.
func (c *checker) checkRetry(retry *attempt) {
	if retry.Kind != lifecycle.KindExecute || retry.EndReason != lifecycle.EndShed || retry.isDisconnected ||
		c.scenario.Settings.RequestIDRetention < time.Hour {
		return
	}
	for _, earlier := range retry.request.attempts {
		if earlier.ticket.Decision == 0 || earlier.finishedAt >= retry.submittedAt {
			continue
		}
		if outcome := c.getDecision(ticketID{earlier.Shard, earlier.ticket.Decision}).outcome; !outcome.FreesRequestID() {
			c.fail(P5, "%v is shed, and does not reach the ticket of %v", retry, earlier)
		}
	}
}

// sumHealthyCapacity returns the capacity of the workers that no fault impaired in the interval.
func (c *checker) sumHealthyCapacity(from, until time.Duration) uint64 {
	count := len(c.workers)
	for impaired := range c.outages {
		if impaired.role == roleWorker && c.findOutage(impaired, from-rejoinTime, until, nil) != nil {
			count--
		}
	}
	return uint64(count) * uint64(c.scenario.WorkerCapacityRPS)
}

// checkFloor checks that an attempt gets less than an assured ticket only in a
// window whose floor clients received in full. It reports whether P1 applies.
func (c *checker) checkFloor(sent *attempt) bool {
	if sent.Kind != lifecycle.KindExecute || sent.request.oversize {
		return false
	}
	if sent.request.isDuplicateFlood && sent != sent.request.attempts[0] {
		return false // Duplicates use no floor, and these exceed the shard's capacity.
	}
	window := sent.Attempt.Arrival.Window()
	if step := c.scenario.ClockStep; step != 0 && sent.Status.State == protocol.StateRefused &&
		(sent.Status.Window.Start().Sub(window.Start())-step).Abs() <= time.Second {
		window = sent.Status.Window // The leader has moved a stamp from before the step.
	}
	// Contracts for a window are final once it has begun.
	index := slices.IndexFunc(
		c.catalogs,
		func(committed committedCatalog) bool { return committed.Time >= window.Start() },
	)
	if index < 0 {
		index = len(c.catalogs) - 1
	}
	plan := c.catalogs[index].Plans.FindPlan(window)
	if sent.submittedAt < c.healedAt {
		if !c.scenario.Mode.keepsMajority() || c.isGatewayImpaired(sent) {
			return false
		}
		clockError := sent.Attempt.Arrival.Sub(origin) - sent.submittedAt
		if sent.submittedAt >= c.scenario.Duration/2 && clockError > c.scenario.ClockStep/2 {
			// With readings of two guards, the step goes to the earlier one, which may be a faulty clock's.
			clockError = max(clockError-c.scenario.ClockStep, 0)
		}
		if clockError.Abs() > maxClockError {
			c.fail(P1, "%v has an arrival stamp that is %v from true time", sent, clockError)
		}
		if c.sumHealthyCapacity(sent.submittedAt-time.Second, sent.submittedAt+decisionTimeout) < sumFloors(plan) {
			return false
		}
	}
	contract, cause := plan.FindContract(sent.request.tenant, 1), sent.Status.Outcome.Cause
	isServed := sent.ticket.Decision != 0 &&
		(sent.ticket.Class == protocol.Assured || sent.ticket.Replayed || sent.ticket.Window != window)
	if contract == nil || isServed || cause == protocol.CodeRequestIDConflict || cause == protocol.CodeRequestIDExpired {
		return contract != nil
	}
	if contract.IsTokenFloor() {
		c.checkUndecidedTokenRequest(sent, window)
	} else if count := c.assured[tenantWindow{sent.request.tenant, window}]; count < contract.FloorRPS {
		c.fail(P1, "%v ends with reason %d and %+v, but window %d has %d assured tickets for a floor of %d",
			sent, sent.EndReason, sent.Status, window, count, contract.FloorRPS)
	}
	return true
}

// sumCutOffCapacity returns the capacity that the catalog at index omits, of the workers that partitions of several
// guards cut off while there was a control leader, within leaseLimit on the lease clock before that catalog.
func (c *checker) sumCutOffCapacity(index int) (capacity uint64) {
	if c.scenario.Mode != GuardOutages {
		return 0
	}
	listed, durations := c.catalogs[index].Workers.ToSlice(), map[*machine]time.Duration{}
	for since := c.catalogs[index].Elapsed - leaseLimit; index > 0 && c.catalogs[index].Elapsed > since; index-- {
		for _, w := range c.cutOffWorkers[c.catalogs[index].Elapsed] {
			durations[w] += c.catalogs[index].Elapsed - c.catalogs[index-1].Elapsed
		}
	}
	for w, duration := range durations {
		isCounted := slices.ContainsFunc(
			listed,
			func(other catalog.Worker) bool { return other.Name == w.name && other.CountsAsCapacity() },
		)
		if duration >= cutOffTime && !isCounted {
			capacity += uint64(c.scenario.WorkerCapacityRPS)
		}
	}
	return capacity
}

// checkCapacity compares the capacity in each catalog with the workers' true state.
func (c *checker) checkCapacity() {
	for index, committed := range c.catalogs {
		model, until := committed.GetModel(1), *c.now
		if index+1 < len(c.catalogs) {
			until = c.catalogs[index+1].at
		}
		if model == nil {
			continue
		}
		healthy := c.sumHealthyCapacity(committed.at, committed.at)
		if c.scenario.Mode != AllFaults && model.GetShortfallRPS() > 0 &&
			healthy >= model.FloorSumRPS+model.FloorSumTokens/tokensPerRequest &&
			model.GetShortfallRPS() > c.sumCutOffCapacity(index) {
			c.fail(
				P2,
				"catalog %d, committed at %v, reports a shortfall (%+v) while healthy workers offer %d",
				committed.Version,
				committed.at,
				model,
				healthy,
			)
		}
		for listed := range committed.Workers.All() {
			if len(c.outages) == 0 || !c.scenario.Mode.keepsMajority() || !listed.CountsAsCapacity() {
				continue
			}
			isOverdue := func(o *outage) bool { return o.isSilent && o.from+leaseLimit < min(until, o.until) }
			if silence := c.findOutage(c.findWorker(listed.ID), committed.at, until, isOverdue); silence != nil {
				c.fail(
					P3,
					"catalog %d counts %s until %v, but it is silent since %v",
					committed.Version,
					listed.Name,
					until,
					silence.from,
				)
			}
		}
	}
}
