package gateway

import (
	"slices"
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

// serveContracts lists the tenant's contracts in force, and then those that start later.
func (x *exchange) serveContracts() *apiError {
	state, list := x.view.catalog, listObject[contractObject]{"list", []contractObject{}}
	plan := state.Plans.FindPlan(x.gateway.getClusterTime().Window())
	for _, contract := range plan.Contracts {
		if contract.Tenant == x.Attempt.Tenant {
			object := newContractObject(state, &contract)
			if model := state.GetModel(contract.Model); model != nil {
				budget := catalog.NewSlotBudget(model, plan.Contracts)
				object.ProtectedConcurrency = new(budget.GetConcurrency(&contract))
			}
			list.Data = append(list.Data, object)
		}
	}
	for _, contract := range slices.Concat(state.Plans.GetLatest().Contracts, state.FutureContracts) {
		if contract.Tenant == x.Attempt.Tenant && contract.StartsAt > plan.From {
			list.Data = append(list.Data, newContractObject(state, &contract))
		}
	}
	return x.serveFromCatalog(list)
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
