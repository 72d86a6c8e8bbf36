package eventloop

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// schedulerHarness drives a taskScheduler on a simulated clock, with a constant count of used cores.
type schedulerHarness struct {
	taskScheduler
	now       time.Duration
	usedCores float64
	waiting   []*Task
}

func (h *schedulerHarness) addTasks(priority Priority, key any, count int) (added []*Task) {
	for range count {
		task := new(Loop).NewTask(priority, key)
		h.addTask(task, h.now)
		added = append(added, task)
	}
	h.waiting = append(h.waiting, added...)
	return added
}

// runTurns lets the turns that are granted last for duration, and returns their tasks.
func (h *schedulerHarness) runTurns(duration time.Duration) (ended []*Task) {
	h.waiting = slices.DeleteFunc(h.waiting, func(task *Task) bool {
		if len(task.granted) > 0 {
			<-task.granted
			ended = append(ended, task)
			return true
		}
		return false
	})
	if len(ended) > 0 {
		h.now += duration
	}
	for _, task := range ended {
		h.endTurn(task, h.now)
	}
	return ended
}

func (h *schedulerHarness) runRound(duration time.Duration, hasPreferredBacklog bool) {
	h.now += duration
	h.endRound(h.now, duration, hasPreferredBacklog, &coreMeter{sampledAt: h.now, usedCores: h.usedCores})
}

func TestTasksWaitForARoundAfterTheirTimeSlice(t *testing.T) {
	var h schedulerHarness
	h.addTasks(PriorityNormal, nil, 100)
	for range 5 {
		for range 4 {
			require.Len(t, h.runTurns(taskTimeSlice/4), 1)
		}
		require.Empty(t, h.runTurns(taskTimeSlice/4))
		h.runRound(time.Microsecond, false)
	}
}

func TestPreferredBacklogLeavesTasksASmallShare(t *testing.T) {
	var h schedulerHarness
	h.addTasks(PriorityPreferred, nil, 1000)
	const roundCount = 800
	turnCount := 0
	for range roundCount {
		turnCount += len(h.runTurns(taskTimeSlice))
		h.runRound(taskTimeSlice, true)
	}
	require.InDelta(t, roundCount/backlogTaskDivisor, turnCount, 1)
}

func TestParallelTurnsFollowTheCoresThatTheProcessGets(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	for usedCores, expectedCount := range map[float64]int{0.5: 1, 1: 2, 4: 7, 32: 32} {
		h := schedulerHarness{usedCores: usedCores}
		h.addTasks(PriorityNormal, nil, 100)
		h.runRound(time.Microsecond, false)
		require.Len(t, h.runTurns(time.Millisecond), expectedCount, "usedCores=%v", usedCores)
	}
}

func TestPrioritiesShareByWeightAndKeysEqually(t *testing.T) {
	var h schedulerHarness
	h.addTasks(PriorityLow, "flood", 500)
	h.addTasks(PriorityPreferred, "large", 1000)
	h.addTasks(PriorityPreferred, "small", 200)
	countByKey := map[any]int{}
	for range 340 {
		countByKey[h.runTurns(taskTimeSlice)[0].key]++
		h.runRound(time.Microsecond, false)
	}
	for key, expectedCount := range map[any]int{"flood": 20, "large": 160, "small": 160} {
		require.InDelta(t, expectedCount, countByKey[key], 1, key)
	}
}

func TestStandingQueueServesStartedTasksAndThenTheNewest(t *testing.T) {
	var h schedulerHarness
	tasks := h.addTasks(PriorityNormal, nil, 5)
	var order []*Task
	for _, duration := range []time.Duration{time.Millisecond, maxFIFOWait, 0, 0, 0, 0} {
		order = append(order, h.runTurns(duration)...)
		if len(order) == 2 {
			tasks[0].hasStarted, h.waiting = true, append(h.waiting, tasks[0])
			h.addTask(tasks[0], h.now)
		}
		h.runRound(time.Microsecond, false)
	}
	require.True(t, slices.Equal([]*Task{tasks[0], tasks[1], tasks[0], tasks[4], tasks[3], tasks[2]}, order))
}

func TestLongBulkTurnBlocksNoOtherPriority(t *testing.T) {
	var h schedulerHarness
	bulk := h.addTasks(PriorityBulk, nil, 2)
	require.Len(t, h.addTasks(PriorityLow, nil, 1)[0].granted, 1)
	require.Empty(t, bulk[1].granted)
}

func TestNoTaskWaitsForAStoppedLoop(t *testing.T) {
	var h schedulerHarness
	h.addTasks(PriorityNormal, nil, 10)
	h.stop()
	require.Len(t, h.runTurns(time.Second), 10)
}

func TestStalledTurnBlocksOnlyItsOwnPriority(t *testing.T) {
	var h schedulerHarness
	stalled := h.addTasks(PriorityNormal, nil, 2)
	h.waiting = nil
	h.addTasks(PriorityPeer, nil, 2)
	require.Empty(t, h.runTurns(0))
	h.runRound(maxBlockingTurn, false)
	require.Len(t, h.runTurns(0), 1)
	require.Len(t, h.runTurns(0), 1)
	require.Empty(t, stalled[1].granted)
}
