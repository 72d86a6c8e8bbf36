package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

func TestPoliciesOrderAssuredRequestAfterBacklog(t *testing.T) {
	config, err := batching.NewConfig("8b-h100", 2)
	require.NoError(t, err)
	prompt := batching.Prompt{Tokens: 100}
	firstToken, total := config.PredictAlone([]batching.Prompt{prompt}, 1, 50)
	requests := make([]request, 21)
	for index := range requests {
		requests[index] = request{result{outputTokens: 50}, prompt}
	}
	const arrival = 100 * time.Millisecond
	requests[20].isAssured, requests[20].arrival = true, arrival
	getLatency := func(p policy) time.Duration {
		results := simulatePolicy(p, config, 2, requests)
		for _, r := range results {
			require.True(t, r.isCompleted)
		}
		return results[20].firstToken - arrival
	}
	require.Greater(t, getLatency(policy{assuredLimit: unlimited, bestEffortLimit: unlimited}), 4*total)
	require.Equal(t, firstToken, getLatency(policy{assuredLimit: 2, bestEffortLimit: 2, reservedWorkers: 1}))
	require.InDelta(t, total+firstToken-arrival, getLatency(policy{assuredLimit: 1, bestEffortLimit: 1}), 1e6)
	require.Less(t, getLatency(policy{assuredLimit: 2, bestEffortLimit: 1}), 2*firstToken)
}

func TestSummaryCountsCompletedOutputWithinInterval(t *testing.T) {
	const second = time.Second
	actual := summarizeResults([]result{
		{true, true, second, 2 * second, 4 * second, 10, 100},
		{isAssured: true, arrival: second, outputTokens: 500},
	}, second, 3*second)
	require.Equal(t, summary{2, 1, 1000, 1000, 49.5, 25, 5}, actual)
}
