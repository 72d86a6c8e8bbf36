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
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	start    protocol.Window = 1_800_000_000
	floorRPS                 = 10
	deadline                 = 5 * time.Second
)

// replica has one gateway and one contract.
type replica struct {
	*testing.T
	counts       stats.Collector
	state        *ledger.Ledger
	now          protocol.Time
	gateways     catalog.Gateways
	firstPending protocol.Window // the first window that the gateway has not counted
}

func newReplica(t *testing.T) *replica {
	r := &replica{T: t, state: ledger.New(), now: start.Start(), firstPending: start}
	r.register(1, protocol.WindowSpan{First: start})
	r.counts.Reset(r.state)
	r.setFloor(start, floorRPS)
	return r
}

// register must be called in ascending order of id.
func (r *replica) register(id protocol.Incarnation, windows protocol.WindowSpan) {
	r.gateways = append(r.gateways, protocol.GatewayRegistration{Incarnation: id, Windows: windows})
}

func (r *replica) apply(records ...record.Record) {
	r.state.Begin(record.Header{Time: r.now, LeaseUntil: r.now})
	require.NoError(r, r.counts.Apply(r.state, &record.Gateway{Incarnation: 1}))
	for _, next := range records {
		require.NoError(r, r.counts.Apply(r.state, next))
	}
}

func (r *replica) setFloor(from protocol.Window, floor uint32) {
	contract := catalog.Contract{
		Tenant:      1,
		Model:       1,
		FloorRPS:    floor,
		ReservedRPS: floor,
		Burst:       floor,
		Deadline:    deadline,
	}
	plans := catalog.Plans{{From: from, Contracts: []catalog.Contract{contract}}}
	r.apply(&record.Plans{Version: r.state.PlansVersion + 1, Plans: plans, CapacityRPS: []uint64{100}})
}

// advance passes time, after which the gateway logs its counts.
func (r *replica) advance(duration time.Duration, sheds ...protocol.Shed) {
	r.now = r.now.Add(duration)
	r.apply(&record.Counts{Counts: protocol.Counts{From: r.firstPending, Through: r.now.Window() - 1, Shed: sheds}})
	r.firstPending = r.now.Window()
}

func (r *replica) startTicket(isStream bool) protocol.DecisionID {
	id := r.state.LastDecision + 1
	attempt := protocol.Attempt{Tenant: 1, Model: 1, Arrival: r.now, Stream: isStream, RequestID: fmt.Append(nil, id)}
	r.apply(&record.Decision{ID: id, Attempt: attempt, Class: protocol.Assured, Conforming: true},
		&record.Assign{Ticket: id, Assignment: r.state.LastAssignment + 1, Worker: 1})
	return id
}

func (r *replica) endTicket(id protocol.DecisionID, outcome protocol.Outcome) {
	outcome.Billed = outcome.Cause == protocol.CodeNone
	r.apply(&record.Outcome{Ticket: id, Outcome: outcome})
}

func (r *replica) summarize() *stats.Summary {
	return r.counts.Summarize(r.state, &catalog.Catalog{Gateways: r.gateways}, r.now.Window())
}

func (r *replica) getContract() *stats.Contract { return &r.summarize().Contracts[0] }

// getSettledTotals passes time until no earlier window can get an admission.
func (r *replica) getSettledTotals() stats.ContractTotals {
	r.advance(protocol.MaxAttemptAge + time.Second)
	return r.getContract().Totals
}

func newShed(window protocol.Window, model protocol.ModelID, count uint32) protocol.Shed {
	return protocol.Shed{Window: window, Tenant: 1, Model: model, Cause: protocol.CodeGuardUnavailable, Count: count}
}

