package stats

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// planHistory reaches WindowCount windows back. The ledger's plans do not, and a gateway's counts may come that late.
// Of the plans that the ledger has dropped, it keeps only the contracts that differ from the next plan's.
type planHistory struct {
	current catalog.Plans
	former  []formerPlan
	// firstWindow is that of the oldest plan.
	firstWindow protocol.Window
}

// formerPlan has a contract without a floor for each that begins with the next plan, at end.
type formerPlan struct {
	catalog.Plan
	end protocol.Window
}

// setPlans takes the ledger's new plans.
func (h *planHistory) setPlans(state *ledger.Ledger) {
	if len(state.Plans) > 0 {
		dropped := h.current[:h.current.FindIndex(state.Plans[0].From-1)+1]
		plans := slices.Concat(dropped, state.Plans[:1])
		for index := range dropped {
			h.former = append(h.former, newFormerPlan(&plans[index], &plans[index+1]))
		}
		h.firstWindow = state.Plans[0].From
	}
	h.current = state.Plans
	h.former = slices.DeleteFunc(
		h.former,
		func(plan formerPlan) bool { return plan.end <= state.Time.Window()-WindowCount },
	)
	if len(h.former) > 0 {
		h.firstWindow = h.former[0].From
	}
}

func newFormerPlan(plan, next *catalog.Plan) formerPlan {
	former := formerPlan{catalog.Plan{From: plan.From}, next.From}
	for before, after := range next.Changes(plan) {
		if before == nil {
			before = &catalog.Contract{Tenant: after.Tenant, Model: after.Model}
		}
		former.Contracts = append(former.Contracts, *before)
	}
	return former
}

// findFormerContract returns the contract in a window before the ledger's plans, or nil.
func (h *planHistory) findFormerContract(
	tenant protocol.TenantID,
	model protocol.ModelID,
	window protocol.Window,
) (contract *catalog.Contract) {
	if window < h.firstWindow || len(h.current) == 0 {
		return nil
	}
	for index := 0; index < len(h.former) && contract == nil; index++ {
		if h.former[index].end > window {
			contract = h.former[index].FindContract(tenant, model)
		}
	}
	if contract = cmp.Or(
		contract,
		h.current[0].FindContract(tenant, model),
	); contract == nil ||
		contract.GetFloorRate() == 0 {
		return nil
	}
	return contract
}
