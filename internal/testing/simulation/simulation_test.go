package simulation_test

import (
	"flag"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/simulation"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "the first seed of TestSeeds and TestMoves")
	seedCount     = flag.Uint64("seeds", 300, "the count of seeds of TestSeeds and TestMoves")
	trace         = flag.Bool("trace", false, "print the faults and messages of TestSeeds; use it with -seeds 1")
	isStress      = flag.Bool("stress", false, "make TestSeeds run a minute of five guard faults a second, without load")
	largeRate     = flag.Int("large-rate", 0, "the requests per second of TestLargeCluster, which 0 skips")
	largeMode     = flag.Uint("large-mode", 0, "the simulation.Mode of TestLargeCluster, whose seed is -first-seed")
	largeSubsets  = flag.Int("large-subsets", 0, "the Scenario.SubsetShardCount of TestLargeCluster")
	largeDuration = flag.Duration("large-duration", 3*time.Second, "the Scenario.Duration of TestLargeCluster")
)

// runSeeds runs the scenarios of the selected seeds, and returns the sums of their results.
func runSeeds(t *testing.T, drawScenario func(seed uint64) simulation.Scenario) simulation.Result {
	t.Helper()
	return runSeedCount(t, *seedCount, drawScenario)
}

func runSeedCount(t *testing.T, count uint64, drawScenario func(uint64) simulation.Scenario) (total simulation.Result) {
	t.Helper()
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // The live heap is a few megabytes for each core.
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		group.Go(func() error {
			scenario := drawScenario(seed)
			if *trace {
				t.Logf("%+v", scenario)
				scenario.Log = os.Stdout
			}
			result := simulation.Run(scenario)
			if result.Violation != nil {
				t.Errorf("seed %d: %v", seed, result.Violation)
			}
			mutex.Lock()
			defer mutex.Unlock()
			addResult(&total, &result)
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d seeds: %+v", count, total)
	return total
}

func TestSeeds(t *testing.T) {
	drawScenario := simulation.DrawScenario
	if *isStress {
		drawScenario = simulation.DrawStressScenario
	}
	total := runSeeds(t, drawScenario)
	if *seedCount < 100 || *isStress {
		return
	}
	// A simulation that stops reaching these paths proves nothing about them.
	assert.Positive(t, total.SnapshotInstalls)
	assert.Positive(t, total.PartialSteps)
	assert.Positive(t, total.MutedPings)
	assert.Positive(t, total.SchedulerPanics)
	assert.Positive(t, total.LargeResponses)
	assert.Greater(t, total.FloorAttempts, total.Requests/10)
	for cause := protocol.CodeOverloaded; cause <= protocol.CodeRequestIDExpired; cause++ {
		assert.Positive(t, total.Refusals[cause], "refusals with %s", cause)
	}
	for cause := protocol.CodeCancelled; cause <= protocol.CodeInvalidOutput; cause++ {
		assert.Positive(t, total.Outcomes[cause], "outcomes with %s", cause)
	}
	for _, cause := range []protocol.Code{protocol.CodeCancelled, protocol.CodeWorkerLost, protocol.CodeGatewayLost} {
		assert.Positive(t, total.Credits[cause], "credits with %s", cause)
	}
}

func TestCompletionsThatWaitForAResultStore(t *testing.T) {
	runSeeds(t, func(seed uint64) simulation.Scenario {
		drawn := simulation.DrawScenario(seed)
		drawn.HasResultStore = true
		return drawn
	})
}

func TestSchedulingThatOverlapsEveryStep(t *testing.T) {
	runSeeds(t, func(seed uint64) simulation.Scenario {
		draws := []func(uint64) simulation.Scenario{
			simulation.DrawScenario, simulation.DrawLimitScenario, simulation.DrawTokenScenario,
		}
		drawn := draws[seed%uint64(len(draws))](seed)
		drawn.OverlapItems = 1
		return drawn
	})
}

// runLargeSeeds is runSeeds for scenarios that cost as much as 40 small ones.
func runLargeSeeds(t *testing.T, drawScenario func(seed uint64) simulation.Scenario) simulation.Result {
	t.Helper()
	return runSeedCount(t, (*seedCount+39)/40, drawScenario)
}

func TestZoneLossWithManyCellsMissesNoFloor(t *testing.T) {
	total := runLargeSeeds(t, func(seed uint64) simulation.Scenario {
		return simulation.DrawZoneLossScenario(seed, 300*time.Millisecond)
	})
	assert.Greater(t, total.FloorAttempts, total.Requests/3)
}

func TestLeaderThatOnlyItsReplicasReachMissesNoFloor(t *testing.T) {
	total := runLargeSeeds(t, simulation.DrawRelayPartitionScenario)
	assert.Greater(t, total.FloorAttempts, total.Requests/3)
}

func TestWorkerWithAnyRouteToControlKeepsItsLease(t *testing.T) {
	runLargeSeeds(t, simulation.DrawRouteFaultScenario)
}

func TestStepOfClusterTimeUnderLoad(t *testing.T) {
	runSeeds(t, simulation.DrawClockStepScenario)
}

func TestRetryOfAnAliasRunsAndIsBilledAsTheModelOfItsTicket(t *testing.T) {
	runSeeds(t, simulation.DrawAliasScenario)
}

func TestTokenBalancesThroughFailoversAndMoves(t *testing.T) {
	total := runSeeds(t, simulation.DrawTokenScenario)
	if *seedCount >= 100 {
		assert.Greater(t, total.ExactTokenDecisions, total.Requests/10)
		assert.Greater(t, total.Moves, int(*seedCount))
	}
}

func TestLimitsAreExactAndUndercutNoFloor(t *testing.T) {
	total := runSeeds(t, simulation.DrawLimitScenario)
	if *seedCount >= 100 {
		assert.Greater(t, total.Refusals[protocol.CodeRateLimited], total.Requests/20)
	}
}

func TestMoves(t *testing.T) {
	total := runSeeds(t, simulation.DrawMoveScenario)
	if *seedCount >= 100 {
		assert.Greater(t, total.Moves, int(*seedCount))
		assert.Greater(t, total.Redirects, total.Requests/10)
		assert.Greater(t, total.ReplicaRedirects, int(*seedCount))
	}
}

func TestLongGatewayOutageDeliversOrCreditsEachResult(t *testing.T) {
	total := runSeeds(t, simulation.DrawGatewayOutageScenario)
	if *seedCount >= 100 {
		assert.Positive(t, total.Credits[protocol.CodeGatewayLost])
	}
}

func TestResultThatOneGatewayCannotReadIsDeliveredOrCredited(t *testing.T) {
	total := runSeeds(t, simulation.DrawReadFaultScenario)
	if *seedCount >= 100 {
		assert.Positive(t, total.Credits[protocol.CodeWorkerLost])
	}
}

func TestEveryCompletionEndsInOneJustifiedSettlement(t *testing.T) {
	total := runSeedCount(t, max(*seedCount/3, 1), simulation.DrawSettlementScenario)
	if *seedCount >= 300 {
		for _, cause := range []protocol.Code{protocol.CodeCancelled, protocol.CodeWorkerLost, protocol.CodeGatewayLost} {
			assert.Positive(t, total.Credits[cause], "credits with %s", cause)
		}
	}
}

func TestPartitionOfAShardFromTheControlLeaderMissesNoFloor(t *testing.T) {
	total := runSeeds(t, simulation.DrawControlPartitionScenario)
	assert.Greater(t, total.FloorAttempts, total.Requests/10)
}

func TestShardThatNeedsAControlSnapshotThroughARelayMissesNoFloor(t *testing.T) {
	for seed := range uint64(20) {
		scenario := simulation.DrawControlPartitionScenario(seed)
		scenario.SegmentBytes = 256 // A lag of a few entries then needs a snapshot.
		if violation := simulation.Run(scenario).Violation; violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}

func addResult(total, added *simulation.Result) {
	total.Moves += added.Moves
	total.ExactTokenDecisions += added.ExactTokenDecisions
	total.Redirects += added.Redirects
	total.ReplicaRedirects += added.ReplicaRedirects
	total.Simulated += added.Simulated
	total.Faults += added.Faults
	total.Elections += added.Elections
	total.SnapshotInstalls += added.SnapshotInstalls
	total.PartialSteps += added.PartialSteps
	total.MutedPings += added.MutedPings
	total.LargeResponses += added.LargeResponses
	total.SchedulerPanics += added.SchedulerPanics
	total.Requests += added.Requests
	total.Executions += added.Executions
	total.FloorAttempts += added.FloorAttempts
	for cause := range total.Outcomes {
		total.Refusals[cause] += added.Refusals[cause]
		total.Outcomes[cause] += added.Outcomes[cause]
		total.Credits[cause] += added.Credits[cause]
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	t.Parallel()
	hashes := map[uint64]bool{}
	for seed := range uint64(10) {
		first := simulation.Run(simulation.DrawScenario(seed))
		assert.Equal(t, first, simulation.Run(simulation.DrawScenario(seed)), "seed %d", seed)
		hashes[first.TraceHash] = true
	}
	assert.Len(t, hashes, 10)
}

func TestInjectedBugsAreFound(t *testing.T) {
	const maxSeedCount = 1000
	for name, injected := range map[string]struct {
		bug      simulation.Bug
		expected simulation.Promise
	}{
		"acknowledge before sync":               {simulation.AcknowledgeBeforeSync, simulation.P6},
		"no fence":                              {simulation.NoFence, simulation.P5},
		"trust the label":                       {simulation.TrustLabel, simulation.P1},
		"keep an expired worker lease":          {simulation.KeepExpiredWorkerLease, simulation.P3},
		"keep an expired reservation lease":     {simulation.KeepExpiredReservationLease, simulation.P3},
		"reply on the last accepted connection": {simulation.ReplyOnLastAccepted, simulation.Liveness},
		"drop the counts of a redirect":         {simulation.DropRedirectCounts, simulation.P3},
		"drop the balance of a redirect":        {simulation.DropHandover, simulation.P3},
		"seal without request IDs":              {simulation.SealWithoutRequestIDs, simulation.P5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			drawScenario := simulation.DrawScenario
			switch injected.bug {
			case simulation.DropRedirectCounts, simulation.SealWithoutRequestIDs:
				drawScenario = simulation.DrawMoveScenario
			case simulation.DropHandover:
				drawScenario = simulation.DrawTokenScenario
			default:
			}
			for seed := range uint64(maxSeedCount) {
				scenario := drawScenario(seed)
				scenario.Bug = injected.bug
				if violation := simulation.Run(scenario).Violation; violation != nil && violation.Promise == injected.expected {
					t.Logf("seed %d: %v", seed, violation)
					require.Nil(t, simulation.Run(drawScenario(seed)).Violation, "seed %d without the bug", seed)
					return
				}
			}
			t.Fatalf("none of %d seeds violates %s", maxSeedCount, injected.expected)
		})
	}
}

func TestProductDoesNotImportSimulation(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../../cmd/floorguard").Output()
	require.NoError(t, err)
	assert.Contains(t, string(output), "internal/guard/shard\n")
	assert.NotContains(t, string(output), "internal/testing/simulation")
}

func TestLargeCluster(t *testing.T) {
	if *largeRate == 0 {
		t.Skip("needs -large-rate, minutes and several gigabytes")
	}
	scenario := simulation.NewLargeScenario(*largeRate)
	scenario.Seed = *firstSeed
	scenario.Mode = simulation.Mode(*largeMode)
	scenario.SubsetShardCount = *largeSubsets
	scenario.Duration = *largeDuration
	result := simulation.Run(scenario)
	require.Nil(t, result.Violation)
	t.Logf(
		"%d requests, %d executions, refusals %v, outcomes %v",
		result.Requests,
		result.Executions,
		result.Refusals,
		result.Outcomes,
	)
	if latencies := result.AddedLatencies; len(latencies) > 0 {
		t.Logf("%d faults, %d elections; added p50 %v, p99 %v", result.Faults, result.Elections,
			latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	}
	seconds := uint64(scenario.Duration.Seconds())
	for role, name := range []string{"guard", "gateway", "worker"} {
		describe := func(getValue func(simulation.Traffic) uint64) [2]uint64 {
			var values []uint64
			for _, traffic := range result.Traffic[role] {
				values = append(values, getValue(traffic))
			}
			slices.Sort(values)
			return [2]uint64{values[len(values)/2], values[len(values)-1]}
		}
		t.Logf("%s, median and maximum: frames/s %v, packets/s %v, bytes/s %v, connections %v", name,
			describe(func(traffic simulation.Traffic) uint64 { return traffic.Frames / seconds }),
			describe(func(traffic simulation.Traffic) uint64 { return traffic.Packets / seconds }),
			describe(func(traffic simulation.Traffic) uint64 { return traffic.Bytes / seconds }),
			describe(func(traffic simulation.Traffic) uint64 { return traffic.Connections }))
	}
}
