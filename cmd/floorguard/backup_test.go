package main

import (
	"encoding/json"
	"fmt"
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

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// waitForDisk waits until dataDirectory has every earlier control change, and billedCount outcomes.
func (c *testCluster) waitForDisk(dataDirectory string, billedCount int) {
	marker := fmt.Sprintf(`"key_id":%d,"label"`, c.createKey("token", "create").ID)
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		output, err := runCommand(c.T, "audit", "export", "--data-dir", dataDirectory)
		require.NoError(collect, err)
		require.True(collect, strings.Contains(output, marker))
		require.GreaterOrEqual(collect, strings.Count(output, `"billed":true`), billedCount)
	}, waitTimeout, pollInterval)
}

func TestAbandonedReplicaIsNeitherBackedUpNorArchived(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 3)
	key, data := c.file.APIKeys["acme"], guards[0].DataDirectory
	c.completeRequests(key, "before", 20)
	c.requireSuccess("member", "remove", guards[0].Name, "--groups", "shard-0", "--allow-fewer-voters")
	c.completeRequests(key, "after", 20)
	marker := fmt.Sprintf(`"key_id":%d,"label"`, c.createKey("token", "create").ID)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, err := runCommand(t, "audit", "export", "--data-dir", data)
		require.ErrorContains(collect, err, "no --data-dir has a current replica of shard-0")
		require.True(collect, strings.Contains(output, marker))
	}, waitTimeout, pollInterval)
	require.DirExists(t, filepath.Join(data, "shard-0"))

	partial, complete, archive := t.TempDir(), t.TempDir(), t.TempDir()
	require.NotContains(t, c.requireOffline("backup", "--data-dir", data, "--to", partial), "shard-0")
	require.NoDirExists(t, filepath.Join(partial, "shard-0"))
	_, err := runCommand(t, "audit", "archive", "--data-dir", data, "--to", archive)
	require.ErrorContains(t, err, "skipping shard-0")
	require.ErrorContains(t, err, "no longer hosts any shard")
	_, err = audit.Archive(t.Context(), data, archive)
	require.NoError(t, err)
	require.NoDirExists(t, filepath.Join(archive, "shard-0"))
	for _, source := range []string{partial, data} {
		_, err := runCommand(t, "restore", "--from", source, "--name", guards[1].Name, "--data-dir", t.TempDir())
		require.ErrorContains(t, err, "no backup has a current replica of shard-0")
	}

	c.requireOffline("backup", "--data-dir", guards[1].DataDirectory, "--to", complete)
	c.stopGuards(guards)
	for _, guard := range guards {
		require.NoError(t, os.RemoveAll(guard.DataDirectory))
		c.requireOffline("restore", "--from", partial, "--from", complete, "--name", guard.Name,
			"--data-dir", guard.DataDirectory)
	}
	require.NoDirExists(t, filepath.Join(data, "shard-0"))
	c.startGuards(guards)
	c.recoverToken(guards[0])
	c.requireBilledCount(40)
}

// TestInconsistentDirectoryIsNotBackedUp replaces one part of a data directory at a time.
func TestInconsistentDirectoryIsNotBackedUp(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 3)
	data, early, late := guards[0].DataDirectory, t.TempDir(), t.TempDir()
	c.requireOffline("backup", "--data-dir", data, "--to", early)
	c.requireSuccess("member", "remove", guards[2].Name, "--groups", "shard-0", "--allow-fewer-voters")
	c.completeRequests(c.file.APIKeys["acme"], "request", 1000)
	c.waitForDisk(data, 1000)
	c.requireOffline("backup", "--data-dir", data, "--to", late)

	for _, test := range []struct{ name, replacement, expected string }{
		{"control", filepath.Join(early, "control"), "before a change on which shard-0 depends"},
		{"shard-0", filepath.Join(early, "shard-0"), "the log of shard-0 has the voter with member ID 3"},
		{"shard-0-ids", t.TempDir(), "request IDs are missing"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			source := t.TempDir()
			replaceDirectory(t, source, late)
			replaceDirectory(t, filepath.Join(source, test.name), test.replacement)
			_, err := runCommand(t, "backup", "--data-dir", source, "--to", t.TempDir())
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestGuardWithoutAHostedShardIsNotBackedUp(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.waitForGateways(key)
	c.waitForDisk(c.getDataDirectory(2), 2)
	copied := t.TempDir()
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", copied)
	require.NoError(
		t,
		os.RemoveAll(filepath.Join(copied, "shard-0")),
	) // A guard that lost its disk recovers the control group first.
	_, err := runCommand(t, "backup", "--data-dir", copied, "--to", t.TempDir())
	require.ErrorContains(t, err, "the guard hosts shard-0")
}

func TestInterruptedExportRepeatsNothing(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--service-time-ms", "2")
	c.completeRequests(c.file.APIKeys["acme"], "request", 100)
	c.requireBilledCount(100)
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	// export appends to path. The shell's file size limit, in blocks, stands for a full disk.
	export := func(blockLimit, cursor string) (string, error) {
		command := newCommand(t, "audit", "export", "--cluster", c.directory, "--after", cursor)
		shell := exec.CommandContext(t.Context(), "sh",
			slices.Concat([]string{"-c", fmt.Sprintf(`ulimit -f %s; "$@" >> "$0"`, blockLimit), path}, command.Args)...)
		shell.Env = command.Env
		output, err := shell.CombinedOutput()
		return string(output), err
	}
	output, err := export("16", "")
	require.Error(t, err)
	require.Contains(t, output, "file too large")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(string(content)))
	var last struct{ Cursor string }
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &last))

	output, err = export("unlimited", "")
	require.Error(t, err)
	require.Contains(t, output, "--after is empty")
	output, err = export("unlimited", last.Cursor)
	require.NoError(t, err, output)
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, 100, strings.Count(string(content), `"type":"outcome"`))
}

