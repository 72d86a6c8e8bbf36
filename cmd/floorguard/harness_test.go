package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testenv"
)

// runMainVariable makes the test binary act as floorguard, in every process that a test starts.
const runMainVariable = "RUN_FLOORGUARD_MAIN"

const (
	waitTimeout  = time.Minute
	pollInterval = 25 * time.Millisecond
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	// Guards without --watermark-dir write to it.
	stateDirectory, err := os.MkdirTemp("", "floorguard-state-")
	if err = errors.Join(err, os.Setenv("XDG_STATE_HOME", stateDirectory)); err != nil {
		log.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(stateDirectory) }()
	testenv.LimitParallelClusters()
	m.Run()
}

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), runMainVariable+"=1")
	return command
}

// runCommand returns standard output, and an error that contains standard error.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	var errorOutput bytes.Buffer
	command := newCommand(t, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return string(output), &admin.Error{Message: err.Error() + ": " + errorOutput.String()}
	}
	return string(output), nil
}

// backgroundProcess is a long-running command that ends with the test.
type backgroundProcess struct {
	command *exec.Cmd
	logFile string
	// wait returns the exit status. The process is reaped as soon as it exits.
	wait func() error
}

func startProcess(t *testing.T, arguments ...string) *backgroundProcess {
	return startCommand(t, newCommand(t, arguments...))
}

func startCommand(t *testing.T, command *exec.Cmd) *backgroundProcess {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	require.NoError(t, err)
	process := &backgroundProcess{command, logFile.Name(), sync.OnceValue(command.Wait)}
	process.command.Stdout, process.command.Stderr = logFile, logFile
	require.NoError(t, process.command.Start())
	require.NoError(t, logFile.Close())
	go func() { _ = process.wait() }()
	t.Cleanup(func() {
		// A worker without --data-dir waits for the results that the test has not fetched.
		defer time.AfterFunc(waitTimeout, func() {
			if slices.Contains(command.Args, "--data-dir") ||
				!strings.Contains(process.readOutput(), "waiting until every result is fetched") {
				t.Errorf("%v did not exit within %s of SIGTERM", command.Args[1:], waitTimeout)
			}
			_ = command.Process.Kill()
		}).Stop()
		_ = process.terminate() // The test may have stopped it.
		if t.Failed() {
			t.Logf("output of %v:\n%s", command.Args[1:], process.readOutput())
		}
	})
	return process
}

func (p *backgroundProcess) readOutput() string {
	data, _ := os.ReadFile(p.logFile)
	return string(data)
}

func (p *backgroundProcess) terminate() error {
	if err := p.command.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return p.wait()
}

// testCluster runs operator commands against the cluster in directory.
type testCluster struct {
	*testing.T
	directory string
	file      *clusterfile.File
	dev       *backgroundProcess
	// token, if set, replaces the admin token of the cluster file.
	token string
}

func startDev(t *testing.T, directory string, arguments ...string) *testCluster {
	cluster := &testCluster{
		T:         t,
		directory: directory,
		dev:       startProcess(t, append([]string{"dev", "--dir", directory}, arguments...)...),
	}
	require.Eventually(
		t,
		func() bool { return strings.Contains(cluster.dev.readOutput(), "Press Ctrl-C") },
		waitTimeout,
		pollInterval,
	)
	var err error
	cluster.file, err = clusterfile.Read(directory)
	require.NoError(t, err)
	return cluster
}

func (c *testCluster) runCommand(arguments ...string) (string, error) {
	if c.token != "" {
		arguments = append(arguments, "--token", c.token)
	}
	return runCommand(c.T, append(arguments, "--cluster", filepath.Join(c.directory, clusterfile.FileName))...)
}

func (c *testCluster) requireSuccess(arguments ...string) string {
	c.Helper()
	output, err := c.runCommand(arguments...)
	require.NoError(c, err, "%v", arguments)
	return output
}

func (c *testCluster) requireFailure(expected string, arguments ...string) {
	c.Helper()
	_, err := c.runCommand(arguments...)
	require.ErrorContains(c, err, expected, "%v", arguments)
}

func (c *testCluster) createKey(arguments ...string) (key admin.Key) {
	c.Helper()
	require.NoError(c, json.Unmarshal([]byte(c.requireSuccess(append(arguments, "--json")...)), &key))
	return key
}

// waitForStatus returns the first output of 'status --json' that satisfies condition.
func (c *testCluster) waitForStatus(condition func(admin.Status) bool) (status admin.Status) {
	c.Helper()
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		output, err := c.runCommand("status", "--json")
		require.NoError(collect, err)
		status = admin.Status{}
		require.NoError(collect, json.Unmarshal([]byte(output), &status))
		require.True(collect, condition(status), output)
	}, waitTimeout, pollInterval)
	return status
}

func isHealthy(status admin.Status) bool { return len(status.ClusterProblems) == 0 }

func (c *testCluster) killNode(name string) {
	c.Helper()
	pid := c.file.FindNode(name).PID
	require.NoError(c, syscall.Kill(pid, syscall.SIGKILL))
	require.Eventually(c, func() bool { return !isRunning(pid) }, waitTimeout, pollInterval)
}

func isRunning(pid int) bool { return syscall.Kill(pid, 0) == nil }

// waitForCompletionStatus repeats a completion request until it is answered with the expected status.
func (c *testCluster) waitForCompletionStatus(apiKey string, expected int) {
	c.Helper()
	c.waitForCompletionStatusAt(c.file.ListNodes(pki.RoleGateway)[0].URL, apiKey, expected)
}

func (c *testCluster) waitForCompletionStatusAt(gatewayURL, apiKey string, expected int) {
	c.Helper()
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		status, body := sendRequest(
			collect,
			http.DefaultClient,
			http.MethodPost,
			gatewayURL+"/v1/completions",
			apiKey,
			`{"model": "sim", "prompt": "Hello"}`,
		)
		require.Equal(collect, expected, status, body)
	}, waitTimeout, pollInterval)
}

func sendRequest(t require.TestingT, client *http.Client, method, url, token, body string) (int, string) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	response, err := client.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
