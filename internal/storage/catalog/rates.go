package catalog

import (
	"math/big"
	"math/bits"
	"strconv"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A pool's capacity in requests and its capacity in tokens each describe the whole pool. So a set of floors takes the
// sum of two fractions of it, and fits while that sum is at most 1. See journal/token-floors.md.

// Rates is an amount for each second in both units: requests, and weighted tokens.
type Rates struct{ Requests, Tokens uint64 }

// maxEquivalentRPS exceeds any capacity, and keeps sums from overflowing.
const maxEquivalentRPS = 1 << 52

// Add returns the sum in each unit.
func (r Rates) Add(other Rates) Rates {
	return Rates{r.Requests + other.Requests, r.Tokens + other.Tokens}
}

// Max returns the higher rate in each unit.
func (r Rates) Max(other Rates) Rates {
	return Rates{max(r.Requests, other.Requests), max(r.Tokens, other.Tokens)}
}

// Exceeds reports whether r is higher than other in either unit.
func (r Rates) Exceeds(other Rates) bool {
	return r.Requests > other.Requests || r.Tokens > other.Tokens
}

// Get returns the rate in the unit of contract.
func (r Rates) Get(contract *Contract) uint64 {
	if contract.IsTokenFloor() {
		return r.Tokens
	}
	return r.Requests
}

// ConvertToRPS returns the request rate that takes the same fraction of capacity as r, rounded up.
// If r has tokens and capacity has none, the result exceeds capacity.Requests.
func (r Rates) ConvertToRPS(capacity Rates) uint64 {
	if r.Tokens == 0 {
		return r.Requests
	} else if capacity.Tokens == 0 {
		return max(r.Requests, capacity.Requests) + 1
	}
	high, low := bits.Mul64(r.Tokens, capacity.Requests)
	if high >= capacity.Tokens {
		return maxEquivalentRPS
	}
	quotient, remainder := bits.Div64(high, low, capacity.Tokens)
	return r.Requests + min(quotient, maxEquivalentRPS) + min(remainder, 1)
}

// Fits reports whether capacity covers r.
func (r Rates) Fits(capacity Rates) bool { return r.ConvertToRPS(capacity) <= capacity.Requests }

// ScaleToFit returns r if it fits capacity. Otherwise it scales both units by one factor, and rounds them down.
func (r Rates) ScaleToFit(capacity Rates) Rates {
	if r.Fits(capacity) {
		return r
	} else if r.Tokens == 0 || capacity.Tokens == 0 || capacity.Requests == 0 {
		return Rates{Requests: min(r.Requests, capacity.Requests)}
	}
	demand := r.computeLoad(capacity)
	scale := func(rate uint64) uint64 {
		product := multiply(rate, capacity.Requests)
		return product.Div(product.Mul(product, new(big.Int).SetUint64(capacity.Tokens)), demand).Uint64()
	}
	return Rates{scale(r.Requests), scale(r.Tokens)}
}

func multiply(a, b uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(a), new(big.Int).SetUint64(b))
}

// computeLoad returns the fraction of capacity that r takes, times both rates of capacity.
func (r Rates) computeLoad(capacity Rates) *big.Int {
	return new(big.Int).Add(multiply(r.Requests, capacity.Tokens), multiply(r.Tokens, capacity.Requests))
}

// SelectLarger returns the one of r and other that takes more of capacity.
func (r Rates) SelectLarger(other, capacity Rates) Rates {
	if !r.Exceeds(other) || !other.Exceeds(r) || capacity.Tokens == 0 {
		return r.Max(other)
	} else if r.computeLoad(capacity).Cmp(other.computeLoad(capacity)) < 0 {
		return other
	}
	return r
}

// String returns the rates with their units. It omits a rate of 0, unless both are.
func (r Rates) String() string {
	requests, tokens := strconv.FormatUint(r.Requests, 10)+" requests/s", strconv.FormatUint(r.Tokens, 10)+" tokens/s"
	if r.Tokens == 0 {
		return requests
	} else if r.Requests == 0 {
		return tokens
	}
	return requests + " and " + tokens
}

// GetFloor returns the contract's floor, of which one unit is 0.
func (t *Contract) GetFloor() Rates { return Rates{uint64(t.FloorRPS), uint64(t.FloorTokens)} }

// GetReservation returns the part of the floor that live capacity backs.
func (t *Contract) GetReservation() Rates {
	return Rates{uint64(t.ReservedRPS), uint64(t.ReservedTokens)}
}

// GetFloorRate returns the floor in the contract's own unit.
func (t *Contract) GetFloorRate() uint32 { return t.FloorRPS + t.FloorTokens }

