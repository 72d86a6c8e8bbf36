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
	// boundaryLead is how long before a start or an end its plan is committed. A shard that lacks the plan has lost
	// its lease before the first arrival of that window, and so has one that must release capacity for it.
	boundaryLead = catalog.ReservationLease + protocol.MaxAttemptLead + time.Second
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
// protect for it among all. The result is stored, so that its limits change only with an apply. Without live capacity,
// it keeps the old one.
func setDefaultConcurrency(current *catalog.Catalog, existing *catalog.Plan, all, listed []catalog.Contract) (
	isChanged bool,
) {
	budgets := map[protocol.ModelID]catalog.SlotBudget{}
	for index := range listed {
		contract := &listed[index]
		if !contract.IsTokenFloor() || contract.MaxConcurrency != 0 {
			continue
		}
		isChanged = true
		model := current.GetModel(contract.Model)
		if model.LiveCapacityTokens == 0 {
			contract.MaxConcurrency = max(
				cmp.Or(existing.FindContract(contract.Tenant, contract.Model), contract).MaxConcurrency,
				1,
			)
			continue
		}
		budget, found := budgets[model.ID]
		if !found {
			budget = catalog.NewSlotBudget(model, all)
			budgets[model.ID] = budget
		}
		contract.MaxConcurrency = uint32(max(budget.GetReserve(contract), math.Ceil(budget.GetShare(contract)), 1))
	}
	return isChanged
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
	if plan = merge(); setDefaultConcurrency(current, &existing, plan.Contracts, listed) {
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

// findNextBoundary returns the first window after the latest plan's in which a contract starts or ends.
func findNextBoundary(current *catalog.Catalog) protocol.Window {
	latest := current.Plans.GetLatest()
	boundary := latest.GetSums().FirstEnd
	for index := range current.FutureContracts {
		boundary = min(boundary, current.FutureContracts[index].StartsAt)
	}
	return max(boundary, latest.From)
}

// addBoundaryPlans adds a plan to change for each start and end within boundaryLead.
func addBoundaryPlans(current *catalog.Catalog, change *catalog.Change) {
	next := catalog.Catalog{Plans: current.Plans, FutureContracts: current.FutureContracts}
	if change.PlansVersion != 0 {
		next.Plans = change.Plans
	}
	if change.ReplacesFutureContracts {
		next.FutureContracts = change.FutureContracts
	}
	for from := findNextBoundary(&next); from <= change.Time.Add(boundaryLead).Window(); from = findNextBoundary(&next) {
		plan, future := buildPlan(next.Plans.GetLatest(), next.ListContracts(), from)
		next.Plans, next.FutureContracts = appendPlan(next.Plans, plan), future
		change.PlansVersion, change.Plans = max(change.PlansVersion, current.PlansVersion+1), next.Plans
		change.ReplacesFutureContracts, change.FutureContracts = true, future
	}
}

// checkCapacity refuses to raise a model's floors beyond its live capacity, in the window from or at any later start.
func checkCapacity(next *catalog.Catalog, before, after []catalog.Contract, from protocol.Window) error {
	windows := []protocol.Window{from}
	for index := range after {
		windows = append(windows, max(after[index].StartsAt, from))
	}
	for index := range before { // An end that is postponed raises the floors too.
		windows = append(windows, max(before[index].EndsAt, from))
	}
	slices.Sort(windows)
	for _, window := range slices.Compact(windows) {
		sumsBefore, sumsAfter := sumFloorsInForce(before, window), sumFloorsInForce(after, window)
		for _, model := range next.Models {
			sum, capacity := sumsAfter[model.ID], model.GetCapacity()
			if !sum.Exceeds(sumsBefore[model.ID]) || sum.Fits(capacity) {
				continue
			}
			err := describeOvercommit(next, &model, sum)
			if window > from {
				return fmt.Errorf("from %s, %w", window.Start().UTC().Format(time.RFC3339), err)
			}
			return err
		}
	}
	return nil
}

func sumFloorsInForce(contracts []catalog.Contract, window protocol.Window) catalog.ModelRates {
	sums := catalog.ModelRates{}
	for index := range contracts {
		if contract := &contracts[index]; contract.IsInForce(window) {
			sums.Add(contract.Model, contract.GetFloor())
		}
	}
	return sums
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
