package core_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
)

// These tests run in virtual time, so their limits do not depend on the machine.

var leaderFaults = map[string]func(s *simulator, leader *machine){
	"kill with reset": func(s *simulator, leader *machine) {
		leader.crash()
		for _, m := range s.machines {
			m.scheduleStep(s.drawDuration(time.Millisecond), func() { m.node.ReportDisconnect(s.now, leader.id) })
		}
	},
	"power loss": func(_ *simulator, leader *machine) { leader.crash() },
	"pause":      func(s *simulator, leader *machine) { leader.pausedUntil = s.now + 900*time.Millisecond },
	"partition": func(s *simulator, leader *machine) {
		s.isCut = func(from, to uint64) bool { return from == leader.id || to == leader.id }
	},
	"cannot send":    func(s *simulator, leader *machine) { s.isCut = func(from, _ uint64) bool { return from == leader.id } },
	"cannot receive": func(s *simulator, leader *machine) { s.isCut = func(_, to uint64) bool { return to == leader.id } },
	"disk stall":     func(s *simulator, leader *machine) { leader.stalledUntil = s.now + 900*time.Millisecond },
}

func TestFailoverTime(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, name := range slices.Sorted(maps.Keys(leaderFaults)) {
			t.Run(fmt.Sprintf("%d voters/%s", voterCount, name), func(t *testing.T) {
				t.Parallel()
				var stalls []time.Duration
				for seed := range uint64(20) {
					s := newSimulator(t, seed, voterCount, 0, core.Tuning{})
					s.runFor(300*time.Millisecond + s.drawDuration(20*time.Millisecond))
					leader := s.getLeader()
					s.longestStall = 0
					leaderFaults[name](s, leader)
					s.runFor(time.Second)
					assert.NotEqual(t, leader.id, s.getLeader().id)
					assert.Len(t, s.leaders, 2, "one fault must cause one change of leader")
					stalls = append(stalls, max(s.longestStall, s.now-s.appliedAt))
				}
				slices.Sort(stalls)
				t.Logf("longest stall: minimum %v, median %v, maximum %v", stalls[0], stalls[10], stalls[19])
				assert.Less(t, stalls[19], 80*time.Millisecond)
			})
		}
	}
}

// countElectionsUnderPauses pauses a random process every 100 ms on average for a virtual minute.
func countElectionsUnderPauses(t *testing.T, tuning core.Tuning, maxPause time.Duration) int {
	s := newSimulator(t, 1, 3, 0, tuning)
	for s.now < time.Minute {
		s.runFor(s.drawDuration(200 * time.Millisecond))
		m := s.machines[s.random.IntN(3)]
		m.pausedUntil = max(m.pausedUntil, s.now+s.drawDuration(maxPause))
	}
	return len(s.leaders) - 1
}

func TestAdaptiveTimeoutPreventsElectionStorm(t *testing.T) {
	for _, maxPause := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond} {
		fixed := countElectionsUnderPauses(t, core.Tuning{MaxSilence: 40 * time.Millisecond}, maxPause)
		adaptive := countElectionsUnderPauses(t, core.Tuning{}, maxPause)
		t.Logf("pauses of up to %v: %d elections with a fixed timeout, %d with the adaptive one", maxPause, fixed, adaptive)
		assert.Less(t, 5*adaptive, fixed)
	}
}

func TestSlowDisksAndNetworksElectOneLeader(t *testing.T) {
	for _, delays := range []struct{ network, disk time.Duration }{{time.Millisecond, 500 * time.Millisecond}, {75 * time.Millisecond, time.Millisecond}} {
		for seed := range uint64(5) {
			s := newSimulator(t, seed, 3+2*int(seed%2), 0, core.Tuning{})
			s.networkDelay, s.diskDelay = delays.network, delays.disk
			s.runFor(15 * time.Second)
			leaderCount := len(s.leaders)
			s.runFor(5 * time.Second)
			assert.Len(t, s.leaders, leaderCount, "delays %v, seed %d", delays, seed)
			assert.Less(t, s.now-s.appliedAt, 2*time.Second, "delays %v, seed %d", delays, seed)
		}
	}
}

func TestIsolatedFollowerDoesNotDisruptTheLeader(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	leader := s.waitForLeader()
	follower := s.machines[leader.id%3]
	s.isCut = func(from, to uint64) bool { return from == leader.id && to == follower.id }
	s.runFor(2 * time.Second)
	s.isCut = nil
	s.runFor(time.Second)
	assert.Len(t, s.leaders, 1)
	assert.Equal(t, leader.id, follower.node.GetStatus().Leader)
}

func TestGrowingPausesDoNotPreventAFailover(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	s.waitForLeader()
	for pause := 25 * time.Millisecond; pause < 350*time.Millisecond; pause += pause / 5 {
		s.longestStall = 0
		s.getLeader().pausedUntil = s.now + pause
		s.runFor(2 * time.Second)
		assert.Less(t, s.longestStall, 150*time.Millisecond, "a pause of %v", pause)
	}
}

func TestFrequentPausesDoNotPreventAFailover(t *testing.T) {
	s := newSimulator(t, 1, 3, 0, core.Tuning{})
	s.waitForLeader()
	for pause := 80 * time.Millisecond; pause < 400*time.Millisecond; pause += 20 * time.Millisecond {
		s.longestStall = 0
		s.getLeader().pausedUntil = s.now + pause
		s.runFor(800 * time.Millisecond)
		assert.Less(t, s.longestStall, 150*time.Millisecond, "a pause of %v", pause)
	}
}
