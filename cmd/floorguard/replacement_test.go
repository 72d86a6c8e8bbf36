package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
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
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// deployedCluster is made by init, so unlike in dev its gateways share one certificate.
type deployedCluster struct {
	*testCluster
	// addresses has two for each of guard-1 to guard-6, then two for each gateway, then the worker's.
	addresses []string
	processes map[string]*backgroundProcess
}

// formatMember returns guard-number as an argument of init or member add.
func (c *deployedCluster) formatMember(number int) string {
	return fmt.Sprintf("guard-%d=%s,admin=%s", number, c.addresses[2*number-2], c.addresses[2*number-1])
}

func (c *deployedCluster) startGuard(number int, extraArguments ...string) {
	name := fmt.Sprint("guard-", number)
	c.processes[name] = startProcess(c.T, slices.Concat([]string{
		"guard", "--credentials", filepath.Join(c.directory, name, "credentials"),
		"--data-dir", filepath.Join(c.directory, name, "data"),
		"--listen", c.addresses[2*number-2], "--admin-listen", c.addresses[2*number-1],
	}, smallStorage, extraArguments)...)
}

// startDeployedCluster starts three guards, two gateways and a worker, and returns the key of the tenant acme.
func startDeployedCluster(t *testing.T) (c *deployedCluster, apiKey string) {
	c = &deployedCluster{
		testCluster: &testCluster{T: t, directory: filepath.Join(t.TempDir(), "cluster")},
		addresses:   testsupport.FindFreeAddresses(t, 17),
		processes:   map[string]*backgroundProcess{},
	}
	_, err := runCommand(t, "init", "--dir", c.directory,
		"--guard", c.formatMember(1), "--guard", c.formatMember(2), "--guard", c.formatMember(3))
	require.NoError(t, err)
	c.file, err = clusterfile.Read(c.directory)
	require.NoError(t, err)
	for number := 1; number <= 3; number++ {
		c.startGuard(number)
	}
	guards := c.addresses[0] + "," + c.addresses[2] + "," + c.addresses[4]
	for index, name := range []string{"gateway-1", "gateway-2"} {
		address, opsAddress := c.addresses[12+2*index], c.addresses[13+2*index]
		c.processes[name] = startProcess(t, "gateway", "--name", name, "--listen", address, "--ops-listen", opsAddress,
			"--guards", guards, "--credentials", filepath.Join(c.directory, "gateway", "credentials"))
		c.file.Nodes = append(c.file.Nodes,
			clusterfile.Node{Name: name, Role: pki.RoleGateway, URL: "http://" + address, OpsURL: "http://" + opsAddress})
	}
	c.processes["worker-1"] = startProcess(
		t,
		"worker",
		"--name",
		"worker-1",
		"--listen",
		c.addresses[16],
		"--guards",
		guards,
		"--model",
		"sim",
		"--slots",
		"64",
		"--capacity-rps",
		"500",
		"--credentials",
		filepath.Join(c.directory, "worker", "credentials"),
	)
	c.waitForStatus(func(status admin.Status) bool { return isHealthy(status) && len(status.Workers) == 1 })
	c.requireSuccess("apply", "-f",
		writeFile(t, "tenants: [{name: acme, contracts: [{model: sim, floor_rps: 200, deadline_ms: 1000}]}]"))
	return c, c.createKey("key", "create", "acme").Secret
}

