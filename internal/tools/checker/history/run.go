// Package history defines the files that a benchmark run leaves for the checker: the run
// description, the clients' attempts, the workers' executions, the audit export and the
// observations of the fault injector. Every time is in Unix microseconds.
package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// FormatVersion is the version of the run's description and of the report.
const FormatVersion = 1

// Second is one second, and so one window, in microseconds.
const Second = int64(1_000_000)

// Names of the files in a run's directory.
const (
	RunFile            = "run.json"
	AuditFile          = "audit.jsonl.zst"
	ReplayFile         = "replay.json"
	UsageFile          = "usage.json"
	ExecutionDirectory = "executions"
	ReportFile         = "report.json"
	ViolationsFile     = "violations.txt"
)

// Run describes the cluster and the contracts against which a history is checked.
type Run struct {
	Version  int    `json:"version"`
	ID       RunID  `json:"id"`
	Scenario string `json:"scenario"`
	// Model is that of every Tenant, WorkerNode, Capacity and ShortfallSample whose own Model is empty.
	Model string `json:"model"`
	// TokenWeights are those of every model.
	TokenWeights TokenWeights `json:"token_weights,omitzero"`
	// Start is a whole second.
	Start  int64   `json:"start_us"`
	Phases []Phase `json:"phases"`
	// Tenants and Gateways are indexed by Attempt.Tenant and Attempt.Gateway.
	Tenants  []Tenant     `json:"tenants"`
	Gateways []string     `json:"gateways"`
	Workers  []WorkerNode `json:"workers"`
	// Voters is the number of voting replicas in a Raft group.
	Voters int `json:"voters"`
	// ControlVoters and ShardVoters name the guards of each group. Without them, every guard counts for every group.
	ControlVoters []string   `json:"control_voters,omitempty"`
	ShardVoters   [][]string `json:"shard_voters,omitempty"`
	// Parts is the number of machines that offer load or inject faults; Generators counts processes over all parts.
	Parts      int    `json:"parts"`
	Generators int    `json:"generators"`
	Limits     Limits `json:"limits"`
}

// TokenWeights are in thousandths.
type TokenWeights struct {
	Input       int64 `json:"input"`
	CachedInput int64 `json:"cached_input"`
	Output      int64 `json:"output"`
}

// Phase is a span of whole seconds that gets its own row in the report.
type Phase struct {
	Name    string `json:"name"`
	Seconds int    `json:"seconds"`
	// Load is equal for phases that offer the same rates. P8 compares only such phases.
	Load string `json:"load"`
}

// Tenant is a tenant and, if HasContract, its contract.
type Tenant struct {
	Name       string `json:"name"`
	Model      string `json:"model,omitempty"`
	FloorRPS   int    `json:"floor_rps,omitempty"`
	DeadlineMs int    `json:"deadline_ms,omitempty"`
	// FloorTokens replaces FloorRPS. Burst is then in weighted tokens too.
	FloorTokens int `json:"floor_tokens_per_second,omitempty"`
	// Burst is the token bucket's depth, or 0 for the default of a request floor.
	Burst int `json:"burst,omitempty"`
	// MinOutputTokensPerSecond is 0 if the contract states no token rate.
	MinOutputTokensPerSecond int `json:"min_output_tokens_per_second,omitempty"`
	// MaxConcurrency is 0 only for a request floor without that limit.
	MaxConcurrency  int  `json:"max_concurrency,omitempty"`
	RejectsOverflow bool `json:"rejects_overflow,omitempty"`
	// MaxPromptTokens and MaxOutputTokens bound a request's tokens. They are set only with FloorTokens.
	MaxPromptTokens int `json:"max_prompt_tokens,omitempty"`
	MaxOutputTokens int `json:"max_output_tokens,omitempty"`
	// Shard is the contract's index in Run.ShardVoters.
	Shard int `json:"shard,omitempty"`
	// SendsKeyless says that some of the tenant's requests have no Idempotency-Key.
	SendsKeyless bool `json:"sends_keyless,omitempty"`
}

