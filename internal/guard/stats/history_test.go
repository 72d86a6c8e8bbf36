package stats_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// recorder samples a replica as a guard does.
type recorder struct {
	*replica
	history   stats.History
	incidents stats.IncidentLog
}

func newRecorder(t *testing.T) *recorder {
	return &recorder{replica: newReplica(t), history: stats.History{Step: 30 * time.Second}}
}

func (r *recorder) addSample() {
	if sample := r.counts.TakeSample(r.state, r.gateways); sample != nil {
		r.history.AddSample(sample)
		r.incidents.AddSample(sample)
	}
}

// runUntil logs the gateway's counts and takes a sample in each second before window end.
func (r *recorder) runUntil(end protocol.Window) {
	for r.now.Window() < end {
		r.advance(time.Second)
		r.addSample()
	}
}

func (r *recorder) listIncidents() []stats.Incident { return r.incidents.ListIncidents(0, 5) }

func newIncident(kind stats.MissKind, first, last protocol.Window, count uint64) stats.Incident {
	return stats.Incident{Kind: kind, First: first, Last: last, Count: count,
		Tenants: map[protocol.TenantID]uint64{1: count}}
}

func TestHistoryCountsEachRequestOnceAndKeepsTheLastIntervals(t *testing.T) {
	r := newRecorder(t)
	history := &r.history
	onTime, failed := r.startTicket(false), r.startTicket(false)
	r.endTicket(onTime, protocol.Outcome{})
	r.endTicket(failed, protocol.Outcome{Cause: protocol.CodeWorkerLost})
	r.advance(
		time.Second,
		newShed(start, 1, 3),
		protocol.Shed{Window: start, Tenant: 2, Cause: protocol.CodeOverloaded, Count: 7},
	)
	r.runUntil(start + 26)
	require.Nil(t, r.counts.TakeSample(r.state, r.gateways), "the log has not advanced")
	require.Len(t, history.Intervals, 1)
	first := history.Intervals[0]
	require.Equal(t, map[protocol.TenantID]stats.TenantCounts{
		1: {Assured: 2, Refused: 3, Failed: 1, FloorMissed: 3, DeadlineMissed: 1},
		2: {Refused: 7},
	}, first.Tenants)
	require.EqualValues(t, 10, first.Total.Refused)
	require.EqualValues(t, 1, first.Latency[protocol.Assured].Buckets[0])
	require.Equal(t, 20*time.Second, first.Duration, "later windows may still get admissions")

	r.runUntil(start + 26 + 30*stats.IntervalCount)
	require.Len(t, history.Intervals, stats.IntervalCount)
	require.Equal(t, first.Start.Add(history.Step), history.Intervals[0].Start)
	require.Zero(t, history.Intervals[0].Total)
	require.False(t, r.incidents.HasGap(start, r.now.Window()))
}

func TestHistoryMarksASilentGatewayAndOmittedTenants(t *testing.T) {
	r := newRecorder(t)
	r.register(2, protocol.WindowSpan{First: start})
	sheds := []protocol.Shed{newShed(start, 1, 1)}
	for index := range stats.MaxIntervalTenants {
		sheds = append(sheds, protocol.Shed{Window: start, Tenant: protocol.TenantID(index + 2), Count: uint32(index + 5)})
	}
	r.advance(time.Second, sheds...)
	r.runUntil(start + 11)
	r.advance(time.Second, protocol.Shed{Window: r.now.Window(), Tenant: 2, Count: 1_000_000})
	r.runUntil(start + 25)

	interval := r.history.Intervals[0]
	require.True(t, r.incidents.HasGap(start, start) && interval.IsTruncated)
	require.True(t, r.listIncidents()[0].IsIncomplete)
	require.Len(t, interval.Tenants, stats.MaxIntervalTenants)
	require.Contains(t, interval.Tenants, protocol.TenantID(1), "it missed its floor")
	require.NotContains(t, interval.Tenants, protocol.TenantID(2), "its first counts are lost")
}

func TestFirstSampleOfANewShardStartsAtItsFirstEntry(t *testing.T) {
	r := newRecorder(t) // A new guard has no StartTime, and an empty ledger no time.
	r.runUntil(start + 15)
	require.Equal(t, 10*time.Second, r.history.Intervals[0].Duration)
	require.Zero(t, r.incidents.Since)
}

func TestGuardThatLeadsJustAfterItsRestartSamplesNoReplayedWindow(t *testing.T) {
	r := newRecorder(t)
	r.counts.StartTime = (start + 20).Start()
	for r.now.Window() < start+19 {
		r.advance(time.Second, newShed(r.now.Window(), 1, 1))
	}
	r.counts.EndReplay(r.state)
	for r.now.Window() < start+40 {
		r.advance(time.Second)
	}
	require.Equal(t, start+20, r.counts.TakeSample(r.state, r.gateways).Windows.First)
}

func TestClockThatIsSynchronizedAfterAnElectionSkipsNoEntry(t *testing.T) {
	r := newRecorder(t)
	r.counts.EndReplay(r.state)
	r.counts.SetStartTime((start + 20).Start())
	r.advance(time.Second, newShed(r.now.Window(), 1, 4))
	r.runUntil(start + 35)
	require.NotEmpty(t, r.listIncidents())
}

