package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const applyPath = "/v1/apply"

// routeApply treats a dry run as a read, which needs no fencing token and accepts a read-only admin token.
func (s *server) routeApply(ctx context.Context, r *request) (any, error) {
	var body ApplyRequest
	switch err := r.decodeBody(&body); {
	case err != nil:
		return nil, err
	case body.DryRun:
		return s.routeToControlLeader(s.applyTenants)(ctx, r)
	case r.isReadOnly:
		return nil, errReadOnlyToken
	default:
		return s.routeChange(s.applyTenants)(ctx, r)
	}
}

func (s *server) applyTenants(ctx context.Context, r *request) (any, error) {
	var body ApplyRequest
	if err := r.decodeBody(&body); err != nil {
		return nil, err
	}
	gateways := s.node.ListGateways()
	command, err := buildApplyCommand(body, gateways)
	if err != nil {
		return nil, err
	}
	command = control.PrecedeBoundaryPlans(enforceSurvival(enforceDecisionCapacity(command, s.node.GetDecisionCapacity)))
	var before, after *catalog.Catalog
	if body.DryRun {
		before = s.node.GetCatalog()
		after, err = control.Preview(before, s.node.Now(), command)
	} else {
		before, after, err = s.commitFencedCommand(ctx, r, fenceSingleCommand(r.fencingToken, command))
	}
	if err != nil {
		return nil, err
	}
	result := s.buildApplyResult(ctx, r, body, before, after)
	for _, zone := range result.Zones {
		if zone.GetVerdict() == VerdictNo {
			result.Warnings = append(result.Warnings, zone.Reasons...)
		}
	}
	return result, nil
}

func (s *server) buildApplyResult(
	ctx context.Context,
	r *request,
	body ApplyRequest,
	before, after *catalog.Catalog,
) ApplyResult {
	before, after = control.RemoveBoundaryPlans(before, after.Time), control.RemoveBoundaryPlans(after, after.Time)
	warnings := append(listWarnings(body, after), listModelWarnings(before, after)...)
	return ApplyResult{Changes: listChanges(before, after), Warnings: warnings,
		EffectiveWindow: int64(findEffectiveWindow(before, after)), Time: after.Time.UTC(),
		ZoneReport: s.reportZones(ctx, r, after)}
}

// findEffectiveWindow returns the first coming window whose contracts have other terms than before or, without one,
// that of the latest plan.
func findEffectiveWindow(before, after *catalog.Catalog) protocol.Window {
	for _, plan := range after.Plans[after.Plans.FindIndex(after.Time.Window())+1:] {
		for earlier, later := range plan.Changes(before.Plans.FindPlan(plan.From)) {
			if !slices.Equal(listContractFields(earlier), listContractFields(later)) {
				return plan.From
			}
		}
	}
	return after.Plans.GetLatest().From
}

func buildApplyCommand(body ApplyRequest, gateways []guard.GatewayContact) (control.Command, error) {
	if body.Prune && body.Tenants == nil {
		return nil, errors.New(`prune needs a "tenants" list; write "tenants: []" to delete every tenant`)
	}
	survival, err := catalog.ParseSurvival(body.Settings.Survive)
	if err != nil {
		return nil, err
	}
	specs := make([]control.TenantSpec, len(body.Tenants))
	for index, tenant := range body.Tenants {
		if err := config.CheckName(tenant.Name); err != nil {
			return nil, fmt.Errorf("tenant name %w", err)
		}
		specs[index] = control.TenantSpec{
			Name:                  tenant.Name,
			Weight:                tenant.Weight,
			RequireIdempotencyKey: tenant.RequireIdempotencyKey,
			OpaqueIdempotencyKeys: tenant.OpaqueIdempotencyKeys,
			Suspended:             tenant.Suspended,
			Limits:                catalog.Limits(tenant.Limits),
		}
		for _, contract := range tenant.Contracts {
			spec, err := convertContract(&contract)
			if err != nil {
				return nil, fmt.Errorf("tenant %q, model %q: %w", tenant.Name, contract.Model, err)
			}
			specs[index].Contracts = append(specs[index].Contracts, spec)
		}
	}
	return control.PrecedeBoundaryPlans(func(current *catalog.Catalog, change *catalog.Change) error {
		settings := catalog.Settings{
			RequestTimeout:     cmp.Or(body.Settings.RequestTimeout, current.Settings.RequestTimeout),
			QueueTimeout:       cmp.Or(body.Settings.QueueTimeout, current.Settings.QueueTimeout),
			RequestIDRetention: cmp.Or(body.Settings.RequestIDRetention, current.Settings.RequestIDRetention),
		}
		if settings != current.Settings {
			if err := control.SetSettings(settings)(current, change); err != nil {
				return err
			}
		}
		change.Survival = survival
		if err := current.ReplaceResultStore(body.Settings.ResultStore, change); err != nil {
			return err
		}
		if err := applyModels(body, control.ApplyTenants(specs, body.Prune))(current, change); err != nil {
			return err
		}
		after := current.Apply(change)
		if err := checkContractLimits(current, after); err != nil {
			return err
		}
		if err := checkTenantLimits(after); err != nil {
			return err
		}
		changedBefore, changedAfter := control.SelectChangedModels(current, after)
		if err := checkBursts(changedBefore, changedAfter); err != nil {
			return err
		}
		if err := checkConcurrency(changedBefore, changedAfter); err != nil {
			return err
		}
		return checkGatewayMemory(current, after, gateways)
	}), nil
}

