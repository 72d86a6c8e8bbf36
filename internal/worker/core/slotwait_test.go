package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func withMaxTokens(count uint32) option {
	return func(d *protocol.Dispatch) { d.Size.MaxTokens = count }
}

func TestJobThatExpectsNoSlotInTimeIsRejectedOnArrival(t *testing.T) {
	withMaxWait := func(d *protocol.Dispatch) { d.Assignment.MaxWait = 50 * time.Millisecond }
	bestEffort := withPriority(protocol.PriorityBestEffort)
	for name, test := range map[string]struct {
		running, arriving []option
		age               time.Duration
		isRejected        bool
	}{
		"the running job ends soon":        {[]option{withMaxTokens(10)}, nil, 20 * time.Millisecond, false},
		"the running job is long":          {[]option{withMaxTokens(100)}, nil, 20 * time.Millisecond, true},
		"it is young, without max_tokens":  {nil, nil, 20 * time.Millisecond, false},
		"it is old, without max_tokens":    {nil, nil, time.Second, true},
		"it is long, and can be preempted": {[]option{withMaxTokens(100), bestEffort}, []option{withPreemption(time.Millisecond)}, 0, false},
		"it is long, and not preempted":    {[]option{withMaxTokens(100), bestEffort}, nil, 0, true},
	} {
		f := newFixture(core.NewDefaultLimits(), 1, 0)
		f.sendDispatch(1, withMaxTokens(10))
		f.now = f.now.Add(50 * time.Millisecond)
		f.host.Complete(f.now, f.jobs[1], core.Completion{})
		f.sendDispatch(2, test.running...)
		f.now = f.now.Add(test.age)
		for id := uint64(3); id <= 4; id++ {
			f.sendDispatch(id, append(test.arriving, withRejectEarly, withMaxWait)...)
		}
		assert.Equal(t, test.isRejected, f.Results[3].State == protocol.JobRejected, name)
		assert.Equal(t, protocol.JobRejected, f.Results[4].State, "%s: only one job can have that slot", name)
	}
}
