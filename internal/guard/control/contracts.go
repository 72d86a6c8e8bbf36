package control

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// MaxFloor limits one contract's floor, in either unit.
	MaxFloor = 100_000_000
	// DefaultBurstSeconds times a token floor is its default burst.
	DefaultBurstSeconds = 10
)

// ContractSpec is the desired state of one contract. It has either FloorRPS or FloorTokens.
type ContractSpec struct {
	Model                 string
	FloorRPS, FloorTokens uint32
	Deadline              time.Duration
	// Burst is in the unit of the floor. 0 selects the default, as for MaxRequestBytes and MaxConcurrency.
	Burst                    uint32
	MaxRequestBytes          uint32
	MaxRequestTokens         uint32
	FloorBytesPerSecond      uint32
	MaxConcurrency           uint32
	MinOutputTokensPerSecond uint32
	RejectsOverflow          bool
	StartsAt, EndsAt         protocol.Window
}

func (s *ContractSpec) check() error {
	switch {
	case s.FloorTokens == 0 && (s.FloorRPS == 0 || s.FloorRPS > MaxFloor || s.Deadline <= 0 || s.Burst > s.FloorRPS):
		return fmt.Errorf("floor_rps must be from 1 to %d, deadline_ms positive and burst at most floor_rps", MaxFloor)
	case s.FloorTokens != 0 && s.FloorRPS != 0:
		return errors.New("a contract has either floor_rps or floor_tokens_per_second")
	case s.FloorTokens > MaxFloor || s.Deadline <= 0 || s.Burst != 0 && s.Burst < s.FloorTokens:
		return fmt.Errorf(
			"floor_tokens_per_second must be from 1 to %d, deadline_ms positive and burst at least that floor", MaxFloor)
	case s.StartsAt < 0 || s.EndsAt != 0 && s.EndsAt <= s.StartsAt:
		return errors.New("starts_at must be after 1970, and ends_at after starts_at")
	}
	return nil
}

// buildContract returns the contract without its reservation, weights or default concurrency.
func (s *ContractSpec) buildContract(tenant protocol.TenantID, model protocol.ModelID) catalog.Contract {
	contract := catalog.Contract{
		Tenant: tenant, Model: model, FloorRPS: s.FloorRPS, FloorTokens: s.FloorTokens, Deadline: s.Deadline,
		MaxRequestBytes:  cmp.Or(s.MaxRequestBytes, catalog.DefaultMaxRequestBytes),
		MaxRequestTokens: s.MaxRequestTokens, FloorBytesPerSecond: s.FloorBytesPerSecond,
		MaxConcurrency: s.MaxConcurrency, MinOutputTokensPerSecond: s.MinOutputTokensPerSecond,
		RejectsOverflow: s.RejectsOverflow, StartsAt: s.StartsAt, EndsAt: s.EndsAt,
	}
	if !contract.IsTokenFloor() {
		contract.Burst = cmp.Or(s.Burst, catalog.GetDefaultBurst(s.FloorRPS))
		return contract
	}
	contract.BurstTokens = cmp.Or(s.Burst, DefaultBurstSeconds*s.FloorTokens)
	return contract
}

// setDefaultConcurrency gives each token floor of listed without a max_concurrency the slots that the scheduler would
// protect for it among all, in its tightest period from the window from on. The result is stored, so that its limits
// change only with an apply. Without live capacity, it keeps the old one.
func setDefaultConcurrency(
	current *catalog.Catalog,
	existing *catalog.Plan,
	all, listed []catalog.Contract,
	from protocol.Window,
) (isChanged bool) {
	needsDefault := func(contract catalog.Contract) bool { return contract.IsTokenFloor() && contract.MaxConcurrency == 0 }
	if !slices.ContainsFunc(listed, needsDefault) {
		return false
	}
	defaults, models := catalog.Plan{}, map[protocol.ModelID]bool{}
	for _, contract := range listed {
		if !needsDefault(contract) {
			continue
		}
		if current.GetModel(contract.Model).LiveCapacityTokens == 0 {
			contract.MaxConcurrency = max(
				cmp.Or(existing.FindContract(contract.Tenant, contract.Model), &contract).MaxConcurrency, 1)
		} else {
			contract.MaxConcurrency, models[contract.Model] = math.MaxUint32, true
		}
		defaults.Contracts = append(defaults.Contracts, contract)
	}
	for id, contracts := range catalog.GroupByModel((&catalog.Plan{Contracts: all}).SelectModels(models).Contracts) {
		lowerToProtectedSlots(&defaults, current.GetModel(id), newPeriodRange(nil, contracts, from))
	}
	for index, contract := range listed {
		if needsDefault(contract) {
			listed[index].MaxConcurrency = defaults.FindContract(contract.Tenant, contract.Model).MaxConcurrency
		}
	}
	return true
}