// listWarnings reports thin headroom, and what exists in the cluster although the request omits it.
func listWarnings(body ApplyRequest, after *catalog.Catalog) []string {
	warnings, contracts := []string{}, after.ListContracts()
	sums := after.Plans.GetLatest().GetSums()
	for _, model := range after.Models {
		floorSum := model.EstimateRPS(cmp.Or(sums.Models[model.ID], new(catalog.ModelSums)).Floor)
		if required := control.DeadlineHeadroom * float64(floorSum); float64(model.LiveCapacityRPS) < required {
			warnings = append(
				warnings,
				fmt.Sprintf(
					"model %q has %d requests/s of live capacity for floors of %d; deadlines (P7) need %.2f times the floors, or %v",
					model.Name,
					model.LiveCapacityRPS,
					floorSum,
					control.DeadlineHeadroom,
					required,
				),
			)
		}
	}
	omittedTenants, omittedContracts := countTenants(after)-len(body.Tenants), len(contracts)
	for _, tenant := range body.Tenants {
		for _, contract := range tenant.Contracts {
			if hasEnded(&contract, after) {
				warnings = append(warnings, fmt.Sprintf("contract %q has ended", tenant.Name+"/"+contract.Model))
			} else {
				omittedContracts--
			}
		}
	}
	if body.Tenants != nil && omittedTenants+omittedContracts > 0 {
		warnings = append(
			warnings,
			fmt.Sprintf(
				"the cluster keeps what the file omits (tenants: %d, contracts: %d); --prune deletes it",
				omittedTenants,
				omittedContracts,
			),
		)
	}
	return warnings
}

func countTenants(current *catalog.Catalog) (count int) {
	for tenant := range current.Tenants.All() {
		if !tenant.Deleted {
			count++
		}
	}
	return count
}

func listTenantNames(current *catalog.Catalog) []string {
	names := []string{}
	for tenant := range current.Tenants.All() {
		if !tenant.Deleted {
			names = append(names, tenant.Name)
		}
	}
	return names
}

// field is a named value of an object, as the tenants file spells it.
type field struct {
	name  string
	value any
}

func listSettingsFields(current *catalog.Catalog) []field {
	settings := current.Settings
	return []field{
		{"request_timeout", settings.RequestTimeout.String()},
		{"queue_timeout", settings.QueueTimeout.String()},
		{"request_id_retention", settings.RequestIDRetention.String()},
		{"result_store", current.GetResultStore()},
		{"survive", current.Survival.String()},
	}
}

func listTenantFields(tenant *catalog.Tenant) []field {
	if tenant == nil || tenant.Deleted {
		return nil
	}
	return append([]field{
		{"weight", tenant.Weight},
		{"require_idempotency_key", tenant.RequireIdempotencyKey},
		{"opaque_idempotency_keys", tenant.OpaqueIdempotencyKeys},
	}, listLimitFields(tenant)...)
}

// listChanges compares settings, tenants and the newest contracts. Each tenant precedes its contracts.
func listChanges(before, after *catalog.Catalog) []Change {
	changes := appendChange(
		[]Change{},
		Change{Kind: "settings"},
		listSettingsFields(before),
		listSettingsFields(after),
	)
	changes = appendModelChanges(changes, before, after)
	byTenant := map[protocol.TenantID][]Change{}
	for previous, tenant := range after.Tenants.Changes(before.Tenants) {
		byTenant[tenant.ID] = appendChange(nil, Change{Kind: "tenant", Tenant: tenant.Name},
			listTenantFields(previous), listTenantFields(tenant))
	}
	oldPlan, newPlan := catalog.Plan{Contracts: before.ListContracts()}, catalog.Plan{Contracts: after.ListContracts()}
	for previous, next := range newPlan.Changes(&oldPlan) {
		contract := cmp.Or(next, previous)
		byTenant[contract.Tenant] = appendChange(byTenant[contract.Tenant],
			Change{Kind: "contract", Tenant: after.GetTenant(contract.Tenant).Name, Model: after.GetModel(contract.Model).Name},
			listContractFields(previous), listContractFields(next))
	}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		changes = append(changes, byTenant[tenant]...)
	}
	return changes
}

// appendChange appends change if the fields differ. A nil list means that the object does not exist.
func appendChange(changes []Change, change Change, before, after []field) []Change {
	if slices.Equal(before, after) {
		return changes
	}
	change.Action = "update"
	if before == nil {
		change.Action, before = "create", make([]field, len(after))
	} else if after == nil {
		change.Action, after = "delete", make([]field, len(before))
	}
	for index := range before {
		if before[index].value != after[index].value {
			change.Fields = append(
				change.Fields,
				FieldChange{cmp.Or(before[index].name, after[index].name), before[index].value, after[index].value},
			)
		}
	}
	return append(changes, change)
}
