package model

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The execution time of a request on a worker is modelled as
//
//	(fixed + a × prompt tokens + b × output tokens) × exp(speed + affinity × prompt share + contention × load) × noise
//
// The pool learns the logarithms of fixed, a and b. Each worker learns its own speed, affinity and
// contention. The prompt share is the prompt's fraction of the first factor.
var (
	poolPriorMean     = vector{math.Log(2e-3), math.Log(1e-4), math.Log(5e-3)}
	poolPriorVariance = vector{4, 4, 4}
	// The pool's variances grow with each sample, and a worker's with each second.
	poolDrift           = vector{1e-6, 1e-6, 1e-6}
	workerPriorVariance = vector{0.3, 0.3, 0.05}
	workerDrift         = vector{2e-3, 3e-4, 1e-4}
)

const (
	minNoiseVariance = 1e-3
	minSeconds       = 1e-5
	maxSeconds       = 3600
	// defaultOutputTokens is assumed for a request without a limit until its tenant has completed one.
	defaultOutputTokens = 16
	// outlierDeviations is the residual beyond which a worker's speed may have changed abruptly.
	outlierDeviations = 3
	failureHalfLife   = 5.0 // seconds
)

// predictor holds a pool's latency parameters. Its exported fields are checkpointed.
type predictor struct {
	Costs filter `json:"costs"`
	// NoiseVariance is the variance of the logarithm of the execution time, given the true token counts.
	NoiseVariance float64 `json:"noise_variance"`
	// Quantiles of ln(execution time / prediction), given only the request's features.
	MedianOffset float64 `json:"median_offset"`
	P99Offset    float64 `json:"p99_offset"`
	LogError     float64 `json:"log_error"`
	// MeanSeconds is the mean, and LogTailSeconds the logarithm of the 95th percentile, of recent execution times.
	MeanSeconds    float64 `json:"mean_seconds"`
	LogTailSeconds float64 `json:"log_tail_seconds"`
	SampleCount    uint64  `json:"sample_count"`

	// Exponentials of Costs.Mean, the offsets and LogTailSeconds.
	unitSeconds                          vector
	medianFactor, p99Factor, tailSeconds float64
	agedAt                               protocol.Time
}

// cost is the predicted execution time of a request on a typical worker.
type cost struct {
	seconds float64
	shares  vector // the fixed, prompt and output fractions of seconds
}

func newPredictor() predictor {
	p := predictor{
		Costs:          newFilter(poolPriorMean, poolPriorVariance),
		NoiseVariance:  0.1,
		P99Offset:      1,
		MeanSeconds:    0.1,
		LogTailSeconds: math.Log(0.1),
	}
	p.updateUnitSeconds()
	p.updateFactors()
	return p
}

func newWorkerFilter() filter { return newFilter(vector{}, workerPriorVariance) }

func (p *predictor) updateUnitSeconds() {
	for index := range p.unitSeconds {
		p.Costs.Mean[index] = clamp(p.Costs.Mean[index], -20, 10)
		p.unitSeconds[index] = math.Exp(p.Costs.Mean[index])
	}
}

func (p *predictor) updateFactors() {
	p.medianFactor, p.p99Factor = math.Exp(p.MedianOffset), math.Exp(max(p.P99Offset, p.MedianOffset))
	p.tailSeconds = math.Exp(p.LogTailSeconds)
}

func (p *predictor) predictCost(promptTokens, outputTokens float64) cost {
	fixed := p.unitSeconds[0]
	prompt := p.unitSeconds[1] * promptTokens
	output := p.unitSeconds[2] * outputTokens
	seconds := fixed + prompt + output
	return cost{seconds: seconds, shares: vector{fixed / seconds, prompt / seconds, output / seconds}}
}

// getGradient returns the inputs of a worker's filter. utilization includes the request itself.
func getGradient(promptShare, utilization float64) vector {
	return vector{1, promptShare, min(utilization, 1) - 0.5}
}

// predictSlowdown returns the logarithm of a request's execution time on w, relative to a typical worker.
func (w *worker) predictSlowdown(promptShare, utilization float64) float64 {
	gradient := getGradient(promptShare, utilization)
	return w.speed.Mean.dot(&gradient)
}

// predictQuantiles returns the median and the 99th percentile of the execution time on w, which may be nil.
func (p *predictor) predictQuantiles(w *worker, c cost) (median, p99 time.Duration) {
	if w != nil {
		c.seconds *= math.Exp(w.predictSlowdown(c.shares[1], float64(w.getLoad()+1)/float64(w.slots)))
	}
	toDuration := func(seconds float64) time.Duration {
		return time.Duration(clamp(seconds, minSeconds, maxSeconds) * float64(time.Second))
	}
	return toDuration(c.seconds * p.medianFactor), toDuration(c.seconds * p.p99Factor)
}

// learnOutcome trains on completions and failures. An interrupted request shows neither.
func (p *predictor) learnOutcome(w *worker, t *tenant, end *protocol.JobEnd) {
	const failureWeight = 0.1
	outcome := &end.Outcome
	switch {
	case outcome.NeverStarted:
	case outcome.Cause == protocol.CodeWorkerError, outcome.Cause == protocol.CodeWorkerLost:
		w.failureRate += failureWeight * (1 - w.failureRate)
	case outcome.Cause == protocol.CodeNone:
		w.failureRate -= failureWeight * w.failureRate
		p.learnCompletion(w, t, end)
	}
}

