package blackbox

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func mutateAttempts(mutate func(*Attempt)) func(*Record) {
	return func(r *Record) {
		for i := range r.Attempts {
			mutate(&r.Attempts[i])
		}
	}
}

func mutateAudit(recordType string, mutate func(*AuditRecord)) func(*Record) {
	return func(r *Record) {
		for i := range r.Audit {
			if r.Audit[i].Type == recordType {
				mutate(&r.Audit[i])
			}
		}
	}
}

func setSampledShortfall(shortfall int) func(*Record) {
	return func(r *Record) {
		for i := range r.Samples {
			r.Samples[i].Shortfall = map[string]int{ModelExact: shortfall}
		}
	}
}

func mutateMoves(mutate func(*Move)) func(*Record) {
	return func(r *Record) {
		r.Moves = slices.Clone(r.Moves)
		for i := range r.Moves {
			mutate(&r.Moves[i])
		}
	}
}

// addToFloor changes the floor of the tenant that always offers more than it.
func addToFloor(difference int) func(*Record) {
	return func(r *Record) {
		tenant := &r.Plan.Tenants[1]
		tenant.FloorRPS += difference
		r.ContractChanges = slices.Clone(r.ContractChanges)
		for i := range r.ContractChanges {
			r.ContractChanges[i].Floors = maps.Clone(r.ContractChanges[i].Floors)
			r.ContractChanges[i].Floors[tenant.Name] = tenant.FloorRPS
		}
	}
}

// deleteOneAuditRecord deletes the last record of recordType that a client was told of.
func deleteOneAuditRecord(recordType string) func(*Record) {
	return func(r *Record) {
		for _, a := range slices.Backward(r.Attempts) {
			if index := slices.IndexFunc(r.Audit, func(record AuditRecord) bool {
				return record.Type == recordType && record.ID == a.Ticket+a.Refusal
			}); index >= 0 {
				r.Audit = slices.Delete(r.Audit, index, index+1)
				return
			}
		}
	}
}

