package stats

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

func TestTrafficIncludesRefusalsAndKeepsTheExecutionTime(t *testing.T) {
	var (
		collector Collector
		meter     TrafficMeter
		now       time.Duration
	)
	state := ledger.New()
	run := func(completedCount, refusedCount uint64) (traffic []protocol.Traffic) {
		for range 11 {
			counts := collector.selectCounts(state, 1)
			counts.Admitted[protocol.BestEffort] += completedCount
			counts.Outcomes[protocol.CodeNone] += completedCount
			counts.Execution += time.Duration(completedCount) * 2 * time.Second
			counts.Refused[protocol.CodeOverloaded] += refusedCount
			counts.Refused[protocol.CodeRequestIDConflict] += 1000
			collector.selectCounts(state, 0).Shed[protocol.CodeOverloaded] += 3 * refusedCount
			now += time.Second
			traffic = meter.AddSample(now, &collector)
		}
		return traffic
	}
	require.Equal(t, []protocol.Traffic{{Model: 1, Rate: 30_000, Slots: 60_000}}, run(10, 5))
	require.Equal(t, []protocol.Traffic{{Model: 1, Rate: 4_000, Slots: 8_000}}, run(0, 1))
	require.Empty(t, run(0, 0))
	require.Zero(t, testing.AllocsPerRun(10, func() {
		collector.selectCounts(state, 0)
		collector.selectCounts(state, 1)
	}))
}
