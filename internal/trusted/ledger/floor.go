package ledger

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// Entitlement is what a tenant's contract owes one new request.
type Entitlement uint8

// The entitlements.
const (
	// NoFloor means that there is no contract, or the request exceeds its size limits.
	NoFloor Entitlement = iota
	// AboveFloor means that the window's floor is used up.
	AboveFloor
	// Reserved is an in-floor request that must be admitted as assured.
	Reserved
	// Shortfall is an in-floor request beyond the reservation; it must be refused.
	Shortfall
)

// FloorStatus is the state of a new request's contract in its window.
type FloorStatus struct {
	Entitlement Entitlement
	Account     uint32                   // unless Contract is nil
	Contract    *catalog.Contract        // nil without one
	Counts      ledgerstate.WindowCounts // before this request
}

// GetFloorStatus returns what a new request's contract owes it.
func (l *Ledger) GetFloorStatus(attempt *protocol.Attempt) (status FloorStatus) {
	window := attempt.Arrival.Window()
	account, found := l.FindAccount(attempt.Tenant, attempt.Model)
	if !found {
		return status
	}
	contract := l.GetContract(account, window)
	status = FloorStatus{Account: account, Contract: contract, Counts: ledgerstate.WindowCounts{Window: window}}
	if contract == nil || !contract.Covers(attempt.Size) {
		return status
	}
	status.Counts = l.getWindowCounts(account, attempt)
	switch {
	case status.Counts.Offered >= contract.FloorRPS:
		status.Entitlement = AboveFloor
	case status.Counts.Assured < contract.ReservedRPS:
		status.Entitlement = Reserved
	default:
		status.Entitlement = Shortfall
	}
	return status
}

// getWindowCounts returns the counts of an attempt's window over all owners of its tenant. An owner's counts
// include those of the earlier ones from its first decision in the window, so the higher ones are the later ones.
func (l *Ledger) getWindowCounts(account uint32, attempt *protocol.Attempt) ledgerstate.WindowCounts {
	window, inherited := attempt.Arrival.Window(), &attempt.Redirect
	counts := l.GetAccounts()[account].Windows[uint64(window)%ledgerstate.WindowCount]
	if counts.Window != window || counts.Offered < inherited.Offered {
		return ledgerstate.WindowCounts{Window: window, Offered: inherited.Offered, Assured: inherited.Assured}
	}
	return counts
}

// AcceptsArrival reports whether the counts of an arrival stamp's window are kept.
func (l *Ledger) AcceptsArrival(arrival protocol.Time) bool {
	return arrival >= l.Time.Add(-protocol.MaxAttemptAge) && arrival <= l.Time.Add(protocol.MaxAttemptLead)
}

// checkEntitlement voids a decision that gives a request more or less than it is owed.
func checkEntitlement(entitlement Entitlement, cause protocol.Code, class protocol.Class) error {
	assured := cause == protocol.CodeNone && class == protocol.Assured
	switch {
	case entitlement == Reserved && !assured,
		entitlement == Shortfall && !assured && cause != protocol.CodeCapacityShortfall:
		return ErrFloorDenied
	case entitlement != Reserved && assured:
		return ErrReservationExceeded
	case entitlement != Shortfall && cause != protocol.CodeNone && cause != protocol.CodeOverloaded:
		return ErrInvalidRecord
	}
	return nil
}

func (l *Ledger) countRequest(status *FloorStatus) {
	if status.Entitlement == NoFloor {
		return
	}
	counts := status.Counts
	counts.Offered++
	if status.Entitlement == Reserved {
		counts.Assured++
	}
	l.GetAccounts()[status.Account].Windows[uint64(counts.Window)%ledgerstate.WindowCount] = counts
}

// CheckPlans returns why an entry at time now must not adopt plans: they reserve more than a floor or a model's
// capacity. Plans whose windows accept no arrival any more are exempt.
func CheckPlans(plans *record.Plans, now protocol.Time) error {
	first := max(plans.Plans.FindIndex(now.Add(-protocol.MaxAttemptAge).Window()), 0)
	for _, plan := range plans.Plans[first:] {
		sums := map[protocol.ModelID]uint64{}
		for _, contract := range plan.Contracts {
			sums[contract.Model] += uint64(contract.ReservedRPS)
			if contract.ReservedRPS > contract.FloorRPS || sums[contract.Model] > plans.GetCapacityRPS(contract.Model) {
				return ErrCapacityExceeded
			}
		}
	}
	return nil
}

func (l *Ledger) applyPlans(plans *record.Plans) error {
	if plans.Version <= l.PlansVersion {
		return ErrInvalidRecord
	}
	if !l.hasOldRules {
		if err := CheckPlans(plans, l.Time); err != nil {
			return err
		}
	}
	l.PlansVersion = plans.Version
	l.SetPlans(plans.Plans)
	l.Ownerships, l.Shard = plans.Ownerships, plans.Shard
	return nil
}
