package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestOnlyAReusedIDOrAMoveIsACatalogConflict(t *testing.T) {
	source := &catalog.Catalog{
		Tenants: catalog.NewList([]catalog.Tenant{{ID: 1, Name: "first", Shard: 1}}...),
		Models:  []catalog.Model{{ID: 1, Name: "sim"}},
	}
	for _, current := range []*catalog.Catalog{source, {}, {
		Tenants: catalog.NewList([]catalog.Tenant{{ID: 1, Name: "#1", Deleted: true}, {ID: 2, Name: "second"}}...),
		Models:  []catalog.Model{{ID: 1, Name: "#1"}},
	}} {
		require.NoError(t, checkCatalogConflict(source, current, 1))
	}
	for expected, current := range map[string]*catalog.Catalog{
		"tenant ID 1 is both": {Tenants: catalog.NewList([]catalog.Tenant{{ID: 1, Name: "second", Shard: 1}}...)},
		"on different shards": {Tenants: catalog.NewList([]catalog.Tenant{{ID: 1, Name: "first"}}...)},
	} {
		require.ErrorContains(t, checkCatalogConflict(source, current, 1), expected)
		require.NoError(t, checkCatalogConflict(source, current, 2), "shard 2 has never owned the tenant")
	}
	current := &catalog.Catalog{Models: []catalog.Model{{ID: 1, Name: "other"}}}
	require.ErrorContains(t, checkCatalogConflict(source, current, 1), "model ID 1 is both")
}

func TestMoveAwayAndBackIsACatalogConflict(t *testing.T) {
	tenants := catalog.NewList([]catalog.Tenant{{ID: 1, Name: "first"}}...)
	buildMoved := func(state catalog.OwnerState) *catalog.Catalog {
		return &catalog.Catalog{Tenants: tenants, Ownerships: catalog.Ownerships{
			{Tenant: 1, Owners: []catalog.Owner{{Sequence: 1, Shard: 1, State: state}, {Sequence: 2}}},
		}}
	}
	moved := buildMoved(catalog.OwnerSealed)
	require.ErrorContains(t, checkCatalogConflict(&catalog.Catalog{Tenants: tenants}, moved, 0), "different moves")
	require.NoError(t, checkCatalogConflict(moved, buildMoved(catalog.OwnerExpired), 0))
}
