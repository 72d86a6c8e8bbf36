package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestJobOverItsPinLimitWaitsAndBlocksNoOther(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	withPinLimit := func(d *protocol.Dispatch) { d.Assignment.PinLimit.Slots = 1 }
	f.sendDispatch(1, withPriority(protocol.PriorityBestEffort), withPinLimit)
	f.sendDispatch(2, withPriority(protocol.PriorityBestEffort), withPinLimit)
	assert.Equal(t, 1, f.worker.GetUsedSlots())
	f.sendDispatch(3, withPriority(protocol.PriorityBestEffort))
	assert.Equal(t, 2, f.worker.GetUsedSlots())
	assert.Equal(t, 1, f.worker.GetQueueLength())
}

func TestBorrowedJobIsPreemptedOnlyAfterItsMinRunTime(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withPriority(protocol.PriorityBorrowed), func(d *protocol.Dispatch) {
		d.Assignment.MinRunTime = 50 * time.Millisecond
	})
	f.sendDispatch(2, withPreemption(0))
	f.advanceTime(49 * time.Millisecond)
	assert.Empty(t, f.cancelled)
	f.advanceTime(time.Millisecond)
	assert.Len(t, f.cancelled, 1)
}
