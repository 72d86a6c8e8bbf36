package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestLendingFollowsTheCancelDelay(t *testing.T) {
	s := newTestScheduler(2)
	for _, step := range []struct {
		cancelDelay time.Duration
		expected    string
	}{
		{time.Second, "16 of 16 slots are lent only to short requests: 2 workers need up to 1s to cancel a request, " +
			"and the shortest deadline_ms allows 75ms"},
		{fastCancel, ""},
		{neverCancels, "16 of 16 slots are lent only to short requests: 2 workers cannot cancel a request in time, " +
			"or at all, and the shortest deadline_ms allows 75ms"},
	} {
		var change catalog.Change
		for _, entry := range s.inventory.catalog.Workers.ToSlice() {
			entry.CancelDelay = step.cancelDelay
			change.Workers = append(change.Workers, entry)
		}
		applyChange(s, testStart, change)
		lendings := GetLending(s.inventory.catalog)
		require.Len(t, lendings, 1)
		assert.Equal(t, step.expected, lendings[0].Explain())
		submitted := s.Submit(testStart, newJob(bestEffortTenant, testStart))
		assert.Equal(t, step.expected == "", submitted.Placement.Worker != 0, "cancel delay %s", step.cancelDelay)
	}
}

// newTimedScheduler has one worker, all of whose slots are the reserve. It declares 2 ms for each token.
func newTimedScheduler(cancelDelay time.Duration) *Scheduler {
	s := newNonPreemptiveScheduler()
	entry := s.inventory.catalog.Workers.ToSlice()[0]
	entry.CancelDelay, entry.UnaryTokenTime = cancelDelay, 2*time.Millisecond
	applyChange(s, testStart, catalog.Change{Workers: []catalog.Worker{entry}})
	return s
}

func newFourTokenJob(now protocol.Time) *Job {
	job := newJob(bestEffortTenant, now)
	job.Features.Size.MaxTokens = 4
	return job
}

func TestShortRequestIsLentWhateverTheCancelDelay(t *testing.T) {
	for _, cancelDelay := range []time.Duration{fastCancel, time.Second, neverCancels} {
		assert.True(t, newTimedScheduler(cancelDelay).Submit(testStart, newFourTokenJob(testStart)).Admitted, cancelDelay)
	}
}

func TestMeasurementsOfAnOverloadDoNotStopLendingForever(t *testing.T) {
	s, now := newTimedScheduler(fastCancel), testStart
	for range 4 * trainedSampleCount {
		job := newJob(assuredTenant, now)
		job.Features.Size.MaxTokens = 4
		require.NotZero(t, s.Submit(now, job).Placement.Worker)
		now = now.Add(time.Second)
		s.Finish(now, job, &protocol.Outcome{Execution: 500 * time.Millisecond, CompletionTokens: 4})
		s.Tick(now)
	}
	require.False(t, s.Submit(now, newFourTokenJob(now)).Admitted)
	now = now.Add(staleSeconds * time.Second)
	s.Submit(now, newFourTokenJob(now))
	require.True(t, s.Submit(now, newFourTokenJob(now)).Admitted)
}
