package ledger

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A move copies nothing. The Plans record that ends a shard's active state seals it: the tenant's request IDs and
// window counts there can no longer grow. A request passes the tenant's owners in order. Each sealed one answers
// a duplicate itself, and otherwise redirects the request with its counts.
//
// Invariant: a shard decides a new request only as an active owner, and only if each earlier owner
// has redirected the request or is not required for it. So no request ID is admitted twice (P5), and a window's counts
// continue across the move (P1, P3).

// Route says which shard is responsible for a request whose ID is free in this ledger. With neither
// field set, the request's redirect names an owner that this ledger does not have, as after a restore.
type Route struct {
	IsLocal bool
	Next    *catalog.Owner
}

// FindRoute returns the route of a request that has passed the owners below sequence.
func (l *Ledger) FindRoute(tenant protocol.TenantID, sequence uint32, window, embedded protocol.Window) Route {
	owners := l.Ownerships.GetOwners(tenant)
	for index := range owners {
		switch owner := &owners[index]; {
		case owner.Sequence < sequence || !owner.IsRequiredFor(window, embedded):
		case owner.Shard != l.Shard:
			return Route{Next: owner}
		case owner.State == catalog.OwnerActive:
			return Route{IsLocal: true}
		}
	}
	return Route{IsLocal: owners == nil && sequence == 0}
}

// FindAttemptRoute is FindRoute for an attempt whose request ID has the creation time embedded.
func (l *Ledger) FindAttemptRoute(attempt *protocol.Attempt, embedded protocol.Window) Route {
	return l.FindRoute(attempt.Tenant, attempt.Redirect.Sequence, attempt.Arrival.Window(), embedded)
}

// NewRedirect returns the redirect of an attempt to the next owner.
func (l *Ledger) NewRedirect(attempt *protocol.Attempt, next *catalog.Owner) protocol.Redirect {
	redirect := attempt.Redirect
	redirect.Sequence = next.Sequence
	if account, found := l.FindAccount(attempt.Tenant, attempt.Model); found {
		counts := l.getWindowCounts(account, attempt)
		redirect.Offered, redirect.Assured = counts.Offered, counts.Assured
		window := attempt.Arrival.Window()
		if contract := l.GetContract(account, window); contract != nil && contract.MaxConcurrency != 0 &&
			l.Ownerships.IsHandingOver(attempt.Tenant, l.Shard, window) {
			handover := ledgerstate.DecodeHandover(&attempt.Redirect)
			handover.SetOpenCount(l.Shard, l.GetAccounts()[account].OpenAssuredCount)
			if contract.IsTokenFloor() {
				handover.Balance = l.getBalance(account, contract, &attempt.Redirect)
				handover.Balance.Settled.Shard = l.Shard
			}
			redirect.Handover = handover.Encode(l.ClusterVersion)
		}
	}
	return redirect
}

// GetSeal returns upper bounds for the windows and the embedded creation times of the tenant's decisions so far.
func (l *Ledger) GetSeal(ownership *catalog.Ownership) protocol.Seal {
	seal := protocol.Seal{PlansVersion: ownership.PlansVersion, LastWindow: l.getLastWindow()}
	seal.LastEmbeddedWindow = max(seal.LastWindow, l.OldRulesTime.Add(requestid.MaxLead).Window())
	accounts := l.GetAccounts()
	for index := range accounts {
		if accounts[index].Tenant == ownership.Tenant {
			seal.LastEmbeddedWindow = max(seal.LastEmbeddedWindow, accounts[index].LastEmbeddedWindow)
		}
	}
	return seal
}

// recordEmbeddedWindow keeps GetSeal true for an admitted request ID whose creation time is in the future.
func (l *Ledger) recordEmbeddedWindow(account uint32, embedded protocol.Window) {
	if embedded > l.Time.Window() && !l.hasOldRules {
		last := &l.GetAccounts()[account].LastEmbeddedWindow
		*last = max(*last, embedded)
	}
}
