package blackbox

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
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
	backend   *Backend
	nodes     map[string]*localNode
	nextPort  int
	// guardFlags are the flags that all guards share.
	guardFlags string
	faultCount int
	auditFlags []string // the plan's AuditFlags once the load has ended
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

func startLocalCluster(t *testing.T, plan *Plan, backend *Backend) *localCluster {
	server := httptest.NewServer(backend)
	t.Cleanup(server.Close)
	c := &localCluster{
		t:         t,
		directory: t.TempDir(),
		plan:      plan,
		backend:   backend,
		nodes:     map[string]*localNode{},
		nextPort:  16384 + os.Getpid()%100*40, // above the ports that `dev` assigns before its nodes bind them
	}
	plan.Executable = filepath.Join(c.directory, "floorguard")
	plan.ClusterFile = filepath.Join(c.directory, "cluster/cluster.json")
	if *executable == "" {
		c.runProgram("go", "build", "-o", plan.Executable, "../../cmd/floorguard")
	} else {
		plan.Executable = *executable
	}

	var guardAddresses, adminAddresses []string
	initArguments := []string{"init", "--dir", filepath.Dir(plan.ClusterFile), "--shards", fmt.Sprint(*shardCount)}
	for i := range 3 {
		guardAddresses, adminAddresses = append(
			guardAddresses,
			c.allocateAddress(),
		), append(
			adminAddresses,
			c.allocateAddress(),
		)
		initArguments = append(
			initArguments,
			"--guard",
			fmt.Sprintf("guard-%d=%s,admin=%s", i+1, guardAddresses[i], adminAddresses[i]),
		)
	}
	c.runProgram(plan.Executable, initArguments...)

	guards, learnerAddress := strings.Join(guardAddresses, ","), c.allocateAddress()
	c.guardFlags = fmt.Sprintf(
		"--peers %s --learners %s --request-ids-in-memory 1024 --segment-bytes 262144 --enable-fault-injection",
		guards,
		learnerAddress,
	)
	c.addNode("learner", "learner", "learner --enable-fault-injection --listen "+learnerAddress)
	for i := range 3 {
		name := fmt.Sprint("guard-", i+1)
		c.addGuard(name, guardAddresses[i], adminAddresses[i])
		plan.GuardOpsURLs = append(plan.GuardOpsURLs, c.nodes[name].opsURL)
		address := c.allocateAddress()
		c.addNode(
			fmt.Sprint("gateway-", i+1),
			"gateway",
			fmt.Sprintf(
				"gateway --listen %s --guards %s --decision-timeout %s --enable-fault-injection",
				address,
				guards,
				plan.DecisionTimeout,
			),
		)
		plan.GatewayURLs = append(plan.GatewayURLs, "http://"+address)
	}
	for _, worker := range plan.Workers {
		c.addNode(
			worker.Name,
			"worker",
			fmt.Sprintf(
				"worker --data-dir %s --guards %s --backend %s --model %s --slots %d --capacity-rps %d "+
					"--backend-extra-fields prefill_ms,logprob_bytes,omits_role,failure",
				c.getDataDirectory(worker.Name),
				guards,
				server.URL,
				worker.Model,
				worker.Slots,
				worker.CapacityRPS,
			),
		)
	}
	for name := range c.nodes {
		c.waitUntilReady(name)
	}
	return c
}

func (c *localCluster) addGuard(name, address, adminAddress string) {
	c.addNode(
		name,
		name,
		fmt.Sprintf(
			"guard --data-dir %s --watermark-dir %[1]s-watermarks --listen %s --admin-listen %s %s",
			c.getDataDirectory(name),
			address,
			adminAddress,
			c.guardFlags,
		),
	)
}

func (c *localCluster) getDataDirectory(name string) string {
	return filepath.Join(c.directory, "cluster", name, "data")
}

func (c *localCluster) addNode(name, credentialsName, commandLine string) {
	opsAddress := c.allocateAddress()
	arguments := append(
		strings.Fields(commandLine),
		"--name",
		name,
		"--credentials",
		"cluster/"+credentialsName+"/credentials",
		"--ops-listen",
		opsAddress,
	)
	c.nodes[name] = &localNode{arguments: arguments, opsURL: "http://" + opsAddress}
	c.startNode(name)
}

// newNodeCommand returns a command that runs at a lower priority than this process if coreCount is small.
// The nodes' recovery from an outage saturates such a machine, and the client's wait for a core would count as their latency.
func newNodeCommand(coreCount int, executablePath string, arguments ...string) *exec.Cmd {
	const minUnsaturatedCoreCount, niceIncrement = 8, "5"
	if coreCount >= minUnsaturatedCoreCount {
		return exec.Command(executablePath, arguments...)
	}
	// nice replaces itself with the node, so signals and the exit status are the node's.
	return exec.Command("nice", append([]string{"-n", niceIncrement, executablePath}, arguments...)...)
}

func (c *localCluster) startNode(name string) {
	command := newNodeCommand(runtime.NumCPU(), c.plan.Executable, c.nodes[name].arguments...)
	log, err := os.OpenFile(
		filepath.Join(cmp.Or(*recordDirectory, c.directory), name+".log"),
		os.O_CREATE|os.O_WRONLY|os.O_APPEND,
		0o600,
	)
	require.NoError(c.t, err)
	command.Dir, command.Stderr = c.directory, log
	require.NoError(c.t, errors.Join(command.Start(), log.Close()))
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
