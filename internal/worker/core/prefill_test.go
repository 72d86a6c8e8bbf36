package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestUncancellablePromptsDelayAConformingJobOnlyUpToItsLimit(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	f.host.SetPrefillTokenTime(f.worker, time.Millisecond)
	sendPrompt := func(id uint64) {
		f.sendDispatch(id, withPriority(protocol.PriorityBestEffort), func(d *protocol.Dispatch) { d.Size.PromptTokens = 80 })
	}
	sendPrompt(1)
	f.sendDispatch(2, withDeadline(time.Second))
	for id := range uint64(3) {
		sendPrompt(3 + id)
	}
	assert.Equal(t, []uint64{1, 2}, f.started, "one prompt is read at a time")
	f.host.HandleFirstToken(f.now, f.jobs[1])
	assert.Equal(t, []uint64{1, 2, 3}, f.started)
	f.advanceTime(80 * time.Millisecond)
	assert.Equal(t, []uint64{1, 2, 3, 4}, f.started, "a hidden first token is due")
	f.advanceTime(80 * time.Millisecond)
	assert.Len(t, f.started, 4, "a fourth prompt would exceed a quarter of the deadline")
	f.completeJob(2)
	assert.Len(t, f.started, 5)
}

func TestEarlierReasoningDoesNotPreventPromptPreemption(t *testing.T) {
	for reasoningTokens, isPreempted := range map[uint32]bool{0: false, 7000: true} {
		f := newFixture(core.NewDefaultLimits(), 4, 0)
		f.sendDispatch(1, withPriority(protocol.PriorityBestEffort), func(d *protocol.Dispatch) {
			d.Size.PromptTokens = 2500
		})
		f.sendDispatch(2, withPreemption(0), withDeadline(3*time.Second), func(d *protocol.Dispatch) {
			d.Size.PromptTokens, d.Size.EarlierReasoningTokens = 7100, reasoningTokens
			d.Assignment.MaxWait = time.Second
		})
		f.advanceTime(500 * time.Millisecond)
		f.host.PreemptPrompt(f.now, f.jobs[1])
		assert.Equal(t, isPreempted, len(f.cancelled) == 1, "EarlierReasoningTokens %d", reasoningTokens)
	}
}

func TestEmbeddingBatchDelaysAConformingJobOnlyByItsLongestInput(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	f.host.SetPrefillTokenTime(f.worker, time.Millisecond)
	f.sendDispatch(1, withDeadline(time.Second))
	f.sendDispatch(2, withPriority(protocol.PriorityBestEffort), func(d *protocol.Dispatch) {
		d.Size.PromptTokens, d.MaxInputTokens = 8000, 80
	})
	assert.Equal(t, []uint64{1, 2}, f.started)
}

func TestConcurrentEmbeddingBatchesShareThePromptLimit(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	f.host.SetPrefillTokenTime(f.worker, time.Millisecond)
	for id := range uint64(3) {
		f.sendDispatch(1+id, withPriority(protocol.PriorityBestEffort), func(d *protocol.Dispatch) {
			d.Size.PromptTokens, d.MaxInputTokens, d.Assignment.MaxPromptDelay = 8000, 100, 250*time.Millisecond
		})
		f.advanceTime(100 * time.Millisecond)
	}
	assert.Equal(t, []uint64{1, 2}, f.started)
	f.completeJob(1)
	assert.Equal(t, []uint64{1, 2, 3}, f.started)
}
