package replication_test

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func flipBit(t *testing.T, path string, offset int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[offset] ^= 4
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func declareRestored(config *replication.Config) { config.Restored = true }

func (c *cluster) requireNoLeader() {
	require.Never(c.t, func() bool {
		for _, r := range c.listRunning() {
			if r.machine.getTenure() != 0 {
				return true
			}
		}
		return false
	}, 400*time.Millisecond, 10*time.Millisecond)
}

func TestDamagedReplicaIsRepairedFromPeers(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, getFile func(pattern string) string){
		"wiped":             func(t *testing.T, get func(string) string) { require.NoError(t, os.RemoveAll(get("."))) },
		"log bit flip":      func(t *testing.T, get func(string) string) { flipBit(t, get("hot/*.wal"), 120) },
		"log truncated":     func(t *testing.T, get func(string) string) { require.NoError(t, os.Truncate(get("hot/*.wal"), 300)) },
		"snapshot bit flip": func(t *testing.T, get func(string) string) { flipBit(t, get("snapshots/*.snap"), 260) },
		"snapshot truncated": func(t *testing.T, get func(string) string) {
			require.NoError(t, os.Truncate(get("snapshots/*.snap"), 260))
		},
		"segment bit flip": func(t *testing.T, get func(string) string) { flipBit(t, get("sealed/*.seg"), 260) },
		"segment removed":  func(t *testing.T, get func(string) string) { require.NoError(t, os.Remove(get("sealed/*.seg"))) },
		"head removed":     func(t *testing.T, get func(string) string) { require.NoError(t, os.Remove(get("sealed/head"))) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeVoters, nil, useSmallSegments)
			c.commitValues(80)
			c.waitForConvergence()
			faulty := c.listRunning(c.waitForLeader())[0]
			c.waitUntil("a snapshot exists", func() bool { return len(c.listFiles(faulty.id, "snapshots/*.snap")) > 0 })
			c.stopReplicas(faulty)
			damage(t, func(pattern string) string { return c.listFiles(faulty.id, pattern)[0] })
			faulty = c.startReplica(faulty.id)
			c.commitValues(5)
			c.waitForConvergence()
			c.waitForHistory(faulty)

			// The repaired replica must now count toward the quorum.
			c.stopReplicas(c.listRunning(faulty)[0])
			c.commitValues(2)
		})
	}
}

func TestLaggingReplicaReplaysSealedSegments(t *testing.T) {
	c := startCluster(t, threeVoters, nil, useSmallSegments)
	c.commitValues(3)
	lagging := c.listRunning(c.waitForLeader())[0]
	c.stopReplicas(lagging)
	c.commitValues(150)
	lagging = c.startReplica(lagging.id)
	c.waitForConvergence()
	lagging.machine.update(func() { assert.Empty(t, lagging.machine.importedBulk) })
	c.waitForHistory(lagging)
}

func TestSlowBulkTransferHappensOnce(t *testing.T) {
	var importCount atomic.Int32
	resumed := make(chan struct{})
	c := startCluster(t, threeVoters, nil, func(config *replication.Config, machine *listMachine) {
		useSmallSegments(config, machine)
		config.MinSilence = 5 * time.Second // A new leader would start the transfer again.
		machine.onImportBulk = func() {
			importCount.Add(1)
			<-resumed
		}
	})
	c.commitValues(80)
	c.startReplica(4)
	require.NoError(t, c.waitForLeader().AddMember(t.Context(), 4, false))
	c.waitUntil("the bulk transfer has begun", func() bool { return importCount.Load() > 0 })
	c.commitValues(150)
	close(resumed)
	c.waitForConvergence()
	assert.EqualValues(t, 1, importCount.Load())
}

