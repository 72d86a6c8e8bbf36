package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// runWithGateway is run with the heartbeats of gateway.
func (f *fixture) runWithGateway(gateway protocol.Incarnation, duration time.Duration) {
	delete(f.sessions, gateway)
	for range duration / shard.IdleTickInterval {
		f.send(gateway, protocol.ShardRequest{})
		f.run(shard.IdleTickInterval)
	}
}

// restartWorkers replaces each registration by a successor.
func (f *fixture) restartWorkers() {
	change := catalog.Change{LastWorkerID: f.catalog.LastWorkerID}
	for _, previous := range f.catalog.Workers {
		next := previous
		next.ID, next.Incarnation, next.Predecessors = previous.ID+100, previous.Incarnation+100, nil
		next.Succeed(&previous, f.catalog.Elapsed, time.Hour)
		change.Workers, change.LastWorkerID = append(change.Workers, next), max(change.LastWorkerID, next.ID)
		change.RemovedWorkers = append(change.RemovedWorkers, previous.ID)
	}
	f.changeCatalog(change)
}

func TestResultThatIsLostAfterALongOutageIsCredited(t *testing.T) {
	for name, runOutage := range map[string]func(*fixture){
		"no gateway": func(f *fixture) { f.run(2 * resultRetention) },
		"suspended keys": func(f *fixture) {
			f.changeCatalog(catalog.Change{Restore: catalog.Restore{Epoch: 1, Suspension: catalog.Suspension{APIKeys: true}}})
			f.runWithGateway(2, 2*resultRetention)
			f.changeCatalog(catalog.Change{Restore: catalog.Restore{Epoch: 1}})
		},
		"no commit": func(f *fixture) {
			f.runWithGateway(2, 5*time.Second)
			f.now = f.now.Add(2 * resultRetention)
			f.changeCatalog(catalog.Change{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, ticket := newCompletedFixture(t, false)
			runOutage(f)
			f.runWithGateway(2, resultRetention-2*time.Second)
			f.restartWorkers()
			f.reportReadFailure(ticket, protocol.ReadAbsent)
			f.run(protocol.DeliveryTimeout + 2*time.Second)
			f.requireCredited()
		})
	}
}

func TestUnfetchedResultSettlesOneRetentionAfterAnOutage(t *testing.T) {
	f, _ := newCompletedFixture(t, false)
	f.run(2 * resultRetention)
	f.runWithGateway(2, resultRetention+2*time.Second)
	require.Zero(t, f.committed.GetUnsettledCount())
	f.requireBilled()
}

func TestResultThatAKeyedReadDeliversIsNotCredited(t *testing.T) {
	const reason = "a delivered result is credited"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, ticket := newCompletedFixture(t, false)
		require.True(t, f.query(3, protocol.QueryLookup, "a").IsUnsettled)
		f.reportReadFailure(ticket, protocol.ReadUnavailable) // Only gateway 2 is cut off from the worker.
		f.runWithGateway(3, resultRetention+2*time.Second)
		f.send(3, protocol.ShardRequest{Delivered: []protocol.DecisionID{ticket.Decision}})
		require.Zero(t, f.getUsage().CreditedRequests, reason)
	})
}