// GetReservedRate returns the reservation in the contract's own unit.
func (t *Contract) GetReservedRate() uint32 { return t.ReservedRPS + t.ReservedTokens }

// SetReservedRate sets the reservation in the contract's own unit.
func (t *Contract) SetReservedRate(rate uint32) {
	if t.IsTokenFloor() {
		t.ReservedTokens = rate
	} else {
		t.ReservedRPS = rate
	}
}

// GetCostLimits returns the floor, the reservation and the highest balance in the ledger's units of cost.
func (t *Contract) GetCostLimits() (floor, reserved, burst int64) {
	if !t.IsTokenFloor() {
		return int64(t.FloorRPS), int64(t.ReservedRPS), int64(t.FloorRPS)
	}
	const scale = TokenWeightScale
	return int64(t.FloorTokens) * scale, int64(t.ReservedTokens) * scale, int64(t.BurstTokens) * scale
}

// GetReservedBurst returns the part of a token floor's burst that its reservation backs, in units of cost.
func (t *Contract) GetReservedBurst() int64 {
	return int64(uint64(t.BurstTokens)*uint64(t.ReservedTokens)/uint64(t.FloorTokens)) * TokenWeightScale
}

// ToMap returns the weights as the tenants file has them.
func (w *TokenWeights) ToMap() map[string]float64 {
	const scale = TokenWeightScale
	return map[string]float64{
		"input": float64(
			w.Input,
		) / scale,
		"cached_input": float64(w.CachedInput) / scale,
		"output":       float64(w.Output) / scale,
	}
}

// GetCost returns the weighted tokens of outcome, times TokenWeightScale.
func (w *TokenWeights) GetCost(outcome *protocol.Outcome) int64 {
	cached := min(outcome.CachedTokens, outcome.PromptTokens)
	return int64(outcome.PromptTokens-cached)*int64(w.Input) + int64(cached)*int64(w.CachedInput) +
		int64(outcome.CompletionTokens)*int64(w.Output)
}

// GetCapacity returns the capacity that the worker declares.
func (w *Worker) GetCapacity() Rates { return Rates{uint64(w.CapacityRPS), uint64(w.CapacityTokens)} }

// GetCapacity returns the model's live capacity.
func (m *Model) GetCapacity() Rates { return Rates{m.LiveCapacityRPS, m.LiveCapacityTokens} }

// GetFloorSum returns the sum of the floors of the current plan.
func (m *Model) GetFloorSum() Rates { return Rates{m.FloorSumRPS, m.FloorSumTokens} }

// GetFloorSumRPS returns the sum of floors, with token floors converted to requests.
func (m *Model) GetFloorSumRPS() uint64 { return m.GetFloorSum().ConvertToRPS(m.GetCapacity()) }

// GetReservedSumRPS is GetFloorSumRPS for the reservations.
func (m *Model) GetReservedSumRPS() uint64 {
	return Rates{m.ReservedRPS, m.ReservedTokens}.ConvertToRPS(m.GetCapacity())
}

// GetShortfallRPS returns how far live capacity is below GetFloorSumRPS.
func (m *Model) GetShortfallRPS() uint64 {
	return max(m.GetFloorSumRPS(), m.LiveCapacityRPS) - m.LiveCapacityRPS
}

// EstimateRPS returns the request rate of floor, if requests are as large as the workers' two declared capacities
// imply. m may be nil.
func (m *Model) EstimateRPS(floor Rates) uint64 {
	if m == nil || m.LiveCapacityTokens == 0 {
		return floor.Requests + min(floor.Tokens, 1)
	}
	return floor.ConvertToRPS(m.GetCapacity())
}

// GetPoolFraction returns the part of the model's live capacity that the contract's floor takes, or 0 without any.
func (m *Model) GetPoolFraction(contract *Contract) float64 {
	if capacity := m.GetCapacity().Get(contract); capacity > 0 {
		return float64(contract.GetFloorRate()) / float64(capacity)
	}
	return 0
}

// SumFloors returns the sum of floors of each model.
func SumFloors(contracts []Contract) ModelRates {
	sums := ModelRates{}
	for index := range contracts {
		sums.Add(contracts[index].Model, contracts[index].GetFloor())
	}
	return sums
}

// ModelRates has rates for each model.
type ModelRates map[protocol.ModelID]Rates

// Add raises the rates of model, and returns their sum.
func (m ModelRates) Add(model protocol.ModelID, rates Rates) Rates {
	m[model] = m[model].Add(rates)
	return m[model]
}
