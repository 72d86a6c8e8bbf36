package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

var storageFull = protocol.Outcome{Cause: protocol.CodeResultStorageFull, NeverStarted: true}

// reportStorageFull returns the ticket's state after its worker's refusal.
func (f *fixture) reportStorageFull(ticket protocol.Update) protocol.Update {
	updates := f.send(1, protocol.ShardRequest{Reports: []protocol.Report{{Handle: ticket.Handle,
		Ticket: ticket.Decision, Assignment: ticket.Assignment.ID, Kind: protocol.ReportFinished, Outcome: storageFull}}})
	require.NotEmpty(f.t, updates)
	return updates[len(updates)-1]
}

func TestInFloorTicketFailsOnlyOnceEachWorkerIsFull(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	countUsedSlots := f.trackUsedSlots()
	f.finalizeUpgrade()
	f.elect()
	for _, requestID := range []string{"a", "b", "c"} {
		first := f.admit(1, requestID)
		second := f.reportStorageFull(first)
		require.Equal(t, protocol.StateAssigned, second.State)
		require.NotEqual(t, first.Worker, second.Worker)
		require.Equal(t, 1, countUsedSlots())
		require.Equal(t, storageFull, f.reportStorageFull(second).Outcome)
	}
}

// A gateway of 0.4.0 would take the refusal's body for the next worker's response.
func TestFullWorkerEndsItsTicketUntilTheUpgradeIsFinalized(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	require.Equal(t, storageFull, f.reportStorageFull(f.admit(1, "a")).Outcome)
}