func TestRequestOfAnyLengthIsLateWhileOpenAndAfterItEnds(t *testing.T) {
	for _, length := range []time.Duration{8 * time.Second, 30 * time.Second, 9 * time.Minute} {
		r := newReplica(t)
		id := r.startTicket(false)
		r.advance(deadline)
		require.False(t, r.getContract().IsMissingDeadlines())
		r.advance(length - deadline)
		require.EqualValues(t, 1, r.getContract().Overdue)
		require.True(t, r.getContract().IsMissingDeadlines())

		r.endTicket(id, protocol.Outcome{})
		contract := r.getContract()
		require.Zero(t, contract.Overdue)
		require.EqualValues(t, 1, contract.LastMinute.DeadlineMissed)
		require.Equal(t, length, contract.LastMinute.GetMeanLatency())
		require.True(t, contract.IsMissingDeadlines())
		require.False(t, contract.IsIdle())

		r.advance(stats.HealthWindowCount * time.Second)
		require.True(t, r.getContract().IsIdle())
		require.EqualValues(t, 1, r.getContract().LastMinute.DeadlineMissed)
		r.advance(time.Minute)
		require.Zero(t, r.getContract().LastMinute)
		require.Equal(t, stats.ContractTotals{Conforming: 1, DeadlineMissed: 1}, r.getContract().Totals)
	}
}

func TestOutcomesThatMissTheDeadline(t *testing.T) {
	const short, long = time.Second, 20 * time.Second
	for _, test := range []struct {
		length   time.Duration
		outcome  protocol.Outcome
		expected uint64
	}{
		{short, protocol.Outcome{}, 0},
		{short, protocol.Outcome{Cause: protocol.CodeWorkerLost}, 1},
		{short, protocol.Outcome{Cause: protocol.CodeWorkerError, BackendStatus: 400}, 0},
		{short, protocol.Outcome{Cause: protocol.CodeWorkerError, BackendStatus: 429}, 1},
		{short, protocol.Outcome{Cause: protocol.CodeOutputTooLarge}, 0},
		{short, protocol.Outcome{Cause: protocol.CodeResultStorageFull}, 0},
		{short, protocol.Outcome{Cause: protocol.CodeCancelled}, 0},
		{long, protocol.Outcome{Cause: protocol.CodeCancelled}, 1},
		{long, protocol.Outcome{FirstToken: short, Execution: long}, 0},
		{long, protocol.Outcome{FirstToken: deadline + short, Execution: long}, 1},
	} {
		r := newReplica(t)
		id := r.startTicket(test.outcome.FirstToken > 0)
		r.advance(test.length)
		r.endTicket(id, test.outcome)
		require.Equal(t, test.expected, r.getContract().LastMinute.DeadlineMissed, "%+v", test)
	}
}

func TestRunningStreamIsLateOnceItsGatewaySaysSo(t *testing.T) {
	r := newReplica(t)
	r.startTicket(true)
	late := r.startTicket(true)
	r.advance(30 * time.Second)
	require.False(t, r.getContract().IsMissingDeadlines())

	r.apply(&record.Counts{Counts: protocol.Counts{
		From: r.firstPending, Through: r.firstPending, LateStreams: []protocol.DecisionID{late, late + 1},
	}})
	require.EqualValues(t, 1, r.getContract().Overdue)
	require.True(t, r.getContract().IsMissingDeadlines())

	r.endTicket(late, protocol.Outcome{FirstToken: 20 * time.Second, Execution: 30 * time.Second})
	require.Zero(t, r.getContract().Overdue)
	require.EqualValues(t, 1, r.getContract().LastMinute.DeadlineMissed)
}

func TestOutageIsIncompleteAndThenCountedAgainstEachWindowsFloor(t *testing.T) {
	const outageWindowCount = 21
	r := newReplica(t)
	r.startTicket(false)
	r.advance(time.Second, newShed(start, 1, 100))
	require.False(t, r.summarize().IsIncomplete)

	r.now = r.now.Add(outageWindowCount * time.Second)
	r.setFloor(r.now.Window(), 5*floorRPS) // The ledger drops the plan of the outage.
	require.True(t, r.summarize().IsIncomplete)
	var sheds []protocol.Shed
	for index := range protocol.Window(outageWindowCount) {
		sheds = append(sheds, newShed(start+1+index, 1, 100))
	}
	r.advance(0, sheds...)
	require.False(t, r.summarize().IsIncomplete)
	const expected = floorRPS - 1 + outageWindowCount*floorRPS
	require.EqualValues(t, expected, r.getContract().LastMinute.FloorMissed)
	require.EqualValues(t, expected, r.getSettledTotals().FloorMissed)
}

