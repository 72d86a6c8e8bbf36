package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// fixture is one worker with an executor that the test completes by hand.
type fixture struct {
	*workertest.Replies
	host               *core.Host
	worker             *core.Worker
	now                protocol.Time
	jobs               map[uint64]*core.Job // started and not completed
	bodies             map[uint64]string
	tokenCounts        map[uint64]uint32 // of the jobs whose tokens are visible
	started, cancelled []uint64
	tenant             protocol.TenantID // of readOutput and acknowledgeFetch
}

func newFixture(limits core.Limits, slots uint32, cancelDelay time.Duration) *fixture {
	f := &fixture{
		Replies: workertest.NewReplies(),
		host:    workertest.NewHost(limits),
		jobs:    map[uint64]*core.Job{},
		bodies:  map[uint64]string{},
	}
	f.worker = f.host.AddWorker(protocol.Registration{Name: "w", Slots: slots, CancelDelay: cancelDelay}, f)
	return f
}

func (f *fixture) Start(_ protocol.Time, job *core.Job, body []byte) {
	id := uint64(job.Ticket)
	f.jobs[id], f.bodies[id], f.started = job, string(body), append(f.started, id)
}

func (f *fixture) Cancel(_ protocol.Time, job *core.Job) {
	f.cancelled = append(f.cancelled, uint64(job.Ticket))
}

func (f *fixture) CountTokens(_ protocol.Time, job *core.Job) (uint32, bool) {
	count, isVisible := f.tokenCounts[uint64(job.Ticket)]
	return count, isVisible
}

type option func(*protocol.Dispatch)

func withPriority(priority protocol.Priority) option {
	return func(d *protocol.Dispatch) { d.Assignment.Priority = priority }
}

func withPreemption(after time.Duration) option {
	return func(d *protocol.Dispatch) {
		d.Assignment.Preempt, d.Assignment.PreemptsBorrowed, d.Assignment.PreemptAfter = true, true, after
	}
}

func withWatermark(watermark protocol.AssignmentID) option {
	return func(d *protocol.Dispatch) { d.Assignment.Watermark = watermark }
}

func withHandle(handle uint64) option { return func(d *protocol.Dispatch) { d.Handle = handle } }

func (f *fixture) sendDispatch(id uint64, options ...option) {
	dispatch := workertest.NewDispatch(f.worker.Incarnation, id, "body")
	for _, apply := range options {
		apply(dispatch)
	}
	f.host.HandleDispatch(f.now, f.Session, dispatch)
	clear(dispatch.Body)
}

func (f *fixture) sendStop(id uint64, reason protocol.StopReason) protocol.JobState {
	f.host.HandleStop(f.now, f.Session, &protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: protocol.DecisionID(id),
		Assignment: protocol.AssignmentID(id), Reason: reason})
	return f.StopReplies[len(f.StopReplies)-1].State
}

func (f *fixture) completeJob(id uint64) {
	job := f.jobs[id]
	delete(f.jobs, id)
	f.host.Complete(f.now, job, core.Completion{Tokens: core.Tokens{Prompt: 3, Completion: 5}, Body: []byte("response")})
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.host.Advance(f.now)
}

func TestQueueRunsByPriorityWithinSlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	for index, priority := range []protocol.Priority{2, 2, 1, 0, 0} {
		f.sendDispatch(uint64(index+1), withPriority(priority))
	}
	for range 5 {
		require.Len(t, f.jobs, 1)
		f.advanceTime(time.Second)
		f.completeJob(f.started[len(f.started)-1])
	}
	require.Equal(t, []uint64{1, 4, 5, 3, 2}, f.started)
	require.Empty(t, f.cancelled)
	require.Equal(t, "body", f.bodies[2])
	require.Equal(
		t,
		protocol.Result{Handle: 3, Body: []byte("response"), Outcome: protocol.Outcome{Billed: true, PromptTokens: 3,
			CompletionTokens: 5, WorkerQueue: 3 * time.Second, Execution: time.Second}},
		f.Results[3],
	)
}

