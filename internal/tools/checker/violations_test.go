package checker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// brokenHistories each break the listed rules and no others. They add to a history with one
// completion, r, in window 0.
var brokenHistories = []struct {
	name     string
	expected []rule
	build    func(f *fixture, r *records)
}{
	{"one request of a full floor is refused", []rule{ruleFloorMissed}, func(f *fixture, _ *records) {
		f.addWindow(5, 9)
		f.addRefusal(acme, getTime(5.99), history.CodeOverloaded)
	}},
	{
		"an in-floor request is demoted",
		[]rule{ruleFloorMissed},
		func(f *fixture, _ *records) { f.addCompletion(acme, getTime(5), false) },
	},
	{"a third ticket is open with max_concurrency 2", []rule{ruleConcurrencyExceeded}, func(f *fixture, _ *records) {
		f.run.Tenants[acme].MaxConcurrency, f.run.Tenants[acme].DeadlineMs = 2, 3000
		for _, second := range []float64{5.1, 5.2, 5.3} {
			addLongCompletion(f, second)
		}
	}},
	{"overflow spills although it must be rejected", []rule{ruleOverflowAdmitted}, func(f *fixture, _ *records) {
		f.run.Tenants[acme].RejectsOverflow = true
		f.addWindow(5, 10)
		f.addCompletion(acme, getTime(5.99), false)
	}},
	{"a leader election causes guard_unavailable", []rule{ruleFloorMissed}, func(f *fixture, _ *records) {
		f.addFault("guard-1", "guard", history.EffectCrash, 5, 9)
		attempt := &f.addAttempt(acme, getTime(5.1)).attempts[0]
		attempt.Status, attempt.Code = 503, history.CodeGuardUnavailable
	}},
	{"a healthy gateway resets a connection", []rule{ruleFloorMissed}, func(f *fixture, _ *records) {
		attempt := &f.addAttempt(acme, getTime(5.1)).attempts[0]
		attempt.Failure, attempt.Window = history.FailureReset, 0
	}},
	{"capacity equals the floors and a request is refused", []rule{ruleFloorMissed}, func(f *fixture, _ *records) {
		f.run.Workers[1].CapacityRPS = 4
		f.addRefusal(acme, getTime(5), history.CodeOverloaded)
	}},
	{"a ticket that no client saw costs a second unit", []rule{ruleFloorMissed}, func(f *fixture, _ *records) {
		f.addWindow(5, 8)
		addUnseenTicket(f, f.addCompletion(acme, getTime(5.9), true))
		f.addRefusal(acme, getTime(5.99), history.CodeOverloaded)
	}},
	{"a refusal is moved into a full window", []rule{ruleWrongWindow}, func(f *fixture, _ *records) {
		f.addWindow(4, 10)
		r := f.addRefusal(acme, getTime(5.5), history.CodeOverloaded)
		r.attempts[0].Window--
		r.events[0].Window--
	}},
	{"a reservation shrinks below pro rata", []rule{ruleReservationMissed}, func(f *fixture, _ *records) {
		f.addShortfall()
		f.addWindow(8, 5)
		f.addRefusal(acme, getTime(8.99), history.CodeCapacityShortfall)
	}},
	{"status shows a shortfall at full capacity", []rule{ruleFalseShortfall}, func(f *fixture, _ *records) {
		f.observations.Shortfalls = []history.ShortfallSample{
			{Source: "status", Start: getTime(5), End: getTime(5), ShortfallRPS: 1},
		}
	}},
	{"the audit log has a brief shortfall at full capacity", []rule{ruleFalseShortfall}, func(f *fixture, _ *records) {
		f.capacities = []history.Capacity{
			{Time: getTime(5.01), LiveRPS: 6, ReservedRPS: 6, ShortfallRPS: 4},
			{Time: getTime(5.02), LiveRPS: 14, ReservedRPS: 10},
		}
	}},
	{
		"a refusal claims a shortfall at full capacity",
		[]rule{ruleFloorMissed, ruleFalseShortfall},
		func(f *fixture, _ *records) {
			f.addRefusal(acme, getTime(5), history.CodeCapacityShortfall)
		},
	},
	{"metrics hide a shortfall", []rule{ruleUnreportedShortfall}, func(f *fixture, _ *records) {
		f.addShortfall()
		f.observations.Shortfalls = []history.ShortfallSample{{Source: "metrics", Start: getTime(6.1), End: getTime(6.1)}}
	}},
	{"a refusal hides a shortfall", []rule{ruleUnreportedShortfall}, func(f *fixture, _ *records) {
		f.addShortfall()
		f.addWindow(8, 6)
		f.addRefusal(acme, getTime(8.99), history.CodeOverloaded)
	}},
	{"best-effort is admitted while a floor is refused", []rule{ruleBestEffortNotShed}, func(f *fixture, _ *records) {
		f.addShortfall()
		f.addWindow(8, 6)
		f.addRefusal(acme, getTime(8.99), history.CodeCapacityShortfall)
		f.addCompletion(hobby, getTime(8.5), false)
	}},
	{
		"one admission above the floor is assured",
		[]rule{ruleReservationExceeded},
		func(f *fixture, _ *records) { f.addWindow(5, 11) },
	},
	{"a reservation does not shrink", []rule{ruleReservationExceeded}, func(f *fixture, _ *records) {
		f.addShortfall()
		f.addWindow(8, 7)
	}},
	{"reservations exceed live capacity", []rule{ruleOverReserved}, func(f *fixture, _ *records) {
		f.capacities = []history.Capacity{{Time: getTime(5), LiveRPS: 14, ReservedRPS: 15}}
	}},
	{"a paused worker counts for 2.5 s", []rule{ruleDeadWorkerCounted}, func(f *fixture, _ *records) {
		f.addFault("worker-2", "worker", history.EffectUnreachable, 2, 30)
		f.capacities = []history.Capacity{{Time: getTime(4.5), LiveRPS: 6, ReservedRPS: 6, ShortfallRPS: 4}}
	}},
	{"a stream is below its contract's token rate", []rule{ruleTokenRateMissed}, func(f *fixture, _ *records) {
		f.run.Tenants[acme].MinOutputTokensPerSecond = 51
		f.addStream(acme, getTime(5), 20*millisecond)
	}},
	{"a worker runs five requests on four slots", []rule{ruleSlotsExceeded}, func(f *fixture, _ *records) {
		for range 5 {
			f.addCompletion(hobby, getTime(5), false)
		}
	}},
	{"an asynchronous ticket never resolves", []rule{ruleSilentTicket}, func(f *fixture, _ *records) {
		r := f.addCompletion(hobby, getTime(5), false)
		r.attempts[0].Status = 202
		r.attempts[0].State = history.StateUnknown
		r.events = r.events[:1]
	}},
	{"a ticket that no client saw never resolves", []rule{ruleSilentTicket}, func(f *fixture, _ *records) {
		r := f.addCompletion(hobby, getTime(5), false)
		r.attempts[0], r.events = history.Attempt{
			Key:       r.attempts[0].Key,
			Scheduled: getTime(5),
			Failure:   history.FailureDisconnect,
		}, r.events[:1]
	}},
	{"a lookup contradicts the response", []rule{ruleConflictingOutcomes}, func(_ *fixture, r *records) {
		addFollowUp(r, history.KindLookup).State = history.StateFailed
	}},
	{
		"a replay returns another completion",
		[]rule{ruleConflictingOutcomes},
		func(_ *fixture, r *records) { addFollowUp(r, history.KindSubmit).Completion++ },
	},
	{"the audit log has two outcomes", []rule{ruleConflictingOutcomes}, func(_ *fixture, r *records) {
		r.events = append(r.events, r.events[1])
		r.events[1].Billed = false
	}},
	{"a stream ends without a final frame", []rule{ruleQuietStream}, func(f *fixture, _ *records) {
		r := f.addCompletion(hobby, getTime(5), false)
		addFollowUp(r, history.KindLookup)
		r.attempts[0].Flags = r.attempts[0].Flags | history.FlagStream
		r.attempts[0].State = history.StateUnknown
	}},
	{
		"a gateway ends a stream with guard_unavailable and cancels it",
		[]rule{ruleQuietStream},
		func(f *fixture, _ *records) {
			r := f.addCompletion(hobby, getTime(5), false)
			failTicket(r, history.CodeCancelled)
			addFollowUp(r, history.KindLookup)
			detachStream(&r.attempts[0])
		},
	},
	{
		"a stream ends with guard_unavailable, and no gateway tells its outcome",
		[]rule{ruleSilentTicket},
		func(f *fixture, _ *records) {
			detachStream(&f.addCompletion(hobby, getTime(5), false).attempts[0])
		},
	},
	{"a dead worker's ticket resolves after 6 s", []rule{ruleLateResolution}, func(f *fixture, _ *records) {
		f.addShortfall()
		r := f.addCompletion(hobby, getTime(1.99), false)
		r.executions[0].Node, r.executions[0].End = 1, 0
		failTicket(r, history.CodeWorkerLost)
		delayOutcome(r, 6*history.Second)
	}},
	{"a dead gateway's ticket resolves after 6 s", []rule{ruleLateResolution}, func(f *fixture, _ *records) {
		f.addFault("gateway-1", "gateway", history.EffectCrash, 5.01, 30)
		delayOutcome(f.addCompletion(hobby, getTime(5), false), 6*history.Second)
	}},
	{"a ticket outlives request_timeout", []rule{ruleLateResolution}, func(f *fixture, _ *records) {
		delayOutcome(f.addCompletion(hobby, getTime(5), false), 62*history.Second)
	}},
	{"a request runs on two workers", []rule{ruleDuplicateRun}, func(_ *fixture, r *records) {
		r.executions = append(r.executions, r.executions[0])
		r.executions[1].Node = 1
	}},
	{"a retry gets a second ticket", []rule{ruleDuplicateBill, ruleIDNotFinal}, func(_ *fixture, r *records) {
		retry := addFollowUp(r, history.KindSubmit)
		retry.Decision = 1000
		retry.Window = retry.Window + 1
		retry.Flags = retry.Flags &^ history.FlagReplayed
		r.events = append(r.events, r.events...)
		r.events[2].Decision = 1000
		r.events[2].Window = retry.Window
		r.events[3].Decision = 1000
	}},
	{
		"a changed body is replayed",
		[]rule{ruleWrongConflict},
		func(_ *fixture, r *records) { addFollowUp(r, history.KindConflict) },
	},
	{"an acknowledged refusal is lost", []rule{ruleLostDecision}, func(f *fixture, _ *records) {
		f.addRefusal(hobby, getTime(5), history.CodeOverloaded).events = nil
	}},
	{
		"an acknowledged outcome is lost",
		[]rule{ruleLostDecision},
		func(_ *fixture, r *records) { r.events = r.events[:1] },
	},
	{
		"an acknowledged admission is lost",
		[]rule{ruleLostDecision, ruleUnloggedRun},
		func(_ *fixture, r *records) { r.events = nil },
	},
	{
		"the audit log has another class",
		[]rule{ruleAuditMismatch},
		func(_ *fixture, r *records) { r.events[0].Assured = false },
	},
	{"a refused request runs", []rule{ruleUnloggedRun}, func(f *fixture, r *records) {
		refused := f.addRefusal(hobby, getTime(5), history.CodeOverloaded)
		refused.executions = slices.Clone(r.executions)
		refused.executions[0].Key = refused.attempts[0].Key
	}},
	{
		"the bill has one token too many",
		[]rule{ruleWrongBill},
		func(_ *fixture, r *records) { r.events[1].CompletionTokens++ },
	},
	{"a completion is not billed", []rule{ruleWrongBill}, func(_ *fixture, r *records) { r.events[1].Billed = false }},
	{"a completion never ran", []rule{ruleWrongBill}, func(_ *fixture, r *records) { r.executions = nil }},
	{"a failure is billed", []rule{ruleWrongBill}, func(f *fixture, _ *records) {
		r := f.addCompletion(hobby, getTime(5), false)
		failTicket(r, history.CodePreempted)
		r.events[1].Billed = true
	}},
	{
		"a stream is billed after its client left before any content",
		[]rule{ruleUndeliveredBill},
		func(f *fixture, _ *records) {
			addAbandonedStream(f, 62*millisecond).events[1].Billed = true
		},
	},
	{"a unary request is cancelled and billed", []rule{ruleUndeliveredBill}, func(f *fixture, _ *records) {
		r := addAbandonedStream(f, 0)
		r.attempts[0].Flags &^= history.FlagStream
		r.events[1].Billed = true
	}},
	{"delivered content is not billed", []rule{ruleWrongBill}, func(f *fixture, _ *records) {
		addAbandonedStream(f, 0).attempts[0].FirstToken = 1
	}},
	{"a result expires while its worker is only paused", []rule{ruleLostResult}, func(f *fixture, _ *records) {
		f.addFault("worker-1", "worker", history.EffectUnreachable, 5.01, 6)
		addExpiredResult(f)
	}},
	{"a graceful restart loses a result", []rule{ruleLostResult}, func(f *fixture, _ *records) {
		f.addFault("worker-1", "worker", history.EffectCrash, 5.024, 6)
		f.observations.Faults[0].Action = "stop"
		addExpiredResult(f)
	}},
	{"a crash loses a result without a credit", []rule{ruleLostResult}, func(f *fixture, _ *records) {
		f.addFault("worker-1", "worker", history.EffectCrash, 5.024, 6)
		addExpiredResult(f)
	}},
	{"a result is lost without a fault", []rule{ruleLostResult}, func(f *fixture, _ *records) { addLostResult(f) }},
	{"a result is lost after its client has left", []rule{ruleLostResult}, func(f *fixture, _ *records) {
		r := addLostResult(f)
		addFollowUp(r, history.KindLookup).Failure = history.FailureDisconnect
	}},
	{"result_unavailable is never credited", []rule{ruleLostResult}, func(f *fixture, _ *records) {
		addExpiredResult(f).attempts[0].Code = history.CodeResultUnavailable
		f.run.Phases[len(f.run.Phases)-1].Seconds += 700
	}},
	{"result_lost has no credit", []rule{ruleWrongCredit}, func(f *fixture, _ *records) {
		addExpiredResult(f).attempts[0].Code = history.CodeResultLost
	}},
	{"a bill is credited twice", []rule{ruleWrongCredit}, func(f *fixture, _ *records) { addCredit(addLostResult(f)) }},
	{"a credit exceeds its bill", []rule{ruleWrongCredit}, func(f *fixture, _ *records) {
		addLostResult(f).events[2].CompletionTokens++
	}},
	{"a delivered result is credited", []rule{ruleWrongCredit}, func(f *fixture, _ *records) {
		f.addFault("worker-1", "worker", history.EffectCrash, 5.03, 6)
		addCredit(f.addCompletion(hobby, getTime(5), false))
	}},
	{"the cluster leaves the generators no core", []rule{ruleCPUSaturated}, func(f *fixture, r *records) {
		r.attempts[0].Lag = 60_000
		delayOutcome(r, 60*millisecond)
		f.setCoreUse(3, 0.5)
	}},
	{"usage differs from the log", []rule{ruleUsageMismatch}, func(f *fixture, _ *records) { f.usageError = 1 }},
	{"the log does not replay", []rule{ruleReplayFailed}, func(f *fixture, _ *records) { f.replay.ViolationCount = 1 }},
	{
		"a request is one microsecond late",
		[]rule{ruleDeadlineMissed},
		func(_ *fixture, r *records) { delayOutcome(r, 275*millisecond+1) },
	},
	{
		"an assured request is preempted",
		[]rule{ruleDeadlineMissed},
		func(_ *fixture, r *records) { failTicket(r, history.CodePreempted) },
	},
	{"one conforming request, too long for a deadline, is preempted", []rule{ruleConformingPreempted},
		func(_ *fixture, r *records) { preemptLongRequest(r) }},
	{"guard_unavailable takes 1.06 s without a majority", []rule{ruleLateDecision}, func(f *fixture, _ *records) {
		f.addFault("guard-1", "guard", history.EffectCrash, 4, 9)
		f.addFault("guard-2", "guard", history.EffectCrash, 4, 9)
		addUnavailable(f, acme, 1060*millisecond)
	}},
	{"a partitioned gateway answers late", []rule{ruleLateDecision}, func(f *fixture, _ *records) {
		f.addFault("gateway-1", "gateway", history.EffectUnreachable, 4, 9)
		f.observations.Faults[0].Action = "partition from guards"
		addUnavailable(f, acme, 1060*millisecond)
	}},
	{"an answer is late by more than the generators' lag", []rule{ruleLateDecision}, func(f *fixture, _ *records) {
		addUnavailable(f, hobby, 1100*millisecond)
		f.addRefusal(hobby, getTime(6), history.CodeOverloaded).attempts[0].Lag = 40_000
	}},
	{"a refusal is late", []rule{ruleLateDecision}, func(f *fixture, _ *records) {
		f.addRefusal(hobby, getTime(5), history.CodeOverloaded).attempts[0].Latency = 1_060_000
	}},
	{"an admission is late", []rule{ruleLateDecision}, func(f *fixture, _ *records) {
		r := f.addCompletion(hobby, getTime(5), false)
		delayOutcome(r, 1070*millisecond)
		r.events[0].Time += 1070 * millisecond
	}},
	{"a gateway never answers", []rule{ruleLateDecision}, func(f *fixture, _ *records) {
		r := addUnavailable(f, hobby, 30*history.Second)
		loseResponse(r, history.FailureTimeout)
	}},
	{"a stream's timeout is billed long before request_timeout", []rule{ruleWrongBill}, func(f *fixture, _ *records) {
		addBilledTimeout(f, 54*history.Second)
	}},
	{"a keyed result on a healthy worker is credited", []rule{ruleLostResult}, func(f *fixture, _ *records) {
		f.addFault("gateway-1", "gateway", history.EffectCrash, 5.03, 6)
		addCredit(f.addCompletion(hobby, getTime(5), false))
	}},
	{"a gateway resets a connection just before its pause", []rule{ruleFloorMissed}, func(f *fixture, _ *records) {
		f.addFault("gateway-1", "gateway", history.EffectUnreachable, 5.03, 6)
		loseResponse(f.addAttempt(acme, getTime(5)), history.FailureReset)
	}},
	{"a failover makes a request late", []rule{ruleDeadlineMissed}, func(f *fixture, r *records) {
		f.addFault("guard-1", "guard", history.EffectCrash, 0.5, 9)
		delayOutcome(r, history.Second)
	}},
	{"a hung learner adds 3 ms", []rule{ruleBudgetExceeded}, func(f *fixture, _ *records) {
		f.addFault("learner-1", "learner", history.EffectStalled, 10, 20)
		delayOutcome(f.addCompletion(acme, getTime(12), true), 3*millisecond)
	}},
	{
		"another tenant looks a request up",
		[]rule{ruleCrossTenantAccess},
		func(_ *fixture, r *records) { addFollowUp(r, history.KindCrossTenantLookup).Tenant = hobby },
	},
	{"another tenant cancels a request", []rule{ruleCrossTenantAccess}, func(f *fixture, _ *records) {
		r := f.addCompletion(hobby, getTime(5), false)
		failTicket(r, history.CodeCancelled)
		r.attempts = append(r.attempts, history.Attempt{Key: history.Key{Request: r.attempts[0].Request, Tenant: acme},
			Scheduled: getTime(5), Kind: history.KindCrossTenantCancel, Status: 404, Code: history.CodeRequestNotFound})
	}},
	{"two tenants' IDs collide", []rule{ruleWrongConflict, ruleIDCollision}, func(_ *fixture, r *records) {
		r.attempts = append(r.attempts, history.Attempt{Key: history.Key{Request: r.attempts[0].Request, Tenant: hobby},
			Scheduled: getTime(5), Status: 422, Code: history.CodeRequestIDConflict})
	}},
	{
		"a header grants the class",
		[]rule{ruleClassGranted},
		func(f *fixture, _ *records) { f.addCompletion(hobby, getTime(5), true) },
	},
}

