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

// The pauses of the guards alone break P7.
func TestFloodAboveAFloorMissesNoFloorOnASlowShard(t *testing.T) {
	runBench(t, filepath.Join("testdata", "contract-flood.yaml")).assertOnlyThesePromisesMayFail("P7")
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
