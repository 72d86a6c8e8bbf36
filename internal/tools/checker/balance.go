package checker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// P1 to P3 for a contract with a max_concurrency, which every token floor has. A client sees neither the estimate at an
// admission nor the instant of a decision. So the checker bounds the balance and the open count from both sides: a
// request must be assured if the lowest possible balance is positive, and must not be if the highest is not.

// costScale is the cost of one weighted token, or of one request under a request floor.
const costScale = 1000

// chargeSample is one assured ticket. Its times are in microseconds.
type chargeSample struct {
	window int64
	// The admission is between sentAt and admittedBy, and the outcome between openUntil and closedBy.
	sentAt, admittedBy, openUntil, closedBy int64
	// minCost and maxCost bound its whole cost, and maxEstimate the part that its admission charged.
	minCost, maxCost, maxEstimate int64
	// isUncertain says that the ticket may not exist.
	isUncertain bool
}

// denialSample is a new request that was not assured. Its decision is between sentAt and decidedBy.
type denialSample struct {
	window, sentAt, decidedBy int64
}

func (t *aggregate) getCost(tenant *history.Tenant, promptTokens, cachedTokens, completionTokens uint32) int64 {
	if tenant.FloorTokens == 0 {
		return costScale
	}
	weights := t.run.TokenWeights
	return int64(promptTokens-cachedTokens)*weights.Input + int64(cachedTokens)*weights.CachedInput +
		int64(completionTokens)*weights.Output
}

// getAdmissionBound returns a time by which the ticket was admitted.
func (t *aggregate) getAdmissionBound(ticket *ticket) int64 {
	bound := int64(never)
	if ticket.admit != nil {
		bound = ticket.admit.Time + t.run.Limits.ClockTolerance.Microseconds()
	}
	if seen := ticket.seen; seen != nil {
		bound = min(bound, seen.Scheduled+int64(cmp.Or(seen.FirstToken, seen.Latency)))
	}
	return bound
}

// sampleTicket records a ticket of a contract with a max_concurrency.
func (t *aggregate) sampleTicket(r *request, ticket *ticket) {
	tenant, samples := &t.run.Tenants[r.key.Tenant], &t.tenants[r.key.Tenant]
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	window, sentAt, admittedBy := int64(ticket.window), r.start, t.getAdmissionBound(ticket)
	if ticket.origin != nil && !ticket.origin.Has(history.FlagReplayed) && ticket.origin.Decision == ticket.id {
		sentAt = ticket.origin.GetSendTime()
	}
	if !ticket.assured {
		samples.denials = append(samples.denials, denialSample{window, sentAt, admittedBy})
		return
	}
	sample := chargeSample{window: window, sentAt: sentAt, admittedBy: admittedBy, closedBy: never}
	promptTokens := uint32(tenant.MaxPromptTokens)
	for _, execution := range r.executions { // Every ticket of a request has the same prompt.
		promptTokens = cmp.Or(execution.PromptTokens, promptTokens)
	}
	if outcome := ticket.outcome; outcome != nil {
		sample.openUntil, sample.closedBy = outcome.Time-tolerance, outcome.Time+tolerance
		if outcome.Billed && outcome.State == history.StateCompleted {
			promptTokens = outcome.PromptTokens
		}
		if outcome.Billed {
			sample.minCost = t.getCost(tenant, outcome.PromptTokens, outcome.CachedTokens, outcome.CompletionTokens)
		}
	}
	if result := ticket.result; result != nil {
		sample.closedBy = min(sample.closedBy, result.GetEndTime())
		if result.State == history.StateCompleted && result.PromptTokens != 0 && ticket.outcome == nil {
			promptTokens = result.PromptTokens
			sample.minCost = t.getCost(tenant, promptTokens, result.CachedTokens, result.CompletionTokens)
		}
	}
	sample.maxEstimate = max(t.getCost(tenant, promptTokens, promptTokens, 0), 1)
	sample.maxCost = max(sample.minCost, sample.maxEstimate)
	if ticket.outcome == nil && sample.minCost == 0 { // Its bill is unknown.
		sample.maxCost = t.getCost(tenant, promptTokens, 0, uint32(tenant.MaxOutputTokens))
	} else if sample.minCost == 0 && ticket.outcome.Code == history.CodeCancelled { // Other failures cost the estimate.
		sample.maxCost = t.getCost(tenant, promptTokens, 0, 0)
	}
	samples.charges = append(samples.charges, sample)
}

// sampleRefusal records a refused request of a contract with a max_concurrency.
func (t *aggregate) sampleRefusal(tenant uint16, window uint32, sentAt, decidedBy int64) {
	if t.run.Tenants[tenant].MaxConcurrency != 0 {
		t.tenants[tenant].denials = append(t.tenants[tenant].denials, denialSample{int64(window), sentAt, decidedBy})
	}
}

