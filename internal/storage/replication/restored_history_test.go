package replication_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func disableSnapshots(config *replication.Config, _ *listMachine) {
	config.SegmentBytes, config.SnapshotBytes = 4<<10, 1<<40
}

// saveHotFiles returns a function that puts the present hot files of a stopped replica back.
func (c *cluster) saveHotFiles(id uint64) (restoreHotFiles func()) {
	hot, saved := filepath.Join(c.getDirectory(id), "hot"), filepath.Join(c.t.TempDir(), "hot")
	require.NoError(c.t, os.CopyFS(saved, os.DirFS(hot)))
	return func() {
		// The directory keeps its inode, as after the rollback of a block device.
		for _, path := range c.listFiles(id, "hot/*") {
			require.NoError(c.t, os.Remove(path))
		}
		require.NoError(c.t, os.CopyFS(hot, os.DirFS(saved)))
	}
}

func TestSealedHistoryFollowsACutLog(t *testing.T) {
	for name, isPruned := range map[string]bool{"sealed": false, "pruned": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, []uint64{1}, nil, disableSnapshots)
			c.commitValues(3)
			c.stopReplicas(c.listRunning()...)
			restoreHotFiles, keptCount := c.saveHotFiles(1), len(c.expected)
			r := c.startReplica(1)
			c.commitValues(60)
			require.NoError(t, r.SealSegment(t.Context()))
			c.stopReplicas(r)
			if isPruned {
				archive := t.TempDir()
				_, err := wal.Archive(t.Context(), c.getDirectory(1), archive)
				require.NoError(t, err)
				_, err = wal.Prune(t.Context(), c.getDirectory(1), archive)
				require.NoError(t, err)
			}
			restoreHotFiles()
			c.expected = c.expected[:keptCount]

			r = c.startReplica(1, declareRestored)
			c.commitValues(2)
			require.NoError(t, r.Flush(t.Context()))
			reader, err := wal.OpenReader(c.getDirectory(1))
			require.NoError(t, err)
			require.Equal(t, r.GetStatus().Commit, reader.GetLastIndex())
			c.waitForHistory(r)

			c.commitValues(30)
			require.NoError(t, r.SealSegment(t.Context()))
			c.stopReplicas(r)
			quarantined := c.listFiles(1, "damaged/*")
			r = c.startReplica(1)
			c.commitValues(1)
			c.waitForHistory(r)
			require.Equal(t, quarantined, c.listFiles(1, "damaged/*"), "a replay keeps the new history's segments")
		})
	}
}

func (c *cluster) growToThreeVoters() {
	for _, id := range threeVoters[1:] {
		c.startReplica(id)
		require.NoError(c.t, c.callLeader(func(leader *replica) error { return leader.AddMember(c.t.Context(), id, true) }))
	}
	c.commitValues(10)
	c.waitForConvergence()
}

func TestLogFromBeforeGrowthDoesNotResumeAlone(t *testing.T) {
	for name, isRestored := range map[string]bool{"damaged": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, []uint64{1}, nil, nil)
			c.commitValues(3)
			c.stopReplicas(c.listRunning()...)
			restoreHotFiles := c.saveHotFiles(1)
			c.startReplica(1)
			c.growToThreeVoters()
			c.stopReplicas(c.listRunning()...)
			restoreHotFiles()
			require.NoError(t, os.Truncate(c.listFiles(1, "hot/*.wal")[0], 64<<10))

			c.startReplica(1, func(config *replication.Config) {
				config.Restored = isRestored
				config.ListRecordedVoters = func() ([]uint64, bool) { return threeVoters, true }
			})
			c.requireNoLeader()
			c.startReplica(2)
			c.startReplica(3)
			c.commitValues(2)
			c.waitForConvergence()
		})
	}
}

func TestDamagedSoleVoterStopsOnceItsRecordsAreKnown(t *testing.T) {
	c := startCluster(t, []uint64{1}, nil, nil)
	c.commitValues(3)
	c.stopReplicas(c.listRunning()...)
	require.NoError(t, os.Truncate(c.listFiles(1, "hot/*.wal")[0], 64<<10))
	var isKnown atomic.Bool
	r := c.startReplica(1, func(config *replication.Config) {
		config.ListRecordedVoters = func() ([]uint64, bool) { return []uint64{1}, isKnown.Load() }
	})
	isKnown.Store(true)
	c.waitUntil("the replica stops", func() bool { return r.GetStatus().Err != nil })
	require.ErrorContains(t, r.GetStatus().Err, "no other voter to recover from")
}