func TestMissesNearTheEndOfAnIntervalKeepTheirWindows(t *testing.T) {
	r := newRecorder(t)
	for _, window := range []protocol.Window{start + 18, start + 27, start + 28, start + 29} {
		r.runUntil(window)
		r.advance(time.Second, newShed(window, 1, 4))
	}
	r.runUntil(start + 65)
	require.Equal(t, stats.TenantCounts{Refused: 16, FloorMissed: 16}, r.history.Intervals[0].Tenants[1])
	require.Zero(t, r.history.Intervals[1].Total)
	require.Equal(t, []stats.Incident{
		newIncident(stats.MissFloor, start+18, start+18, 4),
		newIncident(stats.MissFloor, start+27, start+29, 12),
	}, r.listIncidents())
}

func TestCountsOfAnOutageOfTheLogKeepTheirWindows(t *testing.T) {
	r := newRecorder(t)
	r.runUntil(start + 20)
	r.now = (start + 73).Start()
	r.apply()
	r.addSample()
	require.True(t, r.incidents.HasGap(start+30, start+59), "the gateway has yet to deliver its counts")

	sheds := []protocol.Shed{newShed(start+20, 1, 5)}
	sheds[0].MayBeDuplicate = true
	for window := start + 21; window < start+73; window++ {
		sheds = append(sheds, newShed(window, 1, 5))
	}
	r.advance(time.Second, sheds...)
	require.Equal(t, []uint64{0, 5, 5}, r.counts.ListRefusals(start+19, start+21))
	require.Equal(t, []uint64{5, 0, 0}, r.counts.ListRefusals(start+72, start+74))
	r.runUntil(start + 95)

	require.False(t, r.incidents.HasGap(start, start+90))
	for index, expected := range []stats.TenantCounts{
		{Refused: 50, FloorMissed: 45, FloorUnknown: 5}, {Refused: 150, FloorMissed: 150}, {Refused: 65, FloorMissed: 65},
	} {
		require.Equal(t, expected, r.history.Intervals[index].Total)
		require.Equal(t, r.history.Step, r.history.Intervals[index].Duration)
	}
	missed := newIncident(stats.MissFloor, start+21, start+72, 260)
	missed.IsIncomplete = true
	require.Equal(t, []stats.Incident{newIncident(stats.MissFloorUnknown, start+20, start+20, 5), missed},
		r.listIncidents())
}

func TestOutageBeyondTheRetainedWindowsStaysAGap(t *testing.T) {
	r := newRecorder(t)
	r.runUntil(start + 20)
	r.advance(10 * time.Minute)
	r.runUntil(start + 900)
	require.True(t, r.incidents.HasGap(start+100, start+100))
	require.False(t, r.incidents.HasGap(start, start+14) || r.incidents.HasGap(start+620, start+890))
}

func TestMissedDeadlinesAreAnIncidentByTheRatioOfTheirContract(t *testing.T) {
	r := newRecorder(t)
	small := catalog.Contract{Tenant: 1, Model: 1, FloorRPS: 10, ReservedRPS: 10, Burst: 10, Deadline: deadline}
	large := catalog.Contract{Tenant: 2, Model: 1, FloorRPS: 5000, ReservedRPS: 5000, Burst: 5000, Deadline: deadline}
	r.apply(&record.Plans{Version: r.state.PlansVersion + 1, CapacityRPS: []uint64{10_000},
		Plans: catalog.Plans{r.state.Plans[0], {From: start + 2, Contracts: []catalog.Contract{small, large}}}})
	r.runUntil(start + 5)
	late := []protocol.DecisionID{r.startTicket(false), r.startTicket(false)}
	r.runUntil(start + 11)
	for index := range 4000 {
		id := r.state.LastDecision + 1
		attempt := protocol.Attempt{Tenant: 2, Model: 1, Arrival: r.now, RequestID: fmt.Append(nil, id)}
		r.apply(&record.Decision{ID: id, Attempt: attempt, Class: protocol.Assured, Conforming: true},
			&record.Assign{Ticket: id, Assignment: r.state.LastAssignment + 1, Worker: 1})
		r.endTicket(id, protocol.Outcome{Cause: map[bool]protocol.Code{true: protocol.CodeWorkerLost}[index == 0]})
	}
	for _, id := range late {
		r.endTicket(id, protocol.Outcome{})
	}
	r.runUntil(start + 60)
	require.Equal(t, []stats.Incident{newIncident(stats.MissDeadline, start+5, start+5, 2)}, r.listIncidents())
}

func TestFullIncidentLogKeepsTheNewest(t *testing.T) {
	r := newRecorder(t)
	for range stats.MaxIncidentCount + 2 {
		r.advance(time.Second, newShed(r.now.Window(), 1, 1))
		r.runUntil(r.now.Window() + 9)
	}
	require.Len(t, r.listIncidents(), stats.MaxIncidentCount)
	require.Equal(t, start+11, r.incidents.Since)
}

func TestWindowsThatASnapshotSkipsLowerNoRate(t *testing.T) {
	r := newRecorder(t)
	r.runUntil(start + 10)
	r.advance(10 * time.Second)
	r.counts.Reset(r.state)
	r.runUntil(start + 40)
	require.Equal(t, 15*time.Second, r.history.Intervals[0].Duration)
	require.True(t, r.incidents.HasGap(start+12, start+12))
}