// sampleUnknown records an attempt that may have got an assured ticket of any cost, of which nothing is known.
func (t *aggregate) sampleUnknown(tenantIndex uint16, window uint32, attempt *history.Attempt) {
	if tenant := &t.run.Tenants[tenantIndex]; tenant.MaxConcurrency != 0 {
		t.tenants[tenantIndex].charges = append(t.tenants[tenantIndex].charges, chargeSample{
			window: int64(window), sentAt: attempt.GetSendTime(), admittedBy: never, closedBy: never, isUncertain: true,
			maxCost: t.getCost(tenant, uint32(tenant.MaxPromptTokens), 0, uint32(tenant.MaxOutputTokens)),
		})
	}
}

// balanceLimits are the bounds on a contract's gain in each window from firstWindow on, in units of cost.
type balanceLimits struct {
	firstWindow        int64
	floor, burst       int64
	minGains, maxGains []int64
}

func (b *balanceLimits) getIndex(window int64) int {
	return int(min(max(window-b.firstWindow, 0), int64(len(b.minGains)-1)))
}

// getBackedBurst returns the part of the burst that a reservation of gain backs.
func (b *balanceLimits) getBackedBurst(gain int64) int64 {
	return b.burst / costScale * (gain / costScale) / (b.floor / costScale) * costScale
}

func (t *aggregate) computeBalanceLimits(tenant *history.Tenant, samples *tenantAggregate) *balanceLimits {
	first, last := t.run.Start/history.Second-1, t.run.GetEnd()/history.Second
	for index := range samples.charges {
		last = max(last, samples.charges[index].window)
	}
	for index := range samples.denials {
		last = max(last, samples.denials[index].window)
	}
	last = min(last, t.run.GetEnd()/history.Second+3600) // checkWindowHeader reports a later one.
	floor, burst := tenant.FloorRPS, tenant.FloorRPS
	if tenant.FloorTokens != 0 {
		floor, burst = tenant.FloorTokens, tenant.Burst
	}
	limits := &balanceLimits{firstWindow: first, floor: int64(floor) * costScale, burst: int64(burst) * costScale}
	line, tolerance := t.modelTimelines[tenant.Model], t.run.Limits.ClockTolerance.Microseconds()
	for window := first; window <= last; window++ {
		lower, upper := line.getCapacityBounds(window*history.Second-tolerance, (window+1)*history.Second+tolerance)
		guaranteed, _ := line.getReservation(floor, lower)
		_, allowed := line.getReservation(floor, upper)
		limits.minGains = append(limits.minGains, int64(guaranteed)*costScale)
		limits.maxGains = append(limits.maxGains, int64(allowed)*costScale)
	}
	return limits
}

// checkBalances checks each contract that has a max_concurrency.
func (t *aggregate) checkBalances(report *Report) {
	for index := range t.run.Tenants {
		tenant, samples := &t.run.Tenants[index], &t.tenants[index]
		if tenant.MaxConcurrency == 0 {
			continue
		}
		slices.SortFunc(samples.charges, func(a, b chargeSample) int {
			return cmp.Or(cmp.Compare(a.sentAt, b.sentAt), cmp.Compare(a.closedBy, b.closedBy))
		})
		limits := t.computeBalanceLimits(tenant, samples)
		t.checkDenials(report, index, limits)
		t.checkConcurrency(tenant, samples.charges)
		if tenant.FloorTokens != 0 {
			t.checkCharges(tenant, samples.charges, limits)
		}
	}
}

