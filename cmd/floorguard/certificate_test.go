package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

// TestCertificatesExpireAndRenewUnderLoad restarts no node after the short certificates are in use.
func TestCertificatesExpireAndRenewUnderLoad(t *testing.T) {
	const validity = 15 * time.Second // It outlasts the start of a cluster on a slow machine.
	directory := t.TempDir()
	c := startDev(t, directory, "--workers", "4")
	require.NoError(t, c.dev.terminate())
	issue := func(name, role string, validity time.Duration) {
		c.requireOffline(
			"cert",
			"issue",
			"--cluster",
			directory,
			"--role",
			role,
			"--name",
			name,
			"--validity",
			validity.String(),
		)
	}
	for _, node := range c.file.Nodes {
		issue(node.Name, string(node.Role), validity)
	}
	expiry := time.Now().Add(validity)
	for _, node := range c.file.Nodes {
		c.file.FindNode(node.Name).PID = startProcess(t, node.Argv[1:]...).command.Process.Pid
	}
	c.waitUntilServing()
	c.requireSuccess("worker", "drain", "worker-1", "--wait")
	load := c.startLoad(c.file.APIKeys["acme"])
	load.waitForCompletions(t, 50)
	for _, node := range c.file.Nodes {
		if node.Name != "worker-1" {
			issue(node.Name, string(node.Role), time.Hour)
		}
	}

	time.Sleep(time.Until(expiry))
	status := c.waitForStatus(func(status admin.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker admin.WorkerStatus) bool {
			return worker.Name == "worker-1" && worker.State == "offline"
		})
	})
	load.waitForCompletions(t, 50)
	require.Empty(t, load.stop())
	require.EqualValues(t, 3, status.Models[0].LiveWorkers)
}
