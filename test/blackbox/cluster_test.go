package blackbox

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type localNode struct {
	arguments []string
	opsURL    string
	command   *exec.Cmd
}

// localCluster is a cluster on loopback, started as docs/operations.md describes.
type localCluster struct {
	t         *testing.T
	directory string
	plan      *Plan
	nodes     map[string]*localNode
	nextPort  int
}

// allocateAddress returns a free address below the ephemeral port range, so that no connection takes it during a restart.
func (c *localCluster) allocateAddress() string {
	for {
		c.nextPort++
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", c.nextPort)); err == nil {
			require.NoError(c.t, listener.Close())
			return listener.Addr().String()
		}
	}
}

func startLocalCluster(t *testing.T, plan *Plan, backendURL string) *localCluster {
	c := &localCluster{t: t, directory: t.TempDir(), plan: plan, nodes: map[string]*localNode{}, nextPort: 12000 + os.Getpid()%100*40}
	plan.Executable, plan.ClusterFile = filepath.Join(c.directory, "floorguard"), filepath.Join(c.directory, "cluster/cluster.json")
	output, err := exec.Command("go", "build", "-o", plan.Executable, "../../cmd/floorguard").CombinedOutput()
	require.NoError(t, err, string(output))

	var guardAddresses, adminAddresses []string
	initArguments := []string{"init", "--dir", filepath.Dir(plan.ClusterFile), "--shards", "2"}
	for i := range 3 {
		guardAddresses, adminAddresses = append(guardAddresses, c.allocateAddress()), append(adminAddresses, c.allocateAddress())
		initArguments = append(initArguments, "--guard", fmt.Sprintf("guard-%d=%s,admin=%s", i+1, guardAddresses[i], adminAddresses[i]))
	}
	output, err = exec.Command(plan.Executable, initArguments...).CombinedOutput()
	require.NoError(t, err, string(output))

	guards, learnerAddress := strings.Join(guardAddresses, ","), c.allocateAddress()
	c.addNode("learner", "learner", "learner --enable-fault-injection --listen "+learnerAddress)
	for i := range 3 {
		name := fmt.Sprint("guard-", i+1)
		c.addNode(name, name, fmt.Sprintf("guard --data-dir cluster/%s/data --listen %s --admin-listen %s --peers %s --learners %s --request-ids-in-memory 1024",
			name, guardAddresses[i], adminAddresses[i], guards, learnerAddress))
		plan.GuardOpsURLs = append(plan.GuardOpsURLs, c.nodes[name].opsURL)
		address := c.allocateAddress()
		c.addNode(fmt.Sprint("gateway-", i+1), "gateway", fmt.Sprintf("gateway --listen %s --guards %s --decision-timeout %s", address, guards, plan.DecisionTimeout))
		plan.GatewayURLs = append(plan.GatewayURLs, "http://"+address)
	}
	for _, worker := range plan.Workers {
		c.addNode(worker.Name, "worker", fmt.Sprintf("worker --guards %s --backend %s --model %s --slots %d --capacity-rps %d --cancel-delay 500ms --health-interval 1s",
			guards, backendURL, worker.Model, worker.Slots, worker.CapacityRPS))
	}
	for name := range c.nodes {
		c.waitUntilReady(name)
	}
	return c
}

func (c *localCluster) addNode(name, credentialsName, commandLine string) {
	opsAddress := c.allocateAddress()
	arguments := append(strings.Fields(commandLine), "--name", name, "--credentials", "cluster/"+credentialsName+"/credentials", "--ops-listen", opsAddress)
	c.nodes[name] = &localNode{arguments: arguments, opsURL: "http://" + opsAddress}
	c.startNode(name)
}

func (c *localCluster) startNode(name string) {
	command := exec.Command(c.plan.Executable, c.nodes[name].arguments...)
	command.Dir = c.directory
	require.NoError(c.t, command.Start())
	c.nodes[name].command = command
	c.t.Cleanup(func() { killProcess(command) })
}

// killProcess ignores errors: the process may have ended already, and Wait reports the signal.
func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

func (c *localCluster) waitUntilReady(name string) {
	require.Eventually(c.t, func() bool {
		response, err := http.Get(c.nodes[name].opsURL + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, 30*time.Second, 50*time.Millisecond, "%s is not ready", name)
}

// injectFault applies kind (pause, kill or wipe) to the nodes for duration, and returns once they have recovered.
func (c *localCluster) injectFault(backend *Backend, kind string, duration time.Duration, names ...string) {
	id, recordedNames := fmt.Sprint(kind, names), names
	if len(names) > 1 {
		recordedNames = append([]string{NodeMajority}, names...)
	}
	backend.RecordFault(id, PhaseBegin, kind, recordedNames...)
	for _, name := range names {
		if kind == "pause" {
			require.NoError(c.t, c.nodes[name].command.Process.Signal(syscall.SIGSTOP))
		} else {
			killProcess(c.nodes[name].command)
		}
		if kind == "wipe" {
			require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, "cluster", name, "data")))
		}
	}
	backend.RecordFault(id, PhaseEffective, kind)
	time.Sleep(duration)
	backend.RecordFault(id, PhaseUndo, kind)
	for _, name := range names {
		if kind == "pause" {
			require.NoError(c.t, c.nodes[name].command.Process.Signal(syscall.SIGCONT))
		} else {
			c.startNode(name)
		}
	}
	for _, name := range names {
		c.waitUntilReady(name)
	}
	if strings.HasPrefix(names[0], "guard") {
		require.Eventually(c.t, func() bool {
			_, err := c.plan.runCommand(c.t.Context(), "status", "--check")
			return err == nil
		}, 30*time.Second, 100*time.Millisecond, "status --check fails after %s", id)
	}
	backend.RecordFault(id, PhaseEnd, kind)
}
