package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// newLoadedSimulator proposes 10 MB/s on machines that can each send 32 MB/s, 1 ms apart.
func newLoadedSimulator(t *testing.T) (s *simulator, leader, follower *machine) {
	s = newSimulator(t, 1, 3, 0, core.Tuning{})
	s.networkDelay = time.Millisecond
	s.sendBytesPerSecond = 32_000_000
	s.proposalPadding = 20_000
	leader = s.waitForLeader()
	s.runFor(2 * time.Second)
	return s, leader, s.machines[leader.id%3]
}

func (s *simulator) waitUntilCaughtUp(m *machine) {
	s.runUntil("the replica has caught up", func() bool { return m.applied+10 > s.lastIndex })
}

func TestCatchUpDoesNotDelayCommits(t *testing.T) {
	t.Parallel()
	returns := map[string]func(s *simulator, leader, follower *machine) (returning *machine){
		"restarted follower": func(s *simulator, leader, follower *machine) *machine {
			follower.crash()
			leader.node.ReportDisconnect(s.now, follower.id)
			s.runFor(time.Second)
			follower.start()
			return follower
		},
		"wiped follower": func(_ *simulator, _, follower *machine) *machine {
			follower.crash()
			follower.disk = disk{state: wal.State{Recovery: wal.CauseEmpty}}
			follower.start()
			return follower
		},
		// It answers 100 heartbeats at once, and the library repeats its probe for each answer.
		"paused leader": func(s *simulator, leader, _ *machine) *machine {
			leader.pausedUntil = s.now + time.Second
			s.runFor(time.Second - time.Millisecond)
			return leader
		},
	}
	for name, injectFault := range returns {
		t.Run(name, func(t *testing.T) {
			s, leader, follower := newLoadedSimulator(t)
			returning := injectFault(s, leader, follower)
			tenure := s.getLeader().tenure
			s.longestStall = 0
			s.waitUntilCaughtUp(returning)
			assert.Equal(t, tenure, s.getLeader().tenure)
			assert.Less(t, s.longestStall, 30*time.Millisecond)
		})
	}
}

func TestDistantFollowerCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	s, _, _ := newLoadedSimulator(t)
	s.networkDelay = 30 * time.Millisecond
	s.runFor(time.Second)
	follower := s.machines[s.waitForLeader().id%3]
	follower.crash()
	s.runFor(500 * time.Millisecond)
	follower.start()
	s.runUntil("the replica is within two round trips", func() bool { return follower.applied+60 > s.lastIndex })
}

func TestLoadedLeaderOutlastsAShortPause(t *testing.T) {
	t.Parallel()
	s, leader, _ := newLoadedSimulator(t)
	leader.pausedUntil = s.now + 50*time.Millisecond
	s.runFor(200 * time.Millisecond)
	assert.Len(t, s.leaders, 1)
}

// A pause just over the failure timeout may cause one election, which must cost less than the pause.
func TestElectionDoesNotProlongAPause(t *testing.T) {
	t.Parallel()
	const pause = 100 * time.Millisecond
	s, leader, _ := newLoadedSimulator(t)
	leader.pausedUntil, s.longestStall = s.now+pause, 0
	s.runFor(500 * time.Millisecond)
	assert.LessOrEqual(t, len(s.leaders), 2)
	assert.Less(t, max(s.longestStall, s.now-s.appliedAt), pause)
}

func TestLoadedFailoverTime(t *testing.T) {
	t.Parallel()
	for name, injectFault := range leaderFaults {
		s, leader, _ := newLoadedSimulator(t)
		s.longestStall = 0
		injectFault(s, leader)
		s.runFor(500 * time.Millisecond)
		assert.Len(t, s.leaders, 2, name)
		assert.Less(t, max(s.longestStall, s.now-s.appliedAt), 100*time.Millisecond, name)
	}
}

func TestLoadedLeaderOutlastsDelayedResponses(t *testing.T) {
	t.Parallel()
	s, leader, _ := newLoadedSimulator(t)
	for _, m := range s.machines {
		if m != leader {
			m.sendingUntil = s.now + 170*time.Millisecond
		}
	}
	s.runFor(400 * time.Millisecond)
	assert.Len(t, s.leaders, 1)
}