func TestClusterFlagOverridesTheDataDirectoryVariable(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1")
	command := newCommand(t, "usage", "--cluster", c.directory)
	command.Env = append(command.Env, "FLOORGUARD_DATA_DIR="+t.TempDir())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "acme")
}

func (c *deployedCluster) getDataDirectory(number int) string {
	return filepath.Join(c.directory, fmt.Sprint("guard-", number), "data")
}

// restoreGuards stops all guards, restores those with the given numbers, and waits until apiKey works again.
func (c *deployedCluster) restoreGuards(numbers []int, apiKey string, arguments ...string) {
	c.terminateGuards()
	for _, number := range numbers {
		c.restoreGuard(number, arguments...)
	}
	c.acknowledgeRestore(apiKey)
}

func (c *deployedCluster) terminateGuards() {
	for name, process := range c.processes {
		if strings.HasPrefix(name, "guard-") {
			require.NoError(c, process.terminate())
			delete(c.processes, name)
		}
	}
}

// restoreGuard replaces the data directory of a stopped guard, and starts it.
func (c *deployedCluster) restoreGuard(number int, arguments ...string) {
	require.NoError(c, os.RemoveAll(c.getDataDirectory(number)))
	c.requireOffline(slices.Concat([]string{
		"restore", "--name", fmt.Sprint("guard-", number), "--data-dir", c.getDataDirectory(number),
	}, arguments)...)
	c.startGuard(number)
}

// acknowledgeRestore waits until the restored guards resume, and until apiKey works again.
func (c *deployedCluster) acknowledgeRestore(apiKey string) {
	c.recoverToken(clusterfile.Node{Name: "guard-2"})
	c.waitForStatus(func(status admin.Status) bool { // The lease in the shard's backup has ended.
		return status.Restore != nil && status.Shards[0].Leader != "" &&
			status.Time.Sub(status.Restore.ResumedAt) > catalog.ReservationLease
	})
	c.requireSuccess("restore", "acknowledge")
	c.waitForGateways(apiKey)
}

func (c *deployedCluster) waitForGateways(apiKey string) {
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		c.waitForCompletionStatusAt(gateway.URL, apiKey, http.StatusOK)
	}
}

func (c *deployedCluster) addGuard(number int) {
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", fmt.Sprint("guard-", number))
	c.startGuard(number, "--peers", c.addresses[2])
	c.requireSuccess("member", "add", c.formatMember(number))
	c.file.Nodes = append(c.file.Nodes, clusterfile.Node{Name: fmt.Sprint("guard-", number), Role: pki.RoleGuard,
		Address: c.addresses[2*number-2], AdminURL: "https://" + c.addresses[2*number-1]})
	require.NoError(c, c.file.Write(filepath.Join(c.directory, clusterfile.FileName)))
}

func TestBackupFromBeforeAReplacementRestoresTheCurrentGuards(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.waitForGateways(key)
	tickets := c.completeRequests(key, "before", 20)
	backup := t.TempDir()
	c.waitForDisk(c.getDataDirectory(2), 22) // 2 are those of waitForGateways.
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", backup)
	lostKey := c.createKey("key", "create", "acme")
	c.addGuard(4)
	c.requireSuccess("member", "remove", "guard-1")

	for expected, arguments := range map[string][]string{
		"with --replace OLD=guard-4": nil,
		"was not a member":           {"--replace", "guard-9=" + c.formatMember(4)},
		"would both have":            {"--replace", "guard-1=" + c.formatMember(2)},
	} {
		_, err := runCommand(t, slices.Concat([]string{
			"restore", "--from", backup, "--name", "guard-4", "--data-dir", t.TempDir(),
		}, arguments)...)
		require.ErrorContains(t, err, expected)
	}
	c.restoreGuards([]int{2, 3, 4}, key, "--from", backup, "--replace", "guard-1="+c.formatMember(4))
	status := c.waitForStatus(isHealthy)
	require.ElementsMatch(t, []string{"guard-2", "guard-3", "guard-4"}, listReplicaNames(status.Shards[0].GroupStatus))
	for index, result := range c.sendCompletions(key, "before", len(tickets)) {
		require.Equal(t, tickets[index], result.ticket)
	}

	newKey := c.createKey("key", "create", "acme")
	require.Greater(t, newKey.ID, lostKey.ID+1)
	c.requireFailure(fmt.Sprint(lostKey.ID), "key", "revoke", fmt.Sprint(lostKey.ID))
	c.waitForGateways(newKey.Secret)
	require.Contains(t, c.requireSuccess("audit", "export"), fmt.Sprintf(`"key_id":%d,"arrival_time"`, newKey.ID))
	c.requireSuccess("key", "revoke", fmt.Sprint(newKey.ID))
	c.waitForCompletionStatusAt(c.file.ListNodes(pki.RoleGateway)[0].URL, newKey.Secret, http.StatusUnauthorized)
}

