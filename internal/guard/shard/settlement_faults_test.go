package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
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
	for _, previous := range f.catalog.Workers.ToSlice() {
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

func TestResultThatIsDamagedAfterALongOutageIsCredited(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.run(2 * resultRetention)
	f.runWithGateway(2, resultRetention-2*time.Second)
	require.True(t, f.reportAbsence(ticket).IsCredited)
}

func TestReadThatFailsAfterItsRequestIDHasExpiredIsCredited(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	settings := f.catalog.Settings
	settings.RequestIDRetention = 2 * time.Second
	f.changeCatalog(catalog.Change{Settings: []catalog.Settings{settings}})
	f.reportReadFailure(ticket, protocol.ReadUnavailable)
	require.True(t, f.query(2, protocol.QueryLookup, "a").IsUnsettled)
	f.runWithGateway(2, 10*time.Second)
	f.reportAbsence(ticket)
	require.Equal(t, protocol.Usage{CreditedRequests: 1}, f.getUsage())
}

func TestUnfetchedResultSettlesOneRetentionAfterAnOutage(t *testing.T) {
	f, _ := newCompletedFixture(t, false)
	f.run(2 * resultRetention)
	f.runWithGateway(2, resultRetention+2*time.Second)
	require.Zero(t, f.committed.GetUnsettledCount())
	f.requireBilled()
}

// echoWhileDelivering runs gateway 3, which echoes each barrier after it has listed delivering.
func (f *fixture) echoWhileDelivering(duration time.Duration, delivering ...protocol.DecisionID) {
	delete(f.sessions, 3)
	for range duration / shard.IdleTickInterval {
		f.send(3, protocol.ShardRequest{})
		f.send(3, protocol.ShardRequest{Delivering: delivering, Barrier: f.lastReply.Barrier})
		f.run(shard.IdleTickInterval)
	}
}

func TestResultThatAKeyedReadDeliversIsNotCredited(t *testing.T) {
	for _, failure := range []protocol.ReadFailure{protocol.ReadUnavailable, protocol.ReadAbsent} {
		for _, isDelivered := range []bool{true, false} {
			f, ticket := newCompletedFixture(t, false)
			require.True(t, f.query(3, protocol.QueryLookup, "a").IsUnsettled)
			f.reportReadFailure(ticket, failure) // Only gateway 2 fails.
			f.echoWhileDelivering(resultRetention+2*protocol.DeliveryTimeout, ticket.Decision)
			f.requireBilled()
			if isDelivered {
				f.send(3, protocol.ShardRequest{Delivered: []protocol.DecisionID{ticket.Decision}})
			}
			if f.echoWhileDelivering(3 * time.Second); isDelivered {
				f.requireBilled()
			} else {
				f.requireCredited()
			}
		}
	}
}

func TestReadThatBeginsAfterAnEchoRenewsTheBarrier(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.send(3, protocol.ShardRequest{})
	f.reportReadFailure(ticket, protocol.ReadAbsent)
	f.echoBarrier(1, 3)
	f.send(3, protocol.ShardRequest{Barrier: f.lastReply.Barrier, Queries: []protocol.Query{
		{Handle: 98, Kind: protocol.QueryLookup, Key: protocol.NewRequestKey(1, []byte("a"))},
	}})
	require.True(t, f.reportAbsence(ticket, 1).IsCreditPending)
	require.True(t, f.reportAbsence(ticket, 1, 3).IsCredited)
}

func TestEchoCountsOnlyAfterTheGatewayHasRestatedItsHolds(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.reportReadFailure(ticket, protocol.ReadAbsent)
	f.isRestating = true
	f.echoBarrier(1)
	f.isRestating = false
	require.True(t, f.reportAbsence(ticket).IsCreditPending)
	require.True(t, f.reportAbsence(ticket, 1).IsCredited)
}

// A gateway of another cell lets its idle session expire.
func TestEchoStillCountsAfterItsSessionHasExpired(t *testing.T) {
	for _, hasEchoed := range []bool{false, true} {
		f, ticket := newCompletedFixture(t, false)
		f.registerGateway(1, 0)
		f.send(1, protocol.ShardRequest{})
		f.reportReadFailure(ticket, protocol.ReadAbsent)
		if hasEchoed {
			f.echoBarrier(1)
		}
		f.runWithGateway(2, 2*protocol.SessionTimeout)
		require.Equal(t, hasEchoed, f.reportAbsence(ticket).IsCredited)
	}
}
