package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// runUnaryJobBesideContexts runs job 3 for duration, with a deadline of 6 s. Two best-effort streams lengthen each step
// from 5 to 20 ms until the larger is preempted.
func runUnaryJobBesideContexts(maxTokens uint32, duration time.Duration) *fixture {
	f := newBatchingFixture()
	f.worker.SetIdleStepTime(5 * time.Millisecond)
	for index, promptTokens := range []uint32{100, 100_000} {
		f.sendDispatch(uint64(index+1), withLentPrompt(0), func(d *protocol.Dispatch) { d.Size.PromptTokens = promptTokens })
		f.host.HandleFirstToken(f.now, f.jobs[uint64(index+1)])
	}
	f.sendDispatch(3, withPreemption(0), withDeadline(6*time.Second),
		func(d *protocol.Dispatch) { d.Size.MaxTokens = maxTokens })
	for end := f.now.Add(duration); f.now < end; f.advanceTime(20 * time.Millisecond) {
		f.tokenCounts[1] += 1 + 3*uint32(len(f.cancelled))
		f.tokenCounts[2]++
	}
	return f
}

func TestLongBestEffortContextIsPreemptedInTimeForAUnaryJob(t *testing.T) {
	assert.Empty(t, runUnaryJobBesideContexts(0, 500*time.Millisecond).cancelled, "a short job costs nothing")
	assert.Empty(t, runUnaryJobBesideContexts(250, 5*time.Second).cancelled, "max_tokens ends the job in time")
	f := runUnaryJobBesideContexts(0, 6*time.Second)
	assert.Equal(t, []uint64{2}, f.cancelled)
	assert.GreaterOrEqual(t, f.tokenCounts[1], uint32(800), "the steps of two thirds of the deadline")
}

func TestPromptThatCannotBeRejectedWaitsForAUnaryJob(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withDeadline(4*time.Second))
	f.sendDispatch(2, withPrompt(time.Second), withDeadline(4*time.Second))
	f.advanceTime(500 * time.Millisecond)
	assert.Equal(t, []uint64{1}, f.started)
	f.completeJob(1)
	assert.Equal(t, []uint64{1, 2}, f.started)
}

func TestUncoveredPromptWaitsForAUnaryJobBeyondHalfOfItsDeadline(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withDeadline(4*time.Second))
	f.sendDispatch(2, withPrompt(3*time.Second), withDeadline(4*time.Second))
	f.advanceTime(3 * time.Second)
	assert.Equal(t, []uint64{1}, f.started)
}

func TestLongPromptIsRejectedBehindAQueuedUnaryJob(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withPrompt(0), func(d *protocol.Dispatch) { d.Assignment.TokenInterval = 50 * time.Millisecond })
	f.sendDispatch(2, withPrompt(100*time.Millisecond), withDeadline(4*time.Second),
		func(d *protocol.Dispatch) { d.Stream = false })
	f.sendDispatch(3, withRejectEarly, withPrompt(900*time.Millisecond), withDeadline(4*time.Second))
	assert.Equal(t, []uint64{1}, f.started)
	assert.Equal(t, protocol.JobRejected, f.Results[3].State)
}
