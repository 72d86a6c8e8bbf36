package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// backUpSecondGuard returns a backup of guard-2 with every earlier control change, and billedCount outcomes.
func (c *deployedCluster) backUpSecondGuard(billedCount int) string {
	backup := c.TempDir()
	c.waitForDisk(c.getDataDirectory(2), billedCount)
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", backup)
	return backup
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
	restoreBothSidesOfAMove(t, "", 2)
}

// Unless guard-4 leads the control group, the catalog keeps its replica, although its shard backup precedes the move.
func TestMovedReplicaRestoresFromABackupBeforeItsAddition(t *testing.T) {
	t.Parallel()
	restoreBothSidesOfAMove(t, "guard-4", 1, 2, 3)
}

func TestShardResumesWhicheverGuardLeadsAfterARestoreFromDifferentBackups(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "when guard-4 wins the first election, on a busy machine", func(t *testing.T) {
		restoreBothSidesOfAMove(t, "", 1, 2, 3)
	})
}

// findFirstControlLeader returns the guard whose current process has led the control group first.
func (c *deployedCluster) findFirstControlLeader() (leader string) {
	pattern := regexp.MustCompile(`"became leader".*"node":"(guard-\d)","group":"control","term":(\d+)`)
	require.Eventually(c, func() bool {
		firstTerm := ""
		for _, process := range c.processes {
			output, _ := os.ReadFile(process.logFile) // The next call reads it again.
			if match := pattern.FindSubmatch(output); match != nil && (firstTerm == "" || string(match[2]) < firstTerm) {
				leader, firstTerm = string(match[1]), string(match[2])
			}
		}
		return leader != ""
	}, waitTimeout, pollInterval)
	return leader
}

// restoreBothSidesOfAMove moves a replica from guard-1 to guard-4, and restores all guards. Those in lateGuardNumbers
// get the shard's log from after the move, and the others from before it. It skips the test if excludedLeader is the
// first control leader.
func restoreBothSidesOfAMove(t *testing.T, excludedLeader string, lateGuardNumbers ...int) {
	c, key := startDeployedCluster(t)
	early := c.backUpSecondGuard(0)
	c.addGuard(4)
	c.requireSuccess("member", "remove", "guard-1", "--groups", "shard-0")
	c.waitForGateways(key)
	tickets := c.completeRequests(key, "before", 20)
	late, mixed := c.backUpSecondGuard(22), t.TempDir()
	replaceDirectory(t, mixed, late)
	for _, name := range []string{"shard-0", "shard-0-ids"} {
		replaceDirectory(t, filepath.Join(mixed, name), filepath.Join(early, name))
	}
	c.terminateGuards()
	for number := 1; number <= 4; number++ {
		source := mixed
		if slices.Contains(lateGuardNumbers, number) {
			source = late
		}
		c.restoreGuard(number, "--from", source)
	}
	if c.findFirstControlLeader() == excludedLeader {
		t.Skipf("%s leads: see TestShardResumesWhicheverGuardLeadsAfterARestoreFromDifferentBackups", excludedLeader)
	}
	c.acknowledgeRestore(key)
	c.waitForShardReplicas("guard-2", "guard-3", "guard-4")
	for index, result := range c.sendCompletions(key, "before", len(tickets)) {
		require.Equal(t, tickets[index], result.ticket)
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
