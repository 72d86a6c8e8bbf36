package dispatch

import "math"

const (
	costTermCount = 3
	// trainedSampleCount is the count of completions after which predictions are used.
	trainedSampleCount = 16
	maxCostBatch       = 64
)

// costModel is the guard's own estimate of execution time, independent of the
// learner: a constant plus a cost for each prompt token and each output token.
// It is fitted online with multiplicative updates, which keep every coefficient
// positive, so that a larger request is never predicted to be shorter.
type costModel struct {
	coefficients [costTermCount]float64
	sampleCount  int
	// The batch since the last update: sums of each term, plain and weighted by actual / predicted.
	batchSize              int
	termSums, weightedSums [costTermCount]float64
	// deviation is the mean absolute residual of log(actual / predicted) within a worker.
	deviation float64
	// tailFactor times a prediction exceeds about 99% of the execution times.
	tailFactor float64
	// gain is the smoothing factor that gives health.logRatio a standard deviation near 0.17.
	gain float64
}

func newCostModel() costModel {
	return costModel{coefficients: [costTermCount]float64{1, 1.0 / 32, 1}, deviation: 0.2}
}

func (m *costModel) isTrained() bool { return m.sampleCount >= trainedSampleCount }

// getOverdueFactor returns the multiple of its prediction that a healthy job almost never needs.
func (m *costModel) getOverdueFactor() float64 { return max(2.25, 1.5*m.tailFactor) }

// predict returns the execution time in seconds.
func (m *costModel) predict(promptTokens, outputTokens uint32) float64 {
	return m.coefficients[0] + m.coefficients[1]*float64(promptTokens) + m.coefficients[2]*float64(outputTokens)
}

// train adds a completion that took ratio times its prediction.
func (m *costModel) train(promptTokens, outputTokens uint32, ratio float64) {
	m.sampleCount++
	if m.sampleCount > 1 {
		ratio = min(max(ratio, 1.0/8), 8)
	}
	for index, term := range [costTermCount]float64{1, float64(promptTokens) + 1, float64(outputTokens) + 1} {
		m.termSums[index] += term
		m.weightedSums[index] += term * ratio
	}
	m.batchSize++
	if m.batchSize < min(m.sampleCount/4, maxCostBatch) {
		return
	}
	step := 0.5
	if m.sampleCount == 1 {
		step = 1
	}
	for index := range m.coefficients {
		factor := 1 + step*(m.weightedSums[index]/m.termSums[index]-1)
		m.coefficients[index] = max(m.coefficients[index]*factor, 1e-9)
	}
	m.batchSize = 0
	m.termSums = [costTermCount]float64{}
	m.weightedSums = [costTermCount]float64{}
	sigma := 1.25 * m.deviation
	m.tailFactor = math.Exp(2.33 * sigma)
	m.gain = min(max(0.06/(sigma*sigma), 1.0/64), 0.6)
}
