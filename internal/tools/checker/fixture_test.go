package checker

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	acme, hobby  = 0, 1
	fixtureStart = 1_800_000_000 * history.Second
	millisecond  = history.Second / 1000
)

// getTime returns the time at a number of seconds from the fixture's start.
func getTime(seconds float64) int64 { return fixtureStart + int64(seconds*float64(history.Second)) }

func formatDecision(number uint64) string { return fmt.Sprintf("0-%d", number) }

// fixture is a history under construction. Decisions are small numbers until it is written.
type fixture struct {
	run          history.Run
	requests     []*records
	observations history.Observations
	capacities   []history.Capacity
	// usageError is added to the usage that follows from the outcomes.
	usageError   int64
	replay       history.Replay
	withoutAudit bool
	lastNumber   uint64
}

// newFixture has one contract of 10 requests/s on a capacity of 14, which is 6 without worker-2.
func newFixture() *fixture {
	return &fixture{run: history.Run{
		Version:  history.FormatVersion,
		ID:       7,
		Scenario: "fixture",
		Model:    "sim",
		Start:    fixtureStart,
		Phases:   []history.Phase{{Name: "first", Seconds: 10}, {Name: "second", Seconds: 10}},
		Tenants:  []history.Tenant{{Name: "acme", FloorRPS: 10, DeadlineMs: 300}, {Name: "hobby"}},
		Gateways: []string{"gateway-1", "gateway-2"},
		Workers: []history.WorkerNode{
			{Name: "worker-1", Workers: 1, CapacityRPS: 6, Slots: 4},
			{Name: "worker-2", Workers: 1, CapacityRPS: 8, Slots: 4},
		},
		Voters:     3,
		Parts:      1,
		Generators: 1,
		Limits: history.Limits{
			RequestTimeout:  time.Minute,
			LearnerBudget:   2 * time.Millisecond,
			DecisionTimeout: time.Second,
			ClockTolerance:  10 * time.Millisecond,
			MaxLag:          50 * time.Millisecond,
		},
	}}
}

func (f *fixture) addAttempt(tenant uint16, at int64) *records {
	f.lastNumber++
	r := &records{attempts: []history.Attempt{
		{
			Key: history.Key{
				Request: f.lastNumber,
				Tenant:  tenant,
			},
			Scheduled: at,
			Latency:   uint32(25 * millisecond),
			Window:    uint32(at / history.Second),
		},
	}}
	f.requests = append(f.requests, r)
	return r
}

// addCompletion adds a request that is admitted, runs for 20 ms and completes after 25 ms.
func (f *fixture) addCompletion(tenant uint16, at int64, assured bool) *records {
	r := f.addAttempt(tenant, at)
	attempt := &r.attempts[0]
	attempt.Status = 200
	attempt.State = history.StateCompleted
	attempt.Flags = history.FlagTicket
	attempt.Decision = f.lastNumber
	attempt.Completion = f.lastNumber
	attempt.PromptTokens = 64
	attempt.CompletionTokens = 16
	if assured {
		attempt.Flags |= history.FlagAssured
	}
	r.executions = []history.Execution{
		{Key: attempt.Key, Ticket: attempt.Decision, Start: at + 2*millisecond, End: at + 22*millisecond, FirstToken: 5000,
			HealthyService: 20_000, PromptTokens: 64, CompletionTokens: 16, State: history.StateCompleted},
	}
	r.events = []history.AuditEvent{
		{
			Key:      attempt.Key,
			Type:     history.AuditAdmit,
			Decision: attempt.Decision,
			Time:     at + millisecond,
			Window:   attempt.Window,
			Assured:  assured,
		},
		{
			Key:              attempt.Key,
			Type:             history.AuditOutcome,
			Decision:         attempt.Decision,
			Time:             at + 23*millisecond,
			State:            history.StateCompleted,
			Billed:           true,
			PromptTokens:     64,
			CompletionTokens: 16,
		},
	}
	return r
}

func (f *fixture) addRefusal(tenant uint16, at int64, code history.Code) *records {
	r := f.addAttempt(tenant, at)
	attempt := &r.attempts[0]
	attempt.Status = 429
	attempt.Code = code
	attempt.Flags = history.FlagRefusal
	attempt.Decision = f.lastNumber
	r.events = []history.AuditEvent{
		{
			Key:      attempt.Key,
			Type:     history.AuditRefuse,
			Decision: attempt.Decision,
			Time:     at,
			Window:   attempt.Window,
			Code:     code,
		},
	}
	return r
}