func TestShedWithoutModelMissesTheFloor(t *testing.T) {
	r := newReplica(t)
	r.advance(time.Second, newShed(start, 0, 7))
	require.Equal(t, stats.Counts{Offered: 7, FloorMissed: 7, HasUnknownModel: true}, r.getContract().LastMinute)
	require.EqualValues(t, 7, r.getSettledTotals().FloorMissed)
}

func TestMinuteBeforeASnapshotIsIncomplete(t *testing.T) {
	r := newReplica(t)
	r.advance(time.Second, newShed(start, 1, 7))
	r.counts.Reset(r.state)
	r.advance(59 * time.Second)
	require.True(t, r.summarize().IsIncomplete)
	r.advance(3 * time.Second)
	require.False(t, r.summarize().IsIncomplete)
}

func TestEntriesBeforeTheProcessStartAreNotInTheTotals(t *testing.T) {
	r := newReplica(t)
	r.counts.StartTime = (start + 2).Start()
	r.advance(time.Second, newShed(start, 1, 7))
	r.advance(time.Second, newShed(start+1, 1, 2))
	require.EqualValues(t, 9, r.getContract().LastMinute.FloorMissed)
	require.EqualValues(t, 2, r.getSettledTotals().FloorMissed)
}

func TestShedThatMayBeADuplicateIsNoMissedFloor(t *testing.T) {
	r := newReplica(t)
	r.startTicket(false)
	duplicate, oversized := newShed(start, 1, 1), newShed(start, 1, 3)
	duplicate.MayBeDuplicate, oversized.IsOversized = true, true
	r.advance(time.Second, duplicate, oversized)
	expected := stats.Counts{Offered: 4, Assured: 1, FloorUnknown: 1, HasUnconfirmed: true}
	require.Equal(t, expected, r.getContract().LastMinute)
	require.Equal(t, stats.ContractTotals{FloorUnknown: 1}, r.getSettledTotals())
}

func TestRestOfTheWindowOfASnapshotMissesNoFloor(t *testing.T) {
	r := newReplica(t)
	for range floorRPS {
		r.startTicket(false)
	}
	r.counts.Reset(r.state)
	attempt := protocol.Attempt{Tenant: 1, Model: 1, Arrival: r.now, RequestID: []byte("above the floor")}
	r.apply(&record.Decision{ID: r.state.LastDecision + 1, Attempt: attempt, Class: protocol.BestEffort})
	r.advance(time.Second, newShed(start, 1, 2))
	require.Zero(t, r.getContract().Recent.FloorMissed)
	require.True(t, r.summarize().IsIncomplete)
}

func TestCounterOmitsMissesThatDelayedAdmissionsRetract(t *testing.T) {
	r := newReplica(t)
	r.advance(time.Second, newShed(start, 1, 3))
	require.Zero(t, r.getContract().Totals.FloorMissed)
	for index := range floorRPS - 1 {
		attempt := protocol.Attempt{Tenant: 1, Model: 1, Arrival: start.Start(), RequestID: fmt.Append(nil, index)}
		r.apply(&record.Decision{ID: r.state.LastDecision + 1, Attempt: attempt, Class: protocol.Assured})
	}
	require.EqualValues(t, 1, r.getSettledTotals().FloorMissed)
}

func TestShedOfAnEvictedWindowIsNoMissedFloor(t *testing.T) {
	r := newReplica(t)
	for range floorRPS {
		r.startTicket(false)
	}
	r.advance(stats.WindowCount * time.Second)
	r.startTicket(false)
	r.advance(time.Second, newShed(start, 1, 3))
	require.Equal(t, stats.ContractTotals{FloorUnknown: 3}, r.getSettledTotals())
}

