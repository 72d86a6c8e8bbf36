package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An admission waits for half of the open call and for its own. An outcome that waited too would add at least a call.
func TestOutcomeDoesNotWaitForTheLearner(t *testing.T) {
	const learnerDelayMs = 300.0
	medianMs := runScenarioFile(t, "testdata/slow-learner-outcomes.yaml").Phases[0].AddedLatencyMs.P50
	require.Greater(t, medianMs, learnerDelayMs, "the learner was not asked")
	require.Less(t, medianMs, 2.5*learnerDelayMs)
}

func TestLearnerWithinItsBudgetKeepsEveryPromise(t *testing.T) {
	if !*runLongScenarios {
		t.Skip("it compares latencies to the millisecond, which needs -long and idle cores")
	}
	assertNoPromiseFails("test/faults/testdata/slow-learner.yaml")(t)
}
