package core_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

// newIdleSimulator returns a group that has been idle for 5 s, and the count of its messages in the last 4 s.
func newIdleSimulator(t *testing.T, seed uint64) (s *simulator, messageCount int) {
	s = newSimulator(t, seed, 3, 0, core.Tuning{})
	s.waitForLeader()
	s.setIdle(true)
	s.runFor(time.Second)
	s.isCut = func(_, _ uint64) bool { messageCount++; return false }
	s.runFor(4*time.Second + s.drawDuration(50*time.Millisecond))
	s.isCut = nil
	require.Len(t, s.leaders, 1)
	return s, messageCount
}

func (s *simulator) setIdle(isIdle bool) {
	s.omitsProposals = isIdle
	for _, m := range s.machines {
		m.node.IsIdle = isIdle
	}
}

func TestIdleGroupOmitsHeartbeats(t *testing.T) {
	const busyMessageCount = 400 * 4 // A heartbeat has a message to and from each follower.
	_, messageCount := newIdleSimulator(t, 1)
	assert.Less(t, messageCount, busyMessageCount/4)
}

func TestFailoverTimeAfterAnIdlePeriod(t *testing.T) {
	for busyTime, limit := range map[time.Duration]time.Duration{0: 120 * time.Millisecond, 100 * time.Millisecond: 80 * time.Millisecond} {
		for _, name := range slices.Sorted(maps.Keys(leaderFaults)) {
			for seed := range uint64(20) {
				s, _ := newIdleSimulator(t, seed)
				s.setIdle(false)
				s.runFor(busyTime)
				s.appliedAt, s.longestStall = s.now, 0
				leaderFaults[name](s, s.getLeader())
				s.runFor(time.Second)
				assert.Less(t, max(s.longestStall, s.now-s.appliedAt), limit, "%s after %v, seed %d", name, busyTime, seed)
				assert.Len(t, s.leaders, 2)
			}
		}
	}
}

func TestIdleLeaderTransfersItsLeadership(t *testing.T) {
	for seed := range uint64(20) {
		s, _ := newIdleSimulator(t, seed)
		leader := s.getLeader()
		require.NoError(t, leader.node.TransferLeadership(s.now, 0))
		leader.finishStep()
		s.runFor(20 * time.Millisecond)
		assert.NotEqual(t, leader.id, s.getLeader().id)
	}
}
