package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// backUpGuard returns a backup of a guard with every earlier control change, and billedCount outcomes.
func (c *deployedCluster) backUpGuard(number, billedCount int) string {
	backup := c.TempDir()
	c.waitForDisk(c.getDataDirectory(number), billedCount)
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(number), "--to", backup)
	return backup
}

func (c *deployedCluster) backUpSecondGuard(billedCount int) string {
	return c.backUpGuard(2, billedCount)
}

// countStoredMembers returns the count of voters and non-voters in the log of a replica.
func countStoredMembers(t require.TestingT, directory string) int {
	image, err := wal.InspectImage(directory)
	require.NoError(t, err)
	require.NoError(t, image.Close())
	count := len(image.GetContents().Snapshot.Membership.ListMembers())
	for _, entry := range image.GetContents().Entries {
		state, changes := &raftpb.ConfState{}, &raftpb.ConfChangeV2{}
		switch entry.Kind {
		case wal.KindBootstrap:
			require.NoError(t, proto.Unmarshal(entry.Data, state))
		case wal.KindMembershipChange:
			require.NoError(t, proto.Unmarshal(entry.Data, changes))
		default:
		}
		count += len(state.GetVoters())
		for _, change := range changes.GetChanges() {
			count += map[core.Change]int{core.ChangeAddNonVoter: 1, core.ChangeRemove: -1}[change.GetType()]
		}
	}
	return count
}

// waitForShardReplicas waits until the replicas of shard-0 are voters, and have the sorted names.
func (c *deployedCluster) waitForShardReplicas(names ...string) {
	c.waitForStatus(func(status admin.Status) bool {
		shard := status.Shards[0].GroupStatus
		return slices.Equal(names, listReplicaNames(shard)) &&
			!slices.ContainsFunc(shard.Replicas, func(replica admin.ReplicaStatus) bool { return replica.State != "voter" })
	})
	require.EventuallyWithT(c, func(collect *assert.CollectT) { // The status has only the catalog's replicas.
		require.Equal(collect, len(names), countStoredMembers(collect, filepath.Join(c.getDataDirectory(2), "shard-0")))
	}, waitTimeout, pollInterval)
}

func TestShardFromBeforeARemovalRestoresWithALaterControlLog(t *testing.T) {
	for _, backupTime := range []string{"before the addition", "after the addition"} {
		t.Run(backupTime, func(t *testing.T) {
			t.Parallel()
			c, key := startDeployedCluster(t)
			c.waitForGateways(key)
			tickets := c.completeRequests(key, "before", 20)
			early, replicas := c.backUpSecondGuard(22), []string{"guard-2", "guard-3"} // 2 are those of waitForGateways.
			c.addGuard(4)
			if backupTime == "after the addition" {
				c.waitForGateways(key)
				early, replicas = c.backUpSecondGuard(24), append(replicas, "guard-4")
			}
			c.requireSuccess("member", "remove", "guard-1")
			late := c.backUpSecondGuard(0)
			for _, name := range []string{"shard-0", "shard-0-ids"} {
				replaceDirectory(t, filepath.Join(late, name), filepath.Join(early, name))
			}
			c.restoreGuards([]int{2, 3, 4}, key, "--from", late)
			c.waitForShardReplicas(replicas...)
			for index, result := range c.sendCompletions(key, "before", len(tickets)) {
				require.Equal(t, tickets[index], result.ticket)
			}
			c.requireSuccess("member", "add", "guard-4", "--groups", "shard-0")
			c.waitForShardReplicas("guard-2", "guard-3", "guard-4")
			c.backUpSecondGuard(0)
		})
	}
}

