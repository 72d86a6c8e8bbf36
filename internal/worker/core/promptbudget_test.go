package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func newBatchingFixture() *fixture {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	f.worker.SharesSteps, f.tokenCounts = true, map[uint64]uint32{}
	return f
}

// withPrompt gives a stream a prompt whose first estimate is duration.
func withPrompt(duration time.Duration) option {
	return func(d *protocol.Dispatch) {
		d.Stream, d.Size.PromptTokens = true, uint32(duration/(50*time.Microsecond))
	}
}

func withLentPrompt(duration time.Duration) option {
	return func(d *protocol.Dispatch) {
		withPrompt(duration)(d)
		d.Assignment.Priority, d.Assignment.MaxPromptDelay = protocol.PriorityBestEffort, time.Second
	}
}

func TestAssuredPromptOvertakesWaitingPromptsAndThenPreemptsOne(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withLentPrompt(5*time.Second))
	f.sendDispatch(2, withLentPrompt(time.Second))
	f.sendDispatch(3, withRejectEarly, withPrompt(time.Second), withDeadline(4*time.Second))
	assert.Equal(t, protocol.JobRejected, f.Results[3].State, "another worker may be sooner")
	f.sendDispatch(4, withPreemption(time.Second), withPrompt(time.Second), withDeadline(4*time.Second))
	assert.Equal(t, []uint64{1, 4}, f.started)
	f.advanceTime(499 * time.Millisecond)
	assert.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	assert.Equal(t, []uint64{1}, f.cancelled)
	f.completeJob(1)
	f.host.HandleFirstToken(f.now, f.jobs[4])
	assert.Equal(t, []uint64{1, 4, 2}, f.started)
}

func TestPromptWaitsForTheCreditOfAStreamAndEndsWithIt(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withPrompt(0), func(d *protocol.Dispatch) { d.Assignment.TokenInterval = 100 * time.Millisecond })
	f.host.HandleFirstToken(f.now, f.jobs[1])
	f.tokenCounts[1] = 5
	f.sendDispatch(2, withLentPrompt(time.Second))
	f.advanceTime(100 * time.Millisecond)
	assert.Len(t, f.started, 1)
	f.tokenCounts[1] = 20
	f.advanceTime(10 * time.Millisecond)
	assert.Len(t, f.started, 2)
	f.advanceTime(1800 * time.Millisecond)
	assert.Empty(t, f.cancelled)
	f.advanceTime(100 * time.Millisecond)
	assert.Equal(t, []uint64{2}, f.cancelled, "the prompt is longer than its estimate, and 20 tokens allow 2 s")
}

func TestUnaryPromptEndsAtItsEstimate(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withLentPrompt(time.Second), func(d *protocol.Dispatch) { d.Stream = false })
	f.sendDispatch(2, withLentPrompt(time.Second))
	f.advanceTime(999 * time.Millisecond)
	assert.Len(t, f.started, 1)
	f.advanceTime(time.Millisecond)
	assert.Len(t, f.started, 2)
}

func withUnaryEndpoint(endpoint protocol.Endpoint) option {
	return func(d *protocol.Dispatch) { d.Stream, d.Endpoint = false, endpoint }
}

func TestUnaryPromptIsPreemptedOnlyWhileItDelaysAnother(t *testing.T) {
	for name, c := range map[string]struct {
		endpoint          protocol.Endpoint
		promptTime        time.Duration
		hasFirstToken     bool
		expectedCancelled []uint64
	}{
		"long prompt":         {protocol.EndpointChatCompletions, 5 * time.Second, false, []uint64{1}},
		"ended prompt":        {protocol.EndpointChatCompletions, 499 * time.Millisecond, false, nil},
		"later first token":   {protocol.EndpointChatCompletions, 5 * time.Second, true, nil},
		"batch of embeddings": {protocol.EndpointEmbeddings, 5 * time.Second, false, nil},
	} {
		f := newBatchingFixture()
		f.sendDispatch(1, withLentPrompt(c.promptTime), withUnaryEndpoint(c.endpoint))
		f.sendDispatch(2, withPreemption(time.Second), withPrompt(0), withDeadline(4*time.Second))
		f.advanceTime(499 * time.Millisecond)
		assert.Empty(t, f.cancelled, name)
		if c.hasFirstToken {
			f.host.HandleFirstToken(f.now, f.jobs[2])
		}
		f.advanceTime(time.Millisecond)
		assert.Equal(t, c.expectedCancelled, f.cancelled, name)
	}
}

