package catalog

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Each window with a change of contracts has a plan, and up to ten are retained. So a plan is encoded as an edit of
// the reader's plan with the same first window or, without one, of the previous plan. An unedited plan shares its list
// with that source, so that readers can skip it.

// maxDecodedContracts bounds what a short encoding can make its reader allocate.
const maxDecodedContracts = 1 << 20

// PlanEdits turn one list of plans into another.
type PlanEdits []planEdit

type planEdit struct {
	from protocol.Window
	// runs is empty if only reservations change.
	runs         []contractRun
	reservations []reservationEdit
}

// contractRun copies keptCount contracts of the source, skips droppedCount, and then appends added.
// The contracts after the last run are copied.
type contractRun struct {
	keptCount, droppedCount uint32
	added                   []Contract
}

// reservationEdit sets the reservation of the contract that is distance after the previous edit's, or the first.
type reservationEdit struct{ distance, rate uint32 }

// Code implements codec.Codable.
func (e *PlanEdits) Code(c *codec.Coder) {
	codec.SliceFunc(c, (*[]planEdit)(e), func(c *codec.Coder, edit *planEdit) {
		codec.Int(c, &edit.from)
		codec.SliceFunc(c, &edit.runs, func(c *codec.Coder, run *contractRun) {
			codec.Uint(c, &run.keptCount)
			codec.Uint(c, &run.droppedCount)
			codec.Slice(c, &run.added)
		})
		codec.SliceFunc(c, &edit.reservations, func(c *codec.Coder, reservation *reservationEdit) {
			codec.Uint(c, &reservation.distance)
			codec.Uint(c, &reservation.rate)
		})
	})
}

// CountContracts returns how many contracts the edits encode in full.
func (e PlanEdits) CountContracts() (count int) {
	for _, edit := range e {
		for _, run := range edit.runs {
			count += len(run.added)
		}
	}
	return count
}

// findSource returns the plan of base from which the plan of window from is edited, if earlier ones precede it.
func findSource(base, earlier Plans, from protocol.Window) *Plan {
	if source := base.FindPlan(from); source.From == from || len(earlier) == 0 {
		return source
	}
	return earlier.GetLatest()
}

// ComputeEdits returns the edits that turn base into p.
func (p Plans) ComputeEdits(base Plans) (edits PlanEdits) {
	for index := range p {
		edits = append(edits, computeEdit(findSource(base, p[:index], p[index].From).Contracts, &p[index]))
	}
	return edits
}

func computeEdit(source []Contract, plan *Plan) planEdit {
	edit, run, editedIndex := planEdit{from: plan.From}, contractRun{}, 0
	if IsSameList(source, plan.Contracts) {
		return edit
	}
	for index := 0; index < len(plan.Contracts); index++ {
		if run.droppedCount == 0 && len(run.added) == 0 {
			count := max(countEqualPrefix(source, plan.Contracts[index:])-1, 0)
			source, index, run.keptCount = source[count:], index+count, run.keptCount+uint32(count)
		}
		contract := &plan.Contracts[index]
		for len(source) > 0 && source[0].getKey() < contract.getKey() {
			source, run.droppedCount = source[1:], run.droppedCount+1
		}
		if len(source) == 0 || source[0] != *contract && !differsOnlyInReservation(source[0], contract) {
			run.added = append(run.added, *contract)
			continue
		}
		if run.droppedCount > 0 || len(run.added) > 0 {
			edit.runs, run = append(edit.runs, run), contractRun{}
		}
		if rate := contract.GetReservedRate(); rate != source[0].GetReservedRate() {
			edit.reservations = append(edit.reservations, reservationEdit{uint32(index - editedIndex), rate})
			editedIndex = index
		}
		source, run.keptCount = source[1:], run.keptCount+1
	}
	if run.droppedCount += uint32(len(source)); run.droppedCount > 0 || len(run.added) > 0 {
		edit.runs = append(edit.runs, run)
	}
	return edit
}

func differsOnlyInReservation(before Contract, after *Contract) bool {
	before.SetReservedRate(after.GetReservedRate())
	return before == *after
}

