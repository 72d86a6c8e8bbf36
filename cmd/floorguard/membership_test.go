package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

func listReplicaNames(group admin.GroupStatus) (names []string) {
	for _, replica := range group.Replicas {
		names = append(names, replica.Name)
	}
	return names
}

func TestGuardReplacementAndShardAddition(t *testing.T) {
	c := startDev(t, t.TempDir(), "--gateways", "1", "--workers", "1")
	leader := c.waitForStatus(isHealthy).Control.Leader
	addresses := testsupport.FindFreeAddresses(t, 2)
	newGuard := fmt.Sprintf("guard-4=%s,admin=%s", addresses[0], addresses[1])
	c.requireFailure(
		`conflicts with guard "guard-1"`,
		"member",
		"add",
		"guard-4="+c.file.FindNode("guard-1").Address+",admin="+addresses[1],
	)
	c.requireFailure(`unknown group "shard-1"`, "member", "add", newGuard, "--groups", "shard-1")

	// A guard that is not running gets no vote, and the command continues when it is repeated.
	c.requireFailure("--timeout 1s exceeded", "member", "add", newGuard, "--timeout", "1s")
	require.Regexp(t, `guard-4 .* down +-\n`, c.requireSuccess("member", "list"))
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	startProcess(
		t,
		"guard",
		"--credentials",
		filepath.Join(c.directory, "guard-4", "credentials"),
		"--data-dir",
		t.TempDir(),
		"--listen",
		addresses[0],
		"--admin-listen",
		addresses[1],
		"--peers",
		c.file.FindNode(leader).Address,
	)
	require.Contains(t, c.requireSuccess("member", "add", newGuard, "--timeout", "1m"), "votes in [control shard-0]")

	c.waitForStatus(isHealthy)
	c.requireSuccess("member", "remove", leader)
	c.requireSuccess("member", "remove", leader)
	remaining := slices.DeleteFunc(
		[]string{"guard-1", "guard-2", "guard-3", "guard-4"},
		func(name string) bool { return name == leader },
	)
	status := c.waitForStatus(isHealthy)
	require.Equal(t, remaining, listReplicaNames(status.Control))
	require.Equal(t, remaining, listReplicaNames(status.Shards[0].GroupStatus))
	c.killNode(leader)

	c.requireSuccess("shard", "add")
	c.requireSuccess(
		"apply",
		"-f",
		writeFile(t, "tenants: [{name: late, contracts: [{model: sim, floor_rps: 10, deadline_ms: 300}]}]"),
	)
	c.waitForStatus(func(status admin.Status) bool {
		return isHealthy(status) && len(status.Contracts) == 2 && status.Contracts[1].Shard == 1
	})
	c.waitForCompletionStatus(c.createKey("key", "create", "late").Secret, http.StatusOK)

	// With one of three guards dead, a live one cannot leave, and the dead one can.
	c.killNode(remaining[0])
	c.waitForStatus(func(status admin.Status) bool {
		return !status.Stale && strings.Count(strings.Join(status.Problems, "\n"), "is down") == 3
	})
	c.requireFailure("fewer than a quorum", "member", "remove", "guard-4", "--allow-fewer-voters")
	c.requireFailure("with 2 of its 3 voters", "member", "remove", remaining[0])
	c.requireSuccess("member", "remove", remaining[0], "--allow-fewer-voters")
	c.requireFailure("has 2 voters", "status", "--check")
	c.waitForCompletionStatus(c.file.APIKeys["acme"], http.StatusOK)
}

// The shard's leader dies once the addition has begun. The last kill leaves a majority only if the new guard votes.
func TestGuardIsReplacedUnderLoadWhileLeadersDie(t *testing.T) {
	c := startDev(t, t.TempDir(), "--workers", "3")
	status := c.waitForStatus(isHealthy)
	leader := status.Shards[0].Leader
	survivors := slices.DeleteFunc(listReplicaNames(status.Control), func(name string) bool { return name == leader })
	load := c.startLoad(c.file.APIKeys["acme"])
	load.waitForCompletions(t, 50)

	member, _ := c.startFourthGuard(survivors[0])
	addition := newCommand(t, "member", "add", member, "--cluster", filepath.Join(c.directory, clusterfile.FileName))
	require.NoError(t, addition.Start())
	c.waitForStatus(func(status admin.Status) bool { return len(status.Control.Replicas) == 4 })
	c.killNode(leader)
	t.Logf("the interrupted member add returned: %v", addition.Wait())
	c.requireSuccess("member", "add", member)
	c.requireSuccess("member", "remove", leader)
	c.waitForStatus(isHealthy)

	c.killNode(survivors[0])
	load.waitForCompletions(t, 100)
	require.Empty(t, load.stop())
	c.requireBilledCount(load.completedCount.Load())
}

func TestInitCreatesAClusterThatStartsFromCopiedDirectories(t *testing.T) {
	t.Parallel()
	c := &testCluster{T: t, directory: filepath.Join(t.TempDir(), "cluster")}
	addresses := testsupport.FindFreeAddresses(t, 8)
	arguments := []string{"init", "--dir", c.directory, "--shards", "2"}
	for index := range 3 {
		arguments = append(
			arguments,
			"--guard",
			fmt.Sprintf("g%d=%s,admin=%s,zone=z%[1]d", index, addresses[2*index], addresses[2*index+1]),
		)
	}
	_, err := runCommand(t, append(arguments, "--guard", "g0="+addresses[6])...)
	require.ErrorContains(t, err, "conflicts with guard")
	_, err = runCommand(t, arguments...)
	require.NoError(t, err)
	_, err = runCommand(t, arguments...)
	require.ErrorContains(t, err, "is not empty")
	_, err = runCommand(t, "dev", "--dir", c.directory)
	require.ErrorContains(t, err, "not a development cluster")

	for index := range 3 {
		machine := t.TempDir()
		require.NoError(t, os.CopyFS(machine, os.DirFS(filepath.Join(c.directory, fmt.Sprint("g", index)))))
		startProcess(
			t,
			"guard",
			"--config",
			writeFile(t, fmt.Sprintf("credentials: %s/credentials\ndata-dir: %[1]s/data\nlisten: %s\nadmin-listen: %s\n",
				machine, addresses[2*index], addresses[2*index+1])),
		)
	}
	worker := []string{
		"worker",
		"--name",
		"w1",
		"--listen",
		addresses[6],
		"--guards",
		addresses[0],
		"--model",
		"sim",
		"--slots",
		"1",
		"--capacity-rps",
		"5",
		"--credentials",
	}
	_, err = runCommand(t, append(worker, filepath.Join(c.directory, "learner", "credentials"))...)
	require.ErrorContains(t, err, `has role "learner", expected "worker"`)
	startProcess(t, append(worker, filepath.Join(c.directory, "worker", "credentials"))...)
	startProcess(t, "gateway", "--listen", addresses[7], "--guards", addresses[0],
		"--credentials", filepath.Join(c.directory, "gateway", "credentials"))
	status := c.waitForStatus(func(status admin.Status) bool { return isHealthy(status) && len(status.Workers) == 1 })
	require.Len(t, status.Shards, 2)
	require.Equal(t, "w1", status.Workers[0].Name)
}
