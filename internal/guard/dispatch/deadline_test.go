package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestAssuredJobWaitsForItsDeadlineBeyondQueueTimeout(t *testing.T) {
	s := newTestScheduler(0)
	settings := catalog.DefaultSettings
	settings.QueueTimeout = time.Millisecond
	applyChange(s, testStart, catalog.Change{Settings: []catalog.Settings{settings}})
	deadline := testStart.Add(s.inventory.catalog.Plans.GetLatest().FindContract(assuredTenant, testModel).Deadline)
	assured := newJob(assuredTenant, testStart)
	s.Enqueue(testStart, assured)

	job, _ := s.NextExpired(deadline.Add(-time.Millisecond))
	require.Nil(t, job)
	job, cause := s.NextExpired(deadline)
	require.Same(t, assured, job)
	require.Equal(t, protocol.CodeTimeout, cause)
}
