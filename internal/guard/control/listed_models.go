package control

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MaxListedModels limits the undeleted listed models of a cluster.
const MaxListedModels = 10_000

// ModelSpec is the desired state of one listed model. TenantNames replaces its Tenants, and its ID is ignored.
type ModelSpec struct {
	catalog.ListedModel
	TenantNames []string
}

// ApplyModels creates or updates the listed models. With prune it deletes those that specs omits. It includes
// applyTenants, whose contracts need the new token weights, and whose new tenants an access list may name.
func ApplyModels(specs []ModelSpec, prune bool, applyTenants Command) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if err := putModels(current, change, specs, prune); err != nil {
			return err
		}
		if err := applyTenants(current, change); err != nil {
			return err
		}
		if len(current.ListedModels)+len(specs) == 0 {
			return nil
		}
		withTenants := current.Apply(&catalog.Change{Tenants: change.Tenants})
		for index, spec := range specs {
			ids, err := findTenantIDs(withTenants, spec.TenantNames)
			if err != nil {
				return fmt.Errorf("model %q: %w", spec.Name, err)
			}
			change.ListedModels[index].Tenants = ids
		}
		change.ListedModels = slices.DeleteFunc(change.ListedModels, func(model catalog.ListedModel) bool {
			return reflect.DeepEqual(current.GetListedModel(model.ID), &model)
		})
		next := current.Apply(change)
		if len(change.ListedModels) > 0 {
			if err := checkReferences(current, next); err != nil {
				return err
			}
		}
		return CheckContractAccess(current, next)
	}
}

// putModels sets change.ListedModels to one element for each spec, without its tenants, and then the deleted models.
func putModels(current *catalog.Catalog, change *catalog.Change, specs []ModelSpec, prune bool) error {
	nextID := getNextModelID(current, change)
	// isKept has the names in specs, and whether each keeps its ID.
	isKept := make(map[string]bool, len(specs))
	for _, spec := range specs {
		model := spec.ListedModel
		if _, isDuplicate := isKept[model.Name]; isDuplicate {
			return fmt.Errorf("model %q is listed twice", model.Name)
		}
		existing := current.FindListedModel(model.Name)
		isKept[model.Name] = existing != nil && existing.Pool == model.Pool && existing.BackendName == model.BackendName
		if isKept[model.Name] {
			model.ID = existing.ID
		} else {
			model.ID = nextID
			nextID++
		}
		change.ListedModels = append(change.ListedModels, model)
	}
	modelCount := len(specs)
	for _, model := range current.ListedModels {
		switch keepsID, isListed := isKept[model.Name]; {
		case model.Deleted || keepsID:
		case isListed || prune:
			model.Deleted, model.Tenants, model.Routes = true, nil, nil
			change.ListedModels = append(change.ListedModels, model)
		default:
			modelCount++
		}
	}
	if modelCount > MaxListedModels {
		return fmt.Errorf("%d listed models exceed the limit of %d", modelCount, MaxListedModels)
	}
	return nil
}

// findTenantIDs returns the IDs in ascending order.
func findTenantIDs(current *catalog.Catalog, names []string) (ids []protocol.TenantID, err error) {
	for _, name := range names {
		tenant := findActiveTenant(current, name)
		if tenant == nil {
			return nil, fmt.Errorf("tenant %q does not exist", name)
		}
		ids = append(ids, tenant.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// listReferences returns the names of an adapter's pool or an alias's targets.
func listReferences(model *catalog.ListedModel) (names []string) {
	if model.IsAdapter() && !model.Deleted {
		return []string{model.Pool}
	}
	for _, route := range model.Routes {
		names = append(names, route.Model)
	}
	return names
}

// checkReferences refuses an invalid reference, unless its model is unchanged and had the same error before.
func checkReferences(before, after *catalog.Catalog) error {
	for index := range after.ListedModels {
		model := &after.ListedModels[index]
		for _, name := range listReferences(model) {
			err := checkReference(after, model, name)
			if err == nil {
				continue
			}
			stored := before.GetListedModel(model.ID)
			if !reflect.DeepEqual(stored, model) || fmt.Sprint(checkReference(before, stored, name)) != err.Error() {
				return err
			}
		}
	}
	return nil
}

// newAccessCheck returns a function that fails for a contract whose tenant may request no model of its pool.
func newAccessCheck(current *catalog.Catalog) func(*catalog.Contract) error {
	// namesByPool has the adapters and aliases that lead to each pool.
	namesByPool := map[protocol.ModelID][]*catalog.ListedModel{}
	for index := range current.ListedModels {
		model := &current.ListedModels[index]
		for _, name := range listReferences(model) {
			if model.IsAdapter() {
				name = model.Name
			}
			pool := current.FindRouteTarget(name).Pool
			namesByPool[pool] = append(namesByPool[pool], model)
		}
	}
	return func(contract *catalog.Contract) error {
		pool := current.GetModel(contract.Model)
		allowsTenant := func(model *catalog.ListedModel) bool { return model.Allows(contract.Tenant) }
		if current.ResolveModel(contract.Tenant, pool.Name, nil).Pool == pool.ID ||
			slices.ContainsFunc(namesByPool[pool.ID], allowsTenant) {
			return nil
		}
		return fmt.Errorf("tenant %q has a contract for pool %q, but may request no model of that pool",
			current.GetTenant(contract.Tenant).Name, pool.Name)
	}
}

// CheckContractAccess refuses a contract, present or future, that its tenant cannot use, unless that was so before.
func CheckContractAccess(before, after *catalog.Catalog) error {
	checkBefore, checkAfter := newAccessCheck(before), newAccessCheck(after)
	previous, contracts := catalog.Plan{Contracts: before.ListContracts()}, after.ListContracts()
	for index := range contracts {
		contract := &contracts[index]
		if err := checkAfter(contract); err != nil &&
			(previous.FindContract(contract.Tenant, contract.Model) == nil || checkBefore(contract) == nil) {
			return err
		}
	}
	return nil
}

// checkReference checks that an adapter's pool or an alias's target is valid, and that model opens it to no other
// tenant. A target with an empty access list belongs to no tenant, and exists only for such references.
func checkReference(current *catalog.Catalog, model *catalog.ListedModel, name string) error {
	target := current.FindListedModel(name)
	if target == nil || target == model {
		return nil
	}
	namesPool := slices.ContainsFunc(target.Routes, func(route catalog.Route) bool { return route.Model == name })
	switch {
	case target.IsAlias() && (model.IsAlias() || !namesPool):
		return fmt.Errorf("model %q refers to %q, which is an alias", model.Name, name)
	case target.IsAdapter() && model.IsAdapter():
		return fmt.Errorf("model %q has the pool %q, which is an adapter on pool %q", model.Name, name, target.Pool)
	}
	for _, private := range []*catalog.ListedModel{target, current.FindAdapterPool(target)} {
		isDenied := func(tenant protocol.TenantID) bool {
			return !private.Allows(tenant) && !current.GetTenant(tenant).Deleted
		}
		if private != nil && len(private.Tenants) > 0 && (!model.IsPrivate || slices.ContainsFunc(model.Tenants, isDenied)) {
			return fmt.Errorf("model %q would open the private model %q to other tenants; list only tenants of the latter",
				model.Name, private.Name)
		}
	}
	return nil
}
