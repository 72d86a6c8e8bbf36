package allowance

import (
	"iter"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Bounds is each tenant's largest allowance in any of the retained plans, since a request may arrive under any.
// It is immutable, and its zero value has no plan.
type Bounds []planBounds

type planBounds struct {
	contracts []catalog.Contract
	// own are the allowances of the plan, and largest those of it and the earlier plans.
	own, largest []Allowance
}

// WithPlans returns the bounds of plans. It computes only what b lacks.
func (b Bounds) WithPlans(plans catalog.Plans, memory protocol.InFloorMemory) (next Bounds) {
	hasSamePrefix := true
	for index := range plans {
		added := planBounds{contracts: plans[index].Contracts}
		isSame := func(known planBounds) bool { return catalog.IsSameList(known.contracts, added.contracts) }
		if hasSamePrefix = hasSamePrefix && index < len(b) && isSame(b[index]); hasSamePrefix {
			next = append(next, b[index])
			continue
		}
		if position := slices.IndexFunc(b, isSame); position >= 0 {
			added.own = b[position].own
		} else {
			added.own = Compute(&plans[index], memory)
		}
		added.largest = make([]Allowance, 0, max(len(added.own), len(next.getLargest())))
		for earlier, own := range joinTenants(next.getLargest(), added.own) {
			added.largest = append(added.largest, Allowance{Tenant: own.Tenant, FloorRPS: max(earlier.FloorRPS, own.FloorRPS),
				MaxRequestBytes: max(earlier.MaxRequestBytes, own.MaxRequestBytes),
				Connections:     max(earlier.Connections, own.Connections), LimitBytes: max(earlier.LimitBytes, own.LimitBytes)})
		}
		next = append(next, added)
	}
	return next
}

func (b Bounds) getLargest() []Allowance {
	if len(b) == 0 {
		return nil
	}
	return b[len(b)-1].largest
}

// CountTenants returns the count of tenants that have a contract in any plan.
func (b Bounds) CountTenants() int { return len(b.getLargest()) }

// Changes yields the bounds that differ from those in previous. A tenant without a contract has only zeros.
func (b Bounds) Changes(previous Bounds) iter.Seq[*Allowance] {
	return func(yield func(*Allowance) bool) {
		for before, after := range joinTenants(previous.getLargest(), b.getLargest()) {
			if *before != *after && !yield(after) {
				return
			}
		}
	}
}

// joinTenants yields both allowances of each tenant that has any. A missing one has only zeros, until the next yield.
func joinTenants(left, right []Allowance) iter.Seq2[*Allowance, *Allowance] {
	return func(yield func(a, b *Allowance) bool) {
		var missing Allowance
		for len(left)+len(right) > 0 {
			a, b := &missing, &missing
			switch {
			case len(right) == 0 || len(left) > 0 && left[0].Tenant < right[0].Tenant:
				missing.Tenant, a, left = left[0].Tenant, &left[0], left[1:]
			case len(left) == 0 || right[0].Tenant < left[0].Tenant:
				missing.Tenant, b, right = right[0].Tenant, &right[0], right[1:]
			default:
				a, b, left, right = &left[0], &right[0], left[1:], right[1:]
			}
			if !yield(a, b) {
				return
			}
		}
	}
}
