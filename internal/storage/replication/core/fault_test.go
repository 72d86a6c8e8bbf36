package core_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

var seedCount = flag.Uint64("seeds", 60, "number of random fault schedules")

// faultSchedule injects random faults. It keeps within what the protocol must survive: at most one
// disk is lost or old at a time, and only in a group of at least three voters.
type faultSchedule struct {
	*simulator
	backups map[uint64]disk
	damaged *machine // until a voter that has caught up again is durable
}

func (f *faultSchedule) isDiskLossTolerable(leader *machine) bool {
	if f.damaged != nil && f.damaged.disk.state.Recovery == wal.CauseNone {
		f.damaged = nil
	}
	return f.damaged == nil && leader != nil && len(leader.node.GetStatus().Membership.Voters) >= 3
}

func (f *faultSchedule) injectRandomFault() {
	m, leader := f.machines[f.random.IntN(len(f.machines))], f.getLeader()
	if leader != nil && f.random.IntN(3) == 0 {
		m = leader
	}
	switch kind := f.random.IntN(14); {
	case m.node == nil:
		m.start()
	case kind == 0:
		m.crash()
	case kind == 1:
		for _, m := range f.machines {
			m.crash()
			m.start()
		}
	case kind == 2:
		m.pausedUntil = f.now + f.drawDuration(500*time.Millisecond)
	case kind == 3:
		m.stalledUntil = f.now + f.drawDuration(time.Second)
	case kind == 4:
		links := f.random.Uint64() & f.random.Uint64()
		f.isCut = func(from, to uint64) bool { return links>>((from*8+to)%64)&1 == 1 }
	case kind == 5:
		f.isCut = func(from, to uint64) bool { return from == m.id || to == m.id }
	case kind <= 7:
		f.isCut = nil
	case kind == 8:
		f.backups[m.id] = m.disk.clone()
		m.node.ReportDisconnect(f.now, uint64(1+f.random.IntN(len(f.machines))))
		m.finishStep()
	case kind <= 10 && f.isDiskLossTolerable(leader):
		m.crash()
		m.disk = f.backups[m.id].clone() // Empty without a backup.
		m.disk.state.Recovery, f.damaged = wal.CauseRolledBack, m
		m.start()
	case kind == 11 && leader != nil:
		_ = leader.node.TransferLeadership(f.now, 0) // A refusal is a valid outcome.
		leader.finishStep()
	case kind >= 12 && leader != nil:
		change := []core.Change{core.ChangeAddNonVoter, core.ChangePromote, core.ChangePromote, core.ChangeRemove}[f.random.IntN(4)]
		// A removal together with a lost disk could leave two voters, which tolerate no loss.
		if change != core.ChangeRemove || len(leader.node.GetStatus().Membership.Voters) > 3 {
			_ = leader.node.ChangeMembership(f.now, change, m.id)
			leader.finishStep()
		}
	}
}

func runFaultSchedule(t *testing.T, seed uint64, extraFaults ...func(*simulator)) *simulator {
	s := newSimulator(t, seed, []int{3, 3, 5, 1, 4}[seed%5], int(seed/5%2), core.Tuning{SegmentBytes: 16 << 10})
	s.addMachine().start()
	s.lossRate = []float64{0, 0.01, 0.1}[s.random.IntN(3)]
	s.networkDelay += s.drawDuration(2 * time.Millisecond)
	s.diskDelay += s.drawDuration(5 * time.Millisecond)
	schedule := faultSchedule{simulator: s, backups: map[uint64]disk{}}
	for range 60 {
		s.runFor(s.drawDuration([]time.Duration{5, 50, 300}[s.random.IntN(3)] * time.Millisecond))
		schedule.injectRandomFault()
		for _, injectFault := range extraFaults {
			injectFault(s)
		}
	}

	s.isCut, s.isRelayed, s.lossRate = nil, nil, 0
	for _, m := range s.machines {
		if m.node == nil {
			m.start()
		}
	}
	expectedIndex := s.lastIndex + 10
	s.runUntil("all members have caught up", func() bool {
		leader := s.getLeader()
		return leader != nil && !slices.ContainsFunc(leader.node.GetStatus().Membership.ListMembers(), func(id uint64) bool {
			m := s.machines[id-1]
			return m.applied < expectedIndex || m.node.GetStatus().Recovery != wal.CauseNone
		})
	})
	return s
}

func TestRandomFaultsKeepSafetyAndLiveness(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed)
		})
	}
}

func TestSameSeedGivesSameMessages(t *testing.T) {
	for seed := range uint64(3) {
		assert.Equal(t, runFaultSchedule(t, seed).trace.Sum64(), runFaultSchedule(t, seed).trace.Sum64())
	}
}

// No local signal reveals this rollback. Only the record of the peer that is up does.
func TestPeerRecordRevealsRolledBackDisk(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	faulty := s.waitForLeader()
	s.runFor(50 * time.Millisecond)
	backup := faulty.disk.clone()
	s.runFor(50 * time.Millisecond)
	for _, m := range s.machines {
		m.crash()
	}
	faulty.disk = backup
	peer, third := s.machines[faulty.id%3], s.machines[(faulty.id+1)%3]
	faulty.start()
	peer.start()
	s.runFor(2 * time.Second)
	require.Equal(t, wal.CauseRolledBack, faulty.node.GetStatus().Recovery)
	require.Nil(t, s.getLeader())

	third.start()
	s.runUntil("the old disk has caught up", func() bool { return faulty.node.GetStatus().Recovery == wal.CauseNone })
}