// The leader offers to resign meanwhile. An election after the pause would only prolong the stall.
func TestLeaderOutlastsAPauseOfAllFollowers(t *testing.T) {
	t.Parallel()
	s, leader, _ := newLoadedSimulator(t)
	for _, m := range s.machines {
		if m != leader {
			m.pausedUntil = s.now + 170*time.Millisecond
		}
	}
	s.runFor(400 * time.Millisecond)
	assert.Len(t, s.leaders, 1)
}

// On a busy machine, timers are late more often than the failure timeout lasts.
func TestLeaderWithLateTimersResignsIfItCannotReceive(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, 3, 0, core.Tuning{MinSilence: 200 * time.Millisecond})
	leader := s.waitForLeader()
	s.runFor(time.Second)
	leaderFaults["cannot receive"](s, leader)
	for range 5 {
		leader.pausedUntil = s.now + 25*time.Millisecond
		s.runFor(100 * time.Millisecond)
	}
	assert.Len(t, s.leaders, 2)
}

// The failure timeout is one that repeated pauses cause, and the limit is the default decision_timeout.
func TestStarvedLeaderThatCannotReceiveIsReplacedInASecond(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{MinSilence: 340 * time.Millisecond})
	leader := s.waitForLeader()
	s.runFor(time.Second)
	leaderFaults["cannot receive"](s, leader)
	for end := s.now + time.Second; s.now < end; s.runFor(41 * time.Millisecond) {
		leader.pausedUntil = s.now + 40*time.Millisecond
	}
	assert.Len(t, s.leaders, 2)
}

func TestLeaderThatCannotBeReplacedKeepsItsTenure(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	leader := s.waitForLeader()
	tenure := leader.tenure
	down := s.machines[leader.id%3]
	paused := s.machines[(leader.id+1)%3]
	down.crash()
	s.runFor(time.Second)
	paused.pausedUntil = s.now + 200*time.Millisecond
	s.runFor(time.Second)
	assert.Equal(t, tenure, leader.tenure)
	assert.Less(t, s.longestStall, 220*time.Millisecond)

	paused.crash()
	s.runFor(time.Second)
	assert.Zero(t, leader.node.GetStatus().Leader, "a leader without a quorum must step down in the end")
}

func TestLaggingVoterIsNoTransferTarget(t *testing.T) {
	t.Parallel()
	for name, makeLag := range map[string]func(s *simulator, follower *machine){
		"log":           func(s *simulator, follower *machine) { follower.stalledUntil = s.now + time.Second },
		"state machine": func(_ *simulator, follower *machine) { follower.applyDelay = time.Second },
	} {
		s := newSimulator(t, 1, 3, 0, core.Tuning{})
		leader := s.waitForLeader()
		tenure, follower := leader.tenure, s.machines[leader.id%3]
		makeLag(s, follower)
		s.runFor(200 * time.Millisecond)
		require.ErrorIs(t, leader.node.TransferLeadership(s.now, follower.id), core.ErrRetryable, name)
		assert.Equal(t, tenure, leader.node.GetStatus().Tenure, name)

		follower.applyDelay = 0
		s.runFor(time.Second)
		require.NoError(t, leader.node.TransferLeadership(s.now, follower.id), name)
		s.runFor(20 * time.Millisecond)
		assert.Same(t, follower, s.getLeader(), name)
	}
}

func TestTransferToASilentVoterEndsAfterTheFailureTimeout(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	leader := s.waitForLeader()
	s.runFor(100 * time.Millisecond)
	target := s.machines[leader.id%3]
	target.crash()
	s.longestStall = 0
	require.NoError(t, leader.node.TransferLeadership(s.now, target.id))
	s.runFor(time.Second)
	assert.Same(t, leader, s.getLeader())
	assert.Less(t, s.longestStall, 60*time.Millisecond)
}

func TestVoterWithApplyBacklogCampaignsLast(t *testing.T) {
	for _, offset := range []uint64{0, 1} {
		s := newSimulator(t, 1, 3, 0, core.Tuning{})
		leader := s.waitForLeader()
		s.machines[(leader.id+offset)%3].applyDelay = time.Second
		s.runFor(200 * time.Millisecond)
		leader.crash()
		s.runFor(80 * time.Millisecond)
		assert.NotNil(t, s.getLeader(), "offset %d", offset)
	}
}