// HasContract reports whether the tenant has a floor in either unit.
func (t *Tenant) HasContract() bool { return t.FloorRPS > 0 || t.FloorTokens > 0 }

// WorkerNode is one worker process. CapacityRPS and Slots are sums over the workers that it hosts.
type WorkerNode struct {
	Name           string `json:"name"`
	Model          string `json:"model,omitempty"`
	Workers        int    `json:"workers"`
	CapacityRPS    int    `json:"capacity_rps"`
	CapacityTokens int    `json:"capacity_tokens_per_second,omitempty"`
	Slots          int    `json:"slots"`
	// SurgeRPS is the capacity of a process that replaces another, which keeps counting in its place.
	SurgeRPS int `json:"surge_rps,omitempty"`
}

// Limits are the cluster's settings that the promises refer to, and the run's own tolerances.
type Limits struct {
	RequestTimeout time.Duration `json:"request_timeout_ns" yaml:"request_timeout"`
	LearnerBudget  time.Duration `json:"learner_budget_ns" yaml:"learner_budget"`
	// DecisionTimeout is the gateways' --decision-timeout. 0 turns its rule off.
	DecisionTimeout time.Duration `json:"decision_timeout_ns" yaml:"decision_timeout"`
	// ClockTolerance bounds the difference between cluster time and a generator's clock.
	ClockTolerance time.Duration `json:"clock_tolerance_ns" yaml:"clock_tolerance"`
	// MaxLag bounds the 99th percentile of the delay between a scheduled and an actual send.
	MaxLag time.Duration `json:"max_lag_ns" yaml:"max_lag"`
}

// ListModels returns the distinct values of Tenant.Model.
func (r *Run) ListModels() []string {
	var models []string
	for _, tenant := range r.Tenants {
		if !slices.Contains(models, tenant.Model) {
			models = append(models, tenant.Model)
		}
	}
	return models
}

// GetModelName returns the name that the API has for a value of Tenant.Model.
func (r *Run) GetModelName(model string) string { return cmp.Or(model, r.Model) }

// GetEnd returns the end of the last phase.
func (r *Run) GetEnd() int64 {
	end := r.Start
	for _, phase := range r.Phases {
		end += int64(phase.Seconds) * Second
	}
	return end
}

// FindPhase returns the index of the phase that contains the time, or of the nearest phase.
func (r *Run) FindPhase(at int64) int {
	end := r.Start
	for index, phase := range r.Phases {
		end += int64(phase.Seconds) * Second
		if at < end {
			return index
		}
	}
	return len(r.Phases) - 1
}

// ReadRun reads a directory's run description.
func ReadRun(directory string) (*Run, error) {
	var run Run
	path := filepath.Join(directory, RunFile)
	if err := ReadJSON(path, &run); err != nil {
		return nil, err
	}
	if run.Version != FormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, run.Version, FormatVersion)
	}
	if len(run.Phases) == 0 {
		return nil, fmt.Errorf("%s has no phases", path)
	}
	return &run, nil
}

// Effect is what a fault does to a node, in the terms of the promises. A new kind of fault needs
// no change in the checker as long as one of these describes it.
type Effect string

// The effects of a fault.
const (
	// EffectNone excuses nothing: the promises hold in full.
	EffectNone Effect = "none"
	// EffectCrash means that the process lost its memory and its unflushed records.
	EffectCrash Effect = "crash"
	// EffectUnreachable means that the process keeps its state but is paused or cut off.
	EffectUnreachable Effect = "unreachable"
	// EffectStalled means that the process answers its peers but does its work late or never.
	EffectStalled Effect = "stalled"
)

