package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const resultRetention = time.Minute

// newCompletedFixture has the request "a", whose completion gateway 1 has reported. Each closed ticket is evicted.
func newCompletedFixture(t *testing.T, isKeyless bool) (*fixture, protocol.Update) {
	f := newFixture(t, 1)
	f.changeWorkers(func(worker *catalog.Worker) { worker.ResultRetention = resultRetention })
	ticket := f.admit(1, "a")
	closed := f.send(1, protocol.ShardRequest{Reports: []protocol.Report{{Handle: ticket.Handle, Ticket: ticket.Decision,
		Assignment: ticket.Assignment.ID, Outcome: protocol.Outcome{CompletionTokens: 7, IsKeyless: isKeyless}}}})[0]
	require.True(t, closed.IsUnsettled)
	return f, closed
}

func (f *fixture) changeWorkers(change func(*catalog.Worker)) {
	workers := append([]catalog.Worker(nil), f.catalog.Workers...)
	for index := range workers {
		change(&workers[index])
	}
	f.changeCatalog(catalog.Change{Workers: workers})
}

func (f *fixture) getUsage() protocol.Usage {
	return f.committed.GetAccounts()[0].Usage[protocol.Assured]
}

func (f *fixture) reportReadFailure(ticket protocol.Update, failure protocol.ReadFailure) protocol.Update {
	delete(f.sessions, 2)
	return f.send(2, protocol.ShardRequest{Watches: []protocol.Watch{
		{Handle: 99, Ticket: ticket.Decision, Key: protocol.NewRequestKey(1, []byte("a")), ReadFailure: failure},
	}})[0]
}

func (f *fixture) requireBilled() {
	f.t.Helper()
	require.Equal(f.t, protocol.Usage{Requests: 1, CompletionTokens: 7}, f.getUsage())
}

// requireCredited also asks a leader that was restored from a snapshot.
func (f *fixture) requireCredited() {
	f.t.Helper()
	require.Equal(f.t, protocol.Usage{CreditedRequests: 1}, f.getUsage())
	restored, err := ledger.Restore(f.committed.Snapshot().Encode())
	require.NoError(f.t, err)
	restored.OnEvict, f.committed = f.committed.OnEvict, restored
	f.elect()
	for _, update := range []protocol.Update{f.query(3, protocol.QueryLookup, "a"), f.admit(3, "a")} {
		require.True(f.t, update.IsCredited)
		require.False(f.t, update.IsUnsettled)
	}
}

func TestKeylessJobWhoseGatewayDiesAfterItsConfirmationIsNotBilled(t *testing.T) {
	f, _ := newCompletedFixture(t, true)
	f.run(protocol.DeliveryTimeout - time.Second)
	f.requireBilled()
	f.run(2 * time.Second)
	f.requireCredited()
}

func TestNewLeaderWaitsForTheLeaseOfAKeylessDelivery(t *testing.T) {
	f, _ := newCompletedFixture(t, true)
	f.run(protocol.DeliveryTimeout - time.Second)
	f.elect()
	f.run(protocol.DeliveryTimeout - time.Second)
	f.requireBilled()
	f.run(2 * time.Second)
	f.requireCredited()
}

func TestSlowDeliveryOfALiveGatewayIsNotCredited(t *testing.T) {
	f, _ := newCompletedFixture(t, true)
	for range 4 {
		f.run(protocol.DeliveryTimeout - time.Second)
		delete(f.sessions, 1)
		f.send(1, protocol.ShardRequest{})
	}
	f.requireBilled()
}

func TestDisconnectThatIsReadAfterTheCompletionIsNotBilled(t *testing.T) {
	f, ticket := newCompletedFixture(t, true)
	undelivered := protocol.ShardRequest{Undelivered: []protocol.DecisionID{ticket.Decision}}
	f.send(2, undelivered)
	f.requireBilled()
	f.send(1, undelivered)
	f.send(1, undelivered)
	f.requireCredited()
}

func TestClientWithTheRequestIDRacesNoKeylessCredit(t *testing.T) {
	for _, request := range []func(*fixture){
		func(f *fixture) { f.admit(2, "a") },
		func(f *fixture) { f.query(2, protocol.QueryLookup, "a") },
		func(f *fixture) { f.query(2, protocol.QueryCancel, "a") },
	} {
		f, ticket := newCompletedFixture(t, true)
		request(f)
		f.send(1, protocol.ShardRequest{Undelivered: []protocol.DecisionID{ticket.Decision}})
		f.elect()
		f.run(2 * protocol.DeliveryTimeout)
		f.requireBilled()
	}
}

func TestAbsentResultIsCreditedOnlyIfUndeliveredWithinItsRetention(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	for range 2 {
		require.True(t, f.reportReadFailure(ticket, protocol.ReadAbsent).IsCredited)
	}
	f.requireCredited()

	f, ticket = newCompletedFixture(t, false)
	f.send(1, protocol.ShardRequest{Delivered: []protocol.DecisionID{ticket.Decision}})
	require.False(t, f.reportReadFailure(ticket, protocol.ReadAbsent).IsCredited)
	f.requireBilled()

	f, ticket = newCompletedFixture(t, false)
	f.run(resultRetention - time.Second)
	require.False(t, f.reportReadFailure(ticket, protocol.ReadAbsent).IsCredited)
	f.requireBilled()
}

func TestUnavailableResultIsCreditedAfterItsRetention(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.changeWorkers(func(worker *catalog.Worker) { worker.Liveness = catalog.Lost })
	f.run(3 * resultRetention) // No client asks, and a shared store may have the result.
	for range 2 {
		f.requireBilled()
		require.True(t, f.reportReadFailure(ticket, protocol.ReadUnavailable).IsUnsettled)
		f.run(resultRetention/2 + time.Second)
	}
	f.requireCredited()
}

func TestReadThatFollowsAFailedOneIsNotOvertakenByItsCredit(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.reportReadFailure(ticket, protocol.ReadUnavailable)
	f.run(resultRetention - shard.IdleTickInterval)
	require.True(t, f.query(3, protocol.QueryLookup, "a").IsUnsettled)
	f.run(resultRetention)
	f.requireBilled()
}

// Each lookup waits 2 s for a worker that only the guards can reach.
func TestPollingClientOfAnUnavailableResultIsCredited(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} {
		f, ticket := newCompletedFixture(t, false)
		for range resultRetention/(2*time.Second+pause) + 2 {
			delete(f.sessions, 3)
			f.query(3, protocol.QueryLookup, "a")
			f.run(2 * time.Second)
			f.reportReadFailure(ticket, protocol.ReadUnavailable)
			f.run(pause)
		}
		f.requireCredited()
	}
}

func TestUnfetchedResultSettlesAfterItsRetention(t *testing.T) {
	f, _ := newCompletedFixture(t, false)
	f.run(resultRetention - time.Second)
	require.Equal(t, 1, f.committed.GetUnsettledCount())
	f.run(3 * time.Second)
	require.Zero(t, f.committed.GetUnsettledCount())
	f.requireBilled()
}