// addAbandonedStream adds an unbilled, cancelled stream whose client left delay before the first token existed.
func addAbandonedStream(f *fixture, delay int64) *records {
	r := f.addCompletion(hobby, getTime(5), false)
	failTicket(r, history.CodeCancelled)
	addFollowUp(r, history.KindCancel)
	stream := &r.attempts[0]
	stream.Flags |= history.FlagStream
	stream.Status = 200
	stream.State = history.StateUnknown
	stream.Code = history.CodeNone
	stream.Failure = history.FailureDisconnect
	r.executions[0].FirstToken = uint32(stream.GetEndTime() + delay - r.executions[0].Start)
	return r
}

// preemptLongRequest makes r a conforming request that has no deadline, and is preempted.
func preemptLongRequest(r *records) {
	failTicket(r, history.CodePreempted)
	r.events[0].Conforming, r.executions[0].HealthyService = true, 250_000
}

// addUnavailable adds a request at 5 s that gets guard_unavailable after latency.
func addUnavailable(f *fixture, tenant uint16, latency int64) *records {
	r := f.addAttempt(tenant, getTime(5))
	r.attempts[0].Status, r.attempts[0].Code, r.attempts[0].Latency = 503, history.CodeGuardUnavailable, uint32(latency)
	return r
}

// addBilledTimeout adds a stream that delivers content, and is billed for a timeout at about age.
func addBilledTimeout(f *fixture, age int64) {
	r := f.addCompletion(hobby, getTime(5), false)
	failTicket(r, history.CodeTimeout)
	delayOutcome(r, age)
	r.attempts[0].FirstToken, r.events[1].Billed = 10_000, true
}