// addWindow adds count assured completions, evenly spaced within one second.
func (f *fixture) addWindow(second float64, count int) {
	for index := range count {
		f.addCompletion(acme, getTime(second+(float64(index)+0.5)/float64(count)), true)
	}
}

func (f *fixture) addFault(node, role string, effect history.Effect, start, end float64) {
	f.observations.Faults = append(
		f.observations.Faults,
		history.Fault{Node: node, Role: role, Effect: effect, Start: getTime(start), End: getTime(end)},
	)
}

// addShortfall kills worker-2 at 2 s for the rest of the run, and logs the shortfall at 3 s.
func (f *fixture) addShortfall() {
	f.addFault("worker-2", "worker", history.EffectCrash, 2, 30)
	f.capacities = append(f.capacities, history.Capacity{Time: getTime(3), LiveRPS: 6, ReservedRPS: 6, ShortfallRPS: 4})
}

// addFollowUp adds a copy of the request's first attempt, one second later and on the other gateway.
func addFollowUp(r *records, kind history.Kind) *history.Attempt {
	attempt := r.attempts[0]
	attempt.Kind = kind
	attempt.Gateway = 1
	attempt.Scheduled = attempt.Scheduled + history.Second
	attempt.Flags = attempt.Flags | history.FlagReplayed
	r.attempts = append(r.attempts, attempt)
	return &r.attempts[len(r.attempts)-1]
}

// failTicket turns a completion into an unbilled failure.
func failTicket(r *records, code history.Code) {
	r.attempts[0].Status = 502
	r.attempts[0].State = history.StateFailed
	r.attempts[0].Code = code
	r.events[1].State = history.StateFailed
	r.events[1].Code = code
	r.events[1].Billed = false
}

// delayOutcome delays the outcome and the client's response.
func delayOutcome(r *records, delay int64) {
	r.attempts[0].Latency += uint32(delay)
	r.events[1].Time += delay
}

func (f *fixture) write(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, history.ExecutionDirectory), 0o700))
	require.NoError(t, history.WriteJSON(filepath.Join(directory, history.RunFile), f.run))
	require.NoError(t, history.WriteJSON(history.GetObservationsPath(directory, 0), f.observations))
	attempts, err := history.CreateAttempts(history.GetAttemptsPath(directory, 0), f.run.ID)
	require.NoError(t, err)
	for _, r := range f.requests {
		for _, attempt := range r.attempts {
			if attempt.Decision != 0 {
				attempt.Decision = history.HashID(formatDecision(attempt.Decision))
			}
			attempts.Write(&attempt)
		}
	}
	require.NoError(t, attempts.Close(true))
	for node, worker := range f.run.Workers {
		writeFile(
			t,
			history.GetExecutionsPath(directory, worker.Name),
			func(output io.Writer) { f.writeExecutions(output, node) },
		)
	}
	if f.withoutAudit {
		return directory
	}
	usage := history.Usage{Tenants: []history.TenantUsage{{Name: "acme", BilledRequests: f.usageError}, {Name: "hobby"}}}
	writeFile(t, filepath.Join(directory, history.AuditFile), func(output io.Writer) {
		encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
		require.NoError(t, err)
		f.writeAudit(encoder, usage.Tenants)
		require.NoError(t, encoder.Close())
	})
	require.NoError(t, history.WriteJSON(filepath.Join(directory, history.UsageFile), usage))
	require.NoError(t, history.WriteJSON(filepath.Join(directory, history.ReplayFile), f.replay))
	return directory
}

func writeFile(t testing.TB, path string, write func(io.Writer)) {
	t.Helper()
	file, err := os.Create(path)
	require.NoError(t, err)
	buffered := bufio.NewWriter(file)
	write(buffered)
	require.NoError(t, buffered.Flush())
	require.NoError(t, file.Close())
}