// mutations maps a prefix of rule names to a change of a passing record that must violate a rule with that prefix.
var mutations = map[string]func(*Record){
	"P1 each in-floor":        addToFloor(1),
	"P1 the window":           mutateAttempts(func(a *Attempt) { a.Window += 60 }),
	"P1 an oversized":         mutateAttempts(func(a *Attempt) { a.Class = "assured" }),
	"P6 a continued":          func(r *Record) { r.ResumedAudit = r.ResumedAudit[:len(r.ResumedAudit)/2] },
	"P9 a revoked":            mutateAttempts(func(a *Attempt) { a.Code = "overloaded" }),
	"P9 a valid":              mutateAttempts(func(a *Attempt) { a.Code = "invalid_api_key" }),
	"A drained":               mutateAudit("assign", func(r *AuditRecord) { r.Worker = "spare-4" }),
	"P2 no shortfall refusal": mutateAttempts(func(a *Attempt) { a.Code = "capacity_shortfall" }),
	"P2 no best-effort":       mutateAttempts(func(a *Attempt) { a.Class = "best_effort" }),
	"P2 the pro rata":         mutateAudit("admit", func(r *AuditRecord) { r.Class = "best_effort" }),
	"P2 an in-floor refusal":  mutateAttempts(func(a *Attempt) { a.Code = "overloaded" }),
	"P2 no shortfall in":      setSampledShortfall(1),
	"P2 shortfall in":         setSampledShortfall(0),
	"P2 no shortfall in the":  mutateAudit("capacity", func(r *AuditRecord) { r.ShortfallRPS = 1 }),
	"P2 shortfall in the": mutateAudit(
		"capacity",
		func(r *AuditRecord) { r.Time = r.Time.Add(4 * time.Second) },
	),
	"P3 logged reservations":              mutateAudit("capacity", func(r *AuditRecord) { r.ReservedRPS++ }),
	"P3 assured admissions fit the floor": addToFloor(-1),
	"P3 assured admissions fit the pro":   func(r *Record) { r.Plan.Workers[5].CapacityRPS -= 5 },
	"P3 no worker":                        func(r *Record) { r.Plan.Workers[1].Slots-- },
	"P4 a healthy gateway":                mutateAttempts(func(a *Attempt) { a.TimedOut = true }),
	"P4 a stream":                         mutateAttempts(func(a *Attempt) { a.Abandoned = false }),
	"P4 guard_unavailable":                func(r *Record) { r.Plan.DecisionTimeout = time.Second },
	"P4 a connection":                     mutateAttempts(func(a *Attempt) { a.ConnectTime = time.Minute }),
	"P4 an admission or refusal":          mutateAttempts(func(a *Attempt) { a.AdmissionMs = 60_000 }),
	"P4 an open ticket": mutateAudit(
		"outcome",
		func(r *AuditRecord) { r.Time = r.Time.Add(time.Minute) },
	),
	"P4 a healthy gateway completes": mutateAttempts(func(a *Attempt) {
		a.Status = 0
		a.TransportError = "connection reset"
	}),
	"P3 a model's":                          func(r *Record) { r.Plan.Workers[5].CapacityRPS -= 5 },
	"P3 assured admissions fit the floor (": func(r *Record) { r.ContractChanges = nil },
	"P4 a lookup":                           mutateAttempts(func(a *Attempt) { a.State = "" }),
	"P4 every observer":                     mutateAudit("outcome", func(r *AuditRecord) { r.State = "completed" }),
	"P4 a completion":                       mutateAttempts(func(a *Attempt) { a.OutputDigest++ }),
	"P4 each ticket has":                    deleteOneAuditRecord("outcome"),
	"P4 each ticket ends": mutateAudit(
		"admit",
		func(r *AuditRecord) { r.ArrivalTime = r.ArrivalTime.Add(-11 * time.Second) },
	),
	"P4 a ticket ends within": mutateAudit(
		"outcome",
		func(r *AuditRecord) { r.Time = r.Time.Add(6 * time.Second) },
	),
	"P4 no second outcome":   mutateAudit("assign", func(r *AuditRecord) { r.Type = "outcome" }),
	"P5 a changed body":      mutateAttempts(func(a *Attempt) { a.Code = "" }),
	"P5 an expired ID":       mutateAttempts(func(a *Attempt) { a.Code = "" }),
	"P5 x-should-retry":      mutateAttempts(func(a *Attempt) { a.ShouldRetry = true }),
	"P5 a request ID runs":   func(r *Record) { r.Executions = append(r.Executions, r.Executions[len(r.Executions)/2:][:10]...) },
	"P5 a request ID has":    mutateAudit("admit", func(r *AuditRecord) { r.RequestID = "r/1?" }),
	"P5 no execution":        mutateAudit("outcome", func(r *AuditRecord) { r.NeverStarted = true }),
	"P6 each logged":         mutateAudit("refuse", func(r *AuditRecord) { r.RequestID = "unsent" }),
	"P6 each acknowledged t": deleteOneAuditRecord("admit"),
	"P6 each acknowledged r": deleteOneAuditRecord("refuse"),
	"P6 no success":          mutateAttempts(func(a *Attempt) { a.Ticket = "" }),
	"P6 an acknowledged":     mutateAttempts(func(a *Attempt) { a.Code = "request_not_found" }),
	"P6 report":              func(r *Record) { r.Summary.Contracts = nil },
	"P6 audit verify":        func(r *Record) { r.Summary.CommandErrors = map[string]string{"verify": "exit status 1"} },
	"P7":                     func(r *Record) { r.Plan.Deadline = 30 * time.Millisecond },
	"P7 no conforming":       mutateAudit("outcome", func(r *AuditRecord) { r.Code = "preempted" }),
	"P8":                     delayAdmissionsFromFirstFault,
	"P9 another tenant's":    mutateAttempts(func(a *Attempt) { a.State = "running" }),
	"P9 a response":          mutateAttempts(func(a *Attempt) { a.Content = "other/r/1?" }),
	"P9 only its owner": mutateAudit("outcome", func(r *AuditRecord) {
		r.State = "failed"
		r.Code = "cancelled"
	}),
	"P9 no assured class":       mutateAudit("admit", func(r *AuditRecord) { r.Class = "assured" }),
	"P9 a tenant's priority":    func(r *Record) { r.Executions[0].Priority = -9 },
	"Billing: a completion":     mutateAudit("outcome", func(r *AuditRecord) { r.PromptTokens++ }),
	"Billing: a cancellation":   mutateAudit("outcome", func(r *AuditRecord) { r.Billed = !r.Billed }),
	"Billing: a cancellation's": mutateAudit("outcome", func(r *AuditRecord) { r.PromptTokens += 10_000 }),
	"Billing: an abandoned":     mutateAttempts(func(a *Attempt) { a.Finished = a.Finished.Add(-time.Minute) }),
	"Billing: a billed result": mutateAttempts(func(a *Attempt) {
		a.Code = "result_expired"
		a.OutputDigest = 0
	}),
	"Billing: one credit": func(r *Record) {
		for _, record := range r.Audit {
			if record.Type == "outcome" {
				record.Type = "credit"
				r.Audit = append(r.Audit, record)
			}
		}
	},
	"P5 a retry": mutateAttempts(func(a *Attempt) {
		if a.Replayed {
			a.Ticket = ""
		}
	}),
	"P4 a gateway completes":   mutateAttempts(func(a *Attempt) { a.TransportError = "unexpected EOF" }),
	"A move succeeds":          mutateMoves(func(move *Move) { move.Error = "exit status 1" }),
	"A moved tenant's":         mutateMoves(func(move *Move) { move.Shard++ }),
	"Billing: a failure":       mutateAudit("outcome", func(r *AuditRecord) { r.Billed = true }),
	"Billing: usage":           func(r *Record) { r.Summary.OpenTickets = 1 },
	"Billing: /v1/usage":       mutateAudit("outcome", func(r *AuditRecord) { r.CompletionTokens++ }),
	"Best-effort tenants get ": mutateAudit("outcome", func(r *AuditRecord) { r.Billed = false }),
}

