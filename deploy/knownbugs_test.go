package deploy_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func TestPartitionedShardMajorityRaisesACriticalAlert(t *testing.T) {
	// promtool prints this for the failed query at minute 30, and not for an invalid file.
	const reason = "time: 30m,"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		promtool := testenv.RequireProgram(t, "promtool")
		command := exec.CommandContext(t.Context(), promtool, "test", "rules", "testdata/partitioned_majority.yaml")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}
