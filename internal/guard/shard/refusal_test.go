package shard_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A job that its model server refused had started on its worker, so its gateway has released the body.
// No prefix of the log may leave such a ticket queued: its next Dispatch would be empty.

func newRefusalReport(ticket protocol.Update) protocol.Report {
	return protocol.Report{
		Handle:     ticket.Handle,
		Ticket:     ticket.Decision,
		Assignment: ticket.Assignment.ID,
		Kind:       protocol.ReportFinished,
		Outcome:    protocol.Outcome{Cause: protocol.CodeWorkerError, BackendStatus: 429, NeverStarted: true},
	}
}

func (s *faultyScheduler) Unassign(now protocol.Time, job *dispatch.Job, suspectWorker bool) {
	s.enter("Unassign")
	s.Scheduler.Unassign(now, job, suspectWorker)
}

func TestSchedulerFaultQueuesNoRefusedTicket(t *testing.T) {
	f := newFaultyFixture(t, faultyScheduler{method: "Unassign", fail: func() { panic("planted") }})
	f.sendUntilAccepted(protocol.ShardRequest{Reports: []protocol.Report{newRefusalReport(f.admit(1, "a"))}})
	require.Len(t, f.faults, 1)
	closed := f.query(1, protocol.QueryLookup, "a")
	require.Equal(t, protocol.StateClosed, closed.State)
	require.True(t, closed.Outcome.FreesRequestID())
}

func TestNoEntryEndsWithARefusedTicketQueued(t *testing.T) {
	const ticketCount = 7000 // Their records need two entries.
	f := newFixture(t, shard.DefaultGenerationSize)
	worker, model := *f.catalog.GetWorker(1), *f.catalog.GetModel(1)
	worker.Slots = 10_000
	worker.CapacityRPS = 100_000
	model.LiveSlots = 10_008
	model.LiveCapacityRPS = 100_010
	f.changeCatalog(catalog.Change{Workers: []catalog.Worker{worker}, Models: []catalog.Model{model}})
	var reports []protocol.Report
	for index := range ticketCount {
		reports = append(reports, newRefusalReport(f.admit(1, strconv.Itoa(index))))
	}

	entryCount := 0
	f.afterEntry = func() {
		entryCount++
		for _, ticket := range f.committed.GetTickets() {
			require.True(t, ticket.ID == 0 || ticket.Assignment != 0, "ticket %d is queued", ticket.ID)
		}
	}
	f.send(1, protocol.ShardRequest{Reports: reports})
	require.Equal(t, 2, entryCount)
	require.Zero(t, f.committed.GetOpenTicketCount())
}