// addExpiredResult adds a billed completion whose client gets result_expired.
func addExpiredResult(f *fixture) *records {
	r := f.addCompletion(hobby, getTime(5), false)
	r.attempts[0].Status = 410
	r.attempts[0].Code = history.CodeResultExpired
	r.attempts[0].Completion = 0
	return r
}

// addLostResult adds a credited completion whose client gets result_lost.
func addLostResult(f *fixture) *records {
	r := addExpiredResult(f)
	r.attempts[0].Code = history.CodeResultLost
	addCredit(r)
	return r
}

// addCredit reverses the bill of a completion, 1 s after its outcome.
func addCredit(r *records) {
	credit := r.events[1]
	credit.Type, credit.Billed = history.AuditCredit, false
	credit.Time += history.Second
	r.events = append(r.events, credit)
}

// setCoreUse sets the cores, of 4, that the cluster and the generators use in the first phase.
func (f *fixture) setCoreUse(clusterCores, generatorCores float64) {
	f.observations.SharedCores = 4
	f.observations.PeakClusterCores = []float64{clusterCores, 0}
	f.observations.CPUSeconds = []map[string]float64{{"generator": generatorCores * float64(f.run.Phases[0].Seconds)}}
}

// addUnseenTicket gives a request an earlier assured ticket in the same window, which failed with its gateway.
func addUnseenTicket(f *fixture, r *records) {
	f.lastNumber++
	admit, outcome := r.events[0], r.events[1]
	admit.Decision, outcome.Decision = f.lastNumber, f.lastNumber
	outcome.State = history.StateFailed
	outcome.Code = history.CodeGatewayLost
	outcome.Billed = false
	r.events = append(r.events, admit, outcome)
}

