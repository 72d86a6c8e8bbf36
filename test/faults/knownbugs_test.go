package faults

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/tools/checker"
)

// idleCores is the condition of a run whose late requests must have no other cause than its scenario.
const idleCores = "on 4 idle cores"

// assertNoPromiseFails runs the scenario at path, which is relative to the repository, and checks latency too.
func assertNoPromiseFails(path string) func(*testing.T) {
	return func(t *testing.T) {
		runBench(t, filepath.Join("..", "..", path)).assertNoFailedPromise()
	}
}

func TestStarvedGatewayDelaysNoContract(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, idleCores, assertNoPromiseFails("test/faults/testdata/starved-gateway.yaml"))
}

func TestSimultaneousBurstsOnARealClusterMeetTheirDeadlines(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on a machine with up to 20% steal",
		assertNoPromiseFails("test/faults/testdata/simultaneous-bursts.yaml"))
}

func TestGatewayThatIsStarvedForSixSecondsKeepsItsFloors(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "in 1 of 3 runs on 5 cores", func(t *testing.T) {
		run := runBench(t, filepath.Join("testdata", "starved-gateway.yaml"))
		index := slices.IndexFunc(run.Promises, func(result checker.PromiseResult) bool { return result.ID == "P1" })
		assert.Equal(t, checker.VerdictPass, run.Promises[index].Verdict, "P1")
	})
}

// The share is below the 25% at which the floors are missed without the flood too.
func TestFloodMissesNoFloorOnASlowShardWithSteal(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "in 1 of 3 runs on 5 cores, with CAP_SYS_NICE", func(t *testing.T) {
		run := executeBench(t, filepath.Join("testdata", "contract-flood.yaml"),
			"go", "run", "../../benchmarks/cpusteal", "--share", "0.2", "--max-slice", "40ms")
		run.assertValid()
		run.assertOnlyThesePromisesMayFail("P7")
	})
}

func TestFloodOnSaturatedCoresDelaysNoContract(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on 2 cores", assertNoPromiseFails("scenarios/faults/saturated-machine.yaml"))
}

func TestFloodThroughHAProxyMissesNoFloor(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on 10 busy cores", assertNoPromiseFails("scenarios/balancer/flood.yaml"))
}

func TestFullAcceptQueueDelaysNoOtherRequest(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "with net.core.somaxconn at 128",
		assertNoPromiseFails("scenarios/faults/gateway-resumes.yaml"))
}

func TestPeakKeepsEveryPromise(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on 32 cores with 20% steal", assertNoPromiseFails("scenarios/corvane.yaml"))
}

func TestSixHundredFortyGatewaysKeepEveryPromise(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "on 32 idle cores", assertNoPromiseFails("scenarios/shards/tenfold-nodes.yaml"))
}

func TestReturningZoneMissesNoFloorOnSaturatedCores(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "in 2 of 3 runs on 3 cores", func(t *testing.T) {
		runBench(t, filepath.Join("testdata", "zone-returns.yaml")).assertOnlyThesePromisesMayFail("P7")
	})
}

func TestLeaderPausesDelayNoRequestWithSteal(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "in 2 of 3 runs on 3 cores, with CAP_SYS_NICE", func(t *testing.T) {
		executeBench(t, filepath.Join("..", "..", "scenarios", "faults", "leader-pauses.yaml"),
			"go", "run", "../../benchmarks/cpusteal", "--share", "0.25", "--max-slice", "60ms").assertNoFailedPromise()
	})
}

func TestSlowdownOfWorkersDelaysNoRequest(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "in 1 of 30 runs", assertNoPromiseFails("scenarios/latency/slow-workers.yaml"))
}
