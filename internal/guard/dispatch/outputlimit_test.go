package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestJobOverItsOutputLimitCountsAsBestEffort(t *testing.T) {
	s := newTestScheduler(1)
	bounded, unbounded := newJob(assuredTenant, testEpoch), newJob(assuredTenant, testEpoch)
	unbounded.Features.Size.MaxTokens = 0
	f := s.inventory.getFlow(&bounded.Features)
	f.maxRequestTokens = 100
	assert.Zero(t, s.Submit(testEpoch, bounded).Placement.OutputLimit)
	expected := protocol.OutputLimit{Tokens: 36, Milliseconds: uint32(testDeadline.Milliseconds())}
	assert.Equal(t, expected, s.Submit(testEpoch, unbounded).Placement.OutputLimit)
	now := testEpoch.Add(2 * testDeadline)
	s.Tick(now)
	assert.Equal(t, [priorityCount]int32{1, 0, 1}, f.counts)
	s.Finish(now, unbounded, &protocol.Outcome{Cause: protocol.CodePreempted})
	assert.Equal(t, [priorityCount]int32{1, 0, 0}, f.counts)
}

func TestJobStaysInItsShareUntilItsWorkerCanPreemptIt(t *testing.T) {
	s := newPrefillScheduler(1)
	job := newJob(assuredTenant, testEpoch)
	job.Features.Size.PromptTokens, job.Features.Size.MaxTokens = 600, 0
	f := s.inventory.getFlow(&job.Features)
	f.maxRequestTokens = 640
	s.Submit(testEpoch, job)
	// The worker allows 1.5 times a prompt of 600 ms in each slot.
	promptEnd := testEpoch.Add(900 * time.Millisecond * time.Duration(job.worker.slots))
	s.assigned.demoteJobsOverOutputLimit(promptEnd)
	assert.Equal(t, protocol.PriorityConforming, job.priority)
	s.assigned.demoteJobsOverOutputLimit(promptEnd.Add(2 * testDeadline))
	assert.Equal(t, protocol.PriorityBestEffort, job.priority)
}
