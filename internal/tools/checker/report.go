package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

// Verdict is the result of a run or of one promise.
type Verdict string

// The verdicts.
const (
	VerdictPass Verdict = "pass"
	VerdictFail Verdict = "fail"
	// VerdictVoid is a run whose load or faults were not those of its scenario, with no proven violation.
	VerdictVoid Verdict = "void"
	// VerdictPartial is a promise without violations for which a source is missing.
	VerdictPartial Verdict = "partial"
	// VerdictNotExercised is a promise that nothing in the run put to the test.
	VerdictNotExercised Verdict = "not_exercised"
)

// Report is the checker's result, and the output of `floorguard bench --json`.
type Report struct {
	Version     int             `json:"version"`
	Scenario    string          `json:"scenario"`
	Verdict     Verdict         `json:"verdict"`
	VoidReasons []string        `json:"void_reasons"`
	Promises    []PromiseResult `json:"promises"`
	Phases      []PhaseResult   `json:"phases"`
	Exclusions  Exclusions      `json:"exclusions"`
	// Answers counts attempts by status and error code.
	Answers map[string]int64 `json:"answers"`
	// Credits counts the tickets whose bills were reversed.
	Credits int            `json:"credits"`
	Tenants []TenantResult `json:"tenants"`
	// Tuning describes the pinning, nice values and extra arguments that bench applied.
	Tuning []string `json:"tuning"`
	// Gateways starts with the worst one.
	Gateways []GatewayResult `json:"gateways"`
	Faults   []history.Fault `json:"faults"`
}

// PromiseResult is the verdict on one promise.
type PromiseResult struct {
	ID      string  `json:"id"`
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	Checked int64   `json:"checked"`
	Unit    string  `json:"unit"`
	// MissingSources names the absent sources.
	MissingSources []string    `json:"missing_evidence,omitempty"`
	Violations     []Violation `json:"violations,omitempty"`
}

// Violation counts the violations of one rule.
type Violation struct {
	Rule     string   `json:"rule"`
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// OnTime counts the requests that P7 covers, and the late or failed ones among them.
type OnTime struct {
	Covered int64 `json:"covered"`
	Late    int64 `json:"late"`
}

// GetShare returns the share of covered requests that were on time, or 1 if there are none.
func (o OnTime) GetShare() float64 { return 1 - float64(o.Late)/float64(max(o.Covered, 1)) }

func (o *OnTime) add(other OnTime) {
	o.Covered += other.Covered
	o.Late += other.Late
}

// Percentiles are exact nearest-rank percentiles in milliseconds.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p99_9"`
}

// PhaseResult is one row of the report. A request belongs to the phase of its first scheduled send.
type PhaseResult struct {
	Name      string `json:"name"`
	Seconds   int    `json:"seconds"`
	Offered   int64  `json:"offered"`
	Attempts  int64  `json:"attempts"`
	Admitted  int64  `json:"admitted"`
	Assured   int64  `json:"assured"`
	Completed int64  `json:"completed"`
	// MissedFloors counts tenant-seconds, and MissedRequests the admissions that they lacked.
	MissedFloors   int64 `json:"missed_floors"`
	MissedRequests int64 `json:"missed_requests"`
	// InFloorOverloaded counts the overloaded answers of each window beyond the requests that exceeded its floor.
	InFloorOverloaded int64  `json:"in_floor_overloaded"`
	OnTime            OnTime `json:"on_time"`
	WorstTenant       string `json:"worst_tenant"`
	WorstTenantOnTime OnTime `json:"worst_tenant_on_time"`
	DuplicateRuns     int64  `json:"duplicate_runs"`
	SilentTickets     int64  `json:"silent_tickets"`
	LostDecisions     int64  `json:"lost_decisions"`
	// UsefulWork and WastedWork are shares of all declared slots, those of failed workers included.
	UsefulWork float64 `json:"useful_work"`
	WastedWork float64 `json:"wasted_work"`
	// AddedLatencyMs is an assured request's latency minus its execution time.
	AddedLatencyMs Percentiles `json:"added_latency_ms"`
	// WorstSecond, counted from the run's start, has the highest 99th percentile of added latency.
	WorstSecond         int         `json:"worst_second"`
	WorstSecondP99Ms    float64     `json:"worst_second_p99_ms"`
	LongestStallMs      float64     `json:"longest_stall_ms"`
	PopulationLatencyMs Percentiles `json:"population_latency_ms"`
	SendLagMs           Percentiles `json:"send_lag_ms"`
	// Streams is nil if no stream delivered a token.
	Streams *StreamFigures `json:"streams,omitempty"`
	// CachedPromptShare is the share of completed requests' prompt tokens that their responses report as cached.
	CachedPromptShare float64 `json:"cached_prompt_share"`
	// WorstGateway has the most late requests or, among equals, the highest 99th percentile of added latency.
	WorstGateway GatewayResult `json:"worst_gateway"`
	// Roles has the nodes' own figures, by role.
	Roles map[string]NodeFigures `json:"roles"`
	// CPUMicroseconds is CPU time per offered request, by role.
	CPUMicroseconds map[string]float64 `json:"cpu_us_per_request"`
}

