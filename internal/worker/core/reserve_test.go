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

func TestJobTakesAtMostItsMaxSlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.Size.Sequences, d.Assignment.MaxSlots = 40, 3 })
	assert.Equal(t, 3, f.worker.GetUsedSlots())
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

func TestBorrowedJobOverItsPinLimitReservesItsSlotsUntilItStarts(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	withPinLimit := func(duration time.Duration) func(*protocol.Dispatch) {
		return func(d *protocol.Dispatch) { d.Assignment.PinLimit = protocol.PinLimit{Slots: 4, Duration: duration} }
	}
	for ticket := range uint64(2) {
		f.sendDispatch(ticket+1, withPriority(protocol.PriorityBestEffort), withPinLimit(time.Second))
	}
	f.sendDispatch(3, withPriority(protocol.PriorityBorrowed), withPinLimit(0), withRejectEarly,
		func(d *protocol.Dispatch) { d.Size.Sequences = 3 })
	f.sendDispatch(4, withPriority(protocol.PriorityBestEffort), withPinLimit(0))
	assert.Equal(t, 2, f.worker.GetUsedSlots(), "job 4 waits for the reservation")
	f.advanceTime(time.Second)
	f.sendDispatch(5, withPriority(protocol.PriorityBestEffort), withPinLimit(0))
	assert.Equal(t, 6, f.worker.GetUsedSlots(), "jobs 3 and 4 start once jobs 1 and 2 pin no slot")
}
