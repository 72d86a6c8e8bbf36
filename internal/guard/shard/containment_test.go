package shard_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// faultyScheduler calls fail in one method, or lets corrupt change the results of Submit.
type faultyScheduler struct {
	*dispatch.Scheduler
	method  string
	fail    func()
	corrupt func(*dispatch.SubmitResult)
	lastJob *dispatch.Job
}

func (s *faultyScheduler) enter(method string) {
	if method == s.method {
		s.fail()
	}
}

func (s *faultyScheduler) SetCatalog(now protocol.Time, next *catalog.Catalog) {
	s.enter("SetCatalog")
	s.Scheduler.SetCatalog(now, next)
}

func (s *faultyScheduler) Submit(now protocol.Time, job *dispatch.Job) dispatch.SubmitResult {
	s.enter("Submit")
	s.lastJob = job
	result := s.Scheduler.Submit(now, job)
	if s.corrupt != nil {
		s.corrupt(&result)
	}
	return result
}

func (s *faultyScheduler) Finish(now protocol.Time, job *dispatch.Job, outcome *protocol.Outcome) {
	s.enter("Finish")
	s.Scheduler.Finish(now, job, outcome)
}

func (s *faultyScheduler) Tick(now protocol.Time) {
	s.enter("Tick")
	s.Scheduler.Tick(now)
}

func (s *faultyScheduler) GetDemand() []protocol.Demand {
	s.enter("GetDemand")
	return s.Scheduler.GetDemand()
}

func (s *faultyScheduler) Next(now protocol.Time) (*dispatch.Job, dispatch.Placement) {
	switch s.method {
	case "assigns again":
		return s.lastJob, dispatch.Placement{Worker: 1}
	case "invents a job":
		return &dispatch.Job{Index: 1 << 30}, dispatch.Placement{Worker: 1}
	}
	return s.Scheduler.Next(now)
}

func (s *faultyScheduler) NextExpired(now protocol.Time) (*dispatch.Job, protocol.Code) {
	if s.method == "expires at once" {
		return s.lastJob, protocol.CodeTimeout
	}
	return s.Scheduler.NextExpired(now)
}

func newFaultyFixture(t *testing.T, prototype faultyScheduler) *fixture {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.config.Watchdog = new(shard.Watchdog)
	f.config.NewScheduler = func() shard.Scheduler {
		scheduler := prototype
		scheduler.Scheduler = dispatch.New(dispatch.Config{})
		return &scheduler
	}
	f.elect()
	return f
}

// sendUntilAccepted sends a batch as a gateway does: again in a new session after a reset.
func (f *fixture) sendUntilAccepted(batch protocol.ShardRequest) []protocol.Update {
	for range 2 {
		resetCount := f.resetCount
		updates := f.send(1, batch)
		if f.resetCount == resetCount {
			return updates
		}
		delete(f.sessions, 1)
	}
	require.FailNow(f.t, "the leader reset the session twice")
	return nil
}

// runFloor offers one request more than the floor in the next window, and completes those that are assigned.
func (f *fixture) runFloor() (assuredCount int) {
	f.now = (f.now.Window() + 1).Start()
	f.changeCatalog(catalog.Change{})
	var batch protocol.ShardRequest
	for range floorRPS + 1 {
		batch.Attempts = append(batch.Attempts, f.newAttempt(strconv.FormatUint(f.lastHandle, 10)))
	}
	var reports protocol.ShardRequest
	for _, update := range f.sendUntilAccepted(batch) {
		if update.State == protocol.StateAssigned {
			reports.Reports = append(reports.Reports,
				protocol.Report{Handle: update.Handle, Ticket: update.Decision, Assignment: update.Assignment.ID})
		}
		if update.State == protocol.StateAssigned && update.Class == protocol.Assured {
			assuredCount++
		}
	}
	f.sendUntilAccepted(reports)
	f.leader.GetScheduler().GetDemand()
	return assuredCount
}

// requireFloors runs three leaderships, whose schedulers all have the fault.
func (f *fixture) requireFloors(expected error) {
	const leadershipCount, windowCount = 3, 4
	for range leadershipCount {
		for range windowCount {
			require.Equal(f.t, floorRPS, f.runFloor())
		}
		f.elect()
	}
	require.Zero(f.t, f.committed.GetOpenTicketCount())
	usage := f.committed.GetAccounts()[0].Usage[protocol.Assured]
	require.EqualValues(f.t, leadershipCount*windowCount*floorRPS, usage.Requests)
	require.NotEmpty(f.t, f.faults)
	for _, fault := range f.faults {
		require.ErrorIs(f.t, fault, expected)
	}
}

var faultyMethods = []string{"SetCatalog", "Submit", "Finish", "Tick", "GetDemand"}

func TestPanickingSchedulerCostsNoFloor(t *testing.T) {
	for _, method := range faultyMethods {
		t.Run(method, func(t *testing.T) {
			f := newFaultyFixture(t, faultyScheduler{method: method, fail: func() { panic("planted") }})
			f.requireFloors(shard.ErrSchedulerPanic)
			require.Len(t, f.faults, 3)
		})
	}
}

func TestHungSchedulerCostsNoFloor(t *testing.T) {
	for _, method := range faultyMethods {
		synctest.Test(t, func(t *testing.T) {
			release, start := make(chan struct{}), time.Now()
			f := newFaultyFixture(t, faultyScheduler{method: method, fail: func() { <-release }})
			f.requireFloors(shard.ErrSchedulerHung)
			require.Len(t, f.faults, 1, "%s: a replica has at most one hung call", method)
			require.Less(t, time.Since(start), 300*time.Millisecond)

			close(release)
			synctest.Wait()
			require.Equal(t, floorRPS, f.runFloor(), "%s: the abandoned call returned", method)
		})
	}
}

