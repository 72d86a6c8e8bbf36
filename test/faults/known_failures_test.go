package faults

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Each test here covers a failure that operators of other gateways and rate limiters have reported.

func TestFloorDoesNotMultiplyByTheGatewayCount(t *testing.T) {
	phase := runScenario(t, "floor-over-gateways").Phases[0]
	assert.Less(t, phase.Assured, phase.Offered/2, "tenants offer five times their floors")
}

func TestCutOffGatewaysDoNotAdmitByThemselves(t *testing.T) {
	runScenario(t, "gateways-cut-off").assertUnavailableInTime()
}

func TestSlotsDoNotLeak(t *testing.T) {
	run := runScenario(t, "slot-leaks")
	run.assertAnswered("000 client_disconnect", "200 cancelled", "422 request_id_conflict")
	last := run.Phases[len(run.Phases)-1]
	assert.Positive(t, last.Offered)
	assert.GreaterOrEqual(t, last.Completed, last.Assured)
	run.assertNoTicketIsOpen()
}

func TestRetryDoesNotRunOrBillTwice(t *testing.T) {
	runScenario(t, "retries").assertAnswered("000 client_disconnect", "422 request_id_conflict", "404 request_not_found")
}

func TestDisconnectIsBilledByTheWorkersCount(t *testing.T) {
	runScenario(t, "disconnects").assertAnswered("000 client_disconnect", "200 cancelled")
}

func TestDeadStreamEndsWithAnError(t *testing.T) {
	runScenario(t, "dead-streams").assertAnswered("200 worker_lost")
}

func TestBillsSurviveRestartsAndCrashes(t *testing.T) {
	runScenario(t, "restarts").assertLogsIntact()
}

func TestHungWorkerStopsReceivingWork(t *testing.T) {
	run := runScenario(t, "hung-worker")
	assert.Positive(
		t,
		run.Answers["502 worker_error"]+run.Answers["200 worker_error"]+run.Answers["504 request_timeout"],
		"%v",
		run.Answers,
	)
	late := run.Phases[1]
	assert.Greater(t, late.Completed, late.Admitted*9/10, "a third of the workers hangs")
}
