package faults

import (
	"path/filepath"
	"runtime"
	"testing"
)

func TestTenantsMoveWhileLeadersFail(t *testing.T) {
	if runtime.NumCPU() > 2 { // This scenario alone nearly fills two cores.
		t.Parallel()
	}
	checkScenarioFile(t, filepath.Join("..", "..", "scenarios", "shards", "moves.yaml"))
}