// The gateways and the worker keep their first --guards. The second guard dies before its replacement is added.
func TestAllGuardsAreReplacedUnderLoad(t *testing.T) {
	c, apiKey := startDeployedCluster(t)
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		require.Eventually(t, func() bool {
			if !isReady(gateway) {
				return false
			}
			statusCode, _ := sendRequest(t, http.DefaultClient, http.MethodGet, gateway.URL+"/v1/models", apiKey, "")
			return statusCode == http.StatusOK
		}, waitTimeout, pollInterval)
	}
	load := c.startLoad(apiKey)
	require.Eventually(t, func() bool {
		segments, _ := filepath.Glob(filepath.Join(c.directory, "guard-1", "data", "shard-0", "sealed", "*.seg"))
		return len(segments) > 0
	}, waitTimeout, pollInterval)

	for number := 4; number <= 6; number++ {
		name, replaced := fmt.Sprint("guard-", number), fmt.Sprint("guard-", number-3)
		replacedProcess := c.processes[replaced].command.Process
		if number == 5 {
			require.NoError(t, replacedProcess.Kill())
		}
		c.requireSuccess("cert", "issue", "--role", "guard", "--name", name)
		c.startGuard(number, "--peers", c.addresses[2*number-4])
		c.requireSuccess("member", "add", c.formatMember(number))
		c.requireSuccess("member", "remove", replaced)
		if number != 5 {
			require.NoError(t, replacedProcess.Kill())
		}
		c.file.FindNode(replaced).AdminURL = "https://" + c.addresses[2*number-1]
		require.NoError(t, c.file.Write(filepath.Join(c.directory, clusterfile.FileName)))
		c.waitForStatus(isHealthy)
	}
	load.waitForCompletions(t, 300) // This outlasts a worker's lease.
	require.Empty(t, load.stop())
	c.requireBilledCount(load.completedCount.Load())
}

func TestStatusNamesGatewaysThatShareACertificate(t *testing.T) {
	t.Parallel()
	c, _ := startDeployedCluster(t)
	waitForStates := func(expected ...string) {
		c.waitForStatus(func(status admin.Status) bool {
			return slices.EqualFunc(status.Gateways, expected, func(gateway admin.NodeHealth, state string) bool {
				return gateway.Name+" "+gateway.State == state
			})
		})
	}
	waitForStates("gateway-1 live", "gateway-2 live")
	require.NoError(t, c.processes["gateway-2"].command.Process.Kill())
	waitForStates("gateway-1 live", "gateway-2 down")
}

// Each addition has several steps, and its fencing token supersedes those of the others.
func TestConcurrentAdditionsOfGuardsAllFinish(t *testing.T) {
	t.Parallel()
	c, _ := startDeployedCluster(t)
	for number := 4; number <= 6; number++ {
		c.requireSuccess("cert", "issue", "--role", "guard", "--name", fmt.Sprint("guard-", number))
		c.startGuard(number, "--peers", c.addresses[0])
	}
	var additions sync.WaitGroup
	for number := 4; number <= 6; number++ {
		additions.Go(func() {
			_, err := c.runCommand("member", "add", c.formatMember(number), "--groups", "control,shard-0", "--timeout", "50s")
			assert.NoError(t, err)
		})
	}
	additions.Wait()
}

func TestGatewayRestartsAfterItsConfiguredGuardsAreReplaced(t *testing.T) {
	c, _ := startDeployedCluster(t)
	gateway := *c.file.FindNode("gateway-2")
	restartGateway := func() {
		_ = c.processes[gateway.Name].command.Process.Kill()
		_ = c.processes[gateway.Name].wait()
		c.processes[gateway.Name] = startProcess(t, "gateway", "--name", gateway.Name, "--guards", c.addresses[4],
			"--listen", c.addresses[14], "--ops-listen", c.addresses[15],
			"--credentials", filepath.Join(c.directory, "gateway", "credentials"))
	}
	restartWorker := func() {
		_ = c.processes["worker-1"].command.Process.Kill()
		_ = c.processes["worker-1"].wait()
		c.processes["worker-1"] = startProcess(t, "worker", "--name", "worker-1", "--guards", c.addresses[4],
			"--listen", c.addresses[16], "--model", "sim", "--slots", "64", "--capacity-rps", "1000",
			"--credentials", filepath.Join(c.directory, "worker", "credentials"))
		require.Eventually(t, func() bool { return strings.Contains(c.processes["worker-1"].readOutput(), "lease granted") },
			waitTimeout, pollInterval)
	}
	restartWorker()
	restartGateway()
	require.Eventually(t, func() bool { return isReady(gateway) }, waitTimeout, pollInterval)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	c.startGuard(4, "--peers", c.addresses[0])
	c.requireSuccess("member", "add", c.formatMember(4))
	c.requireSuccess("member", "remove", "guard-3")
	require.NoError(t, c.processes["guard-3"].command.Process.Kill())
	restartGateway()
	require.Eventually(t, func() bool { return isReady(gateway) }, 5*time.Second, pollInterval)
	restartWorker()
}

