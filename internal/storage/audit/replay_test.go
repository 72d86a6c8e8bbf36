package audit_test

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

func TestReplayRebuildsTheLedgers(t *testing.T) {
	history := newLoadedHistory(t)
	replay, err := openHistory(t, history).Replay(t.Context())
	require.NoError(t, err)
	require.NoError(t, replay.Err())
	for index, shard := range history.Shards {
		hash := sha256.Sum256(codec.Append(nil, shard.Ledger.Snapshot()))
		require.Equal(t, hex.EncodeToString(hash[:]), replay.Shards[index].StateHash)
		require.EqualValues(t, 2000, replay.Shards[index].Admitted+replay.Shards[index].Refused)
	}
}

// changeReservations publishes new reservations for the two contracts.
func changeReservations(history *audittest.History, now protocol.Time, first, second uint32) {
	contracts := append([]catalog.Contract(nil), history.Catalog.Plans[0].Contracts...)
	contracts[0].ReservedRPS, contracts[1].ReservedRPS = first, second
	contracts[1].FloorRPS = max(contracts[1].FloorRPS, second)
	history.AppendChange(
		&catalog.Change{
			Time:         now,
			PlansVersion: history.Catalog.PlansVersion + 1,
			Plans:        catalog.Plans{{From: audittest.Start, Contracts: contracts}},
		},
	)
}

func TestReplayFindsEachViolation(t *testing.T) {
	now := getTime(1)
	admit := func(history *audittest.History, shard int, id protocol.DecisionID, now protocol.Time) {
		history.Shards[shard].AppendEntry(
			now,
			gatewayRecord,
			newDecision(id, protocol.TenantID(shard+1), protocol.Assured, "same", now),
			newAssign(id),
		)
	}
	for expected, corrupt := range map[string]func(*audittest.History){
		"demotes an in-floor request": func(h *audittest.History) {
			h.Shards[0].AppendEntry(now, gatewayRecord, newDecision(1, 1, protocol.BestEffort, "a", now))
		},
		"already has an outcome": func(h *audittest.History) {
			admit(h, 0, 1, now)
			h.Shards[0].AppendEntry(now, newCompletion(1), newCompletion(1))
		},
		"ticket 0-2 has the request ID of ticket 0-1": func(h *audittest.History) {
			admit(h, 0, 1, now)
			h.Shards[0].AppendEntry(now, newCompletion(1), &record.Evict{})
			admit(h, 0, 2, now)
		},
		"has the request ID of ticket": func(h *audittest.History) { // The move skips an owner too early.
			admit(h, 0, 1, now)
			h.Shards[0].AppendEntry(now, newCompletion(1), &record.Evict{})
			h.AppendChange(&catalog.Change{
				Time: now, PlansVersion: 2, Plans: h.Catalog.Plans, Tenants: []catalog.Tenant{{ID: 1, Shard: 1}},
				Ownerships: catalog.Ownerships{{Tenant: 1, Owners: []catalog.Owner{{State: catalog.OwnerExpired}, {Sequence: 1, Shard: 1}}}},
			})
			again := newDecision(1, 1, protocol.Assured, "same", now)
			h.Shards[1].AppendEntry(now, h.GetPlans(1), gatewayRecord, again, newAssign(1), newCompletion(1))
		},
		"is not of this shard": func(h *audittest.History) {
			h.Shards[0].AppendEntry(now, gatewayRecord, newDecision(1, 2, protocol.BestEffort, "a", now))
		},
		"reservations of 101 requests/s exceed": func(h *audittest.History) { changeReservations(h, now, 61, 40) },
		"its workers have 0 requests/s": func(h *audittest.History) {
			h.AppendChange(&catalog.Change{Time: now, RemovedWorkers: []protocol.WorkerID{1}})
		},
		"differ from plans version 2": func(h *audittest.History) {
			changeReservations(h, now, 10, 10)
			plans := h.GetPlans(0)
			plans.Plans[0].Contracts[0].ReservedRPS++
			h.Shards[0].AppendEntry(now, plans)
		},
		"after its lease ended": func(h *audittest.History) {
			changeReservations(h, now, 10, 10)
			admit(h, 0, 1, getTime(3.1))
		},
		"with the other shards' plans": func(h *audittest.History) {
			changeReservations(h, now, 10, 90)
			h.Shards[1].AppendEntry(now, h.GetPlans(1))
			admit(h, 1, 1, now)
			admit(h, 0, 1, getTime(2))
		},
	} {
		history := audittest.NewHistory(2, 2, 1, 60, 40)
		corrupt(history)
		replay, err := openHistory(t, history).Replay(t.Context())
		require.NoError(t, err)
		require.ErrorContains(t, replay.Err(), expected)
	}
}
