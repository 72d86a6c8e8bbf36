package catalog

import "math"

// A contract's default concurrency exceeds its slot share by concurrencyDeviations standard deviations of
// Poisson arrivals, and at least by minConcurrencyMargin of it.
const (
	concurrencyDeviations = 2
	minConcurrencyMargin  = 0.25
)

// SlotBudget divides a model's slots among the contracts of one plan.
type SlotBudget struct {
	model *Model
	// scales are the parts of the last two claims of splitConcurrency that fit the model.
	scales [2]float64
	// roundsDown is set if the model lacks the slots to round the reserves to whole ones, and to at least 1.
	roundsDown bool
}

// NewSlotBudget returns the division among those of contracts that are for model.
func NewSlotBudget(model *Model, contracts []Contract) SlotBudget {
	budget := SlotBudget{model: model}
	room, sums := float64(model.LiveSlots), [2]float64{}
	for index := range contracts {
		if contracts[index].Model == model.ID {
			share, margin, rest := budget.splitConcurrency(&contracts[index])
			room, sums = room-share, [2]float64{sums[0] + margin, sums[1] + rest}
		}
	}
	for index, sum := range sums {
		if sum > 0 {
			budget.scales[index] = min(max(room/sum, 0), 1)
		}
		room -= sum
	}
	var slotCount uint64
	for index := range contracts {
		if contracts[index].Model == model.ID {
			slotCount += uint64(budget.GetConcurrency(&contracts[index]))
		}
	}
	budget.roundsDown = slotCount > model.LiveSlots
	return budget
}

// splitConcurrency returns the contract's claims in the order in which they are met: its slot share, the default
// margin, and the rest of a larger MaxConcurrency. So a large MaxConcurrency takes nothing from another contract.
func (b *SlotBudget) splitConcurrency(contract *Contract) (share, margin, rest float64) {
	share = b.GetShare(contract)
	margin = max(minConcurrencyMargin*share, concurrencyDeviations*math.Sqrt(share))
	if limit := float64(contract.MaxConcurrency); limit != 0 {
		share = min(share, limit)
		margin = min(margin, limit-share)
		rest = limit - share - margin
	}
	return share, margin, rest
}

// GetShare returns the contract's slot share: the mean count of slots that its floor needs.
func (b *SlotBudget) GetShare(contract *Contract) float64 {
	return b.model.GetPoolFraction(contract) * float64(b.model.LiveSlots)
}

// GetReserve returns the slots that the contract can claim at any time.
func (b *SlotBudget) GetReserve(contract *Contract) float64 {
	share, margin, rest := b.splitConcurrency(contract)
	return share + margin*b.scales[0] + rest*b.scales[1]
}

// GetLimit returns GetConcurrency as it would be in a model with slots for all claims.
func (b *SlotBudget) GetLimit(contract *Contract) uint32 {
	unscaled := SlotBudget{model: b.model, scales: [2]float64{1, 1}}
	return unscaled.GetConcurrency(contract)
}

// GetConcurrency returns the count of the contract's sequences that run without being preemptible.
func (b *SlotBudget) GetConcurrency(contract *Contract) uint32 {
	const roundingError = 1e-6
	reserve := min(b.GetReserve(contract), math.MaxInt32/4)
	if b.roundsDown {
		return uint32(reserve + roundingError)
	}
	return uint32(max(math.Round(reserve), 1))
}