// TenantResult is one tenant's totals.
type TenantResult struct {
	Name         string `json:"name"`
	FloorRPS     int    `json:"floor_rps"`
	FloorTokens  int    `json:"floor_tokens_per_second,omitempty"`
	Offered      int64  `json:"offered"`
	Completed    int64  `json:"completed"`
	MissedFloors int64  `json:"missed_floors"`
	OnTime       OnTime `json:"on_time"`
}

// ExcludedCount counts requests that P7 leaves out, and the late or failed ones among them.
type ExcludedCount struct {
	Requests int64 `json:"requests"`
	Late     int64 `json:"late"`
}

// Exclusions counts what the promises leave out.
type Exclusions struct {
	WindowsWithoutMajority   int64                    `json:"tenant_seconds_without_majority"`
	WindowsInShortfall       int64                    `json:"tenant_seconds_in_shortfall"`
	AttemptsOnFailingGateway int64                    `json:"attempts_on_failing_gateway"`
	Deadline                 map[string]ExcludedCount `json:"deadline"`
}

func newReport(run *history.Run) *Report {
	report := &Report{
		Version: history.FormatVersion, Scenario: run.Scenario, Verdict: VerdictPass, VoidReasons: []string{},
		Exclusions: Exclusions{Deadline: make(map[string]ExcludedCount)}, Answers: make(map[string]int64),
	}
	for _, phase := range run.Phases {
		report.Phases = append(
			report.Phases,
			PhaseResult{Name: phase.Name, Seconds: phase.Seconds, CPUMicroseconds: make(map[string]float64)},
		)
	}
	for _, tenant := range run.Tenants {
		report.Tenants = append(report.Tenants,
			TenantResult{Name: tenant.Name, FloorRPS: tenant.FloorRPS, FloorTokens: tenant.FloorTokens})
	}
	return report
}

func getPercentiles(values []uint32) Percentiles {
	sortDurations(values)
	return Percentiles{
		convertToMs(quantile.Get(values, 0.5)),
		convertToMs(quantile.Get(values, 0.99)),
		convertToMs(quantile.Get(values, 0.999)),
	}
}

func (t *aggregate) fillReport(report *Report) {
	runInParallel(len(t.phases), func(index int) { t.fillPhase(index, &report.Phases[index]) })
	for index := range t.tenants {
		report.Tenants[index].Offered = t.tenants[index].offered
		report.Tenants[index].Completed = t.tenants[index].completed
	}
	for answer, count := range t.answers {
		report.Answers[answer.String()] += count
	}
	report.Credits = len(t.credits)
	report.Faults = t.observations.Faults
	report.Tuning = append([]string{}, slices.Compact(t.observations.Tuning)...)
	report.Exclusions.AttemptsOnFailingGateway = t.sumCounter(countLostOnFailingGateway)
	report.VoidReasons = append(report.VoidReasons, t.getVoidReasons()...)
	if len(report.VoidReasons) > 0 {
		report.Verdict = VerdictVoid
	}
	t.fillPromises(report)
}

