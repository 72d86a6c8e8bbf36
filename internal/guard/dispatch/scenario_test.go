package dispatch

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/virtualcluster"
	"github.com/floorguard/floorguard/internal/tools/quantile"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

const (
	testModel                  = virtualcluster.Model
	testStart                  = virtualcluster.StartTime
	testDeadline               = 300 * time.Millisecond
	neverCancels time.Duration = -1
	// Each worker declares 80 ms for a request; the simulator needs about 72 ms for 16 tokens.
	testSlots       = 8
	testCapacityRPS = 100
	testServiceTime = 70 * time.Millisecond
)

var (
	seedFlag   = flag.Uint64("seed", 1, "seed of the simulated scenarios")
	shardsFlag = flag.Int(
		"shards",
		1,
		"spread the tenants of one-shard scenarios over this many shards; only the checks of P7 then apply",
	)
)

// sizeFunc draws a request's prompt and output tokens.
type sizeFunc func(*rand.Rand) (prompt, output uint32)

func drawLogNormal(random *rand.Rand, median, sigma, limit float64) uint32 {
	return uint32(min(max(math.Round(median*math.Exp(sigma*random.NormFloat64())), 1), limit))
}

// drawInteractiveSize has a mean of about 72 ms.
func drawInteractiveSize(random *rand.Rand) (prompt, output uint32) {
	return drawLogNormal(random, 56, 0.5, 512), drawLogNormal(random, 15, 0.35, 40)
}

// drawHeavyTailedSize has a median of about 60 ms and a mean of about 140 ms; 1 in 500 needs 2 to 20 s.
func drawHeavyTailedSize(random *rand.Rand) (prompt, output uint32) {
	if random.IntN(500) == 0 {
		return 64, drawLogNormal(random, 1500, 0.6, 5000)
	}
	return drawLogNormal(random, 64, 1.2, 8192), drawLogNormal(random, 12, 1.2, 2000)
}

func newFixedSize(execution time.Duration) sizeFunc {
	return func(*rand.Rand) (uint32, uint32) {
		return 64, uint32((float64(execution)/float64(testServiceTime) - 0.1) / 0.9 * 16)
	}
}

// tenantSpec is one tenant's contract and offered load.
type tenantSpec struct {
	floorRPS, weight uint32
	shard            protocol.ShardID
	// deadline, unless 0, replaces that of the scenario for the scheduler.
	deadline time.Duration
	// rate is the Poisson arrival rate, from start until stop (0: the end).
	rate        float64
	start, stop time.Duration
	// modulate, if set, scales rate by a factor in [0, 1].
	modulate func(elapsed time.Duration) float64
	// burstSize requests arrive within 1 ms at the start of every second.
	burstSize int
	size      sizeFunc
	// drawTurn, if set, replaces size.
	drawTurn       func(*rand.Rand) turn
	omitsMaxTokens bool
	isStream       bool
	// statedTokens, unless 0, is the MaxTokens that every request states, whatever it generates.
	statedTokens uint32
	// statedPromptTokens, unless 0, is the prompt size that the scheduler sees, as for a request with an image.
	statedPromptTokens uint32
	// failsOnServer turns each completion into a model server's error.
	failsOnServer bool
	// duplicateCount hedged duplicates follow each request.
	duplicateCount int
	// sequences, if above 1, is the n of every request.
	sequences uint32
	// cancelAfter, unless 0, is when the client cancels a request.
	cancelAfter time.Duration
}

// scenario describes a cluster, its load and its faults.
type scenario struct {
	seed                        uint64
	workers, shards             int
	gateways                    int
	workersPerAddress           int
	slots                       int // of each worker
	declaredRPS                 int // of each worker; 0 for a rate in proportion to slots
	cancelDelay                 func(workerIndex int) time.Duration
	unaryTokenTime, commitDelay time.Duration
	deadline                    time.Duration // of every contract
	simulator                   simulator.Config
	tenants                     []tenantSpec
	newLearner                  func(*cluster) learner
	actions                     []action
	omitsPrefixHashes           bool
	// changeCatalog, unless nil, adjusts the first catalog.
	changeCatalog        func(*catalog.Catalog)
	measureFrom, runTime time.Duration
}

type action struct {
	at    time.Duration
	apply func(*cluster)
}

// newScenario returns 32 workers with 3,200 requests/s of capacity, and no tenants.
func newScenario(cancelDelay, commitDelay time.Duration) *scenario {
	config := simulator.NewDefaultConfig()
	config.ServiceTime = testServiceTime
	return &scenario{
		seed:              *seedFlag,
		workers:           32,
		shards:            1,
		gateways:          4,
		workersPerAddress: 1,
		slots:             testSlots,
		commitDelay:       commitDelay,
		deadline:          testDeadline,
		simulator:         config,
		cancelDelay:       func(int) time.Duration { return cancelDelay },
		measureFrom:       2 * time.Second,
		runTime:           10 * time.Second,
	}
}

func (s *scenario) getCapacityRPS() float64 {
	return float64(cmp.Or(s.workers*s.declaredRPS, s.workers*s.slots*testCapacityRPS/testSlots))
}

