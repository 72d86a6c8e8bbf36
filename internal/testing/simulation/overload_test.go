package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/testing/simulation"
)

// maxAddedLatency is the third of the scenarios' deadline that P7 leaves to the layer.
const maxAddedLatency = 100 * time.Millisecond

func getQuantile(sorted []time.Duration, share float64) time.Duration {
	return sorted[int(share*float64(len(sorted)-1))]
}

func getRate(period *simulation.Period, count int) float64 {
	return float64(count) / period.Duration.Seconds()
}

// The checker requires every floor in each run. The scenario's cluster is about a hundred times slower than a real one.
func TestOverloadKeepsFloorsAndEndsWithinASecond(t *testing.T) {
	for _, test := range []struct {
		name  string
		flood simulation.Flood
		// The share of the room beside the floors that best-effort requests must get.
		minRoomShare float64
	}{
		{"best-effort", simulation.BestEffortFlood, 0.8},
		{"keyed", simulation.KeyedFlood, 0.7},
		{"above the floors", simulation.AboveFloorFlood, 0.8},
		{"duplicates", simulation.DuplicateFlood, 0.07},
		{"lookups", simulation.LookupFlood, 0.07},
	} {
		// These are the best-effort requests a second that the processors' time allows.
		for sharing, room := range map[simulation.Sharing]float64{
			simulation.GuardProcessors: 2300, simulation.SingleProcessor: 1550,
		} {
			for seed := range uint64(3) {
				t.Run(fmt.Sprintf("%s, sharing %d, seed %d", test.name, sharing, seed), func(t *testing.T) {
					t.Parallel()
					result := simulation.Run(simulation.DrawOverloadScenario(seed, test.flood, sharing))
					require.Nil(t, result.Violation)
					before, during, after := &result.Periods.Before, &result.Periods.During, &result.Periods.After
					assert.Less(t, getQuantile(during.AddedLatencies, 0.999), maxAddedLatency)
					assert.Greater(t, getRate(during, during.BestEffort), test.minRoomShare*room)
					assert.Zero(t, after.Unserved)
					assert.Less(t, getQuantile(after.AddedLatencies, 0.99), 2*getQuantile(before.AddedLatencies, 0.5))
				})
			}
		}
	}
}

// runWithDelays runs a light load without a flood, with longer delays of the disks and the network.
func runWithDelays(t *testing.T, diskDelay, networkDelay time.Duration) simulation.Result {
	scenario := simulation.DrawOverloadScenario(1, simulation.KeyedFlood, simulation.NoProcessors)
	scenario.DiskDelay += diskDelay
	scenario.NetworkDelay += networkDelay
	scenario.InboxLimits.StepItems = 2048
	scenario.BestEffortRPS, scenario.Overload.RPS = 500, 0
	result := simulation.Run(scenario)
	require.Nil(t, result.Violation)
	return result
}

// A long round trip that best-effort requests do not cause is no reason to refuse them.
func TestSlowDiskOrNetworkShedsNothing(t *testing.T) {
	for _, delays := range [][2]time.Duration{{15, 0}, {40, 0}, {80, 0}, {0, 10}} {
		t.Run(fmt.Sprintf("disk %d ms, network %d ms", delays[0], delays[1]), func(t *testing.T) {
			t.Parallel()
			result := runWithDelays(t, delays[0]*time.Millisecond, delays[1]*time.Millisecond)
			assert.Positive(t, result.Periods.After.BestEffort)
			assert.Zero(t, result.Periods.During.Unserved+result.Periods.After.Unserved)
			if delays[0] < 80 { // The next test has that case.
				assert.Zero(t, result.Periods.Before.Unserved)
			}
		})
	}
}

func TestNewLeaderWithASlowDiskShedsNothing(t *testing.T) {
	const reason = "the first credit grows too slowly"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.Zero(t, runWithDelays(t, 80*time.Millisecond, 0).Periods.Before.Unserved, reason)
	})
}