// The control log of a removed guard ends before the change that completes the removal.
func TestShardFromBeforeARemovalRestoresWithTheRemovedGuardsBackup(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	early, late := c.backUpSecondGuard(0), t.TempDir()
	c.addGuard(4)
	c.requireSuccess("member", "remove", "guard-3")
	require.EventuallyWithT(t, func(collect *assert.CollectT) { // guard-3 stores the commit of its removal.
		image, err := wal.InspectImage(filepath.Join(c.getDataDirectory(3), "control"))
		require.NoError(collect, err)
		require.NoError(collect, image.Close())
		voters, err := core.ListStoredVoters(image.GetContents())
		require.NoError(collect, err)
		require.NotContains(collect, voters, uint64(3))
	}, waitTimeout, pollInterval)
	require.NoError(t, c.processes["guard-3"].terminate()) // A removed guard is not backed up while it runs.
	delete(c.processes, "guard-3")
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(3), "--to", late)
	_, err := runCommand(t, "restore", "--from", early, "--from", late, "--name", "guard-3", "--data-dir", t.TempDir())
	require.ErrorContains(t, err, "had left every group")
	c.restoreGuards([]int{1, 2, 4}, key, "--from", early, "--from", late)
	c.waitForShardReplicas("guard-1", "guard-2")
	c.requireSuccess("member", "remove", "guard-3")
	c.requireSuccess("member", "add", "guard-4", "--groups", "shard-0")
	c.waitForShardReplicas("guard-1", "guard-2", "guard-4")
}

// guard-1 resumes the control group, and has the shard's log from before its replica moved to guard-4.
func TestGuardsRestoreAShardFromBothSidesOfAMove(t *testing.T) {
	t.Parallel()
	c := startMovedCluster(t, "guard-1")
	c.restoreBothSides(2)
	c.requireLaterLog()
}

// The catalog keeps the replica of guard-4, although its shard backup precedes the move.
func TestMovedReplicaRestoresFromABackupBeforeItsAddition(t *testing.T) {
	t.Parallel()
	c := startMovedCluster(t, "guard-1")
	c.restoreBothSides(1, 2, 3)
	c.requireLaterLog()
}

func TestShardResumesFromTheLaterBackupIfTheControlLeaderHasTheEarlier(t *testing.T) {
	for name, test := range map[string]struct {
		leaderNumber     int
		lateGuardNumbers []int
	}{
		"the new host leads":                     {4, []int{1, 2, 3}},
		"only the new host has the later backup": {2, []int{4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMovedCluster(t, "guard-1")
			c.restoreControlFirst(test.leaderNumber, test.lateGuardNumbers...)
			c.requireLaterLog()
		})
	}
}

// guard-4 has the longest log of the shard, but is no voter in it.
func TestShardResumesFromDifferentBackupsBeforeAMove(t *testing.T) {
	t.Parallel()
	c := new(movedCluster)
	c.deployedCluster, c.apiKey = startDeployedCluster(t)
	c.earlyBackup = c.backUpSecondGuard(0)
	c.waitForGateways(c.apiKey)
	longerBackup := c.backUpSecondGuard(2)
	c.addGuard(4)
	c.requireSuccess("member", "remove", "guard-1", "--groups", "shard-0")
	c.lateBackup = c.backUpSecondGuard(0)
	shorterSource := c.copyWithEarlyShard(c.lateBackup)
	c.earlyBackup = longerBackup
	c.terminateGuards()
	for number := 1; number <= 3; number++ {
		c.restoreGuard(number, "--from", shorterSource)
	}
	c.restoreGuard(4, "--from", c.copyWithEarlyShard(c.lateBackup))
	c.acknowledgeRestore(c.apiKey)
	c.waitForShardReplicas("guard-1", "guard-2", "guard-3")
}

func TestShardResumesFromDifferentBackupsAfterMostReplicasMoved(t *testing.T) {
	t.Parallel()
	const reason = "shard-0 has no leader"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startMovedCluster(t, "guard-1", "guard-2")
		c.restoreControlFirst(4, 1, 2, 3)
		require.Eventually(t, func() bool {
			output, _ := c.runCommand("status", "--json") // A failure has no leader either.
			return gjson.Get(output, "shards.0.leader").String() != ""
		}, 5*time.Second, pollInterval, reason)
	})
}

// movedCluster has backups of shard-0 from before and after guard-4 replaced some of its replicas.
type movedCluster struct {
	*deployedCluster
	apiKey string
	// tickets are only in lateBackup.
	tickets                 []string
	earlyBackup, lateBackup string
}

