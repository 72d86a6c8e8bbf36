package catalog

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Each window with a change of contracts has a plan, and up to ten are retained. So a plan is encoded as its
// difference from the previous one.

// maxDecodedContracts bounds what a short encoding can make its reader allocate.
const maxDecodedContracts = 1 << 20

type planDifference struct {
	from protocol.Window
	runs []contractRun
	// shortfalls has each contract's floor minus its reservation, or is empty if all are 0.
	shortfalls []uint32
}

// contractRun skips droppedCount contracts of the previous plan, copies keptCount, and then appends added.
// Neither kind has its reservation yet.
type contractRun struct {
	droppedCount, keptCount uint32
	added                   []Contract
}

// Code implements codec.Codable.
func (d *planDifference) Code(c *codec.Coder) {
	codec.Int(c, &d.from)
	codec.SliceFunc(c, &d.runs, func(c *codec.Coder, run *contractRun) {
		codec.Uint(c, &run.droppedCount)
		codec.Uint(c, &run.keptCount)
		codec.Slice(c, &run.added)
	})
	codec.SliceFunc(c, &d.shortfalls, codec.Uint[uint32])
}

func removeReservation(contract Contract) Contract {
	contract.SetReservedRate(0)
	return contract
}

// getShortfall wraps around for a reservation above the floor.
func getShortfall(contract *Contract) uint32 {
	return contract.GetFloorRate() - uint32(contract.GetReservation().Get(contract))
}

func computeDifference(previous []Contract, plan *Plan) planDifference {
	difference, run := planDifference{from: plan.From}, contractRun{}
	for index := range plan.Contracts {
		contract, droppedCount := &plan.Contracts[index], 0
		for droppedCount < len(previous) && CompareContracts(previous[droppedCount], *contract) < 0 {
			droppedCount++
		}
		terms := removeReservation(*contract)
		if droppedCount == len(previous) || removeReservation(previous[droppedCount]) != terms {
			run.added = append(run.added, terms)
			continue
		}
		if droppedCount > 0 || len(run.added) > 0 {
			difference.runs, run = append(difference.runs, run), contractRun{droppedCount: uint32(droppedCount)}
		}
		run.keptCount++
		previous = previous[droppedCount+1:]
	}
	difference.runs = append(difference.runs, run)
	if slices.ContainsFunc(plan.Contracts, func(c Contract) bool { return getShortfall(&c) != 0 }) {
		for index := range plan.Contracts {
			contract := &plan.Contracts[index]
			difference.shortfalls = append(difference.shortfalls, getShortfall(contract))
		}
	}
	return difference
}

func (d *planDifference) buildPlan(previous []Contract) (plan Plan, isValid bool) {
	plan.From = d.from
	for _, run := range d.runs {
		if uint64(run.droppedCount)+uint64(run.keptCount) > uint64(len(previous)) {
			return plan, false
		}
		previous = previous[run.droppedCount:]
		if plan.Contracts == nil && run.keptCount > 0 {
			plan.Contracts = make([]Contract, 0, len(previous)+len(run.added))
		}
		plan.Contracts = append(append(plan.Contracts, previous[:run.keptCount]...), run.added...)
		previous = previous[run.keptCount:]
	}
	if len(d.shortfalls) != 0 && len(d.shortfalls) != len(plan.Contracts) {
		return plan, false
	}
	for index := range plan.Contracts {
		contract := &plan.Contracts[index]
		reserved := contract.GetFloorRate()
		if len(d.shortfalls) > 0 {
			reserved -= d.shortfalls[index]
		}
		contract.SetReservedRate(reserved)
	}
	return plan, true
}

// CodeDifferences codes each plan as its difference from the previous one.
func (p *Plans) CodeDifferences(c *codec.Coder) {
	var differences []planDifference
	var previous []Contract
	if !c.IsDecoding() {
		for index := range *p {
			differences, previous = append(differences, computeDifference(previous, &(*p)[index])), (*p)[index].Contracts
		}
	}
	if codec.Slice(c, &differences); !c.IsDecoding() {
		return
	}
	*p = nil
	contractCount := 0
	for index := range differences {
		plan, isValid := differences[index].buildPlan(previous)
		if contractCount += cap(plan.Contracts); !isValid || contractCount > maxDecodedContracts {
			c.Fail()
			return
		}
		*p, previous = append(*p, plan), plan.Contracts
	}
}

// CountEncodedContracts returns how many contracts CodeDifferences encodes in full.
func (p Plans) CountEncodedContracts() (count int) {
	var previous []Contract
	for index := range p {
		for _, run := range computeDifference(previous, &p[index]).runs {
			count += len(run.added)
		}
		previous = p[index].Contracts
	}
	return count
}
