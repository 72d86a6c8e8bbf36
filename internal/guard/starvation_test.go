package guard

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/capacity"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/guard/shardhost"
)

// TestBusyProcessIssuesLessFirstCredit of package shard covers the effect of that share.
func TestNewLeaderCountsAsBusyUntilItIsMeasured(t *testing.T) {
	node := &Node{self: 1, time: newClusterTime(), ctx: t.Context()}
	node.router = newRouter(node)
	config := shardhost.Config{NewLeaderConfig: func() shard.Config { return shard.Config{} }}
	state := shardhost.NewState(0, config, nil, slog.New(slog.DiscardHandler))
	leadership := newShardLeadership(&shardHost{node: node, state: state}, 1)
	defer leadership.stop()
	require.InDelta(t, 0.4, leadership.GetProcessShare(), 1e-9)
}

type costMeterFunc func() capacity.Costs

func (f costMeterFunc) MeasureCosts() capacity.Costs { return f() }

func TestRepeatedCalibrationWaitsWhileALoadedGuardIsStarved(t *testing.T) {
	const starvedUntil, burstCount = 20 * time.Second, capacity.BurstCount
	for name, testCase := range map[string]struct {
		lostShare float64
		// The starvation begins after firstStarvedBurst bursts.
		firstStarvedBurst, expectedEarlyCount, expectedTotalCount int
	}{
		"at the limit":                  {0.2, 0, 2 * burstCount, 2 * burstCount},
		"from the start":                {0.21, 0, burstCount, 2 * burstCount},
		"within the second calibration": {0.8, burstCount + 3, burstCount + 3, 2*burstCount + 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), starvedUntil+5*time.Second)
				defer cancel()
				node := &Node{self: 1, time: newClusterTime(), ctx: ctx}
				node.router = newRouter(node)
				start, earlyCount, totalCount := time.Now(), 0, 0
				getLostShare := func() float64 {
					if totalCount >= testCase.firstStarvedBurst && time.Since(start) < starvedUntil {
						return testCase.lostShare
					}
					return 0
				}
				node.runCapacityEstimator(getLostShare, func() costMeter {
					return costMeterFunc(func() capacity.Costs {
						if totalCount++; time.Since(start) < starvedUntil {
							earlyCount++
						}
						return capacity.Costs{}
					})
				})
				require.Equal(t, testCase.expectedEarlyCount, earlyCount)
				require.Equal(t, testCase.expectedTotalCount, totalCount)
			})
		})
	}
}
