package ledger_test

import (
	"testing"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// setOwners logs that tenant 1 moves from source, on shard 0, to shard 1. It returns the ledger restored from a snapshot.
func setOwners(t *testing.T, state *ledger.Ledger, shard protocol.ShardID, source catalog.Owner) *ledger.Ledger {
	require.NoError(t, state.Apply(&record.Plans{
		Version: state.PlansVersion + 1, Plans: state.Plans, CapacityRPS: []uint64{100}, Shard: shard,
		Ownerships: catalog.Ownerships{{Tenant: 1, Owners: []catalog.Owner{source, {Sequence: 1, Shard: 1}}}},
	}))
	restored, err := ledger.Restore(state.Snapshot().Encode())
	require.NoError(t, err)
	beginEntry(restored, state.Time)
	return restored
}

func admitAssured(state *ledger.Ledger, requestID string, redirect protocol.Redirect) error {
	decision := newDecision(state, requestID, protocol.CodeNone, protocol.Assured)
	decision.Attempt.Redirect = redirect
	return state.Apply(decision)
}

func newTimestampedID(created protocol.Time) string {
	return ulid.MustNew(ulid.Timestamp(created.UTC()), nil).String()
}

func TestOneOwnerDecidesAndTheWindowContinues(t *testing.T) {
	source := setOwners(t, newLedger(t, 3, 3), 0, catalog.Owner{})
	target := setOwners(t, newLedger(t, 3, 3), 1, catalog.Owner{})
	require.NoError(t, admitAssured(source, "a", protocol.Redirect{}))
	require.ErrorIs(t, admitAssured(target, "b", protocol.Redirect{}), ledger.ErrNotOwner)

	source = setOwners(t, source, 0, catalog.Owner{State: catalog.OwnerSealing})
	require.ErrorIs(t, admitAssured(source, "b", protocol.Redirect{}), ledger.ErrNotOwner)
	attempt := &protocol.Attempt{Tenant: 1, Model: 1, Arrival: start}
	redirect := source.NewRedirect(attempt, source.FindAttemptRoute(attempt, 0).Next)
	require.NoError(t, admitAssured(target, "b", redirect))
	require.NoError(t, admitAssured(target, "c", redirect))
	require.ErrorIs(t, admitAssured(target, "d", redirect), ledger.ErrReservationExceeded)
	require.ErrorIs(t, admitAssured(newLedger(t, 3, 3), "d", redirect), ledger.ErrNotOwner, "a restore lost the move")
}

func TestRequestSkipsOnlyAnOwnerThatCannotKnowIt(t *testing.T) {
	source, future := newLedger(t, 9, 9), start.Add(time.Minute)
	require.NoError(t, admitAssured(source, newTimestampedID(future), protocol.Redirect{}))
	source = setOwners(t, source, 0, catalog.Owner{State: catalog.OwnerSealing})
	seal := source.GetSeal(&source.Ownerships[0])
	sealed := catalog.Owner{
		State:              catalog.OwnerSealed,
		LastWindow:         seal.LastWindow,
		LastEmbeddedWindow: seal.LastEmbeddedWindow,
	}
	target, laterID := setOwners(t, newLedger(t, 9, 9), 1, sealed), newTimestampedID(future.Add(time.Second))
	require.ErrorIs(t, admitAssured(target, laterID, protocol.Redirect{}), ledger.ErrNotOwner, "the source has the window")

	beginEntry(target, (seal.LastWindow + 1).Start())
	require.NoError(t, admitAssured(target, laterID, protocol.Redirect{}))
	require.ErrorIs(t, admitAssured(target, "opaque", protocol.Redirect{}), ledger.ErrNotOwner)
	sealed.State = catalog.OwnerExpired
	target = setOwners(t, target, 1, sealed)
	require.NoError(t, admitAssured(target, "opaque", protocol.Redirect{}))
	require.ErrorIs(t, admitAssured(target, newTimestampedID(future), protocol.Redirect{}), ledger.ErrNotOwner)
}

func TestSealCoversEveryRequestIDOfAnOlderFormat(t *testing.T) {
	state := ledger.New()
	state.Begin(record.Header{Time: start, HasOldRules: true})
	require.Equal(t, start.Add(time.Hour).Window(), state.GetSeal(&catalog.Ownership{Tenant: 1}).LastEmbeddedWindow)
}