// Fault is one fault on one node.
type Fault struct {
	Node   string `json:"node"`
	Role   string `json:"role"`
	Action string `json:"action"`
	Effect Effect `json:"effect"`
	Start  int64  `json:"start_us"`
	// Reverted is when the reversal began, and End when the node was ready again. Each is 0 if that never happened.
	Reverted int64 `json:"reverted_us"`
	End      int64 `json:"end_us"`
}

// ShortfallSample is the shortfall that status or a guard's metrics showed at some time between Start and End.
type ShortfallSample struct {
	Source       string `json:"source"`
	Model        string `json:"model,omitempty"`
	Start        int64  `json:"start_us"`
	End          int64  `json:"end_us"`
	ShortfallRPS int    `json:"shortfall_rps"`
}

// Observations is what one part of a run did to the cluster and saw of it.
type Observations struct {
	Faults     []Fault           `json:"faults"`
	Shortfalls []ShortfallSample `json:"shortfalls"`
	// CPUSeconds holds, for each phase, the CPU time by role.
	CPUSeconds []map[string]float64 `json:"cpu_seconds"`
	// TokenGaps holds, for each phase, the gaps that ended in it.
	TokenGaps []TokenGaps `json:"token_gaps,omitempty"`
	// Metrics holds the nodes' own figures for each phase. Only the first part has them.
	Metrics []PhaseMetrics `json:"metrics,omitempty"`
	// Tuning describes the pinning, nice values and extra arguments that this part applied.
	Tuning []string `json:"tuning,omitempty"`
	// SharedCores is the count of cores that the whole cluster shares with the generators, or 0 if it runs elsewhere.
	SharedCores int `json:"shared_cores"`
	// PeakClusterCores holds, for each phase, the cores that all nodes together used in its busiest sample interval.
	PeakClusterCores []float64 `json:"peak_cluster_cores"`
	// Skipped names each fault that the first part left to another because the node runs on another machine.
	// Accepted names each of those that this part injected.
	Skipped  []string `json:"skipped"`
	Accepted []string `json:"accepted"`
	// Errors lists the faults that could not be injected. Any entry voids the run.
	Errors []string `json:"errors"`
}

// GetObservationsPath returns the path of one part's observations.
func GetObservationsPath(directory string, part int) string {
	return filepath.Join(directory, fmt.Sprintf("observations-%d.json", part))
}

// Usage is the output of `floorguard usage --json`.
type Usage struct {
	Tenants []TenantUsage `json:"tenants"`
}

// TenantUsage is one tenant's bill.
type TenantUsage struct {
	Name             string `json:"name"`
	BilledRequests   int64  `json:"billed_requests"`
	PromptTokens     int64  `json:"prompt_tokens"`
	CompletionTokens int64  `json:"completion_tokens"`
	CachedTokens     int64  `json:"cached_tokens"`
}

// SumUsage adds the bills of disjoint sets of tickets.
func SumUsage(summands []*Usage) *Usage {
	total := new(Usage)
	indexes := make(map[string]int)
	for _, summand := range summands {
		for _, bill := range summand.Tenants {
			if _, isKnown := indexes[bill.Name]; !isKnown {
				indexes[bill.Name] = len(total.Tenants)
				total.Tenants = append(total.Tenants, TenantUsage{Name: bill.Name})
			}
			total.Tenants[indexes[bill.Name]].Add(bill)
		}
	}
	return total
}

// Add adds the counts of other.
func (u *TenantUsage) Add(other TenantUsage) {
	u.BilledRequests += other.BilledRequests
	u.PromptTokens += other.PromptTokens
	u.CompletionTokens += other.CompletionTokens
	u.CachedTokens += other.CachedTokens
}

// Replay is what the cluster's own replay of its log found, as in `floorguard audit replay`.
type Replay struct {
	ViolationCount int      `json:"violation_count"`
	Violations     []string `json:"violations"`
}

// ReadJSON decodes the file at path into value.
func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// WriteJSON encodes value into a file at path that only its owner can read.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}
