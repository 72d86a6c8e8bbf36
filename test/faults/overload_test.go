package faults

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/tools/checker"
)

// assertOnlyThesePromisesMayFail is assertNoFailedPromise with exceptions.
func (r *scenarioRun) assertOnlyThesePromisesMayFail(ids ...string) {
	for _, promise := range r.Promises {
		if promise.Verdict == checker.VerdictFail {
			assert.Contains(r.t, ids, promise.ID, "%+v; answers: %v", promise.Violations, r.Answers)
		}
	}
}

// The pauses of the guards alone break P7. The scenario's 20% of their time suffices for the floors only if the host
// takes none of it: with steal, the floors alone are missed too. The next test applies on any host.
func TestFloodAboveAFloorMissesNoFloorOnASlowShard(t *testing.T) {
	const maxPeakSteal = 0.05
	run := executeBench(t, filepath.Join("testdata", "contract-flood.yaml"))
	if steal := run.Phases[0].Roles["guard"].Steal; steal != nil && steal.Peak > maxPeakSteal {
		run.assertOnlyThesePromisesMayFail("P1", "P7")
		t.Skipf("P1 is not tested: the peak steal was %.2f, above %.2f", steal.Peak, maxPeakSteal)
	}
	run.assertValid()
	run.assertOnlyThesePromisesMayFail("P7")
}

func TestFloodAboveAFloorBuildsNoBacklogAtASlowLeader(t *testing.T) {
	run := runBench(t, filepath.Join("testdata", "contract-flood-long-timeout.yaml"))
	run.assertOnlyThesePromisesMayFail("P7")
	assert.Zero(t, run.getViolation("conforming_preempted"))
}

// The guards' remaining time is less than the floors alone need, so no request can be shed in their favor.
func TestShardWithoutTimeForItsFloorsRefusesExplicitlyAndRecoversInASecond(t *testing.T) {
	run := runBench(t, filepath.Join("testdata", "starved-shard.yaml"))
	run.assertOnlyThesePromisesMayFail("P1", "P7")
	run.assertAnswered("503 guard_unavailable")
	for _, phase := range run.Phases { // Half of the windows get more requests than the floor, and those are best-effort.
		assert.Zero(t, phase.InFloorOverloaded, "an in-floor request was refused as a best-effort one in %s", phase.Name)
	}
	recovered := run.Phases[len(run.Phases)-1]
	assert.Equal(t, "recovered", recovered.Name)
	assert.Zero(t, recovered.MissedFloors)
}

// No window's excess over its floor can hide a 429 here, unless a stall of the generators moves requests into it.
func TestShardWithoutTimeRefusesNoInFloorRequestAsOverloaded(t *testing.T) {
	run := runBench(t, filepath.Join("testdata", "starved-shard-below-floors.yaml"))
	run.assertOnlyThesePromisesMayFail("P1", "P7")
	assert.Zero(t, run.Phases[0].InFloorOverloaded, "answers: %v", run.Answers)
}