func TestEachBrokenHistoryFailsItsPromise(t *testing.T) {
	var tested [ruleCount]bool
	for _, test := range brokenHistories {
		var expected []string
		for _, rule := range test.expected {
			tested[rule], expected = true, append(expected, rules[rule].promise+" "+rules[rule].name)
		}
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.build(f, f.addCompletion(acme, getTime(0.5), true))
			report := f.check(t)
			assert.Equal(t, expected, listViolations(report))
			assert.Equal(t, VerdictFail, report.Verdict)
		})
	}
	for rule, description := range rules {
		assert.True(t, tested[rule], "no history breaks rule %s", description.name)
	}
}

// detachStream makes an attempt a stream whose last frame is the error guard_unavailable.
func detachStream(attempt *history.Attempt) {
	attempt.Flags |= history.FlagStream
	attempt.Status = 200
	attempt.State = history.StateUnknown
	attempt.Code = history.CodeGuardUnavailable
}

func TestOnlyOverloadedAnswersWithinTheFloorCountAsInFloor(t *testing.T) {
	f := newFixture()
	f.addWindow(5, 9)
	for range 3 { // The floor is 10.
		f.addRefusal(acme, getTime(5.99), history.CodeOverloaded)
	}
	var count int64
	for _, phase := range f.check(t).Phases {
		count += phase.InFloorOverloaded
	}
	assert.EqualValues(t, 1, count)
}