func TestRunningNodesKeepDiscoveredGuardsThroughRestores(t *testing.T) {
	c, apiKey := startDeployedCluster(t)
	for number := 4; number <= 6; number++ {
		c.requireSuccess("cert", "issue", "--role", "guard", "--name", fmt.Sprint("guard-", number))
		c.startGuard(number, "--peers", c.addresses[2*number-4])
		c.requireSuccess("member", "add", c.formatMember(number))
		replaced := fmt.Sprint("guard-", number-3)
		c.requireSuccess("member", "remove", replaced)
		require.NoError(t, c.processes[replaced].terminate())
		c.file.FindNode(replaced).AdminURL = "https://" + c.addresses[2*number-1]
		require.NoError(t, c.file.Write(filepath.Join(c.directory, clusterfile.FileName)))
	}
	waitUntilServing := func() {
		for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				statusCode, body := sendRequest(collect, http.DefaultClient, http.MethodPost, gateway.URL+"/v1/completions",
					apiKey, `{"model": "sim", "prompt": "Hello"}`)
				require.Equal(collect, http.StatusOK, statusCode, body)
			}, waitTimeout, pollInterval)
		}
	}
	countStarts := func(name string) int { return strings.Count(c.processes[name].readOutput(), "node starting") }
	waitUntilServing()
	for range 2 {
		startCounts := map[string]int{}
		for _, name := range []string{"gateway-1", "gateway-2", "worker-1"} {
			startCounts[name] = countStarts(name)
		}
		for number := 4; number <= 6; number++ {
			require.NoError(t, c.processes[fmt.Sprint("guard-", number)].terminate())
		}
		for number := 4; number <= 6; number++ {
			c.startGuard(number, "--restored")
		}
		for name, startCount := range startCounts {
			require.Eventually(t, func() bool { return countStarts(name) > startCount }, waitTimeout, pollInterval, name)
		}
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			output, err := c.runCommand("token", "recover", "--guards", c.addresses[6]+","+c.addresses[8]+","+c.addresses[10],
				"--credentials", filepath.Join(c.directory, "guard-4", "credentials"))
			require.NoError(collect, err)
			c.token = strings.TrimSpace(output)
		}, waitTimeout, pollInterval)
		c.requireSuccess("restore", "acknowledge")
		waitUntilServing()
	}
	require.NoError(t, c.processes["worker-1"].command.Process.Signal(syscall.SIGTERM))
	c.processes["worker-1"].waitForOutput(t, "node stopped") // The results of the earlier epochs were fetched.
}

func TestUnfinishedAdditionDoesNotLimitTheGroupsOfAnother(t *testing.T) {
	c, _ := startDeployedCluster(t)
	require.Eventually(t, func() bool {
		_, _ = c.runCommand("member", "add", c.formatMember(5), "--timeout", "1s") // The guard does not run.
		members, _ := c.runCommand("member", "list")
		return strings.Contains(members, "guard-5")
	}, waitTimeout, pollInterval)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	c.startGuard(4, "--peers", c.addresses[0])
	c.requireSuccess("member", "add", c.formatMember(4))
	require.Regexp(t, `guard-4 .* control,shard-0`, c.requireSuccess("member", "list"))
}

func TestUnfinishedRemovalDoesNotLimitTheGroupsOfAnAddition(t *testing.T) {
	c, _ := startDeployedCluster(t)
	c.requireSuccess("shard", "add")
	for _, name := range []string{"guard-1", "guard-2"} {
		c.requireSuccess("member", "remove", name, "--groups", "shard-0", "--allow-fewer-voters")
	}
	require.Eventually(t, func() bool { // The removal fails at shard-0, whose sole voter is guard-3.
		_, _ = c.runCommand("member", "remove", "guard-3", "--allow-fewer-voters", "--timeout", "1s")
		members, _ := c.runCommand("member", "list")
		return regexp.MustCompile(`(?m)guard-3 .* control,shard-0\s*$`).MatchString(members)
	}, waitTimeout, pollInterval)
	c.addGuard(4)
	require.Regexp(t, `guard-4 .* control,shard-1`, c.requireSuccess("member", "list"))
}
