package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// queueJobOfFullWorker returns a job with a deadline of 6 s that one of two processes refused after refusalDelay.
// The other can take no job until restoreOther is called.
func queueJobOfFullWorker(t *testing.T, refusalDelay time.Duration) (
	s *Scheduler, full protocol.WorkerID, restoreOther func()) {
	spec := newScenario(fastCancel, shortCommit)
	spec.workers, spec.tenants = 2, []tenantSpec{{floorRPS: 10}, {}}
	current := spec.buildCatalog()
	current.Plans[0].Contracts[0].Deadline = 6 * time.Second
	s = New(Config{})
	s.SetCatalog(testStart, current)
	for _, id := range []protocol.WorkerID{1, 2} {
		entry := *s.inventory.catalog.GetWorker(id)
		entry.Address = fmt.Sprint("host-", id)
		applyChange(s, testStart, catalog.Change{Workers: []catalog.Worker{entry}})
	}
	job := newJob(assuredTenant, testStart)
	full = s.Submit(testStart, job).Placement.Worker
	require.True(t, s.UnassignFromFullWorker(testStart.Add(refusalDelay), job))
	s.Enqueue(testStart.Add(refusalDelay), job)
	setLiveness(s, 3-full, catalog.Expired)
	return s, full, func() { setLiveness(s, 3-full, catalog.Live) }
}

func getNextWorker(s *Scheduler, age time.Duration) protocol.WorkerID {
	_, placement := s.Next(testStart.Add(age))
	return placement.Worker
}

func TestJobOfAFullWorkerWaitsForAnother(t *testing.T) {
	for _, age := range []time.Duration{1900 * time.Millisecond, 3 * time.Second} {
		s, full, restoreOther := queueJobOfFullWorker(t, 0)
		require.Zero(t, getNextWorker(s, time.Second))
		restoreOther()
		require.Equal(t, 3-full, getNextWorker(s, age), "age %s", age)
	}
}

func TestWaitOfAJobOfAFullWorkerCountsFromItsArrival(t *testing.T) {
	s, full, _ := queueJobOfFullWorker(t, 2*time.Second)
	require.Equal(t, full, getNextWorker(s, 2*time.Second+time.Millisecond))
}

func TestJobOfAFullWorkerWaitsForAnotherUntilItsDeadline(t *testing.T) {
	const reason = "the job returns to the full worker"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		s, _, _ := queueJobOfFullWorker(t, 0)
		require.Zero(t, getNextWorker(s, 3*time.Second), reason)
	})
}
