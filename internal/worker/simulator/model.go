package simulator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// The reference request, which takes Config.ServiceTime.
	referencePromptTokens     = 64
	referenceCompletionTokens = 16
	// maxServiceTime keeps extreme parameters from overflowing a duration.
	maxServiceTime = 24 * time.Hour
)

// Config describes the simulated accelerators. The service time of a request is
//
//	ServiceTime × (PrefillShare × prompt/64 × prefill factor + (1 − PrefillShare) × output/16 × decode factor)
//	  × noise × tail × drift × contention
type Config struct {
	// ServiceTime is the median for 64 prompt and 16 output tokens.
	ServiceTime time.Duration
	// PrefillShare is the fraction of ServiceTime spent on the prompt.
	PrefillShare float64
	// NoiseSigma is the standard deviation of the logarithm of each request's noise.
	NoiseSigma float64
	// With TailProbability, a request is slower by a Pareto(TailShape) factor of at most TailMax.
	TailProbability, TailShape, TailMax float64
	// Each worker's prefill and decode factors are exp(u × WorkerSpread ± v × PhaseSpread),
	// with u and v uniform in [−1, 1] and fixed by Seed and the worker's name.
	WorkerSpread, PhaseSpread float64
	// Drift is the amplitude of a sine with DriftPeriod and a phase for each worker.
	Drift       float64
	DriftPeriod time.Duration
	// Contention is the relative slowdown of a request that takes the last free slot.
	Contention float64
	// ChunkInterval is the minimum time between the chunks of a stream; a chunk holds every token that is due.
	ChunkInterval time.Duration
	// StallTimeout is how long a worker's jobs make no progress before it is checked for a hang.
	StallTimeout time.Duration
	// HideUnaryTokens hides a unary job's tokens from the worker until its end, the worst case of a model server.
	// Turn it off to simulate jobs that run as streams, which shows a slowdown sooner (journal/one-scheduler.md).
	HideUnaryTokens bool
	Seed            uint64
	// Batching, with a Profile, replaces ServiceTime, PrefillShare and Contention. Noise and tail then apply to each step.
	Batching BatchingConfig
}

// NewDefaultConfig returns a mildly irregular simulator.
func NewDefaultConfig() Config {
	return Config{ServiceTime: 50 * time.Millisecond, PrefillShare: 0.1, NoiseSigma: 0.1,
		TailProbability: 0.005, TailShape: 2, TailMax: 2.5, WorkerSpread: 0.05, PhaseSpread: 0.05,
		Drift: 0.03, DriftPeriod: time.Minute, Contention: 0.05, ChunkInterval: 5 * time.Millisecond,
		StallTimeout: 2 * time.Second, HideUnaryTokens: true, Seed: 1, Batching: newDefaultBatchingConfig()}
}

// Validate checks the range of each parameter.
func (c *Config) Validate() error {
	for _, parameter := range []struct {
		flag                    string
		value, minimum, maximum float64
	}{
		{"service-time-ms", c.ServiceTime.Seconds() * 1000, 0, 3_600_000},
		{"prefill-share", c.PrefillShare, 0, 1},
		{"noise-sigma", c.NoiseSigma, 0, 5},
		{"tail-probability", c.TailProbability, 0, 1},
		{"tail-shape", c.TailShape, 0.1, 100},
		{"tail-max", c.TailMax, 1, 10000},
		{"worker-spread", c.WorkerSpread, 0, 5},
		{"phase-spread", c.PhaseSpread, 0, 5},
		{"drift", c.Drift, 0, 0.95},
		{"drift-period (seconds)", c.DriftPeriod.Seconds(), 0.001, 1e6},
		{"contention", c.Contention, 0, 100},
		{"chunk-interval (seconds)", c.ChunkInterval.Seconds(), 0, 60},
		{"stall-timeout (seconds)", c.StallTimeout.Seconds(), 0.001, 1e6},
	} {
		if math.IsNaN(parameter.value) || parameter.value < parameter.minimum || parameter.value > parameter.maximum {
			return fmt.Errorf(
				"--%s is %v, expected %v to %v",
				parameter.flag,
				parameter.value,
				parameter.minimum,
				parameter.maximum,
			)
		}
	}
	return c.Batching.validate()
}

// speedModel is the service time distribution of one worker.
type speedModel struct {
	config *Config
	source rand.PCG
	// Nanoseconds for each prompt token and each output token.
	prefillCost, decodeCost float64
	// The factors by which this worker takes longer than the median one.
	prefillFactor, decodeFactor float64
	driftPhase                  float64
}

func newSpeedModel(config *Config, name string) speedModel {
	source := rand.NewPCG(config.Seed, xxh3.HashString(name))
	random := rand.New(source)
	overall := (2*random.Float64() - 1) * config.WorkerSpread
	skew := (2*random.Float64() - 1) * config.PhaseSpread
	median, driftPhase := float64(config.ServiceTime), random.Float64()
	prefillFactor, decodeFactor := math.Exp(overall+skew), math.Exp(overall-skew)
	return speedModel{config: config, source: *source, driftPhase: driftPhase,
		prefillFactor: prefillFactor, decodeFactor: decodeFactor,
		prefillCost: median * config.PrefillShare / referencePromptTokens * prefillFactor,
		decodeCost:  median * (1 - config.PrefillShare) / referenceCompletionTokens * decodeFactor}
}

// drawFactor returns the product of noise, tail, drift and contention. load is in [0, 1].
func (m *speedModel) drawFactor(now protocol.Time, load float64) float64 {
	config, random := m.config, rand.New(&m.source)
	factor := math.Exp(random.NormFloat64()*config.NoiseSigma) * (1 + config.Contention*load)
	if random.Float64() < config.TailProbability {
		factor *= min(math.Exp(random.ExpFloat64()/config.TailShape), config.TailMax)
	}
	period := config.DriftPeriod.Microseconds()
	return factor * (1 + config.Drift*math.Sin(2*math.Pi*(float64(int64(now)%period)/float64(period)+m.driftPhase)))
}

func toDuration(nanoseconds float64) time.Duration {
	return time.Duration(min(nanoseconds, float64(maxServiceTime)))
}
