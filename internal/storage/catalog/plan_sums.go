package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// minCachedContracts is the size of a plan from which its sums are worth keeping.
const minCachedContracts = 64

// PlanSums is what the readers of a whole plan need of its contracts. It is immutable.
type PlanSums struct {
	Models map[protocol.ModelID]*ModelSums
	// MinDeadline is 0 without contracts.
	MinDeadline time.Duration
	// FirstEnd is the lowest EndsAt, or NoWindow.
	FirstEnd      protocol.Window
	HasTokenFloor bool
	// HasExcess is set if a reservation exceeds its floor.
	HasExcess bool

	// contracts is the list that was summed. A copy of the plan may have got another.
	contracts []Contract
}

// ModelSums sums the contracts of one model.
type ModelSums struct{ Floor, Reserved Rates }

// GetSums costs nothing after CacheSums, and otherwise visits each contract.
func (p *Plan) GetSums() *PlanSums {
	if p.sums != nil && IsSameList(p.sums.contracts, p.Contracts) {
		return p.sums
	}
	sums := &PlanSums{Models: map[protocol.ModelID]*ModelSums{}, FirstEnd: NoWindow, contracts: p.Contracts}
	var recent [256]struct { // It saves most lookups in the map.
		model protocol.ModelID
		sums  *ModelSums
	}
	for index := range p.Contracts {
		contract := &p.Contracts[index]
		model := &recent[uint8(contract.Model)]
		if model.sums == nil || model.model != contract.Model {
			if model.model, model.sums = contract.Model, sums.Models[contract.Model]; model.sums == nil {
				model.sums = new(ModelSums)
				sums.Models[contract.Model] = model.sums
			}
		}
		floor, reserved := contract.GetFloor(), contract.GetReservation()
		model.sums.Floor, model.sums.Reserved = model.sums.Floor.Add(floor), model.sums.Reserved.Add(reserved)
		sums.MinDeadline = min(cmp.Or(sums.MinDeadline, contract.Deadline), contract.Deadline)
		sums.FirstEnd = min(sums.FirstEnd, cmp.Or(contract.EndsAt, NoWindow))
		sums.HasTokenFloor = sums.HasTokenFloor || contract.IsTokenFloor()
		sums.HasExcess = sums.HasExcess || reserved.Exceeds(floor)
	}
	return sums
}

// CacheSums keeps the result of GetSums. No element of Contracts may change afterwards.
func (p *Plan) CacheSums() {
	if len(p.Contracts) >= minCachedContracts {
		p.sums = p.GetSums()
	} else {
		p.sums = nil
	}
}

// ListChangedModels returns the models with a contract that differs from that of previous.
func (p *Plan) ListChangedModels(previous *Plan) map[protocol.ModelID]bool {
	models := map[protocol.ModelID]bool{}
	for before, after := range p.Changes(previous) {
		models[cmp.Or(before, after).Model] = true
	}
	return models
}

// SelectModels returns a plan with a copy of the contracts of models.
func (p *Plan) SelectModels(models map[protocol.ModelID]bool) *Plan {
	selected := &Plan{From: p.From}
	if len(models) == 0 {
		return selected
	}
	var mayBeSelected [256]bool // It saves most lookups in the map.
	for model := range models {
		mayBeSelected[uint8(model)] = true
	}
	var indexes []int32
	for index := range p.Contracts {
		if model := p.Contracts[index].Model; mayBeSelected[uint8(model)] && models[model] {
			indexes = append(indexes, int32(index))
		}
	}
	selected.Contracts = make([]Contract, len(indexes))
	for position, index := range indexes {
		selected.Contracts[position] = p.Contracts[index]
	}
	return selected
}

// GroupByModel returns the contracts of each model, in their order. The result may share their array.
func GroupByModel(contracts []Contract) map[protocol.ModelID][]Contract {
	counts, groups := map[protocol.ModelID]int{}, map[protocol.ModelID][]Contract{}
	for index := range contracts {
		counts[contracts[index].Model]++
	}
	for model, count := range counts {
		if count == len(contracts) {
			groups[model] = contracts
			return groups
		}
		groups[model] = make([]Contract, 0, count)
	}
	for _, contract := range contracts {
		groups[contract.Model] = append(groups[contract.Model], contract)
	}
	return groups
}

// WithContracts returns p with each of contracts, which are in order, replacing or inserted by tenant and model.
// If that changes nothing, the result shares its list with p.
func (p *Plan) WithContracts(contracts []Contract) Plan {
	result, remaining := *p, Plan{Contracts: p.Contracts}
	var parts [][]Contract
	for index := range contracts {
		position, isFound := remaining.findPosition(contracts[index].getKey())
		if isFound && remaining.Contracts[position] == contracts[index] {
			continue
		}
		parts = append(parts, remaining.Contracts[:position], contracts[index:index+1])
		if isFound {
			position++
		}
		remaining.Contracts = remaining.Contracts[position:]
	}
	if len(parts) > 0 {
		result.Contracts = slices.Concat(append(parts, remaining.Contracts)...)
		result.CacheSums()
	}
	return result
}
