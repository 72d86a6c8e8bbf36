package ledger

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
)

// A token floor's balance gains the floor in each window, up to the burst. A request is charged in the window of its
// arrival, however late it is decided, and the rest in that of its outcome. A charge lowers every later carry.
// In a shortfall, the part of the balance that capacity backs gains only the reservation, up to its share of the burst.

const maxGainWindows = 1 << 24 // half a year, which keeps the gain of an idle period from overflowing

// getLastWindow returns the last window that accepts an arrival.
func (l *Ledger) getLastWindow() protocol.Window { return l.Time.Add(protocol.MaxAttemptLead).Window() }

// chargeBalance adds to the costs of window, and computes every carry from there, or from its last one, to the present.
func (l *Ledger) chargeBalance(account uint32, balance *Balance, window protocol.Window, offered, assured int64) {
	costs := balance.GetWindow(window)
	costs.Offered, costs.Assured = costs.Offered+offered, costs.Assured+assured
	last := max(l.getLastWindow(), balance.LastWindow)
	for window = min(window, balance.LastWindow); window < last; {
		next := last - ledgerstate.WindowCount + 1 // Idle windows before it take one step for each plan.
		if plan := l.Plans.FindIndex(window) + 1; plan < len(l.Plans) {
			next = min(next, l.Plans[plan].From)
		}
		next = max(next, window+1)
		carry, unbacked := l.getNextCarry(account, balance, window, min(int64(next-window-1), maxGainWindows))
		costs := balance.GetWindow(next)
		costs.Carry, costs.Unbacked, window = carry, unbacked, next
	}
	balance.LastWindow = last
}

// getNextCarry returns the Carry and the Unbacked that follow window and idleCount more.
func (l *Ledger) getNextCarry(account uint32, balance *Balance, window protocol.Window, idleCount int64) (_, _ int64) {
	contract := l.GetContract(account, window)
	if contract == nil || !contract.IsTokenFloor() {
		return 0, 0
	}
	costs := balance.GetWindow(window)
	floor, reserved, burst := contract.GetCostLimits()
	if l.ClusterVersion == 0 {
		return min(costs.Carry+reserved, burst) - costs.Assured + reserved*idleCount, 0
	} else if costs.Carry+reserved > burst {
		balance.LastFullWindow = max(balance.LastFullWindow, window)
	}
	owed, backed := costs.GetOpeningBalances(contract)
	owed, backed = owed-costs.Assured, backed-costs.Assured
	if idleCount > 0 {
		owed, backed = min(owed+floor*idleCount, burst), min(backed+reserved*idleCount, contract.GetReservedBurst())
	}
	return backed, owed - backed
}

// getBalance returns an account's present balance, merged with what a redirect says of the tenant's former owners.
func (l *Ledger) getBalance(account uint32, contract *catalog.Contract, redirect *protocol.Redirect) Balance {
	balance, now := l.GetAccounts()[account].Balance, l.Time.Window()
	var missing []ledgerstate.Settlements
	if former := ledgerstate.DecodeHandover(redirect).Balance; former.LastWindow != 0 {
		missing = balance.Merge(l.Shard, &former)
	}
	l.chargeBalance(account, &balance, min(balance.LastWindow, now), 0, 0)
	_, reserved, _ := contract.GetCostLimits()
	for _, settled := range missing { // The gains up to a full balance have paid for it.
		if idleCount := int64(balance.FindLastFullWindow(now, contract) - settled.LastWindow - 1); idleCount > 0 {
			settled.Cost = max(settled.Cost-reserved*min(idleCount, maxGainWindows), 0)
		}
		if settled.LastWindow >= l.Time.Add(-catalog.MinHandoverTime).Window() {
			l.chargeRest(account, &balance, settled.Cost)
		}
	}
	return balance
}

// chargeRest charges the present window. A refund goes to the last one, so that no balance rises before that.
func (l *Ledger) chargeRest(account uint32, balance *Balance, rest int64) {
	window := l.Time.Window()
	if rest < 0 {
		window = l.getLastWindow()
	}
	l.chargeBalance(account, balance, window, rest, rest)
}

// settleTicket charges what a ticket costs beyond its estimate. A cancellation without a bill costs its prompt,
// or a tenant could have workers read prompts far beyond its floor. An invalid request costs nothing.
func (l *Ledger) settleTicket(ticket *Ticket, outcome *protocol.Outcome) {
	contract := l.GetContract(ticket.Account, l.Time.Window())
	if contract == nil || !contract.IsTokenFloor() {
		return
	}
	balance := l.getBalance(ticket.Account, contract, new(protocol.Redirect))
	if outcome.IsInvalidRequest() {
		outcome = new(protocol.Outcome)
	} else if !outcome.Billed {
		outcome = &protocol.Outcome{PromptTokens: ticket.Size.GetMinPromptTokens()}
	}
	rest, settled := contract.Weights.GetCost(outcome)-ticket.Estimate, &balance.Settled
	settled.Count, settled.Cost, settled.LastWindow = settled.Count+1, settled.Cost+rest, l.Time.Window()
	l.chargeRest(ticket.Account, &balance, rest)
	l.GetAccounts()[ticket.Account].Balance = balance
}

// advanceBalances adds the gains under the present plans, unless next keeps those of the windows until now.
func (l *Ledger) advanceBalances(next catalog.Plans) {
	if now := l.Time.Window(); l.Plans[:l.Plans.FindIndex(now)+1].IsEqual(next[:next.FindIndex(now)+1]) {
		return
	}
	previous := new(catalog.Plan)
	for index := range l.Plans {
		plan := &l.Plans[index]
		if !plan.GetSums().HasTokenFloor {
			continue
		}
		for _, contract := range plan.Changes(previous) {
			if contract != nil && contract.IsTokenFloor() {
				account, _ := l.FindAccount(contract.Tenant, contract.Model)
				l.GetAccounts()[account].Balance = l.getBalance(account, contract, new(protocol.Redirect))
			}
		}
		previous = plan
	}
}
