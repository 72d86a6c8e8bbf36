package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

const cutOffGateway, healthyGateway protocol.Incarnation = 1, 2

// cutOffRun has a gateway that returns every assignment after one step, or completes it once isHealed is set.
type cutOffRun struct {
	*fixture
	isHealed        bool
	reports         []protocol.Report
	assignmentCount int
	outcomes        []protocol.Outcome
}

func (r *cutOffRun) exchange(attempts ...protocol.Attempt) {
	r.now = r.now.Add(10 * time.Millisecond)
	r.changeCatalog(catalog.Change{})
	updates := r.send(cutOffGateway, protocol.ShardRequest{Attempts: attempts, Reports: r.reports})
	updates = append(updates, r.send(healthyGateway, protocol.ShardRequest{})...)
	r.reports = nil
	for _, update := range updates {
		switch update.State {
		case protocol.StateAssigned:
			report := protocol.Report{Handle: update.Handle, Ticket: update.Decision, Assignment: update.Assignment.ID}
			report.Kind = protocol.ReportUndelivered
			if r.isHealed {
				report.Kind = protocol.ReportFinished
			}
			r.reports = append(r.reports, report)
			r.assignmentCount++
		case protocol.StateClosed:
			r.outcomes = append(r.outcomes, update.Outcome)
		default:
		}
	}
}

// offerRequests sends the cut-off gateway's floor of requests, less one, in each second.
func (r *cutOffRun) offerRequests(secondCount int) (requestCount int) {
	for step := range 100 * secondCount {
		if step%100 >= floorRPS-1 {
			r.exchange()
			continue
		}
		requestCount++
		r.exchange(r.newAttempt(fmt.Sprint("request-", r.lastHandle)))
	}
	return requestCount
}

func TestGatewayThatReachesNoWorkerGetsOneTrialAtATime(t *testing.T) {
	r := &cutOffRun{fixture: newFixture(t, 1000)}
	requestCount := r.offerRequests(2)
	require.Less(t, r.assignmentCount, 50)
	healthy := r.admit(healthyGateway, "healthy")
	require.Equal(t, protocol.StateAssigned, healthy.State)

	requestCount += r.offerRequests(2)
	require.NotEmpty(t, r.outcomes, "a deferred ticket ends")
	for _, outcome := range r.outcomes {
		require.Equal(t, protocol.Outcome{Cause: protocol.CodeTimeout, NeverStarted: true}, outcome)
	}
	r.isHealed = true
	for range 40 {
		r.exchange()
	}
	require.Len(t, r.outcomes, requestCount)
	require.Equal(t, protocol.CodeNone, r.outcomes[requestCount-1].Cause)
}

func TestFailuresOfManyTicketsOnOneWorkerCutNoGatewayOff(t *testing.T) {
	f := newFixture(t, 1000)
	var tickets []protocol.Update
	for index := range floorRPS - 1 {
		tickets = append(tickets, f.admit(cutOffGateway, fmt.Sprint("request-", index)))
	}
	for _, ticket := range tickets {
		f.report(cutOffGateway, ticket, protocol.ReportUndelivered)
	}
	require.Equal(t, protocol.StateAssigned, f.admit(cutOffGateway, "next").State)
}

// A gateway reports no outcome that its worker's own report has already committed.
func TestWorkersOwnReportCountsAsTheGatewaysDelivery(t *testing.T) {
	f := newFixture(t, 1000)
	completed, returned := f.admit(cutOffGateway, "completed"), f.admit(cutOffGateway, "returned")
	returnAssignment := func() {
		updates := f.send(cutOffGateway, protocol.ShardRequest{Reports: []protocol.Report{{Handle: returned.Handle,
			Ticket: returned.Decision, Assignment: returned.Assignment.ID, Kind: protocol.ReportUndelivered}}})
		returned = updates[len(updates)-1]
		require.Equal(t, protocol.StateAssigned, returned.State)
	}
	returnAssignment()
	returnAssignment()
	f.step(&protocol.StopReply{
		Ticket: completed.Decision, Assignment: completed.Assignment.ID, State: protocol.JobFinished,
		Incarnation: protocol.Incarnation(completed.Worker),
	})
	returnAssignment()
	require.Equal(t, protocol.StateAssigned, f.admit(cutOffGateway, "next").State)
}

func TestDuplicatesOfOneFailedAssignmentMarkNoGatewayAsCutOff(t *testing.T) {
	f := newFixture(t, 1000)
	var reports []protocol.Report
	for range 3 {
		update := f.admit(healthyGateway, "repeated")
		reports = append(reports, protocol.Report{
			Handle: update.Handle, Ticket: update.Decision, Assignment: update.Assignment.ID, Kind: protocol.ReportUnreachable,
		})
	}
	f.send(healthyGateway, protocol.ShardRequest{Reports: reports})
	require.Equal(t, protocol.StateAssigned, f.admit(healthyGateway, "other").State)
}

func TestGatewayIsNotDeferredOnceATrialHasReachedItsWorker(t *testing.T) {
	r := &cutOffRun{fixture: newFixture(t, 1000)}
	r.offerRequests(1)
	for len(r.reports) == 0 {
		r.exchange()
	}
	r.reports[0].Kind = protocol.ReportReached
	r.send(cutOffGateway, protocol.ShardRequest{Reports: r.reports})
	require.Equal(t, protocol.StateAssigned, r.admit(cutOffGateway, "after the trial").State)
}

func TestCutOffGatewayDoesNotExhaustMaxConcurrency(t *testing.T) {
	r := &cutOffRun{fixture: newFixture(t, 1000)}
	contract := r.catalog.Plans[0].Contracts[0]
	contract.MaxConcurrency = 4
	r.changeCatalog(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
	r.offerRequests(2)
	require.Empty(t, r.outcomes, "no ticket fails while no other request needs its share")
	require.Equal(t, contract.MaxConcurrency, r.committed.GetAccounts()[0].OpenAssuredCount)
	updates := r.send(healthyGateway, protocol.ShardRequest{Attempts: []protocol.Attempt{r.newAttempt("healthy")}})
	require.Len(t, updates, 2)
	for _, update := range updates {
		require.Equal(t, protocol.Assured, update.Class)
		require.Equal(t, update.Handle != r.lastHandle, update.Outcome.FreesRequestID())
	}
}

func TestDeferredTicketWaitsForItsDeadlineAtMaxConcurrency(t *testing.T) {
	knownbug.ExpectFailure(t, "failed before deadline_ms", func(t *testing.T) {
		r := &cutOffRun{fixture: newFixture(t, 1000)}
		contract := r.catalog.Plans[0].Contracts[0]
		contract.MaxConcurrency, contract.Deadline = 4, 2500*time.Millisecond
		r.changeCatalog(catalog.Change{PlansVersion: 2, Plans: catalog.Plans{{Contracts: []catalog.Contract{contract}}}})
		r.offerRequests(2)
		for _, update := range r.send(healthyGateway, protocol.ShardRequest{Attempts: []protocol.Attempt{r.newAttempt("b")}}) {
			require.NotEqual(t, protocol.StateClosed, update.State, "an assured ticket failed before deadline_ms")
		}
	})
}
