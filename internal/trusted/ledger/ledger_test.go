package ledger_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const start = protocol.Time(1_799_364_000e6)

func beginEntry(state *ledger.Ledger, now protocol.Time) {
	state.Begin(record.Header{Time: now, LeaseUntil: now.Add(time.Second)})
	_ = state.Apply(&record.Gateway{Incarnation: 1})
}

// newLedger returns a ledger in which tenant 1 has a contract.
func newLedger(t *testing.T, floor, reserved uint32) *ledger.Ledger {
	state := ledger.New()
	beginEntry(state, start)
	require.NoError(
		t,
		state.Apply(&record.Plans{Version: 1, CapacityRPS: []uint64{100}, Plans: catalog.Plans{{Contracts: []catalog.Contract{
			{Tenant: 1, Model: 1, FloorRPS: floor, ReservedRPS: reserved, MaxRequestBytes: 100}}}}}),
	)
	return state
}

func newDecision(state *ledger.Ledger, requestID string, cause protocol.Code, class protocol.Class) *record.Decision {
	return &record.Decision{ID: state.LastDecision + 1, Cause: cause, Class: class,
		Attempt: protocol.Attempt{Tenant: 1, Model: 1, RequestID: []byte(requestID), Arrival: state.Time}}
}

func TestFloorIsExact(t *testing.T) {
	state := newLedger(t, 3, 2)
	for index, step := range []struct {
		cause    protocol.Code
		class    protocol.Class
		expected error
	}{
		{protocol.CodeOverloaded, protocol.BestEffort, ledger.ErrFloorDenied},
		{protocol.CodeNone, protocol.BestEffort, ledger.ErrFloorDenied},
		{protocol.CodeCapacityShortfall, protocol.BestEffort, ledger.ErrFloorDenied},
		{protocol.CodeNone, protocol.Assured, nil},
		{protocol.CodeRequestIDConflict, protocol.BestEffort, nil}, // uses no floor
		{protocol.CodeNone, protocol.Assured, nil},
		{protocol.CodeNone, protocol.Assured, ledger.ErrReservationExceeded},
		{protocol.CodeOverloaded, protocol.BestEffort, ledger.ErrFloorDenied}, // in-floor, so never a 429
		{protocol.CodeCapacityShortfall, protocol.BestEffort, nil},
		{protocol.CodeCapacityShortfall, protocol.BestEffort, ledger.ErrInvalidRecord},
		{protocol.CodeOverloaded, protocol.BestEffort, nil},
	} {
		require.Equal(
			t,
			step.expected,
			state.Apply(newDecision(state, strconv.Itoa(index), step.cause, step.class)),
			"step %d",
			index,
		)
	}
}

func TestOversizeRequestUsesNoFloor(t *testing.T) {
	state := newLedger(t, 1, 1)
	oversize := newDecision(state, "a", protocol.CodeNone, protocol.Assured)
	oversize.Attempt.Size.BodyBytes = 101
	require.ErrorIs(t, state.Apply(oversize), ledger.ErrReservationExceeded)
	oversize.Class = protocol.BestEffort
	require.NoError(t, state.Apply(oversize))
	require.NoError(t, state.Apply(newDecision(state, "b", protocol.CodeNone, protocol.Assured)))
}

func TestDecisionAfterTheLeaseIsVoid(t *testing.T) {
	state := newLedger(t, 1, 1)
	state.Begin(record.Header{Time: start + 2, LeaseUntil: start + 1})
	require.NoError(t, state.Apply(&record.Gateway{Incarnation: 1}))
	require.ErrorIs(t, state.Apply(newDecision(state, "a", protocol.CodeNone, protocol.Assured)), ledger.ErrLeaseExpired)
}

func TestTicketThatMayHaveStartedStaysOnItsWorker(t *testing.T) {
	state := newLedger(t, 9, 9)
	require.NoError(t, state.Apply(newDecision(state, "a", protocol.CodeNone, protocol.Assured)))
	require.NoError(t, state.Apply(&record.Assign{Ticket: 1, Assignment: 1, Worker: 1}))
	require.NoError(t, state.Apply(&record.Attach{Ticket: 1}))
	for _, void := range []record.Record{&record.Assign{Ticket: 1, Assignment: 2, Worker: 2}, &record.Unassign{Ticket: 1},
		&record.Outcome{Ticket: 1, Outcome: protocol.Outcome{Cause: protocol.CodeGatewayLost, NeverStarted: true}}} {
		require.ErrorIs(t, state.Apply(void), ledger.ErrMayHaveStarted)
	}
	require.NoError(t, state.Apply(&record.Unassign{Ticket: 1, Fenced: true}))
	require.NoError(t, state.Apply(&record.Assign{Ticket: 1, Assignment: 2, Worker: 2}))
}

