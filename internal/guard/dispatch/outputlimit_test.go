package dispatch

import (
	"testing"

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