// addContracts adds four uneven contracts that sum to fraction of the capacity and offer their floors from start.
func (s *scenario) addContracts(fraction float64, start time.Duration) {
	for _, part := range []float64{0.55, 0.3, 0.13, 0.02} {
		floor := math.Floor(s.getCapacityRPS() * fraction * part)
		s.tenants = append(
			s.tenants,
			tenantSpec{floorRPS: uint32(floor), rate: floor, start: start, size: drawInteractiveSize},
		)
	}
}

// addTenants adds count copies of spec and returns the index of the first.
func (s *scenario) addTenants(count int, spec tenantSpec) int {
	s.tenants = append(s.tenants, slices.Repeat([]tenantSpec{spec}, count)...)
	return len(s.tenants) - count
}

func getWorkerName(index int) string { return fmt.Sprintf("worker-%d", index+1) }

// setWorkerFault injects fault into the workers with an index below count.
func (s *scenario) setWorkerFault(at time.Duration, count int, fault simulator.Fault) {
	s.actions = append(s.actions, action{at, func(c *cluster) {
		for index := range count {
			if err := c.Simulator.SetFault(c.Now, getWorkerName(index), fault); err != nil {
				panic(err)
			}
		}
	}})
}

// stallLog commits no assignment for duration.
func (s *scenario) stallLog(at, duration time.Duration) {
	s.actions = append(s.actions, action{at, func(c *cluster) { c.logStalledUntil = c.Now.Add(duration) }})
}

func (s *scenario) buildCatalog() *catalog.Catalog {
	workers := make([]protocol.Registration, s.workers)
	for index := range workers {
		workers[index] = protocol.Registration{
			Name:           getWorkerName(index),
			Address:        getWorkerName(index / s.workersPerAddress),
			Slots:          uint32(s.slots),
			CapacityRPS:    uint32(cmp.Or(s.declaredRPS, s.slots*testCapacityRPS/testSlots)),
			CancelDelay:    s.cancelDelay(index),
			UnaryTokenTime: s.unaryTokenTime,
		}
	}
	tenants := make([]virtualcluster.Tenant, len(s.tenants))
	for index, spec := range s.tenants {
		tenants[index] = virtualcluster.Tenant{Name: fmt.Sprint(index + 1), Shard: spec.shard, Weight: spec.weight,
			FloorRPS: spec.floorRPS, Deadline: cmp.Or(spec.deadline, s.deadline)}
	}
	built := virtualcluster.BuildCatalog("sim", s.shards, workers, tenants)
	if s.changeCatalog != nil {
		s.changeCatalog(built)
	}
	return built
}

// tenantResult counts the requests that arrived after scenario.measureFrom.
type tenantResult struct {
	offered, refused, shed, completed, preempted, timedOut, open int
	// covered counts the conforming requests that P7 covers; late those that missed the deadline or failed.
	covered, late int
	// usefulTime is the slot time of completions within the measured interval.
	usefulTime time.Duration
}

func (r *tenantResult) getOnTimeShare() float64 { return 1 - float64(r.late)/float64(r.covered) }

func (r *tenantResult) getCompletedShare() float64 { return float64(r.completed) / float64(r.offered) }

type result struct {
	tenantResults []tenantResult
	// useful and wasted are the fractions of all slot time spent on completions and on cancelled jobs.
	useful, wasted   float64
	latencies        []time.Duration // of completions
	addedLatencies   []time.Duration // latency minus execution time, of covered completions
	overrides        [protocol.OverrideCount]int
	rejections       int
	maxRunning       int           // on one worker, by the simulator's records
	maxTimeoutAge    time.Duration // of the requests that had a worker, and then failed with CodeTimeout
	maxQueued        int           // in one scheduler
	modeSwitches     []modeSwitch
	workersByGateway []map[protocol.WorkerID]bool
}

type modeSwitch struct {
	at     time.Duration
	reason string // empty when the learner returns
}

func getQuantile(samples []time.Duration, fraction float64) time.Duration {
	slices.Sort(samples)
	return quantile.Get(samples, fraction).Round(100 * time.Microsecond)
}

// sumTenants adds the results of the tenants in [from, to).
func (r *result) sumTenants(from, to int) (sum tenantResult) {
	for _, t := range r.tenantResults[from:to] {
		sum = tenantResult{
			sum.offered + t.offered,
			sum.refused + t.refused,
			sum.shed + t.shed,
			sum.completed + t.completed,
			sum.preempted + t.preempted,
			sum.timedOut + t.timedOut,
			sum.open + t.open,
			sum.covered + t.covered,
			sum.late + t.late,
			sum.usefulTime + t.usefulTime,
		}
	}
	return sum
}

func (r *result) String() string {
	sum := r.sumTenants(0, len(r.tenantResults))
	return fmt.Sprintf(
		"late %d/%d useful %.3f wasted %.4f offered %d refused %d shed %d preempted %d timeouts %d rejections %d max queued %d p50 %s p99 %s added p99 %s modes %v",
		sum.late,
		sum.covered,
		r.useful,
		r.wasted,
		sum.offered,
		sum.refused,
		sum.shed,
		sum.preempted,
		sum.timedOut,
		r.rejections,
		r.maxQueued,
		getQuantile(r.latencies, 0.5),
		getQuantile(r.latencies, 0.99),
		getQuantile(r.addedLatencies, 0.99),
		r.modeSwitches,
	)
}
