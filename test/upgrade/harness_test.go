// Package upgrade tests a rolling upgrade from the previous release to this one, and on to a test build of the next, on real processes.
package upgrade

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clitest"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/checker"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	// loadReuseTime is 3 s less than the duration in testdata/load.yaml.
	loadReuseTime = 27 * time.Second
)

// TestMain lets the test binary stand in for the current release.
func TestMain(m *testing.M) { clitest.RunCommandOrTests(m) }

// cluster is a development cluster whose nodes start from a symbolic link, which selects their release.
type cluster struct {
	*testing.T
	*devcluster.Cluster
	admin *admin.Client
	link  string
	// newest is the later of the two releases. It runs bench, which must read both formats.
	newest string
	load   *load // nil without one
}

func startCluster(t *testing.T, executable, newest string) *cluster {
	c := &cluster{T: t, newest: newest, link: filepath.Join(t.TempDir(), "floorguard")}
	c.selectRelease(executable)
	tenantsFile := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(tenantsFile, []byte("tenants: [{name: idle}]"), 0o600))
	directory := t.TempDir()
	createCluster(t, executable, directory, tenantsFile)
	var err error
	c.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Directory: directory, Executable: c.link, TenantsFile: tenantsFile, ExecutionLogs: true,
		Shards: 2, Gateways: 2, Workers: 2, Slots: 16, CapacityRPS: 200, ServiceTimeMS: 20,
		ExtraArguments: map[string][]string{
			// Each release thus reads the other's snapshots, sealed segments and request ID archives.
			"guard":   {"--segment-bytes", "65536", "--request-ids-in-memory", "50"},
			"gateway": {"--decision-timeout", "4s", "--drain-delay", "500ms"},
			"worker":  {"--drain-timeout", "1m"},
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Stop()) })
	c.admin, err = admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	t.Cleanup(c.admin.Close)
	return c
}

// createCluster lets executable bootstrap the guards, which start at its newest cluster version.
func createCluster(t *testing.T, executable, directory, tenantsFile string) {
	command := exec.CommandContext(t.Context(), executable, "dev", "--dir", directory, "--tenants", tenantsFile,
		"--shards", "2", "--gateways", "2", "--workers", "2", "--slots", "16", "--capacity-rps", "200",
		"--service-time-ms", "20")
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), "Press Ctrl-C") {
			require.NoError(t, command.Process.Signal(os.Interrupt))
		}
	}
	require.NoError(t, command.Wait())
}

// selectRelease makes executable that of each later start.
func (c *cluster) selectRelease(executable string) {
	require.NoError(c, os.RemoveAll(c.link))
	require.NoError(c, os.Symlink(executable, c.link))
}

// rollNodes restarts the nodes of each role in turn, as docs/operations.md says.
func (c *cluster) rollNodes(roles ...pki.Role) {
	for _, role := range roles {
		for _, node := range c.GetFile().ListNodes(role) {
			c.ensureLoad()
			require.NoError(c, c.StopNode(node.Name, waitTimeout))
			c.startNode(node.Name)
		}
	}
}

// startNode kills the node if it runs, and returns once it is ready again and the cluster is healthy.
func (c *cluster) startNode(name string) {
	require.NoError(c, c.RestartNode(name))
	request := ops.Request{Method: http.MethodGet, URL: c.GetFile().FindNode(name).OpsURL + "/readyz"}
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		_, err := ops.Call(c.Context(), waitTimeout, request)
		require.NoError(collect, err, name)
	}, waitTimeout, pollInterval)
	c.waitUntilHealthy()
}

func (c *cluster) waitUntilHealthy() (status *admin.Status) {
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		var err error
		status, err = c.admin.GetStatus(c.Context())
		require.NoError(collect, err)
		require.Empty(collect, status.ClusterProblems)
	}, waitTimeout, pollInterval)
	return status
}

// runCommand runs an operator's command of executable, and returns all its output.
func (c *cluster) runCommand(executable string, arguments ...string) (string, error) {
	command := exec.CommandContext(c.Context(), executable, arguments...)
	command.Env = append(os.Environ(), "FLOORGUARD_CLUSTER="+c.GetFilePath())
	output, err := command.CombinedOutput()
	return string(output), err
}

// listNodesThatLogged returns the names of the nodes whose log has text.
func (c *cluster) listNodesThatLogged(text string) (names []string) {
	for _, node := range c.GetFile().Nodes {
		if strings.Contains(c.readLog(node), text) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *cluster) readLog(node clusterfile.Node) string {
	data, err := os.ReadFile(node.LogFile)
	require.NoError(c, err)
	return string(data)
}

// load is a run of bench, which offers requests and then checks the promises.
type load struct {
	command *exec.Cmd
	report  bytes.Buffer
	// progress belongs to another goroutine until exited is closed.
	progress  strings.Builder
	exited    chan struct{}
	startTime time.Time
}

// ensureLoad returns once requests flow. On a slow machine, it replaces a load that is about to end.
func (c *cluster) ensureLoad() {
	if c.load != nil && time.Since(c.load.startTime) < loadReuseTime {
		return
	} else if c.load != nil {
		c.assertPromisesHeld()
	}
	l := &load{exited: make(chan struct{})}
	l.command = exec.CommandContext(c.Context(), c.newest, "bench", "--json", "--cluster", c.GetFilePath(),
		"--scenario", filepath.Join("testdata", "load.yaml"), "--output", filepath.Join(c.TempDir(), "run"))
	l.command.Stdout = &l.report
	progress, err := l.command.StderrPipe()
	require.NoError(c, err)
	require.NoError(c, l.command.Start())
	offerStart := make(chan struct{})
	go func() {
		defer close(l.exited)
		for lines := bufio.NewScanner(progress); lines.Scan(); {
			// The line of each second follows that second.
			if strings.Contains(lines.Text(), "offered") && !strings.Contains(l.progress.String(), "offered") {
				close(offerStart)
			}
			l.progress.WriteString(lines.Text() + "\n")
		}
	}()
	select {
	case <-offerStart:
	case <-l.exited:
		require.Fail(c, "bench exited", l.progress.String())
	}
	c.load, l.startTime = l, time.Now().Add(-time.Second)
}

// assertPromisesHeld waits for the load's end. Like the fault tests, it omits the promises on latency.
func (c *cluster) assertPromisesHeld() {
	l := c.load
	c.load = nil
	<-l.exited
	exitErr := l.command.Wait()
	var report checker.Report
	require.NoError(c, json.Unmarshal(l.report.Bytes(), &report), "bench: %v\n%s", exitErr, &l.progress)
	assert.Empty(c,
		slices.DeleteFunc(report.VoidReasons, func(reason string) bool { return strings.Contains(reason, "max_lag") }))
	for _, promise := range report.Promises {
		if slices.Contains([]string{"P1", "P2", "P3", "P4", "P5", "P6"}, promise.ID) {
			assert.Equal(c, checker.VerdictPass, promise.Verdict, "%+v", promise)
		}
	}
	c.Logf("answers: %v", report.Answers)
	if c.Failed() {
		c.Log(&l.progress)
	}
}
