package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoRequestWaitsForTheLearner(t *testing.T) {
	const learnerDelayMs = 300.0
	medianMs := runScenarioFile(t, "testdata/slow-learner-outcomes.yaml").Phases[0].AddedLatencyMs.P50
	require.Less(t, medianMs, learnerDelayMs/4)
}

func TestSlowLearnerDelaysNoRequestBeyondItsBudget(t *testing.T) {
	assertNoPromiseFails("test/faults/testdata/slow-learner-moves.yaml")(t)
}

func TestLearnerWithinItsBudgetKeepsEveryPromise(t *testing.T) {
	if !*runLongScenarios {
		t.Skip("it compares latencies to the millisecond, which needs -long and idle cores")
	}
	assertNoPromiseFails("test/faults/testdata/slow-learner.yaml")(t)
}