func (p *predictor) learnCompletion(w *worker, t *tenant, end *protocol.JobEnd) {
	size := &end.Features.Size
	seconds := clamp(end.Outcome.Execution.Seconds(), minSeconds, maxSeconds)
	promptTokens := float64(size.PromptTokens)
	// Sequences are generated in parallel.
	maxTokens, outputTokens := size.MaxTokens/size.GetSequences(), end.Outcome.CompletionTokens/size.GetSequences()
	utilization := float64(end.AssignedAtStart) / float64(w.slots)
	p.SampleCount++
	// Averages weigh all samples equally at first, and later the last few hundred.
	weight := max(1/float64(p.SampleCount+1), 1.0/512)

	// The quantiles are calibrated on what Propose knew, which excludes the output length.
	expected := p.predictCost(promptTokens, t.output.predictTokens(maxTokens))
	p.calibrateQuantiles(math.Log(seconds/expected.seconds)-w.predictSlowdown(expected.shares[1], utilization), weight)
	t.output.learnTokens(maxTokens, outputTokens)
	p.MeanSeconds += weight * (seconds - p.MeanSeconds)
	trackQuantile(&p.LogTailSeconds, math.Log(seconds), 0.95, 8*weight)

	// The pool absorbs first what all workers have in common; the worker gets the remainder.
	actual := p.predictCost(promptTokens, float64(outputTokens))
	gradient := getGradient(actual.shares[1], utilization)
	residual := math.Log(seconds/actual.seconds) - w.speed.Mean.dot(&gradient)
	before := p.Costs.Mean.dot(&actual.shares)
	p.Costs.addVariance(poolDrift, 1, &poolPriorVariance)
	p.Costs.update(&actual.shares, residual, p.NoiseVariance+w.speed.Covariance[0][0])
	remainder := residual - (p.Costs.Mean.dot(&actual.shares) - before)
	deviations := w.speed.update(&gradient, remainder, p.NoiseVariance)
	if math.Abs(deviations) > outlierDeviations {
		w.speed.addVariance(vector{p.NoiseVariance, 0, 0}, 0.5, &workerPriorVariance)
	}
	for index, mean := range w.speed.Mean {
		w.speed.Mean[index] = clamp(mean, -10, 10)
	}
	// This converges to the noise variance under which the standardized residuals have variance 1.
	p.NoiseVariance = clamp(p.NoiseVariance*(1+weight*(min(deviations*deviations, 9)-1)), minNoiseVariance, 4)
	p.updateUnitSeconds()
}

func (p *predictor) calibrateQuantiles(residual, weight float64) {
	p.LogError += weight * (math.Abs(residual-p.MedianOffset) - p.LogError)
	step := min(weight, 0.02)
	trackQuantile(&p.MedianOffset, residual, 0.5, step)
	trackQuantile(&p.P99Offset, residual, 0.99, 25*step)
}

// trackQuantile takes one step of gradient descent on the pinball loss.
func trackQuantile(estimate *float64, sample, quantile, step float64) {
	if sample > *estimate {
		*estimate += step * quantile
	} else {
		*estimate -= step * (1 - quantile)
	}
}

// ageEstimates makes old measurements of the pool's workers less certain, so that new ones outweigh them.
func (p *pool) ageEstimates(now protocol.Time) {
	if elapsed := now.Sub(p.agedAt).Seconds(); p.agedAt != 0 && elapsed > 0 {
		decay := math.Exp2(-elapsed / failureHalfLife)
		for _, w := range p.members {
			w.speed.addVariance(workerDrift, elapsed, &workerPriorVariance)
			w.failureRate *= decay
		}
	}
	p.agedAt = now
}

// outputEstimate predicts the output length of one tenant's requests.
type outputEstimate struct {
	// LimitFraction is the mean fraction of max_tokens that is used.
	LimitFraction movingAverage `json:"limit_fraction"`
	// UnlimitedTokens is the mean output of requests without max_tokens.
	UnlimitedTokens movingAverage `json:"unlimited_tokens"`
}

func (o *outputEstimate) predictTokens(maxTokens uint32) float64 {
	if maxTokens == 0 {
		return o.UnlimitedTokens.getMean(defaultOutputTokens)
	}
	return o.LimitFraction.getMean(1) * float64(maxTokens)
}

func (o *outputEstimate) learnTokens(maxTokens, completionTokens uint32) {
	if maxTokens == 0 {
		o.UnlimitedTokens.addSample(float64(completionTokens))
	} else {
		o.LimitFraction.addSample(min(float64(completionTokens)/float64(maxTokens), 1))
	}
}

// movingAverage is an exponential moving average that is exact over its first samples.
type movingAverage struct {
	Mean  float64 `json:"mean"`
	Count uint8   `json:"count"`
}

func (a *movingAverage) addSample(sample float64) {
	const horizon = 32
	a.Count = min(a.Count, horizon-1) + 1
	a.Mean += (sample - a.Mean) / float64(a.Count)
}

func (a *movingAverage) getMean(prior float64) float64 {
	if a.Count == 0 {
		return prior
	}
	return a.Mean
}