func TestBulkTransferOutlastsAChangeOfTheLeader(t *testing.T) {
	knownbug.ExpectFailure(t, "transfers of the bulk data", func(t *testing.T) {
		var importCount atomic.Int32
		resumed := make(chan struct{})
		c := startCluster(t, threeVoters, nil, func(config *replication.Config, machine *listMachine) {
			useSmallSegments(config, machine)
			machine.onImportBulk = func() {
				importCount.Add(1)
				<-resumed
			}
		})
		c.commitValues(80)
		c.startReplica(4)
		require.NoError(t, c.callLeader(func(leader *replica) error { return leader.AddMember(t.Context(), 4, false) }))
		c.waitUntil("the bulk transfer has begun", func() bool { return importCount.Load() > 0 })
		require.NoError(t, c.callLeader(func(leader *replica) error { return leader.TransferLeadership(t.Context(), 0) }))
		c.commitValues(1)
		c.waitUntil("the new replica knows the new term", func() bool {
			return c.getReachable(1, 4).GetStatus().Term == c.waitForLeader().GetStatus().Term
		})
		close(resumed)
		c.waitForConvergence()
		assert.EqualValues(t, 1, importCount.Load(), "transfers of the bulk data")
	})
}

// A leader that is cut off in mid-transfer leaves its stream open until the idle timeout.
func TestTransferReplacesThatOfAnEarlierLeader(t *testing.T) {
	c := startCluster(t, threeVoters, nil, nil)
	follower := c.listRunning(c.waitForLeader())[0]
	openTransfer := func(term uint64) (net.Conn, error) {
		client, server := net.Pipe()
		go follower.ServeStream(9, server)
		t.Cleanup(func() { _ = client.Close() })
		request := append(binary.LittleEndian.AppendUint64([]byte{1, 1}, term), make([]byte, 16)...)
		_, err := client.Write(request)
		require.NoError(t, err)
		_, err = io.ReadFull(client, make([]byte, 8)) // The follower's commit index.
		return client, err
	}
	earlier, err := openTransfer(5)
	require.NoError(t, err)
	_, err = openTransfer(6)
	require.NoError(t, err)
	_, err = earlier.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	_, err = openTransfer(5)
	require.ErrorIs(t, err, io.EOF, "a transfer of an earlier term is refused")
}

func TestLaggingReplicaInstallsSnapshotWithBulkData(t *testing.T) {
	c := startCluster(t, threeVoters, nil, func(config *replication.Config, machine *listMachine) {
		useSmallSegments(config, machine)
		config.MaxReplaySegments = 2
	})
	c.commitValues(3)
	lagging := c.listRunning(c.waitForLeader())[0]
	c.stopReplicas(lagging)
	c.commitValues(150)
	// A corrupt snapshot must not be installed, and the leader must replace it.
	for _, r := range c.listRunning() {
		c.waitUntil("one snapshot remains", func() bool {
			return r.Flush(t.Context()) == nil && len(c.listFiles(r.id, "snapshots/*")) == 1
		})
		flipBit(t, c.listFiles(r.id, "snapshots/*.snap")[0], 260)
	}
	lagging = c.startReplica(lagging.id)
	assert.False(t, lagging.GetStatus().Recovering)
	c.waitForConvergence()
	lagging.machine.update(func() {
		assert.Positive(t, lagging.machine.restoreCount)
		assert.Equal(t, "bulk data", lagging.machine.importedBulk)
	})
	c.waitForHistory(lagging)
}

func TestOrdinaryRestartRejoinsWhileAnotherReplicaIsDown(t *testing.T) {
	c := startCluster(t, threeVoters, nil, nil)
	c.commitValues(3)
	c.stopReplicas(c.listRunning()...)
	c.startReplica(2)
	c.startReplica(3)
	c.commitValues(3)
	c.waitForConvergence()
}

