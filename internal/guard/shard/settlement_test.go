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
	workers := f.catalog.Workers.ToSlice()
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

// echoBarrier sends two batches of each gateway: one to learn the barrier, and one to echo it.
func (f *fixture) echoBarrier(gateways ...protocol.Incarnation) {
	for _, gateway := range gateways {
		f.send(gateway, protocol.ShardRequest{})
		f.send(gateway, protocol.ShardRequest{Barrier: f.lastReply.Barrier})
	}
}

// reportAbsence repeats the report of gateway 2 after gateways have echoed its barrier.
func (f *fixture) reportAbsence(ticket protocol.Update, gateways ...protocol.Incarnation) protocol.Update {
	f.reportReadFailure(ticket, protocol.ReadAbsent)
	barrier := f.lastReply.Barrier
	f.echoBarrier(gateways...)
	return f.send(2, protocol.ShardRequest{Barrier: barrier, Watches: []protocol.Watch{
		{Handle: 99, Ticket: ticket.Decision, Key: protocol.NewRequestKey(1, []byte("a")), ReadFailure: protocol.ReadAbsent},
	}})[0]
}

func (f *fixture) registerGateway(gateway protocol.Incarnation, lastWindow protocol.Window) {
	f.changeCatalog(catalog.Change{Gateways: []protocol.GatewayRegistration{
		{Incarnation: gateway, Windows: protocol.WindowSpan{First: 1, Last: lastWindow}},
	}})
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
		require.True(t, f.reportAbsence(ticket, 1).IsCredited)
	}
	f.requireCredited()

	f, ticket = newCompletedFixture(t, false)
	f.send(1, protocol.ShardRequest{Delivered: []protocol.DecisionID{ticket.Decision}})
	require.False(t, f.reportAbsence(ticket, 1).IsCredited)
	f.requireBilled()

	f, ticket = newCompletedFixture(t, false)
	f.runWithGateway(2, resultRetention-time.Second)
	require.False(t, f.reportAbsence(ticket, 1).IsCredited)
	f.requireBilled()
}

// Gateway 1 has written the result, its worker has crashed, and a duplicate on gateway 2 finds it absent.
func TestAbsentResultIsNotCreditedBeforeASlowGatewayConfirmsIt(t *testing.T) {
	for name, delay := range map[string]func(*fixture){
		"open session":    func(*fixture) {},
		"expired session": func(f *fixture) { f.run(4 * time.Second) },
		"new leader":      func(f *fixture) { f.elect() },
	} {
		t.Run(name, func(t *testing.T) {
			f, ticket := newCompletedFixture(t, false)
			f.registerGateway(1, 0)
			delay(f)
			require.True(t, f.reportAbsence(ticket).IsUnsettled)
			delete(f.sessions, 1)
			f.send(1, protocol.ShardRequest{Delivered: []protocol.DecisionID{ticket.Decision}})
			require.False(t, f.reportAbsence(ticket, 1).IsCredited)
			f.run(2 * resultRetention)
			f.requireBilled()
		})
	}
}

func TestRestatedHoldOfAnAbsentResultRenewsItsBarrier(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.reportReadFailure(ticket, protocol.ReadAbsent)
	require.True(t, f.send(1, protocol.ShardRequest{Barrier: f.lastReply.Barrier, Watches: []protocol.Watch{
		{Handle: ticket.Handle, Ticket: ticket.Decision, Key: protocol.NewRequestKey(1, []byte("a"))},
	}})[0].IsUnsettled)
	require.True(t, f.reportAbsence(ticket).IsUnsettled)
	require.True(t, f.reportAbsence(ticket, 1).IsCredited)
}

func TestAbsentResultIsCreditedOnceASilentGatewayCountsAsDead(t *testing.T) {
	for name, test := range map[string]struct {
		lastWindow protocol.Window
		delay      time.Duration
	}{"silent": {0, 4 * time.Second}, "replaced": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			f, ticket := newCompletedFixture(t, false)
			f.registerGateway(1, test.lastWindow)
			f.reportReadFailure(ticket, protocol.ReadAbsent)
			f.run(test.delay)
			f.requireBilled()
			f.run(3 * time.Second)
			f.requireCredited()
		})
	}
}

func TestGatewayThatEchoesNoBarrierDelaysACreditOnlyForTheTimeout(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.reportReadFailure(ticket, protocol.ReadAbsent)
	const interval = protocol.SessionTimeout / 2
	for elapsed := interval; elapsed <= protocol.DeliveryTimeout+2*time.Second; elapsed += interval {
		f.send(1, protocol.ShardRequest{})
		if f.run(interval); elapsed < protocol.DeliveryTimeout {
			f.requireBilled()
		}
	}
	f.requireCredited()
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
	f.registerGateway(3, 0)
	f.reportReadFailure(ticket, protocol.ReadUnavailable)
	f.run(resultRetention - shard.IdleTickInterval)
	require.True(t, f.query(3, protocol.QueryLookup, "a").IsUnsettled)
	f.echoWhileDelivering(resultRetention, ticket.Decision)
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
			if f.reportReadFailure(ticket, protocol.ReadUnavailable).IsCreditPending { // The client waits for it.
				f.echoBarrier(2)
				f.run(shard.IdleTickInterval)
			}
			f.run(pause)
		}
		f.requireCredited()
	}
}

func TestUnfetchedResultSettlesAfterItsRetention(t *testing.T) {
	f, _ := newCompletedFixture(t, false)
	f.runWithGateway(2, resultRetention-time.Second)
	require.Equal(t, 1, f.committed.GetUnsettledCount())
	f.runWithGateway(2, 3*time.Second)
	require.Zero(t, f.committed.GetUnsettledCount())
	f.requireBilled()
}
