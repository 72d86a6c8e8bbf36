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
	// marginScale is the part of each default margin that fits the model, and restScale that of each claims.rest.
	marginScale, restScale float64
	// roundsDown is set if the model lacks the slots to round the reserves to whole ones, and to at least 1.
	roundsDown bool
}

// NewSlotBudget returns the division among those of contracts that are for model.
func NewSlotBudget(model *Model, contracts []Contract) SlotBudget {
	budget := SlotBudget{model: model}
	room, restSum := float64(model.LiveSlots), 0.0
	all := make([]claims, 0, len(contracts))
	for index := range contracts {
		if contracts[index].Model == model.ID {
			own := budget.splitConcurrency(&contracts[index])
			all, room, restSum = append(all, own), room-own.share, restSum+own.rest
		}
	}
	budget.marginScale = findMarginScale(all, room)
	for _, own := range all {
		room -= min(own.margin, own.maxMargin)
	}
	if restSum > 0 {
		budget.restScale = min(max(room/restSum, 0), 1)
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

// claims are met in this order: a contract's slot share, its default margin, and the rest of a larger MaxConcurrency.
// So a large MaxConcurrency takes nothing from another contract. A small one limits the margin to maxMargin.
type claims struct{ share, margin, maxMargin, rest float64 }

func (b *SlotBudget) splitConcurrency(contract *Contract) claims {
	share := b.GetShare(contract)
	margin := max(minConcurrencyMargin*share, concurrencyDeviations*math.Sqrt(share))
	limit := float64(contract.MaxConcurrency)
	if limit == 0 {
		return claims{share, margin, margin, 0}
	}
	return claims{min(share, limit), margin, max(limit-share, 0), max(limit-share-margin, 0)}
}

// findMarginScale returns the highest scale, up to 1, at which the margins fit room. It applies before maxMargin, so
// a MaxConcurrency that equals a contract's scaled concurrency is not scaled again.
func findMarginScale(all []claims, room float64) (scale float64) {
	for {
		free, marginSum := room, 0.0
		for _, own := range all {
			if own.margin*scale >= own.maxMargin {
				free -= own.maxMargin
			} else {
				marginSum += own.margin
			}
		}
		if marginSum == 0 || free >= marginSum {
			return 1
		} else if free/marginSum <= scale {
			return scale
		}
		scale = free / marginSum
	}
}

// HasFullMargins reports whether the model has the slots for every default margin.
func (b *SlotBudget) HasFullMargins() bool { return b.marginScale == 1 }

// GetShare returns the contract's slot share: the mean count of slots that its floor needs.
func (b *SlotBudget) GetShare(contract *Contract) float64 {
	return b.model.GetPoolFraction(contract) * float64(b.model.LiveSlots)
}

// GetReserve returns the slots that the contract can claim at any time.
func (b *SlotBudget) GetReserve(contract *Contract) float64 {
	own := b.splitConcurrency(contract)
	return own.share + min(own.margin*b.marginScale, own.maxMargin) + own.rest*b.restScale
}

// GetLimit returns GetConcurrency as it would be in a model with slots for all claims.
func (b *SlotBudget) GetLimit(contract *Contract) uint32 {
	unscaled := SlotBudget{model: b.model, marginScale: 1, restScale: 1}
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
