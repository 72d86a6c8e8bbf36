package control

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxCatalogBytes limits the keys, tenants and models, which are never removed. Every gateway holds them in memory,
// and receives them at once when it starts.
const maxCatalogBytes = 60 << 20

// The approximate sizes in a snapshot, without strings and lists.
const (
	keyBytes          = 48
	tenantBytes       = 16
	modelBytes        = 32
	listedTenantBytes = 3
)

// checkCommandSize refuses a change that is too large for one entry, or that makes the catalog too large.
func checkCommandSize(current *catalog.Catalog, change *catalog.Change) error {
	size := len(current.EncodeChange(change))
	if size > maxCommandBytes && len(change.ListedModels) > 0 {
		if RemoveBoundaryPlans(current, change.Time) != current { // Each of those would repeat the contracts.
			return ErrDeferred
		}
		size -= countReweightedBytes(current, change)
	}
	if size > maxCommandBytes {
		return fmt.Errorf("the change encodes to %d bytes, above the limit of %d; split it", size, maxCommandBytes)
	}
	if !addsEntities(current, change) {
		return nil
	}
	if size := estimateCatalogBytes(current.Apply(change)); size > maxCatalogBytes {
		return fmt.Errorf("keys, tenants and models, revoked and deleted ones included, would take %d bytes, above the "+
			"limit of %d MiB; a key takes %d bytes and its label", size, maxCatalogBytes>>20, keyBytes)
	}
	return nil
}

// countReweightedBytes returns the size of the contracts that change logs only for their pools' new token weights. No
// operator can split those, and MaxContracts of them fit an entry.
func countReweightedBytes(current *catalog.Catalog, change *catalog.Change) (byteCount int) {
	plan := catalog.Plan{Contracts: current.Apply(change).ListContracts()}
	for before, after := range plan.Changes(&catalog.Plan{Contracts: current.ListContracts()}) {
		if before != nil && after != nil && before.Weights != after.Weights {
			byteCount += len(codec.Append(nil, after))
		}
	}
	return byteCount
}

// addsEntities ignores admin tokens, so that an operator can always replace one.
func addsEntities(current *catalog.Catalog, change *catalog.Change) bool {
	return slices.ContainsFunc(change.Keys,
		func(key catalog.Key) bool { return key.Tenant != 0 && current.GetKey(key.ID) == nil }) ||
		slices.ContainsFunc(change.Tenants,
			func(tenant catalog.Tenant) bool { return current.GetTenant(tenant.ID) == nil }) ||
		slices.ContainsFunc(change.Models, func(model catalog.Model) bool { return current.GetModel(model.ID) == nil }) ||
		slices.ContainsFunc(change.ListedModels, func(model catalog.ListedModel) bool {
			previous := current.GetListedModel(model.ID)
			return previous == nil || len(model.Tenants) > len(previous.Tenants)
		})
}

func estimateCatalogBytes(current *catalog.Catalog) (byteCount int) {
	for key := range current.Keys.All() {
		byteCount += keyBytes + len(key.Label)
	}
	for tenant := range current.Tenants.All() {
		byteCount += tenantBytes + len(tenant.Name)
	}
	for _, model := range current.Models {
		byteCount += modelBytes + len(model.Name)
	}
	for _, model := range current.ListedModels {
		byteCount += modelBytes + len(model.Name) + len(model.Pool) + len(model.BackendName) +
			listedTenantBytes*len(model.Tenants)
		for _, route := range model.Routes {
			byteCount += modelBytes + len(route.Model)
		}
	}
	return byteCount
}
