package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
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
		"slow server, after":   {nil, 6 * time.Second, 50 * time.Millisecond, true},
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
