package checker

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestHistoriesWithinThePromisesPass(t *testing.T) {
	for name, build := range map[string]func(f *fixture, r *records){
		"requests above the floor are refused or best-effort": func(f *fixture, _ *records) {
			f.addWindow(5, 10)
			f.addRefusal(acme, getTime(5.99), history.CodeOverloaded)
			f.addCompletion(acme, getTime(5.99), false)
		},
		"duplicates use no floor": func(f *fixture, r *records) {
			addFollowUp(r, history.KindSubmit)
			addFollowUp(r, history.KindLookup)
			f.addWindow(1, 10)
		},
		"a request finishes exactly at its deadline": func(_ *fixture, r *records) { delayOutcome(r, 275*millisecond) },
		"a stream's first token is on time": func(_ *fixture, r *records) {
			r.attempts[0].Flags, r.attempts[0].FirstToken = r.attempts[0].Flags|history.FlagStream, 10_000
			delayOutcome(r, history.Second)
		},
		"reservations shrink pro rata": func(f *fixture, _ *records) {
			f.addShortfall()
			f.addWindow(8, 6)
			f.addRefusal(acme, getTime(8.99), history.CodeCapacityShortfall)
			f.addRefusal(hobby, getTime(8.5), history.CodeOverloaded)
		},
		"retries of refusals fill the floor in a shortfall": func(f *fixture, _ *records) {
			f.addShortfall()
			f.addWindow(8, 6)
			r := f.addRefusal(acme, getTime(8.95), history.CodeCapacityShortfall)
			r.attempts = slices.Repeat(r.attempts, 4)
			f.addRefusal(acme, getTime(8.99), history.CodeOverloaded)
		},
		"a ticket waits for a paused worker and then moves": func(f *fixture, r *records) {
			f.addFault("worker-2", "worker", history.EffectUnreachable, 0.4, 1.5)
			delayOutcome(r, history.Second)
			r.events = append(r.events, r.events[0])
			r.events[2].Type, r.events[2].Node = history.AuditUnassign, 1
		},
		"a lookup waits for a paused gateway": func(f *fixture, r *records) {
			f.addFault("gateway-2", "gateway", history.EffectUnreachable, 0.4, 1.5)
			lookup := addFollowUp(r, history.KindLookup)
			lookup.Scheduled, lookup.Latency = getTime(0.53), uint32(history.Second)
			r.attempts[0].Status, r.attempts[0].State = 202, history.StateUnknown
		},
		"a restarted worker counts before it is ready": func(f *fixture, _ *records) {
			f.addShortfall()
			f.observations.Faults[0].Reverted = getTime(10)
			f.capacities = append(f.capacities, history.Capacity{Time: getTime(10.1), LiveRPS: 14, ReservedRPS: 10})
		},
		"there is no majority": func(f *fixture, _ *records) {
			f.addFault("guard-1", "guard", history.EffectCrash, 4, 9)
			f.addFault("guard-2", "guard", history.EffectUnreachable, 5, 6)
			attempt := &f.addAttempt(acme, getTime(5.1)).attempts[0]
			attempt.Status, attempt.Code = 503, history.CodeGuardUnavailable
		},
		"a request never reaches a dead gateway": func(f *fixture, _ *records) {
			f.addFault("gateway-1", "gateway", history.EffectCrash, 5, 9)
			attempt := &f.addAttempt(acme, getTime(5.1)).attempts[0]
			attempt.Failure, attempt.Window = history.FailureConnect, 0
		},
		"a ticket that no client saw is refunded": func(f *fixture, _ *records) {
			f.addWindow(5, 9)
			addUnseenTicket(f, f.addCompletion(acme, getTime(5.99), true))
		},
		"a slot is reused in the microsecond that it is freed": func(f *fixture, _ *records) {
			for index := range 8 {
				f.addCompletion(hobby, getTime(5)+int64(index/4)*20*millisecond, false)
			}
		},
		"a crash frees its worker's slots": func(f *fixture, _ *records) {
			f.addFault("worker-1", "worker", history.EffectCrash, 5.01, 6)
			for range 4 {
				r := f.addCompletion(hobby, getTime(5), false)
				failTicket(r, history.CodeWorkerLost)
				r.executions[0].End = 0
				f.addCompletion(hobby, getTime(7), false)
			}
		},
		"content is in flight as its client leaves": func(f *fixture, _ *records) {
			addAbandonedStream(f, 60*millisecond).events[1].Billed = true
		},
		"a client leaves before any content": func(f *fixture, _ *records) { addAbandonedStream(f, history.Second) },
		"a crash loses a result": func(f *fixture, _ *records) {
			f.addFault("worker-1", "worker", history.EffectCrash, 5.024, 6)
			addLostResult(f)
		},
		"a gateway dies before it confirms a delivery, and the worker too": func(f *fixture, _ *records) {
			f.addFault("gateway-1", "gateway", history.EffectCrash, 5.03, 6)
			f.addFault("worker-1", "worker", history.EffectCrash, 5.03, 6)
			addCredit(f.addCompletion(hobby, getTime(5), false))
		},
		"a gateway dies before it confirms a delivery without a key": func(f *fixture, _ *records) {
			f.addFault("gateway-1", "gateway", history.EffectCrash, 5.03, 6)
			addCredit(f.makeKeyless(f.addCompletion(hobby, getTime(5), false)))
		},
		"a conforming request is preempted in a shortfall": func(f *fixture, _ *records) {
			f.addShortfall()
			preemptLongRequest(f.addCompletion(acme, getTime(8), true))
		},
		"guard_unavailable takes 1.05 s": func(f *fixture, _ *records) { addUnavailable(f, hobby, 1050*millisecond) },
		"a paused gateway answers late": func(f *fixture, _ *records) {
			f.addFault("gateway-1", "gateway", history.EffectUnreachable, 5.5, 7)
			addUnavailable(f, hobby, 2*history.Second)
		},
		"a lagging generator reads an answer late": func(f *fixture, _ *records) {
			addUnavailable(f, hobby, 1090*millisecond)
			f.addRefusal(hobby, getTime(6), history.CodeOverloaded).attempts[0].Lag = 40_000
		},
		"a stream is billed for a timeout in the last 5 s": func(f *fixture, _ *records) {
			addBilledTimeout(f, 55*history.Second)
		},
		"a result expires after its delivery": func(_ *fixture, r *records) {
			addFollowUp(r, history.KindSubmit).Code = history.CodeResultExpired
		},
		"the cluster uses every core without lag": func(f *fixture, _ *records) { f.setCoreUse(3.5, 0.5) },
		"a hung learner adds its budget": func(f *fixture, _ *records) {
			f.addFault("learner-1", "learner", history.EffectStalled, 10, 20)
			delayOutcome(f.addCompletion(acme, getTime(12), true), 2*millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			build(f, f.addCompletion(acme, getTime(0.5), true))
			report := f.check(t)
			assert.Empty(t, listViolations(report))
			assert.Equal(t, VerdictPass, report.Verdict)
		})
	}
}