func startMovedCluster(t *testing.T, removedNames ...string) *movedCluster {
	c := new(movedCluster)
	c.deployedCluster, c.apiKey = startDeployedCluster(t)
	c.earlyBackup = c.backUpSecondGuard(0)
	c.addGuard(4)
	for _, name := range removedNames {
		c.requireSuccess("member", "remove", name, "--groups", "shard-0", "--allow-fewer-voters")
	}
	c.waitForGateways(c.apiKey)
	c.tickets = c.completeRequests(c.apiKey, "before", 20)
	c.lateBackup = c.backUpGuard(3, 22)
	return c
}

// copyWithEarlyShard returns a copy of backup with the shard of earlyBackup.
func (c *movedCluster) copyWithEarlyShard(backup string) string {
	mixed := c.TempDir()
	replaceDirectory(c.T, mixed, backup)
	for _, name := range []string{"shard-0", "shard-0-ids"} {
		replaceDirectory(c.T, filepath.Join(mixed, name), filepath.Join(c.earlyBackup, name))
	}
	return mixed
}

// listSources returns a backup for each guard number. Only lateGuardNumbers get the shard from after the move.
func (c *movedCluster) listSources(lateGuardNumbers []int) map[int]string {
	mixed := c.copyWithEarlyShard(c.lateBackup)
	sources := map[int]string{1: mixed, 2: mixed, 3: mixed, 4: mixed}
	for _, number := range lateGuardNumbers {
		sources[number] = c.lateBackup
	}
	return sources
}

func (c *movedCluster) restoreBothSides(lateGuardNumbers ...int) {
	sources := c.listSources(lateGuardNumbers)
	c.terminateGuards()
	for number := 1; number <= 4; number++ {
		c.restoreGuard(number, "--from", sources[number])
	}
}

// restoreControlFirst is restoreBothSides in a fixed order: leaderNumber, which has the earlier shard and the longest
// control log, resumes the control group before guard-4 opens the shard.
func (c *movedCluster) restoreControlFirst(leaderNumber int, lateGuardNumbers ...int) {
	sources := c.listSources(lateGuardNumbers)
	c.createKey("key", "create", "acme")
	sources[leaderNumber] = c.copyWithEarlyShard(c.backUpGuard(3, 0))
	c.terminateGuards()
	for number := 1; number <= 3; number++ {
		c.restoreGuard(number, "--from", sources[number])
	}
	directory := c.getDataDirectory(4)
	require.NoError(c, os.RemoveAll(directory))
	c.requireOffline("restore", "--name", "guard-4", "--data-dir", directory, "--from", sources[4])
	// A file at the path of its request IDs keeps guard-4 from opening the replica.
	path, savedPath := filepath.Join(directory, "shard-0-ids"), filepath.Join(c.TempDir(), "ids")
	require.NoError(c, os.MkdirAll(path, 0o700))
	require.NoError(c, os.Rename(path, savedPath))
	require.NoError(c, os.WriteFile(path, nil, 0o600))
	c.startGuard(4)
	c.recoverToken(clusterfile.Node{Name: "guard-4"})
	require.NoError(c, c.processes["guard-4"].terminate())
	require.NoError(c, os.Remove(path))
	require.NoError(c, os.Rename(savedPath, path))
	c.startGuard(4)
}

func (c *movedCluster) requireLaterLog() {
	c.acknowledgeRestore(c.apiKey)
	c.waitForShardReplicas("guard-2", "guard-3", "guard-4")
	for index, result := range c.sendCompletions(c.apiKey, "before", len(c.tickets)) {
		require.Equal(c, c.tickets[index], result.ticket)
	}
}

func TestBackupFromDuringAnAdditionLeavesNoReplicaDown(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.addGuard(4)
	c.requireSuccess("member", "remove", "guard-4", "--groups", "shard-0")
	// A file at the path of its request IDs keeps guard-4 from opening the replica, which stays a non-voter.
	require.NoError(t, c.processes["guard-4"].terminate())
	path := filepath.Join(c.getDataDirectory(4), "shard-0-ids")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	c.startGuard(4)
	c.waitForStatus(func(status admin.Status) bool {
		_, err := c.runCommand("member", "add", "guard-4", "--groups", "shard-0", "--timeout", "1s")
		return err != nil && len(status.Shards[0].Replicas) == 4
	})
	c.restoreGuards([]int{1, 2, 3, 4}, key, "--from", c.backUpSecondGuard(0))
	c.waitForShardReplicas("guard-1", "guard-2", "guard-3")
}
