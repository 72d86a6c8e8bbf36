package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/replication"
)

func TestLeadershipReturnsOnlyToStableAndCurrentReplica(t *testing.T) {
	var watch replicaWatch
	observe := func(seconds int64, replica replication.Replica) bool {
		return watch.observe(time.Unix(seconds, 0), replication.Status{Commit: uint64(seconds), Replicas: []replication.Replica{replica}}, 0)
	}
	assert.False(t, observe(10, replication.Replica{State: replication.StateVoter, Match: 10}), "just after the election")
	assert.False(t, observe(11, replication.Replica{State: replication.StateDown}))
	assert.False(t, observe(14, replication.Replica{State: replication.StateVoter, Match: 14}), "just after its return")
	assert.False(t, observe(17, replication.Replica{State: replication.StateVoter, Match: 13}), "behind the commit")
	assert.True(t, observe(18, replication.Replica{State: replication.StateVoter, Match: 17}))
}
