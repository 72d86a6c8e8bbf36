package checker

import (
	"cmp"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

// exclusion is the reason that P7 leaves out an assured ticket. Its value indexes exclusionNames.
type exclusion uint8

const (
	covered exclusion = iota
	excludedNotConforming
	excludedAbandoned
	excludedFailingMachine
	excludedNoMajority
	excludedThinHeadroom
	excludedTooLong
	excludedOverSlotShare
	exclusionCount
)

var exclusionNames = [exclusionCount]string{"", "not_conforming", "abandoned_by_client", "on_failing_machine",
	"no_majority", "thin_headroom", "too_long", "over_slot_share"}

// noLatency marks a sample that has no added latency.
const noLatency = math.MaxUint32

// deadlineSample is one assured ticket. The token bucket and the slot share depend on the order of a
// contract's tickets, so they are applied after all partitions are merged.
type deadlineSample struct {
	arrival int64
	// added is the client's latency minus the execution time; work is the slot time on a healthy worker.
	added, work uint32
	// gateway received the submission that was admitted.
	gateway   uint16
	exclusion exclusion
	onTime    bool
	tokenRate tokenRateResult
	// conforming is by the checker's own token bucket, loggedConforming by the guard's.
	conforming, loggedConforming bool
}

// compareSamples orders by arrival. It breaks ties, so that the order in which partitions end changes no report.
func compareSamples(a, b deadlineSample) int {
	if a.arrival != b.arrival {
		return cmp.Compare(a.arrival, b.arrival)
	}
	return cmp.Or(cmp.Compare(a.work, b.work), cmp.Compare(a.gateway, b.gateway), cmp.Compare(a.added, b.added))
}

func (s *deadlineSample) getCounts() OnTime {
	if s.onTime {
		return OnTime{Covered: 1}
	}
	return OnTime{Covered: 1, Late: 1}
}

// sampleDeadlines records each assured ticket of a request for P7, P8 and P10.
func (t *aggregate) sampleDeadlines(r *request) {
	deadline := int64(t.run.Tenants[r.key.Tenant].DeadlineMs) * 1000
	for index := range r.tickets {
		ticket := &r.tickets[index]
		if !ticket.assured || ticket.origin == nil || deadline == 0 {
			continue
		}
		sample := deadlineSample{
			arrival:          ticket.origin.GetSendTime(),
			added:            noLatency,
			tokenRate:        t.getTokenRateResult(r, ticket),
			gateway:          ticket.origin.Gateway,
			loggedConforming: ticket.admit != nil && ticket.admit.Conforming,
		}
		stream := ticket.origin.Has(history.FlagStream)
		state, _, _ := ticket.getOutcome()
		served, abandoned := int64(never), false
		for _, attempt := range r.attempts {
			abandoned = abandoned || attempt.Kind == history.KindCancel || attempt.Failure == history.FailureDisconnect
			if attempt.Decision == ticket.id && attempt.State == history.StateCompleted {
				served = min(served, attempt.GetEndTime())
			}
			if attempt.Decision == ticket.id && attempt.FirstToken != 0 {
				served = min(served, attempt.Scheduled+int64(attempt.FirstToken))
			}
		}
		sample.onTime = served-sample.arrival <= deadline
		// Only a fault that began before the deadline can excuse missing it.
		end := min(served, sample.arrival+deadline)
		failing := t.isOnFailingMachine(r, ticket, sample.arrival, end)
		var needed int64
		// Only a request's last ticket can have started.
		if len(r.executions) > 0 && (state == history.StateCompleted || index == len(r.tickets)-1) {
			execution := r.executions[0]
			sample.work, needed = execution.HealthyService, int64(execution.HealthyService)
			duration := execution.End - execution.Start
			switch {
			case stream && execution.HealthyFirstToken != 0:
				// On a batching server, the observed FirstToken includes other requests' prompts.
				needed = int64(execution.HealthyFirstToken)
			case stream && duration > 0 && execution.State == history.StateCompleted:
				needed = needed * int64(execution.FirstToken) / duration
			case stream:
				needed = min(needed, int64(execution.FirstToken))
			}
			if state == history.StateCompleted && ticket.result != nil && execution.End != 0 && !failing && !abandoned {
				sample.added = history.ClampDuration(ticket.result.GetEndTime() - ticket.origin.Scheduled - duration)
			}
		}
		switch {
		case abandoned:
			sample.exclusion = excludedAbandoned
		case failing:
			sample.exclusion = excludedFailingMachine
		case t.timeline.lacksMajority(&t.run.Tenants[r.key.Tenant], sample.arrival, end):
			sample.exclusion = excludedNoMajority
		case 3*needed > 2*deadline:
			sample.exclusion = excludedTooLong
		}
		t.tenants[r.key.Tenant].samples = append(t.tenants[r.key.Tenant].samples, sample)
	}
}

// checkPreemption checks that no ticket which the audit log calls conforming is preempted while capacity covers the
// floors. A single one breaks P7, whatever its length.
func (t *aggregate) checkPreemption(r *request) {
	for index := range r.tickets {
		ticket := &r.tickets[index]
		_, code, end := ticket.getOutcome()
		if code != history.CodePreempted || ticket.admit == nil || !ticket.admit.Conforming {
			continue
		}
		line := t.modelTimelines[t.run.Tenants[r.key.Tenant].Model]
		if lower, _ := line.getCapacityBounds(ticket.admit.Time, end); lower >= line.floorSum {
			t.reportRequest(ruleConformingPreempted, r, "it was conforming, and was preempted %d ms after its admission",
				(end-ticket.admit.Time)/1000)
		}
	}
}

// isOnFailingMachine reports whether a gateway or worker that held the ticket had an outage between start and end.
func (t *aggregate) isOnFailingMachine(r *request, ticket *ticket, start, end int64) bool {
	hasOutage := func(o outages) bool { return o.overlaps(start, end) }
	// A lookup through a failing gateway delays the client's view of an outcome that was on time.
	resolvedInTime := ticket.outcome == nil || ticket.outcome.Time <= end
	return hasOutage(t.timeline.gateways[ticket.origin.Gateway]) ||
		slices.ContainsFunc(r.attempts, func(a history.Attempt) bool {
			return a.Kind == history.KindLookup && resolvedInTime && a.GetSendTime() < end &&
				hasOutage(t.timeline.gateways[a.Gateway])
		}) ||
		slices.ContainsFunc(r.executions, func(e history.Execution) bool { return hasOutage(t.timeline.workers[e.Node]) }) ||
		slices.ContainsFunc(r.events, func(e history.AuditEvent) bool {
			return e.Decision == ticket.id && e.Node != history.NoNode && hasOutage(t.timeline.workers[e.Node])
		}) ||
		// Without an audit export, nothing names the worker that was lost.
		!t.hasAudit && ticket.result != nil && ticket.result.Code == history.CodeWorkerLost &&
			slices.ContainsFunc(t.timeline.workers, hasOutage)
}

// tokenBucket refills at rate units a second, up to depth.
type tokenBucket struct {
	rate, depth, level float64
	time               int64
}

func (b *tokenBucket) refill(now int64) {
	b.level = min(b.depth, b.level+b.rate*float64(now-b.time)/float64(history.Second))
	b.time = now
}

func getBurst(tenant history.Tenant) int {
	floor := float64(tenant.FloorRPS)
	return cmp.Or(tenant.Burst, int(math.Ceil(min(floor, max(floor/10, 3*math.Sqrt(floor))))))
}

// markConforming applies a contract's token bucket to its samples, which are sorted by send time.
//
// The send order decides how many requests conform, but gateways may receive a burst in another
// order. So a request that only the checker finds conforming trades places with one that only the
// guard did, if they were sent within the tolerance. The guard can choose which, never how many.
func markConforming(tenant history.Tenant, samples []deadlineSample, tolerance int64) {
	bucket := tokenBucket{rate: float64(tenant.FloorRPS), depth: float64(getBurst(tenant))}
	var onlyChecker, onlyGuard []*deadlineSample
	for index := range samples {
		sample := &samples[index]
		bucket.refill(sample.arrival)
		sample.conforming = bucket.level >= 1 || tenant.FloorTokens != 0 // A token floor's burst is part of its balance.
		if sample.conforming {
			bucket.level--
		}
		if sample.conforming && !sample.loggedConforming {
			onlyChecker = append(onlyChecker, sample)
		} else if sample.loggedConforming && !sample.conforming {
			onlyGuard = append(onlyGuard, sample)
		}
	}
	for _, sample := range onlyChecker {
		for len(onlyGuard) > 0 && onlyGuard[0].arrival < sample.arrival-tolerance {
			onlyGuard = onlyGuard[1:]
		}
		if len(onlyGuard) > 0 && onlyGuard[0].arrival <= sample.arrival+tolerance {
			sample.conforming = false
			onlyGuard[0].conforming = true
			onlyGuard = onlyGuard[1:]
		}
	}
}

// computeMedianWork returns the median work of the samples that started, which stands for that of the others. An
// outlier would raise the mean, and so let the requests that a scheduler starves excuse each other.
func computeMedianWork(samples []deadlineSample) uint32 {
	works := make([]uint32, 0, len(samples))
	for index := range samples {
		if work := samples[index].work; work != 0 {
			works = append(works, work)
		}
	}
	sortDurations(works)
	return quantile.Get(works, 0.5)
}

// classifySamples sorts a contract's samples and applies the exclusions that depend on their order.
// A contract is within its slot share while its work fits a bucket that fills at the share and holds one second of it.
// With a max_concurrency that the slots cover, it always is.
func (t *aggregate) classifySamples(tenant history.Tenant, samples []deadlineSample) {
	slices.SortFunc(samples, compareSamples)
	line := t.modelTimelines[tenant.Model]
	share := line.getSlotShare(&tenant) * float64(history.Second)
	isWithinShare := tenant.MaxConcurrency != 0 && line.fitsConcurrency()
	markConforming(tenant, samples, t.run.Limits.ClockTolerance.Microseconds())
	work := tokenBucket{rate: share, depth: share}
	var second int64
	var thinHeadroom bool
	medianWork := computeMedianWork(samples)
	for index := range samples {
		sample := &samples[index]
		if sample.arrival/history.Second != second {
			second = sample.arrival / history.Second
			lower, _ := line.getCapacityBounds(
				second*history.Second,
				(second+1)*history.Second+int64(tenant.DeadlineMs)*1000,
			)
			thinHeadroom = 4*float64(lower) < 5*line.exactFloorSum
		}
		work.refill(sample.arrival)
		work.level = max(work.level-float64(cmp.Or(sample.work, medianWork)), -work.depth)
		switch {
		case !sample.conforming:
			sample.exclusion = excludedNotConforming
		case sample.exclusion != covered:
		case thinHeadroom:
			sample.exclusion = excludedThinHeadroom
		case work.level < 0 && !isWithinShare:
			sample.exclusion = excludedOverSlotShare
		}
	}
}

// checkDeadlines checks P7 and P10 for each contract over the whole run, and collects the added latencies.
func (t *aggregate) checkDeadlines(report *Report) {
	runInParallel(len(t.tenants), func(index int) {
		if samples := t.tenants[index].samples; len(samples) > 0 {
			t.classifySamples(t.run.Tenants[index], samples)
		}
	})
	t.addedLatencies = make([][]uint32, (t.run.GetEnd()-t.run.Start)/history.Second)
	var exclusions [exclusionCount]ExcludedCount
	byGateway := make([][]gatewayAggregate, len(t.run.Gateways))
	for index := range byGateway {
		byGateway[index] = make([]gatewayAggregate, len(t.run.Phases))
	}
	for index, tenant := range t.run.Tenants {
		byPhase := make([]OnTime, len(t.run.Phases))
		total := &report.Tenants[index].OnTime
		var firstLate int64
		for _, sample := range t.tenants[index].samples {
			phase := t.run.FindPhase(sample.arrival)
			if sample.added != noLatency {
				second := min(max((sample.arrival-t.run.Start)/history.Second, 0), int64(len(t.addedLatencies)-1))
				t.addedLatencies[second] = append(t.addedLatencies[second], sample.added)
				if stall := &report.Phases[phase].LongestStallMs; sample.exclusion != excludedNotConforming {
					*stall = max(*stall, convertToMs(sample.added))
				}
			}
			byGateway[sample.gateway][phase].addSample(sample)
			counts := sample.getCounts()
			exclusions[sample.exclusion].Requests++
			exclusions[sample.exclusion].Late += counts.Late
			if sample.exclusion == covered {
				byPhase[phase].add(counts)
				total.add(counts)
				if !sample.onTime {
					firstLate = cmp.Or(firstLate, sample.arrival)
				}
			}
		}
		t.checkTokenRate(tenant, t.tenants[index].samples)
		t.tenants[index].samples = nil
		for phase, counts := range byPhase {
			row := &report.Phases[phase]
			row.OnTime.add(counts)
			if counts.Covered > 0 && (row.WorstTenant == "" || counts.GetShare() < row.WorstTenantOnTime.GetShare()) {
				row.WorstTenant, row.WorstTenantOnTime = tenant.Name, counts
			}
		}
		t.checked["P7"] += total.Covered
		if 1000*total.Late > total.Covered {
			t.reportViolation(ruleDeadlineMissed, firstLate, 1, "tenant %s: %d of %d covered requests missed deadline_ms %d",
				tenant.Name, total.Late, total.Covered, tenant.DeadlineMs)
		}
	}
	for reason := covered + 1; reason < exclusionCount; reason++ {
		report.Exclusions.Deadline[exclusionNames[reason]] = exclusions[reason]
	}
	t.fillAttribution(report, byGateway)
	runInParallel(len(t.addedLatencies), func(second int) { sortDurations(t.addedLatencies[second]) })
}

// checkLearnerBudget checks P8. A client cannot see the learner's share of one request's latency,
// so it compares seconds with a slow or absent learner with other seconds of the same load: their
// typical median and 99th percentile may exceed the highest of the others by at most the budget.
func (t *aggregate) checkLearnerBudget() {
	type comparison struct {
		start           int64
		slow, reference []uint32
	}
	for _, fraction := range []float64{0.5, 0.99} {
		byLoad := make(map[string]*comparison)
		for second, latencies := range t.addedLatencies {
			start := t.run.Start + int64(second)*history.Second
			end := start + history.Second - 1
			disturbed := slices.ContainsFunc(t.timeline.nodes, func(o outage) bool {
				return outages{
					{start: o.start, end: o.start + resolutionBound},
					{start: o.end, end: o.end + recoveryAllowance},
				}.overlaps(
					start,
					end,
				)
			})
			if len(latencies) == 0 || disturbed {
				continue
			}
			load := t.run.Phases[t.run.FindPhase(start)].Load
			if byLoad[load] == nil {
				byLoad[load] = new(comparison)
			}
			// The middle of the second decides, since a fault begins just after its phase does.
			if group, middle := byLoad[load], start+history.Second/2; t.timeline.learners.overlaps(middle, middle) {
				group.slow = append(group.slow, quantile.Get(latencies, fraction))
				group.start = cmp.Or(group.start, start)
			} else {
				group.reference = append(group.reference, quantile.Get(latencies, fraction))
			}
		}
		t.checked["P8"] = 0
		for _, group := range byLoad {
			if len(group.slow) == 0 || len(group.reference) == 0 {
				continue
			}
			t.checked["P8"] += int64(len(group.slow))
			slices.Sort(group.slow)
			slow, reference := quantile.Get(group.slow, 0.5), slices.Max(group.reference)
			if int64(slow) > int64(reference)+t.run.Limits.LearnerBudget.Microseconds() {
				t.reportViolation(
					ruleBudgetExceeded,
					group.start,
					1,
					"p%g of added latency is %.1f ms with a slow learner and at most %.1f ms without; the budget is %s",
					100*fraction,
					convertToMs(slow),
					convertToMs(reference),
					t.run.Limits.LearnerBudget,
				)
			}
		}
	}
}

func convertToMs(microseconds uint32) float64 { return float64(microseconds) / 1000 }

func runInParallel(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { run(index); return nil })
	}
	_ = group.Wait() // No function returns an error.
}