func TestLastWindowHasTheCountsOfItsGateways(t *testing.T) {
	r := newReplica(t)
	for range 5 {
		r.startTicket(false)
		r.advance(time.Second, newShed(r.now.Window(), 1, 100))
	}
	r.startTicket(false)
	r.now = r.now.Add(time.Second) // The window has ended, and the gateway's counts are in transit.
	require.EqualValues(t, 101, r.getContract().LastWindow.Offered)
}

func TestStreamPastItsDeadlineAtASnapshotIsUnknownUntilItEnds(t *testing.T) {
	r := newReplica(t)
	id := r.startTicket(true)
	r.advance(2 * deadline)
	require.False(t, r.getContract().HasUnknownOverdue)
	r.counts.Reset(r.state)
	r.advance(2 * time.Minute)
	require.True(t, r.getContract().HasUnknownOverdue)
	r.endTicket(id, protocol.Outcome{})
	require.False(t, r.getContract().HasUnknownOverdue)
}

func TestLateResponseOfATimelyOutcomeMissesTheDeadline(t *testing.T) {
	r := newReplica(t)
	r.endTicket(r.startTicket(false), protocol.Outcome{})
	r.advance(2 * deadline)
	late := protocol.LateResponses{Window: start, Tenant: 1, Model: 1, Count: 1, Conforming: true}
	r.apply(&record.Counts{Counts: protocol.Counts{
		From: r.firstPending, Through: r.firstPending, LateResponses: []protocol.LateResponses{late},
	}})
	require.True(t, r.getContract().IsMissingDeadlines())
	require.Equal(t, stats.ContractTotals{Conforming: 1, DeadlineMissed: 1}, r.getContract().Totals)
}

func TestContractThatMissesEveryDeadlineIsNeverHealthy(t *testing.T) {
	r := newReplica(t)
	for _, idleTime := range []time.Duration{15 * time.Second, 15 * time.Second, time.Hour} {
		id := r.startTicket(false)
		r.advance(deadline + time.Second)
		r.endTicket(id, protocol.Outcome{})
		require.True(t, r.getContract().IsMissingDeadlines())
		r.advance(idleTime)
		require.True(t, r.getContract().IsMissingDeadlines())
	}
	r.endTicket(r.startTicket(false), protocol.Outcome{})
	require.False(t, r.getContract().IsMissingDeadlines())
	r.advance(15 * time.Second)
	require.False(t, r.getContract().IsMissingDeadlines())
}

func TestLastMinuteHasOnlyWindowsThatGatewaysHaveCounted(t *testing.T) {
	r := newReplica(t)
	for range 100 { // Each window has one ticket, and two sheds that are logged two windows later.
		r.endTicket(r.startTicket(false), protocol.Outcome{})
		r.now = r.now.Add(time.Second)
		if window := r.now.Window() - 2; window >= start {
			r.apply(&record.Counts{Counts: protocol.Counts{
				From: window, Through: window, Shed: []protocol.Shed{newShed(window, 1, 2)},
			}})
		}
	}
	require.False(t, r.summarize().IsIncomplete)
	require.EqualValues(t, 3*stats.MinuteWindowCount, r.getContract().LastMinute.Offered)
}

func TestRequestsBeforeTheProcessStartAreInNoCounter(t *testing.T) {
	r := newReplica(t)
	r.counts.StartTime = (start + 2).Start()
	r.endTicket(r.startTicket(false), protocol.Outcome{})
	openTicket := r.startTicket(false)
	r.advance(time.Second, newShed(start, 1, 7))
	require.Equal(t, stats.Totals{OpenTickets: 1, UnsettledTickets: 1}, r.summarize().Totals)
	require.Empty(t, r.summarize().Models)

	r.advance(time.Second, newShed(start+1, 1, 2))
	r.endTicket(openTicket, protocol.Outcome{})
	r.startTicket(false)
	totals := r.summarize().Models[1]
	require.Equal(t, []uint64{1, 1, 2}, []uint64{
		totals.Admitted[protocol.Assured], totals.Outcomes[protocol.CodeNone], totals.Shed[protocol.CodeGuardUnavailable],
	})
}