// lowerToProtectedSlots lowers the MaxConcurrency of each of defaults to its protected slots in each of the periods.
func lowerToProtectedSlots(defaults *catalog.Plan, model *catalog.Model, periods periodRange) {
	lower := func(contracts []catalog.Contract, budget catalog.SlotBudget) {
		for index := range contracts {
			contract := &contracts[index]
			if found := defaults.FindContract(contract.Tenant, contract.Model); found != nil {
				found.MaxConcurrency = min(found.MaxConcurrency,
					uint32(max(budget.GetReserve(contract), math.Ceil(budget.GetShare(contract)), 1)))
			}
		}
	}
	if periods.walk(new(int), func(r periodRange) (isDone bool, err error) {
		budget := catalog.NewSlotBudget(model, r.after)
		if isDone = len(r.starts) == 1 || budget.HasFullMargins(); isDone {
			lower(r.after, budget)
		}
		return isDone, nil
	}) != nil { // With too many periods, all contracts count as simultaneous.
		lower(periods.after, catalog.NewSlotBudget(model, periods.after))
	}
}

// buildContracts returns the contracts of specs in order, without reservations, weights or default concurrencies.
func buildContracts(current *catalog.Catalog, change *catalog.Change, specs []TenantSpec, ids []protocol.TenantID,
) ([]catalog.Contract, error) {
	var contracts []catalog.Contract
	for index, tenant := range specs {
		for position, spec := range tenant.Contracts {
			isSameModel := func(other ContractSpec) bool { return other.Model == spec.Model }
			if spec.Model == "" || len(spec.Model) > protocol.MaxNameBytes ||
				slices.ContainsFunc(tenant.Contracts[:position], isSameModel) {
				return nil, fmt.Errorf("tenant %q: model %q is empty, longer than %d bytes or listed twice",
					tenant.Name, spec.Model, protocol.MaxNameBytes)
			}
			if err := spec.check(); err != nil {
				return nil, fmt.Errorf("tenant %q, model %q: %w", tenant.Name, spec.Model, err)
			}
			contracts = append(contracts, spec.buildContract(ids[index], ensureModel(current, change, spec.Model)))
		}
	}
	slices.SortFunc(contracts, catalog.CompareContracts)
	return contracts, nil
}

// mergeContracts returns the plan that begins at from and the contracts that start later, with listed in place of
// those of current or, with prune, of all. It copies the latest plan at most a few times, and shares an unchanged one.
func mergeContracts(current *catalog.Catalog, listed []catalog.Contract, from protocol.Window, prune bool) (
	plan catalog.Plan, future []catalog.Contract,
) {
	latest := current.Plans.GetLatest()
	existing := catalog.Plan{Contracts: current.ListContracts()}
	if !prune {
		listed = appendReweighted(current, listed)
	}
	for index := range listed {
		if contract := &listed[index]; contract.IsTokenFloor() {
			contract.Weights = current.GetTokenWeights(current.GetModel(contract.Model).Name)
		}
		copyReservation(&listed[index], latest)
	}
	merge := func() catalog.Plan {
		if prune {
			return catalog.Plan{Contracts: listed}
		} else if len(current.FutureContracts) > 0 {
			return existing.WithContracts(listed)
		}
		return latest.WithContracts(listed)
	}
	if plan = merge(); setDefaultConcurrency(current, &existing, plan.Contracts, listed, from) {
		plan = merge()
	}
	isOutOfForce := func(contract catalog.Contract) bool { return !contract.IsInForce(from) }
	if len(current.FutureContracts) > 0 || plan.GetSums().FirstEnd <= from || slices.ContainsFunc(listed, isOutOfForce) {
		return buildPlan(latest, plan.Contracts, from)
	}
	plan.From = from
	return plan, nil
}