func TestLostBulkDataIsRecoveredFromVotersAddedAfterTheSnapshot(t *testing.T) {
	c := startCluster(t, []uint64{1}, nil, useSmallSegments)
	c.commitValues(60)
	c.waitUntil("a snapshot exists", func() bool { return len(c.listFiles(1, "snapshots/*.snap")) > 0 })
	c.stopReplicas(c.listRunning()...)
	c.configure = disableSnapshots
	c.startReplica(1)
	c.growToThreeVoters()
	c.stopReplicas(c.listRunning()...)

	c.startReplica(1, func(config *replication.Config) {
		config.StateMachine = &bulkLostMachine{StateMachine: config.StateMachine}
	})
	c.startReplica(2)
	c.startReplica(3)
	c.commitValues(2)
	c.waitForConvergence()
}

// bulkLostMachine can restore no snapshot until it has imported bulk data.
type bulkLostMachine struct {
	replication.StateMachine
	hasBulk atomic.Bool
}

func (m *bulkLostMachine) ImportBulk(reader io.Reader) error {
	m.hasBulk.Store(true)
	return m.StateMachine.ImportBulk(reader)
}

func (m *bulkLostMachine) Restore(reader io.Reader) error {
	if !m.hasBulk.Load() {
		return replication.ErrBulkLost
	}
	return m.StateMachine.Restore(reader)
}

// Members 1 and 2 commit values that 3 lacks. Member 2 then returns to its earlier disk, with the same inodes,
// while 1 is down. Like every guard, it has a watermark, which restoresWatermark also rolls back.
func startGroupAndRollBackADisk(t *testing.T, restoresWatermark bool) *cluster {
	c := startCluster(t, threeVoters, nil, func(config *replication.Config, _ *listMachine) {
		config.WatermarkFile = config.Directory + ".watermark"
	})
	c.commitValues(3)
	c.waitForConvergence()
	c.stopReplicas(c.listRunning()...)
	restoreHotFiles, watermarkFile := c.saveHotFiles(2), c.getDirectory(2)+".watermark"
	watermark, err := os.ReadFile(watermarkFile)
	require.NoError(t, err)
	c.startReplica(1)
	c.startReplica(2)
	c.commitValues(3)
	c.stopReplicas(c.listRunning()...)
	restoreHotFiles()
	if restoresWatermark {
		require.NoError(t, os.WriteFile(watermarkFile, watermark, 0o600))
	}
	c.startReplica(2)
	c.startReplica(3)
	return c
}

func TestUndeclaredRollbackLosesNoCommittedEntry(t *testing.T) {
	c := startGroupAndRollBackADisk(t, false)
	c.requireNoLeader()
	c.startReplica(1)
	c.commitValues(1)
	require.Equal(t, c.expected, c.waitForLeader().machine.getValues())
}

func TestRollbackOfAWholeMachineLosesNoCommittedEntry(t *testing.T) {
	const reason = "a leader lacks committed values"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startGroupAndRollBackADisk(t, true)
		require.Never(t, func() bool {
			return slices.ContainsFunc(c.listRunning(), func(r *replica) bool {
				return r.machine.getTenure() != 0 && len(r.machine.getValues()) < len(c.expected)
			})
		}, 30*time.Second, 10*time.Millisecond, reason)
	})
}

// The emptied voter may have been the only other holder of entries that a third one committed before its removal.
func TestGroupOfTwoKeepsItsEntriesAfterALostDisk(t *testing.T) {
	c := startGroupOfTwoAndLoseADisk(t)
	c.startReplica(1)
	c.startReplica(2)
	c.requireNoLeader()
	c.stopReplicas(c.listRunning()...)
	c.startReplica(1, declareRestored)
	c.startReplica(2, declareRestored)
	c.commitValues(2)
	c.waitForConvergence()
}

// startGroupOfTwoAndLoseADisk returns a stopped cluster in which the directory of member 1 is deleted.
func startGroupOfTwoAndLoseADisk(t *testing.T) *cluster {
	c := startCluster(t, []uint64{1, 2}, nil, nil)
	c.commitValues(3)
	c.stopReplicas(c.listRunning()...)
	require.NoError(t, os.RemoveAll(c.getDirectory(1)))
	return c
}
