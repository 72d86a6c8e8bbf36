package capacity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A workload whose requests were refused, or never ended, would overstate the capacity.
func TestCalibrationAdmitsAndCompletesItsRequests(t *testing.T) {
	w := newWorkload(calibrationShape, nil)
	for range warmUpStepCount + BurstCount*burstStepCount {
		w.runStep()
	}
	requestCount := requireAllAdmitted(t, w)
	require.Greater(t, w.counts.SumRequests().Admitted[protocol.Assured], uint64(requestCount/10))
	require.LessOrEqual(t, w.committed.GetOpenTicketCount(), w.maxServiceSteps*w.attemptCount*w.gatewayCount)
}

func TestRateFollowsTheCoresAndOnlyALastingStarvation(t *testing.T) {
	var estimator Estimator
	require.Zero(t, estimator.GetRates(4).Shard)
	estimator.AddCosts(Costs{Decide: time.Microsecond, Total: 2 * time.Microsecond})
	estimator.AddCosts(Costs{Decide: 5 * time.Microsecond, Total: 9 * time.Microsecond})
	require.InDelta(t, 1e6/decideMultiple, estimator.GetRates(16).Shard, 1)
	require.InDelta(t, 1e6/(2*totalMultiple), estimator.GetRates(1).Shard, 1)

	fullRate := estimator.GetRates(16).Shard
	for range lostShareCount - 1 {
		estimator.AddLostShare(0.9)
		require.Equal(t, fullRate, estimator.GetRates(16).Shard)
	}
	estimator.AddLostShare(0.8)
	require.InDelta(t, fullRate/5, estimator.GetRates(16).Shard, 1)
	estimator.AddLostShare(0)
	require.Equal(t, fullRate, estimator.GetRates(16).Shard)
}