// The wiped replica helped to elect a new leader. If it then acknowledged entries of the deposed
// leader, which cannot know of that election, both would commit at the same indexes.
func TestWipedReplicaDoesNotSupportDeposedLeader(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	deposed := s.waitForLeader()
	s.runFor(50 * time.Millisecond)
	deposed.pausedUntil = s.now + 500*time.Millisecond
	s.isCut = func(from, to uint64) bool { return from == deposed.id || to == deposed.id }
	s.runFor(490 * time.Millisecond)
	successor := s.getLeader()
	require.NotEqual(t, deposed.id, successor.id)

	wiped := s.machines[6-deposed.id-successor.id-1]
	wiped.restartWithEmptyDisk()
	s.isCut = func(from, to uint64) bool { return from == successor.id || to == successor.id }
	s.runFor(2 * time.Second)
	assert.Zero(t, wiped.applied)

	s.isCut = nil
	s.runUntil("the wiped replica has caught up", func() bool { return wiped.node.GetStatus().Recovery == wal.CauseNone })
}

func (m *machine) restartWithEmptyDisk() {
	m.crash()
	m.disk = disk{state: wal.State{Recovery: wal.CauseEmpty}}
	m.start()
}

// A follower has seen recoveries of a replica that the leader has no record of. If that record started
// another recovery during the election, no leader would be left to admit the replica.
func TestRecoveredReplicaVotesDespiteAFollowersOlderRecord(t *testing.T) {
	t.Run("restarted after the recovery", func(t *testing.T) { checkVoteAfterRecovery(t, false, true) })
	t.Run("cut off from the follower until the election", func(t *testing.T) { checkVoteAfterRecovery(t, true, false) })
	t.Run("cut off and restarted", func(t *testing.T) { checkVoteAfterRecovery(t, true, true) })
}

func checkVoteAfterRecovery(t *testing.T, isCutOff, isRestarted bool) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	leader := s.waitForLeader()
	wiped, follower := s.machines[leader.id%3], s.machines[(leader.id+1)%3]
	s.isCut = func(from, to uint64) bool { return from != follower.id && to != follower.id }
	for range 20 {
		wiped.restartWithEmptyDisk()
		s.runFor(500 * time.Millisecond)
	}
	s.isCut = func(from, to uint64) bool { return isCutOff && from != leader.id && to != leader.id }
	wiped.restartWithEmptyDisk()
	s.runUntil("the wiped replica has recovered", func() bool { return wiped.node.GetStatus().Recovery == wal.CauseNone })
	s.runFor(100 * time.Millisecond)
	require.Same(t, leader, s.getLeader())
	leader.crash()
	s.isCut = nil
	if isRestarted {
		wiped.crash()
		wiped.start()
	}
	s.waitForLeader()
}

// The leader promotes a member that reports having caught up, so that must survive a crash.
func TestRecoveryEndsOnDiskFirst(t *testing.T) {
	s := newSimulator(t, 1, 1, 0, core.Tuning{})
	s.diskDelay = 20 * time.Millisecond
	added := s.addMachine()
	added.start()
	require.NoError(t, s.waitForLeader().node.ChangeMembership(s.now, core.ChangeAddNonVoter, added.id))
	s.runUntil("the member has caught up", func() bool { return added.node.GetStatus().Recovery == wal.CauseNone })
	assert.Equal(t, wal.CauseNone, added.disk.state.Recovery)
}

func TestReplicaDoesNotVoteWhileCatchingUp(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	s.networkDelay = 10 * time.Millisecond
	leader := s.waitForLeader()
	wiped := s.machines[leader.id%3]
	wiped.restartWithEmptyDisk()
	s.runUntil("the wiped replica is admitted", func() bool { return wiped.node.GetStatus().Leader != 0 })
	leader.crash()
	s.runFor(2 * time.Second)
	assert.Len(t, s.leaders, 1)
}

// The leader of two voters commits its own removal and has further entries. The other voter hears
// of neither, and would wait forever for a vote that the longer log refuses.
func TestRemovedLeaderDoesNotBlockTheElection(t *testing.T) {
	s := newSimulator(t, 1, 2, 0, core.Tuning{})
	removed := s.waitForLeader()
	s.runFor(50 * time.Millisecond)
	require.NoError(t, removed.node.ChangeMembership(s.now, core.ChangeRemove, removed.id))
	s.isCut = func(from, _ uint64) bool { return from == removed.id }
	removed.proposals = append(removed.proposals, "unreplicated")
	removed.node.Propose(s.now, removed.tenure, []byte("unreplicated"))
	s.runFor(time.Second)
	require.False(t, removed.node.GetStatus().Membership.Contains(removed.id))
	s.isCut = nil
	assert.NotEqual(t, removed.id, s.waitForLeader().id)
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 8, 0, 0, 0, 0})
	f.Add([]byte{1, 2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 0, 5, 2, 1, 1, 0, 0, 0, 0, 3, 0, 1, 0, 0, 0})
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, data []byte) {
		// An empty replica decodes everything but, while waiting, passes nothing to the library.
		s := newSimulator(t, 1, 1, 0, core.Tuning{})
		m := s.addMachine()
		m.start()
		if err := m.node.Receive(0, 1, data); len(data) == 0 || data[0] != 1 && data[0] != 0x81 {
			require.Error(t, err, "a message of an unknown version must be refused")
		}
		require.Zero(t, m.node.GetStatus().Commit)
	})
}
