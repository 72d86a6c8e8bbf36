package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func TestRollForwardBackAndForwardThenFinalize(t *testing.T) {
	current, err := os.Executable()
	require.NoError(t, err)
	testenv.RequireProgram(t, "haproxy")
	checkRollingUpgrade(t, current, buildNextRelease(t), int(codec.NewestClusterVersion), true)
}

func TestPreviousReleaseRollsToThisOneAndBack(t *testing.T) {
	current, err := os.Executable()
	require.NoError(t, err)
	testenv.RequireProgram(t, "haproxy")
	checkRollingUpgrade(t, buildPreviousRelease(t), current, previousVersion, false)
}

// checkRollingUpgrade rolls a cluster under load from current, of currentVersion, to next, back and forward, and
// finalizes. A next from buildNextRelease logs its first use of its formats.
func checkRollingUpgrade(t *testing.T, current, next string, currentVersion int, isTestBuild bool) {
	c, nextVersion := startCluster(t, current, next), currentVersion+1
	assertOutput := func(expected string, isSuccess bool, arguments ...string) {
		t.Helper()
		output, err := c.runCommand(current, arguments...)
		require.Contains(t, output, expected)
		require.Equal(t, isSuccess, err == nil, output)
	}
	assertOutput("Nothing to finalize", true, "upgrade", "status")

	c.selectRelease(next)
	c.rollNodes(pki.RoleGuard, pki.RoleGateway)
	assertOutput("runs on these workers: worker-1, worker-2", false, "upgrade", "finalize")
	c.rollNodes(pki.RoleWorker, pki.RoleLearner)
	assertOutput(fmt.Sprint("Ready to finalize version ", nextVersion), true, "upgrade", "status")

	// Each roll has another order, so that every role meets every other on both releases.
	c.selectRelease(current)
	c.rollNodes(pki.RoleLearner, pki.RoleGuard, pki.RoleGateway, pki.RoleWorker)
	assertOutput(fmt.Sprint("The cluster version is ", currentVersion), true, "upgrade", "finalize")

	c.selectRelease(next)
	c.rollNodes(pki.RoleWorker, pki.RoleGateway, pki.RoleLearner)
	c.ensureLoad()
	leader := c.waitUntilHealthy().Shards[0].Leader
	require.NoError(t, c.KillNode(leader))
	assertOutput("until they answer or are removed: "+leader, false, "upgrade", "finalize")
	c.startNode(leader)
	c.rollNodes(pki.RoleGuard)
	require.Empty(t, c.listNodesThatLogged("next version"))
	c.ensureLoad()
	assertOutput(fmt.Sprint("The cluster version is ", nextVersion), true, "upgrade", "finalize")
	if isTestBuild {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Len(collect, c.listNodesThatLogged(nextFrameMessage), 7, "all guards, gateways and workers")
			assert.NotEmpty(collect, c.listNodesThatLogged(nextEntryMessage))
		}, waitTimeout, pollInterval)
	}
	c.startNode(c.waitUntilHealthy().Control.Leader) // It is killed, and replays entries of both versions.
	c.rollNodes(pki.RoleGateway, pki.RoleWorker)
	c.assertPromisesHeld()

	for _, name := range []string{"guard-1", "gateway-1", "worker-1"} {
		require.NoError(t, c.StopNode(name, waitTimeout))
		c.assertTooOld(current, nextVersion, c.GetFile().FindNode(name).Argv)
	}
	guard := c.GetFile().FindNode("guard-1")
	c.assertTooOld(current, nextVersion, clusterfile.OverrideFlags(guard.Argv, []string{"--data-dir", t.TempDir()}))
	c.assertTooOld(current, nextVersion, []string{current, "audit", "replay", "--data-dir", guard.DataDirectory})
	c.startNode(guard.Name)
	assert.NoDirExists(t, filepath.Join(guard.DataDirectory, "control", "damaged"))
	output, err := c.runCommand(next, "audit", "verify", "--data-dir", guard.DataDirectory)
	assert.NoError(t, err, output)
	output, err = c.runCommand(next, "audit", "replay", "--data-dir", guard.DataDirectory)
	assert.NoError(t, err, output)
	assert.Empty(t, c.listNodesThatLogged("malformed"))
	assert.Empty(t, c.listNodesThatLogged("panic"))
}

// assertTooOld runs argv with executable instead of its first element, and expects a refusal.
func (c *cluster) assertTooOld(executable string, requiredVersion int, argv []string) {
	output, err := c.runCommand(executable, argv[1:]...)
	var exit *exec.ExitError
	require.ErrorAs(c, err, &exit, output)
	assert.Equal(c, 1, exit.ExitCode(), output)
	assert.NotContains(c, output, "gateway listening")
	assert.Regexp(c, fmt.Sprintf("too old: .* version %d is required.*\n$", requiredVersion), output)
}
