package replication_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication"
)

func TestFollowerWithBlockedStateMachineStopsAppendingAndCatchesUp(t *testing.T) {
	c := startCluster(
		t,
		[]uint64{1, 2},
		[]uint64{3},
		func(config *replication.Config, _ *listMachine) { config.MaxUnappliedBytes = 1 << 10 },
	)
	c.commitValues(1)
	c.waitForConvergence()
	blocked := c.getReachable(1, 3)
	blocked.machine.update(func() {
		for attempt := 0; blocked.GetStatus().Commit+100 > c.waitForLeader(blocked).GetStatus().Commit; attempt++ {
			require.Less(t, attempt, 100, "the follower's backlog is not bounded")
			c.commitValues(20, blocked)
		}
	})
	c.waitForConvergence()
}

// The leader's appends still succeed, as they do in preallocated files on a full disk.
func TestLeaderThatCannotSealHandsOver(t *testing.T) {
	var fullMember atomic.Uint64
	c := startCluster(t, []uint64{1, 2, 3}, nil, func(config *replication.Config, machine *listMachine) {
		useSmallSegments(config, machine)
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if fullMember.Load() == config.Self && operation.Kind == errorfs.OpCreate &&
				strings.Contains(operation.Path, "sealed") {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	c.commitValues(1)
	full := c.waitForLeader()
	fullMember.Store(full.id)
	c.commitValues(200)
	require.NotEqual(t, full.id, c.waitForLeader().id)
	fullMember.Store(0)
	c.waitForConvergence()
}