func TestPreemptionFailsARunWhoseGeneratorLagged(t *testing.T) {
	f := newFixture()
	preemptLongRequest(f.addCompletion(acme, getTime(5), true))
	f.addCompletion(hobby, getTime(1), false).attempts[0].Lag = 60_000
	assert.Equal(t, VerdictFail, f.check(t).Verdict)
}

func TestCheckSavesItsReportAndEveryViolation(t *testing.T) {
	const violationCount = 2 * maxExamples
	f := newFixture()
	for index := range violationCount {
		f.addCompletion(hobby, getTime(float64(index)), false).events[1].CompletionTokens++
	}
	directory := f.write(t)
	for range 2 { // A second check replaces the files.
		report, err := Check(t.Context(), directory)
		require.NoError(t, err)
		var saved Report
		require.NoError(t, history.ReadJSON(filepath.Join(directory, history.ReportFile), &saved))
		assert.Equal(t, report.Promises, saved.Promises)
		text, err := os.ReadFile(filepath.Join(directory, history.ViolationsFile))
		require.NoError(t, err)
		assert.Equal(t, violationCount, strings.Count(string(text), "but the worker counted"))
		assert.Contains(t, string(text), "P6 wrong_bill at 5.000 s: tenant hobby, request ")
	}
}

func TestSilentTicketShowsItsLastAnswerAndLoggedOutcome(t *testing.T) {
	f := newFixture()
	attempt := &f.addCompletion(hobby, getTime(5), false).attempts[0]
	attempt.Status, attempt.State = 202, history.StateUnknown
	assert.Contains(t, f.check(t).Promises[3].Violations[0].Examples[0],
		`attempt 1, its last, got "202" at 5.025 s; the audit log has its outcome at 5.023 s`)
}
