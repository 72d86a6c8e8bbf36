package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clitest"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/checker"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// The limits are wide because these tests check the steps of a run, not the cluster's speed.
const testScenario = `
cluster: {gateways: 2, workers: 2, slots: 8, capacity_rps: 100, service_time_ms: 5}
client: {generators: 2}
limits: {max_lag: 10s, decision_timeout: 1m, clock_tolerance: 5s}
tenants:
  - {name: assured, floor_rps: 20, rate_rps: 20, deadline_ms: 60000, arrivals: {process: uniform}, shares: {stream: 0.3, async: 0.3, probe: 0.3}}
  - {name: other, rate_rps: 20, arrivals: {process: uniform}}
phases:
  - {name: only, duration: 2s, faults: [{action: set, target: learners, value: mislabel=1}]}
`

// TestMain lets the test binary stand in for floorguard, which bench runs again for nodes and generators.
func TestMain(m *testing.M) {
	clitest.RunCommandOrTests(m)
}

func runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	var progress bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], append([]string{"bench"}, arguments...)...)
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w\n%s%s", err, progress.Bytes(), output)
	}
	return output, err
}

func writeScenario(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func requireWholeReport(t *testing.T, output []byte) {
	var report checker.Report
	require.NoError(t, json.Unmarshal(output, &report))
	assert.Equal(t, checker.VerdictPass, report.Verdict)
	assert.GreaterOrEqual(t, report.Phases[0].Offered, int64(80))
	assert.Len(t, report.Faults, 1)
	for _, promise := range report.Promises {
		assert.Empty(t, promise.MissingSources, promise.ID)
	}
}

func TestRunOnItsOwnClusterAndCheckAgain(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "run")
	output, err := runCommand(t, "--scenario", writeScenario(t, testScenario), "--output", directory, "--json")
	require.NoError(t, err)
	requireWholeReport(t, output)

	require.NoError(t, os.Truncate(filepath.Join(directory, "executions", "worker-1.jsonl"), 0))
	require.NoError(t, os.Truncate(filepath.Join(directory, "executions", "worker-2.jsonl"), 0))
	output, err = runCommand(t, "check", "--output", directory)
	assert.ErrorContains(t, err, "exit status 1")
	assert.Contains(t, string(output), "no worker recorded a completed execution")
}

func TestHTTP2WithABalancerIsRefusedBeforeTheClusterStarts(t *testing.T) {
	for clientFields, flags := range map[string][]string{
		"balancer: haproxy, protocol: http2": nil,
		"balancer: haproxy-unweighted":       {"--protocol", "http2"},
	} {
		path := writeScenario(t, strings.Replace(testScenario, "generators: 2", clientFields, 1))
		directory := filepath.Join(t.TempDir(), "run")
		_, err := runCommand(t, append(flags, "--scenario", path, "--output", directory)...)
		require.ErrorContains(t, err, "client.balancer needs protocol http1")
		require.NoDirExists(t, directory)
	}
}

func TestRunInPartsOnAnExistingCluster(t *testing.T) {
	tenants := writeScenario(t, "tenants: [{name: other}]")
	cluster, err := devcluster.Start(
		t.Context(),
		devcluster.Options{Directory: t.TempDir(), TenantsFile: tenants, Shards: 2, Workers: 2, ExecutionLogs: true},
	)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	directory := t.TempDir()
	shared := []string{"--cluster", cluster.GetFilePath(), "--output", directory}

	_, err = runCommand(
		t,
		append(
			shared,
			"prepare",
			"--scenario",
			writeScenario(t, testScenario),
			"--parts",
			"2",
			"--fault-parts",
			"1",
			"--start-in",
			"3s",
		)...)
	require.NoError(t, err)
	var parts errgroup.Group
	for part := range 3 {
		parts.Go(func() error {
			_, err := runCommand(t, slices.Concat(shared, []string{"run", "--part", strconv.Itoa(part)})...)
			return err
		})
	}
	require.NoError(t, parts.Wait())
	_, err = runCommand(t, append(shared, "drain")...)
	require.NoError(t, err)
	output, err := runCommand(t, append(shared, "check", "--json")...)
	require.NoError(t, err)
	requireWholeReport(t, output)

	// Packs alone give the same report. Only the first part finds the execution logs, as on separate machines.
	for _, name := range []string{history.AuditFile, history.UsageFile, history.ReplayFile, history.ExecutionDirectory} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	for part, guard := range cluster.GetFile().ListNodes(pki.RoleGuard) {
		_, err = runCommand(t, append(shared, "pack", "--part", strconv.Itoa(part), "--guard", guard.Name)...)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(history.GetAttemptsPath(directory, part)))
		for _, worker := range cluster.GetFile().ListNodes(pki.RoleWorker) {
			require.NoError(t, os.RemoveAll(worker.ExecutionLog))
		}
	}
	fromPacks, err := runCommand(t, "check", "--output", directory, "--json")
	require.NoError(t, err)
	require.JSONEq(t, string(output), string(fromPacks))
}
