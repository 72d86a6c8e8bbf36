package faults

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDamagedLogsAreRepairedFromPeers(t *testing.T) {
	run := runScenario(t, "damaged-logs")
	run.assertGuardsLogged("log is damaged", "snapshot is damaged", "sealed segment is damaged", "replica has caught up")
	run.assertLogsIntact()
}

func TestDamagedRequestIDArchiveIsRepaired(t *testing.T) {
	run := runScenario(t, "damaged-archive")
	run.assertGuardsLogged("request ID archive is damaged", "snapshot is unusable")
	assert.Equal(
		t,
		3+3,
		strings.Count(run.readGuardLogs(), "node starting"),
		"a running guard repairs its archive without a restart",
	)
	run.assertLogsIntact()
}

func TestEmptyAndOldDisksCatchUp(t *testing.T) {
	run := runScenario(t, "old-disks")
	run.assertGuardsLogged(`"cause":"rolled back"`, `"cause":"empty"`)
	run.assertLogsIntact()
}

func TestMajorityIsLostAndRestored(t *testing.T) {
	runScenario(t, "majority-lost").assertUnavailableInTime()
}

func TestCapacityAtAndBelowTheFloors(t *testing.T) {
	runScenario(t, "capacity").assertAnswered("503 capacity_shortfall")
}

func TestShortfallOfOneModelSparesTheOther(t *testing.T) {
	runScenario(t, "two-models").assertAnswered("503 capacity_shortfall")
}

func TestOverloadDuringFailovers(t *testing.T) {
	runScenario(t, "overload-failover").assertAnswered("429 overloaded")
}

func TestPartitionedLeadersStepDown(t *testing.T) {
	runScenario(t, "guard-partitions").assertGuardsLogged("leader steps down without responses from a quorum")
}

// A step of cluster time would make open tickets late, so this test also asserts P7 and P8, and runs alone.
func TestLargeClockStepFailsNoTicket(t *testing.T) {
	run := runBench(t, filepath.Join("..", "..", "scenarios", "faults", "clock-step.yaml"))
	run.assertNoFailedPromise()
	for answer := range run.Answers {
		assert.False(t, strings.HasPrefix(answer, "5"), "a request got %q", answer)
	}
}

func TestKeylessRequestsOfLostGatewaysAreCredited(t *testing.T) {
	run := runScenario(t, "keyless")
	run.assertAnswered("000 connection_reset", "200 connection_reset")
	assert.Positive(t, run.Credits)
}

func TestShortScenarios(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"two-shards", "partial-partitions", "guard-processes", "guard-disks", "third-lost", "zone-lost", "gateways", "clocks-of-a-majority"} {
		t.Run(name, func(t *testing.T) { runScenario(t, name) })
	}
}

func TestLongScenarios(t *testing.T) {
	if !*runLongScenarios {
		t.Skip("pass -long to run these")
	}
	t.Parallel()
	for _, name := range []string{"majority-lost-for-minutes", "gateway-paused", "gateway-resumes", "connection-limit", "workers", "clocks", "clock-steps-with-failover", "five-guards", "guard-followers", "floor-over-64-gateways", "fleet-replaced"} {
		t.Run(name, func(t *testing.T) { runScenario(t, name) })
	}
}