// startUnaryJobs starts a best-effort prompt of 5 s, and then a conforming job with a deadline of 4 s.
func startUnaryJobs(maxTokens uint32) *fixture {
	f, unary := newBatchingFixture(), withUnaryEndpoint(protocol.EndpointChatCompletions)
	f.sendDispatch(1, withLentPrompt(5*time.Second), unary)
	f.sendDispatch(2, withPreemption(time.Second), withDeadline(4*time.Second), unary,
		func(d *protocol.Dispatch) { d.Size.MaxTokens = maxTokens })
	return f
}

func TestUnaryJobPreemptsAUnaryPromptOnlyOnceItShouldHaveEnded(t *testing.T) {
	f := startUnaryJobs(11)
	f.advanceTime(799 * time.Millisecond)
	assert.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	assert.Equal(t, []uint64{1}, f.cancelled)
}

func TestUnaryPromptDelaysNoUnaryJobWithoutATokenLimit(t *testing.T) {
	const reason = "the prompt delays a conforming request for over a third of its deadline"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := startUnaryJobs(0)
		f.advanceTime(4 * time.Second / 3)
		assert.Equal(t, []uint64{1}, f.cancelled, reason)
	})
}

func TestUnaryPromptThatOutlastsItsEstimateIsPreempted(t *testing.T) {
	const reason = "the prompt still delays a conforming request"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newBatchingFixture()
		f.sendDispatch(1, withLentPrompt(time.Second), withUnaryEndpoint(protocol.EndpointChatCompletions))
		f.advanceTime(time.Second)
		f.sendDispatch(2, withPreemption(time.Second), withPrompt(0), withDeadline(3*time.Second))
		f.advanceTime(time.Second)
		assert.Equal(t, []uint64{1}, f.cancelled, reason)
	})
}

// With a CancelDelay above a quarter of the Deadline, the leader does not set Assignment.Preempt.
func TestPromptDelaysNoContractWithASlowCancellation(t *testing.T) {
	const reason, deadline = "a prompt of 1 s starts and is not preempted", 300 * time.Millisecond
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, unary := newFixture(core.NewDefaultLimits(), 8, deadline/3), withUnaryEndpoint(protocol.EndpointChatCompletions)
		f.worker.SharesSteps = true
		f.sendDispatch(1, withLentPrompt(time.Second), unary,
			func(d *protocol.Dispatch) { d.Assignment.MaxPromptDelay = deadline / 4 })
		f.sendDispatch(2, withDeadline(deadline), unary, func(d *protocol.Dispatch) { d.Size.MaxTokens = 1 })
		f.advanceTime(deadline / 3)
		assert.True(t, !slices.Contains(f.started, 1) || slices.Contains(f.cancelled, 1), reason)
	})
}

func TestCachedUnaryPromptIsNotPreemptedDuringAConformingJobsOwnPrompt(t *testing.T) {
	const reason, ownPromptTime = "a job that delays no other is preempted", 75 * time.Millisecond
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, unary := newBatchingFixture(), withUnaryEndpoint(protocol.EndpointChatCompletions)
		f.sendDispatch(1, withLentPrompt(time.Second), unary,
			func(d *protocol.Dispatch) { d.Assignment.CachedTokens = d.Size.PromptTokens })
		f.advanceTime(100 * time.Millisecond)
		f.sendDispatch(2, withPreemption(time.Second), withPrompt(ownPromptTime), withDeadline(500*time.Millisecond), unary,
			func(d *protocol.Dispatch) { d.Size.MaxTokens = 1 })
		f.advanceTime(ownPromptTime)
		assert.Empty(t, f.cancelled, reason)
	})
}

