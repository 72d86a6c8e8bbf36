package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// arrivals is one tenant's sequence of arrival times. Gaps are drawn with a mean of 1 and spent at
// the rate of the current phase, so a change of rate needs no restart of the process.
type arrivals struct {
	tenant scenario.Tenant
	phases []scenario.Phase
	random *rand.Rand
	trace  []traceRow
	// row is the position of the latest arrival in the endlessly repeated trace.
	row int
	// phase is the index of the current phase, seconds its length, and rate the tenant's rate in it.
	phase         int
	seconds, rate float64
	// phaseStart is in seconds from the run's start; spent is the sum of the gaps since then.
	phaseStart, spent float64
}

func newArrivals(tenant scenario.Tenant, phases []scenario.Phase, trace []traceRow, random *rand.Rand) *arrivals {
	a := &arrivals{tenant: tenant, phases: phases, trace: trace, random: random}
	a.enterPhase(0)
	if len(trace) > 0 {
		a.row = random.IntN(len(trace))
	}
	if process := tenant.Group.Arrivals.Process; process == scenario.ProcessUniform || process == scenario.ProcessTrace {
		// The first request falls within the first gap, at another offset for each tenant.
		a.spent = -0.25 - random.Float64()/2
	}
	return a
}

// advance passes count arrivals. It returns the last one's time in microseconds from the run's start, or false after
// the last phase.
func (a *arrivals) advance(count int) (int64, bool) {
	for range count {
		a.spent += a.drawGap()
		a.row++
		for a.spent >= a.rate*a.seconds {
			if a.phase+1 == len(a.phases) {
				return 0, false
			}
			a.spent -= a.rate * a.seconds
			a.phaseStart += a.seconds
			a.enterPhase(a.phase + 1)
		}
	}
	return a.packIntoBurst(int64((a.phaseStart + a.getPhaseOffset(a.seconds)) * float64(history.Second))), true
}

func (a *arrivals) enterPhase(index int) {
	a.phase, a.seconds = index, a.phases[index].Duration.Seconds()
	a.rate = a.tenant.RateRPS * a.phases[index].GetMultiplier(a.tenant.Group.Name)
}

// getPhaseOffset returns the seconds from the start of the current phase, of that length, to the latest arrival.
//
// With ProcessTrace, the rate selects the phase's rows and their own times are scaled to its length. Scaling the
// whole trace instead would offer the rate of whichever busy or quiet part of it the phase happens to cover.
func (a *arrivals) getPhaseOffset(seconds float64) float64 {
	if a.tenant.Group.Arrivals.Process != scenario.ProcessTrace {
		return a.spent / a.rate
	}
	firstPosition := float64(a.row) - a.spent
	start, end := getTraceTime(a.trace, firstPosition), getTraceTime(a.trace, firstPosition+a.rate*seconds)
	if end <= start { // These rows are closer than the precision of float64.
		return a.spent / a.rate
	}
	offset := (getTraceTime(a.trace, float64(a.row)) - start) / (end - start) * seconds
	return min(max(offset, 0), seconds-time.Microsecond.Seconds())
}

func (a *arrivals) getTraceRow() traceRow { return a.trace[a.row%len(a.trace)] }

func (a *arrivals) packIntoBurst(at int64) int64 {
	shape := a.tenant.Group.Arrivals
	if shape.BurstWidth == 0 {
		return at
	}
	fraction := at % history.Second
	return at - fraction + shape.BurstOffset.Microseconds() + fraction*shape.BurstWidth.Microseconds()/history.Second
}

func (a *arrivals) drawGap() float64 {
	switch shape := &a.tenant.Group.Arrivals; shape.Process {
	case scenario.ProcessUniform, scenario.ProcessTrace:
		return 1
	case scenario.ProcessGamma:
		return drawGamma(a.random, 1/(shape.CV*shape.CV)) * shape.CV * shape.CV
	}
	return a.random.ExpFloat64()
}

// drawGamma draws from a gamma distribution of scale 1, by Marsaglia and Tsang's method.
func drawGamma(random *rand.Rand, shape float64) float64 {
	if shape < 1 {
		return drawGamma(random, shape+1) * math.Exp(-random.ExpFloat64()/shape)
	}
	d := shape - 1.0/3
	for {
		x := random.NormFloat64()
		v := 1 + x/math.Sqrt(9*d)
		v = v * v * v
		if v <= 0 {
			continue
		}
		// The first test implies the method's squeeze, exp(-e) < 1-squeeze, and mostly saves the logarithm.
		e, squeeze := random.ExpFloat64(), 0.0331*x*x*x*x
		if e*(1-squeeze) > squeeze || -e < x*x/2+d-d*v+d*math.Log(v) {
			return d * v
		}
	}
}