func TestInvalidResultsCostNoFloor(t *testing.T) {
	for name, corrupt := range map[string]func(*dispatch.SubmitResult){
		"refuses":         func(result *dispatch.SubmitResult) { *result = dispatch.SubmitResult{} },
		"unknown worker":  func(result *dispatch.SubmitResult) { result.Placement.Worker = 1 << 20 },
		"demotes":         func(result *dispatch.SubmitResult) { result.Placement.Priority = protocol.PriorityBestEffort },
		"promotes":        func(result *dispatch.SubmitResult) { result.Placement.Priority = protocol.PriorityConforming },
		"unknown reason":  func(result *dispatch.SubmitResult) { result.Override = protocol.OverrideCount },
		"sheds for a day": func(result *dispatch.SubmitResult) { result.ShedFor = 24 * time.Hour },
		"expires at once": func(result *dispatch.SubmitResult) { result.Placement.Worker = 0 },
		"assigns again":   nil,
		"invents a job":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			newFaultyFixture(t, faultyScheduler{method: name, corrupt: corrupt}).requireFloors(shard.ErrSchedulerResult)
		})
	}
}

func TestSchedulerReturnsAfterTheFallbackWithOpenTickets(t *testing.T) {
	var hasFailed atomic.Bool
	f := newFaultyFixture(t, faultyScheduler{method: "Submit", fail: func() {
		if !hasFailed.Swap(true) {
			panic("planted")
		}
	}})
	sendBestEffort := func() protocol.Update {
		oversized := f.newAttempt(strconv.FormatUint(f.lastHandle, 10))
		oversized.Size.BodyBytes = 1 << 30
		return f.sendUntilAccepted(protocol.ShardRequest{Attempts: []protocol.Attempt{oversized}})[0]
	}
	open := f.sendUntilAccepted(protocol.ShardRequest{Attempts: []protocol.Attempt{f.newAttempt("open")}})
	require.Equal(t, protocol.StateRefused, sendBestEffort().State)
	f.run(11 * time.Second)
	require.Equal(t, protocol.StateAssigned, sendBestEffort().State)
	f.report(1, open[len(open)-1], protocol.ReportFinished)
	require.Equal(t, protocol.StateClosed, f.query(1, protocol.QueryLookup, "open").State)
	require.Len(t, f.faults, 1)
}

func TestFallbackQueuesInFloorRequestsForAFreeSlot(t *testing.T) {
	f := newFaultyFixture(t, faultyScheduler{method: "SetCatalog", fail: func() { panic("planted") }})
	workers := f.catalog.Workers.ToSlice()
	workers[0].Slots, workers[1].Drained = 1, true
	f.changeCatalog(catalog.Change{Workers: workers})
	updates := f.sendUntilAccepted(
		protocol.ShardRequest{Attempts: []protocol.Attempt{f.newAttempt("a"), f.newAttempt("b")}},
	)
	require.EqualValues(t, 1, updates[0].Worker)
	require.Equal(t, protocol.StateQueued, updates[1].State)
	f.report(1, updates[0], protocol.ReportFinished)
	require.Equal(t, protocol.StateAssigned, f.query(1, protocol.QueryLookup, "b").State)
}

func TestStaleLookupRunsNoRequestIDTwice(t *testing.T) {
	f := newFixture(t, 1)
	f.plantLookupFault = func(batch *shard.Batch) { // The archive stays at generation 0.
		clear(batch.Archived)
		batch.ArchiveGeneration = 0
	}
	first := f.admit(1, "a")
	f.report(1, first, protocol.ReportFinished)
	require.EqualValues(t, 1, f.committed.Generation)
	for range 2 {
		retry := f.admit(1, "a")
		require.True(t, retry.Replayed)
		require.Equal(t, first.Decision, retry.Decision)
		f.elect()
	}

	stale := f.plantLookupFault
	f.plantLookupFault = nil
	f.admit(1, "b")
	f.plantLookupFault = stale
	f.elect()
	require.Empty(t, f.send(1, protocol.ShardRequest{Attempts: []protocol.Attempt{f.newAttempt("a")}}))
	require.Equal(t, 1, f.resetCount, "the generation has left memory, so the leader decides nothing")
}

func TestShardAdoptsNoPlansBeyondCapacity(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.admit(1, "a")
	contract := f.catalog.Plans[0].Contracts[0]
	contract.FloorRPS, contract.ReservedRPS = 100e6, 100e6
	f.changeCatalog(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
	output := f.leader.Step(shard.Input{Now: f.now, Catalog: f.catalog, Batch: new(shard.Batch)}).Encode()
	require.Equal(t, []error{ledger.ErrCapacityExceeded}, output.Voided)
	require.EqualValues(t, 1, f.working.PlansVersion)
}

func TestFallbackCountsASlotForEachSequence(t *testing.T) {
	f := newFaultyFixture(t, faultyScheduler{method: "SetCatalog", fail: func() { panic("planted") }})
	batch := []protocol.Attempt{f.newAttempt("a"), f.newAttempt("b"), f.newAttempt("c")}
	batch[0].Size.Sequences = 100 // It takes all 8 slots of its worker.
	updates := f.sendUntilAccepted(protocol.ShardRequest{Attempts: batch})
	require.NotZero(t, updates[0].Worker)
	require.NotEqual(t, updates[0].Worker, updates[1].Worker)
	require.Equal(t, updates[1].Worker, updates[2].Worker)

	f.report(1, updates[0], protocol.ReportFinished)
	f.runWithHeartbeats(time.Second, 1) // The next window has a new floor.
	require.Equal(t, updates[0].Worker, f.admit(1, "d").Worker)
}
