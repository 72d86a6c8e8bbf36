package main

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

func TestDevServesRestartsAndResumes(t *testing.T) {
	testenv.RequireProgram(t, "curl")
	directory := filepath.Join(t.TempDir(), "a cluster")
	first := startDev(t, directory, "--gateways", "1", "--workers", "3", "--workers-per-process", "2")

	response, err := exec.Command("sh", "-c", regexp.MustCompile(`(?m)^curl .*`).FindString(first.dev.readOutput())).
		Output()
	require.NoError(t, err)
	require.Regexp(t, `(?s)200 OK.*Floorguard-Ticket: .*Floorguard-Class: assured.*"chat.completion"`, string(response))
	info, err := os.Stat(filepath.Join(directory, clusterfile.FileName))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	var workers []string
	for _, worker := range first.waitForStatus(isHealthy).Workers {
		workers = append(workers, worker.Name)
	}
	require.ElementsMatch(
		t,
		slices.Concat(first.file.FindNode("worker-1").Workers, first.file.FindNode("worker-2").Workers),
		workers,
	)
	_, err = runCommand(t, "dev", "--dir", directory)
	require.ErrorContains(t, err, "locked by running process")

	// dev leaves a dead guard down; its argv restarts it, also on an empty disk.
	guard := first.file.FindNode("guard-2")
	first.killNode(guard.Name)
	first.waitForStatus(func(status admin.Status) bool {
		return slices.Contains(status.Problems, "shard-0: replica guard-2 is down")
	})
	first.requireFailure("replica guard-2 is down", "status", "--check")
	require.NoError(t, os.RemoveAll(guard.DataDirectory))
	restarted := startProcess(t, guard.Argv[1:]...)
	first.waitForStatus(isHealthy)

	require.NoError(t, first.dev.terminate())
	for _, node := range first.file.Nodes {
		require.False(t, isRunning(node.PID), node.Name)
	}
	_, err = runCommand(t, "dev", "--dir", directory, "--guards", "5")
	require.ErrorContains(t, err, "created with --guards 3 --shards 1")

	resumed := startDev(t, directory)
	require.Equal(t, first.file.APIKeys, resumed.file.APIKeys)
	require.Len(t, resumed.file.Nodes, len(first.file.Nodes))
	for index, node := range resumed.file.Nodes {
		require.Equal(t, first.file.Nodes[index].Argv, node.Argv)
		require.True(t, isRunning(node.PID), node.Name)
	}
	require.Equal(t, restarted.command.Process.Pid, resumed.file.FindNode(guard.Name).PID)
	resumed.waitForCompletionStatus(resumed.file.APIKeys["hobby"], http.StatusOK)
	require.Regexp(t, `acme +sim +assured +1 `, resumed.requireSuccess("usage"))
}

func TestDevRejectsInvalidInput(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		"--workers must be positive":     {"--workers", "0"},
		"--slots must be positive":       {"--slots", "-1"},
		"--learner-fault":                {"--learner-fault", "unknown"},
		`line 3: unknown field "wieght"`: {"--tenants", writeFile(t, "tenants:\n- name: a\n  wieght: 2\n")},
		"worker-1 exited during startup": {"--guards", "1", "--workers", "1", "--backend", "not a URL"},
		"above its live capacity of 10":  {"--guards", "1", "--workers", "1", "--capacity-rps", "10", "--tenants", writeFile(t, "tenants: [{name: a, contracts: [{model: sim, floor_rps: 11, deadline_ms: 300}]}]")},
	} {
		directory := t.TempDir()
		_, err := runCommand(t, append([]string{"dev", "--dir", directory}, arguments...)...)
		require.ErrorContains(t, err, expected)
		require.NoFileExists(t, filepath.Join(directory, clusterfile.FileName))
		if slices.Contains(arguments, "--backend") {
			require.NotContains(t, startDev(t, directory).file.FindNode("worker-1").Argv, "--backend")
		}
	}
}
