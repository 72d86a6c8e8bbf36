package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestRestoredJobDoesNotCountOnAnotherModelsWorkerWithTheSameID(t *testing.T) {
	for _, id := range []protocol.WorkerID{1, 2} { // Worker 2 registers after Restore.
		s := newTestScheduler(1)
		job := newJob(bestEffortTenant, testEpoch)
		job.Features.Model++
		s.Restore(testEpoch, job, id, protocol.PriorityBestEffort)
		added := *s.inventory.catalog.Workers.GetFirst()
		added.ID = 2
		s.SetCatalog(testEpoch, s.inventory.catalog.Apply(&catalog.Change{Workers: []catalog.Worker{added}}))
		listed := s.inventory.lookUpWorker(id)
		require.Equal(t, added.ModelID, listed.pool.model)
		require.Zero(t, listed.assigned)
		s.Unassign(testEpoch, job, false)
		require.Zero(t, listed.assigned)
	}
}
