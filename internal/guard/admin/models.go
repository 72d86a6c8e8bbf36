package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// applyModels returns applyTenants together with the request's models. A request without that list prunes none.
func applyModels(body ApplyRequest, applyTenants control.Command) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		specs := make([]control.ModelSpec, len(body.Models))
		for index, model := range body.Models {
			if err := model.Check(); err != nil {
				return err
			}
			specs[index] = newModelSpec(&model)
		}
		return control.ApplyModels(
			specs,
			body.Prune && body.Models != nil,
			func(_ *catalog.Catalog, _ *catalog.Change) error {
				if err := checkContractPools(body, current.Apply(&catalog.Change{ListedModels: change.ListedModels})); err != nil {
					return err
				}
				return applyTenants(current, change)
			},
		)(
			current,
			change,
		)
	}
}

// newModelSpec takes a valid model.
func newModelSpec(model *config.Model) control.ModelSpec {
	weights, _ := model.TokenWeights.Scale()
	listed := catalog.ListedModel{Name: model.Name, TokenWeights: weights, IsPrivate: model.Tenants != nil}
	if model.Routes == nil {
		listed.Pool = cmp.Or(model.Pool, model.Name)
	}
	if model.IsAdapter() {
		listed.BackendName = cmp.Or(model.BackendName, model.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(model.Routes)) {
		listed.Routes = append(listed.Routes, catalog.Route{Model: name, Weight: model.Routes[name]})
	}
	return control.ModelSpec{ListedModel: listed, TenantNames: model.Tenants}
}

// checkContractPools refuses a contract for an adapter or an alias, which would pass for a pool without workers.
func checkContractPools(body ApplyRequest, current *catalog.Catalog) error {
	for _, tenant := range body.Tenants {
		for _, contract := range tenant.Contracts {
			listed := current.FindListedModel(contract.Model)
			if listed != nil && listed.Pool != listed.Name && current.FindModel(listed.Name) == nil {
				return fmt.Errorf("tenant %q: a contract names a pool, but %q is an adapter or an alias; "+
					"its requests use the contract for the pool that serves them", tenant.Name, listed.Name)
			}
		}
	}
	return nil
}

// listModelWarnings reports references to pools that never had a worker, and private pools that became public.
func listModelWarnings(before, after *catalog.Catalog) (warnings []string) {
	for _, model := range after.ListedModels {
		names := []string{model.Name}
		if model.IsAlias() {
			names = nil
		}
		for _, route := range model.Routes {
			names = append(names, route.Model)
		}
		for _, name := range names {
			if !model.Deleted && after.FindRouteTarget(name).Pool == 0 {
				warnings = append(warnings, fmt.Sprintf("model %q: no worker has registered for %q", model.Name,
					cmp.Or(model.Pool, name)))
			}
		}
	}
	for _, model := range before.ListedModels {
		if model.IsPrivate && !model.Deleted && after.ResolveModel(0, model.Name, nil).Pool != 0 {
			warnings = append(warnings, fmt.Sprintf("model %q was private, and every tenant can now use it", model.Name))
		}
	}
	return warnings
}

// listModelFields returns nil unless name is listed. A field that does not apply has a nil value.
func listModelFields(current *catalog.Catalog, name string) []field {
	model := current.FindListedModel(name)
	if model == nil {
		return nil
	}
	var pool, backendName, routes, weights any
	if model.IsAdapter() {
		pool, backendName = model.Pool, model.BackendName
	}
	var routeTexts, tenantNames []string
	for _, route := range model.Routes {
		routeTexts = append(routeTexts, fmt.Sprintf("%s: %d", route.Model, route.Weight))
	}
	if model.IsAlias() {
		routes = "{" + strings.Join(routeTexts, ", ") + "}"
	}
	if model.Pool == name || model.TokenWeights != catalog.DefaultTokenWeights {
		weights = formatTokenWeights(model.TokenWeights)
	}
	tenants := "all"
	for _, id := range model.Tenants {
		if tenant := current.GetTenant(id); tenant.Deleted { // A new tenant of its name has no access.
			tenantNames = append(tenantNames, tenant.Name+" (deleted)")
		} else {
			tenantNames = append(tenantNames, tenant.Name)
		}
	}
	if model.IsPrivate {
		tenants = "[" + strings.Join(tenantNames, ", ") + "]"
	}
	return []field{
		{"pool", pool}, {"backend_name", backendName}, {"routes", routes}, {"tenants", tenants}, {"token_weights", weights},
	}
}

func formatTokenWeights(weights catalog.TokenWeights) string {
	const scale = catalog.TokenWeightScale
	return fmt.Sprintf("{input: %v, cached_input: %v, output: %v}",
		float64(weights.Input)/scale, float64(weights.CachedInput)/scale, float64(weights.Output)/scale)
}

// appendModelChanges compares the listed models by name.
func appendModelChanges(changes []Change, before, after *catalog.Catalog) []Change {
	isCompared := map[string]bool{}
	for _, model := range after.ListedModels {
		if !isCompared[model.Name] {
			isCompared[model.Name] = true
			changes = appendChange(changes, Change{Kind: "model", Model: model.Name},
				listModelFields(before, model.Name), listModelFields(after, model.Name))
		}
	}
	return changes
}
