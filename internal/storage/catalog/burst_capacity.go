package catalog

import "time"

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
