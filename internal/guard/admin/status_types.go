package admin

import (
	"time"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Status is the body of GET /v1/status.
type Status struct {
	// Stale is set if the answering guard has no contact with a majority. The content is then as of Time.
	Stale      bool      `json:"stale"`
	Time       time.Time `json:"time"`
	ReportedBy string    `json:"reported_by"`
	// Problems is ClusterProblems, followed by the contracts that miss their promise. It is empty in a healthy cluster.
	Problems []string `json:"problems"`
	// ClusterProblems describes each shortfall, each loss of redundancy, a failing result store and the lack of a gateway.
	ClusterProblems []string         `json:"cluster_problems"`
	Control         GroupStatus      `json:"control"`
	Shards          []ShardStatus    `json:"shards"`
	Members         []Member         `json:"members"`
	Models          []ModelStatus    `json:"models"`
	Learner         LearnerStatus    `json:"learner"`
	Workers         []WorkerStatus   `json:"workers"`
	Contracts       []ContractStatus `json:"contracts"`
	// One gateway or learner that is down is no problem: the guards cannot distinguish a failed gateway
	// from a removed one, and no promise depends on a learner.
	Gateways []NodeHealth `json:"gateways"`
	Learners []NodeHealth `json:"learners"`
	// Restore is absent unless the last restore lost data.
	Restore *RestoreStatus `json:"restore,omitempty"`
	// Tenants names every tenant.
	Tenants    []string          `json:"tenants"`
	Placements []TenantPlacement `json:"placements"`
	// GuardCapacities accompanies Placements, for the planning of moves.
	GuardCapacities []GuardCapacity `json:"guard_capacities,omitempty"`
	// Warnings describes what needs attention but fails no check, since no restart makes it worse.
	Warnings []string `json:"warnings"`
	ZoneReport
	// Page is set if the query has one.
	Page *StatusPage `json:"page,omitempty"`
}

// GroupStatus describes one Raft group.
type GroupStatus struct {
	// Leader is empty if the group has none.
	Leader   string          `json:"leader"`
	Term     uint64          `json:"term"`
	Commit   uint64          `json:"commit"`
	Replicas []ReplicaStatus `json:"replicas"`
}

// ReplicaStatus describes one member of a group.
type ReplicaStatus struct {
	Name string `json:"name"`
	// State is voter, recovering or down, or non_voter for a control replica that is not meant to vote.
	// A replica is recovering until it holds the log, the request IDs and the sealed history.
	State string `json:"state"`
	// Lag is the number of committed entries that the replica is not known to have.
	Lag uint64 `json:"lag"`
	// Reason says what a recovering replica lacks, unless it recovers from an empty, damaged or old disk.
	Reason string `json:"reason,omitempty"`
}

// ShardStatus describes one shard.
type ShardStatus struct {
	ID int `json:"id"`
	GroupStatus
	// LeaderReported is false if the shard's counts are missing from the status's workers and contracts.
	LeaderReported bool          `json:"leader_reported"`
	OpenTickets    int           `json:"open_tickets"`
	Learner        LearnerStatus `json:"learner"`
	ShardLoad
	// PendingReplicas names all guards of a shard that is still being created, the preferred leader first.
	PendingReplicas []string `json:"pending_replicas,omitempty"`
	// Removed says that the shard only keeps its records.
	Removed bool `json:"removed,omitzero"`
}

// ModelStatus compares a model's capacity with its floors.
type ModelStatus struct {
	Name            string `json:"name"`
	LiveWorkers     uint64 `json:"live_workers"`
	LiveCapacityRPS uint64 `json:"live_capacity_rps"`
	FloorSumRPS     uint64 `json:"floor_sum_rps"`
	ReservedRPS     uint64 `json:"reserved_rps"`
	ShortfallRPS    uint64 `json:"shortfall_rps"`
	HeadroomRPS     uint64 `json:"headroom_rps"`
	// The rates above include token floors, as the requests that take the same part of the capacity.
	LiveCapacityTokens uint64 `json:"live_capacity_tokens_per_second,omitzero"`
	FloorSumTokens     uint64 `json:"floor_sum_tokens_per_second,omitzero"`
	ReservedTokens     uint64 `json:"reserved_tokens_per_second,omitzero"`
	// DesiredWorkers is the metric floorguard_desired_workers. A ZoneStatus omits it.
	DesiredWorkers uint64 `json:"desired_workers,omitzero"`
	// Lending says why idle slots are not lent to best-effort requests.
	Lending string `json:"lending,omitempty"`
}

// The learner modes.
const (
	LearnerActive   = "active"
	LearnerFallback = "fallback"
)

// LearnerStatus says whether proposals are in use. The cluster is in fallback if any shard is.
type LearnerStatus struct {
	Mode   string `json:"mode"`
	Reason string `json:"reason,omitempty"`
}

// The states of a NodeHealth. Only a learner can be avoided.
const (
	NodeLive    = "live"
	NodeAvoided = "avoided"
	NodeDown    = "down"
)

// NodeHealth describes one gateway or learner, as the guards observe it.
type NodeHealth struct {
	// Name is a gateway's --name or a learner's address.
	Name   string `json:"name"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
}

// WorkerStatus describes one worker.
type WorkerStatus struct {
	Name           string `json:"name"`
	Model          string `json:"model"`
	Zone           string `json:"zone,omitempty"`
	Address        string `json:"address"`
	Slots          uint32 `json:"slots"`
	CapacityRPS    uint32 `json:"capacity_rps"`
	CapacityTokens uint32 `json:"capacity_tokens_per_second,omitzero"`
	// Assigned counts the open tickets assigned to the worker, over all shards.
	Assigned uint32 `json:"assigned"`
	// AssignedIncomplete is set if a shard's leader has not reported, or may still assign to this drained worker.
	AssignedIncomplete bool `json:"assigned_incomplete,omitzero"`
	// State is live, avoided or unconfirmed, which count as capacity, or drained, stopping, unhealthy, expired or lost.
	// A drained or stopping worker without a lease is offline.
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
}

// ContractStatus describes one contract.
type ContractStatus struct {
	Tenant         string    `json:"tenant"`
	Model          string    `json:"model"`
	Shard          int       `json:"shard"`
	FloorRPS       uint32    `json:"floor_rps"`
	ReservedRPS    uint32    `json:"reserved_rps"`
	FloorTokens    uint32    `json:"floor_tokens_per_second,omitzero"`
	ReservedTokens uint32    `json:"reserved_tokens_per_second,omitzero"`
	MaxConcurrency uint32    `json:"max_concurrency,omitzero"`
	DeadlineMS     int64     `json:"deadline_ms"`
	StartsAt       time.Time `json:"starts_at,omitzero"`
	EndsAt         time.Time `json:"ends_at,omitzero"`
	// State is reserved, shortfall or scheduled.
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Problem says how the contract misses its floor or its deadline now.
	Problem string `json:"problem,omitempty"`
	// Warning is set while the contract is idle and its last conforming requests missed the deadline.
	Warning string `json:"warning,omitempty"`
	// LastWindow is the last window that healthy gateways have counted.
	// It and LastMinute are null if the shard's leader did not answer.
	LastWindow *WindowCounts `json:"last_window"`
	LastMinute *MinuteCounts `json:"last_minute"`
}

// MinuteCounts are a contract's requests in 60 windows. The arrivals end with LastWindow, the last one whose
// refusals the gateways have reported; DeadlineMissed and the latencies end with the open window.
type MinuteCounts struct {
	WindowCounts
	LastWindow int64 `json:"last_window"`
	// Tokens are of the assured tickets that ended.
	Tokens catalog.TokenCounts `json:"tokens,omitzero"`
	// Overdue is the part of DeadlineMissed that is still open.
	Overdue uint64 `json:"overdue,omitzero"`
	// The latencies are of the assured tickets that ended, and are omitted without one. The maximum includes Overdue.
	MeanLatencyMS float64 `json:"mean_latency_ms,omitzero"`
	MaxLatencyMS  float64 `json:"max_latency_ms,omitzero"`
	// Incomplete is set if some counts are missing or unconfirmed, or are of requests whose model is unknown.
	Incomplete bool `json:"incomplete"`
}

// WindowCounts are a contract's requests that arrived in some windows. DeadlineMissed counts
// the conforming requests that ended in them, late or failed.
type WindowCounts struct {
	Offered        uint64 `json:"offered"`
	Assured        uint64 `json:"assured"`
	BestEffort     uint64 `json:"best_effort"`
	FloorMissed    uint64 `json:"floor_missed"`
	DeadlineMissed uint64 `json:"deadline_missed"`
}
