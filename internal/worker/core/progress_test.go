package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func withRejectEarly(d *protocol.Dispatch) { d.Assignment.RejectEarly = true }

// newTrainedFixture has completed jobs 1 to 20, each with a first token after 10 ms and ten more 4 ms apart.
func newTrainedFixture() *fixture {
	f := newFixture(core.NewDefaultLimits(), 8, 0)
	f.tokenCounts = map[uint64]uint32{}
	for id := uint64(1); id <= 20; id++ {
		f.sendDispatch(id)
		f.now, f.tokenCounts[id] = f.now.Add(50*time.Millisecond), 11
		f.host.Complete(f.now, f.jobs[id], core.Completion{FirstToken: 10 * time.Millisecond})
	}
	return f
}

func TestWorkerWithOverdueTokensRejectsOnlyWhatAllowsIt(t *testing.T) {
	const hidden = -1
	type runningJob struct {
		age        time.Duration
		tokenCount int
	}
	for name, test := range map[string]struct {
		running    []runningJob // oldest first
		isRejected bool
	}{
		"first token not yet overdue":     {[]runningJob{{14 * time.Millisecond, 0}}, false},
		"first token overdue":             {[]runningJob{{16 * time.Millisecond, 0}}, true},
		"later token overdue":             {[]runningJob{{100 * time.Millisecond, 5}}, true},
		"long job at the usual speed":     {[]runningJob{{time.Second, 240}}, false},
		"hidden tokens":                   {[]runningJob{{time.Second, hidden}}, false},
		"a later job has the usual speed": {[]runningJob{{100 * time.Millisecond, 0}, {12 * time.Millisecond, 1}}, false},
		"a later job shows nothing yet":   {[]runningJob{{100 * time.Millisecond, 0}, {2 * time.Millisecond, 0}}, true},
	} {
		f := newTrainedFixture()
		end := f.now.Add(time.Second)
		for index, job := range test.running {
			id := uint64(21 + index)
			f.now = end.Add(-job.age)
			f.sendDispatch(id, withPriority(protocol.PriorityBestEffort-protocol.Priority(index)))
			if job.tokenCount != hidden {
				f.tokenCounts[id] = uint32(job.tokenCount)
			}
		}
		f.now = end
		f.sendDispatch(30, withRejectEarly)
		f.sendDispatch(31)
		assert.Equal(t, test.isRejected, f.Results[30].State == protocol.JobRejected, name)
		assert.Contains(t, f.started, uint64(31), name)
		f.sendDispatch(30)
		assert.Equal(t, test.isRejected, f.jobs[30] == nil, "%s: a rejection is fenced", name)
	}
}

func TestLongPrefillsOfOneTenantDoNotMarkTheWorkerSlow(t *testing.T) {
	for name, test := range map[string]struct {
		overdueTenants []protocol.TenantID
		tokenCount     uint32 // of each overdue job
		isRejected     bool
	}{
		"one job in prefill":        {[]protocol.TenantID{7}, 0, false},
		"one job after its prefill": {[]protocol.TenantID{7}, 3, false},
		"two jobs of one tenant":    {[]protocol.TenantID{7, 7}, 0, false},
		"jobs of two tenants":       {[]protocol.TenantID{7, 8}, 0, true},
	} {
		f := newTrainedFixture()
		f.sendDispatch(21)
		f.now = f.now.Add(200 * time.Millisecond)
		for index, tenant := range test.overdueTenants {
			id := uint64(22 + index)
			f.sendDispatch(id, func(d *protocol.Dispatch) { d.Tenant = tenant })
			f.tokenCounts[id] = test.tokenCount
		}
		f.now, f.tokenCounts[21] = f.now.Add(800*time.Millisecond), 240 // the usual speed
		f.sendDispatch(30, withRejectEarly)
		assert.Equal(t, test.isRejected, f.Results[30].State == protocol.JobRejected, name)
	}
}

func TestOneTenantRaisesFewAlarms(t *testing.T) {
	for name, test := range map[string]struct {
		bodyBytes     uint32
		expectedCount int
	}{"hidden cause": {100, 2}, "media": {600_000, 0}} {
		f := newTrainedFixture()
		sendBesideOverdueJob := func(id uint64, tenant protocol.TenantID, bodyBytes uint32) (isRejected bool) {
			f.sendDispatch(id, func(d *protocol.Dispatch) { d.Tenant, d.Size.BodyBytes = tenant, bodyBytes })
			f.tokenCounts[id] = 0
			f.now = f.now.Add(800 * time.Millisecond)
			f.sendDispatch(id+1, withRejectEarly)
			for runningID := range f.jobs {
				if runningID >= id {
					f.completeJob(runningID)
				}
			}
			return f.Results[id+1].State == protocol.JobRejected
		}
		rejectedCount := 0
		for id := uint64(30); id < 230; id += 2 {
			isRejected := sendBesideOverdueJob(id, 7, test.bodyBytes)
			if isRejected {
				rejectedCount++
			}
		}
		assert.Equal(t, test.expectedCount, rejectedCount, name)
		assert.True(t, sendBesideOverdueJob(300, 8, 100), "%s: another tenant's job still shows a slowdown", name)
	}
}

// The usual time to a first token is 10 ms, so each of the two alarms lasts 40 ms.
func TestAlarmRejectsEveryJobForFourFirstTokenTimes(t *testing.T) {
	const batchSize = 6
	f := newTrainedFixture()
	f.sendDispatch(21)
	f.now, f.tokenCounts[21] = f.now.Add(20*time.Millisecond), 0
	id := uint64(30)
	countRejectionsAfter := func(delay time.Duration) (rejectedCount int) {
		f.now = f.now.Add(delay)
		for range batchSize {
			id++
			f.sendDispatch(id, withRejectEarly)
			if f.Results[id].State == protocol.JobRejected {
				rejectedCount++
			}
		}
		return rejectedCount
	}
	assert.Equal(t, batchSize, countRejectionsAfter(0), "start of the first alarm")
	assert.Equal(t, batchSize, countRejectionsAfter(39*time.Millisecond), "end of the first alarm")
	assert.Equal(t, batchSize, countRejectionsAfter(2*time.Millisecond), "start of the second alarm")
	assert.Equal(t, batchSize, countRejectionsAfter(39*time.Millisecond), "end of the second alarm")
	assert.Zero(t, countRejectionsAfter(2*time.Millisecond), "after the second alarm")
}