func TestDeadlineAllowsOneLateRequestInAThousand(t *testing.T) {
	for lateCount, expected := range map[int]Verdict{1: VerdictPass, 2: VerdictFail} {
		f := newFixture()
		f.run.Tenants[acme].FloorRPS, f.run.Workers[0].CapacityRPS = 100, 200
		for second := range 10 {
			f.addWindow(float64(second), 100)
		}
		for _, r := range f.requests[:lateCount] {
			delayOutcome(r, history.Second)
		}
		report := f.check(t)
		assert.Equal(t, expected, report.Verdict)
		assert.Equal(t, OnTime{Covered: 1000, Late: int64(lateCount)}, report.Tenants[acme].OnTime)
	}
}

func TestDeadlineCountsWhatItLeavesOut(t *testing.T) {
	for reason, build := range map[string]func(f *fixture, late *records){
		"not_conforming": func(f *fixture, _ *records) {
			f.run.Tenants[acme].Burst = 1
			f.addCompletion(acme, getTime(4.99), true)
		},
		"abandoned_by_client": func(_ *fixture, late *records) { addFollowUp(late, history.KindCancel) },
		"on_failing_machine":  func(f *fixture, _ *records) { f.addFault("worker-1", "worker", history.EffectUnreachable, 5.01, 6) },
		"no_majority": func(f *fixture, _ *records) {
			f.addFault("guard-1", "guard", history.EffectCrash, 5, 6)
			f.addFault("guard-2", "guard", history.EffectCrash, 5, 6)
		},
		"thin_headroom": func(f *fixture, _ *records) { f.run.Workers[1].CapacityRPS = 6 },
		"too_long":      func(_ *fixture, late *records) { late.executions[0].HealthyService = 200_001 },
		"over_slot_share": func(f *fixture, _ *records) {
			f.addCompletion(acme, getTime(4.9), true).executions[0].HealthyService = 10_000_000
		},
	} {
		t.Run(reason, func(t *testing.T) {
			f := newFixture()
			late := f.addCompletion(acme, getTime(5), true)
			delayOutcome(late, history.Second)
			build(f, late)
			report := f.check(t)
			assert.Empty(t, listViolations(report))
			assert.Equal(t, ExcludedCount{Requests: 1, Late: 1}, report.Exclusions.Deadline[reason])
		})
	}
}

