package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestJobIsPreemptedOnlyOverItsOutputLimit(t *testing.T) {
	for name, test := range map[string]struct {
		tokenCounts map[uint64]uint32
		age         time.Duration
		tokenTime   time.Duration
		isPreempted bool
	}{
		"at the limit":         {map[uint64]uint32{1: 100}, 2 * time.Second, 0, false},
		"over the limit":       {map[uint64]uint32{1: 101}, 0, 0, true},
		"hidden tokens, early": {nil, 999 * time.Millisecond, 0, false},
		"hidden tokens, after": {nil, time.Second, 0, true},
		"slow server, early":   {nil, 4 * time.Second, 50 * time.Millisecond, false},
		"slow server, margin":  {nil, 7 * time.Second, 50 * time.Millisecond, false},
		"slow server, after":   {nil, 8 * time.Second, 50 * time.Millisecond, true},
	} {
		for _, priority := range []protocol.Priority{protocol.PriorityConforming, protocol.PriorityBorrowed} {
			f := newFixture(core.NewDefaultLimits(), 1, 0)
			f.tokenCounts = test.tokenCounts
			f.worker.MeasuredTokenTime = test.tokenTime
			f.sendDispatch(1, func(d *protocol.Dispatch) {
				d.Assignment.OutputLimit = protocol.OutputLimit{Tokens: 100, Milliseconds: 1000}
			})
			f.advanceTime(test.age)
			assert.Empty(t, f.cancelled, "%s: no job needs the slot", name)
			f.sendDispatch(2, withPriority(priority), withPreemption(0))
			assert.Equal(t, test.isPreempted, len(f.cancelled) == 1, name)
		}
	}
}

// isPreemptedDuringLongPrompts fills 4 slots with unary jobs of 1,000 prompt tokens from a new leader,
// and sends a conforming job after age.
func isPreemptedDuringLongPrompts(prefillTokenTime, age time.Duration) bool {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.worker.MeasuredTokenTime, f.worker.PrefillTokenTime = 10*time.Millisecond, prefillTokenTime
	for ticket := range uint64(4) {
		f.sendDispatch(ticket+1, func(d *protocol.Dispatch) {
			d.Size.PromptTokens = 1000
			d.Assignment.OutputLimit = protocol.OutputLimit{Tokens: 100, Milliseconds: 1000}
		})
	}
	f.advanceTime(age)
	f.sendDispatch(5, withPreemption(0))
	return len(f.cancelled) > 0
}

func TestOutputLimitAllowsForThePromptsOfAllSlots(t *testing.T) {
	assert.False(t, isPreemptedDuringLongPrompts(time.Millisecond, 5*time.Second), "4 s of prompts and 1 s of output")
	assert.True(t, isPreemptedDuringLongPrompts(time.Millisecond, 8*time.Second))
}

// The server needs 4 s for the prompts, as above, but the worker has no measurement of that.
func TestOutputLimitAllowsForAnUnmeasuredPrompt(t *testing.T) {
	const reason = "a job within max_request_tokens is preempted"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		assert.False(t, isPreemptedDuringLongPrompts(0, 3*time.Second), reason)
	})
}

func TestExclusiveJobTakesEverySlot(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1, withPriority(protocol.PriorityBestEffort), func(d *protocol.Dispatch) {
		d.Assignment.IsExclusive = true
	})
	assert.Equal(t, 4, f.worker.GetUsedSlots())
	f.sendDispatch(
		2,
		withRejectEarly,
		withPreemption(0),
		func(d *protocol.Dispatch) { d.Assignment.MaxWait = time.Second },
	)
	assert.Equal(t, protocol.JobRejected, f.Results[2].State, "another shard's job is returned at once")
}
