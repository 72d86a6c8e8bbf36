package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/replication/core"
)

func TestLeadershipReturnsOnlyToStableAndCurrentReplica(t *testing.T) {
	var watch replicaWatch
	observe := func(seconds int64, replica core.Replica) bool {
		return watch.observe(&LeadershipState{Monotonic: time.Duration(seconds) * time.Second, Commit: uint64(seconds), Replicas: []core.Replica{replica}}, 0)
	}
	assert.False(t, observe(10, core.Replica{State: core.StateVoter, Match: 10}), "just after the election")
	assert.False(t, observe(11, core.Replica{State: core.StateDown}))
	assert.False(t, observe(14, core.Replica{State: core.StateVoter, Match: 14}), "just after its return")
	assert.False(t, observe(17, core.Replica{State: core.StateVoter, Match: 13}), "behind the commit")
	assert.True(t, observe(18, core.Replica{State: core.StateVoter, Match: 17}))
}