func TestReplacementSurvivesThePeersLaterBackup(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.waitForGateways(key)
	backups := map[int]string{2: t.TempDir(), 3: t.TempDir()}
	for _, number := range []int{2, 3} {
		for range 3 { // A restored catalog can lack the last changes of its log until the resumption.
			c.waitForDisk(c.getDataDirectory(number), 0)
		}
		c.requireOffline("backup", "--data-dir", c.getDataDirectory(number), "--to", backups[number])
	}
	c.addGuard(4)
	c.requireSuccess("member", "remove", "guard-1")
	c.terminateGuards()
	replacement := "guard-1=" + c.formatMember(4)
	readIdentity := func() string {
		content, _ := os.ReadFile(filepath.Join(c.getDataDirectory(2), "identity.json"))
		return string(content)
	}
	c.restoreGuard(2, "--from", backups[2], "--replace", replacement)
	c.restoreGuard(3, "--from", backups[3], "--replace", replacement)
	// Without a leader, guard-2 fetches the catalog of guard-3 every 2 s.
	require.Never(t, func() bool { return strings.Contains(readIdentity(), "guard-1") }, 6*time.Second, pollInterval)
	c.restoreGuard(4, "--from", backups[3], "--replace", replacement)
	c.acknowledgeRestore(key)
	require.Eventually(t, func() bool { return !strings.Contains(readIdentity(), `"amendment"`) },
		waitTimeout, pollInterval)
}

// An earlier shard has a voter that the catalog lacks. A later one has plans that the control log lacks.
func TestGroupsFromDifferentTimesResume(t *testing.T) {
	for _, earlyGroup := range []string{"shard-0", "control"} {
		t.Run(earlyGroup, func(t *testing.T) {
			t.Parallel()
			c, key := startDeployedCluster(t)
			c.waitForGateways(key)
			early, late := t.TempDir(), t.TempDir()
			c.addGuard(4)
			c.waitForDisk(c.getDataDirectory(2), 0)
			c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", early)
			c.requireSuccess("member", "remove", "guard-1", "--groups", "shard-0")
			for floor := 100; floor < 110; floor++ {
				c.requireSuccess("apply", "-f", writeFile(t,
					fmt.Sprintf("tenants: [{name: acme, contracts: [{model: sim, floor_rps: %d, deadline_ms: 1000}]}]", floor)))
			}
			c.completeRequests(key, "before", 20)
			c.waitForDisk(c.getDataDirectory(2), 22) // 2 are those of waitForGateways.
			c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", late)
			replaceDirectory(t, filepath.Join(late, earlyGroup), filepath.Join(early, earlyGroup))
			c.restoreGuards([]int{1, 2, 3, 4}, key, "--from", late)
		})
	}
}

func TestRestoreAfterAPruneKeepsRowsComplete(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	data, key := guards[0].DataDirectory, c.file.APIKeys["acme"]
	for batch, found := 0, false; !found; batch++ {
		require.Less(t, batch, 1000, "shard-0 has no snapshot after its second segment")
		c.sendCompletions(key, fmt.Sprint("batch-", batch), 200)
		_, found = findSegmentBeforeSnapshots(t, filepath.Join(data, "shard-0"))
	}
	c.archiveAndPrune(data, t.TempDir())
	firstWindow := time.Now().Unix() + 5
	readReport := func(collect require.TestingT, directory string) (report audit.Report) {
		output, err := newCommand(t, "report", "--json", "--data-dir", directory,
			"--from", fmt.Sprint(firstWindow), "--to", fmt.Sprint(firstWindow+1)).Output()
		require.NoError(collect, err)
		require.NoError(collect, json.Unmarshal(output, &report))
		require.NotEmpty(collect, report.Contracts)
		return report
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report := readReport(collect, data)
		require.True(collect, report.Final)
		require.False(collect, report.Contracts[0].Incomplete)
	}, waitTimeout, 10*pollInterval)

	backup, restored := t.TempDir(), t.TempDir()
	c.requireOffline("backup", "--data-dir", data, "--to", backup)
	c.requireOffline("restore", "--from", backup, "--name", guards[0].Name, "--data-dir", restored)
	for _, directory := range []string{backup, restored} {
		assert.False(t, readReport(t, directory).Contracts[0].Incomplete)
		assert.FileExists(t, filepath.Join(directory, "shard-0", "pruned-tickets"))
	}
}