func TestStartCheckOutlivesResultCache(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1)
	f.sendDispatch(1, withHandle(10))
	f.completeJob(1)
	f.sendDispatch(1, withHandle(11))
	for _, handle := range []uint64{1, 10, 11} {
		require.Equal(t, "response", string(f.Results[handle].Body))
	}
	f.acknowledgeFetch(1)
	f.advanceTime(10 * time.Minute)
	f.sendDispatch(1, withHandle(13))
	require.Equal(t, protocol.Result{Handle: 13, Outcome: f.Results[1].Outcome, BodyExpired: true}, f.Results[13])
	f.sendDispatch(3, withWatermark(3))
	f.sendDispatch(1)
	f.sendDispatch(2)
	require.Equal(t, protocol.JobExpired, f.Results[1].State)
	require.Equal(t, protocol.JobExpired, f.Results[2].State)
	require.Equal(t, protocol.JobExpired, f.sendStop(1, protocol.StopNone))
	f.sendDispatch(2, func(d *protocol.Dispatch) { d.Shard = 1 })
	require.Equal(t, []uint64{1, 3, 2}, f.started, "each shard has its own watermark")
}

func TestStopFencesUnknownAndQueuedAssignments(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1)
	f.sendDispatch(2)
	require.Equal(t, protocol.JobRunning, f.sendStop(1, protocol.StopNone))
	require.Equal(t, protocol.JobRunning, f.sendStop(1, protocol.StopNone))
	require.Equal(t, protocol.JobRejected, f.sendStop(2, protocol.StopNone))
	require.Equal(t, protocol.JobRejected, f.sendStop(3, protocol.StopCancel))
	require.Equal(t, protocol.JobRejected, f.Results[2].State)
	f.completeJob(1)
	require.Equal(
		t,
		[]protocol.StopReply{{Incarnation: 1, Ticket: 1, Assignment: 1, Outcome: f.Results[1].Outcome}},
		f.StopReplies[4:],
	)
	f.sendDispatch(2)
	f.sendDispatch(3)
	require.Equal(
		t,
		protocol.Result{Handle: 3, State: protocol.JobRejected, Outcome: protocol.Outcome{NeverStarted: true}},
		f.Results[3],
	)
	require.Equal(t, []uint64{1}, f.started)
	require.Empty(t, f.cancelled)
}

func TestPreemptionOrderAndSlotAccounting(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, time.Second)
	for index, priority := range []protocol.Priority{2, 2, 1, 0} {
		f.sendDispatch(uint64(index+1), withPriority(priority))
	}
	f.sendDispatch(5, withPreemption(10*time.Millisecond))
	f.advanceTime(9 * time.Millisecond)
	require.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	f.sendDispatch(6, withPriority(2))
	require.Equal(t, []uint64{2}, f.cancelled, "one slot is being freed for one job")
	for id := uint64(7); id <= 9; id++ {
		f.sendDispatch(id, withPreemption(0))
	}
	require.Equal(t, []uint64{2, 1, 3}, f.cancelled)
	require.Len(t, f.started, 4, "cancelled jobs keep their slots")
	f.completeJob(2)
	require.Equal(t, uint64(5), f.started[4])
	require.Equal(t, protocol.CodePreempted, f.Results[2].Outcome.Cause)
	require.False(t, f.Results[2].Outcome.Billed)
	require.Empty(t, f.Results[2].Body)
}

func TestWorkerThatCannotCancelDoesNotPreempt(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, -time.Second)
	f.sendDispatch(1, withPriority(protocol.PriorityBestEffort))
	f.sendDispatch(2, withPreemption(0))
	f.completeJob(1)
	require.True(t, f.Results[1].Outcome.Billed)
	require.Empty(t, f.cancelled)
}

func TestTimeoutsRejectQueuedJobsAndAbortRunningOnes(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, -time.Second)
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.Assignment.Timeout = 3 * time.Second })
	f.sendDispatch(2, func(d *protocol.Dispatch) { d.Assignment.MaxWait = time.Second })
	f.sendDispatch(3, func(d *protocol.Dispatch) { d.Assignment.Timeout = 2 * time.Second })
	f.sendDispatch(4)
	for count := 1; count <= 3; count++ {
		require.Equal(t, f.now.Add(time.Second), f.host.GetNextDeadline())
		f.advanceTime(time.Second)
		require.Len(t, f.Results, count)
	}
	require.Equal(t, protocol.JobRejected, f.Results[2].State)
	require.Equal(t, protocol.JobRejected, f.Results[3].State)
	require.Equal(t, protocol.CodeTimeout, f.Results[1].Outcome.Cause)
	require.Equal(t, []uint64{1}, f.started, "the slot is occupied until the executor stops")
	f.completeJob(1)
	require.Equal(t, []uint64{1, 4}, f.started)
	require.Equal(t, protocol.JobFinished, f.sendStop(1, protocol.StopNone))
	require.Equal(t, f.Results[1].Outcome, f.StopReplies[0].Outcome)
}

