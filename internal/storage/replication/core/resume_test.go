package core_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The voters return to one backup twice, over a lossy network. The non-voter keeps running with the lost
// entries. The simulator fails if a term is led twice, or if two members apply different entries.
func TestRestoredGroupLeavesTheLostHistory(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			voterCount := []int{3, 1, 5}[seed%3]
			s := newSimulator(t, seed, voterCount, 1, core.Tuning{SegmentBytes: 16 << 10})
			s.waitForLeader()
			s.runFor(100*time.Millisecond + s.drawDuration(300*time.Millisecond))
			voters := s.machines[:voterCount]
			var backups []disk
			for _, m := range voters {
				backups = append(backups, m.disk.clone())
			}
			backupIndex := s.lastIndex
			var epoch protocol.ClusterEpoch
			for range 2 {
				s.runFor(time.Second + s.drawDuration(time.Second))
				for _, m := range voters {
					m.crash()
				}
				s.runFor(time.Second) // The non-voter applies what it has received.
				maps.DeleteFunc(s.committed, func(index uint64, _ wal.Entry) bool { return index > backupIndex })
				s.lastIndex, s.lossRate = backupIndex, []float64{0, 0.01, 0.1}[seed/3%3]
				for index, m := range voters {
					m.disk = backups[index].clone()
					m.disk.state.Recovery = wal.CauseRestored
					m.start()
					s.runFor(s.drawDuration(50 * time.Millisecond))
				}
				s.runUntil("every member follows the new history", s.emptySupersededDisks)

				next := protocol.GetTermEpoch(s.getLeader().node.GetStatus().Term)
				require.Greater(t, next, epoch)
				require.True(t, next.IsDeclared())
				epoch, s.lossRate = next, 0
			}
		})
	}
}

// emptySupersededDisks acts as the host of superseded replicas, and reports whether all have caught up.
func (s *simulator) emptySupersededDisks() bool {
	for _, m := range s.machines {
		if m.node.GetStatus().IsSuperseded {
			m.restartWithEmptyDisk()
		}
	}
	leader := s.getLeader()
	return leader != nil && !slices.ContainsFunc(s.machines, func(m *machine) bool {
		status := m.node.GetStatus()
		return status.Recovery != wal.CauseNone || status.Term != leader.node.GetStatus().Term || m.applied > s.lastIndex
	})
}

func TestRestoredGroupResumesWithoutAVoterOnlyIfAllHostsWait(t *testing.T) {
	for _, test := range []struct {
		hosts     []uint64
		cause     wal.RecoveryCause
		isResumed bool
	}{
		{[]uint64{2, 3}, wal.CauseRestored, true},
		{[]uint64{2, 3}, wal.CauseMoved, false},
		{nil, wal.CauseRestored, false},
		{[]uint64{1, 2, 3}, wal.CauseRestored, false},
		{[]uint64{2, 3, 4}, wal.CauseRestored, false}, // Member 4 may have a later log.
		{[]uint64{2}, wal.CauseRestored, false},
	} {
		s := newSimulator(t, 1, 3, 0, core.Tuning{})
		s.waitForLeader()
		for _, m := range s.machines {
			m.crash()
		}
		s.hosts = test.hosts
		for _, m := range s.machines[1:] {
			m.disk.state.Recovery = test.cause
			m.start()
		}
		s.runFor(3 * time.Second)
		require.Equal(t, test.isResumed, s.machines[1].node.GetStatus().Recovery == wal.CauseNone, "%+v", test)
		require.Equal(t, test.isResumed, s.getLeader() != nil, "%+v", test)
	}
}

// changeMembership retries until a leader accepts the change, and then waits a second for its commit.
func (s *simulator) changeMembership(change core.Change, id uint64) {
	s.runUntil("a leader accepts the change", func() bool {
		leader := s.getLeader()
		if leader == nil {
			return false
		}
		defer leader.finishStep()
		return leader.node.ChangeMembership(s.now, change, id) == nil
	})
	s.runFor(time.Second)
}

// The group moves from members 1-3 to members 4-6. The former restore a backup from before the move.
func TestBackupsFromBothSidesOfAFullMoveElectOneLeader(t *testing.T) {
	const reason = "a former voter leads beside the current voters' leader"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		s := newSimulator(t, 1, 3, 0, core.Tuning{})
		s.waitForLeader()
		s.runFor(100 * time.Millisecond)
		formerVoters, backups := slices.Clone(s.machines), map[uint64]disk{}
		for _, m := range formerVoters {
			backups[m.id] = m.disk.clone()
		}
		for _, former := range formerVoters {
			added := s.addMachine()
			added.start()
			s.changeMembership(core.ChangeAddNonVoter, added.id)
			s.changeMembership(core.ChangePromote, added.id)
			s.changeMembership(core.ChangeRemove, former.id)
		}
		s.hosts = []uint64{4, 5, 6}
		require.Equal(t, s.hosts, s.waitForLeader().node.GetStatus().Membership.Voters)
		for _, m := range s.machines {
			m.crash()
		}
		for _, m := range s.machines[len(formerVoters):] {
			m.disk.state.Recovery = wal.CauseRestored
			m.start()
		}
		s.waitForLeader()
		s.runFor(time.Second)
		for _, m := range formerVoters {
			m.applyDelay = time.Hour // The simulator would otherwise fail at the first diverging entry.
			m.disk = backups[m.id]
			m.disk.state.Recovery = wal.CauseRestored
			m.start()
		}
		for range 300 {
			s.runFor(10 * time.Millisecond)
			for _, m := range formerVoters {
				require.NotEqual(t, m.id, m.node.GetStatus().Leader, reason)
			}
		}
	})
}

func TestRestoresInQuickSuccessionHaveDifferentEpochs(t *testing.T) {
	s := newSimulator(t, 1, 1, 0, core.Tuning{})
	s.waitForLeader()
	s.runFor(100 * time.Millisecond)
	m := s.machines[0]
	backup, backupIndex := m.disk.clone(), s.lastIndex
	var previous protocol.ClusterEpoch
	for range 3 {
		m.crash()
		maps.DeleteFunc(s.committed, func(index uint64, _ wal.Entry) bool { return index > backupIndex })
		s.lastIndex, m.disk = backupIndex, backup.clone()
		m.disk.state.Recovery = wal.CauseRestored
		m.start()
		s.waitForLeader()
		epoch := protocol.GetTermEpoch(m.node.GetStatus().Term)
		require.Greater(t, epoch, previous)
		previous = epoch
	}
}