func TestDelayInsideABatchingServerDoesNotExcuseALateStream(t *testing.T) {
	for healthyFirstToken, expected := range map[uint32]OnTime{200_000: {Covered: 1, Late: 1}, 200_001: {}} {
		f := newFixture()
		late := f.addCompletion(acme, getTime(5), true)
		delayOutcome(late, history.Second)
		late.attempts[0].Flags |= history.FlagStream
		execution := &late.executions[0]
		execution.FirstToken = uint32(execution.End - execution.Start)
		execution.HealthyService, execution.HealthyFirstToken = 250_000, healthyFirstToken
		assert.Equal(t, expected, f.check(t).Tenants[acme].OnTime)
	}
}

func TestGuardChoosesWhichRequestsOfABurstConformButNotHowMany(t *testing.T) {
	for _, test := range []struct {
		secondSend       float64
		secondConforming bool
		expected         Verdict
	}{{5.001, true, VerdictPass}, {5.001, false, VerdictFail}, {5.05, true, VerdictFail}} {
		f := newFixture()
		f.run.Tenants[acme].Burst = 1
		delayOutcome(f.addCompletion(acme, getTime(5), true), history.Second)
		f.addCompletion(acme, getTime(test.secondSend), true).events[0].Conforming = test.secondConforming
		report := f.check(t)
		assert.Equal(t, test.expected, report.Verdict, test)
		assert.Equal(t, int64(1), report.Tenants[acme].OnTime.Covered)
	}
}

func TestReportHasEachPhasesFigures(t *testing.T) {
	f := newFixture()
	f.addWindow(1, 10)
	f.addRefusal(hobby, getTime(2), history.CodeOverloaded)
	failTicket(f.addCompletion(hobby, getTime(3), false), history.CodePreempted)
	delayOutcome(f.addCompletion(acme, getTime(12), true), 100*millisecond)
	f.observations.CPUSeconds = []map[string]float64{{"gateway": 0.0012}, {"gateway": 0.00005}}
	report := f.check(t)

	first, second := report.Phases[0], report.Phases[1]
	assert.Equal(t, []int64{12, 11, 10, 10}, []int64{first.Offered, first.Admitted, first.Assured, first.Completed})
	assert.Equal(t, Percentiles{5, 5, 5}, first.AddedLatencyMs)
	assert.Equal(t, Percentiles{25, 25, 25}, first.PopulationLatencyMs)
	assert.InDelta(t, 0.2/80, first.UsefulWork, 1e-9)
	assert.InDelta(t, 0.02/80, first.WastedWork, 1e-9)
	assert.InDelta(t, 100, first.CPUMicroseconds["gateway"], 1e-9)
	assert.Equal(
		t,
		[]float64{12, 105, 105},
		[]float64{float64(second.WorstSecond), second.WorstSecondP99Ms, second.LongestStallMs},
	)
	assert.Equal(t, map[string]int64{"200": 11, "429 overloaded": 1, "502 preempted": 1}, report.Answers)

	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	assert.Regexp(t, `longest stall +5\.0 +105\.0\n`, text.String())
	assert.Regexp(t, `P1 Floor +PASS +2 tenant-seconds\n`, text.String())
	assert.Regexp(t, `P8 Time budget +NOT_EXERCISED`, text.String())
}

