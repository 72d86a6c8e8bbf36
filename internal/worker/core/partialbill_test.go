package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func TestStreamThatItsOutputEndsIsBilledForItsDeliveredEvents(t *testing.T) {
	const event, errorBody = "event\n\n", `{"error":{}}`
	invalid := core.Completion{Failed: true, IsInvalidOutput: true, Body: []byte(errorBody)}
	for name, test := range map[string]struct {
		completion core.Completion
		eventCount int
		// deliveredBytes is the gateway's answer, or -1 if it has acknowledged only the first event and is silent.
		deliveredBytes int
		cause          protocol.Code
		// billedTokens is 0 for no bill.
		billedTokens uint32
	}{
		"invalid, all delivered":   {invalid, 3, 3 * len(event), protocol.CodeInvalidOutput, 99},
		"invalid, slow client":     {invalid, 3, 3*len(event) - 1, protocol.CodeInvalidOutput, 2},
		"invalid, none delivered":  {invalid, 3, 0, protocol.CodeInvalidOutput, 0},
		"invalid, silent gateway":  {invalid, 3, -1, protocol.CodeInvalidOutput, 1},
		"the host's output limit":  {core.Completion{}, 9, 5 * len(event), protocol.CodeOutputTooLarge, 5},
		"the executor's limit":     {core.Completion{IsOutputTooLarge: true}, 3, 3 * len(event), protocol.CodeOutputTooLarge, 3},
		"the server's own failure": {core.Completion{Failed: true}, 3, 3 * len(event), protocol.CodeWorkerError, 0},
	} {
		limits := core.NewDefaultLimits()
		limits.MaxOutputBytes = 5 * len(event)
		f := newFixture(limits, 1, time.Second)
		f.sendDispatch(1)
		for count := range uint32(test.eventCount) {
			f.host.Emit(f.now, f.jobs[1], []byte(event), core.Tokens{Prompt: 7, Completion: count + 1})
		}
		acks := &protocol.Acks{
			Acks: []protocol.Ack{{Ticket: 1, HasDeliveredContent: true, DeliveredBytes: uint64(len(event))}},
		}
		if test.deliveredBytes != 0 {
			f.host.HandleAcks(f.now, f.Session, acks)
		}
		test.completion.Tokens = core.Tokens{Prompt: 7, Completion: 99}
		f.host.Complete(f.now, f.jobs[1], test.completion)
		require.Zero(t, f.worker.GetUsedSlots(), "%s: the slot does not wait for the gateway", name)
		if test.deliveredBytes < 0 {
			f.advanceTime(2 * time.Second)
		} else {
			acks.Answered.Ticket = 1
			acks.Acks[0].HasDeliveredContent, acks.Acks[0].DeliveredBytes = test.deliveredBytes > 0, uint64(test.deliveredBytes)
			f.host.HandleAcks(f.now, f.Session, acks)
		}
		result := f.Results[1]
		require.Equal(t, test.cause, result.Outcome.Cause, name)
		require.Equal(t, test.billedTokens > 0, result.Outcome.Billed, name)
		if result.Outcome.Billed {
			require.Equal(t, test.billedTokens, result.Outcome.CompletionTokens, name)
		}
		if test.completion.IsInvalidOutput {
			require.JSONEq(t, errorBody, string(result.Body), name)
		}
	}
}

func TestStreamIsBilledAtItsTimeoutOnlyIfItIsStillGenerating(t *testing.T) {
	const event = "event\n\n"
	for _, isGenerating := range []bool{false, true} {
		f := newFixture(core.NewDefaultLimits(), 1, time.Second)
		f.sendDispatch(1)
		for count := range uint32(2) {
			f.host.Emit(f.now, f.jobs[1], []byte(event), core.Tokens{Completion: count + 1})
			f.advanceTime(f.jobs[1].Assignment.Timeout/2 - time.Second)
		}
		acks := &protocol.Acks{
			Acks: []protocol.Ack{{Ticket: 1, HasDeliveredContent: true, DeliveredBytes: uint64(2 * len(event))}},
		}
		f.host.HandleAcks(f.now, f.Session, acks)
		if isGenerating {
			f.host.Emit(f.now, f.jobs[1], []byte(event), core.Tokens{Completion: 3})
			f.host.Complete(f.now, f.jobs[1], core.Completion{Tokens: core.Tokens{Completion: 3}})
			acks.Answered.Ticket = 1
			f.host.HandleAcks(f.now, f.Session, acks) // The worker has asked twice.
			f.host.HandleAcks(f.now, f.Session, acks)
			require.EqualValues(t, 2, f.Results[1].Outcome.CompletionTokens)
		} else {
			f.advanceTime(2 * time.Second)
		}
		require.Equal(t, protocol.CodeTimeout, f.Results[1].Outcome.Cause)
		require.Equal(t, isGenerating, f.Results[1].Outcome.Billed)
	}
}