// appendReweighted adds to listed, in order, the other token floors of current that lack their pool's weights.
func appendReweighted(current *catalog.Catalog, listed []catalog.Contract) []catalog.Contract {
	if len(current.FutureContracts) == 0 && !current.Plans.GetLatest().GetSums().HasTokenFloor {
		return listed
	}
	weights := map[protocol.ModelID]catalog.TokenWeights{}
	for _, model := range current.Models {
		weights[model.ID] = current.GetTokenWeights(model.Name)
	}
	var outdated catalog.Plan
	for _, contract := range current.ListContracts() {
		if contract.IsTokenFloor() && contract.Weights != weights[contract.Model] {
			outdated.Contracts = append(outdated.Contracts, contract)
		}
	}
	return outdated.WithContracts(listed).Contracts
}

// copyReservation gives contract its reservation in previous, or none.
func copyReservation(contract *catalog.Contract, previous *catalog.Plan) {
	contract.SetReservedRate(0)
	if before := previous.FindContract(contract.Tenant, contract.Model); before != nil {
		contract.SetReservedRate(uint32(before.GetReservation().Get(contract)))
	}
}

// SelectChangedModels returns both catalogs with only the latest and future contracts of the models in which those
// differ. A check of each model's contracts then costs as much as the changed models have.
func SelectChangedModels(before, after *catalog.Catalog) (selectedBefore, selectedAfter *catalog.Catalog) {
	models := after.Plans.GetLatest().ListChangedModels(before.Plans.GetLatest())
	future := catalog.Plan{Contracts: after.FutureContracts}
	maps.Copy(models, future.ListChangedModels(&catalog.Plan{Contracts: before.FutureContracts}))
	selectModels := func(selected catalog.Catalog) *catalog.Catalog {
		selected.Plans = catalog.Plans{*selected.Plans.GetLatest().SelectModels(models)}
		selected.FutureContracts = (&catalog.Plan{Contracts: selected.FutureContracts}).SelectModels(models).Contracts
		return &selected
	}
	return selectModels(*before), selectModels(*after)
}

// buildPlan divides contracts into the plan that begins at from, in which each has its reservation in previous, and
// those that start later. It drops those that have ended.
func buildPlan(previous *catalog.Plan, contracts []catalog.Contract, from protocol.Window) (
	plan catalog.Plan, future []catalog.Contract,
) {
	plan.From = from
	for _, contract := range contracts {
		if copyReservation(&contract, previous); contract.IsInForce(from) {
			plan.Contracts = append(plan.Contracts, contract)
		} else if contract.StartsAt > from {
			contract.SetReservedRate(0)
			future = append(future, contract)
		}
	}
	return plan, future
}

// checkCapacity refuses to raise a model's floors beyond its live capacity, in the window from or at any later start.
func checkCapacity(next *catalog.Catalog, before, after []catalog.Contract, from protocol.Window) error {
	return CheckFloorSums(before, after, from, classifyByModel, func(id protocol.ModelID, sums FloorSums) error {
		if model := next.GetModel(id); sums.After.Exceeds(sums.Before) && !sums.After.Fits(model.GetCapacity()) {
			return describeOvercommit(next, model, sums.After)
		}
		return nil
	})
}

func describeOvercommit(current *catalog.Catalog, model *catalog.Model, sum catalog.Rates) error {
	prefix := fmt.Sprintf("floors of model %q would sum to %v, above its live capacity of", model.Name, sum)
	switch {
	case model.LiveWorkers == 0:
		return fmt.Errorf("%s 0 from 0 workers; the models with live workers are %q", prefix, listServedModels(current))
	case sum.Tokens == 0:
		return fmt.Errorf("%s %d from %d workers", prefix, model.LiveCapacityRPS, model.LiveWorkers)
	case model.LiveCapacityTokens == 0:
		return fmt.Errorf("%s 0 tokens/s: start its workers with --capacity-tokens-per-second", prefix)
	}
	return fmt.Errorf("%s either %d requests/s or %d tokens/s from %d workers",
		prefix, model.LiveCapacityRPS, model.LiveCapacityTokens, model.LiveWorkers)
}

func listServedModels(current *catalog.Catalog) (names []string) {
	for _, model := range current.Models {
		if model.LiveWorkers > 0 {
			names = append(names, model.Name)
		}
	}
	return names
}
