package replication_test

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
)

// useFailingWatermark makes the writes to the replica's watermark fail while isFailing is set.
func useFailingWatermark(isFailing *atomic.Bool) func(*replication.Config, *listMachine) {
	return func(config *replication.Config, _ *listMachine) {
		config.WatermarkFile = config.Directory + ".watermark"
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileWriteAt && filepath.Ext(operation.Path) == ".watermark" {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
}

func TestReplicaDoesNotStartWithoutAWatermark(t *testing.T) {
	var isFailing atomic.Bool
	c := startCluster(t, []uint64{1}, nil, useFailingWatermark(&isFailing))
	c.stopReplicas(c.listRunning()...)
	isFailing.Store(true)
	_, err := c.openReplica(1)
	isFailing.Store(false)
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestReplicaAcknowledgesNothingWhileItsWatermarkFails(t *testing.T) {
	var isFailing atomic.Bool
	c := startCluster(t, []uint64{1}, nil, useFailingWatermark(&isFailing))
	c.commitValues(1)
	leader := c.waitForLeader()
	isFailing.Store(true)
	committed := make(chan struct{})
	go func() {
		defer close(committed)
		_, _ = leader.ReadIndex(t.Context())
	}()
	select {
	case <-committed:
		assert.Fail(t, "an entry was committed without a watermark")
	case <-time.After(300 * time.Millisecond):
	}
	assert.Greater(t, leader.GetStatus().CommitStall, time.Duration(0))
	isFailing.Store(false)
	<-committed
	c.commitValues(1)
}

func TestLeaderMeasuresHowLongFullDisksStopItsCommits(t *testing.T) {
	c := startCluster(t, threeVoters, nil, nil)
	c.commitValues(1)
	c.waitForConvergence()
	setFull := func(isFull bool) {
		for _, r := range c.listRunning() {
			r.faults.SetFull(isFull)
		}
	}
	getStall := func() (stall time.Duration) {
		for _, r := range c.listRunning() {
			stall = max(stall, r.GetStatus().CommitStall)
		}
		return stall
	}
	leader := c.waitForLeader()
	setFull(true)
	go func() { _, _ = leader.ReadIndex(t.Context()) }()
	c.waitUntil("the stall is measured", func() bool { return getStall() > 200*time.Millisecond })
	setFull(false)
	c.waitUntil("the stall ends", func() bool { return getStall() == 0 })
}

// The copy of the watermark is what a kill leaves of it.
func TestRollbackOfTheLastWriteBeforeACrashIsDetected(t *testing.T) {
	c := startCluster(t, threeVoters, nil, useFailingWatermark(new(atomic.Bool)))
	c.commitValues(1)
	c.stopReplicas(c.listRunning()...)
	hotDirectory, watermarkFile := filepath.Join(c.getDirectory(2), "hot"), c.getDirectory(2)+".watermark"
	c.startReplica(1)
	c.startReplica(2)
	c.commitValues(1)
	backup := filepath.Join(t.TempDir(), "hot")
	require.NoError(t, os.CopyFS(backup, os.DirFS(hotDirectory)))
	c.commitValues(1)
	watermark, err := os.ReadFile(watermarkFile)
	require.NoError(t, err)
	c.stopReplicas(c.listRunning()...)

	require.NoError(t, os.WriteFile(watermarkFile, watermark, 0o600))
	require.NoError(t, os.RemoveAll(hotDirectory))
	require.NoError(t, os.Rename(backup, hotDirectory))
	assert.True(t, c.startReplica(2).GetStatus().Recovering)
}

func TestRollbackOfTheLastWriteBeforeAPowerLossIsDetected(t *testing.T) {
	var synced sync.Map // by path, the content of a watermark at its last sync
	c := startCluster(t, threeVoters, nil, func(config *replication.Config, _ *listMachine) {
		config.WatermarkFile = config.Directory + ".watermark"
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && filepath.Ext(operation.Path) == ".watermark" {
				content, err := os.ReadFile(operation.Path)
				synced.Store(operation.Path, content)
				return err
			}
			return nil
		}))
	})
	c.commitValues(1)
	c.stopReplicas(c.listRunning()...)
	hotDirectory, watermarkFile := filepath.Join(c.getDirectory(2), "hot"), c.getDirectory(2)+".watermark"
	c.startReplica(1)
	c.startReplica(2)
	c.commitValues(1)
	backup := filepath.Join(t.TempDir(), "hot")
	require.NoError(t, os.CopyFS(backup, os.DirFS(hotDirectory)))
	c.commitValues(1)
	watermark, _ := synced.Load(watermarkFile)
	c.stopReplicas(c.listRunning()...)

	require.NoError(t, os.WriteFile(watermarkFile, watermark.([]byte), 0o600))
	require.NoError(t, os.RemoveAll(hotDirectory))
	require.NoError(t, os.Rename(backup, hotDirectory))
	assert.True(t, c.startReplica(2).GetStatus().Recovering)
}
