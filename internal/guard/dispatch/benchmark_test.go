package dispatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/virtualcluster"
)

// loadLoop keeps a fixed count of jobs open on a large cluster, in virtual time.
type loadLoop struct {
	scheduler                  *Scheduler
	random                     *rand.Rand
	now                        protocol.Time
	elapsed                    time.Duration
	step                       time.Duration
	jobs                       []Job
	cursor                     int
	workerCount, contractCount int
	hasProposals               bool
	nextTick                   protocol.Time
}

const (
	loopTenantCount = 4000
	loopExecution   = 77 * time.Millisecond
)

func newLoadLoop(workerCount, contractCount int, load float64, hasProposals bool) *loadLoop {
	s := newScenario(fastCancel, shortCommit)
	s.workers = workerCount
	s.addTenants(contractCount, tenantSpec{floorRPS: uint32(s.getCapacityRPS() / 2 / float64(contractCount))})
	s.addTenants(loopTenantCount-contractCount, tenantSpec{})
	l := &loadLoop{scheduler: New(Config{}), random: rand.New(rand.NewPCG(1, 0)), now: testStart, workerCount: workerCount,
		contractCount: contractCount, hasProposals: hasProposals, jobs: make([]Job, int(load*float64(workerCount*testSlots)))}
	l.step = (loopExecution + shortCommit) / time.Duration(len(l.jobs))
	l.scheduler.SetCatalog(l.now, s.buildCatalog())
	for range 10 * len(l.jobs) {
		l.replaceJob()
	}
	return l
}

// replaceJob finishes the oldest job and submits a new one.
func (l *loadLoop) replaceJob() {
	s := l.scheduler
	job := &l.jobs[l.cursor]
	draw := l.random.Uint64()
	l.cursor, l.elapsed = (l.cursor+1)%len(l.jobs), l.elapsed+l.step
	l.now = testStart.Add(l.elapsed)
	s.Finish(l.now, job, &protocol.Outcome{CompletionTokens: 16, Execution: loopExecution})
	for queued := job; queued != nil; {
		queued, _ = s.Next(l.now)
	}
	*job = Job{Gateway: protocol.Incarnation(draw >> 58), Arrival: l.now, Features: protocol.Features{Model: testModel,
		Tenant: protocol.TenantID(1 + l.contractCount + int(draw>>8)%(loopTenantCount-l.contractCount)),
		Size:   protocol.RequestSize{PromptTokens: 64, MaxTokens: 16}}}
	if draw&3 == 0 {
		job.Features.Tenant = job.Features.Tenant%protocol.TenantID(l.contractCount) + 1
		job.Class = protocol.Assured
		job.Conforming = true
	}
	if l.hasProposals {
		job.Proposal = protocol.Proposal{Present: true, Admit: true, Class: job.Class, Median: loopExecution}
		for rank := range job.Proposal.Workers {
			job.Proposal.Workers[rank] = protocol.WorkerID(1 + uint32(draw>>(10*rank))%uint32(l.workerCount))
		}
	}
	s.Submit(l.now, job)
	if l.now >= l.nextTick {
		l.nextTick = l.now.Add(virtualcluster.TickInterval)
		s.Tick(l.now)
	}
	if l.cursor%256 == 0 {
		s.TakeFeed(l.now)
	}
}

func TestJobsDoNotAllocate(t *testing.T) {
	l := newLoadLoop(2000, 400, 1.2, true)
	const jobCount = 10000
	allocations := testing.AllocsPerRun(5, func() {
		for range jobCount {
			l.replaceJob()
		}
	})
	assert.Less(t, allocations, 0.02*jobCount, "only each feed's lists are allocated")
}

// BenchmarkSubmitAndFinish includes each job's part of Next, Tick and TakeFeed.
func BenchmarkSubmitAndFinish(b *testing.B) {
	// With 400 contracts on 2,000 workers, every assured job needs spreading.
	for _, size := range []struct{ workers, contracts int }{{2000, 40}, {2000, 400}, {20000, 400}} {
		for _, load := range []float64{0.7, 1.2} {
			for _, hasProposals := range []bool{false, true} {
				b.Run(fmt.Sprintf("%+v/load=%v/proposals=%v", size, load, hasProposals), func(b *testing.B) {
					l := newLoadLoop(size.workers, size.contracts, load, hasProposals)
					b.ReportAllocs()
					for b.Loop() {
						l.replaceJob()
					}
				})
			}
		}
	}
}