func TestStreamIsReplayedToEachAttachment(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1)
	f.advanceTime(time.Millisecond)
	f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
	f.sendDispatch(1, withHandle(2))
	f.sendDispatch(1, withHandle(2))
	f.host.HandleDetach(f.Session, 1)
	f.host.Emit(f.now, f.jobs[1], []byte("b"), core.Tokens{})
	f.host.Complete(f.now, f.jobs[1], core.Completion{})
	f.sendDispatch(1, withHandle(3))
	require.Equal(t, map[uint64]string{1: "a", 2: "ab", 3: "ab"}, f.Streams)
	require.NotContains(t, f.Results, uint64(1))
	require.Equal(t, time.Millisecond, f.Results[3].Outcome.FirstToken)
}

func TestByteLimits(t *testing.T) {
	f := newFixture(core.Limits{MaxOutputBytes: 4, MaxQueuedBytes: 6}, 2, 0)
	for id := uint64(1); id <= 4; id++ {
		f.sendDispatch(id, withPriority(protocol.PriorityBestEffort))
	}
	f.sendDispatch(5)
	require.Equal(t, protocol.JobRejected, f.Results[4].State)
	require.Equal(t, 2, f.worker.GetQueueLength(), "best-effort bodies do not use the limit of assured ones")
	f.host.Emit(f.now, f.jobs[1], []byte("12345"), core.Tokens{})
	require.Equal(t, []uint64{1}, f.cancelled)
	for _, id := range []uint64{1, 2} {
		f.completeJob(id)
		require.Equal(t, protocol.CodeOutputTooLarge, f.Results[id].Outcome.Cause)
		require.Contains(t, string(f.Results[id].Body), "--max-output-bytes of 4")
	}
}

func TestInvalidDispatchIsRejected(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1, withPriority(3))
	f.sendDispatch(2, func(d *protocol.Dispatch) { d.Endpoint = protocol.Endpoint(len(protocol.APIs)) })
	f.sendDispatch(3, func(d *protocol.Dispatch) { d.Assignment.Timeout = 0 })
	require.EqualValues(t, 3, f.host.Counters.Rejected)
	require.Empty(t, f.started)
}

func TestUnavailableWorkerRejectsButFinishesRunningJobs(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.host.BuildHeartbeats(nil)
	f.sendDispatch(1)
	f.sendDispatch(2)
	f.host.SetAvailable(f.now, f.worker, false)
	require.True(t, f.host.IsHeartbeatDue())
	require.Equal(t, protocol.WorkerUnhealthy, f.host.BuildHeartbeats(nil)[0].Health)
	f.completeJob(1)
	f.sendDispatch(3)
	require.True(t, f.Results[1].Outcome.Billed)
	require.Equal(t, protocol.JobRejected, f.Results[2].State)
	require.Equal(t, protocol.JobRejected, f.Results[3].State)
}

func TestLostRegistrationAbortsJobsAndRenewsIncarnation(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	old := f.worker.Incarnation
	unknown := []protocol.Lease{{Incarnation: old, State: protocol.LeaseUnknown}}
	f.host.HandleLeases(f.now, unknown)
	require.True(t, f.host.BuildHeartbeats(nil)[0].Register)
	f.host.HandleLeases(f.now, []protocol.Lease{{Incarnation: old, State: protocol.LeaseGranted}})
	require.False(t, f.host.BuildHeartbeats(nil)[0].Register)
	f.sendDispatch(1)
	f.sendDispatch(2)
	f.host.HandleLeases(f.now, unknown)
	require.Equal(t, protocol.CodeWorkerLost, f.Results[1].Outcome.Cause)
	require.Equal(t, protocol.JobRejected, f.Results[2].State)
	heartbeat := f.host.BuildHeartbeats(nil)[0]
	require.True(t, heartbeat.Register)
	require.NotEqual(t, old, heartbeat.Incarnation)

	f.sendDispatch(3, func(d *protocol.Dispatch) { d.Worker = old })
	require.Equal(t, protocol.JobWrongWorker, f.Results[3].State)
	f.sendDispatch(4)
	f.host.HandleLeases(f.now, unknown)
	require.Equal(t, []uint64{1}, f.started, "the old job still occupies the slot")
	f.completeJob(1)
	require.Equal(t, []uint64{1, 4}, f.started)
}
