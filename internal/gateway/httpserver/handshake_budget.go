package httpserver

import (
	"cmp"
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

// sourceAccounts has the accounts that have sent in-floor requests from one source. Their floors pay for its
// preferred handshakes, so that a small contract's flood does not get the priority of in-floor requests.
type sourceAccounts struct {
	mutex   sync.Mutex // protects the fields below
	ordered []*Account
	known   map[*Account]bool
	// index is that of the account that pays until its budget is used up.
	index int
}

// recordAccountLocked takes the account of each in-floor request.
func (c *Conn) recordAccountLocked(account *Account) {
	if account == c.recordedAccount || account.FloorRPS.Load() == 0 {
		return
	}
	c.recordedAccount = account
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

func (a *sourceAccounts) isEmpty() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.ordered) == 0
}

// chargeHandshake returns the account of a handshake at now, since Server.start, or nil if none has a floor, and
// whether its floors have paid for it.
func (a *sourceAccounts) chargeHandshake(now time.Duration) (owner *Account, isPaid bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for range min(len(a.ordered), maxBudgetSearchCount) {
		account := a.ordered[a.index]
		if floorRPS := account.FloorRPS.Load(); floorRPS > 0 {
			cost := time.Second / time.Duration(max(handshakesPerFloorRequest*floorRPS, minHandshakeRate))
			if _, isReserved := account.handshakes.reserve(now, cost, handshakeBurstTime); isReserved {
				return account, true
			}
			owner = cmp.Or(owner, account)
		}
		a.index = (a.index + 1) % len(a.ordered)
	}
	return owner, false
}
