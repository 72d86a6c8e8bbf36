package catalog

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// ModelTarget is what serves a request. Pool is 0 if nothing does, and Adapter is 0 for the pool's own model.
type ModelTarget struct{ Pool, Adapter protocol.ModelID }

// IsAlias reports whether the model has routes instead of a pool.
func (m *ListedModel) IsAlias() bool { return m.Pool == "" }

// IsAdapter reports whether the model is billed apart from its pool.
func (m *ListedModel) IsAdapter() bool { return m.BackendName != "" }

// Allows reports whether tenant may request the model by its name.
func (m *ListedModel) Allows(tenant protocol.TenantID) bool {
	_, isListed := slices.BinarySearch(m.Tenants, tenant)
	return isListed || !m.IsPrivate
}

// ResolveModel returns what serves a tenant's request for name. The result is zero alike for a name that is absent and
// for one that the tenant may not use. The request ID selects among the routes of an alias whose pools exist.
func (c *Catalog) ResolveModel(tenant protocol.TenantID, name string, requestID []byte) ModelTarget {
	listed := c.FindListedModel(name)
	switch {
	case listed != nil && !listed.Allows(tenant):
		return ModelTarget{}
	case listed == nil || !listed.IsAlias():
		return c.newTarget(name, listed)
	}
	var selected ModelTarget
	var weightSum uint64
	for index, route := range listed.Routes { // This is reservoir sampling.
		routed := c.FindListedModel(route.Model)
		if pool := c.FindAdapterPool(routed); pool != nil && len(pool.Tenants) > 0 && !pool.Allows(tenant) {
			continue // 0.4.0 accepted such an alias.
		}
		if target := c.newTarget(route.Model, routed); target.Pool != 0 && route.Weight > 0 {
			weightSum += uint64(route.Weight)
			if xxh3.HashSeed(requestID, uint64(index))%weightSum < uint64(route.Weight) {
				selected = target
			}
		}
	}
	return selected
}

// FindAdapterPool returns the entry of an adapter's pool. It is nil if there is none, or if model is nil or no adapter.
func (c *Catalog) FindAdapterPool(model *ListedModel) *ListedModel {
	if model == nil || !model.IsAdapter() {
		return nil
	}
	return c.FindListedModel(model.Pool)
}

// FindRouteTarget returns the adapter or else the pool with that name, whoever may use it.
func (c *Catalog) FindRouteTarget(name string) ModelTarget {
	return c.newTarget(name, c.FindListedModel(name))
}

// newTarget takes the entry of name, or nil.
func (c *Catalog) newTarget(name string, listed *ListedModel) ModelTarget {
	if listed != nil && listed.IsAdapter() {
		if pool := c.modelsByName[listed.Pool]; pool != 0 {
			return ModelTarget{Pool: pool, Adapter: listed.ID}
		}
		return ModelTarget{}
	}
	return ModelTarget{Pool: c.modelsByName[name]}
}

// ListModelNames returns the names that ResolveModel accepts for tenant: those of pools, and then the others.
func (c *Catalog) ListModelNames(tenant protocol.TenantID) (names []string) {
	for index := range c.Models {
		if pool := &c.Models[index]; !pool.IsPlaceholder() {
			names = append(names, pool.Name)
		}
	}
	for index := range c.ListedModels {
		if listed := &c.ListedModels[index]; !listed.Deleted && listed.Allows(tenant) && c.FindModel(listed.Name) == nil {
			names = append(names, listed.Name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return c.ResolveModel(tenant, name, nil).Pool == 0 })
}

// ListPrivateModelNames returns, for each tenant, the names that ResolveModel accepts for it but not for all.
func (c *Catalog) ListPrivateModelNames() map[protocol.TenantID][]string {
	names := map[protocol.TenantID][]string{}
	for index := range c.ListedModels {
		model := &c.ListedModels[index]
		if model.Deleted || c.ResolveModel(0, model.Name, nil).Pool != 0 {
			continue
		}
		tenants := model.Tenants
		for _, route := range model.Routes { // A public alias of 0.4.0 can lead to a private pool.
			if pool := c.FindAdapterPool(c.FindListedModel(route.Model)); pool != nil && !model.IsPrivate {
				tenants = slices.Compact(slices.Sorted(slices.Values(slices.Concat(tenants, pool.Tenants))))
			}
		}
		for _, tenant := range tenants {
			if c.ResolveModel(tenant, model.Name, nil).Pool != 0 {
				names[tenant] = append(names[tenant], model.Name)
			}
		}
	}
	return names
}

// GetModelName returns the name of a pool or of a listed model, deleted or not. It is empty for an unknown id.
func (c *Catalog) GetModelName(id protocol.ModelID) string {
	if pool := c.GetModel(id); pool != nil {
		return pool.Name
	} else if listed := c.GetListedModel(id); listed != nil {
		return listed.Name
	}
	return ""
}

// ListBilledModelIDs returns the IDs of the pools, and then those of the adapters, deleted or not.
func (c *Catalog) ListBilledModelIDs() (ids []protocol.ModelID) {
	for index := range c.Models {
		ids = append(ids, c.Models[index].ID)
	}
	for index := range c.ListedModels {
		if listed := &c.ListedModels[index]; listed.IsAdapter() {
			ids = append(ids, listed.ID)
		}
	}
	return ids
}