func TestOversizedStreamIsBilledIfItsExecutorOutlastsTheTimeout(t *testing.T) {
	const event = "data: x\n\n"
	limits := core.NewDefaultLimits()
	limits.MaxOutputBytes = 5 * len(event)
	f := newFixture(limits, 1, time.Second)
	f.sendDispatch(1)
	for count := range uint32(6) {
		f.host.Emit(f.now, f.jobs[1], []byte(event), core.Tokens{Prompt: 7, Completion: count + 1})
	}
	f.AnswerAckRequests(f.now, f.host)
	f.advanceTime(time.Hour)
	outcome := f.Results[1].Outcome
	require.Equal(t, protocol.CodeOutputTooLarge, outcome.Cause)
	require.True(t, outcome.Billed)
	require.EqualValues(t, 5, outcome.CompletionTokens)
}

const contentEvent = "event\n\n"

// newStreamingFixture has a job with one delivered token, whose executor never stops.
func newStreamingFixture() *fixture {
	f := newFixture(core.NewDefaultLimits(), 1, time.Second)
	f.sendDispatch(1)
	f.host.Emit(f.now, f.jobs[1], []byte(contentEvent), core.Tokens{Completion: 1})
	f.host.HandleAcks(f.now, f.Session, &protocol.Acks{
		Acks: []protocol.Ack{{Ticket: 1, HasDeliveredContent: true, DeliveredBytes: uint64(len(contentEvent))}},
	})
	return f
}

func TestStoppedStreamIsBilledBeforeTheTimeoutOfItsTicket(t *testing.T) {
	const timeLeft = 400 * time.Millisecond
	emitToken := func(f *fixture) { f.host.Emit(f.now, f.jobs[1], []byte(contentEvent), core.Tokens{Completion: 2}) }
	for name, test := range map[string]struct {
		stopJob func(*fixture)
		cause   protocol.Code
	}{
		"executor that cannot cancel": {emitToken, protocol.CodeTimeout},
		"client that leaves":          {func(f *fixture) { f.sendStop(1, protocol.StopCancelBilled) }, protocol.CodeCancelled},
		"invalid output": {func(f *fixture) {
			f.host.Complete(f.now, f.jobs[1], core.Completion{Failed: true, IsInvalidOutput: true})
		}, protocol.CodeInvalidOutput},
	} {
		for _, isTimeoutLowered := range []bool{false, true} {
			f := newStreamingFixture()
			if isTimeoutLowered {
				f.advanceTime(time.Second)
				f.sendTimeLeft(timeLeft)
				f.advanceTime(time.Millisecond)
			} else {
				f.advanceTime(f.jobs[1].Assignment.Timeout - timeLeft)
			}
			test.stopJob(f)
			f.AnswerAckRequests(f.now, f.host)
			f.advanceTime(timeLeft / 2)
			require.Contains(t, f.Results, uint64(1), "%s, isTimeoutLowered=%t", name, isTimeoutLowered)
			require.Equal(t, test.cause, f.Results[1].Outcome.Cause, name)
			require.True(t, f.Results[1].Outcome.Billed, name)
		}
	}
}

func (f *fixture) sendTimeLeft(timeLeft time.Duration) {
	f.host.HandleStop(f.now, f.Session, &protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1,
		Reason: protocol.StopProbe, TimeLeft: timeLeft})
}

func TestCancelledStreamIsBilledBeforeALoweredTimeout(t *testing.T) {
	f := newStreamingFixture()
	f.sendStop(1, protocol.StopCancelBilled)
	f.advanceTime(time.Second)
	require.Empty(t, f.Results, "the outcome waits for the executor's count")
	f.sendTimeLeft(time.Second)
	f.advanceTime(time.Second / 2)
	require.True(t, f.Results[1].Outcome.Billed)
}