func TestCachedPromptWaitsWhileACacheMissWouldBeInTime(t *testing.T) {
	withCachedTokens := func(d *protocol.Dispatch) { d.Assignment.CachedTokens = d.Size.PromptTokens }
	f := newBatchingFixture()
	f.sendDispatch(1, withLentPrompt(2*time.Second))
	f.sendDispatch(2, withRejectEarly, withPrompt(2*time.Second), withDeadline(4*time.Second), withCachedTokens)
	assert.Equal(t, protocol.JobRejected, f.Results[2].State)
	f.sendDispatch(3, withRejectEarly, withPreemption(time.Second), withPrompt(time.Second), withDeadline(4*time.Second),
		withCachedTokens)
	assert.Equal(t, []uint64{1, 3}, f.started)
	f.advanceTime(2499 * time.Millisecond)
	assert.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	assert.Equal(t, []uint64{1}, f.cancelled)
}

func TestPromptWithoutCreditIsRejectedWhileAnotherWorkerCanTakeIt(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withPrompt(0), func(d *protocol.Dispatch) { d.Assignment.TokenInterval = 100 * time.Millisecond })
	f.host.HandleFirstToken(f.now, f.jobs[1])
	f.tokenCounts[1] = 10
	f.sendDispatch(2, withRejectEarly, withPrompt(3*time.Second), withDeadline(4*time.Second))
	assert.Equal(t, protocol.JobRejected, f.Results[2].State)
	f.tokenCounts[1] = 31
	f.sendDispatch(3, withRejectEarly, withPrompt(3*time.Second), withDeadline(4*time.Second))
	assert.Equal(t, []uint64{1, 3}, f.started)
}

func TestOldUnaryJobStopsBestEffortStartsUntilItsDeadline(t *testing.T) {
	f := newBatchingFixture()
	f.sendDispatch(1, withDeadline(3*time.Second))
	f.sendDispatch(2, withLentPrompt(0))
	f.advanceTime(1100 * time.Millisecond)
	f.sendDispatch(3, withLentPrompt(0))
	f.advanceTime(1800 * time.Millisecond)
	assert.Equal(t, []uint64{1, 2}, f.started)
	f.advanceTime(200 * time.Millisecond)
	assert.Equal(t, []uint64{1, 2, 3}, f.started)
}

func TestWaitForCreditsLeavesACoveredPromptItsDeadline(t *testing.T) {
	const reason = "the prompt starts too late for its deadline"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		// P7 covers idleTime, which is under 2/3 of deadline. A loaded server needs loadedTime for the same prompt.
		const deadline, idleTime, loadedTime = 8 * time.Second, 5300 * time.Millisecond, 6050 * time.Millisecond
		f := newBatchingFixture()
		f.sendDispatch(1, withPrompt(0), func(d *protocol.Dispatch) { d.Assignment.TokenInterval = 100 * time.Millisecond })
		f.host.HandleFirstToken(f.now, f.jobs[1])
		f.tokenCounts[1] = 10
		f.sendDispatch(2, withPrompt(idleTime), withDeadline(deadline))
		f.advanceTime(deadline - loadedTime)
		assert.Contains(t, f.started, uint64(2), reason)
	})
}

func TestLongConformingPromptLeavesAStreamItsTokenRate(t *testing.T) {
	knownbug.ExpectFailure(t, "started without credit", func(t *testing.T) {
		f := newBatchingFixture()
		f.sendDispatch(1, withPrompt(0), func(d *protocol.Dispatch) { d.Assignment.TokenInterval = 100 * time.Millisecond })
		f.host.HandleFirstToken(f.now, f.jobs[1])
		f.tokenCounts[1] = 10
		f.sendDispatch(2, withPrompt(3*time.Second), withDeadline(4*time.Second))
		f.advanceTime(2 * time.Second)
		assert.NotContains(t, f.started, uint64(2), "a prompt of 3 s started without credit")
	})
}