func (f *fixture) writeExecutions(output io.Writer, node int) {
	worker := f.run.Workers[node]
	for _, r := range f.requests {
		for index, e := range r.executions {
			if int(e.Node) != node {
				continue
			}
			user := f.run.ID.AppendUser(nil, e.Key)
			_, _ = fmt.Fprintf(
				output,
				`{"event":"start","worker":%q,"slots":%d,"execution":"%s-%d","user":%q,"ticket":%q,"time_us":%d}`+"\n",
				worker.Name,
				worker.Slots,
				user,
				index,
				user,
				formatDecision(e.Ticket),
				e.Start,
			)
			if e.End != 0 {
				_, _ = fmt.Fprintf(
					output,
					`{"event":"end","worker":%q,"execution":"%s-%d","time_us":%d,"state":%q,"prompt_tokens":%d,"completion_tokens":%d,"first_token_us":%d,"healthy_service_us":%d,"healthy_first_token_us":%d}`+"\n",
					worker.Name,
					user,
					index,
					e.End,
					e.State,
					e.PromptTokens,
					e.CompletionTokens,
					e.FirstToken,
					e.HealthyService,
					e.HealthyFirstToken,
				)
			}
		}
	}
}

func (f *fixture) writeAudit(output io.Writer, usage []history.TenantUsage) {
	formatTime := func(at int64) string { return time.UnixMicro(at).UTC().Format(time.RFC3339Nano) }
	for _, c := range f.capacities {
		_, _ = fmt.Fprintf(
			output,
			`{"type":"capacity","time":%q,"model":%q,"live_capacity_rps":%d,"reserved_rps":%d,"shortfall_rps":%d}`+"\n",
			formatTime(c.Time),
			f.run.GetModelName(c.Model),
			c.LiveRPS,
			c.ReservedRPS,
			c.ShortfallRPS,
		)
	}
	types := map[history.AuditType]string{
		history.AuditAdmit:    "admit",
		history.AuditRefuse:   "refuse",
		history.AuditOutcome:  "outcome",
		history.AuditUnassign: "unassign",
		history.AuditCredit:   "credit",
	}
	classes := map[bool]string{true: "assured", false: "best_effort"}
	for _, r := range f.requests {
		for _, e := range r.events {
			requestID := f.run.ID.MakeRequestID(e.Request, 0).String()
			if e.GeneratedID != 0 {
				requestID = fmt.Sprint("generated-", e.GeneratedID)
			}
			_, _ = fmt.Fprintf(
				output,
				`{"type":%q,"time":%q,"id":%q,"tenant":%q,"model":"sim","request_id":%q,"window":%d,"class":%q,"code":%q,"state":%q,"worker":%q,"conforming":%t,"billed":%t,"prompt_tokens":%d,"completion_tokens":%d,"cached_tokens":%d}`+"\n",
				types[e.Type],
				formatTime(e.Time),
				formatDecision(e.Decision),
				f.run.Tenants[e.Tenant].Name,
				requestID,
				e.Window,
				classes[e.Assured],
				e.Code,
				e.State,
				f.run.Workers[e.Node].Name,
				e.Conforming,
				e.Billed,
				e.PromptTokens,
				e.CompletionTokens,
				e.CachedTokens,
			)
			if e.Type == history.AuditCredit {
				usage[e.Tenant].Add(history.TenantUsage{
					BilledRequests: -1, PromptTokens: -int64(e.PromptTokens), CompletionTokens: -int64(e.CompletionTokens),
				})
			}
			if e.Billed {
				usage[e.Tenant].BilledRequests++
				usage[e.Tenant].CachedTokens += int64(e.CachedTokens)
				usage[e.Tenant].PromptTokens += int64(e.PromptTokens)
				usage[e.Tenant].CompletionTokens += int64(e.CompletionTokens)
			}
		}
	}
}

// check verifies the history in several partitions, and then from packs, which must give the same report.
func (f *fixture) check(t *testing.T) *Report {
	t.Helper()
	directory := f.write(t)
	report, err := checkInPartitions(t.Context(), directory, 6)
	require.NoError(t, err)
	f.replaceWithPacks(t, directory)
	fromPacks, err := Check(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, report, fromPacks)
	return report
}

// listViolations returns "PROMISE RULE" for each violated rule.
func listViolations(report *Report) (names []string) {
	for _, promise := range report.Promises {
		for _, violation := range promise.Violations {
			names = append(names, promise.ID+" "+violation.Rule)
		}
	}
	return names
}
