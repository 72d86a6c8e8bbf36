package gateway

import (
	"time"

	"github.com/floorguard/floorguard/internal/gateway/allowance"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

type contractObject struct {
	Model          string `json:"model"`
	FloorRPS       uint32 `json:"floor_rps"`
	ReservedRPS    uint32 `json:"reserved_rps"`
	FloorTokens    uint32 `json:"floor_tokens_per_second,omitempty"`
	ReservedTokens uint32 `json:"reserved_tokens_per_second,omitzero"`
	DeadlineMS     int64  `json:"deadline_ms"`
	// Burst is in the unit of the floor.
	Burst               uint32 `json:"burst"`
	MaxRequestBytes     uint32 `json:"max_request_bytes"`
	MaxRequestTokens    uint32 `json:"max_request_tokens,omitempty"`
	FloorBytesPerSecond int64  `json:"floor_bytes_per_second"`
	MaxConcurrency      uint32 `json:"max_concurrency,omitempty"`
	// ProtectedConcurrency is absent while the contract is not in force.
	ProtectedConcurrency *uint32            `json:"protected_concurrency,omitempty"`
	MinOutputRate        uint32             `json:"min_output_tokens_per_second,omitempty"`
	TokenWeights         map[string]float64 `json:"token_weights,omitempty"`
	Overflow             string             `json:"overflow"`
	StartsAt             time.Time          `json:"starts_at,omitzero"`
	EndsAt               time.Time          `json:"ends_at,omitzero"`
}

func newContractObject(state *catalog.Catalog, contract *catalog.Contract) contractObject {
	object := contractObject{
		Model: state.GetModelName(contract.Model), FloorRPS: contract.FloorRPS, ReservedRPS: contract.ReservedRPS,
		FloorTokens: contract.FloorTokens, ReservedTokens: contract.ReservedTokens,
		DeadlineMS: contract.Deadline.Milliseconds(), Burst: contract.Burst + contract.BurstTokens,
		MaxRequestBytes: contract.MaxRequestBytes, MaxRequestTokens: contract.MaxRequestTokens,
		MaxConcurrency: contract.MaxConcurrency, MinOutputRate: contract.MinOutputTokensPerSecond,
		Overflow: contract.GetOverflowName(),
		StartsAt: contract.StartsAt.ToBound(), EndsAt: contract.EndsAt.ToBound(),
	}
	object.FloorBytesPerSecond, _ = allowance.GetByteRate(contract)
	if contract.IsTokenFloor() {
		object.TokenWeights = contract.Weights.ToMap()
	}
	return object
}

// listContracts returns the tenant's contracts in force in window, and then those that start later.
func (v *view) listContracts(tenant protocol.TenantID, window protocol.Window) []contractObject {
	state, objects := v.catalog, []contractObject{}
	plan := state.Plans.FindPlan(window)
	owned := plan.FindContracts(tenant)
	for index, concurrency := range v.lists.listConcurrencies(state, plan, owned) {
		objects = append(objects, newContractObject(state, &owned[index]))
		objects[index].ProtectedConcurrency = &concurrency
	}
	for _, later := range []*catalog.Plan{state.Plans.GetLatest(), {Contracts: state.FutureContracts}} {
		for _, contract := range later.FindContracts(tenant) {
			if contract.StartsAt > plan.From {
				objects = append(objects, newContractObject(state, &contract))
			}
		}
	}
	return objects
}

func (x *exchange) serveContracts() *apiError {
	contracts := x.view.listContracts(x.Attempt.Tenant, x.gateway.getClusterTime().Window())
	body, failure := encodeJSON(listObject[contractObject]{"list", contracts})
	if failure != nil {
		return failure
	}
	return x.serveFromCatalog(body)
}

// addFloorHeaders describes the floor of the request's contract, which it must have.
func (x *exchange) addFloorHeaders(headers *headerBlock) {
	contract, status := x.Contract, &x.Status
	remaining := max(status.FloorRemaining, 0)
	if !contract.IsTokenFloor() {
		headers.addInteger("x-ratelimit-limit-requests", int64(contract.FloorRPS), "")
		if x.HasFloorRemaining {
			headers.addInteger("x-ratelimit-remaining-requests", remaining, "")
		}
		headers.addInteger("x-ratelimit-reset-requests", x.getTimeToNextWindow().Milliseconds(), "ms")
		return
	}
	headers.addInteger("x-ratelimit-limit-tokens", int64(contract.BurstTokens), "")
	if x.HasFloorRemaining {
		headers.addInteger("x-ratelimit-remaining-tokens", remaining, "")
		headers.addInteger("x-ratelimit-reset-tokens", x.getTimeToBalance(int64(contract.BurstTokens)).Milliseconds(), "ms")
	}
}

// getTimeToBalance returns the time until a token floor's balance is target, if nothing more is charged.
func (x *exchange) getTimeToBalance(target int64) time.Duration {
	const maxWindowCount = 365 * 24 * 3600
	missing := target - x.Status.FloorRemaining
	if missing <= 0 {
		return 0
	}
	laterWindowCount := min((missing-1)/int64(x.Contract.FloorTokens), maxWindowCount)
	return x.getTimeToNextWindow() + time.Duration(laterWindowCount)*time.Second
}

// getTimeToFloor returns the time after which a retry of a refused request can be in-floor. A contract that spills may
// find spare capacity before its debt is paid.
func (x *exchange) getTimeToFloor() time.Duration {
	switch contract := x.Contract; {
	case contract == nil || contract.MaxConcurrency != 0 && x.Status.FloorRemaining > 0:
		return 0
	case contract.IsTokenFloor() && contract.RejectsOverflow:
		return x.getTimeToBalance(1)
	}
	return x.getTimeToNextWindow()
}

var errOverflowRejected = newCauseError(protocol.CodeOverloaded, errOverloaded.status,
	"the contract is above its floor or at its max_concurrency, and has overflow: reject; "+
		`retry later, or send "service_tier": "flex"`)
