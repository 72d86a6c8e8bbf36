package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestRestoredJobDoesNotCountOnAnotherModelsWorkerWithTheSameID(t *testing.T) {
	for _, id := range []protocol.WorkerID{1, 2} { // Worker 2 registers after Restore.
		s := newTestScheduler(1)
		job := newJob(bestEffortTenant, testStart)
		job.Features.Model++
		s.Restore(testStart, job, id, protocol.PriorityBestEffort)
		added := *s.inventory.catalog.Workers.GetFirst()
		added.ID = 2
		s.SetCatalog(testStart, s.inventory.catalog.Apply(&catalog.Change{Workers: []catalog.Worker{added}}))
		listed := s.inventory.lookUpWorker(id)
		require.Equal(t, added.ModelID, listed.pool.model)
		require.Zero(t, listed.assigned)
		s.Unassign(testStart, job, false)
		require.Zero(t, listed.assigned)
	}
}

func TestLargePoolHasAContractsTermsBeforeItsPlanBegins(t *testing.T) {
	s, now := newTestScheduler(1), testStart.Window().Start().Add(time.Second)
	model := s.inventory.catalog.Workers.GetFirst().ModelID
	change := &catalog.Change{PlansVersion: 10, Plans: catalog.Plans{{From: now.Window()}}}
	for id := range protocol.TenantID(largePoolContracts) {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: 100 + id})
		change.Plans[0].Contracts = append(change.Plans[0].Contracts,
			catalog.Contract{Tenant: 100 + id, Model: model, FloorRPS: 1, Deadline: time.Second})
	}
	s.SetCatalog(now, s.inventory.catalog.Apply(change))
	for index, delay := range []time.Duration{largePoolInterval, time.Second - largePoolInterval} { // to the next window
		changed := change.Plans[0].Contracts[7]
		changed.Deadline /= time.Duration(2 + 2*index)
		scheduled := change.Plans[0].WithContracts([]catalog.Contract{changed})
		scheduled.From++
		next := &catalog.Change{PlansVersion: uint64(11 + index), Plans: catalog.Plans{change.Plans[0], scheduled}}
		s.SetCatalog(now.Add(time.Millisecond), s.inventory.catalog.Apply(next))
		now = now.Add(delay)
		s.SetCatalog(now, s.inventory.catalog.Apply(new(catalog.Change)))
		f := s.inventory.getFlow(&protocol.Features{Tenant: changed.Tenant, Model: model})
		require.Equal(t, changed.Deadline.Seconds(), f.deadline)
	}
}
