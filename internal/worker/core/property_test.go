package core_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// TestRandomHistories reorders and repeats messages, and checks that an assignment
// starts at most once, never after a rejection, and has one outcome for every observer.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		hasSequences := seed >= 200
		slots := 1 + random.IntN(4)
		limits := core.NewDefaultLimits()
		limits.ResultRetention = 20 * time.Millisecond
		f := newFixture(limits, uint32(slots), time.Duration(random.IntN(3)-1))
		drawDuration := func(milliseconds int) time.Duration {
			return time.Duration(random.IntN(milliseconds)) * time.Millisecond
		}
		handles := map[uint64]uint64{}
		for step := range uint64(1000) {
			id := 1 + step/4 + random.Uint64N(12)
			running := slices.Sorted(maps.Keys(f.jobs))
			switch action := random.IntN(100); {
			case action < 45:
				handles[step] = id
				f.sendDispatch(id, withHandle(step), func(d *protocol.Dispatch) {
					d.Assignment = protocol.Assignment{ID: d.Assignment.ID, Watermark: d.Assignment.ID - min(d.Assignment.ID, 9),
						Priority: protocol.Priority(random.IntN(3)), Preempt: random.IntN(2) == 0, PreemptAfter: drawDuration(3),
						MaxWait: drawDuration(10), Timeout: drawDuration(50)}
					if hasSequences {
						d.Size.Sequences = random.Uint32N(6)
					}
				})
			case action < 52:
				f.sendStop(id, protocol.StopReason(random.IntN(4)))
			case action < 72 && len(running) > 0:
				f.completeJob(running[random.IntN(len(running))])
			case action < 80 && len(running) > 0:
				f.host.Emit(f.now, f.jobs[running[0]], []byte("x"), core.Tokens{})
			case action == 80:
				f.host.AbortJobs(f.now, f.worker, protocol.CodeWorkerError)
			case action < 85:
				f.host.SetAvailable(f.now, f.worker, action > 81)
			default:
				f.advanceTime(drawDuration(5))
			}
			usedSlots := 0
			for _, job := range f.jobs {
				usedSlots += min(int(job.Size.GetSequences()), slots)
			}
			require.LessOrEqual(t, usedSlots, slots, "seed %d", seed)
			require.Equal(t, usedSlots, f.worker.GetUsedSlots(), "seed %d", seed)
			require.True(
				t,
				usedSlots == slots || hasSequences && usedSlots > 0 || f.worker.GetQueueLength() == 0,
				"seed %d: a slot is idle while jobs wait",
				seed,
			)
		}
		f.advanceTime(time.Second)
		require.Zero(t, f.host.GetOpenJobCount(), "seed %d", seed)
		require.Len(t, f.Results, len(handles), "seed %d: every dispatch has a result", seed)
		for _, ids := range [][]uint64{f.started, f.cancelled} {
			require.Len(
				t,
				slices.Compact(slices.Sorted(slices.Values(ids))),
				len(ids),
				"seed %d: started or cancelled twice",
				seed,
			)
		}

		statements := f.StopReplies
		for handle, result := range f.Results {
			statements = append(
				statements,
				protocol.StopReply{Ticket: protocol.DecisionID(handles[handle]), State: result.State, Outcome: result.Outcome},
			)
		}
		outcomes := map[protocol.DecisionID]protocol.Outcome{}
		for _, statement := range statements {
			if statement.State != protocol.JobExpired {
				require.Equal(
					t,
					statement.State != protocol.JobRejected,
					slices.Contains(f.started, uint64(statement.Ticket)),
					"seed %d",
					seed,
				)
			}
			if statement.State == protocol.JobFinished {
				if earlier, found := outcomes[statement.Ticket]; found {
					require.Equal(t, earlier, statement.Outcome, "seed %d", seed)
				}
				outcomes[statement.Ticket] = statement.Outcome
			}
		}
		require.NotEmpty(t, outcomes)
	}
}
