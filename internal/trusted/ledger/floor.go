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
	// NoFloor means that there is no contract, or the request exceeds its size limits or gives up the floor.
	NoFloor Entitlement = iota
	// AboveFloor means that the window's floor is used up.
	AboveFloor
	// AboveConcurrency means that the contract has its max_concurrency of open assured tickets.
	AboveConcurrency
	// Reserved is an in-floor request that must be admitted as assured.
	Reserved
	// Shortfall is an in-floor request beyond the reservation; it must be refused.
	Shortfall
)

// FloorStatus is the state of a new request's contract in its window.
type FloorStatus struct {
	Entitlement Entitlement
	Account     uint32            // unless Contract is nil
	Contract    *catalog.Contract // nil without one
	// Cost is the request's lower estimate, and Remaining the window's balance before it.
	Cost, Remaining int64
}

// IsRejected reports whether the contract forbids serving the request as best-effort.
func (s *FloorStatus) IsRejected() bool {
	return (s.Entitlement == AboveFloor || s.Entitlement == AboveConcurrency) && s.Contract.RejectsOverflow
}

// GetFloorStatus returns what a new request's contract owes it. A request floor has costs of 1, and no carry.
func (l *Ledger) GetFloorStatus(attempt *protocol.Attempt) (status FloorStatus) {
	account, found := l.FindAccount(attempt.Tenant, attempt.Model)
	if !found {
		return status
	}
	contract := l.GetContract(account, attempt.Arrival.Window())
	status = FloorStatus{Account: account, Contract: contract, Cost: 1}
	if contract == nil {
		return status
	}
	var costs ledgerstate.WindowCosts
	owed, backed, _ := contract.GetCostLimits()
	if contract.IsTokenFloor() {
		balance := l.getBalance(account, contract, &attempt.Redirect)
		costs = *balance.GetWindow(attempt.Arrival.Window())
		owed, backed = costs.GetOpeningBalances(contract)
		status.Cost = max(int64(attempt.Size.GetMinPromptTokens())*int64(contract.Weights.CachedInput), 1)
	} else {
		counts := l.getWindowCounts(account, attempt)
		costs.Offered, costs.Assured = int64(counts.Offered), int64(counts.Assured)
	}
	status.Remaining = owed - costs.Offered
	switch {
	case !contract.Covers(attempt.Size):
	case status.Remaining <= 0:
		status.Entitlement = AboveFloor
	case contract.MaxConcurrency != 0 && l.countOpenTickets(account, attempt) >= contract.MaxConcurrency:
		status.Entitlement = AboveConcurrency
	case costs.Assured < backed:
		status.Entitlement = Reserved
	default:
		status.Entitlement = Shortfall
	}
	return status
}

// countOpenTickets counts an account's open assured tickets over all owners of its tenant.
func (l *Ledger) countOpenTickets(account uint32, attempt *protocol.Attempt) uint32 {
	return l.GetAccounts()[account].OpenAssuredCount + ledgerstate.DecodeHandover(&attempt.Redirect).SumOpenCounts(l.Shard)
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
func checkEntitlement(status *FloorStatus, cause protocol.Code, class protocol.Class) error {
	entitlement, assured := status.Entitlement, cause == protocol.CodeNone && class == protocol.Assured
	switch {
	case entitlement == Reserved && !assured,
		entitlement == Shortfall && !assured && cause != protocol.CodeCapacityShortfall:
		return ErrFloorDenied
	case entitlement != Reserved && assured:
		return ErrReservationExceeded
	case entitlement != Shortfall && cause != protocol.CodeNone && !cause.IsForExcess(),
		status.IsRejected() && cause == protocol.CodeNone:
		return ErrInvalidRecord
	}
	return nil
}

func (l *Ledger) countRequest(status *FloorStatus, attempt *protocol.Attempt) {
	if status.Entitlement == NoFloor {
		return
	}
	var offered, assured int64
	if status.Entitlement == Reserved {
		offered, assured = status.Cost, status.Cost
	} else if status.Entitlement == Shortfall || status.Entitlement == AboveFloor && !status.Contract.IsTokenFloor() {
		offered = status.Cost
	}
	account := &l.GetAccounts()[status.Account]
	if status.Contract.IsTokenFloor() {
		account.Balance = l.getBalance(status.Account, status.Contract, &attempt.Redirect)
		account.Balance.Version = max(account.Balance.Version+1, l.Time)
		l.chargeBalance(status.Account, &account.Balance, attempt.Arrival.Window(), offered, assured)
		return
	}
	counts := l.getWindowCounts(status.Account, attempt)
	counts.Offered, counts.Assured = counts.Offered+uint32(offered), counts.Assured+uint32(assured)
	account.Windows[uint64(counts.Window)%ledgerstate.WindowCount] = counts
}

// CheckPlans returns why an entry at time now must not adopt plans: they reserve more than a floor or a model's
// capacity. Plans whose windows accept no arrival any more are exempt.
func CheckPlans(plans *record.Plans, now protocol.Time) error {
	first := max(plans.Plans.FindIndex(now.Add(-protocol.MaxAttemptAge).Window()), 0)
	for _, plan := range plans.Plans[first:] {
		planSums := plan.GetSums()
		for model, sums := range planSums.Models {
			if planSums.HasExcess || !sums.Reserved.Fits(plans.GetCapacity(model)) {
				return ErrCapacityExceeded
			}
		}
	}
	return nil
}

func (l *Ledger) applyPlans(logged *record.Plans) error {
	plans, isValid := logged.Resolve(l.Plans)
	if !isValid || plans.Version <= l.PlansVersion {
		return ErrInvalidRecord
	}
	if !l.hasOldRules {
		if err := CheckPlans(plans, l.Time); err != nil {
			return err
		}
	}
	l.advanceBalances(plans.Plans)
	l.PlansVersion = plans.Version
	l.SetPlans(plans.Plans)
	l.Ownerships, l.Shard = plans.Ownerships, plans.Shard
	return nil
}
