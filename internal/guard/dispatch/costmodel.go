package dispatch

import "math"

const (
	costTermCount = 3
	// trainedSampleCount is the count of completions after which predictions are used.
	trainedSampleCount = 16
	maxCostBatch       = 64
	// initialDeviation is the assumed spread of log(actual / predicted) before the first measurement.
	initialDeviation = 0.2
	// tailDeviations is the 99th percentile of a normal distribution.
	tailDeviations = 2.33
	// standardDeviationRatio is a normal distribution's standard deviation over its mean absolute deviation.
	standardDeviationRatio = 1.25
	// maxCostRatio bounds actual / predicted of one completion, and its inverse.
	maxCostRatio = 8
	// stableSampleCount is the count of samples in a mean that a few outliers must barely move.
	stableSampleCount = 256
	// A sample counts as at most outlierFactor times its mean, plus a margin that lets a mean of 0 grow.
	outlierFactor  = 3
	residualMargin = 0.01
	// A moving average with a small gain g has g/2 of its samples' variance, so this yields 0.03, or 0.17 squared.
	gainTimesVariance = 0.06
	// maxHealthGain keeps one sample from deciding a worker's health.
	maxHealthGain = 0.6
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
}

func newCostModel() costModel {
	return costModel{coefficients: [costTermCount]float64{1, 1.0 / 32, 1}, deviation: initialDeviation}
}

func (m *costModel) isTrained() bool { return m.sampleCount >= trainedSampleCount }

// predict returns the execution time in seconds.
func (m *costModel) predict(promptTokens, outputTokens uint32) float64 {
	return m.coefficients[0] + m.coefficients[1]*float64(promptTokens) + m.coefficients[2]*float64(outputTokens)
}

// train adds a completion that took ratio times its prediction.
func (m *costModel) train(promptTokens, outputTokens uint32, ratio float64) {
	m.sampleCount++
	if m.sampleCount > 1 {
		ratio = min(max(ratio, 1.0/maxCostRatio), maxCostRatio)
	}
	for index, term := range [costTermCount]float64{1, float64(promptTokens) + 1, float64(outputTokens) + 1} {
		m.termSums[index] += term
		m.weightedSums[index] += term * ratio
	}
	m.batchSize++
	if m.batchSize < min(m.sampleCount/4, maxCostBatch) {
		return
	}
	for index := range m.coefficients {
		factor := m.weightedSums[index] / m.termSums[index]
		m.coefficients[index] = max(m.coefficients[index]*factor, minDivisor)
	}
	m.batchSize = 0
	m.termSums = [costTermCount]float64{}
	m.weightedSums = [costTermCount]float64{}
	m.tailFactor = math.Exp(tailDeviations * standardDeviationRatio * m.deviation)
}

// addResidual adds a log(actual / predicted) within a worker. The clamp limits the effect of outliers.
func (m *costModel) addResidual(residual float64) {
	clamped := min(math.Abs(residual), outlierFactor*m.deviation+residualMargin)
	m.deviation += (clamped - m.deviation) / stableSampleCount
}

// noise is how far one flow's execution times are from their predictions. It is large for a tenant
// whose requests cost more than their sizes say, such as images, which then say little about a worker.
type noise struct {
	// variance is the mean square of log(actual / predicted) within a worker, over the last sampleCount samples.
	variance    float32
	sampleCount int32
	// tailFactor is exp(getTail), as of the last refresh.
	tailFactor float32
}

func newNoise() noise {
	n := noise{variance: initialDeviation * initialDeviation, sampleCount: 1}
	n.refresh()
	return n
}

func (n *noise) refresh() { n.tailFactor = float32(math.Exp(n.getTail())) }

func (n *noise) addResidual(residual float64) {
	square := float32(residual * residual)
	if n.sampleCount < maxCostBatch {
		n.sampleCount++
	} else {
		// A few slow workers must not pass for noise.
		square = min(square, outlierFactor*outlierFactor*n.variance+residualMargin)
	}
	n.variance += (square - n.variance) / float32(n.sampleCount)
}

// getTail returns the residual that 99% of the flow's jobs stay below.
func (n *noise) getTail() float64 { return tailDeviations * math.Sqrt(float64(n.variance)) }

// getGain returns the smoothing factor that gives health.logRatio a standard deviation near 0.17.
func (n *noise) getGain() float64 { return min(gainTimesVariance/float64(n.variance), maxHealthGain) }