func TestRunIsVoidWhenItsLoadOrFaultsWereNotDelivered(t *testing.T) {
	for expected, build := range map[string]func(f *fixture){
		"lagged":               func(f *fixture) { f.addRefusal(hobby, getTime(1), history.CodeOverloaded).attempts[0].Lag = 60_000 },
		"not sent":             func(f *fixture) { f.addAttempt(acme, getTime(1)).attempts[0].Failure = history.FailureNotSent },
		"as invalid":           func(f *fixture) { f.addAttempt(acme, getTime(1)).attempts[0].Code = history.CodeInvalidAPIKey },
		"has no node":          func(f *fixture) { f.observations.Errors = []string{"the cluster has no node"} },
		"no part of the run":   func(f *fixture) { f.observations.Skipped = []string{"kill guard-1"} },
		"no request completed": func(f *fixture) { f.requests = nil },
	} {
		f := newFixture()
		f.addWindow(0, 1)
		build(f)
		report := f.check(t)
		assert.Equal(t, VerdictVoid, report.Verdict, expected)
		assert.Contains(t, strings.Join(report.VoidReasons, "\n"), expected)
	}
}

func TestLaggingGeneratorVoidsLatencyButNotSafety(t *testing.T) {
	f := newFixture()
	r := f.addCompletion(acme, getTime(1), true)
	r.attempts[0].Lag = 60_000
	delayOutcome(r, history.Second)
	assert.Equal(t, VerdictVoid, f.check(t).Verdict)
	f.setCoreUse(1.5, 0.5)
	assert.Equal(t, VerdictVoid, f.check(t).Verdict, "something else took the cores")
	f.setCoreUse(1, 3)
	assert.Equal(t, VerdictVoid, f.check(t).Verdict, "the generators took the cores")
	r.executions = append(r.executions, r.executions[0])
	assert.Equal(t, VerdictFail, f.check(t).Verdict)
}

func TestMissingAuditExportMakesItsPromisesPartial(t *testing.T) {
	f := newFixture()
	f.withoutAudit = true
	f.addWindow(0, 10)
	report := f.check(t)
	assert.Equal(t, VerdictPass, report.Promises[0].Verdict)
	assert.Equal(t, VerdictPartial, report.Promises[5].Verdict)
	assert.Equal(t, []string{"audit export", "usage", "replay"}, report.Promises[5].MissingSources)
}

func TestTruncatedAttemptsAreAnError(t *testing.T) {
	f := newFixture()
	f.addWindow(0, 10)
	directory := f.write(t)
	require.NoError(t, os.Truncate(history.GetAttemptsPath(directory, 0), 200))
	_, err := Check(t.Context(), directory)
	assert.ErrorContains(t, err, "the generator did not finish")
}

func TestCompressedRecordsGiveTheSameReport(t *testing.T) {
	f := newFixture()
	f.addWindow(0, 10)
	duplicated := f.addCompletion(hobby, getTime(1), false)
	duplicated.executions = append(duplicated.executions, duplicated.executions[0])
	directory := f.write(t)
	expected, err := Check(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, VerdictFail, expected.Verdict)

	paths := []string{history.GetAttemptsPath(directory, 0), history.GetExecutionsPath(directory, f.run.Workers[0].Name)}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path+".zst", columnEncoder.EncodeAll(content, nil), 0o600))
		require.NoError(t, os.Remove(path))
	}
	actual, err := Check(t.Context(), directory)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)

	info, err := os.Stat(paths[1] + ".zst")
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[1]+".zst", info.Size()-1))
	_, err = Check(t.Context(), directory)
	assert.ErrorContains(t, err, "unexpected EOF")
}

func TestAuditExportMayBeSplitButNotIncomplete(t *testing.T) {
	f := newFixture()
	f.addWindow(0, 10)
	directory := f.write(t)
	compressed, err := os.ReadFile(filepath.Join(directory, history.AuditFile))
	require.NoError(t, err)
	export, err := columnDecoder.DecodeAll(compressed, nil)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, history.AuditFile)))
	middle := bytes.LastIndexByte(export[:len(export)/2], '\n') + 1
	for index, expected := range []Verdict{VerdictFail, VerdictPass} {
		part := [][]byte{export[middle:], export[:middle]}[index]
		require.NoError(
			t,
			os.WriteFile(
				filepath.Join(directory, fmt.Sprintf("audit-%d.jsonl.zst", index)),
				columnEncoder.EncodeAll(part, nil),
				0o600,
			),
		)
		report, err := Check(t.Context(), directory)
		require.NoError(t, err)
		assert.Equal(t, expected, report.Verdict)
	}
}

