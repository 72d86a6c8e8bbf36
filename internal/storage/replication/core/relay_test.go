package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

func TestRelayedFollowerAppliesTheLogAndCountsAsDown(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	leader := s.waitForLeader()
	follower := s.machines[leader.id%3]
	s.isRelayed = func(from, to uint64) bool {
		return from == leader.id && to == follower.id || from == follower.id && to == leader.id
	}
	s.runFor(time.Second)
	index := s.lastIndex
	s.runFor(10 * time.Millisecond)
	assert.Greater(t, follower.applied, index)
	assert.Len(t, s.leaders, 1)
	assert.Equal(t, core.StateDown, leader.node.ListReplicas(s.now)[follower.id-1].State)
}

func TestRelayedMessagesSustainNoLeader(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulator(t, seed, 3, 0, core.Tuning{})
		s.runFor(300 * time.Millisecond)
		former := s.getLeader()
		s.longestStall = 0
		s.isRelayed = func(from, to uint64) bool { return from == former.id || to == former.id }
		s.runFor(time.Second)
		assert.NotEqual(t, former.id, s.getLeader().id, "seed %d", seed)
		assert.Len(t, s.leaders, 2, "seed %d", seed)
		assert.Less(t, s.longestStall, 80*time.Millisecond, "seed %d", seed)
	}
}

func TestRelayedMessagesElectNoLeader(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	s.waitForLeader().crash()
	s.isRelayed = func(uint64, uint64) bool { return true }
	s.runFor(5 * time.Second)
	assert.Len(t, s.leaders, 1)
}

func TestRelayedFollowerRecoversALostDiskFromASnapshot(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulator(t, seed, 3, 0, core.Tuning{SegmentBytes: 4 << 10})
		leader := s.waitForLeader()
		follower := s.machines[leader.id%3]
		s.isRelayed = func(from, to uint64) bool {
			return from == leader.id && to == follower.id || from == follower.id && to == leader.id
		}
		s.runFor(time.Second)
		assert.Positive(t, leader.disk.snapshot.Index)
		follower.restartWithEmptyDisk()
		s.runUntil("the follower has recovered", func() bool { return follower.node.GetStatus().Recovery == wal.CauseNone })
		assert.Len(t, s.leaders, 1)
	}
}

func TestRandomFaultsWithRelaysKeepSafetyAndLiveness(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed, func(s *simulator) {
				if s.random.IntN(6) == 0 {
					links := s.random.Uint64() & s.random.Uint64()
					s.isRelayed = func(from, to uint64) bool { return links>>((min(from, to)*8+max(from, to))%64)&1 == 1 }
				}
			})
		})
	}
}
