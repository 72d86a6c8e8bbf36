package ledger

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
)

// A token floor's balance gains the reservation in each window, up to the burst. A request is charged in the window of
// its arrival, however late it is decided, and the rest in that of its outcome. A charge lowers every later carry.

// maxGainWindows keeps the gain of an idle period from overflowing. It is half a year.
const maxGainWindows = 1 << 24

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
		var carry int64
		if contract := l.GetContract(account, window); contract != nil && contract.IsTokenFloor() {
			_, reserved, burst := contract.GetCostLimits()
			costs := balance.GetWindow(window)
			carry = min(costs.Carry+reserved, burst) - costs.Assured
			carry += reserved * min(int64(next-window-1), maxGainWindows)
		}
		balance.GetWindow(next).Carry, window = carry, next
	}
	balance.LastWindow = last
}

// getBalance returns an account's present balance, with what a redirect says of the tenant's former owners. Their
// balance replaces an older one. Each later redirect brings what their outcomes have charged since.
func (l *Ledger) getBalance(account uint32, contract *catalog.Contract, redirect *protocol.Redirect) Balance {
	balance, former := l.GetAccounts()[account].Balance, ledgerstate.DecodeHandover(redirect).Balance
	total, now := former.Settled+former.Inherited, l.Time.Window()
	if former.LastWindow != 0 && (former.Version > balance.Version || balance.Version == 0) {
		balance = former
		balance.InheritedVersion, balance.Settled, balance.Inherited = former.Version, 0, total
	}
	l.chargeBalance(account, &balance, min(balance.LastWindow, now), 0, 0)
	if former.Version == balance.InheritedVersion && total > balance.Inherited {
		_, reserved, burst := contract.GetCostLimits()
		rest := total - balance.Inherited
		if balance.GetWindow(now).Carry+reserved > burst { // An idle tenant's gains since the outcome have paid for it.
			rest = max(rest-reserved*min(max(int64(now-former.SettledAt-1), 0), maxGainWindows), 0)
		}
		balance.Inherited, balance.SettledAt = total, max(balance.SettledAt, former.SettledAt)
		l.chargeBalance(account, &balance, now, rest, rest)
	}
	return balance
}

// settleTicket charges the rest of a billed ticket. A refund goes to the last window, so no balance rises before that.
func (l *Ledger) settleTicket(ticket *Ticket, outcome *protocol.Outcome) {
	window := l.Time.Window()
	contract := l.GetContract(ticket.Account, window)
	if contract == nil || !contract.IsTokenFloor() {
		return
	}
	balance := l.getBalance(ticket.Account, contract, new(protocol.Redirect))
	rest := contract.Weights.GetCost(outcome) - ticket.Estimate
	balance.Settled, balance.SettledAt = balance.Settled+rest, window
	if rest < 0 {
		window = l.getLastWindow()
	}
	l.chargeBalance(ticket.Account, &balance, window, rest, rest)
	l.GetAccounts()[ticket.Account].Balance = balance
}

// advanceBalances adds the gains under the present plans, before others replace them.
func (l *Ledger) advanceBalances() {
	for _, plan := range l.Plans {
		for index := range plan.Contracts {
			if contract := &plan.Contracts[index]; contract.IsTokenFloor() {
				account, _ := l.FindAccount(contract.Tenant, contract.Model)
				l.GetAccounts()[account].Balance = l.getBalance(account, contract, new(protocol.Redirect))
			}
		}
	}
}
