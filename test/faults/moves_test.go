package faults

import (
	"path/filepath"
	"testing"
)

func TestTenantsMoveWhileLeadersFail(t *testing.T) {
	runScenarioFile(t, filepath.Join("..", "..", "scenarios", "shards", "moves.yaml"))
}