func TestStreamThatStartsWithinTheMarginKeepsHalfOfItsTime(t *testing.T) {
	f := newStreamingFixture()
	f.sendTimeLeft(time.Second)
	f.advanceTime(400 * time.Millisecond)
	f.host.Emit(f.now, f.jobs[1], []byte(contentEvent), core.Tokens{Completion: 2})
	f.host.Complete(f.now, f.jobs[1], core.Completion{})
	require.Contains(t, f.Results, uint64(1))
	require.Equal(t, protocol.CodeNone, f.Results[1].Outcome.Cause)
}

func TestSilentStreamIsNotBilledAtALoweredTimeout(t *testing.T) {
	f := newStreamingFixture()
	f.sendTimeLeft(time.Second)
	f.advanceTime(time.Second)
	f.sendStop(1, protocol.StopTimeout)
	require.Equal(t, protocol.CodeTimeout, f.Results[1].Outcome.Cause)
	require.False(t, f.Results[1].Outcome.Billed)
}

// stopStreamWithLateGateway ends a stream of two delivered tokens with timeLeft until its timeout. The gateway has
// reported one token, and reports both after ackDelay.
func stopStreamWithLateGateway(timeLeft, ackDelay time.Duration, isExecutorStopped bool) *fixture {
	f := newStreamingFixture()
	job := f.jobs[1]
	f.host.Emit(f.now, job, []byte(contentEvent), core.Tokens{Completion: 2})
	f.advanceTime(job.Assignment.Timeout - timeLeft)
	f.host.Emit(f.now, job, []byte(contentEvent), core.Tokens{Completion: 3})
	if isExecutorStopped {
		f.host.Complete(f.now, job, core.Completion{Tokens: core.Tokens{Completion: 3}})
	}
	f.advanceTime(ackDelay)
	f.AnswerAckRequests(f.now, f.host)
	return f
}

func TestStreamInItsMarginWaitsForItsGatewaysOffset(t *testing.T) {
	for _, isExecutorStopped := range []bool{false, true} {
		f := stopStreamWithLateGateway(400*time.Millisecond, 300*time.Millisecond, isExecutorStopped)
		require.EqualValues(t, 2, f.Results[1].Outcome.CompletionTokens, "isExecutorStopped=%t", isExecutorStopped)
		require.True(t, f.Results[1].Outcome.Billed)
	}
}

func TestStreamIsBilledInFullAfterItsGatewaysPause(t *testing.T) {
	for _, isExecutorStopped := range []bool{false, true} {
		f := stopStreamWithLateGateway(time.Second, 800*time.Millisecond, isExecutorStopped)
		require.EqualValues(t, 2, f.Results[1].Outcome.CompletionTokens, "isExecutorStopped=%t", isExecutorStopped)
	}
}

func TestStreamWithASilentGatewayIsBilledBeforeItsTimeout(t *testing.T) {
	const timeLeft = 400 * time.Millisecond
	for _, isTimeoutLowered := range []bool{false, true} {
		f := newStreamingFixture()
		if !isTimeoutLowered {
			f.advanceTime(f.jobs[1].Assignment.Timeout - timeLeft)
		}
		f.host.Complete(f.now, f.jobs[1], core.Completion{Failed: true, IsInvalidOutput: true})
		if isTimeoutLowered {
			f.sendTimeLeft(timeLeft)
		}
		f.advanceTime(timeLeft - time.Millisecond)
		require.Contains(t, f.Results, uint64(1), "isTimeoutLowered=%t", isTimeoutLowered)
		require.True(t, f.Results[1].Outcome.Billed)
	}
}

func TestStreamIsBilledInFullAfterAPauseBeyondItsMargin(t *testing.T) {
	knownbug.ExpectFailure(t, "the bill uses the gateway's last offset", func(t *testing.T) {
		f := stopStreamWithLateGateway(time.Second, 3*time.Second, true)
		require.EqualValues(t, 2, f.Results[1].Outcome.CompletionTokens, "the bill uses the gateway's last offset")
	})
}