func delayAdmissionsFromFirstFault(r *Record) {
	mutateAttempts(func(a *Attempt) {
		if a.Sent.After(r.FaultEvents[0].Time) {
			a.AdmissionMs += 500
		}
	})(r)
}

// maxParallelMutations bounds the copies of a record in memory.
const maxParallelMutations = 4

// listViolatedRules returns the rules with the prefix that a mutated copy of the record violates.
func listViolatedRules(record Record, mutate func(*Record), prefix string) ([]string, error) {
	record.Plan.Tenants = slices.Clone(record.Plan.Tenants)
	record.Plan.Workers = slices.Clone(record.Plan.Workers)
	record.Attempts = slices.Clone(record.Attempts)
	record.Executions = slices.Clone(record.Executions)
	record.Samples = slices.Clone(record.Samples)
	record.Audit = slices.Clone(record.Audit)
	mutate(&record)
	result, err := Check(&record)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(
		result.GetViolatedRules(),
		func(name string) bool { return !strings.HasPrefix(name, prefix) },
	), nil
}

// checkMutations requires that every rule that was applied to record fails on a mutation of it.
func checkMutations(t *testing.T, record *Record, result *Result) {
	violatedRules := map[string]bool{}
	var mutex sync.Mutex // protects violatedRules
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxParallelMutations))
	for prefix, mutate := range mutations {
		if len(record.Moves) == 0 && strings.HasPrefix(prefix, "A move") {
			continue
		}
		group.Go(func() error {
			names, err := listViolatedRules(*record, mutate, prefix)
			assert.NotEmpty(t, names, "the mutation for %q violated no rule with that prefix", prefix)
			mutex.Lock()
			defer mutex.Unlock()
			for _, name := range names {
				violatedRules[name] = true
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	for name := range result.Rules {
		assert.True(t, violatedRules[name], "no mutation violates %q", name)
	}
}
