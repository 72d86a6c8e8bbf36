package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

func TestLeadershipReturnsOnlyToStableAndCurrentReplica(t *testing.T) {
	var watch replicaWatch
	observe := func(seconds int64, replica core.Replica) bool {
		return watch.observe(
			&LeadershipState{
				Monotonic: time.Duration(seconds) * time.Second,
				Commit:    uint64(seconds),
				Replicas:  []core.Replica{replica},
			},
			0,
		)
	}
	assert.False(t, observe(10, core.Replica{State: core.StateVoter, Match: 10}), "just after the election")
	assert.False(t, observe(11, core.Replica{State: core.StateDown}))
	assert.False(t, observe(14, core.Replica{State: core.StateVoter, Match: 14}), "just after its return")
	assert.False(t, observe(17, core.Replica{State: core.StateVoter, Match: 13}), "behind the commit")
	assert.True(t, observe(18, core.Replica{State: core.StateVoter, Match: 17}))
}

func TestBusyShardReturnsOnlyFromAGuardThatLeadsAnother(t *testing.T) {
	for _, test := range []struct {
		openTicketCount       int
		otherLeader, expected protocol.MemberID
	}{{0, 3, 1}, {shard.BusyTicketCount, 3, 0}, {shard.BusyTicketCount, 2, 1}} {
		var policy HandoverPolicy
		state := &LeadershipState{
			Self:            2,
			Epoch:           1,
			Monotonic:       time.Second,
			Now:             1,
			OpenTicketCount: test.openTicketCount,
			Replicas:        []core.Replica{{ID: 1, State: core.StateVoter}},
			Catalog:         &catalog.Catalog{Shards: []catalog.Shard{{Replicas: []protocol.MemberID{1, 2, 3}}, {ID: 1}}},
			GetLeader:       func(uint32) protocol.MemberID { return test.otherLeader },
			GetCatalogTime:  func(protocol.MemberID) protocol.Time { return 0 },
		}
		policy.ChooseSuccessor(state)
		state.Monotonic += stableReplicaDuration
		successor, _ := policy.ChooseSuccessor(state)
		assert.Equal(t, test.expected, successor, "%+v", test)
	}
}

func TestStaleLeaderHandsOverOnlyIfAPeerStaysFresher(t *testing.T) {
	var policy HandoverPolicy
	var peerTime protocol.Time
	state := &LeadershipState{Self: 1, Epoch: 1, Replicas: []core.Replica{{ID: 2, State: core.StateVoter}},
		Catalog:        &catalog.Catalog{Shards: []catalog.Shard{{Replicas: []protocol.MemberID{1, 2, 3}}}},
		GetCatalogTime: func(protocol.MemberID) protocol.Time { return peerTime }}
	chooseAfter := func(duration time.Duration) protocol.MemberID {
		state.Monotonic, state.Now = state.Monotonic+duration, state.Now.Add(duration)
		peerTime = state.Now
		successor, _ := policy.ChooseSuccessor(state)
		return successor
	}
	assert.Zero(t, chooseAfter(time.Second), "the peer is the first to hear from a new control leader")
	state.Catalog.Time = state.Now
	assert.Zero(t, chooseAfter(100*time.Millisecond))
	assert.Zero(t, chooseAfter(300*time.Millisecond), "the catalog is still fresh")
	assert.EqualValues(t, 2, chooseAfter(fresherVoterDuration))
}