// In each case the leader and the faulty replica commit values that the third lacks. The faulty one
// then loses them while the leader is down, so an election would lose them too.
func TestOldDiskDoesNotVote(t *testing.T) {
	replaceByCopy := func(t *testing.T, directory, backup string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(backup, directory))
	}
	overwriteInPlace := func(t *testing.T, directory, backup string) {
		paths, err := filepath.Glob(filepath.Join(backup, "hot", "*.wal"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Rename(path, filepath.Join(directory, "hot", filepath.Base(path))))
		}
	}
	for name, test := range map[string]struct {
		rollBack            func(t *testing.T, directory, backup string)
		watermark, restored bool
	}{
		"empty":             {rollBack: func(t *testing.T, directory, _ string) { require.NoError(t, os.RemoveAll(directory)) }},
		"changed identity":  {rollBack: replaceByCopy},
		"watermark":         {rollBack: overwriteInPlace, watermark: true},
		"declared restored": {rollBack: overwriteInPlace, restored: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeVoters, nil, func(config *replication.Config, _ *listMachine) {
				if test.watermark {
					config.WatermarkFile = config.Directory + ".watermark"
				}
			})
			c.commitValues(3)
			c.waitForConvergence()
			c.stopReplicas(c.listRunning()...)
			backup := filepath.Join(t.TempDir(), "backup")
			require.NoError(t, os.CopyFS(backup, os.DirFS(c.getDirectory(2))))
			c.startReplica(1)
			c.startReplica(2)
			c.commitValues(3)
			c.stopReplicas(c.listRunning()...)

			test.rollBack(t, c.getDirectory(2), backup)
			faulty := c.startReplica(2, func(config *replication.Config) { config.Restored = test.restored })
			c.startReplica(3)
			assert.True(t, faulty.GetStatus().Recovering)
			c.stopReplicas(faulty)
			assert.True(t, c.startReplica(2).GetStatus().Recovering, "the cause must survive a restart")
			c.requireNoLeader()
			c.startReplica(1)
			c.waitForConvergence()
		})
	}
}

func TestWipedMajorityResumesOnlyWhenAllAreDeclaredRestored(t *testing.T) {
	c := startCluster(t, threeVoters, nil, useSmallSegments)
	c.commitValues(60)
	c.waitForConvergence()
	c.stopReplicas(c.listRunning()...)
	c.wipeDirectory(1)
	c.wipeDirectory(2)
	for _, id := range threeVoters {
		c.startReplica(id)
	}
	c.requireNoLeader()
	c.stopReplicas(c.listRunning()...)
	for _, id := range threeVoters {
		c.startReplica(id, declareRestored)
	}
	c.commitValues(3)
	c.waitForConvergence()
	c.waitForHistory(c.listRunning()[0])
}

func TestCopiedGroupResumesOnlyWhenAllAreDeclaredMoved(t *testing.T) {
	c := startCluster(t, threeVoters, []uint64{4}, nil)
	c.commitValues(3)
	c.stopReplicas(c.listRunning()...)
	original := c.root
	c.root = filepath.Join(original, "..", "copy")
	require.NoError(t, os.CopyFS(c.root, os.DirFS(original)))
	declareMoved := func(config *replication.Config) { config.Moved = true }
	c.startReplica(1, declareMoved)
	c.startReplica(2, declareMoved)
	undeclared := c.startReplica(3)
	c.startReplica(4)
	c.requireNoLeader()
	c.stopReplicas(undeclared)
	c.startReplica(3, declareMoved)
	c.commitValues(3)
	c.waitForConvergence()
}

func TestDamagedSoleVoterNeedsDeclaredRestore(t *testing.T) {
	c := startCluster(t, []uint64{1}, nil, nil)
	c.commitValues(3)
	c.stopReplicas(c.listRunning()...)
	require.NoError(t, os.Truncate(c.listFiles(1, "hot/*.wal")[0], 64<<10))
	_, err := c.openReplica(1)
	require.ErrorContains(t, err, "no other voter to recover from")
	c.startReplica(1, declareRestored)
	c.commitValues(1)
	c.waitForConvergence()
}

func TestWipedReplicaAdoptsPrunedHistory(t *testing.T) {
	c := startCluster(t, threeVoters, nil, useSmallSegments)
	c.commitValues(80)
	c.waitForConvergence()
	archive := t.TempDir()
	for _, id := range threeVoters {
		c.waitUntil("a segment is pruned", func() bool {
			_, err := wal.Archive(t.Context(), c.getDirectory(id), archive)
			require.NoError(t, err)
			removedCount, err := wal.Prune(t.Context(), c.getDirectory(id), archive)
			require.NoError(t, err)
			return removedCount > 0
		})
	}
	c.commitValues(80)
	c.stopReplicas(c.listRunning()[0])
	c.wipeDirectory(1)
	wiped := c.startReplica(1)
	c.waitForConvergence()
	c.waitForHistory(wiped, archive)
}
