package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

// getReplica returns observer's view of m.
func (s *simulator) getReplica(observer, m *machine) core.Replica {
	return observer.node.ListReplicas(s.now)[m.id-1]
}

func TestIncompleteVoterDoesNotCountForARemoval(t *testing.T) {
	t.Parallel()
	for expected, makeIncomplete := range map[core.Deficit]func(s *simulator, follower *machine){
		core.DeficitLog:     func(s *simulator, follower *machine) { follower.stalledUntil = s.now + 2*time.Second },
		core.DeficitState:   func(_ *simulator, follower *machine) { follower.applyDelay = 2 * time.Second },
		core.DeficitHistory: func(_ *simulator, follower *machine) { follower.node.LacksHistory = true },
		core.DeficitBulk:    func(_ *simulator, follower *machine) { follower.node.IsBulkUnreadable = true },
	} {
		s := newSimulator(t, 1, 3, 0, core.Tuning{})
		leader := s.waitForLeader()
		impaired, healthy := s.machines[leader.id%3], s.machines[(leader.id+1)%3]
		makeIncomplete(s, impaired)
		s.runFor(1500 * time.Millisecond)
		require.ErrorIs(t, leader.node.ChangeMembership(s.now, core.ChangeRemove, healthy.id), core.ErrRetryable, expected)
		for _, observer := range s.machines {
			assert.Equal(t, expected, s.getReplica(observer, impaired).Deficit)
			assert.True(t, s.getReplica(observer, healthy).IsComplete(), expected)
		}

		impaired.applyDelay, impaired.node.LacksHistory, impaired.node.IsBulkUnreadable = 0, false, false
		s.runFor(3 * time.Second)
		require.NoError(t, leader.node.ChangeMembership(s.now, core.ChangeRemove, healthy.id), expected)
	}
}

func TestRestartedVoterIsCompleteOnlyNearTheCommitIndex(t *testing.T) {
	t.Parallel()
	s, leader, follower := newLoadedSimulator(t)
	follower.crash()
	leader.node.ReportDisconnect(s.now, follower.id)
	s.runFor(3 * time.Second)
	backlogEnd := leader.node.GetStatus().Commit
	follower.start()
	s.runUntil("the leader counts the voter", func() bool { return s.getReplica(leader, follower).IsComplete() })
	assert.GreaterOrEqual(t, s.getReplica(leader, follower).Match, backlogEnd)
}

func TestNewLeaderDoesNotCountALaggingVoter(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	leader := s.waitForLeader()
	stalled, successor := s.machines[leader.id%3], s.machines[(leader.id+1)%3]
	stalled.stalledUntil = s.now + time.Minute
	s.runFor(2 * time.Second)
	require.NoError(t, leader.node.TransferLeadership(s.now, successor.id))
	s.runUntil("the successor leads", func() bool { return s.getLeader() == successor })
	assert.False(t, s.getReplica(successor, stalled).IsComplete())
}
