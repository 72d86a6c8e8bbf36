package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runLossyLoad is runLoad on two links that retransmit retransmittedCount of 1,000 segments in each LossInterval.
func (b *bottleneck) runLossyLoad(duration time.Duration, retransmittedCount int) (shedCount int) {
	const latency = 10 * time.Millisecond
	for range duration / LossInterval {
		delay, count := b.runLoad(LossInterval, latency, 12, 50)
		require.Less(b.t, delay, latency+2*b.admission.headroom.targetDelay)
		b.RecordSegments(b.time, 500, retransmittedCount/2)
		b.RecordSegments(b.time, 500, retransmittedCount/2)
		shedCount += count
	}
	return shedCount
}

func TestPacketLossShedsBestEffortUntilItEnds(t *testing.T) {
	b := newBottleneck(t)
	require.Zero(t, b.runLossyLoad(2*time.Second, 10), "a loss of 1% is no congestion")
	require.Greater(t, b.runLossyLoad(2*time.Second, 30), 18_000)
	b.runLossyLoad(lossRecoveryTime/2, 0)
	require.Zero(t, b.runLossyLoad(lossRecoveryTime/2+time.Second, 0))
	require.Zero(t, b.admission.loss.reduction)
}

func TestOneIntervalOfPacketLossShedsNothing(t *testing.T) {
	b := newBottleneck(t)
	b.runLossyLoad(time.Second, 0)
	require.Zero(t, b.runLossyLoad(LossInterval, 200)+b.runLossyLoad(time.Second, 0))
}

// Every gateway has a link to that worker, so all of them would shed.
func TestPacketLossOnOneLinkShedsNothing(t *testing.T) {
	b := newBottleneck(t)
	var shedCount int
	for range 2 * time.Second / LossInterval {
		shedCount += b.runLossyLoad(LossInterval, 0)
		b.RecordSegments(b.time, 200, 20)
	}
	require.Zero(t, shedCount)
}
