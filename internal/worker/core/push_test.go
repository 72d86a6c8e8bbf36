package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const testStreamGap = 80 * time.Millisecond

// startCoalescedStream returns the event of a stream's tokens, and a function that emits one.
func startCoalescedStream(limits core.Limits) (f *fixture, event string, emitToken func()) {
	f, event = newFixture(limits, 1, 0), "data: "+strings.Repeat("x", 200)+"\n\n"
	f.now = protocol.Time(0).Add(time.Hour)
	f.Session.Options.StreamGap = testStreamGap
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.Stream = true })
	var tokens core.Tokens
	return f, event, func() {
		tokens.Completion++
		f.host.Emit(f.now, f.jobs[1], []byte(event), tokens)
	}
}

func TestOnlyLaterTokensWaitAndNoGapGrowsBeyondTheLimit(t *testing.T) {
	for _, interval := range []time.Duration{5, 20, 60, 80, 90, 500} {
		interval *= time.Millisecond
		f, event, emitToken := startCoalescedStream(core.NewDefaultLimits())
		emitToken()
		require.Equal(t, event, f.Streams[1], "the first token")
		const duration = 10 * time.Second
		pushCount, pushedAt := 0, time.Duration(0)
		for now := time.Millisecond; now <= duration; now += time.Millisecond {
			f.now = f.now.Add(time.Millisecond)
			pushedBytes := len(f.Streams[1])
			if now%interval == 0 {
				emitToken()
			}
			if f.host.GetNextDeadline() <= f.now {
				f.host.Advance(f.now)
			}
			if len(f.Streams[1]) > pushedBytes {
				pushCount, pushedAt = pushCount+1, now
			}
			require.Less(t, now-pushedAt, max(interval, testStreamGap), "token interval %s", interval)
		}
		require.LessOrEqual(t, pushCount, int(duration/testStreamGap)+1, "token interval %s", interval)
		f.completeJob(1)
		require.True(t, strings.Repeat(event, 1+int(duration/interval)) == f.Streams[1], "token interval %s", interval)
	}
}

func TestWaitingTokensPrecedeEveryEndOfAStream(t *testing.T) {
	for name, endStream := range map[string]func(*fixture){
		"completion":   func(f *fixture) { f.completeJob(1) },
		"failure":      func(f *fixture) { f.host.Complete(f.now, f.jobs[1], core.Completion{Failed: true}) },
		"cancellation": func(f *fixture) { f.sendStop(1, protocol.StopCancel) },
		"timeout":      func(f *fixture) { f.sendStop(1, protocol.StopTimeout) },
	} {
		f, event, emitToken := startCoalescedStream(core.NewDefaultLimits())
		for range 3 {
			emitToken()
		}
		require.Equal(t, event, f.Streams[1], name)
		endStream(f)
		require.Equal(t, strings.Repeat(event, 3), f.Streams[1], name)
		f.advanceTime(2 * testStreamGap)
		require.Equal(t, strings.Repeat(event, 3), f.Streams[1], name)
	}
}

func TestOutputLimitBillsTheTokensThatWereWaiting(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MaxOutputBytes = 20_000
	f, event, emitToken := startCoalescedStream(limits)
	for len(f.cancelled) == 0 {
		emitToken()
	}
	f.host.Complete(f.now, f.jobs[1], core.Completion{Tokens: core.Tokens{Completion: 1000}})
	f.AnswerAckRequests(f.now, f.host)
	tokenCount := limits.MaxOutputBytes / len(event)
	require.Equal(t, strings.Repeat(event, tokenCount), f.Streams[1])
	require.True(t, f.Results[1].Outcome.Billed)
	require.EqualValues(t, tokenCount, f.Results[1].Outcome.CompletionTokens)
}