// newBurstyRate returns a rate factor that alternates between 1 and low, with a random period and phase.
func newBurstyRate(random *rand.Rand, low float64) func(time.Duration) float64 {
	period, phase := 4+12*random.Float64(), random.Float64()
	return func(elapsed time.Duration) float64 {
		if math.Mod(elapsed.Seconds()/period+phase, 1) < 0.5 {
			return 1
		}
		return low
	}
}

// newTraceScenario has floors of half the capacity that alternate between full use
// and a tenth, and Zipf best-effort tenants with bursts, heavy tails and one batch tenant.
func newTraceScenario(seed uint64, cancelDelay, commitDelay time.Duration) *scenario {
	s, random := newScenario(cancelDelay, commitDelay), rand.New(rand.NewPCG(seed, 99))
	s.seed = seed
	s.measureFrom = 5 * time.Second
	s.runTime = 65 * time.Second
	s.addContracts(0.5, 0)
	for index := range s.tenants {
		s.tenants[index].modulate = newBurstyRate(random, 0.1)
	}
	for rank := range 30 {
		s.addTenants(
			1,
			tenantSpec{rate: 500 / float64(rank+1), size: drawHeavyTailedSize, modulate: newBurstyRate(random, 0.2)},
		)
	}
	s.addTenants(1, tenantSpec{rate: 100, size: newFixedSize(8 * time.Second)})
	return s
}

// reportRuns reports the means of three seeds, and the worst contract of any.
func reportRuns(b *testing.B, newRun func(seed uint64) *scenario) {
	const firstSeed, seedCount = 101, 3 // the tests, on which the constants were tuned, use seed 1
	metrics := map[string]float64{"ns/op": 0, "worst-on-time-%": 100}
	for seed := range uint64(seedCount) {
		c := newRun(firstSeed + seed).run()
		for _, tenant := range c.tenantResults[:contractCount] {
			metrics["worst-on-time-%"] = min(metrics["worst-on-time-%"], 100*tenant.getOnTimeShare())
		}
		sum := c.sumTenants(0, len(c.tenants))
		for unit, value := range map[string]float64{"useful-%": 100 * c.useful, "wasted-%": 100 * c.wasted, "preempted": float64(sum.preempted),
			"late": float64(sum.late), "covered": float64(sum.covered),
			"added-p99-ms": 1000 * getQuantile(c.addedLatencies, 0.99).Seconds(), "p50-ms": 1000 * getQuantile(c.latencies, 0.5).Seconds(),
			"p99-ms": 1000 * getQuantile(c.latencies, 0.99).Seconds()} {
			metrics[unit] += value / seedCount
		}
	}
	for unit, value := range metrics {
		b.ReportMetric(value, unit)
	}
}

// BenchmarkLending runs the trace scenario in virtual time. Run it with -benchtime=1x.
func BenchmarkLending(b *testing.B) {
	for _, commitDelay := range []time.Duration{shortCommit, longCommit} {
		for _, cancelDelay := range []time.Duration{fastCancel, neverCancels} {
			b.Run(fmt.Sprintf("commit=%s/cancel=%s", commitDelay, cancelDelay), func(b *testing.B) {
				reportRuns(b, func(seed uint64) *scenario { return newTraceScenario(seed, cancelDelay, commitDelay) })
			})
		}
	}
}

// BenchmarkLearner compares the baseline policy with the guarded learner on
// unequal workers at 60% load, in virtual time. Run it with -benchtime=1x.
func BenchmarkLearner(b *testing.B) {
	for _, spread := range []float64{0.3, 0.6} {
		for _, text := range []string{"hang", "none", "slowest"} {
			b.Run(fmt.Sprintf("spread=%v/fault=%s", spread, text), func(b *testing.B) {
				reportRuns(b, func(seed uint64) *scenario {
					s := newScenario(fastCancel, shortCommit)
					s.seed, s.measureFrom, s.runTime, s.newLearner = seed, 5*time.Second, 25*time.Second, newRealLearner(text)
					s.simulator.WorkerSpread, s.simulator.PhaseSpread = spread, spread/2
					s.addContracts(0.25, 0)
					s.addTenants(10, tenantSpec{rate: 60, size: drawHeavyTailedSize})
					return s
				})
			})
		}
	}
}

func TestWorkerFillsWholeCacheLines(t *testing.T) {
	const cacheLineBytes = 64
	var w worker
	assert.Zero(t, unsafe.Sizeof(w)%cacheLineBytes)
	assert.LessOrEqual(t, unsafe.Offsetof(w.timers), uintptr(3*cacheLineBytes))
}
