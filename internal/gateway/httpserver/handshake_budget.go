package httpserver

import (
	"sync"
	"time"
)

const (
	// An account has handshakesPerFloorRequest preferred handshakes for each request of its floors, because best-effort
	// requests share its connections. It saves those of handshakeBurstTime, for the dials during a pause.
	handshakesPerFloorRequest, handshakeBurstTime = 2, 2 * time.Second
	// minHandshakeRate lets a client with a small floor open a pool.
	minHandshakeRate = 8
	// maxBudgetSearchCount bounds the accounts that one handshake tries.
	maxBudgetSearchCount = 8
)

// sourceAccounts has the accounts with floors that have sent requests from one source. Their floors pay for its
// preferred handshakes, so that a small contract's flood does not get the priority of in-floor requests.
type sourceAccounts struct {
	mutex   sync.Mutex // protects the fields below
	ordered []*Account
	known   map[*Account]bool
	// index is that of the account that pays until its budget is used up.
	index int
}

// recordAccount takes the account of each request.
func (c *Conn) recordAccount(account *Account) {
	if account == nil || account == c.recordedAccount.Load() || account.FloorRPS.Load() == 0 {
		return
	}
	c.recordedAccount.Store(account)
	accounts := &c.source.accounts
	accounts.mutex.Lock()
	defer accounts.mutex.Unlock()
	if accounts.known == nil {
		accounts.known = map[*Account]bool{}
	}
	if !accounts.known[account] {
		accounts.known[account], accounts.ordered = true, append(accounts.ordered, account)
	}
}

// chargeHandshake returns the account that pays for a preferred handshake at now, since Server.start, or nil.
func (a *sourceAccounts) chargeHandshake(now time.Duration) *Account {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for range min(len(a.ordered), maxBudgetSearchCount) {
		account := a.ordered[a.index]
		if floorRPS := account.FloorRPS.Load(); floorRPS > 0 {
			cost := time.Second / time.Duration(max(handshakesPerFloorRequest*floorRPS, minHandshakeRate))
			if _, isReserved := account.handshakes.reserve(now, cost, handshakeBurstTime); isReserved {
				return account
			}
		}
		a.index = (a.index + 1) % len(a.ordered)
	}
	return nil
}
