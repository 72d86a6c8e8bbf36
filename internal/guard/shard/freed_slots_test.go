package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// trackUsedSlots takes effect at the next election.
func (f *fixture) trackUsedSlots() (countUsedSlots func() int) {
	var scheduler *dispatch.Scheduler
	f.config.NewScheduler = func() shard.Scheduler {
		scheduler = dispatch.New(dispatch.Config{})
		return scheduler
	}
	return func() (slotCount int) {
		for _, worker := range scheduler.GetWorkerStates() {
			slotCount += int(worker.Assigned)
		}
		return slotCount
	}
}

func TestJobThatFreesItsSlotKeepsItsTicket(t *testing.T) {
	for _, expected := range []protocol.Outcome{{Billed: true}, {Cause: protocol.CodeGatewayLost}} {
		f := newFixture(t, shard.DefaultGenerationSize)
		countUsedSlots := f.trackUsedSlots()
		ticket := f.admit(1, "a")
		for range 2 { // Each new leader counts the slot until the worker answers its Stop.
			f.elect()
			f.run(time.Second)
			require.Equal(t, 1, countUsedSlots())
			for range 2 {
				f.answerStop(protocol.JobSlotsFreed)
				require.Zero(t, countUsedSlots())
				f.stops = nil
				f.run(time.Second)
			}
		}
		require.Equal(t, ticket.Assignment.ID, f.admit(2, "a").Assignment.ID)
		stop := f.stops[0]
		f.step(&protocol.StopReply{Incarnation: stop.Incarnation, Ticket: stop.Ticket, Assignment: stop.Assignment,
			State: protocol.JobFinished, Outcome: expected})
		require.Equal(t, expected, f.query(2, protocol.QueryLookup, "a").Outcome)
		require.Zero(t, countUsedSlots())
		require.Empty(t, f.faults)
	}
}
