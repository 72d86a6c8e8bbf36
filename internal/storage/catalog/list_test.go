package catalog_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

type slotsByWorker = map[protocol.WorkerID]uint32

func collectSlots(state *catalog.Catalog) slotsByWorker {
	slots := slotsByWorker{}
	for worker := range state.Workers.All() {
		slots[worker.ID] = worker.Slots
	}
	return slots
}

func TestListMatchesAMapAndKeepsEarlierVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawID := func() protocol.WorkerID {
		return protocol.WorkerID(random.IntN(70) + 100*random.IntN(3)<<random.IntN(12))
	}
	states, expected := []*catalog.Catalog{{}}, []slotsByWorker{{}}
	for range 300 {
		parent := max(len(states)-1-random.IntN(3), 0) // Discarded changes branch.
		change, slots := new(catalog.Change), maps.Clone(expected[parent])
		for range random.IntN(6) {
			worker := catalog.Worker{ID: drawID(), Registration: protocol.Registration{Slots: 1 + random.Uint32N(9)}}
			change.Workers, slots[worker.ID] = append(change.Workers, worker), worker.Slots
		}
		for range random.IntN(30) {
			change.RemovedWorkers = append(change.RemovedWorkers, drawID())
			delete(slots, change.RemovedWorkers[len(change.RemovedWorkers)-1])
		}
		states, expected = append(states, states[parent].Apply(change)), append(expected, slots)
	}
	for index, state := range states {
		require.Equal(t, expected[index], collectSlots(state))
		require.Len(t, expected[index], state.Workers.Len())
		require.True(
			t,
			slices.IsSortedFunc(state.Workers.ToSlice(), func(a, b catalog.Worker) int { return int(a.ID) - int(b.ID) }),
		)
		for range 20 {
			id := drawID()
			require.Equal(t, expected[index][id] != 0, state.GetWorker(id) != nil)
		}
		other := states[random.IntN(len(states))]
		patched := collectSlots(other)
		for before, after := range state.Workers.Changes(other.Workers) {
			if after == nil {
				delete(patched, before.ID)
			} else {
				require.Equal(t, other.GetWorker(after.ID), before)
				patched[after.ID] = after.Slots
			}
		}
		require.Equal(t, expected[index], patched)
	}
}

func newKeyChange(id int) *catalog.Change {
	name := fmt.Sprint("tenant-", id)
	return &catalog.Change{
		Tenants: []catalog.Tenant{{ID: protocol.TenantID(id), Name: name}},
		Keys: []catalog.Key{
			{ID: protocol.KeyID(id), Tenant: protocol.TenantID(id), Hash: catalog.HashSecret([]byte(name))},
		},
	}
}

func newLargeCatalog(tenantCount int) *catalog.Catalog {
	var all catalog.Change
	for id := range tenantCount {
		change := newKeyChange(id + 1)
		all.Tenants, all.Keys = append(all.Tenants, change.Tenants...), append(all.Keys, change.Keys...)
	}
	return new(catalog.Catalog).Apply(&all)
}

func TestChangeOfOneTenantTouchesOneChunkAndNoEarlierCatalog(t *testing.T) {
	before := newLargeCatalog(10_000)
	after := before.Apply(newKeyChange(10_001))
	require.EqualValues(t, 10_001, after.Authenticate([]byte("tenant-10001")).ID)
	require.EqualValues(t, 10_001, after.FindTenant("tenant-10001").ID)
	require.Nil(t, before.Authenticate([]byte("tenant-10001")))
	require.Nil(t, before.FindTenant("tenant-10001"))
	require.LessOrEqual(t, len(maps.Collect(after.Tenants.Changes(before.Tenants))), 64)
}

func TestChangeOfAnOlderTenantKeepsTheNewestOfItsName(t *testing.T) {
	state := new(catalog.Catalog).Apply(&catalog.Change{Tenants: []catalog.Tenant{{ID: 1, Name: "a"}, {ID: 2, Name: "a"}}})
	state = state.Apply(&catalog.Change{Tenants: []catalog.Tenant{{ID: 1, Name: "a", Deleted: true}}})
	require.EqualValues(t, 2, state.FindTenant("a").ID)
}

func BenchmarkAddTenantToLargeCatalog(b *testing.B) {
	state, change := newLargeCatalog(400_000), newKeyChange(400_001)
	for b.Loop() {
		state.Apply(change)
	}
}

func BenchmarkAuthenticate(b *testing.B) {
	state, secret := newLargeCatalog(400), []byte("tenant-77")
	for b.Loop() {
		state.GetTenant(state.Authenticate(secret).Tenant)
	}
}
