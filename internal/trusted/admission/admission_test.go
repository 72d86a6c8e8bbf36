package admission_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/admission"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const now = protocol.Time(1_799_364_000e6)

type fixture struct {
	*admission.Admitter
	t     *testing.T
	state *ledger.Ledger
}

func newFixture(t *testing.T) fixture {
	f := fixture{t: t, state: ledger.New()}
	f.state.Begin(record.Header{Time: now, LeaseUntil: now})
	f.apply(&record.Gateway{Incarnation: 1})
	f.apply(&record.Plans{Version: 1, CapacityRPS: []uint64{100}, Plans: catalog.Plans{{Contracts: []catalog.Contract{
		{Tenant: 1, Model: 1, FloorRPS: 100, ReservedRPS: 100, Burst: 3}}}}})
	f.Admitter = admission.New(f.state)
	f.Retention, f.EarliestTime, f.LatestTime = 24*time.Hour, now, now
	return f
}

func (f fixture) apply(next record.Record) { require.NoError(f.t, f.state.Apply(next)) }

func (f fixture) decide(requestID string, bodyHash uint64, delay time.Duration) admission.Result {
	attempt := protocol.Attempt{
		Tenant:    1,
		Model:     1,
		RequestID: []byte(requestID),
		BodyHash:  bodyHash,
		Arrival:   now.Add(delay),
	}
	result := f.Decide(&attempt, f.FindPrior(protocol.NewRequestKey(1, attempt.RequestID), new(requestid.Entry)))
	if !result.Duplicate {
		f.apply(&record.Decision{ID: f.state.LastDecision + 1, Attempt: attempt, Cause: result.Cause, Class: result.Class})
	}
	return result
}

func TestBurstBeyondTheBucketIsAssuredButNotConforming(t *testing.T) {
	f := newFixture(t)
	for index := range 5 {
		result := f.decide(strconv.Itoa(index), 0, 0)
		require.Equal(t, protocol.Assured, result.Class)
		require.Equal(t, index < 3, result.Conforming)
	}
	require.True(t, f.decide("refilled", 0, 10*time.Millisecond).Conforming)
}

func TestFirstArrivalsOfABurstConformInAnyDecisionOrder(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t)
		earlierCounts := make([]int, 30) // by arrival index, of the requests decided so far
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(earlierCounts)) {
			result := f.decide(strconv.Itoa(index), 0, time.Duration(index)*time.Microsecond)
			require.Equal(t, earlierCounts[index] < 3, result.Conforming, "seed %d, arrival %d", seed, index)
			for later := index; later < len(earlierCounts); later++ {
				earlierCounts[later]++
			}
		}
		require.True(t, f.decide("refilled", 0, 11*time.Millisecond).Conforming, "each token is charged once")
		require.False(t, f.decide("empty", 0, 12*time.Millisecond).Conforming)
	}
}

func TestPacedArrivalsOfADelayedGatewayConform(t *testing.T) {
	f := newFixture(t)
	for _, gateway := range []int{2, 0, 1} {
		for index := gateway; index < 90; index += 3 {
			require.True(t, f.decide(strconv.Itoa(index), 0, time.Duration(index)*10*time.Millisecond).Conforming, index)
		}
	}
}

func TestEvictedIDIsFoundBeforeALookupCoversIt(t *testing.T) {
	f := newFixture(t)
	f.decide("cancelled", 1, 0)
	f.decide("freed", 1, 0)
	f.apply(&record.Outcome{Ticket: 1, Outcome: protocol.Outcome{Cause: protocol.CodeCancelled, NeverStarted: true}})
	f.apply(&record.Outcome{Ticket: 2, Outcome: protocol.Outcome{Cause: protocol.CodeTimeout, NeverStarted: true}})
	f.apply(&record.Evict{})
	require.True(t, f.decide("cancelled", 1, 0).Duplicate)
	require.Equal(t, protocol.CodeRequestIDConflict, f.decide("cancelled", 2, 0).Cause)
	require.Equal(t, protocol.Assured, f.decide("freed", 2, 0).Class)
}

func TestTimestampedIDOutsideRetentionIsRefused(t *testing.T) {
	f := newFixture(t)
	for age, expected := range map[time.Duration]protocol.Code{25 * time.Hour: protocol.CodeRequestIDExpired, 23 * time.Hour: protocol.CodeNone,
		-30 * time.Minute: protocol.CodeNone, -2 * time.Hour: protocol.CodeRequestIDExpired} {
		require.Equal(t, expected, f.decide(ulid.MustNew(ulid.Timestamp(now.Add(-age).UTC()), nil).String(), 0, 0).Cause, age)
	}
}

func TestKeyInMixedCaseIsNotRefusedAsAULID(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, protocol.CodeRequestIDExpired, f.decide("01ARZ3NDEKTSV4RRFFQ69G5FAV", 0, 0).Cause)
	require.Equal(t, protocol.CodeNone, f.decide("01arz3ndekTSV4RRFFQ69G5FAV", 0, 0).Cause)
}
