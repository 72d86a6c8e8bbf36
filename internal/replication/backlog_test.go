package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/replication"
)

func TestFollowerWithBlockedStateMachineStopsAppendingAndCatchesUp(t *testing.T) {
	c := startCluster(t, []uint64{1, 2}, []uint64{3}, func(config *replication.Config, _ *listMachine) { config.MaxUnappliedBytes = 1 << 10 })
	c.commitValues(1)
	c.waitForConvergence()
	blocked := c.getReachable(1, 3)
	blocked.machine.update(func() {
		for attempt := 0; blocked.Status().Commit+100 > c.waitForLeader(blocked).Status().Commit; attempt++ {
			require.Less(t, attempt, 100, "the follower's backlog is not bounded")
			c.commitValues(20, blocked)
		}
	})
	c.waitForConvergence()
}