func TestFaultThatAnotherPartInjectedDoesNotVoidTheRun(t *testing.T) {
	f := newFixture()
	f.addWindow(0, 10)
	f.observations.Skipped, f.run.Parts = []string{"kill guard-1"}, 2
	directory := f.write(t)
	require.NoError(
		t,
		history.WriteJSON(history.GetObservationsPath(directory, 1), history.Observations{Accepted: f.observations.Skipped}),
	)
	report, err := Check(t.Context(), directory)
	require.NoError(t, err)
	assert.Equal(t, VerdictPass, report.Verdict)
}

// BenchmarkCheck checks 2,000,000 requests, half of them assured, with all of their records.
func BenchmarkCheck(b *testing.B) {
	const rate, seconds = 100_000, 20
	f := newFixture()
	f.run.Tenants[acme].FloorRPS, f.run.Workers = rate/2, nil
	for node := range 16 {
		f.run.Workers = append(
			f.run.Workers,
			history.WorkerNode{Name: formatDecision(uint64(node)), Workers: 1, CapacityRPS: rate, Slots: rate},
		)
	}
	for index := range int64(rate * seconds) {
		r := f.addCompletion(uint16(index%2), fixtureStart+index*history.Second/rate, index%2 == acme)
		r.executions[0].Node = uint16(index % 16)
	}
	directory := f.write(b)
	f.requests = nil
	for b.Loop() {
		report, err := Check(b.Context(), directory)
		require.NoError(b, err)
		require.Equal(b, VerdictPass, report.Verdict)
	}
	b.ReportMetric(float64(b.N)*rate*seconds/b.Elapsed().Seconds(), "requests/s")
}

func TestOnlyARefusedConnectionWithinTheToleranceOfAnotherMachinesRestartIsExcused(t *testing.T) {
	check := func(partCount int, readyAt float64, failure history.Failure, code history.Code) *Report {
		f := newFixture()
		f.addWindow(0, 10)
		f.run.Parts = partCount
		f.addFault("gateway-1", "gateway", history.EffectCrash, 4, readyAt)
		attempt := &f.addAttempt(acme, getTime(5.1)).attempts[0]
		attempt.Latency, attempt.Window, attempt.Failure, attempt.Code = 0, 0, failure, code
		directory := f.write(t)
		require.NoError(t, history.WriteJSON(history.GetObservationsPath(directory, 1), history.Observations{}))
		report, err := Check(t.Context(), directory)
		require.NoError(t, err)
		return report
	}
	assert.Empty(t, listViolations(check(2, 5.091, history.FailureConnect, history.CodeNone)))
	for name, report := range map[string]*Report{
		"beyond the tolerance": check(2, 5.088, history.FailureConnect, history.CodeNone),
		"one clock":            check(1, 5.091, history.FailureConnect, history.CodeNone),
		"a reset":              check(2, 5.091, history.FailureReset, history.CodeNone),
		"an HTTP answer":       check(2, 5.091, history.FailureNone, history.CodeGuardUnavailable),
	} {
		require.Equal(t, []string{"P1 floor_missed"}, listViolations(report), name)
		assert.Regexp(t, `the first refusal is ".+" from gateway-1, sent at 5\.100 s`,
			report.Promises[0].Violations[0].Examples[0], name)
	}
}

func TestOnlyAResetWithinTheClockToleranceOfACrashIsExcused(t *testing.T) {
	check := func(faultStart float64, failure history.Failure, code history.Code) Verdict {
		f := newFixture()
		f.addWindow(0, 10)
		f.addFault("gateway-1", "gateway", history.EffectCrash, faultStart, 9)
		attempt := &f.addAttempt(acme, getTime(5.1)).attempts[0]
		attempt.Latency = 0
		attempt.Window = 0
		attempt.Failure = failure
		attempt.Code = code
		return f.check(t).Verdict
	}
	assert.Equal(t, VerdictPass, check(5.109, history.FailureReset, history.CodeNone))
	assert.Equal(t, VerdictFail, check(5.112, history.FailureReset, history.CodeNone))
	assert.Equal(t, VerdictFail, check(5.109, history.FailureNone, history.CodeGuardUnavailable))
}