func TestShedInAWindowOfAnotherShardIsNoMissedFloor(t *testing.T) {
	for name, test := range map[string]struct {
		owners   []catalog.Owner
		expected stats.ContractTotals
	}{
		"former owner": {
			[]catalog.Owner{{State: catalog.OwnerSealed, LastWindow: start - 1}, {Sequence: 1, Shard: 1}},
			stats.ContractTotals{FloorUnknown: 3},
		},
		"before the move here": {
			[]catalog.Owner{{Shard: 1, State: catalog.OwnerSealed, LastWindow: start}, {Sequence: 1}},
			stats.ContractTotals{FloorUnknown: 3},
		},
		"after the move here": {
			[]catalog.Owner{{Shard: 1, State: catalog.OwnerSealed, LastWindow: start - 1}, {Sequence: 1}},
			stats.ContractTotals{FloorMissed: 3},
		},
	} {
		r := newReplica(t)
		r.state.Ownerships = catalog.Ownerships{{Tenant: 1, Owners: test.owners}}
		r.advance(time.Second, newShed(start, 1, 3))
		require.Equal(t, test.expected, r.getSettledTotals(), name)
		require.Equal(t, test.expected.FloorUnknown > 0, r.getContract().LastMinute.HasUnconfirmed, name)
	}
}

func TestGatewayIsExpectedUntilItsRegistrationIsClosed(t *testing.T) {
	for _, hasReachedShard := range []bool{false, true} {
		r := newReplica(t)
		r.register(2, protocol.WindowSpan{First: start})
		if hasReachedShard {
			r.apply(&record.Gateway{Incarnation: 2}, &record.Counts{Counts: protocol.Counts{From: start, Through: start}})
		}
		r.advance(stats.CountingLag * time.Second)
		require.Equal(t, !hasReachedShard, r.summarize().IsIncomplete)
		require.Empty(t, r.summarize().SilentGateways)
		for _, silence := range []time.Duration{5 * time.Second, 10 * time.Minute, 48 * time.Hour} {
			r.advance(silence)
			require.True(t, r.summarize().IsIncomplete)
			require.Equal(t, []protocol.Incarnation{2}, r.summarize().SilentGateways)
		}
		r.gateways[1].Windows.Last = r.now.Window()
		require.Empty(t, r.summarize().SilentGateways)
		r.advance(stats.MinuteWindowCount * time.Second)
		require.True(t, r.summarize().IsIncomplete)
		r.advance(time.Second)
		require.False(t, r.summarize().IsIncomplete)
	}
}

func TestSnapshotKeepsAGatewaysOrderlyShutdown(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		r := newReplica(t)
		r.register(2, protocol.WindowSpan{First: start})
		if isFinal {
			r.gateways[1].Windows.Last = start
		}
		r.apply(&record.Gateway{Incarnation: 2},
			&record.Counts{Counts: protocol.Counts{From: start, Through: start, Final: isFinal}})
		for range 2 {
			r.advance(5 * time.Second)
			var err error
			r.state, err = ledger.Restore(r.state.Snapshot().Encode())
			require.NoError(t, err)
			r.counts.Reset(r.state)
		}
		r.advance(2 * time.Minute)
		require.Equal(t, !isFinal, r.summarize().IsIncomplete)
	}
}

func TestBestEffortShedWithoutModelIsOfferedButUncertain(t *testing.T) {
	r := newReplica(t)
	shed := newShed(start, 0, 7)
	shed.Cause = protocol.CodeOverloaded
	r.advance(time.Second, shed)
	require.Equal(t, stats.Counts{Offered: 7, HasUnknownModel: true}, r.getContract().LastMinute)
}
