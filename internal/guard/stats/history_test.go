package stats_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func (r *replica) newHistory() *stats.History {
	r.counts.StartTime = r.now
	return &stats.History{Step: 30 * time.Second}
}

func (r *replica) addSample(history *stats.History) {
	history.AddSample(r.counts.TakeSample(r.state, r.gateways))
}

func TestHistoryCountsEachRequestOnceAndKeepsTheLastIntervals(t *testing.T) {
	r := newReplica(t)
	history := r.newHistory()
	onTime, failed := r.startTicket(false), r.startTicket(false)
	r.endTicket(onTime, protocol.Outcome{})
	r.endTicket(failed, protocol.Outcome{Cause: protocol.CodeWorkerLost})
	r.advance(
		time.Second,
		newShed(start, 1, 3),
		protocol.Shed{Window: start, Tenant: 2, Cause: protocol.CodeOverloaded, Count: 7},
	)
	for range 2 {
		r.advance(10 * time.Second)
		r.addSample(history)
	}
	require.Nil(t, r.counts.TakeSample(r.state, r.gateways), "the log has not advanced")
	require.Len(t, history.Intervals, 1)
	first := history.Intervals[0]
	require.Equal(t, map[protocol.TenantID]stats.TenantCounts{
		1: {Assured: 2, Refused: 3, Failed: 1, FloorMissed: 3, DeadlineMissed: 1},
		2: {Refused: 7},
	}, first.Tenants)
	require.EqualValues(t, 10, first.Total.Refused)
	require.EqualValues(t, 1, first.Latency[protocol.Assured].Buckets[0])
	require.Equal(t, 21*time.Second, first.Duration)
	require.Equal(t, []protocol.TenantID{1}, first.ListMissedTenants())

	for range stats.IntervalCount {
		r.advance(history.Step)
		r.addSample(history)
	}
	require.Len(t, history.Intervals, stats.IntervalCount)
	require.Equal(t, first.Start.Add(history.Step), history.Intervals[0].Start)
	require.Zero(t, history.Intervals[0].Total)
	require.False(t, history.Intervals[0].IsIncomplete)
}

func TestHistoryMarksASilentGatewayAndOmittedTenants(t *testing.T) {
	r := newReplica(t)
	history := r.newHistory()
	r.register(2, protocol.WindowSpan{First: start})
	sheds := []protocol.Shed{newShed(start, 1, 1)}
	for index := range stats.MaxIntervalTenants {
		sheds = append(sheds, protocol.Shed{Window: start, Tenant: protocol.TenantID(index + 2), Count: uint32(index + 5)})
	}
	r.advance(time.Second, sheds...)
	r.advance(10 * time.Second)
	r.addSample(history)
	r.advance(10*time.Second, protocol.Shed{Window: r.now.Window(), Tenant: 2, Count: 1_000_000})
	r.addSample(history)

	interval := history.Intervals[0]
	require.True(t, interval.IsIncomplete && interval.IsTruncated)
	require.Len(t, interval.Tenants, stats.MaxIntervalTenants)
	require.Contains(t, interval.Tenants, protocol.TenantID(1), "it missed its floor")
	require.NotContains(t, interval.Tenants, protocol.TenantID(2), "its first counts are lost")
}

func TestFirstSampleOfANewShardStartsAtItsFirstEntry(t *testing.T) {
	r := newReplica(t) // A new guard has no StartTime, and an empty ledger no time.
	history := &stats.History{Step: 30 * time.Second}
	r.advance(10 * time.Second)
	r.addSample(history)
	require.Equal(t, 10*time.Second, history.Intervals[0].Duration)
}
