package main

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func TestStatusShowsKilledAndPausedGatewaysAndAKilledLearner(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--gateways", "3", "--learners", "2")
	waitForStates := func(expected ...string) {
		t.Helper()
		c.waitForStatus(func(status admin.Status) bool {
			states := map[string]string{}
			for _, node := range slices.Concat(status.Gateways, status.Learners) {
				states[node.Name] = node.State
			}
			return len(states) == len(expected) &&
				slices.Equal(expected, []string{states["gateway-1"], states["gateway-2"], states["gateway-3"],
					states[c.file.FindNode("learner-1").Address], states[c.file.FindNode("learner-2").Address]})
		})
	}
	waitForStates("live", "live", "live", "live", "live")

	pausedPID := c.file.FindNode("gateway-2").PID
	require.NoError(t, syscall.Kill(pausedPID, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(pausedPID, syscall.SIGCONT) }) // A stopped process would delay the shutdown.
	c.killNode("gateway-1")
	c.killNode("learner-1")
	waitForStates("down", "down", "live", "down", "live")
	require.Regexp(
		t,
		`gateway-1 +down: disconnected.*\ngateway-2 +down: connected, but no ping`,
		c.requireSuccess("status"),
	)
	c.waitForStatus(isHealthy)

	require.NoError(t, syscall.Kill(pausedPID, syscall.SIGCONT))
	waitForStates("down", "live", "live", "down", "live")
}
