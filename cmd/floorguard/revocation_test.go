package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
)

const revocationTimeout = 2 * time.Second

func hasWorkerState(name, state string) func(admin.Status) bool {
	return func(status admin.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker admin.WorkerStatus) bool {
			return worker.Name == name && worker.State == state
		})
	}
}

func TestRevocationClosesOpenConnectionsAndSurvivesARestart(t *testing.T) {
	directory := t.TempDir()
	c := startDev(t, directory, "--workers", "4")
	c.requireSuccess("cert", "issue", "--role", "gateway", "--name", "spare")
	credentials, err := pki.Load(filepath.Join(directory, "spare", "credentials"))
	require.NoError(t, err)
	spare := transport.Endpoint{Credentials: credentials, Incarnation: transport.NewIncarnation()}
	servers := slices.Concat(c.file.ListNodes(pki.RoleGuard), c.file.ListNodes(pki.RoleWorker))
	closed := make(chan struct{}, len(servers))
	for _, node := range servers {
		conn, err := spare.Dial(t.Context(), node.Address, node.Role)
		require.NoError(t, err)
		go func() {
			for err == nil {
				_, _, err = conn.Read()
			}
			closed <- struct{}{}
		}()
	}
	c.requireSuccess("worker", "drain", "worker-1", "--wait")
	load := c.startLoad(c.file.APIKeys["acme"])
	load.waitForCompletions(t, 50)
	require.Empty(t, closed)
	start := time.Now()
	c.requireSuccess("cert", "revoke", "--name", "spare")
	for range servers {
		select {
		case <-closed:
		case <-time.After(time.Until(start.Add(revocationTimeout))):
			require.FailNow(t, "a connection of the revoked certificate is still open")
		}
	}
	t.Logf("all connections closed %s after the start of the command", time.Since(start))

	c.requireSuccess("cert", "revoke", "--name", "worker-1")
	c.requireSuccess("cert", "revoke", "--name", "learner-1")
	leader := c.waitForStatus(hasWorkerState("worker-1", "offline")).Control.Leader
	c.requireSuccess("cert", "revoke", "--name", leader)
	status := c.waitForStatus(func(status admin.Status) bool {
		return status.Learners[0].State == admin.NodeDown &&
			slices.Contains(status.ClusterProblems, "shard-0: replica "+leader+" is down")
	})
	c.requireFailure("would have 1 of its 3 voters", "cert", "revoke", "--name", status.Control.Leader)
	load.waitForCompletions(t, 50)
	require.Empty(t, load.stop())

	for _, name := range []string{leader, "learner-1", "worker-1"} {
		c.requireSuccess("cert", "issue", "--role", string(c.file.FindNode(name).Role), "--name", name)
	}
	c.waitForStatus(func(status admin.Status) bool {
		return isHealthy(status) && hasWorkerState("worker-1", "drained")(status) &&
			status.Learners[0].State != admin.NodeDown
	})
	require.NoError(t, c.dev.terminate())
	c = startDev(t, directory)
	for _, node := range servers {
		_, err := spare.Dial(t.Context(), node.Address, node.Role)
		require.ErrorContains(t, err, "bad certificate", node.Name)
	}
	require.Contains(t, c.requireSuccess("cert", "revocations"), "spare")
	c.waitForCompletionStatus(c.file.APIKeys["acme"], http.StatusOK)
}

func TestRevokedGuardLosesTheLearnerAndRevokedGatewayStopsServing(t *testing.T) {
	c := startDev(t, t.TempDir())
	c.requireSuccess("cert", "revoke", "--name", "guard-3")
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(c.file.FindNode("learner-1").LogFile)
		return strings.Contains(string(log), `certificate \"guard-3\" is revoked`)
	}, revocationTimeout, 10*time.Millisecond)
	c.requireSuccess("cert", "revoke", "--name", "gateway-2")
	c.waitForCompletionStatusAt(c.file.FindNode("gateway-2").URL, c.file.APIKeys["acme"], http.StatusServiceUnavailable)
	c.waitForCompletionStatusAt(c.file.FindNode("gateway-1").URL, c.file.APIKeys["acme"], http.StatusOK)
}

func TestLimitedCertificateRegistersOnlyItsWorkers(t *testing.T) {
	directory := t.TempDir()
	c := startDev(t, directory, "--workers", "2")
	c.requireSuccess("cert", "issue", "--role", "worker", "--name", "rack", "--worker-names", "rack-*", "--models", "sim")
	arguments := []string{"worker", "--credentials", filepath.Join(directory, "rack", "credentials"), "--count", "2",
		"--guards", c.file.FindNode("guard-1").Address, "--slots", "1", "--capacity-rps", "1"}
	_, err := runCommand(t, append(arguments, "--model", "other")...)
	require.ErrorContains(t, err, `permits only the models ["sim"], not "other"`)
	startProcess(t, append(arguments, "--model", "sim")...)
	c.waitForStatus(hasWorkerState("rack-2", "live"))
	for name, isWarned := range map[string]bool{"rack-2": true, "rack": false} {
		output, err := newCommand(t, "cert", "revoke", "--name", name, "--cluster", directory).CombinedOutput()
		require.NoError(t, err)
		require.Equal(t, isWarned, strings.Contains(string(output), "warning: no guard had a connection"), "%s", output)
	}
}

func TestRegisteredWorkerLosesItsLeaseWithANarrowerCertificate(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "2")
	for name, model := range map[string]string{"worker-1": "other", "worker-2": "sim"} {
		c.requireSuccess("cert", "revoke", "--name", name)
		c.requireSuccess("cert", "issue", "--role", "worker", "--name", name, "--models", model)
	}
	c.waitForStatus(func(status admin.Status) bool {
		return hasWorkerState("worker-1", "lost")(status) && hasWorkerState("worker-2", "live")(status)
	})
}
