package simulation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/simulation"
)

// The floors and 1,400 best-effort requests a second take 70% of the leader's capacity.
func TestBestEffortBacklogOfAnElectionYieldsToInFloorRequests(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			result := simulation.Run(simulation.DrawElectionScenario(seed, 1400))
			require.Nil(t, result.Violation)
			before, during, after := &result.Periods.Before, &result.Periods.During, &result.Periods.After
			assert.Less(t, getQuantile(during.AddedLatencies, 0.5), 3*getQuantile(before.AddedLatencies, 0.5))
			assert.Zero(t, before.Unserved+during.Unserved+after.Unserved)
		})
	}
}
