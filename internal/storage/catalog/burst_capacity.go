package catalog

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// executionMargin is the multiple of the declared execution time for which the last request of a burst has time.
const executionMargin = 2

// BurstCapacity is a model's declared slots and requests a second. Their quotient is the declared execution time.
type BurstCapacity struct{ SlotCount, RPS uint64 }

// GetMaxWaitSeconds returns how long a request of a burst may wait for a slot, and still end within deadline.
// P7 covers no request that needs over two thirds of deadline.
func (c BurstCapacity) GetMaxWaitSeconds(deadline time.Duration) float64 {
	execution, seconds := float64(c.SlotCount)/float64(max(c.RPS, 1)), deadline.Seconds()
	return max(seconds/3, seconds-executionMargin*execution)
}

// CountTimelyRequests returns how many simultaneous requests can end within deadline.
func (c BurstCapacity) CountTimelyRequests(deadline time.Duration) int64 {
	const roundingError = 1e-6
	return int64(float64(c.SlotCount) + float64(c.RPS)*c.GetMaxWaitSeconds(deadline) + roundingError)
}

// CountDueRequests yields, for each of contracts that belongs to model, its deadline and the count of conforming
// requests that can be due within it if all of them burst at once.
func (c BurstCapacity) CountDueRequests(model *Model, contracts []Contract) iter.Seq2[time.Duration, int64] {
	var sorted []*Contract
	for index := range contracts {
		if contract := &contracts[index]; contract.Model == model.ID {
			sorted = append(sorted, contract)
		}
	}
	slices.SortFunc(sorted, func(a, b *Contract) int { return cmp.Compare(a.Deadline, b.Deadline) })
	return func(yield func(time.Duration, int64) bool) {
		var dueCount, dueRPS, previousWait float64
		for _, contract := range sorted {
			wait := c.GetMaxWaitSeconds(contract.Deadline)
			dueCount += dueRPS*(wait-previousWait) + float64(contract.Burst)
			dueRPS, previousWait = dueRPS+float64(model.EstimateRPS(contract.GetFloor())), wait
			if !yield(contract.Deadline, int64(dueCount)) {
				return
			}
		}
	}
}
