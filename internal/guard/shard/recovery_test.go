package shard_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestBusyShardAdmitsOnlyFloorsJustAfterAnElection(t *testing.T) {
	for openCount, isShedExpected := range map[int]bool{100: false, 2000: true} {
		f := newFixture(t, shard.DefaultGenerationSize)
		worker, model := *f.catalog.GetWorker(1), *f.catalog.GetModel(1)
		worker.Slots = 10_000
		worker.CapacityRPS = 100_000
		model.LiveSlots = 10_008
		model.LiveCapacityRPS = 100_010
		f.changeCatalog(catalog.Change{Workers: []catalog.Worker{worker}, Models: []catalog.Model{model}})
		for index := range openCount {
			f.admit(1, strconv.Itoa(index))
		}
		require.Equal(t, openCount, f.committed.GetOpenTicketCount())

		f.now = f.now.Add(time.Second)
		f.elect()
		for index := range floorRPS {
			require.Equal(t, protocol.StateAssigned, f.admit(1, "in-floor-"+strconv.Itoa(index)).State)
		}
		require.Equal(t, isShedExpected, f.admit(1, "early").State == protocol.StateRefused)
		require.Equal(t, isShedExpected, f.lastReply.ShedFor > 0)
		f.run(shard.IdleTickInterval)
		require.Equal(t, protocol.StateAssigned, f.admit(1, "late").State)
		require.Zero(t, f.lastReply.ShedFor)
	}
}

func TestWatchIsAnsweredOnlyIfTheAssignmentDiffers(t *testing.T) {
	for _, isCurrent := range []bool{true, false} {
		f := newFixture(t, shard.DefaultGenerationSize)
		ticket := f.admit(1, "a")
		f.elect()
		watch := protocol.Watch{
			Handle:     ticket.Handle,
			Ticket:     ticket.Decision,
			Assignment: ticket.Assignment.ID,
			Key:        protocol.NewRequestKey(1, []byte("a")),
		}
		if !isCurrent {
			watch.Assignment++
		}
		require.Equal(t, isCurrent, len(f.send(1, request{Watches: []protocol.Watch{watch}})) == 0)
		updates := f.send(
			1,
			request{
				Reports: []protocol.Report{{Handle: ticket.Handle, Ticket: ticket.Decision, Assignment: ticket.Assignment.ID}},
			},
		)
		require.Len(t, updates, 1)
		require.Equal(t, protocol.StateClosed, updates[0].State)
	}
}

func TestCongestedLeaderAdmitsOnlyFloorsAndTellsTheGateway(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.leader.IsCongested = true
	for index := range floorRPS {
		require.NotEqual(t, protocol.StateRefused, f.admit(1, strconv.Itoa(index)).State)
	}
	require.Equal(t, protocol.StateRefused, f.admit(1, "above").State)
	require.True(t, f.lastReply.IsCongested)
	require.Positive(t, f.lastReply.ShedFor)
}