func (t *aggregate) fillPhase(index int, row *PhaseResult) {
	phase := &t.phases[index]
	row.Offered = phase.counts[countOffered]
	row.Attempts = phase.counts[countAttempts]
	row.Admitted = phase.counts[countAdmitted]
	row.Assured, row.Completed = phase.counts[countAssured], phase.counts[countCompleted]
	row.MissedFloors = phase.violations[ruleFloorMissed]
	row.DuplicateRuns = phase.violations[ruleDuplicateRun]
	row.SilentTickets = phase.violations[ruleSilentTicket]
	row.LostDecisions = phase.violations[ruleLostDecision]
	slotTime := float64(max(int64(t.timeline.slots*row.Seconds)*history.Second, 1))
	row.UsefulWork = float64(phase.counts[countUsefulMicroseconds]) / slotTime
	row.WastedWork = float64(phase.counts[countWastedMicroseconds]) / slotTime
	row.Streams = t.getStreamFigures(index)
	row.CachedPromptShare = float64(phase.counts[countCachedTokens]) / float64(max(phase.counts[countPromptTokens], 1))
	first := 0
	for _, earlier := range t.run.Phases[:index] {
		first += earlier.Seconds
	}
	seconds := t.addedLatencies[first : first+row.Seconds]
	row.WorstSecond = first
	for offset, latencies := range seconds {
		if p99 := convertToMs(quantile.Get(latencies, 0.99)); p99 > row.WorstSecondP99Ms {
			row.WorstSecond, row.WorstSecondP99Ms = first+offset, p99
		}
	}
	row.AddedLatencyMs = getPercentiles(slices.Concat(seconds...))
	row.PopulationLatencyMs, row.SendLagMs = getPercentiles(phase.latencies), getPercentiles(phase.lags)
	for role, seconds := range t.observations.CPUSeconds[index] {
		row.CPUMicroseconds[role] = seconds * float64(history.Second) / float64(max(row.Offered, 1))
	}
}

func (t *aggregate) getVoidReasons() []string {
	reasons := slices.Clone(t.observations.Errors)
	for index, phase := range t.run.Phases {
		if counts := t.phases[index].counts; t.phases[index].hasLagged() {
			reasons = append(
				reasons,
				fmt.Sprintf("the generator lagged in phase %q: %d of %d requests were sent more than max_lag %s late",
					phase.Name, counts[countLagged], counts[countOffered], t.run.Limits.MaxLag),
			)
		}
	}
	if count := t.sumCounter(countNotSent); count > 0 {
		reasons = append(
			reasons,
			fmt.Sprintf("%d attempts were not sent for lack of descriptors or local ports: raise generators", count),
		)
	}
	if count := t.sumCounter(countClientErrors); count > 0 {
		reasons = append(reasons, fmt.Sprintf("gateways rejected %d attempts as invalid: see the counts by answer", count))
	}
	if t.sumCounter(countCompleted) == 0 {
		reasons = append(reasons, "no request completed")
	}
	return reasons
}

func (t *aggregate) fillPromises(report *Report) {
	t.checked["P4"], t.checked["P5"] = t.sumCounter(countTickets), t.sumCounter(countOffered)
	t.checked["P6"], t.checked["P9"] = t.sumCounter(countDecisions), t.sumCounter(countCrossTenantAttempts)
	lagged := slices.ContainsFunc(t.phases, phaseAggregate.hasLagged)
	sources := []struct {
		name, promises string
		present        bool
	}{
		{"audit export", "P2 P3 P4 P5 P6", t.hasAudit},
		{"execution logs", "P3 P4 P5 P6 P7 P8 P10", t.hasExecutions},
		{"usage", "P6", t.usage != nil},
		{"replay", "P6", t.replay != nil},
	}
	for _, promise := range promises {
		result := PromiseResult{
			ID:      promise.id,
			Name:    promise.name,
			Unit:    promise.unit,
			Checked: t.checked[promise.id],
			Verdict: VerdictPass,
		}
		if result.Checked == 0 {
			result.Verdict = VerdictNotExercised
		}
		for _, source := range sources {
			if !source.present && slices.Contains(strings.Fields(source.promises), promise.id) {
				result.Verdict = VerdictPartial
				result.MissingSources = append(result.MissingSources, source.name)
			}
		}
		for index, description := range rules {
			var count int64
			for phase := range t.phases {
				count += t.phases[phase].violations[index]
			}
			if count > 0 && description.promise == promise.id {
				result.Violations = append(result.Violations, Violation{description.name, count, t.listExamples(rule(index))})
				result.Verdict = VerdictFail
			}
		}
		// A generator that sends late also reads late, so its latencies prove nothing.
		isProven := promise.id == "P7" && len(t.examples[ruleCPUSaturated])+len(t.examples[ruleConformingPreempted]) > 0
		if lagged && !isProven && (promise.id == "P7" || promise.id == "P8" || promise.id == "P10") {
			result.Verdict = VerdictVoid
		}
		if result.Verdict == VerdictFail {
			report.Verdict = VerdictFail
		}
		report.Promises = append(report.Promises, result)
	}
}
