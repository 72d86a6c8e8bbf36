package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

const minTokenRate = 30

// batchingLoad describes traffic for 8B servers. Each serves about capacityRPS of it.
type batchingLoad struct {
	size        sizeFunc
	capacityRPS float64
	deadline    time.Duration
}

var batchingLoads = map[string]batchingLoad{
	"long conversations": {func(random *rand.Rand) (uint32, uint32) {
		return drawLogNormal(random, 7000, 1.1, 120_000), drawLogNormal(random, 200, 1.2, 2000)
	}, 2, 5 * time.Second},
	"chats": {func(random *rand.Rand) (uint32, uint32) {
		return drawLogNormal(random, 1000, 0.7, 14_000), drawLogNormal(random, 150, 0.9, 1000)
	}, 12, 800 * time.Millisecond},
}

// newBatchingScenario has a contract that uses a third of the capacity, and floodFactor times the capacity in
// best-effort streams.
func newBatchingScenario(load batchingLoad, floodFactor float64) *scenario {
	s := newScenario(0, shortCommit)
	s.workers, s.slots, s.simulator.Batching.Profile = 16, 32, "8b-h100"
	s.measureFrom, s.runTime = 5*time.Second, 5*time.Second+toDuration(240/load.capacityRPS)
	capacityRPS := float64(s.workers) * load.capacityRPS
	s.addTenants(1, tenantSpec{floorRPS: uint32(capacityRPS / 2), rate: capacityRPS / 3, size: load.size, isStream: true})
	s.addTenants(1, tenantSpec{rate: floodFactor * capacityRPS, size: load.size, isStream: true})
	s.changeCatalog = func(built *catalog.Catalog) {
		for worker := range built.Workers.All() {
			worker.CapacityRPS = uint32(load.capacityRPS)
		}
		for index := range built.Plans[0].Contracts {
			contract := &built.Plans[0].Contracts[index]
			contract.Deadline, contract.MinOutputTokensPerSecond = load.deadline, minTokenRate
		}
	}
	return s
}

// streamResult describes the streams that have ended. The counts are of those that P7 covers.
type streamResult struct {
	covered, late, slow int
	firstTokenP99       time.Duration
	tokensPerSecond     float64 // of all tenants' completions, with their prompts
}

func measureStreams(c *cluster, deadline time.Duration) (result streamResult) {
	var firstTokens []time.Duration
	for _, r := range c.requests {
		outcome, isCompleted := &r.outcome, r.outcome.Cause == protocol.CodeNone
		if elapsed := r.closedAt.Sub(testStart); r.closed && isCompleted && elapsed >= c.measureFrom && elapsed < c.runTime {
			result.tokensPerSecond += float64(r.promptTokens+r.outputTokens) / (c.runTime - c.measureFrom).Seconds()
		}
		if !r.closed || !r.Conforming || r.tenant.id != 1 || r.healthyFirstToken > deadline*2/3 {
			continue
		}
		result.covered++
		firstToken := r.start.Add(outcome.FirstToken).Sub(r.Arrival)
		firstTokens = append(firstTokens, firstToken)
		if !isCompleted || firstToken > deadline {
			result.late++
		}
		if float64(r.outputTokens-1) < minTokenRate*(outcome.Execution-outcome.FirstToken).Seconds() {
			result.slow++
		}
	}
	result.firstTokenP99 = getQuantile(firstTokens, 0.99)
	return result
}

func TestBatchingServersKeepFirstTokensAndTokenRatesUnderAFlood(t *testing.T) {
	for name, load := range batchingLoads {
		for _, floodFactor := range []float64{0.3, 10} {
			t.Run(fmt.Sprint(name, ",flood=", floodFactor), func(t *testing.T) {
				t.Parallel()
				c := newBatchingScenario(load, floodFactor).run()
				result := measureStreams(c, load.deadline)
				t.Logf("%+v; best-effort %+v; %d rejections", result, c.tenantResults[1], c.rejections)
				assert.LessOrEqual(t, 1000*result.late, result.covered, "P7")
				assert.LessOrEqual(t, 100*result.slow, result.covered, "P10")
				if floodFactor > 1 {
					unprotected := newBatchingScenario(load, floodFactor)
					unprotected.tenants[0].floorRPS = 0
					expected := measureStreams(unprotected.run(), load.deadline).tokensPerSecond
					t.Logf("%.0f tokens/s without a contract", expected)
					assert.Greater(t, result.tokensPerSecond, 0.9*expected)
				}
			})
		}
	}
}

// Best-effort streams and other prompts lengthen every step of a unary request.
func TestUnaryRequestsOnBatchingServersMeetTheirDeadlines(t *testing.T) {
	load := batchingLoads["chats"]
	load.deadline = 3 * time.Second
	s := newBatchingScenario(load, 10)
	s.tenants[0].isStream = false
	covered, late := countLateUnaryRequests(s.run(), load.deadline)
	require.Greater(t, covered, 1000)
	assert.LessOrEqual(t, 1000*late, covered, "late unary requests")
}

// Each step also reads the contexts of the streams that were running before the unary request.
func TestUnaryRequestsBesideLongContextsMeetTheirDeadlines(t *testing.T) {
	knownbug.ExpectFailure(t, "late unary requests", func(t *testing.T) {
		load := batchingLoads["long conversations"]
		s := newBatchingScenario(load, 10)
		s.addTenants(1, tenantSpec{floorRPS: 2, rate: 1, size: load.size})
		covered, late := countLateUnaryRequests(s.run(), load.deadline)
		assert.LessOrEqual(t, 1000*late, covered, "late unary requests")
	})
}

func countLateUnaryRequests(c *cluster, deadline time.Duration) (covered, late int) {
	for _, r := range c.requests {
		if r.Conforming && !r.Features.Stream && r.closed && r.healthyService <= deadline*2/3 {
			covered++
			if r.closedAt.Sub(r.Arrival) > deadline {
				late++
			}
		}
	}
	return covered, late
}