// Apply returns the plans that the edits make of base, or false if they do not fit it.
func (e PlanEdits) Apply(base Plans) (plans Plans, isValid bool) {
	contractCount := 0
	for index := range e {
		edit := &e[index]
		plan := *findSource(base, plans, edit.from)
		if plan.From = edit.from; len(edit.runs)+len(edit.reservations) > 0 {
			plan.Contracts, isValid = edit.buildContracts(plan.Contracts)
			if contractCount += len(plan.Contracts); !isValid || contractCount > maxDecodedContracts {
				return nil, false
			}
		}
		plan.CacheSums()
		plans = append(plans, plan)
	}
	return plans, true
}

func (e *planEdit) buildContracts(source []Contract) (contracts []Contract, isValid bool) {
	var parts [][]Contract
	for _, run := range e.runs {
		if uint64(run.keptCount)+uint64(run.droppedCount) > uint64(len(source)) {
			return nil, false
		}
		parts, source = append(parts, source[:run.keptCount], run.added), source[run.keptCount+run.droppedCount:]
	}
	contracts = slices.Concat(append(parts, source)...)
	remaining := contracts
	for _, reservation := range e.reservations {
		if uint64(reservation.distance) >= uint64(len(remaining)) {
			return nil, false
		}
		remaining = remaining[reservation.distance:]
		remaining[0].SetReservedRate(reservation.rate)
	}
	return contracts, true
}

// CodeEditsOfNothing codes the plans so that their reader needs no earlier ones.
func (p *Plans) CodeEditsOfNothing(c *codec.Coder) {
	var edits PlanEdits
	if !c.IsDecoding() {
		edits = p.ComputeEdits(nil)
	}
	if edits.Code(c); c.IsDecoding() {
		var isValid bool
		if *p, isValid = edits.Apply(nil); !isValid {
			c.Fail()
		}
	}
}

// IsEqual reports whether both have the same contracts from the same windows.
func (p Plans) IsEqual(other Plans) bool {
	return slices.EqualFunc(p, other, func(a, b Plan) bool {
		return a.From == b.From && (IsSameList(a.Contracts, b.Contracts) || slices.Equal(a.Contracts, b.Contracts))
	})
}

// EncodeChange returns the encoding of change for a reader that has c.
func (c *Catalog) EncodeChange(change *Change) []byte {
	return codec.Append(nil, change.withEditsOf(c.Plans).withFutureEditsOf(c.FutureContracts))
}

// withEditsOf returns h with edits of base in place of its plans.
func (h *Change) withEditsOf(base Plans) *Change {
	edited := *h
	if len(h.Plans) > 0 {
		edited.Plans, edited.PlanEdits = nil, h.Plans.ComputeEdits(base)
	}
	return &edited
}

// futureEditsVersion is the first cluster version with Change.FutureEdits.
const futureEditsVersion = 1

// withFutureEditsOf returns h with edits of base in place of its future contracts, if its version has those.
func (h *Change) withFutureEditsOf(base []Contract) *Change {
	if !h.ReplacesFutureContracts || h.ClusterVersion < futureEditsVersion {
		return h
	}
	edited := *h
	edited.ReplacesFutureContracts, edited.FutureContracts = false, nil
	edited.FutureEdits = PlanEdits{computeEdit(base, &Plan{Contracts: h.FutureContracts})}
	return &edited
}

// applyToList is Apply for the one edit of withFutureEditsOf.
func (e PlanEdits) applyToList(base []Contract) (contracts []Contract, isValid bool) {
	if len(e) != 1 {
		return nil, false
	} else if len(e[0].runs)+len(e[0].reservations) == 0 {
		return base, true
	}
	return e[0].buildContracts(base)
}

// ResolvePlans replaces the edits of change, which follows c, with its Plans and FutureContracts.
func (c *Catalog) ResolvePlans(change *Change) error {
	if len(change.FutureEdits) > 0 {
		future, isValid := change.FutureEdits.applyToList(c.FutureContracts)
		if !isValid {
			return fmt.Errorf("%w: the edits of the future contracts do not fit version %d", codec.ErrMalformed, c.Version)
		}
		change.ReplacesFutureContracts, change.FutureContracts, change.FutureEdits = true, future, nil
	}
	if len(change.PlanEdits) == 0 {
		return nil
	}
	plans, isValid := change.PlanEdits.Apply(c.Plans)
	if !isValid {
		return fmt.Errorf("%w: the edits of plans version %d do not fit version %d",
			codec.ErrMalformed, change.PlansVersion, c.PlansVersion)
	}
	change.Plans, change.PlanEdits = plans, nil
	return nil
}
