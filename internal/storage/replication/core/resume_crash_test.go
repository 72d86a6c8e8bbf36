package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/replication/core"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Member 3 has the only current disk. All three are declared restored once, and then crash at some step of the
// resumption. The simulator fails if a member applies an entry that differs from one committed before.
func TestCrashDuringResumeKeepsTheBestLog(t *testing.T) {
	for step := range 60 {
		for _, restartOrder := range [][]int{{0, 1, 2}, {2, 0, 1}} {
			t.Run(fmt.Sprint("step ", step, " order ", restartOrder), func(t *testing.T) {
				t.Parallel()
				s := newSimulator(t, uint64(step), 3, 0, core.Tuning{})
				s.waitForLeader()
				oldDisks := []disk{s.machines[0].disk.clone(), s.machines[1].disk.clone()}
				s.runFor(100 * time.Millisecond)
				intact := s.machines[2]
				for _, m := range s.machines {
					m.crash()
				}
				for index := intact.disk.state.Commit + 1; index <= s.lastIndex; index++ {
					delete(s.committed, index)
				}
				s.machines[0].disk, s.machines[1].disk = oldDisks[0], oldDisks[1]
				for _, m := range s.machines {
					m.disk.state.Recovery = wal.CauseRestored
					m.start()
				}
				for intact.node.GetStatus().Recovery != wal.CauseNone {
					require.Less(t, s.now, time.Minute, "member 3 does not resume")
					s.runFor(10 * time.Microsecond)
				}
				s.runFor(time.Duration(step) * 50 * time.Microsecond)
				for _, m := range s.machines {
					m.crash()
				}
				for _, index := range restartOrder {
					s.runFor(500 * time.Millisecond)
					s.machines[index].start()
				}
				s.runUntil("all members vote", func() bool {
					return s.getLeader() != nil && !slices.ContainsFunc(s.machines, func(m *machine) bool {
						return m.node.GetStatus().Recovery != wal.CauseNone
					})
				})
			})
		}
	}
}