func newRandomRecord(random *rand.Rand, state *ledger.Ledger) record.Record {
	ticket := state.LastDecision - protocol.DecisionID(random.IntN(8))
	switch random.IntN(8) {
	case 0, 1:
		return &record.Assign{Ticket: ticket, Assignment: state.LastAssignment + 1, Worker: 1}
	case 2:
		return &record.Unassign{Ticket: ticket}
	case 3, 4:
		causes := []protocol.Code{protocol.CodeNone, protocol.CodeCancelled, protocol.CodeTimeout}
		return &record.Outcome{Ticket: ticket, Outcome: protocol.Outcome{Cause: causes[random.IntN(3)],
			NeverStarted: random.IntN(2) == 0, Billed: random.IntN(2) == 0}}
	}
	decision := newDecision(
		state,
		strconv.Itoa(random.IntN(300)),
		protocol.Code(random.IntN(3)),
		protocol.Class(random.IntN(2)),
	)
	decision.Attempt.Arrival -= protocol.Time(random.IntN(6e6))
	return decision
}

// TestRandomRecordsKeepThePromises offers arbitrary records, and checks those that
// pass against naive counts. A replica that restores from snapshots must agree.
func TestRandomRecordsKeepThePromises(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		state, replica := newLedger(t, 4, 4), newLedger(t, 4, 4)
		offered, assured := map[protocol.Window]int{}, map[protocol.Window]int{}
		requestIDs := map[protocol.DecisionID]string{}
		closed := map[protocol.DecisionID]bool{}
		billed := map[string]bool{}
		for range 60 {
			now := state.Time + protocol.Time(random.IntN(500e3))
			beginEntry(state, now)
			beginEntry(replica, now)
			for range 40 {
				next := newRandomRecord(random, state)
				err := state.Apply(next)
				require.Equal(t, err, replica.Apply(next), "seed %d", seed)
				if decision, ok := next.(*record.Decision); ok && err == nil {
					window := decision.Attempt.Arrival.Window()
					offered[window]++
					if decision.Cause == protocol.CodeNone && decision.Class == protocol.Assured {
						assured[window]++
					}
					require.Equal(t, min(offered[window], 4), assured[window], "seed %d", seed)
					requestIDs[decision.ID] = string(decision.Attempt.RequestID)
				} else if outcome, ok := next.(*record.Outcome); ok && err == nil {
					require.False(t, closed[outcome.Ticket] || billed[requestIDs[outcome.Ticket]], "seed %d", seed)
					closed[outcome.Ticket], billed[requestIDs[outcome.Ticket]] = true, outcome.Outcome.Billed
				}
			}
			encoded := codec.Append(nil, replica.Snapshot())
			require.Equal(t, codec.Append(nil, state.Clone().Snapshot()), encoded, "seed %d", seed)
			var err error
			replica, err = ledger.Restore(encoded)
			require.NoError(t, err)
		}
		require.NotEmpty(t, closed)
	}
}

func runTicket(t *testing.T, state *ledger.Ledger, requestID string) {
	require.NoError(t, state.Apply(newDecision(state, requestID, protocol.CodeNone, protocol.Assured)))
	ticket := state.LastDecision
	require.NoError(t, state.Apply(&record.Assign{Ticket: ticket, Assignment: state.LastAssignment + 1, Worker: 1}))
	require.NoError(t, state.Apply(&record.Outcome{Ticket: ticket, Outcome: protocol.Outcome{Billed: true}}))
}

// admitAfterLookup admits a request ID in a new entry, as a leader would whose lookup found nothing.
func admitAfterLookup(state *ledger.Ledger, header record.Header, requestID string) error {
	header.Time, header.LeaseUntil = start, start
	state.Begin(header)
	_ = state.Apply(&record.Gateway{Incarnation: 1})
	return state.Apply(newDecision(state, requestID, protocol.CodeNone, protocol.Assured))
}

