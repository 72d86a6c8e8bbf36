package shard_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestBusyShardAdmitsBestEffortInItsFirstStep(t *testing.T) {
	const openCount = 2000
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

	f.elect()
	admitted := f.admit(1, "above the floor")
	require.Equal(t, protocol.StateAssigned, admitted.State)
	require.Equal(t, protocol.BestEffort, admitted.Class)
}

// runWithHeartbeats lets time pass while the gateways send empty batches, and returns the updates to them.
func (f *fixture) runWithHeartbeats(
	duration time.Duration,
	gateways ...protocol.Incarnation,
) (updates []protocol.Update) {
	for range duration / protocol.SessionHeartbeatInterval {
		f.run(protocol.SessionHeartbeatInterval)
		for _, gateway := range gateways {
			updates = append(updates, f.send(gateway, request{})...)
		}
	}
	return updates
}

func TestRunningTicketIsHeldByItsCreatorUntilThatHasRestatedItsHolds(t *testing.T) {
	for _, hasStandby := range []bool{false, true} {
		f := newFixture(t, shard.DefaultGenerationSize)
		if hasStandby {
			f.standby = shard.NewStandby(f.config, f.committed.Clone())
		}
		live, dead := f.admit(1, "a"), f.admit(2, "b")
		f.elect()
		f.isRestating = true
		f.runWithHeartbeats(5*time.Second, 1)
		require.NotEmpty(t, f.stops)
		for _, stop := range f.stops {
			require.Equal(t, dead.Decision, stop.Ticket)
		}

		f.isRestating = false
		f.runWithHeartbeats(300*time.Millisecond, 1)
		require.True(t, slices.ContainsFunc(f.stops, func(stop shard.Stop) bool { return stop.Ticket == live.Decision }))
	}
}

func TestRetryDoesNotCancelATicketWhoseCreatorHasNotRestatedIt(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.admit(1, "a")
	f.elect()
	f.isRestating = true
	f.release(2, f.admit(2, "a"), protocol.Release{Reason: protocol.StopCancelBilled})
	require.Empty(t, f.runWithHeartbeats(3*time.Second, 1, 2), "the cancelling hold must last")
	require.Empty(t, f.stops)

	f.isRestating = false // The creator's client has left.
	f.runWithHeartbeats(300*time.Millisecond, 1, 2)
	require.NotEmpty(t, f.stops)
	require.Equal(t, protocol.StopCancelBilled, f.stops[0].Reason)
}

func (f *fixture) newCountingConfig(restoreCount *int) shard.Config {
	config := f.config
	config.NewScheduler = func() shard.Scheduler {
		return countingScheduler{dispatch.New(dispatch.Config{}), restoreCount}
	}
	return config
}

func TestPromotedStandbyKnowsTheSlotsInUseAndRestoresNoJob(t *testing.T) {
	f := newFixture(t, 2)
	var restoreCount int
	config := f.newCountingConfig(&restoreCount)
	f.admit(1, "before the standby")
	f.standby = shard.NewStandby(config, f.committed.Clone())
	for index, kind := range []protocol.ReportKind{protocol.ReportFinished, protocol.ReportRejected, protocol.ReportFinished} {
		f.report(1, f.admit(1, strconv.Itoa(index)), kind)
	}
	f.admit(1, "running")
	getAssignedCounts := func() (counts []int) {
		for _, worker := range f.leader.GetScheduler().GetWorkerStates() {
			counts = append(counts, int(worker.Assigned))
		}
		return counts
	}
	expected := getAssignedCounts()
	require.Equal(t, 3, expected[0]+expected[1])

	restoreCount = 0
	f.elect()
	f.step(nil)
	require.Zero(t, restoreCount)
	require.Equal(t, expected, getAssignedCounts())
	require.Equal(t, protocol.StateClosed, f.admit(2, "0").State)
}

func TestStandbyWithoutAnEntryRestoresItsJobsBeforeTheElection(t *testing.T) {
	f := newFixture(t, 2)
	var restoreCount int
	config := f.newCountingConfig(&restoreCount)
	running := f.admit(1, "running")
	f.standby = shard.NewStandby(config, f.committed.Clone())
	require.NoError(t, f.standby.RestoreTickets(f.catalog))
	require.Equal(t, 1, restoreCount)

	f.elect()
	f.report(2, running, protocol.ReportFinished)
	require.Equal(t, 1, restoreCount)
	require.Zero(t, f.committed.GetOpenTicketCount())
}

type countingScheduler struct {
	shard.Scheduler
	restoreCount *int
}

func (s countingScheduler) Restore(
	now protocol.Time,
	job *dispatch.Job,
	worker protocol.WorkerID,
	priority protocol.Priority,
) dispatch.Placement {
	*s.restoreCount++
	return s.Scheduler.Restore(now, job, worker, priority)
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

func TestQueuedTicketOfADeadGatewayResolvesInTimeAfterAPromptRetry(t *testing.T) {
	for _, isGatewayDead := range []bool{true, false} {
		f := newFixture(t, shard.DefaultGenerationSize)
		workers := f.catalog.Workers.ToSlice()
		for index := range workers {
			workers[index].Liveness = catalog.Expired
		}
		f.changeCatalog(catalog.Change{Workers: workers})
		require.Equal(t, protocol.StateQueued, f.admit(1, "a").State)
		require.Equal(t, protocol.StateQueued, f.admit(2, "a").State)
		if isGatewayDead {
			f.runWithHeartbeats(5*time.Second, 2)
		} else {
			f.runWithHeartbeats(5*time.Second, 1, 2)
		}
		require.Equal(t, isGatewayDead, f.committed.GetOpenTicketCount() == 0, "isGatewayDead=%t", isGatewayDead)
	}
}

func TestRestoredAssignmentLimitsTheWaitOnItsWorker(t *testing.T) {
	f := newFixture(t, 100)
	ticket := f.admit(1, "a")
	f.elect()
	watch := protocol.Watch{Handle: ticket.Handle, Ticket: ticket.Decision, Key: protocol.NewRequestKey(1, []byte("a"))}
	restored := f.send(1, request{Watches: []protocol.Watch{watch}})[0].Assignment
	require.Equal(t, ticket.Assignment.ID, restored.ID)
	require.Positive(t, restored.MaxWait)
}

func TestRestoredAssignmentWaitsForTheSlotThatItPreempts(t *testing.T) {
	const cancelDelay = 2 * time.Second
	f := newFixture(t, 100)
	ticket := f.admit(1, "a")
	workers := f.catalog.Workers.ToSlice()
	for index := range workers {
		workers[index].CancelDelay = cancelDelay
	}
	f.changeCatalog(catalog.Change{Workers: workers})
	f.elect()
	watch := protocol.Watch{Handle: ticket.Handle, Ticket: ticket.Decision, Key: protocol.NewRequestKey(1, []byte("a"))}
	restored := f.send(1, request{Watches: []protocol.Watch{watch}})[0].Assignment
	require.True(t, restored.Preempt)
	require.Greater(t, restored.MaxWait, restored.PreemptAfter+cancelDelay)
}