// checkDenials checks P1 and P2. The balance is lowest if it was last full in some window, and every ticket that was
// open since then was charged after that.
func (t *aggregate) checkDenials(report *Report, tenantIndex int, limits *balanceLimits) {
	tenant, samples := &t.run.Tenants[tenantIndex], &t.tenants[tenantIndex]
	tolerance, charges := t.run.Limits.ClockTolerance.Microseconds(), samples.charges
	sentCosts, closeTimes := make([]int64, len(charges)+1), make([]int64, len(charges))
	closedCosts := make([]int64, len(limits.minGains)) // by the last window that a ticket can have charged
	for index, charge := range charges {
		sentCosts[index+1], closeTimes[index] = sentCosts[index]+charge.maxCost, charge.closedBy
		lastWindow := charge.window
		if tenant.FloorTokens != 0 {
			lastWindow = max(lastWindow, (charge.closedBy+tolerance)/history.Second)
		}
		closedCosts[limits.getIndex(lastWindow)] += charge.maxCost
	}
	slices.Sort(closeTimes)
	// budgets[window] minus the cost of all tickets so far is the lowest balance. earlierCosts is of those closed before.
	// In a shortfall it is the backed part of savedBudget, which returns whole afterwards.
	budgets, earlierCosts, savedBudget := make([]int64, len(closedCosts)), make([]int64, len(closedCosts)), int64(0)
	for index := 1; index < len(budgets); index++ {
		earlierCosts[index] = earlierCosts[index-1] + closedCosts[index-1]
		gain := limits.minGains[index]
		savedBudget = min(savedBudget+gain, limits.burst+earlierCosts[index])
		if budgets[index] = savedBudget; gain < limits.floor {
			budgets[index] = min(budgets[index-1]+gain, limits.getBackedBurst(gain)+earlierCosts[index])
		}
	}
	missedCounts := make([]int, len(budgets))
	for _, denial := range samples.denials {
		index := limits.getIndex(denial.window)
		sentCount := sort.Search(len(charges), func(index int) bool { return charges[index].sentAt > denial.decidedBy })
		closedCount, _ := slices.BinarySearch(closeTimes, denial.sentAt)
		if budgets[index] > sentCosts[sentCount] && sentCount-closedCount < tenant.MaxConcurrency {
			missedCounts[index]++
		}
	}
	for index, missedCount := range missedCounts {
		window := limits.firstWindow + int64(index)
		start := window * history.Second
		if missedCount == 0 || t.timeline.lacksMajority(tenant, start-tolerance, start+history.Second+tolerance) {
			continue
		}
		rule := ruleReservationMissed
		if limits.minGains[index] == limits.floor {
			rule = ruleFloorMissed
			report.Phases[t.run.FindPhase(start)].MissedRequests += int64(missedCount)
			report.Tenants[tenantIndex].MissedFloors++
		}
		t.reportViolation(rule, start, 1,
			"tenant %s, window %d: %d requests were not assured, with a positive balance and below max_concurrency %d",
			tenant.Name, window, missedCount, tenant.MaxConcurrency)
	}
}

// checkCharges checks P3 in tokens. The highest balance counts only the tickets that closed before a request was sent.
func (t *aggregate) checkCharges(tenant *history.Tenant, charges []chargeSample, limits *balanceLimits) {
	tolerance := t.run.Limits.ClockTolerance.Microseconds()
	closed := slices.SortedStableFunc(slices.Values(charges), func(a, b chargeSample) int {
		return cmp.Compare(a.closedBy, b.closedBy)
	})
	// For the windows below validCount, owed[window] is the highest balance after costs[window], and balances[window]
	// at least the part of it that capacity backs.
	costs, balances, validCount := make([]int64, len(limits.maxGains)), make([]int64, len(limits.maxGains)), 1
	owed := make([]int64, len(limits.maxGains))
	owed[0], balances[0] = limits.burst, limits.burst
	for _, charge := range charges {
		for ; len(closed) > 0 && closed[0].closedBy+tolerance <= charge.sentAt; closed = closed[1:] {
			estimate, first := min(closed[0].maxEstimate, closed[0].minCost), limits.getIndex(closed[0].window)
			costs[first] += estimate
			costs[limits.getIndex(max(closed[0].window, closed[0].openUntil/history.Second))] += closed[0].minCost - estimate
			validCount = min(validCount, max(first, 1))
		}
		index := limits.getIndex(charge.window)
		for ; validCount <= index; validCount++ {
			owed[validCount] = min(owed[validCount-1]+limits.floor, limits.burst) - costs[validCount]
			balances[validCount] = owed[validCount]
			if gain := limits.maxGains[validCount]; gain < limits.floor {
				balances[validCount] = min(balances[validCount-1]+gain, limits.burst) - costs[validCount]
			}
		}
		if !charge.isUncertain && (balances[index] <= 0 || limits.maxGains[index] == 0) {
			t.reportViolation(ruleReservationExceeded, charge.sentAt, 1,
				"tenant %s, window %d: an assured admission with a balance of at most %d tokens",
				tenant.Name, charge.window, min(balances[index]/costScale, 0))
		}
	}
}

// checkConcurrency checks that no more than max_concurrency assured tickets were certainly open at once (P3).
func (t *aggregate) checkConcurrency(tenant *history.Tenant, charges []chargeSample) {
	var starts, ends []int64
	for _, charge := range charges {
		if charge.admittedBy < charge.openUntil {
			starts, ends = append(starts, charge.admittedBy), append(ends, charge.openUntil)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for index, start := range starts {
		closedCount, _ := slices.BinarySearch(ends, start+1)
		if openCount := index + 1 - closedCount; openCount > tenant.MaxConcurrency {
			t.reportViolation(ruleConcurrencyExceeded, start, 1, "tenant %s: %d assured tickets are open, max_concurrency is %d",
				tenant.Name, openCount, tenant.MaxConcurrency)
		}
	}
}
