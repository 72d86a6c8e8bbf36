package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The shard first sees the expiry in a catalog whose retention is 24 hours again.
func TestExpiredOwnerForgetsItsRequestIDsUnderARaisedRetention(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.report(1, f.admit(1, "a"), protocol.ReportFinished)
	setOwners := func(owners ...catalog.Owner) {
		f.changeCatalog(catalog.Change{
			PlansVersion: f.catalog.PlansVersion + 1,
			Plans:        f.catalog.Plans,
			Ownerships:   []catalog.Ownership{{Tenant: 1, Owners: owners}},
		})
		f.step(nil)
	}
	expired := catalog.Owner{State: catalog.OwnerExpired, LastWindow: f.now.Window()}
	f.run(10 * time.Second)
	setOwners(expired, catalog.Owner{Sequence: 1, Shard: 1})
	require.Equal(t, expired.LastWindow, f.committed.PruneThrough)

	sealed := catalog.Owner{Sequence: 2, State: catalog.OwnerSealed, LastWindow: f.now.Window()}
	setOwners(sealed, catalog.Owner{Sequence: 3, Shard: 1})
	lookup := protocol.Query{Handle: 100, Kind: protocol.QueryLookup, Key: protocol.NewRequestKey(1, []byte("a"))}
	updates := f.send(2, request{Attempts: attempts{f.newAttempt("a")}, Queries: []protocol.Query{lookup}})
	require.Len(t, updates, 2)
	require.True(t, updates[0].IsRedirected && updates[1].IsRedirected, updates)
}

func TestOutcomeOfASupersededTicketIsKept(t *testing.T) {
	for _, generationSize := range []int{1, shard.DefaultGenerationSize} {
		f := newFixture(t, generationSize)
		ticket := f.admit(1, "a")
		f.run(4 * time.Second)
		f.answerStop(protocol.JobRejected)
		f.run(time.Second)
		require.NotEqual(t, ticket.Decision, f.admit(2, "a").Decision)
		f.elect()
		key := protocol.NewFreedTicketKey(1, ticket.Decision)
		update := f.send(1, request{Watches: []protocol.Watch{{Handle: ticket.Handle, Ticket: ticket.Decision, Key: key}}})[0]
		require.Equal(t, protocol.StateClosed, update.State)
		require.Equal(t, protocol.Outcome{Cause: protocol.CodeGatewayLost, NeverStarted: true}, update.Outcome)
	}
}