// stopStreamWithClosedSession ends a stream of two delivered tokens with timeLeft until its timeout. The gateway has
// reported one token, and its session closed after its last frame, which has the age lastFrameAge.
func stopStreamWithClosedSession(t *testing.T, timeLeft, lastFrameAge time.Duration) *fixture {
	f := newStreamingFixture()
	job := f.jobs[1]
	f.host.Emit(f.now, job, []byte(contentEvent), core.Tokens{Completion: 2})
	f.advanceTime(job.Assignment.Timeout - timeLeft - lastFrameAge)
	require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FramePong, nil))
	f.Session.Close()
	f.advanceTime(lastFrameAge)
	f.Replies = workertest.NewReplies()
	f.sendStop(1, protocol.StopProbe)
	f.host.Emit(f.now, job, []byte(contentEvent), core.Tokens{Completion: 3})
	f.host.Complete(f.now, job, core.Completion{Tokens: core.Tokens{Completion: 3}})
	return f
}

func (f *fixture) requireBilledTokens(t *testing.T, tokenCount uint32) {
	t.Helper()
	reply := f.StopReplies[len(f.StopReplies)-1]
	require.Equal(t, protocol.JobFinished, reply.State)
	require.True(t, reply.Outcome.Billed)
	require.Equal(t, tokenCount, reply.Outcome.CompletionTokens)
}

func TestStreamIsBilledInFullAfterItsGatewayReconnects(t *testing.T) {
	f := stopStreamWithClosedSession(t, 2*time.Second, 100*time.Millisecond)
	f.advanceTime(250 * time.Millisecond)
	f.sendDispatch(1, func(dispatch *protocol.Dispatch) {
		dispatch.Acks = []protocol.Ack{{Ticket: 1, HasDeliveredContent: true, DeliveredBytes: uint64(2 * len(contentEvent))}}
	})
	f.advanceTime(1500 * time.Millisecond)
	f.requireBilledTokens(t, 2)
}

func TestStreamWhoseGatewayNeverReconnectsIsBilledBeforeItsTimeout(t *testing.T) {
	for name, test := range map[string]struct{ timeLeft, lastFrameAge, maxWait time.Duration }{
		"recent close":         {2 * time.Second, 0, 1750 * time.Millisecond},
		"old close":            {2 * time.Second, time.Minute, 0},
		"no time to reconnect": {50 * time.Millisecond, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := stopStreamWithClosedSession(t, test.timeLeft, test.lastFrameAge)
			f.advanceTime(test.maxWait)
			f.requireBilledTokens(t, 1)
		})
	}
}

// The leader fails the ticket unbilled unless the outcome leaves the worker before the worker's pause.
func TestStreamOfADeadGatewayIsBilledBeforeAShortPauseOfItsWorker(t *testing.T) {
	const reason, margin, pause = "the outcome still waits for the closed session", time.Second, 300 * time.Millisecond
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := stopStreamWithClosedSession(t, margin, 300*time.Millisecond)
		f.advanceTime(margin - pause)
		require.Equal(t, protocol.JobFinished, f.StopReplies[len(f.StopReplies)-1].State, reason)
		f.requireBilledTokens(t, 1)
	})
}

func TestExecutorsStopDoesNotExtendTheWaitForASilentGateway(t *testing.T) {
	const step = 5 * time.Millisecond
	for _, timeLeft := range []time.Duration{120 * time.Millisecond, 480 * time.Millisecond, 1200 * time.Millisecond} {
		for cancelDelay := time.Duration(0); cancelDelay <= timeLeft; cancelDelay += step {
			f := newStreamingFixture()
			job := f.jobs[1]
			f.advanceTime(job.Assignment.Timeout - timeLeft)
			f.host.Emit(f.now, job, []byte(contentEvent), core.Tokens{Completion: 2})
			for elapsed := time.Duration(0); elapsed < timeLeft-timeLeft/8; elapsed += step {
				if elapsed == cancelDelay {
					f.host.Complete(f.now, job, core.Completion{Tokens: core.Tokens{Completion: 2}})
				}
				f.advanceTime(step)
			}
			require.True(t, f.Results[1].Outcome.Billed, "timeLeft=%s, cancelDelay=%s", timeLeft, cancelDelay)
		}
	}
}
