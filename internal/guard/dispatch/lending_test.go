package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		applyChange(s, testEpoch, change)
		lendings := GetLending(s.inventory.catalog)
		require.Len(t, lendings, 1)
		assert.Equal(t, step.expected, lendings[0].Explain())
		submitted := s.Submit(testEpoch, newJob(bestEffortTenant, testEpoch))
		assert.Equal(t, step.expected == "", submitted.Placement.Worker != 0, "cancel delay %s", step.cancelDelay)
	}
}