func TestEvictedRequestIDIsTakenUntilALookupCoversIt(t *testing.T) {
	original := newLedger(t, 9, 9)
	for _, requestID := range []string{"a", "b"} {
		runTicket(t, original, requestID)
		require.NoError(t, original.Apply(&record.Evict{}))
	}
	restored, err := ledger.Restore(original.Snapshot().Encode())
	require.NoError(t, err)
	for _, state := range []*ledger.Ledger{original.Clone(), restored, original} {
		require.ErrorIs(t, admitAfterLookup(state, record.Header{}, "a"), ledger.ErrRequestIDTaken)
		require.ErrorIs(t, admitAfterLookup(state, record.Header{ArchiveGeneration: 1}, "b"), ledger.ErrRequestIDTaken)
		require.ErrorIs(t, admitAfterLookup(state, record.Header{}, "a"), ledger.ErrLookupIncomplete)
		require.NoError(t, admitAfterLookup(state, record.Header{ArchiveGeneration: 2}, "c"))
		require.ErrorIs(t, admitAfterLookup(state, record.Header{ArchiveGeneration: 1}, "b"), ledger.ErrLookupIncomplete)
	}
}

func TestPlansBeyondCapacityAreVoid(t *testing.T) {
	state := newLedger(t, 1, 1)
	contracts := []catalog.Contract{
		{Tenant: 1, Model: 1, FloorRPS: 60, ReservedRPS: 60},
		{Tenant: 2, Model: 1, FloorRPS: 40, ReservedRPS: 40},
	}
	plans := &record.Plans{Version: 2, Plans: catalog.Plans{{Contracts: contracts}}}
	require.ErrorIs(t, state.Apply(plans), ledger.ErrCapacityExceeded)
	plans.CapacityRPS = []uint64{99}
	require.ErrorIs(t, state.Apply(plans), ledger.ErrCapacityExceeded)
	plans.CapacityRPS, contracts[0].FloorRPS = []uint64{100}, 59
	require.ErrorIs(t, state.Apply(plans), ledger.ErrCapacityExceeded)
	contracts[0].FloorRPS = 60
	require.NoError(t, state.Apply(plans))
}

func TestOldEntriesKeepTheirRules(t *testing.T) {
	state := newLedger(t, 9, 9)
	old := record.Header{HasOldRules: true}
	runTicket(t, state, "a")
	require.NoError(t, admitAfterLookup(state, old, "b"))
	require.NoError(t, state.Apply(&record.Evict{}))
	require.NoError(t, state.Apply(newDecision(state, "a", protocol.CodeNone, protocol.Assured)))
	require.NoError(t, state.Apply(&record.Plans{Version: 2, Plans: state.Plans}))
}

func TestSnapshotKeepsARequestedCancellation(t *testing.T) {
	state := newLedger(t, 9, 9)
	require.ErrorIs(t, state.Apply(&record.Cancel{Ticket: 1}), ledger.ErrTicketNotOpen)
	require.NoError(t, state.Apply(newDecision(state, "a", protocol.CodeNone, protocol.Assured)))
	require.NoError(t, state.Apply(&record.Cancel{Ticket: 1}))
	restored, err := ledger.Restore(state.Snapshot().Encode())
	require.NoError(t, err)
	require.True(t, restored.FindTicket(1).IsCancelRequested)
}

func TestFailureIsBillableOnlyForAStreamThatItsOutputEnded(t *testing.T) {
	for cause := protocol.CodeWorkerLost; cause < protocol.CodeCount; cause++ {
		for _, test := range []struct{ isStream, predatesVersion7 bool }{{true, false}, {false, false}, {true, true}} {
			state := newLedger(t, 1, 1)
			decision := newDecision(state, "a", protocol.CodeNone, protocol.Assured)
			decision.Attempt.Stream = test.isStream
			require.NoError(t, state.Apply(decision))
			require.NoError(t, state.Apply(&record.Assign{Ticket: decision.ID, Assignment: 1, Worker: 1}))
			state.Begin(record.Header{Time: start, PredatesVersion7: test.predatesVersion7})
			err := state.Apply(&record.Outcome{Ticket: decision.ID, Outcome: protocol.Outcome{Cause: cause, Billed: true}})
			isOwnOutput := cause == protocol.CodeOutputTooLarge || cause == protocol.CodeInvalidOutput ||
				cause == protocol.CodeTimeout
			require.Equal(t, isOwnOutput && test.isStream && !test.predatesVersion7, err == nil, "%s %+v", cause, test)
		}
	}
}
