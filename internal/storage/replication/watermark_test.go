package replication_test

import (
	"os"
	"path/filepath"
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
	isFailing.Store(false)
	<-committed
	c.commitValues(1)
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
